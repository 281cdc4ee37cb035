package simulator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

const (
	// An election after a leader's failure takes from minElection to twice that.
	minElection = 400 * time.Millisecond
	// recoveryTime is how long a replica that has returned stays degraded.
	recoveryTime = time.Second
)

// injectFaults injects the faults that are due and have a target.
func (s *simulation) injectFaults() {
	for index := 0; index < len(s.faults) && s.faults[index].At <= s.now; {
		if fault := s.faults[index]; fault.Target.NeedsHandoff() && len(s.handoffs) == 0 {
			index++
		} else {
			s.injectFault(fault)
			s.faults = slices.Delete(s.faults, index, index+1)
		}
	}
}

func (s *simulation) injectFault(fault scenario.Fault) {
	outage := minElection + time.Duration(s.random.Int64N(int64(minElection)))
	if fault.Action == scenario.TransferLeadership || fault.Action == scenario.Terminate {
		outage = step
	}
	id, isLeader := s.selectFaultTarget(fault.Target)
	s.document.Faults = append(s.document.Faults, result.NewFault(fault, s.now, describeFaultTarget(id, isLeader), id))
	if id == keyspace.CatalogGroup {
		s.control.scheduler = nil
		s.control.proposal = nil
		s.control.electedAt = s.now + outage
		return
	}
	member := s.getGroup(id)
	if fault.Action != scenario.TransferLeadership {
		if s.now+recoveryTime < member.healthyAt { // Another replica is down, so the quorum is lost.
			outage = max(outage, min(fault.Duration, member.healthyAt-recoveryTime-s.now))
			isLeader = true
		}
		member.healthyAt = max(member.healthyAt, s.now+fault.Duration+recoveryTime)
	}
	if isLeader || fault.Action == scenario.TransferLeadership {
		member.electLeader(max(member.electedAt, s.now+outage))
	}
}

func (s *simulation) selectFaultTarget(target scenario.FaultTarget) (id keyspace.GroupID, isLeader bool) {
	switch target {
	case scenario.CatalogLeader:
		return keyspace.CatalogGroup, true
	case scenario.HottestGroupLeader:
		return slices.MaxFunc(s.groups, func(a, b *group) int { return cmp.Compare(a.recentCost, b.recentCost) }).id, true
	case scenario.HandoffSourceLeader:
		return s.handoffs[0].route.SourceGroup, true
	case scenario.HandoffTargetLeader:
		return s.handoffs[0].route.Group, true
	default:
		return s.groups[s.random.IntN(len(s.groups))].id, target == scenario.RandomGroupLeader ||
			s.random.IntN(catalog.GroupSize) == 0
	}
}

func describeFaultTarget(id keyspace.GroupID, isLeader bool) string {
	switch {
	case id == keyspace.CatalogGroup:
		return "catalog-leader"
	case isLeader:
		return fmt.Sprintf("group-%d-leader", id)
	default:
		return fmt.Sprintf("group-%d-follower", id)
	}
}

package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Each remaining replica must have the longest log among them within catchUpTimeout, and is asked at each
// catchUpPollInterval. Commits would wait for it after the stop.
const (
	catchUpTimeout      = 500 * time.Millisecond
	catchUpPollInterval = 20 * time.Millisecond
)

// checkSafeToStop asks the other members directly, because a report may predate their restart or a large write. All
// of them must be healthy: a restarted replica recovers only once it has reached them.
func (s *membershipService) checkSafeToStop(query *pb.AdminQuery, reply func(*pb.AdminDocument, error)) {
	for _, name := range query.Names {
		if _, err := s.view.GetRegisteredNode(name); err != nil {
			reply(nil, err)
			return
		}
	}
	s.director.reportCatalogGroup()
	reasons := []string{}
	pendingCount := 1
	finish := func() {
		pendingCount--
		if pendingCount == 0 {
			slices.Sort(reasons)
			reply(encodeDocument(documents.StopCheck{Safe: len(reasons) == 0, Reasons: reasons}))
		}
	}
	for _, record := range s.view.ListAllGroups() {
		replicas := catalog.ListReplicas(record)
		others := slices.DeleteFunc(slices.Clone(replicas), func(member *pb.Member) bool {
			return slices.Contains(query.Names, member.Name)
		})
		if len(others) == len(replicas) {
			continue
		}
		if reason := s.findStopRefusal(record, others); reason != "" {
			reasons = append(reasons, describeGroup(record)+" "+reason)
			continue
		}
		pendingCount++
		s.checkRemainingReplicas(others, 0, s.now()+catchUpTimeout, func(refusals []string) {
			for _, refusal := range refusals {
				reasons = append(reasons, describeGroup(record)+" "+refusal)
			}
			finish()
		})
	}
	finish()
}

// checkRemainingReplicas passes to done why any of members is not ready, or has not received the entry at requiredIndex
// by deadline. A requiredIndex of 0 selects the last one of the longest log.
func (s *membershipService) checkRemainingReplicas(
	members []*pb.Member, requiredIndex uint64, deadline time.Duration, done func(refusals []string),
) {
	s.collectLastIndexes(members, func(lastIndexes []uint64, refusals []string) {
		if len(refusals) > 0 {
			done(refusals)
			return
		}
		if requiredIndex == 0 {
			requiredIndex = slices.Max(lastIndexes)
		}
		var lagging []*pb.Member
		for index, member := range members {
			if lastIndexes[index] < requiredIndex {
				lagging = append(lagging, member)
				refusals = append(refusals, fmt.Sprintf("also needs %s, which is lagging", member.Name))
			}
		}
		if len(lagging) == 0 || s.now() >= deadline {
			done(refusals)
			return
		}
		s.executor.After(catchUpPollInterval, func() { s.checkRemainingReplicas(lagging, requiredIndex, deadline, done) })
	})
}

// collectLastIndexes passes to done the last log index of each of members, which must not be empty, and a refusal for
// each one that is not ready.
func (s *membershipService) collectLastIndexes(members []*pb.Member, done func(indexes []uint64, refusals []string)) {
	lastIndexes := make([]uint64, len(members))
	var refusals []string
	pendingCount := len(members)
	for index, member := range members {
		rpc.Call(s.calls, member.Address, api.DescribeProcess, &pb.DescribeProcessRequest{}, callTimeout,
			func(process *pb.ProcessDescription, err error) {
				if err != nil || process.Suspect || process.ReplicaId != member.ReplicaId || process.LeaderReplicaId == 0 {
					refusals = append(refusals, fmt.Sprintf("also needs %s, which is down or recovering", member.Name))
				}
				lastIndexes[index] = process.GetLastIndex()
				pendingCount--
				if pendingCount == 0 {
					done(lastIndexes, refusals)
				}
			})
	}
}

// findStopRefusal says why a group cannot continue with only others, or returns "".
func (s *membershipService) findStopRefusal(record *pb.GroupRecord, others []*pb.Member) string {
	switch {
	case isReplacing(record):
		return "is replacing a replica"
	case 2*len(others) <= len(record.Members):
		return fmt.Sprintf("would keep only %d of its %d replicas", len(others), len(record.Members))
	case s.groups.findLeader(record) == nil:
		return "has no leader"
	}
	for _, member := range others {
		if !s.nodes.isReplicaHealthy(record, member) {
			return fmt.Sprintf("also needs %s, which is down, recovering or lagging", member.Name)
		}
	}
	return ""
}

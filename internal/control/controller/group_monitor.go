package controller

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// groupMonitor holds what the groups have reported in this term.
type groupMonitor struct {
	*catalogTerm

	states map[keyspace.GroupID]*groupState
}

// groupState is what a group's leader has reported in this term.
type groupState struct {
	report     *pb.GroupReport // The latest one, or nil.
	reportedAt time.Duration
	// ledSince is when the present leader's uninterrupted reports began.
	ledSince time.Duration
	// avoidedUntil is set when a handoff to this group is cancelled.
	avoidedUntil time.Duration
	// fetchingUntil keeps handoffs to this group from counting as stalled while it has yet to fetch their routes.
	fetchingUntil time.Duration
	// releasedAt holds when each source last released a route to this group.
	releasedAt map[keyspace.GroupID]time.Duration
	// exportRate counts the bytes that other groups import from this one.
	exportRate rateMeter
	// shortOfDiskUntil is set when a source has cancelled a handoff because it did not fit on this group's disk.
	shortOfDiskUntil time.Duration
	// lastEarlierReplicaID is the last replica ID that was issued before the first report of the group's term.
	lastEarlierReplicaID uint64

	// replicas gets the pushed directives.
	replicas                                    *rpc.Group
	pushedRouteVersion, pushedMembershipVersion uint64
	// pushedRouteCount is the size of the pushes since the latest report.
	pushedRouteCount int
	// preferredLeader is in the directives until preferredUntil, for the leader of preferredTerm.
	preferredLeader, preferredTerm uint64
	preferredUntil                 time.Duration
	// leaderFixedUntil keeps balancing from undoing a transfer.
	leaderFixedUntil time.Duration
	// drainedSince is when a draining group was first seen without routes, or 0.
	drainedSince  time.Duration
	lastDrainSkip time.Duration
}

// precedesForce reports whether a group has been forced between term and laterTerm. The missing replicas may have had
// more elections than the survivor knew of, so the difference can be less than the gap.
func precedesForce(term, laterTerm uint64) bool { return laterTerm >= term+wire.ForcedTermGap/2 }

// needsRenewal reports whether a forced recovery of the group has left member out. A member that the survivor
// did not know is not among the removed IDs, but may hold entries that conflict with the new log too.
func (g *groupState) needsRenewal(member *pb.Member) bool {
	isConfigured := slices.ContainsFunc(g.report.Replicas, func(replica *pb.ReplicaReport) bool {
		return replica.ReplicaId == member.ReplicaId
	})
	// The commit of a plan has renewed those, so a member that is missing after an Install has yet to be added.
	hasInstalled := g.report.Incarnation != 0 && !g.report.NeedsRecovery
	isLeftOut := g.report.Forced && !hasInstalled && !isConfigured && member.ReplicaId <= g.lastEarlierReplicaID
	return isLeftOut || slices.Contains(g.report.RemovedReplicaIds, member.ReplicaId)
}

// findReplicaReport returns what the group's leader last said about a replica, or nil.
func (g *groupMonitor) findReplicaReport(record *pb.GroupRecord, member *pb.Member) *pb.ReplicaReport {
	for _, replica := range g.getRecentReport(keyspace.GroupID(record.Id)).GetReplicas() {
		if replica.GetReplicaId() == member.ReplicaId {
			return replica
		}
	}
	return nil
}

func (g *groupMonitor) getGroup(id keyspace.GroupID) *groupState {
	if g.states[id] == nil {
		g.states[id] = &groupState{
			releasedAt: map[keyspace.GroupID]time.Duration{}, replicas: rpc.NewGroup(g.calls, nil, callTimeout),
		}
	}
	return g.states[id]
}

// getRecentReport returns nil if the group's leader is unresponsive.
func (g *groupMonitor) getRecentReport(id keyspace.GroupID) *pb.GroupReport {
	if group := g.states[id]; group != nil && g.now()-group.reportedAt <= timing.MaxReportAge {
		return group.report
	}
	return nil
}

// findLeader returns the member that leads a group, or nil if that is unknown.
func (g *groupMonitor) findLeader(record *pb.GroupRecord) *pb.Member {
	replicas := catalog.ListReplicas(record)
	if index := findReplicaID(replicas, g.getRecentReport(keyspace.GroupID(record.Id)).GetLeaderReplicaId()); index >= 0 {
		return replicas[index]
	}
	return nil
}

package controller

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// drainGracePeriod lets an empty group redirect its last clients before it is removed.
	drainGracePeriod = 2 * time.Second
	// minLeaderAge is how long a leader keeps its role before it is moved for balance.
	minLeaderAge = 10 * time.Second
)

// maintainer proposes the background changes that do not follow from load: drains, replacements, leader
// balancing, the cluster version and the expiry of history.
type maintainer struct {
	*leader
	timeRecordedAt  time.Duration
	maxHistoryBytes int
	// measuredVersion is the last route version at which the history was within maxHistoryBytes.
	measuredVersion uint64
	// announcedClusterVersion is the version that nodes store before the cluster's rises to it.
	announcedClusterVersion uint32
	announcedAt             time.Duration
}

func (l *leader) newPlacement() planning.Placement {
	return planning.NewPlacement(l.view.Settings(), l.view.ListNodes())
}

func (m *maintainer) drainGroups() {
	for _, record := range m.view.ListGroups() {
		id := keyspace.GroupID(record.Id)
		group := m.groups.getGroup(id)
		switch {
		case record.State != pb.GroupRecord_DRAINING:
			group.drainedSince = 0
		case m.view.CountGroupRoutes(id)+m.view.CountGroupHandoffs(id) > 0:
			group.drainedSince = 0
			m.moveDrainingRoutes(id)
		case m.view.HasOldCopies(id):
		case group.drainedSince == 0:
			group.drainedSince = m.now()
		case m.mayRetainEvents(id):
		case m.now()-group.drainedSince >= drainGracePeriod:
			m.proposeOnce(proposalKey{purpose: "remove drained group", group: id},
				planning.NewGroupStateCommand(id, pb.GroupRecord_REMOVED))
		}
	}
}

func (m *maintainer) moveDrainingRoutes(id keyspace.GroupID) {
	key := proposalKey{purpose: string(scheduler.ReasonDrain)}
	if m.groups.getRecentReport(id) == nil || m.recoverer.isAwaited() || m.pendingProposals[key] {
		return
	}
	placement := m.scheduler.NewPlacement(nil, m.schedulerView, m.readClock())
	command := &pb.ChangeRoutes{Changes: planning.PlanDrain(m.view, id, placement)}
	isStuck := len(command.Changes) == 0 && m.view.CountGroupHandoffs(id) == 0
	if group := m.groups.getGroup(id); isStuck && m.now()-max(group.lastDrainSkip, m.startedAt) >= timing.MaxReportAge {
		group.lastDrainSkip = m.now()
		for route := range m.view.GroupRoutes(id) {
			command.Skips = append(command.Skips, &pb.DecisionRecord{
				Reason: string(scheduler.SkipNoTarget), Group: uint32(id), RouteId: uint64(route.ID), Span: pb.NewSpan(route.Span),
				Detail: "the drain waits for a healthy, active group below the route limit, with spare capacity and free disk",
			})
			break
		}
	}
	if len(command.Changes)+len(command.Skips) == 0 {
		return
	}
	// A drain's cuts use this term's evidence, so the term is confirmed as for the scheduler's.
	m.pendingProposals[key] = true
	m.confirmTerm(func(err error) {
		delete(m.pendingProposals, key)
		if err == nil {
			m.proposeOnce(key, &pb.CatalogCommand{Action: &pb.CatalogCommand_ChangeRoutes{ChangeRoutes: command}})
		}
	})
}

// balanceLeaders moves one leader to a host or zone that leads fewer groups.
func (m *maintainer) balanceLeaders() {
	if m.view.Settings().GetSchedulerPaused() || m.recoverer.isAwaited() {
		return
	}
	var locations []planning.LeaderLocation
	for _, record := range m.view.ListGroups() {
		id := keyspace.GroupID(record.Id)
		current := m.groups.findLeader(record)
		group := m.groups.getGroup(id)
		if m.now() < group.preferredUntil && group.report.GetGroupTerm() == group.preferredTerm {
			return // The counts are about to change.
		}
		if current == nil {
			continue
		}
		location := planning.LeaderLocation{Group: id, Leader: m.view.GetNode(current.Name)}
		if m.isLeaderMovable(record) {
			location.Alternatives = slices.DeleteFunc(m.listMemberNodes(record), func(node *pb.NodeRecord) bool {
				return !m.isInLeaderZone(node)
			})
		}
		locations = append(locations, location)
	}
	if _, target := planning.SelectLeaderTransfer(locations); target != nil {
		member, record := m.view.FindReplica(target.Name)
		m.director.requestTransfer(record, member, minLeaderAge)
	}
}

func (m *maintainer) isLeaderMovable(record *pb.GroupRecord) bool {
	isDegraded, _ := m.nodes.checkHealth(record)
	return !isDegraded && m.isLeaderSettled(keyspace.GroupID(record.Id))
}

// isLeaderSettled reports whether the leader of a group without handoffs is neither new nor an operator's choice.
func (m *maintainer) isLeaderSettled(id keyspace.GroupID) bool {
	group := m.groups.getGroup(id)
	return m.view.CountGroupHandoffs(id) == 0 && m.now() >= max(group.ledSince+minLeaderAge, group.leaderFixedUntil)
}

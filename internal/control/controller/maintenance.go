package controller

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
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

func (l *leader) newPlacement() planning.Placement {
	return planning.NewPlacement(l.view.Settings(), l.view.ListNodes())
}

func (l *leader) drainGroups() {
	for _, record := range l.view.ListGroups() {
		id := keyspace.GroupID(record.Id)
		group := l.getGroup(id)
		switch {
		case record.State != pb.GroupRecord_DRAINING:
			group.drainedSince = 0
		case l.view.CountGroupRoutes(id)+l.view.CountGroupHandoffs(id) > 0:
			group.drainedSince = 0
			l.moveDrainingRoutes(id)
		case group.drainedSince == 0:
			group.drainedSince = l.now()
		case l.now()-group.drainedSince >= drainGracePeriod:
			l.proposeOnce(proposalKey{purpose: "remove drained group", group: id}, planning.NewGroupStateCommand(id, pb.GroupRecord_REMOVED))
		}
	}
}

func (l *leader) moveDrainingRoutes(id keyspace.GroupID) {
	if l.getRecentReport(id) == nil {
		return
	}
	placement := l.scheduler.NewPlacement(nil, l.schedulerView, l.readClock())
	command := &pb.ChangeRoutes{Changes: planning.PlanDrain(l.view, id, placement.PlaceDrained)}
	isStuck := len(command.Changes) == 0 && l.view.CountGroupHandoffs(id) == 0
	if group := l.getGroup(id); isStuck && l.now()-max(group.lastDrainSkip, l.startedAt) >= timing.MaxReportAge {
		group.lastDrainSkip = l.now()
		for route := range l.view.GroupRoutes(id) {
			command.Skips = append(command.Skips, &pb.DecisionRecord{
				Reason: string(scheduler.SkipNoTarget), Group: uint32(id), RouteId: uint64(route.ID), Span: pb.NewSpan(route.Span),
				Detail: "the drain waits for an active group that is healthy, and has room for the load and free disk",
			})
			break
		}
	}
	if len(command.Changes)+len(command.Skips) > 0 {
		l.proposeOnce(proposalKey{purpose: catalog.ReasonDrain}, &pb.CatalogCommand{Action: &pb.CatalogCommand_ChangeRoutes{ChangeRoutes: command}})
	}
}

// balanceLeaders moves one leader to a host or zone that leads fewer groups.
func (l *leader) balanceLeaders() {
	if l.view.Settings().GetSchedulerPaused() {
		return
	}
	var locations []planning.LeaderLocation
	for _, record := range l.view.ListGroups() {
		id, current := keyspace.GroupID(record.Id), l.findLeader(record)
		if group := l.getGroup(id); l.now() < group.preferredUntil && group.report.GetGroupTerm() == group.preferredTerm {
			return // The counts are about to change.
		}
		if current == nil {
			continue
		}
		location := planning.LeaderLocation{Group: id, Leader: l.view.GetNode(current.Name)}
		if l.isLeaderMovable(record) {
			location.Alternatives = l.listMemberNodes(record)
		}
		locations = append(locations, location)
	}
	if _, target := planning.SelectLeaderTransfer(locations); target != nil {
		member, record := l.view.FindReplica(target.Name)
		l.requestTransfer(record, member, minLeaderAge)
	}
}

func (l *leader) isLeaderMovable(record *pb.GroupRecord) bool {
	id := keyspace.GroupID(record.Id)
	group := l.getGroup(id)
	isDegraded, _ := l.checkHealth(record)
	return !isDegraded && l.view.CountGroupHandoffs(id) == 0 &&
		l.now() >= max(group.ledSince+minLeaderAge, group.leaderFixedUntil)
}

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

// drainGracePeriod lets an empty group redirect its last clients before it is removed.
const drainGracePeriod = 2 * time.Second

// drainer moves the routes of draining groups to others, and then removes those groups.
type drainer struct {
	*catalogTerm
	losses        *lossMonitor
	proposer      *proposer
	groups        *groupMonitor
	scheduler     *scheduler.Scheduler
	schedulerView planning.SchedulerView
}

func (d *drainer) drainGroups() {
	var drainingIDs []keyspace.GroupID
	for _, record := range d.view.ListGroups() {
		id := keyspace.GroupID(record.Id)
		group := d.groups.getGroup(id)
		switch {
		case record.State != pb.GroupRecord_DRAINING:
			group.drainedSince = 0
		case d.view.CountGroupRoutes(id)+d.view.CountGroupHandoffs(id) > 0:
			group.drainedSince = 0
			if d.groups.getRecentReport(id) != nil {
				drainingIDs = append(drainingIDs, id)
			}
		case d.view.HasOldCopies(id):
		case group.drainedSince == 0:
			group.drainedSince = d.now()
		case d.mayRetainEvents(id):
		case d.now()-group.drainedSince >= drainGracePeriod:
			d.proposer.proposeOnce(proposalKey{purpose: "remove drained group", group: id},
				planning.NewGroupStateCommand(id, pb.GroupRecord_REMOVED))
		}
	}
	d.moveDrainingRoutes(drainingIDs)
}

// moveDrainingRoutes proposes the next moves of all groups of ids together, so that they drain in parallel.
func (d *drainer) moveDrainingRoutes(ids []keyspace.GroupID) {
	key := proposalKey{purpose: string(scheduler.ReasonDrain)}
	if len(ids) == 0 || d.losses.awaitsRecovery() || d.proposer.isPending(key) {
		return
	}
	placement := d.scheduler.NewPlacement(nil, d.schedulerView, d.readClock())
	command := &pb.ChangeRoutes{}
	for _, id := range ids {
		if len(command.Changes) >= scheduler.MaxBulkMoveCount {
			break
		}
		changes := planning.PlanDrain(d.view, id, placement)
		command.Changes = append(command.Changes, changes...)
		if len(changes) == 0 && d.view.CountGroupHandoffs(id) == 0 {
			command.Skips = append(command.Skips, d.describeStuckDrain(id)...)
		}
	}
	if len(command.Changes)+len(command.Skips) == 0 {
		return
	}
	// A drain's cuts use this term's evidence, so the term is confirmed as for the scheduler's.
	d.proposer.confirmAndPropose(key, &pb.CatalogCommand{Action: &pb.CatalogCommand_ChangeRoutes{ChangeRoutes: command}})
}

// describeStuckDrain returns the skip of group id, whose routes have no target, unless it has had one recently.
func (d *drainer) describeStuckDrain(id keyspace.GroupID) []*pb.DecisionRecord {
	group := d.groups.getGroup(id)
	if d.now()-max(group.lastDrainSkip, d.startedAt) < timing.MaxReportAge {
		return nil
	}
	group.lastDrainSkip = d.now()
	for route := range d.view.GroupRoutes(id) {
		return []*pb.DecisionRecord{{
			Reason: string(scheduler.SkipNoTarget), Group: uint32(id), RouteId: uint64(route.ID), Span: pb.NewSpan(route.Span),
			Detail: "the drain waits for a healthy, active group below the route limit, with spare capacity and free disk",
		}}
	}
	return nil
}

// mayRetainEvents reports whether the removal of a group without routes could lose events within a feed's retention.
func (d *drainer) mayRetainEvents(id keyspace.GroupID) bool {
	group := d.groups.getGroup(id)
	hasRetention := slices.ContainsFunc(d.view.Settings().GetFeeds(), func(feed *pb.Feed) bool {
		return feed.RetentionMs > 0
	})
	return hasRetention && (group.reportedAt <= group.drainedSince || group.report.GetRetainsEvents())
}

package simulator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// Copying costs, in cost units per byte. An import is a batched write. An export is a scan, which
	// any replica of the source serves.
	importCostPerByte, exportCostPerByte = 0.4 / 152, 0.1 / 152 / catalog.GroupSize
	// sweepShare is the share of a target's capacity that its sweeps may take together. They share
	// pacedBytesPerSecond, and each gets more credit with the operations on its route.
	sweepShare, pacedBytesPerSecond, creditBytesPerOperation = 0.3, 2 << 20, 64
	// redirectsPerHandoff stands for the clients that learn a route from a redirect, and
	// redirectCost is what each costs the source.
	redirectsPerHandoff, redirectCost = 64, 0.2
)

// controlPlane is the catalog group.
type controlPlane struct {
	catalog *catalog.State
	// scheduler is nil while the catalog has no leader, which lasts until electedAt.
	scheduler *scheduler.Scheduler
	commits   planning.CommitLimiter
	term      uint64
	electedAt time.Duration
	// proposal commits in the next step, unless the leader changes first.
	proposal                    *scheduler.Plan
	finishes                    []*pb.HandoffUpdate
	setUpVersion, setUpSequence uint64
	// err is the first command that the catalog refused, which is a defect of the scheduler.
	err error
}

// handoff is a moving route that has not been imported yet.
type handoff struct {
	route               catalog.RouteInfo
	isReleased          bool
	startedAt           time.Duration
	size, remainingSize float64
}

func (s *simulation) getView() planning.SchedulerView {
	return planning.SchedulerView{
		Catalog: &s.control.catalog.View,
		CheckHealth: func(record *pb.GroupRecord) (bool, bool) {
			return s.now < s.getGroup(keyspace.GroupID(record.Id)).healthyAt, false
		},
		// The import of a superseded handoff runs to its end, as if all pieces stayed.
		IsAcquired: func(route keyspace.Route) bool {
			serving, _ := s.serving.Find(route.Start)
			return serving.Group == route.Group
		},
	}
}

// runRound delivers windows to the scheduler, answers the leaders, and lets the scheduler plan if
// the round is periodic or a window asks for it.
func (s *simulation) runRound(windows []*pb.LoadWindow, isPeriodic bool) {
	isRequested := isPeriodic
	control := &s.control
	clock := s.getClock()
	view := s.getView()
	if s.now < control.electedAt {
		return
	}
	if control.scheduler == nil {
		control.term++
		control.commits = planning.NewCommitLimiter()
		control.scheduler = scheduler.New(s.Settings, control.term, clock)
	}
	for index, member := range s.groups {
		if windows[index] != nil {
			isRequested = control.scheduler.Observe(windows[index], view, clock) || isRequested
		}
		if member.isAvailable() && (windows[index] != nil || member.fence.SchedulerTerm != control.term) {
			member.fence.SchedulerTerm = control.term
			member.fence.Nonce = control.scheduler.Nonce(clock)
			member.sampler.SetFence(member.fence, s.now)
		}
	}
	if !isRequested {
		return
	}
	if isPeriodic && len(control.finishes) > 0 {
		control.commits.Count(s.now)
		s.apply(newFinishCommand(control.finishes, control.term))
		control.finishes = nil
	}
	s.cancelStalledHandoffs()
	if !control.commits.IsAvailable(s.now) {
		return
	}
	if plan := control.scheduler.Plan(view, clock); !plan.IsEmpty() {
		control.commits.Count(s.now)
		control.proposal = &plan
	}
}

func newFinishCommand(finishes []*pb.HandoffUpdate, term uint64) *pb.CatalogCommand {
	return &pb.CatalogCommand{
		Term: term, Action: &pb.CatalogCommand_UpdateHandoffs{UpdateHandoffs: &pb.UpdateHandoffs{Updates: finishes}},
	}
}

func (s *simulation) apply(command *pb.CatalogCommand) {
	if _, err := s.control.catalog.Apply(command, s.control.term, s.getClock().Wall.UnixMilli()); err != nil {
		s.control.err = cmp.Or(s.control.err, fmt.Errorf("the catalog refused a command at %s: %w", s.now, err))
	}
}

func (s *simulation) pauseScheduler() {
	update := &pb.SettingsUpdate{SchedulerPaused: new(true)}
	s.apply(&pb.CatalogCommand{Term: s.control.term, Action: &pb.CatalogCommand_UpdateSettings{UpdateSettings: update}})
}

// commitProposals commits the pending plan. It precedes the step's manual changes, so it is valid.
func (s *simulation) commitProposals() {
	if plan := s.control.proposal; plan != nil {
		s.control.proposal = nil
		s.commitChanges(planning.EncodePlan(*plan, s.control.term).GetChangeRoutes())
	}
}

// commitChanges commits command, and tells the groups about its routes.
func (s *simulation) commitChanges(command *pb.ChangeRoutes) {
	command.Atomic = true
	s.apply(&pb.CatalogCommand{Term: s.control.term, Action: &pb.CatalogCommand_ChangeRoutes{ChangeRoutes: command}})
	var routes []keyspace.Route
	for _, change := range command.Changes {
		for _, piece := range change.Pieces {
			route, _ := s.control.catalog.FindRoute(piece.Start)
			if route.IsMoving() {
				s.handoffs = append(s.handoffs, &handoff{route: route, startedAt: s.now})
			}
			route.Group = route.ServingGroup()
			route.SourceGroup = 0
			routes = append(routes, route.Route)
		}
	}
	if len(routes) > 0 {
		s.serve(routes)
		s.document.ControlPlane.RoutesPeak = max(s.document.ControlPlane.RoutesPeak, s.control.catalog.Routes().Len())
	}
}

// cancelStalledHandoffs gives back the routes that a target without a leader has not taken over in time.
func (s *simulation) cancelStalledHandoffs() {
	s.handoffs = slices.DeleteFunc(s.handoffs, func(moving *handoff) bool {
		timeout := planning.StallTimeout
		if moving.route.Urgent {
			timeout = planning.UrgentStallTimeout
		}
		if moving.isReleased || !s.getGroup(moving.route.SourceGroup).isAvailable() || s.now-moving.startedAt < timeout {
			return false
		}
		s.apply(newFinishCommand([]*pb.HandoffUpdate{{Kind: pb.HandoffUpdate_GIVE_BACK, Route: moving.route.Reference()}},
			s.control.term))
		route, _ := s.control.catalog.FindRoute(moving.route.Start)
		s.serve([]keyspace.Route{route.Route})
		return true
	})
}

// advanceHandoffs releases the routes that were committed in an earlier step, and copies bytes.
func (s *simulation) advanceHandoffs() {
	var released []keyspace.Route
	sweepCounts := map[keyspace.GroupID]float64{}
	for _, moving := range s.handoffs {
		sweepCounts[moving.route.Group]++
	}
	s.handoffs = slices.DeleteFunc(s.handoffs, func(moving *handoff) bool {
		source := s.getGroup(moving.route.SourceGroup)
		target := s.getGroup(moving.route.Group)
		if s.now == moving.startedAt || !target.isAvailable() || !moving.isReleased && !source.isAvailable() {
			return false
		}
		if !moving.isReleased {
			route := moving.route.Route
			route.SourceGroup = 0
			moving.isReleased = true
			moving.size = s.measureBytes(route.Span)
			released = append(released, route)
			moving.remainingSize = moving.size
			source.budget = min(source.budget, 0) - min(redirectsPerHandoff*redirectCost, source.getStepCapacity()/10)
			for _, member := range [...]*group{source, target} {
				member.budget = min(member.budget, 0) - member.getStepCapacity()*s.HandoffCost.Seconds()/step.Seconds()
			}
			s.document.ControlPlane.Redirects += redirectsPerHandoff
			return false
		}
		if s.now-moving.startedAt < s.HandoffCost || s.HandoffCost > 0 && source.budget < -source.getStepCapacity() {
			return false // The source's log is still busy with the sessions.
		}
		allowedSize := sweepShare * target.getStepCapacity() / importCostPerByte
		if len(target.queues) > 0 { // A sweep backs off while operations wait.
			allowedSize /= 4
		}
		pacedSize := pacedBytesPerSecond*step.Seconds()/sweepCounts[target.id] +
			creditBytesPerOperation*target.countOperations(moving.route.ID)
		copied := min(moving.remainingSize, allowedSize/sweepCounts[target.id], pacedSize)
		source.budget = min(source.budget, 0) - copied*exportCostPerByte
		target.budget = min(target.budget, 0) - copied*importCostPerByte
		target.isImporting = true
		moving.remainingSize -= copied
		if moving.remainingSize > 0 || !source.isAvailable() {
			return false
		}
		s.control.finishes = append(s.control.finishes, &pb.HandoffUpdate{
			Kind: pb.HandoffUpdate_FINISH, Route: moving.route.Reference(), BytesMoved: uint64(moving.size),
		})
		return true
	})
	if len(released) > 0 {
		s.serve(released)
	}
}

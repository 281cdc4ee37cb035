package controller

import (
	"errors"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxPlacedPieceCount bounds the work of one request: 32 TiB in pieces of 128 MiB.
const maxPlacedPieceCount = 1 << 18

// minLowLoadDuration is below the timeout of an operator's call, so that a drain after the end of a load only waits.
const minLowLoadDuration = 5 * time.Second

const (
	// maxHealthDelay is the longest time from the return of a node until the catalog lists it as up.
	maxHealthDelay = timing.MaxHeartbeatAge + maintenanceInterval
	// healthWaitInterval is how long placements do not wait again for a degradation that has outlasted maxHealthDelay.
	healthWaitInterval = 10 * time.Second
)

// routeService serves the operators' commands that cut and move routes, or drain a group of them.
type routeService struct {
	*catalogTerm
	proposer      *proposer
	groups        *groupMonitor
	nodes         *nodeMonitor
	timeline      *loadTimeline
	scheduler     *scheduler.Scheduler
	schedulerView planning.SchedulerView

	// healthWaitEnd is the term's run time until which placements of data wait for degraded groups, or 0.
	healthWaitEnd time.Duration
}

// placePieces selects the groups for an operator's pieces. It changes nothing.
func (s *routeService) placePieces(request *pb.PlacePiecesRequest) (*pb.PlacePiecesResponse, error) {
	if request.Count < 1 || request.Count > maxPlacedPieceCount {
		return nil, catalog.Errorf(catalog.ErrInvalid, "the piece count is %d, but it must be from 1 to %d",
			request.Count, maxPlacedPieceCount)
	}
	if err := s.checkLoadsAreKnown(); err != nil {
		return nil, err
	}
	if !request.Hot {
		if err := s.checkHealthIsSettled(); err != nil {
			return nil, err
		}
	}
	placement := s.scheduler.NewPlacement(new(request.Span.Decode()), s.schedulerView, s.readClock())
	var groups []keyspace.GroupID
	var err error
	if request.Hot {
		groups, err = placement.PlaceHot(int(request.Count))
	} else {
		groups, err = placement.PlaceData(int(request.Count), request.PieceBytes)
	}
	if err == nil && len(request.Starts) > 0 {
		err = placement.CheckCuts(request.Span.Decode(), request.Starts)
	}
	if err != nil {
		return nil, catalog.Errorf(catalog.ErrConflict, "%v", err)
	}
	response := &pb.PlacePiecesResponse{}
	for _, id := range groups {
		response.Groups = append(response.Groups, uint32(id))
	}
	return response, nil
}

// checkLoadsAreKnown returns an error that the caller retries while a new leader's first window is on its way.
func (s *routeService) checkLoadsAreKnown() error {
	for _, record := range s.view.ListGroups() {
		id := keyspace.GroupID(record.Id)
		_, isKnown := s.scheduler.GetGroupLoad(id, s.readClock())
		if !isKnown && s.groups.getRecentReport(id) != nil && s.now()-s.groups.getGroup(id).ledSince < timing.MaxReportAge {
			return rpc.Errorf(rpc.CodeUnavailable, "group %d has not reported its load yet", id)
		}
	}
	return nil
}

// checkHealthIsSettled returns an error that the caller retries for up to maxHealthDelay while a group is degraded.
// Data stays where it is placed, so it must not avoid a group that only seems degraded after an election or an outage.
func (s *routeService) checkHealthIsSettled() error {
	groups := s.schedulerView.Groups()
	index := slices.IndexFunc(groups, func(group scheduler.Group) bool { return group.IsDegraded && !group.IsDraining })
	if index < 0 {
		s.healthWaitEnd = 0
		return nil
	}
	runTime := s.nodes.getRunTime()
	if s.healthWaitEnd == 0 || runTime >= s.healthWaitEnd+healthWaitInterval {
		s.healthWaitEnd = runTime + maxHealthDelay
	}
	if runTime < s.healthWaitEnd {
		return rpc.Errorf(rpc.CodeUnavailable, "group %d is degraded, but may be recovering", groups[index].ID)
	}
	return nil
}

// checkDrainHeadroom returns an error if the other groups could not carry the routes or the load of group id.
func (s *routeService) checkDrainHeadroom(id keyspace.GroupID) error {
	if err := planning.CheckDrainedRouteBytes(s.view, id); err != nil {
		return err
	}
	if err := s.checkLoadsAreKnown(); err != nil {
		return err
	}
	if err := s.scheduler.NewPlacement(nil, s.schedulerView, s.readClock()).CheckDrain(id); err != nil {
		return catalog.Errorf(catalog.ErrConflict, "%v; add a group first, or drain at a lower load", err)
	}
	return s.checkRecentLoads(id)
}

// checkRecentLoads returns an error that the caller retries until the load has fitted on the groups other than id
// for minLowLoadDuration. A pause of the clients is no reason to remove a group.
func (s *routeService) checkRecentLoads(id keyspace.GroupID) error {
	var capacity float64
	for _, record := range s.view.ListGroups() {
		if other := keyspace.GroupID(record.Id); other != id && !isDraining(record) {
			load, _ := s.scheduler.GetGroupLoad(other, s.readClock())
			capacity += load.Capacity
		}
	}
	if peak := slices.Max(s.timeline.recentLoads[:]); capacity > 0 && peak > s.scheduler.HighWatermark*capacity {
		return rpc.Errorf(rpc.CodeUnavailable, "without group %d the others would have been at %.0f%% of their capacity "+
			"within the last %s", id, 100*peak/capacity, minLowLoadDuration)
	}
	return nil
}

func (s *routeService) changeManually(request *pb.ManualChangeRequest, reply func(*pb.ManualChangeResponse, error)) {
	finish := func(result *pb.CommandResult, err error) {
		if errors.Is(err, planning.ErrMoving) || errors.Is(err, catalog.ErrStaleRoute) {
			reply(&pb.ManualChangeResponse{BlockedBy: err.Error()}, nil)
			return
		}
		reply(&pb.ManualChangeResponse{Version: result.GetVersion()}, err)
	}
	if result := s.view.GetRequestResult(request.RequestId); result != nil {
		finish(result, nil)
		return
	}
	command, err := planning.PlanManualChange(s.schedulerView, request, func(route keyspace.Route) uint64 {
		return s.scheduler.Explain(route.Start, s.schedulerView, s.readClock()).Bytes
	})
	if err != nil {
		finish(nil, err)
		return
	}
	// A request that changes nothing is committed too, so that a late duplicate cannot apply.
	s.proposer.propose(&pb.CatalogCommand{
		RequestId: request.RequestId, Action: &pb.CatalogCommand_ChangeRoutes{ChangeRoutes: command},
	}, finish)
}

func (s *routeService) planDrain(request *pb.DrainGroupRequest) (*pb.CatalogCommand, error) {
	id := keyspace.GroupID(request.Group)
	isCreating := s.view.GetGroup(id).GetState() == pb.GroupRecord_CREATING
	switch {
	case request.Cancel && isCreating:
		return nil, catalog.Errorf(catalog.ErrConflict, "group %d is not draining", id)
	case request.Cancel:
		return planning.NewGroupStateCommand(id, pb.GroupRecord_ACTIVE), nil
	case isCreating:
		return planning.NewGroupStateCommand(id, pb.GroupRecord_REMOVED), nil
	}
	return planning.NewGroupStateCommand(id, pb.GroupRecord_DRAINING), s.checkDrainHeadroom(id)
}

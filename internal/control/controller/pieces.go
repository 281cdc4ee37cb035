package controller

import (
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxPlacedPieceCount bounds the work of one request: 32 TiB in pieces of 128 MiB.
const maxPlacedPieceCount = 1 << 18

// placePieces selects the groups for an operator's pieces. It changes nothing.
func (s *operatorService) placePieces(request *pb.PlacePiecesRequest) (*pb.PlacePiecesResponse, error) {
	if request.Count < 1 || request.Count > maxPlacedPieceCount {
		return nil, catalog.Errorf(catalog.ErrInvalid, "the piece count is %d, but it must be from 1 to %d",
			request.Count, maxPlacedPieceCount)
	}
	if err := s.checkLoadsAreKnown(); err != nil {
		return nil, err
	}
	placement := s.scheduler.NewPlacement(new(request.Span.Decode()), s.schedulerView, s.readClock())
	var groups []keyspace.GroupID
	var err error
	if request.Hot {
		groups, err = placement.PlaceHot(int(request.Count))
	} else {
		groups, err = placement.PlaceData(int(request.Count), request.PieceBytes)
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
func (s *operatorService) checkLoadsAreKnown() error {
	for _, record := range s.view.ListGroups() {
		id := keyspace.GroupID(record.Id)
		_, isKnown := s.scheduler.GetGroupLoad(id, s.readClock())
		if !isKnown && s.getRecentReport(id) != nil && s.now()-s.getGroup(id).ledSince < timing.MaxReportAge {
			return rpc.Errorf(rpc.CodeUnavailable, "group %d has not reported its load yet", id)
		}
	}
	return nil
}

// checkDrainHeadroom returns an error if the other groups could not carry the routes or the load of group id.
func (s *operatorService) checkDrainHeadroom(id keyspace.GroupID) error {
	if err := planning.CheckDrainedRouteBytes(s.view, id); err != nil {
		return err
	}
	if err := s.checkLoadsAreKnown(); err != nil {
		return err
	}
	if err := s.scheduler.NewPlacement(nil, s.schedulerView, s.readClock()).CheckDrain(id); err != nil {
		return catalog.Errorf(catalog.ErrConflict, "%v; add a group first, or drain at a lower load", err)
	}
	return nil
}

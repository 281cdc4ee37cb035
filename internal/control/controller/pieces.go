package controller

import (
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxPlacedPieceCount bounds the work of one request: 32 TiB in pieces of 128 MiB.
const maxPlacedPieceCount = 1 << 18

// placePieces selects the groups for an operator's pieces. It changes nothing.
func (l *leader) placePieces(request *pb.PlacePiecesRequest) (*pb.PlacePiecesResponse, error) {
	if request.Count < 1 || request.Count > maxPlacedPieceCount {
		return nil, catalog.Errorf(catalog.ErrInvalid, "the piece count is %d, but it must be from 1 to %d",
			request.Count, maxPlacedPieceCount)
	}
	if err := l.checkLoadsAreKnown(); err != nil {
		return nil, err
	}
	placement := l.scheduler.NewPlacement(new(request.Span.Decode()), l.schedulerView, l.readClock())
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
func (l *leader) checkLoadsAreKnown() error {
	for _, record := range l.view.ListGroups() {
		id := keyspace.GroupID(record.Id)
		_, isKnown := l.scheduler.GetGroupLoad(id, l.readClock())
		if !isKnown && l.getRecentReport(id) != nil && l.now()-l.getGroup(id).ledSince < timing.MaxReportAge {
			return rpc.Errorf(rpc.CodeUnavailable, "group %d has not reported its load yet", id)
		}
	}
	return nil
}

// checkDrainHeadroom returns an error if the other groups could not carry the load of group id.
func (l *leader) checkDrainHeadroom(id keyspace.GroupID) error {
	if err := l.checkLoadsAreKnown(); err != nil {
		return err
	}
	if err := l.scheduler.NewPlacement(nil, l.schedulerView, l.readClock()).CheckDrain(id); err != nil {
		return catalog.Errorf(catalog.ErrConflict, "%v; add a group first, or drain at a lower load", err)
	}
	return nil
}

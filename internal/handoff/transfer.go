package handoff

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/api"
	"github.com/hollowbrook/hollowbrook/internal/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/ownership"
	"github.com/hollowbrook/hollowbrook/internal/rpc"
	"github.com/hollowbrook/hollowbrook/internal/wire/pb"
)

// transfer is the target leader's work in progress for one handoff. Losing it loses only time.
type transfer struct {
	service   *Service
	route     keyspace.Route
	startTime time.Duration
	isRemoved bool
	// isStepPending is set during Release with Acquire or Abort, and during Delete with Finish.
	isStepPending bool
	importState
	fetchState
}

// findSegment returns the transfer's segment, or nil if the group has nothing left to do for it.
func (t *transfer) findSegment(state *ownership.State) *ownership.Segment {
	segment := state.Find(t.route.Start)
	if !isIncoming(state, segment) || segment.Generation != t.route.Generation || !segment.Equal(t.route.Span) {
		return nil
	}
	return segment
}

func (t *transfer) advance(state *ownership.State) {
	segment, source := t.findSegment(state), t.service.getSource(state, t.route.SourceGroup)
	switch {
	case segment.Phase == ownership.Importing:
		t.startFetches(source)
		t.startExports(source)
	case t.isStepPending:
	case segment.Phase == ownership.Prepared:
		t.requestRelease(state, source)
	default:
		t.requestDelete(source)
	}
}

func (t *transfer) requestRelease(state *ownership.State, source *source) {
	t.isStepPending = true
	route := pb.NewRoute(t.route)
	target := &pb.GroupAddresses{Group: uint32(t.route.Group), Addresses: state.GetAddresses(t.route.Group)}
	source.release(&pb.ReleaseRequest{Route: route, Target: target}, func(response *pb.ReleaseResponse, err error) {
		command := &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Abort{Abort: route}}
		event := "handoff aborted"
		if response.GetReleased() {
			command.Step = &pb.OwnershipCommand_Acquire{Acquire: &pb.AcquireCommand{Route: route, ReleaseRecord: response.GetReleaseRecord()}}
			event = "handoff acquired"
		}
		t.commitStep(command, event, err)
	})
}

func (t *transfer) requestDelete(source *source) {
	t.isStepPending = true
	route := pb.NewRoute(t.route)
	rpc.CallGroup(source.leader, api.DeleteSpan, route, leaderCallTimeout, func(_ *pb.DeleteResponse, err error) {
		t.commitStep(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Finish{Finish: route}}, "handoff finished", err)
	})
}

// commitStep commits the source's answer, unless the call failed with callError.
func (t *transfer) commitStep(command *pb.OwnershipCommand, event string, callError error) {
	service := t.service
	if callError != nil || t.isRemoved {
		t.endStep(callError)
		return
	}
	service.propose(command, func(err error) {
		if err == nil {
			service.config.Logger.Info(event, "route", t.route.ID, "generation", t.route.Generation,
				"source_group", t.route.SourceGroup, "elapsed", service.config.Platform.Monotonic()-t.startTime)
		}
		t.endStep(err)
	})
}

func (t *transfer) endStep(err error) {
	if err != nil {
		t.service.config.Logger.Debug("handoff step failed", "route", t.route.ID, "error", err)
		t.service.executor.After(retryDelay, func() { t.endStep(nil) })
		return
	}
	t.isStepPending = false
	t.service.Notify()
}

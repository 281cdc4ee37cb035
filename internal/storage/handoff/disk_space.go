package handoff

import (
	"maps"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// A target offers half of its writable disk space, or all but maxImportSlack. The rest is for the log of the
	// imports, for its own writes and for other sources.
	maxImportSlack = 1 << 30
	// minOfferedBytes exceeds the estimate of an empty span, which may move to any disk.
	minOfferedBytes = 1 << 20
)

// getOfferedBytes returns the value of [pb.ReleaseRequest.TargetFreeBytes].
func (s *Service) getOfferedBytes() uint64 {
	size := max(s.config.Replica.GetWritableBytes(), 0)
	return uint64(max(size-min(size/2, maxImportSlack), minOfferedBytes))
}

// outgoingSpan is a span that this leader has found to fit on the disk of its target.
type outgoingSpan struct {
	route keyspace.Route
	size  uint64
}

// checkTargetSpace cancels the handoff of request if its span, with the others that are on their way from this group,
// exceeds the space that the target has offered. After Release, only the end of the import would make every key
// readable without a write to that disk. It runs done on the executor, unless it has passed an error to fail.
func (s *Service) checkTargetSpace(request *pb.ReleaseRequest, done func(), fail func(error)) {
	replica := s.config.Replica
	route := request.GetRoute().Decode()
	offeredBytes := request.GetTargetFreeBytes()
	if offeredBytes == 0 || offeredBytes >= replica.GetMaxDataBytes() || !s.isNewRelease(route) {
		done()
		return
	}
	s.fetchPool.Submit(func() {
		size, err := replica.EstimateSize(route.Span)
		s.executor.Submit(func() {
			switch {
			case err != nil:
				fail(err)
			case s.addOutgoingSpan(outgoingSpan{route, size}, offeredBytes):
				done()
			default:
				s.cancelOversizedHandoff(route, size, offeredBytes, done, fail)
			}
		})
	})
}

// addOutgoingSpan returns false if added does not fit in offeredBytes.
func (s *Service) addOutgoingSpan(added outgoingSpan, offeredBytes uint64) bool {
	state := s.config.Replica.Ownership()
	id := newReleaseID(added.route)
	maps.DeleteFunc(s.outgoingSpans, func(otherID releaseID, other outgoingSpan) bool {
		return otherID == id || s.pendingReleases[otherID] == nil && !state.IsReleased(other.route)
	})
	size := added.size
	for _, other := range s.outgoingSpans {
		if other.route.Group == added.route.Group {
			size += other.size
		}
	}
	if size <= offeredBytes {
		s.outgoingSpans[id] = added
	}
	return size <= offeredBytes
}

// cancelOversizedHandoff makes the following Release a refusal, on which the target aborts.
func (s *Service) cancelOversizedHandoff(
	route keyspace.Route, size, offeredBytes uint64, done func(), fail func(error),
) {
	s.config.Logger.Warn("handoff cancelled, because the target is short of disk space", "route", route.ID,
		"target_group", route.Group, "route_bytes", size, "target_free_bytes", offeredBytes)
	s.propose(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Cancel{Cancel: pb.NewRoute(route)}}, func(err error) {
		if err != nil {
			fail(err)
		} else {
			done()
		}
	})
}

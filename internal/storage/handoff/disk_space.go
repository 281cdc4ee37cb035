package handoff

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

const (
	// A target offers half of its writable disk space, or all but maxImportSlack. The rest is for the log of the
	// imports and for its own writes.
	maxImportSlack = 1 << 30
	// minSpareDiskBytes is what a checkpoint of a sweep beyond minPace may need until the log of its chunks is truncated.
	minSpareDiskBytes = maxImportSlack / 2
	// minOfferedBytes exceeds the estimate of an empty span, which may move to any disk.
	minOfferedBytes = 1 << 20
	// A source estimates no span while the offer is negligibleRatio times all of its data.
	negligibleRatio = 16
	// Below minSharedOfferBytes, a target makes an offer to one source at a time, because each might use all of it. It
	// waits up to maxOfferWait for that source's answer.
	minSharedOfferBytes = 16 << 30
	maxOfferWait        = 500 * time.Millisecond
)

// GetIncomingBytes returns the estimated size of what this leader's acquired spans have yet to import. The group
// must keep that much disk space from its clients' writes.
func (s *Service) GetIncomingBytes() int64 { return s.incomingBytes.Load() }

// hasSpareDiskSpace reports whether sweeps may exceed minPace without making the group refuse its clients' writes.
func (s *Service) hasSpareDiskSpace() bool {
	return s.config.Replica.GetWritableBytes() >= s.GetIncomingBytes()+minSpareDiskBytes
}

// countIncomingBytes sums the remaining imports, in total and for each source.
func (s *Service) countIncomingBytes() {
	for _, t := range s.transfers {
		t.budgets.incomingBytes = 0
	}
	var size int64
	for _, t := range s.transfers {
		if t.spanState.Phase != ownership.Owned {
			t.budgets.incomingBytes += t.remainingBytes
			size += t.remainingBytes
		}
	}
	s.incomingBytes.Store(size)
}

// getOfferedBytes returns the value of [pb.ReleaseRequest.TargetFreeBytes]. The source adds up its own spans.
func (t *transfer) getOfferedBytes() uint64 {
	s := t.service
	size := max(s.config.Replica.GetWritableBytes()-(s.GetIncomingBytes()-t.budgets.incomingBytes), 0)
	return uint64(max(size-min(size/2, maxImportSlack), minOfferedBytes))
}

// awaitsOtherOffer reports whether the space of a small disk is on offer to another source. It then arranges for
// another call.
func (t *transfer) awaitsOtherOffer() bool {
	s := t.service
	other := s.lastOffered
	isOffered := other != nil && other.isReleasing && !other.isRemoved && other.budgets != t.budgets &&
		s.config.Platform.Monotonic()-other.offerTime < maxOfferWait
	if !isOffered || t.getOfferedBytes() >= minSharedOfferBytes {
		return false
	}
	s.scheduleRetry(retryDelay)
	return true
}

// outgoingSpan is a span that is released, or that this leader has found to fit on the disk of its target.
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
	// The relief of an overload would wait for the origin, so a large disk is assumed to fit what is still there.
	uncounted := s.listUncountedReleases(route.Group)
	hasOrigin := func(route keyspace.Route) bool { return replica.Ownership().Find(route.Start).HasOrigin() }
	asksOrigin := offeredBytes < minSharedOfferBytes && (hasOrigin(route) || slices.ContainsFunc(uncounted, hasOrigin))
	isNegligible := !asksOrigin && offeredBytes/negligibleRatio >= replica.GetMaxDataBytes()
	if offeredBytes == 0 || isNegligible || !s.isNewRelease(route) {
		done()
		return
	}
	estimate := s.estimateLocally
	if asksOrigin {
		estimate = s.estimateWithOrigins
	}
	checkSize := func(size uint64, err error) {
		switch {
		case err != nil:
			fail(err)
		case s.addOutgoingSpan(outgoingSpan{route, size}, offeredBytes):
			done()
		default:
			s.cancelOversizedHandoff(request, size, done, fail)
		}
	}
	s.countReleasedSpans(uncounted, estimate, func() { estimate(route.Span, checkSize) }, fail)
}

// listUncountedReleases returns the routes that are released to target and are no outgoingSpans, such as those that an
// earlier leader has released.
func (s *Service) listUncountedReleases(target keyspace.GroupID) (routes []keyspace.Route) {
	for _, spanState := range s.config.Replica.Ownership().SpanStates() {
		if spanState.Phase == ownership.Released && spanState.Group == target && !s.isCounted(spanState.Route) {
			routes = append(routes, spanState.Route)
		}
	}
	return routes
}

func (s *Service) isCounted(route keyspace.Route) bool {
	_, found := s.outgoingSpans[newReleaseID(route)]
	return found
}

// spanEstimator passes the size of span to done, on the executor.
type spanEstimator func(span keyspace.Span, done func(size uint64, err error))

// countReleasedSpans adds routes to outgoingSpans. It runs done on the executor, unless it has passed an error to fail.
func (s *Service) countReleasedSpans(routes []keyspace.Route, estimate spanEstimator, done func(), fail func(error)) {
	if len(routes) == 0 {
		done()
		return
	}
	estimate(routes[0].Span, func(size uint64, err error) {
		if err != nil {
			fail(err)
			return
		}
		s.outgoingSpans[newReleaseID(routes[0])] = outgoingSpan{routes[0], size}
		s.countReleasedSpans(routes[1:], estimate, done, fail)
	})
}

// estimateLocally passes the size of this replica's records of span to done, on the executor.
func (s *Service) estimateLocally(span keyspace.Span, done func(size uint64, err error)) {
	s.fetchPool.Submit(func() {
		size, err := s.config.Replica.EstimateSize(span)
		s.executor.Submit(func() { done(size, err) })
	})
}

// estimateWithOrigins is [Service.estimateLocally], plus the part of span that the group has not imported.
func (s *Service) estimateWithOrigins(span keyspace.Span, done func(size uint64, err error)) {
	state := s.config.Replica.Ownership()
	spanState := state.Find(span.Start)
	gaps := spanState.Imported.FindGaps(span.Intersect(spanState.Span))
	s.estimateLocally(span, func(localSize uint64, err error) {
		if err != nil || !spanState.HasOrigin() || len(gaps) == 0 {
			done(localSize, err)
			return
		}
		origin := spanState.Origin
		missing := keyspace.Span{Start: gaps[0].Start, End: gaps[len(gaps)-1].End}
		request := &pb.ExportRequest{Route: pb.NewRoute(origin), Interval: pb.NewSpan(missing), IsSize: true}
		source := s.getSource(origin.SourceGroup, state.GetAddresses(origin.SourceGroup))
		source.export(s.priorityClient, spanState.ID, request, func(answer *pb.ImportCommand, err error) {
			done(localSize+answer.GetIntervalBytes(), err)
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
func (s *Service) cancelOversizedHandoff(request *pb.ReleaseRequest, size uint64, done func(), fail func(error)) {
	route := request.GetRoute().Decode()
	s.config.Logger.Warn("handoff cancelled, because the target is short of disk space", "route", route.ID,
		"target_group", route.Group, "route_bytes", size, "target_free_bytes", request.GetTargetFreeBytes())
	step := &pb.OwnershipCommand_Cancel{Cancel: request.GetRoute()}
	s.propose(&pb.OwnershipCommand{Step: step, Lineage: request.GetLineage()}, func(err error) {
		switch {
		case err != nil:
			fail(err)
		case s.isNewRelease(route): // An importing span ignores Cancel until its route update, which could precede Release.
			fail(errors.New("the cancellation has preceded the route"))
		default:
			done()
		}
	})
}

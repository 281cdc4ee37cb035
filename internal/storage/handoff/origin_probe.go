package handoff

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// originProbeInterval is the least time between two probes, and the age from which an unanswered one has failed.
const originProbeInterval = 2 * time.Second

// originProbe tracks whether the origins of a superseded move answer. The source exports what it has imported even
// while they are down, but no repeat can then read the idempotency records that they still have.
type originProbe struct {
	startTime            time.Duration
	isPending, hasFailed bool
}

// confirmOrigins reports whether the origins of the source have answered in time so far, and starts a probe if one is
// due. A probe is a request for the span's size, which each group passes to its own origin.
func (t *transfer) confirmOrigins() bool {
	s := t.service
	probe := &t.originProbe
	now := s.config.Platform.Monotonic()
	if now-max(probe.startTime, t.startTime) < originProbeInterval {
		return !probe.hasFailed
	}
	if probe.isPending {
		return false
	}
	probe.startTime = now
	probe.isPending = true
	request := t.newExportRequest(t.route.Span, 0)
	request.IsSize = true
	source := s.getSource(t.origin.SourceGroup, s.config.Replica.Ownership().GetAddresses(t.origin.SourceGroup))
	source.export(s.priorityClient, t.route.ID, request, func(_ *pb.ImportCommand, err error) {
		probe.isPending = false
		probe.hasFailed = err != nil
	})
	return !probe.hasFailed
}

package handoff

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// A span fetch imports the whole rest of a small span in place of the keys that operations wait for. A fetched key
// costs the source a block, and a swept one a fifth of that CPU time and none of its random reads. The targets of a
// wide split share one source, whose capacity their fetches would exceed. See journal/design/span-fetches.md.
const (
	// It starts once one key waits for each maxBytesPerWaitingKey of the rest, which is every sixth block.
	maxBytesPerWaitingKey = 24 << 10
	// holdsPerKey holds count as one key, because theirs are mostly absent and then cost no block.
	holdsPerKey = 4
	// maxSpanFetchBytes takes a busy target about a second to import.
	maxSpanFetchBytes = 32 << 20
	// maxSpanNetworkTime bounds the sum of the chunks' round trips, all of which the last key waits for.
	maxSpanNetworkTime = 300 * time.Millisecond
	// minWaitingKeyCount is the waiting keys from which the span's size is worth a call.
	minWaitingKeyCount = 64
	// minSourceDelay is how much longer than the fastest one an export must take for the source to count as overloaded.
	minSourceDelay = 40 * time.Millisecond
	// firstSpanChunkBytes is small, so that the source's speed is known before a long wait for it.
	firstSpanChunkBytes = 256 << 10
	// maxSpanFetchTime bounds the time without fetches of keys, for example on a narrow link.
	maxSpanFetchTime = 6 * time.Second
)

type spanFetchPhase uint8

const (
	spanSizeUnknown spanFetchPhase = iota
	spanSizeRequested
	spanSizeKnown
	spanFetchActive
	spanFetchEnded
)

// spanFetchState decides between fetches of keys and a span fetch, of which a transfer has at most one.
type spanFetchState struct {
	spanFetchPhase spanFetchPhase
	// spanFetchEndTime ends the phases spanSizeRequested and spanFetchActive.
	spanFetchEndTime time.Duration
	// missingBytes is the source's estimate of the span, less the chunks since.
	missingBytes int64
	// spanChunkBytes is the size of the next chunk.
	spanChunkBytes int
	// keysPerOperation is the missing keys of the latest fetch, relative to its operations. Hot keys make it small.
	keysPerOperation float64
}

func (t *transfer) isFetchingSpan() bool { return t.spanFetchPhase == spanFetchActive }

// canSweepUnpaced reports whether nothing at the target stops the chunks of a span fetch.
func (t *transfer) canSweepUnpaced(state *ownership.State) bool {
	replica := t.service.config.Replica
	return !state.IsSealed() && replica.GetWritableBytes() >= 0 && !replica.IsOverloaded()
}

// updateSpanFetch advances the phase, and reports whether the fetches of keys must wait.
func (t *transfer) updateSpanFetch(source *source) (suspendsFetches bool) {
	s := t.service
	now := s.config.Platform.Monotonic()
	if t.spanFetchPhase == spanFetchEnded || !t.canSweepUnpaced(s.config.Replica.Ownership()) {
		return false
	}
	switch t.spanFetchPhase {
	case spanSizeUnknown:
		if t.countWaitingKeys(source, now) >= minWaitingKeyCount {
			t.requestSpanSize(source, now)
		}
	case spanSizeKnown:
		keyCount := t.countWaitingKeys(source, now)
		if keyCount >= minWaitingKeyCount && t.missingBytes <= min(keyCount*maxBytesPerWaitingKey, t.getMaxSpanBytes()) {
			t.spanFetchPhase = spanFetchActive
			t.spanFetchEndTime = now + maxSpanFetchTime
			t.spanChunkBytes = firstSpanChunkBytes
			s.config.Logger.Info("handoff fetches the whole span", "route", t.route.ID, "generation", t.route.Generation,
				"missing_bytes", t.missingBytes, "waiting_keys", keyCount)
		}
	case spanFetchActive:
		if now >= t.spanFetchEndTime {
			t.spanFetchPhase = spanFetchEnded
		}
	}
	suspendsFetches = t.isFetchingSpan() || t.spanFetchPhase == spanSizeRequested && now < t.spanFetchEndTime
	if suspendsFetches {
		s.scheduleRetry(retryDelay)
	}
	return suspendsFetches
}

// getMaxSpanBytes is lower if the replicas are far apart. Each chunk then takes a round trip, as does a fetch of keys.
func (t *transfer) getMaxSpanBytes() int64 {
	networkDelay := t.service.config.Replica.GetNetworkDelay()
	if networkDelay == 0 {
		return maxSpanFetchBytes
	}
	return min(int64(maxSpanNetworkTime/networkDelay)*maxChunkBytes, maxSpanFetchBytes)
}

// countWaitingKeys estimates the distinct keys that operations wait for. It returns 0 unless the handoff relieves an
// overload, and its source is cold or overloaded.
func (t *transfer) countWaitingKeys(source *source, now time.Duration) int64 {
	operationCount := (t.fetchedWeight + sumWeights(t.fetchRequests)) / holdsPerKey
	if operationCount < minWaitingKeyCount || !t.isUrgent() || !source.isCold(now) && !source.isOverloaded(now) {
		return 0
	}
	return int64(float64(operationCount) * t.keysPerOperation)
}

// sumWeights counts a hold as 1, and each other operation as holdsPerKey.
func sumWeights(requests []FetchRequest) (weight int) {
	for index := range requests {
		request := &requests[index]
		weight += request.HoldCount + holdsPerKey*(request.OperationCount-request.HoldCount)
	}
	return weight
}

// requestSpanSize suspends the fetches for up to maxColdSilence. Those of all targets would otherwise start the
// read-ahead of the whole event on every replica of the source.
func (t *transfer) requestSpanSize(source *source, now time.Duration) {
	rest, found := t.claimed.FindFirstGap(t.route.Span)
	if !found {
		return
	}
	rest.End = t.route.End
	t.spanFetchPhase = spanSizeRequested
	t.spanFetchEndTime = now + maxColdSilence
	request := t.newExportRequest(rest, 0)
	request.IsSize = true
	source.estimateSize(request, func(answer *pb.ImportCommand, err error) {
		t.spanFetchPhase = spanSizeKnown
		if err != nil || answer.GetIntervalBytes() == 0 { // One chunk of the sweep covers an empty span.
			t.spanFetchPhase = spanFetchEnded
		}
		t.missingBytes = int64(answer.GetIntervalBytes())
		t.service.Notify()
	})
}

// postponeFetches tells the data path which operations wait for the span fetch. They are the last ones in the queue.
func (t *transfer) postponeFetches() {
	for index := len(t.fetchRequests) - 1; index >= 0 && t.fetchRequests[index].Postpone != nil; index-- {
		t.fetchRequests[index].Postpone()
		t.fetchRequests[index].Postpone = nil
	}
}

// takeSpanChunkSize returns the size of the next chunk of the span fetch.
func (t *transfer) takeSpanChunkSize() (size int) {
	size = t.spanChunkBytes
	t.spanChunkBytes = maxChunkBytes
	return size
}

// awaitsSpanChunks reports whether a span fetch has yet to import some keys.
func (t *transfer) awaitsSpanChunks() bool {
	_, hasGap := t.claimed.FindFirstGap(t.route.Span)
	return t.isFetchingSpan() && hasGap
}

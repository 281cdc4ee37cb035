package watch

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// From prefetchBytes of undelivered events on, a stream reads only the groups that its consumer waits for.
	prefetchBytes = 8 << 20
	// Beyond maxPendingBytes it drops the later half, and reads that again once it has delivered the earlier one.
	maxPendingBytes = 64 << 20
	// maxHeldBytes replaces maxPendingBytes in a backlog whose watermark does not advance.
	maxHeldBytes = 4 << 20
	// eventOverhead is the memory of an event apart from its key and value.
	eventOverhead = 96
	// progressInterval is the time after which a batch without events delivers a newer cursor.
	progressInterval = 5 * time.Second
	// catchUpTime is how long a stream expects to end with its CatchUp, and therefore waits for no later event.
	catchUpTime = 100 * time.Millisecond

	noHorizon wire.Stamp = math.MaxUint64
)

// Batch is the events between two cursors of a stream.
type Batch struct {
	// Events ascend by stamp. Those of one key are in the order of their effects.
	Events []wire.Event
	Cursor Cursor
}

// streamState is what a [checkpoint] keeps of a stream, besides its pieces.
type streamState struct {
	// cursor is the stamp up to which all events are delivered.
	cursor wire.Stamp
	// pending has the received events after cursor and up to horizon, in the order of their arrival, apart from sorts.
	pending      []wire.Event
	pendingBytes int
	// lowestStamp is the lowest stamp of pending, and highestStamp the highest that any event has had.
	lowestStamp, highestStamp wire.Stamp
	// horizon is noHorizon unless later events were dropped.
	horizon wire.Stamp
	// delays has the received events after cursor, and those of lookahead, which may be nil.
	delays    blockDelays
	lookahead *lookahead
	// needsLookahead is set if the next rewind should make one.
	needsLookahead bool
}

// Stream delivers the events of a span in stamp order.
type Stream struct {
	config *Config
	// reader searches for the present until cursor is set.
	reader *reader
	span   keyspace.Span
	// search is nil, or that of CatchUp.
	search *reader
	// catchUpTimer is nil except for catchUpTime after that call.
	catchUpTimer platform.Timer
	streamState
	reservation reservation
	// goal is what all pieces must reach, with or without events. A batch reports that if isGoalAwaited.
	goal          progress
	isGoalAwaited bool
	// reached is the progress of all pieces.
	reached progress
	// isHeld is set if the last answer was part of a backlog, and has not raised its watermark.
	isHeld, hasDeliveredEvents bool
	// stallHandler and stallDelay are the arguments of SetStallHandler. stallTimer is nil, or runs the handler.
	stallHandler func()
	stallDelay   time.Duration
	stallTimer   platform.Timer

	// done is the argument of the unanswered call of Next, or nil.
	done          func(Batch, error)
	lastBatchTime time.Duration
	err           error
}

// StartStream reads the events of span after cursor. After the zero cursor, the first batch has a cursor that precedes
// every write which begins later, and that follows every write which was acknowledged before this call.
func StartStream(config *Config, span keyspace.Span, cursor Cursor) *Stream {
	s := newStream(config, span)
	if cursor.Stamp != 0 {
		s.cursor = cursor.Stamp
		s.reader = startReader(config, span, cursor, s)
		return s
	}
	s.reader = findPresent(config, span, cursor, func(found present, err error) {
		if err != nil {
			s.handleFailure(err)
			return
		}
		s.cursor = found.cursor.Stamp
		s.reader = newLocatedReader(config, span, found.cursor, s)
		for _, owner := range found.owners {
			s.reader.addPiece(&pb.FeedPiece{Span: owner.GetSpan(), Position: uint64(s.cursor), Group: owner.GetGroup()})
		}
		s.awaitGoal(progress{watermark: found.cursor.Stamp})
		s.reader.resume()
	})
	return s
}

func newStream(config *Config, span keyspace.Span) *Stream {
	return &Stream{
		config:        config,
		span:          span,
		streamState:   streamState{horizon: noHorizon, lowestStamp: noHorizon},
		lastBatchTime: config.Platform.Monotonic(),
	}
}

// Next calls done once, possibly before it returns, unless the stream is closed first. An error ends the stream. The
// previous call must have been answered.
func (s *Stream) Next(done func(Batch, error)) {
	s.done = done
	s.deliverBatch()
	s.reader.resume()
}

// Close ends the stream.
func (s *Stream) Close() {
	s.done = nil
	s.setPending(nil) // Unanswered calls still refer to s.
	s.reservation.release(s.config.Budget)
	s.reader.close()
	if s.search != nil {
		s.search.close()
	}
	if s.catchUpTimer != nil {
		s.catchUpTimer.Stop()
	}
	s.stopStallTimer()
}

func (s *Stream) stopStallTimer() {
	if s.stallTimer != nil {
		s.stallTimer.Stop()
		s.stallTimer = nil
	}
}

// SetStallHandler makes handler run once, when Next has events that it cannot deliver, and none of the groups that they
// wait for has advanced for delay.
func (s *Stream) SetStallHandler(delay time.Duration, handler func()) {
	s.stallDelay = delay
	s.stallHandler = handler
}

// Shrink keeps at most maxBytes of the undelivered events, and takes no later ones until it has delivered those.
func (s *Stream) Shrink(maxBytes int) {
	s.shrinkPending(maxBytes)
	s.handleProgress()
	s.reader.resume()
}

// NewTimeoutError explains why no batch has come.
func (s *Stream) NewTimeoutError() error {
	return s.reader.newTimeoutError("a group of the prefix, a transaction in it, or the rest of a backlog")
}

// CatchUp makes a batch follow soon, also without events. If it has none, its cursor is past every write that was
// acknowledged before this call. It may be called once, on a stream that has begun with a cursor.
func (s *Stream) CatchUp() {
	s.catchUpTimer = s.config.Executor.After(catchUpTime, func() {
		s.catchUpTimer = nil
		s.reader.resume()
	})
	advance := func(found present, err error) {
		if err != nil {
			s.handleFailure(err)
			return
		}
		s.Advance(found.cursor.Stamp)
	}
	if s.reader.isLocated() {
		s.search = findPresentAt(s.config, s.span, s.reader.getCursor(0), s.reader.iteratePieces(), advance)
	} else {
		s.search = findPresent(s.config, s.span, s.reader.getCursor(0), advance)
	}
}

// Advance makes a batch follow whose cursor has reached stamp, also without events. The stream must have begun with a
// cursor.
func (s *Stream) Advance(stamp wire.Stamp) {
	s.awaitGoal(progress{watermark: stamp})
	s.deliverBatch()
	s.reader.resume()
}

// awaitGoal makes the groups reach goal, and a batch follow that.
func (s *Stream) awaitGoal(goal progress) {
	s.goal = goal
	s.isGoalAwaited = true
}

func (s *Stream) planRequest(request *pb.ReadChangesRequest) bool {
	own := findProgress(request.Pieces)
	isAwaited := s.done != nil && own.watermark <= s.reached.watermark
	if s.pendingBytes >= prefetchBytes && !isAwaited || own.watermark >= s.horizon {
		return false
	}
	if target := min(max(s.highestStamp, s.goal.watermark), s.horizon); own.watermark < target {
		request.MinWatermark = uint64(target)
	}
	if own.timeMs < s.goal.timeMs {
		request.MinTimeMs = s.goal.timeMs
	}
	if s.catchUpTimer == nil || request.MinWatermark != 0 {
		return true
	}
	// A long poll would outlast the stream. Only a piece that has reached the end of its log has a time.
	request.MinTimeMs = max(request.MinTimeMs, 1)
	return own.timeMs < request.MinTimeMs
}

func (s *Stream) takeAnswer(request *pb.ReadChangesRequest, response *pb.ReadChangesResponse) error {
	if s.lookahead != nil {
		s.lookahead.raiseWatermarks(response.GetPieces(), s.cursor)
	}
	oldWatermark := max(findProgress(request.GetPieces()).watermark, s.cursor)
	hasAdvanced := findProgress(response.GetPieces()).watermark > oldWatermark
	s.isHeld = response.GetIsTruncated() && !hasAdvanced
	if s.isHeld || hasAdvanced && oldWatermark < s.lowestStamp {
		s.stopStallTimer()
	}
	s.needsLookahead = s.needsLookahead || s.isHeld
	return visitBlocks(response.GetBlocks(), func(event *wire.Event, blockStamp wire.Stamp) {
		if event.Stamp <= s.cursor { // A finish can follow a cursor that its commit precedes.
			return
		}
		s.delays.recordEvent(event.Stamp, blockStamp, s.cursor)
		s.highestStamp = max(s.highestStamp, event.Stamp)
		if event.Stamp <= s.horizon {
			s.pending = append(s.pending, *event)
			s.pendingBytes += getEventSize(event)
			s.lowestStamp = min(s.lowestStamp, event.Stamp)
		}
	})
}

func getEventSize(event *wire.Event) int { return eventOverhead + len(event.Key) + len(event.Value) }

func (s *Stream) handleProgress() {
	s.reached = s.reader.getProgress()
	s.deliverBatch()
	if s.isHeld && s.pendingBytes > maxHeldBytes {
		s.dropLaterEvents(maxHeldBytes / 2)
	} else if s.pendingBytes > maxPendingBytes {
		s.dropLaterEvents(maxPendingBytes / 2)
	}
	if s.reader.isClosed { // The consumer may have closed the stream in deliverBatch.
		return
	}
	if err := s.reservation.resize(s.config.Budget, s.pendingBytes); err != nil {
		s.reader.fail(err)
	} else if s.stallHandler != nil && s.stallTimer == nil && s.done != nil && len(s.pending) > 0 {
		s.stallTimer = s.config.Executor.After(s.stallDelay, func() {
			handler := s.stallHandler
			s.stallHandler = nil
			handler()
		})
	}
}

func (s *Stream) handleFailure(err error) {
	s.err = err
	s.deliverBatch()
}

func (s *Stream) deliverBatch() {
	done := s.done
	if done == nil {
		return
	}
	now := s.config.Platform.Monotonic()
	cut := min(s.reached.watermark, s.horizon)
	hasReachedGoal := s.isGoalAwaited && cut >= s.goal.watermark && s.reached.timeMs >= s.goal.timeMs
	isProgressDue := cut > s.cursor && now-s.lastBatchTime >= progressInterval && s.search == nil
	if cut < s.lowestStamp && !hasReachedGoal && !isProgressDue {
		if cut == s.horizon {
			s.advanceCursor(cut)
		}
		if s.err != nil {
			s.done = nil
			done(Batch{}, s.err)
		}
		return
	}
	batch := Batch{Events: s.takeEvents(cut)}
	s.hasDeliveredEvents = s.hasDeliveredEvents || len(batch.Events) > 0
	s.advanceCursor(cut)
	batch.Cursor = s.reader.getCursor(s.cursor)
	s.config.Stamps.Observe(cut) // Not s.cursor, which may still be the caller's: no group has confirmed that.
	s.isGoalAwaited = s.isGoalAwaited && !hasReachedGoal
	s.lastBatchTime = now
	s.done = nil
	done(batch, nil)
}

// advanceCursor follows the delivery of all events up to cut. At the horizon, it reads the dropped events again.
func (s *Stream) advanceCursor(cut wire.Stamp) {
	s.cursor = max(s.cursor, cut)
	if s.lookahead != nil && s.cursor >= s.lookahead.end {
		s.lookahead = nil
	}
	if cut < s.horizon {
		return
	}
	if s.needsLookahead {
		s.needsLookahead = false
		s.lookahead = newLookahead(s)
	}
	s.horizon = noHorizon
	s.reached = progress{watermark: cut}
	s.reader.rewind(cut)
}

// sortEvents returns the number of pending events up to stamp, which it moves to the front.
func (s *Stream) sortEvents(stamp wire.Stamp) int {
	s.pending = sortByStamp(s.pending)
	count, _ := slices.BinarySearchFunc(s.pending, stamp, func(event wire.Event, stamp wire.Stamp) int {
		return cmp.Or(cmp.Compare(event.Stamp, stamp), -1)
	})
	return count
}

// takeEvents removes the pending events up to cut.
func (s *Stream) takeEvents(cut wire.Stamp) []wire.Event {
	count := s.sortEvents(cut)
	taken := s.pending[:count:count]
	orderOvertakenEvents(taken)
	s.setPending(slices.Clone(s.pending[count:]))
	return taken
}

func (s *Stream) setPending(sorted []wire.Event) {
	s.pending = sorted
	s.pendingBytes = 0
	for index := range sorted {
		s.pendingBytes += getEventSize(&sorted[index])
	}
	s.lowestStamp = noHorizon
	if len(sorted) > 0 {
		s.lowestStamp = sorted[0].Stamp
	}
}

// dropLaterEvents bounds the memory while an undecided transaction holds the watermark back. Its event may be in any
// later block, so the stream cannot stop reading.
func (s *Stream) dropLaterEvents(maxBytes int) {
	horizon := max(s.findHorizon(maxBytes), s.lowestStamp)
	if count := s.sortEvents(horizon); count < len(s.pending) {
		s.horizon = horizon
		s.needsLookahead = true
		s.setPending(slices.Clone(s.pending[:count]))
	}
}

// shrinkPending sets a horizon unless no event is pending. It keeps no answer in memory. It may drop all
// events, except behind a held watermark, where the first stamp may have others at the end of a long backlog.
func (s *Stream) shrinkPending(maxBytes int) {
	if len(s.pending) == 0 {
		return
	}
	s.horizon = s.findHorizon(maxBytes)
	if s.needsLookahead {
		s.horizon = max(s.horizon, s.lowestStamp)
	}
	kept := make([]wire.Event, s.sortEvents(s.horizon))
	for index := range kept {
		kept[index] = cloneEvent(&s.pending[index])
	}
	s.setPending(kept)
}

// findHorizon returns the highest stamp up to which the pending events take at most maxBytes, but none after the last.
func (s *Stream) findHorizon(maxBytes int) wire.Stamp {
	s.pending = sortByStamp(s.pending)
	for index := range s.pending {
		maxBytes -= getEventSize(&s.pending[index])
		if maxBytes < 0 {
			return s.pending[index].Stamp - 1
		}
	}
	return s.pending[len(s.pending)-1].Stamp
}

// sortByStamp returns events in a stable order by stamp. It sorts the runs with equal stamps, which are far fewer.
func sortByStamp(events []wire.Event) []wire.Event {
	var runs [][]wire.Event
	start := 0
	for index := range events {
		if index+1 == len(events) || events[index+1].Stamp != events[index].Stamp {
			runs = append(runs, events[start:index+1])
			start = index + 1
		}
	}
	compareRuns := func(a, b []wire.Event) int { return cmp.Compare(a[0].Stamp, b[0].Stamp) }
	if slices.IsSortedFunc(runs, compareRuns) {
		return events
	}
	slices.SortStableFunc(runs, compareRuns)
	return slices.Concat(runs...)
}

// orderOvertakenEvents orders the events of each lent key by revision within one stamp. events ascend by stamp.
func orderOvertakenEvents(events []wire.Event) {
	for index := range events {
		if !events[index].IsOvertaken {
			continue
		}
		// The earlier events of the key are in order, so this is a step of an insertion sort.
		moved := &events[index]
		for earlierIndex := index - 1; earlierIndex >= 0 && events[earlierIndex].Stamp == moved.Stamp; earlierIndex-- {
			earlier := &events[earlierIndex]
			if earlier.IsIdempotencyRecord || !bytes.Equal(earlier.Key, moved.Key) {
				continue
			}
			if earlier.Revision < moved.Revision {
				break
			}
			*earlier, *moved = *moved, *earlier
			moved = earlier
		}
	}
}

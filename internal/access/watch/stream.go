package watch

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// From prefetchBytes of undelivered events on, a stream reads only the groups that its consumer waits for.
	prefetchBytes = 8 << 20
	// Beyond maxPendingBytes it drops the later half, and reads that again once it has delivered the earlier one.
	maxPendingBytes = 64 << 20
	// eventOverhead is the memory of an event apart from its key and value.
	eventOverhead = 96
	// progressInterval is the time after which a batch without events delivers a newer cursor.
	progressInterval = 5 * time.Second

	noHorizon wire.Stamp = math.MaxUint64
)

// Batch is the events between two cursors of a stream.
type Batch struct {
	// Events ascend by stamp. Those of one key are in the order of their effects.
	Events []wire.Event
	Cursor Cursor
}

// Stream delivers the events of a span in stamp order.
type Stream struct {
	config *Config
	// reader searches for the present until cursor is set.
	reader *reader
	span   keyspace.Span
	// search is nil, or that of CatchUp.
	search *reader
	// cursor is the stamp up to which all events are delivered.
	cursor wire.Stamp
	// pending has the received events after cursor and up to horizon, in the order of their arrival, apart from sorts.
	pending      []wire.Event
	pendingBytes int
	reservation  reservation
	// lowestStamp is the lowest stamp of pending, and highestStamp the highest that any event has had.
	lowestStamp, highestStamp wire.Stamp
	// horizon is noHorizon unless later events were dropped.
	horizon wire.Stamp
	// goal is what all pieces must reach, with or without events. A batch reports that if isGoalAwaited.
	goal          progress
	isGoalAwaited bool
	// reached is the progress of all pieces.
	reached progress

	// done is the argument of the unanswered call of Next, or nil.
	done          func(Batch, error)
	lastBatchTime time.Duration
	err           error
}

// StartStream reads the events of span after cursor. After the zero cursor, the first batch has a cursor that precedes
// every write which begins later, and that follows every write which was acknowledged before this call.
func StartStream(config *Config, span keyspace.Span, cursor Cursor) *Stream {
	s := &Stream{config: config, span: span, horizon: noHorizon, lowestStamp: noHorizon}
	s.lastBatchTime = config.Platform.Monotonic()
	begin := func(start Cursor) {
		s.cursor = start.Stamp
		s.reader = startReader(config, span, start, s)
	}
	if cursor.Stamp != 0 {
		begin(cursor)
		return s
	}
	s.reader = findPresent(config, span, cursor, func(found present, err error) {
		if err != nil {
			s.handleFailure(err)
			return
		}
		begin(found.cursor)
		s.awaitGoal(progress{watermark: found.cursor.Stamp})
	})
	return s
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
}

// CatchUp makes a batch follow soon, also without events. If it has none, its cursor is past every write that was
// acknowledged before this call. It may be called once, on a stream that has begun with a cursor.
func (s *Stream) CatchUp() {
	s.search = findPresent(s.config, s.span, s.reader.getCursor(0), func(found present, err error) {
		if err != nil {
			s.handleFailure(err)
			return
		}
		s.Advance(found.cursor.Stamp)
	})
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
	return true
}

func (s *Stream) takeAnswer(_ *pb.ReadChangesRequest, response *pb.ReadChangesResponse) error {
	return visitEvents(response.GetBlocks(), func(event *wire.Event) {
		// A finish can follow a cursor that its commit precedes.
		if event.Stamp > s.cursor && event.Stamp <= s.horizon {
			s.pending = append(s.pending, *event)
			s.pendingBytes += getEventSize(event)
			s.lowestStamp = min(s.lowestStamp, event.Stamp)
			s.highestStamp = max(s.highestStamp, event.Stamp)
		}
	})
}

func getEventSize(event *wire.Event) int { return eventOverhead + len(event.Key) + len(event.Value) }

func (s *Stream) handleProgress() {
	s.reached = s.reader.getProgress()
	s.deliverBatch()
	if s.pendingBytes > maxPendingBytes {
		s.dropLaterEvents()
	}
	if s.reader.isClosed { // The consumer may have closed the stream in deliverBatch.
		return
	}
	if err := s.reservation.resize(s.config.Budget, s.pendingBytes); err != nil {
		s.reader.fail(err)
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
	isProgressDue := cut > s.cursor && (now-s.lastBatchTime >= progressInterval && s.search == nil || cut == s.horizon)
	if cut < s.lowestStamp && !hasReachedGoal && !isProgressDue {
		if s.err != nil {
			s.done = nil
			done(Batch{}, s.err)
		}
		return
	}
	batch := Batch{Events: s.takeEvents(cut)}
	s.cursor = max(s.cursor, cut)
	batch.Cursor = s.reader.getCursor(s.cursor)
	s.config.Stamps.Observe(cut) // Not s.cursor, which may still be the caller's: no group has confirmed that.
	if cut == s.horizon {
		s.horizon = noHorizon
		s.reached = progress{watermark: cut}
		s.reader.rewind(cut)
	}
	s.isGoalAwaited = s.isGoalAwaited && !hasReachedGoal
	s.lastBatchTime = now
	s.done = nil
	done(batch, nil)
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
func (s *Stream) dropLaterEvents() {
	s.sortEvents(0)
	horizon := s.pending[len(s.pending)/2].Stamp
	if count := s.sortEvents(horizon); count < len(s.pending) {
		s.horizon = horizon
		s.setPending(slices.Clone(s.pending[:count]))
	}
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

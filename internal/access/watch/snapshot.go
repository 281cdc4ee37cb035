package watch

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// MaxSnapshotBytes bounds the keys and values of a snapshot.
	MaxSnapshotBytes = 64 << 20
	scanPageLimit    = 4096
	// changeOverhead is about the memory of an event in a map and in its sorted copy, apart from its key and value.
	changeOverhead = 3 * eventOverhead
)

// Snapshot is the records of a span at one cut.
type Snapshot struct {
	// Records are in key order.
	Records []wire.Record
	Cursor  Cursor
	// TimeMs is the cluster time up to which expired records are left out, in Unix milliseconds.
	TimeMs int64
}

// SnapshotCall takes one snapshot, in these steps:
//
//  1. A stream starts at the present.
//  2. A scan reads the span. Each page holds the events up to the stream's start, and waits for any intent.
//  3. A search finds the present again, which no page exceeds.
//  4. The stream passes that. The last event of each key replaces what the scan has found.
//  5. If records expire before the last of those events, the stream passes their expiry. The call defers the later
//     events, and takes only those up to a renewal.
type SnapshotCall struct {
	config *Config
	span   keyspace.Span
	stream *Stream
	// search is nil except in step 3. end is the zero value before step 4.
	search     *reader
	end        present
	isScanning bool
	pages      [][]byte
	// firstExpiryTimes has the earliest expiry of each page, and latestTimeMs is the latest time of changes.
	firstExpiryTimes []int64
	latestTimeMs     int64
	// cut is the zero value before step 5. deferred has the events after it.
	cut      Cursor
	deferred []wire.Event
	changes  map[string]wire.Event
	// scannedBytes and changedBytes are the keys and values of pages and changes. pageBytes is the memory of pages.
	scannedBytes, changedBytes, pageBytes int
	// takePage, unless nil, gets each valid page of the scan. Its error ends the call.
	takePage    func(page []byte) error
	reservation reservation
	timer       platform.Timer
	// done is nil unless the call runs.
	done func(PackedSnapshot, error)
}

// NewSnapshotCall returns a call that Next starts.
func NewSnapshotCall(config *Config, span keyspace.Span) *SnapshotCall {
	return &SnapshotCall{config: config, span: span, changes: map[string]wire.Event{}}
}

// Next calls done once, in a later task, unless the call is closed first. It may be called only once.
func (c *SnapshotCall) Next(done func(Snapshot, error)) {
	c.NextPacked(func(snapshot PackedSnapshot, err error) { done(snapshot.unpack(), err) })
}

// NextPacked replaces Next for a caller that shares the executor or has a memory budget.
func (c *SnapshotCall) NextPacked(done func(PackedSnapshot, error)) {
	c.done = done
	c.stream = StartStream(c.config, c.span, Cursor{})
	c.restartTimer()
	c.stream.Next(c.handleBatch)
}

// Close ends the call, unless it has ended.
func (c *SnapshotCall) Close() {
	if c.done == nil {
		return
	}
	c.done = nil
	c.timer.Stop()
	c.pages = nil // Unanswered calls still refer to c.
	c.changes = nil
	c.deferred = nil
	c.reservation.release(c.config.Budget)
	c.stream.Close()
	if c.search != nil {
		c.search.close()
	}
}

func (c *SnapshotCall) fail(err error) {
	if done := c.done; done != nil {
		c.Close()
		done(PackedSnapshot{}, err)
	}
}

func (c *SnapshotCall) restartTimer() {
	if c.timer != nil {
		c.timer.Stop()
	}
	c.timer = c.config.Executor.After(c.config.Timeout, func() {
		c.fail(c.stream.reader.newTimeoutError("a group of the span, or for a transaction in it"))
	})
}

func (c *SnapshotCall) handleBatch(batch Batch, err error) {
	for _, event := range batch.Events {
		c.changedBytes += len(event.Key) + len(event.Value)
		if c.cut.Stamp == 0 {
			c.applyEvent(cloneEvent(&event))
		} else {
			c.deferred = append(c.deferred, cloneEvent(&event))
		}
	}
	if err == nil && c.changedBytes > MaxSnapshotBytes {
		err = ErrSnapshotTooLarge
	}
	if err == nil {
		err = c.reserveMemory()
	}
	if err != nil {
		c.fail(err)
		return
	}
	if !c.isScanning {
		c.isScanning = true
		c.scanPage(c.span.Start, batch.Cursor)
	}
	switch stream := c.stream; {
	case c.end.cursor.Stamp == 0 || stream.isGoalAwaited:
	case stream.goal.timeMs != 0 && stream.highestStamp > stream.cursor:
		// The records that expire up to the end's time are left out, so the cut must hold the writes that have renewed any.
		stream.awaitGoal(progress{watermark: stream.highestStamp})
	default:
		if c.cut.Stamp == 0 {
			c.cut = batch.Cursor
		}
		lastExpiryMs := c.applyRenewals()
		if lastExpiryMs <= c.end.timeMs {
			c.finish(c.cut)
			return
		}
		c.end.timeMs = lastExpiryMs
		stream.awaitGoal(progress{timeMs: lastExpiryMs})
	}
	c.stream.Next(c.handleBatch)
}

// applyEvent takes event, which changedBytes already includes.
func (c *SnapshotCall) applyEvent(event wire.Event) {
	replaced := c.changes[string(event.Key)]
	c.changedBytes -= len(replaced.Key) + len(replaced.Value)
	c.changes[string(event.Key)] = event
	c.latestTimeMs = max(c.latestTimeMs, getEventTime(&event))
}

// applyRenewals raises the cut to each renewal of a record that expires up to the end's time. It returns the last
// expiry that does not follow the writes of the cut, or 0.
func (c *SnapshotCall) applyRenewals() (lastExpiryMs int64) {
	for {
		expiryTimes := c.listExpiryTimes(max(c.end.timeMs, c.latestTimeMs))
		stamp := findRenewalStamp(c.deferred, expiryTimes, c.end.timeMs)
		if stamp == 0 {
			for _, expiresAt := range expiryTimes {
				lastExpiryMs = max(lastExpiryMs, expiresAt)
			}
			return lastExpiryMs
		}
		c.cut.Stamp = stamp
		for len(c.deferred) > 0 && c.deferred[0].Stamp <= stamp {
			c.applyEvent(c.deferred[0])
			c.deferred = c.deferred[1:]
		}
	}
}

// listExpiryTimes returns the expiries up to timeMs of the records of the cut.
func (c *SnapshotCall) listExpiryTimes(timeMs int64) map[string]int64 {
	expiryTimes := map[string]int64{}
	for index, page := range c.pages {
		if c.firstExpiryTimes[index] > timeMs {
			continue
		}
		_, _ = dispatch.VisitScanPage(page, func(record *wire.Record) { // handlePage has decoded it.
			if _, isChanged := c.changes[string(record.Key)]; !isChanged && record.ExpiresAt != 0 && record.ExpiresAt <= timeMs {
				expiryTimes[string(record.Key)] = record.ExpiresAt
			}
		})
	}
	for key, event := range c.changes {
		if event.ExpiresAt != 0 && event.ExpiresAt <= timeMs {
			expiryTimes[key] = event.ExpiresAt
		}
	}
	return expiryTimes
}

func (c *SnapshotCall) reserveMemory() error {
	size := c.pageBytes + c.changedBytes + changeOverhead*(len(c.changes)+len(c.deferred))
	return c.reservation.resize(c.config.Budget, size)
}

// cloneEvent returns a copy of event that keeps no answer in memory.
func cloneEvent(event *wire.Event) wire.Event {
	cloned := *event
	memory := slices.Concat(event.Key, event.Value)
	cloned.Key = memory[:len(event.Key):len(event.Key)]
	cloned.Value = memory[len(event.Key):]
	return cloned
}

// scanPage continues the scan at start. cursor is one of the stream's.
func (c *SnapshotCall) scanPage(start []byte, cursor Cursor) {
	c.timer.Stop()
	scan := wire.Operation{Opcode: wire.OpScan, Key: start, Value: c.span.End, Options: wire.Options{Limit: scanPageLimit}}
	deadline := c.config.Platform.Monotonic() + c.config.Timeout
	err := c.config.Submitter.Submit(&scan, deadline, func(_ uint64, result *wire.Result, err error) {
		var page []byte
		if err == nil {
			page = bytes.Clone(result.Value)
		}
		c.config.Executor.Submit(func() { c.handlePage(page, cursor, err) })
	}, 0)
	if err != nil {
		c.config.Executor.Submit(func() { c.fail(err) })
	}
}

func (c *SnapshotCall) handlePage(page []byte, cursor Cursor, err error) {
	if c.done == nil {
		return
	}
	var resumeKey []byte
	firstExpiryMs := int64(math.MaxInt64)
	if err == nil {
		resumeKey, err = dispatch.VisitScanPage(page, func(record *wire.Record) {
			c.scannedBytes += len(record.Key) + len(record.Value)
			if record.ExpiresAt != 0 {
				firstExpiryMs = min(firstExpiryMs, record.ExpiresAt)
			}
		})
	}
	if err == nil {
		c.pages = append(c.pages, page)
		c.firstExpiryTimes = append(c.firstExpiryTimes, firstExpiryMs)
		c.pageBytes += cap(page)
		err = c.reserveMemory()
	}
	if err == nil && c.takePage != nil {
		err = c.takePage(page)
	}
	switch {
	case err != nil:
		c.fail(err)
	case c.scannedBytes > MaxSnapshotBytes:
		c.fail(fmt.Errorf("%w before key %.200q", ErrSnapshotTooLarge, resumeKey))
	case len(resumeKey) > 0:
		c.scanPage(resumeKey, cursor)
	default:
		c.restartTimer()
		c.search = findPresent(c.config, c.span, cursor, c.handleEnd)
	}
}

func (c *SnapshotCall) handleEnd(end present, err error) {
	if err != nil {
		c.fail(err)
		return
	}
	c.search = nil
	c.end = end
	c.restartTimer()
	c.stream.awaitGoal(progress{watermark: end.cursor.Stamp, timeMs: end.timeMs})
	c.stream.Next(c.handleBatch)
}

func (c *SnapshotCall) finish(cursor Cursor) {
	snapshot := PackedSnapshot{Cursor: cursor, TimeMs: c.end.timeMs, Size: int(c.reservation), pages: c.pages}
	snapshot.changes = slices.SortedFunc(maps.Values(c.changes), func(a, b wire.Event) int {
		return bytes.Compare(a.Key, b.Key)
	})
	done := c.done
	c.Close()
	done(snapshot, nil)
}

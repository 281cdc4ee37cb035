package gateway

import (
	"errors"
	"math"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// presentCursor is the cursor of FEED.READ that stands for the present.
	presentCursor = "$"
	// blockCheckInterval is how soon a blocked command notices a closed client or a shutdown.
	blockCheckInterval = 250 * time.Millisecond
	// feedReadBytes is what the budget counts for the events that a running command may receive.
	feedReadBytes = 64 << 10
	// maxSnapshotCount bounds the snapshots that a gateway reads at once, because their sizes are unknown.
	maxSnapshotCount = 4
)

// replyFeedError gives the errors of feeds their own codes.
func (c *connection) replyFeedError(err error) {
	switch failure, hasOutcome := errors.AsType[*dispatch.Error](err); {
	case errors.Is(err, watch.ErrCursorExpired):
		c.replyError("EXPIRED " + err.Error())
	case errors.Is(err, watch.ErrNoFeed):
		c.replyError("NOFEED " + err.Error())
	case hasOutcome:
		c.scope.replyNotApplied(failure.Cause)
	default:
		c.scope.replyNotApplied(err)
	}
}

// beginFeedCommand returns the span of a command's prefix, once the earlier commands have applied. It returns false if
// it has replied with an error.
func (c *connection) beginFeedCommand(arguments [][]byte) (span keyspace.Span, isValid bool) {
	span = keyspace.PrefixSpan(append([]byte{}, arguments[1]...))
	if !c.scope.checkKeys(arguments[1:2]) || !c.authorizeSpan(getName(arguments[0]), span) {
		return span, false
	}
	c.pipeline.finishBatches()
	c.writer.writeOutput()
	return span, true
}

func runFeedSnapshot(c *connection, arguments [][]byte) {
	span, isValid := c.beginFeedCommand(arguments)
	if !isValid {
		return
	}
	s := c.server
	var snapshot watch.PackedSnapshot
	var err error
	c.runWithPushes(func() { snapshot, err = s.takeSnapshot(span) })
	c.arrivals.advance(s.platform.Monotonic(), true)
	if err != nil {
		c.replyFeedError(err)
		return
	}
	defer s.budget.Add(-snapshot.Size)
	c.output.WriteArrayHeader(2)
	c.output.WriteStrings(snapshot.Cursor.String())
	c.output.WriteMapHeader(snapshot.CountRecords())
	for record := range snapshot.IterateRecords() {
		c.output.WriteBulk(record.Key)
		c.output.writeValue(record.Value)
		c.writer.limitOutput()
	}
	c.writer.writeOutput()
}

// runWithPushes calls wait, and serves the connection's subscriptions until that returns.
func (c *connection) runWithPushes(wait func()) {
	if !c.subscriber.isSubscribed() {
		c.abort.monitorWait(wait)
		return
	}
	var isDone atomic.Bool
	go func() {
		wait()
		isDone.Store(true)
		c.pipeline.signalProgress()
	}()
	c.subscriber.writePushesUntil(isDone.Load, math.MaxInt64)
}

// takeSnapshot returns a snapshot whose Size the budget counts.
func (s *Server) takeSnapshot(span keyspace.Span) (snapshot watch.PackedSnapshot, err error) {
	select {
	case s.snapshotSlots <- struct{}{}:
		defer func() { <-s.snapshotSlots }()
	case <-time.After(s.config.Timeout):
		return snapshot, dispatch.ErrOverloaded
	}
	done := make(chan struct{})
	s.feeds.Executor.Submit(func() {
		watch.NewSnapshotCall(&s.feeds, span).NextPacked(func(taken watch.PackedSnapshot, failure error) {
			s.budget.Add(taken.Size)
			snapshot = taken
			err = failure
			close(done)
		})
	})
	<-done // Each step of the call has a timeout.
	return snapshot, err
}

// parseBlockTime reads the options of FEED.READ. BLOCK 0 has no limit.
func parseBlockTime(options [][]byte) (blockTime time.Duration, problem string) {
	if len(options) == 0 {
		return 0, ""
	} else if len(options) != 2 || getName(options[0]) != "block" {
		return 0, errorSyntax
	}
	const forever = math.MaxInt64 / 2
	switch count, isValid := resp.ParseInteger(options[1]); {
	case !isValid || count < 0:
		return 0, "ERR timeout is negative or not an integer"
	case count == 0 || count > forever/int64(time.Millisecond):
		return forever, ""
	default:
		return time.Duration(count) * time.Millisecond, ""
	}
}

func runFeedRead(c *connection, arguments [][]byte) {
	blockTime, problem := parseBlockTime(arguments[3:])
	var cursor watch.Cursor
	if text := string(arguments[2]); text != presentCursor {
		cursor, _ = watch.ParseCursor(text)
		if cursor.Stamp == 0 {
			problem = "ERR invalid cursor"
		}
	}
	if problem != "" {
		c.replyError(problem)
		return
	}
	span, isValid := c.beginFeedCommand(arguments)
	if !isValid {
		return
	}
	if !c.server.budget.Reserve(feedReadBytes, budget.Large) {
		c.replyFeedError(errNoMemory)
		return
	}
	defer c.server.budget.Add(-feedReadBytes)
	batch, err := c.readFeed(span, cursor, blockTime)
	c.arrivals.advance(c.server.platform.Monotonic(), true)
	if err != nil {
		c.replyFeedError(err)
		return
	}
	c.writeBatch(batch)
}

// readBatch returns the first events after cursor. If blockTime passes without any, it returns a current cursor. It
// calls handleStall, on the feeds' executor, if it has events that wait for a group or a transaction.
func (c *connection) readBatch(
	config *watch.Config, span keyspace.Span, cursor watch.Cursor, blockTime time.Duration, handleStall func(),
) (watch.Batch, error) {
	type outcome struct {
		batch watch.Batch
		err   error
	}
	s := c.server
	outcomes := make(chan outcome, 1)
	// These belong to the executor. The zero cursor gets its first batch at once.
	var stream *watch.Stream
	isCatchingUp := cursor.Stamp == 0
	isClosed := false
	closeStream := func(err error) {
		if !isClosed {
			isClosed = true
			mayRepeat := errors.Is(err, dispatch.ErrTimeout) || errors.Is(err, dispatch.ErrOverloaded)
			s.feedReads.checkpoints.CloseStream(stream, cursor, mayRepeat)
		}
	}
	var handleBatch func(watch.Batch, error)
	handleBatch = func(batch watch.Batch, err error) {
		if err == nil && len(batch.Events) == 0 && !isCatchingUp {
			stream.Next(handleBatch)
		} else {
			closeStream(err)
			outcomes <- outcome{batch, err}
			c.pipeline.signalProgress()
		}
	}
	s.feeds.Executor.Submit(func() {
		stream = s.feedReads.checkpoints.StartStream(config, span, cursor)
		stream.SetStallHandler(feedStallTime, func() {
			if share := s.feedReads.firstAttempt.Budget; share.Used() > share.Limit()/2 || config == &s.feeds {
				stream.Shrink(feedReadBytes)
			}
			handleStall()
		})
		stream.Next(handleBatch)
	})
	hasOutcome := func() bool { return len(outcomes) > 0 }
	blockEnd := s.platform.Monotonic() + blockTime
	for s.platform.Monotonic() < blockEnd && cursor.Stamp != 0 && !s.draining.Load() && !c.rawSocket.hasPeerClosed() &&
		!c.isRevoked.Load() && !c.subscriber.isClosed.Load() && !c.writer.isBroken {
		if c.subscriber.writePushesUntil(hasOutcome, min(blockEnd, s.platform.Monotonic()+blockCheckInterval)) {
			ended := <-outcomes
			return ended.batch, ended.err
		}
	}
	s.feeds.Executor.Submit(func() {
		if !isCatchingUp && !isClosed {
			isCatchingUp = true
			stream.CatchUp()
		}
	})
	if !c.subscriber.writePushesUntil(hasOutcome, s.platform.Monotonic()+s.config.Timeout) {
		s.feeds.Executor.Submit(func() {
			if !isClosed {
				handleBatch(watch.Batch{}, stream.NewTimeoutError())
			}
		})
	}
	ended := <-outcomes
	return ended.batch, ended.err
}

func (c *connection) writeBatch(batch watch.Batch) {
	size := 0
	for index := range batch.Events {
		size += int(unsafe.Sizeof(wire.Event{})) + len(batch.Events[index].Key) + len(batch.Events[index].Value)
	}
	c.server.budget.Add(size)
	defer c.server.budget.Add(-size)
	c.output.WriteArrayHeader(2)
	c.output.WriteStrings(batch.Cursor.String())
	c.output.WriteArrayHeader(len(batch.Events))
	for index := range batch.Events {
		c.output.writeEvent(&batch.Events[index])
		c.writer.limitOutput()
	}
	c.writer.writeOutput()
}

func (o *output) writeEvent(event *wire.Event) {
	if event.IsDelete {
		o.WriteArrayHeader(2)
		o.WriteStrings("delete")
		o.WriteBulk(event.Key)
		return
	}
	o.WriteArrayHeader(4)
	o.WriteStrings("put")
	o.WriteBulk(event.Key)
	o.writeValue(event.Value)
	o.WriteInteger(event.ExpiresAt)
}

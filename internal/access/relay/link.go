package relay

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/stages"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// link is a client's connection to a gateway. Client.mutex guards the fields that are not atomic.
type link struct {
	client  *Client
	address string
	conn    transport.Conn
	// hasReceived is set by each frame, before it waits for the executor.
	hasReceived atomic.Bool
	// silentCheckCount is the number of checks in a row at which a frame was due and none had come.
	silentCheckCount int
	progress         transport.ProgressWatch
	// stalledCheckCount is the number of checks with calls in flight since the last answer of a group.
	stalledCheckCount int
	leaderless        leaderlessPeriod
	// resultTime is when the last result arrived.
	resultTime time.Duration
	// isExemptFromListing is set for a gateway that the catalog has never listed under its address, once it has
	// delivered results during a stall. Its absence from the list then does not show that it is cut off.
	isExemptFromListing bool
	inFlightCount       int
	isClosed            bool
}

// framePool has the copies of frames that wait for a client's executor.
var framePool = sync.Pool{New: func() any { return new([]byte) }}

// HandleFrame implements [transport.Handler].
func (l *link) HandleFrame(_ transport.Conn, _ transport.Kind, payload []byte) error {
	c := l.client
	l.hasReceived.Store(true)
	receiveTime := c.config.Platform.Monotonic()
	if c.config.Executor == nil {
		l.processFrame(payload, receiveTime)
		return nil
	}
	frame := framePool.Get().(*[]byte)
	*frame = append((*frame)[:0], payload...)
	c.executor.Run(func() {
		l.processFrame(*frame, receiveTime)
		if cap(*frame) <= 2*targetFrameSize {
			framePool.Put(frame)
		}
	})
	return nil
}

// HandleClose implements [transport.Handler].
func (l *link) HandleClose(_ transport.Conn, cause error) {
	c := l.client
	c.executor.Submit(func() {
		c.runTask(func(now time.Duration) { c.selector.dropLink(l, cause, now) })
	})
}

func (l *link) processFrame(frame []byte, receiveTime time.Duration) {
	c := l.client
	c.runTask(func(now time.Duration) {
		if l.isClosed {
			return
		}
		if err := l.handleReply(frame, receiveTime, now); err != nil {
			c.selector.dropLink(l, fmt.Errorf("decode reply: %w", err), now)
			return
		}
		c.selector.recordReply(l)
		c.sender.resume(now)
	})
}

func (l *link) handleReply(frame []byte, receiveTime, now time.Duration) error {
	c := l.client
	decoded, err := decodeReply(frame)
	if err != nil {
		return err
	}
	c.lacksClusterTime = decoded.clusterTime == unknownClusterTime
	c.setClockOffset(time.Duration(decoded.clusterTime)*time.Millisecond-receiveTime, now)
	c.sender.lingerLimit = shortLinger
	for reader := wire.NewReader(decoded.notices); len(reader.Rest()) > 0; {
		received := readNotice(&reader)
		if err := reader.Err(); err != nil {
			return err
		}
		l.handleNotice(received, receiveTime, now)
	}
	var result wire.Result
	var latency time.Duration
	resultCount := 0
	for rest := decoded.results; len(rest) > 0; {
		size, err := result.Decode(rest)
		if err != nil {
			return err
		}
		if !result.Status.IsFinal() || result.Status == wire.StatusUnknown {
			return fmt.Errorf("operation %d has a result with status %s", result.Sequence, result.Status)
		}
		rest = rest[size:]
		if pending := l.findCall(result.Sequence); pending != nil {
			resultCount++
			latency = now - pending.sendTime
			c.sender.recordSuccess(pending)
			c.finishCall(pending, &result)
		}
	}
	if resultCount > 0 {
		l.stalledCheckCount = 0
		l.resultTime = now
		c.sender.recordResults(resultCount, latency)
	}
	return nil
}

// findCall returns the call whose attempt on l has sequence, or nil.
func (l *link) findCall(sequence uint64) *call {
	if pending := l.client.calls.findCall(sequence); pending != nil && pending.link == l {
		return pending
	}
	return nil
}

func (l *link) handleNotice(received notice, receiveTime, now time.Duration) {
	c := l.client
	switch pending := l.findCall(received.number); {
	case received.kind == noticeDrain:
		c.selector.retireLink(l, errDraining, now)
	case received.kind == noticeIsolated:
		if c.engine != nil && c.selector.hasOtherPath(l, now) {
			c.selector.dropLink(l, errIsolated, now)
		}
	case received.kind == noticeStamp:
		c.stamps.Observe(wire.Stamp(received.number))
	case received.kind == noticeLinger:
		c.sender.lingerLimit = time.Duration(min(received.number, uint64(maxLinger.Microseconds()))) * time.Microsecond
	case received.kind == noticeCatalog:
		c.selector.directory.recordCatalog(strings.Split(string(received.detail), ","))
	case pending == nil:
	case received.kind == noticeRefusal:
		if l == c.selector.current {
			c.sender.recordRefusal(pending.sendTime, now)
		}
		for ; pending != nil; pending = l.findCall(pending.sectionNext) {
			c.sender.requeueCall(pending)
		}
	case received.kind == noticeDropped:
		pending.mayHaveApplied = pending.isWrite
		c.sender.recordRefusal(pending.sendTime, now)
		c.sender.requeueCall(pending)
	case received.kind == noticeNotApplied, received.kind == noticeUnknown:
		pending.mayHaveApplied = pending.mayHaveApplied || pending.isWrite && received.kind == noticeUnknown
		c.sender.endAttempt(pending)
		cause := received.getCause()
		l.leaderless.recordFailure(cause, pending.sendTime, now)
		isBacklogged := errors.Is(cause, dispatch.ErrOverloaded) &&
			!strings.Contains(cause.Error(), dispatch.StartRefusalMessage)
		if !errors.Is(cause, dispatch.ErrTimeout) && !isBacklogged {
			l.stalledCheckCount = 0
		}
		if isBacklogged && !pending.isPastHalfTimeout(now) {
			c.sender.deferCall(pending)
		} else {
			c.handleFailure(pending, cause, now)
		}
	case received.kind == noticeStages:
		times := received.getStageTimes()
		times.AddHop(stages.Client, stages.Hop{
			SubmitTime: pending.submitTime, SendTime: pending.sendTime, ReceiveTime: receiveTime, FinishTime: now,
		})
		c.config.Stages.RecordTimes(pending.isWrite, &times)
	}
}

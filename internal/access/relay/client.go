package relay

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// replyMargin shortens the gateway's timeout, so that its exact outcome precedes the client's deadline.
	replyMargin = 20 * time.Millisecond
	// sweepInterval is the resolution of deadlines.
	sweepInterval = 10 * time.Millisecond
	// connectionTimeout is how long a connection may leave an overdue operation unanswered, and send
	// nothing else, before it is replaced.
	connectionTimeout = 2 * time.Second
	// The bounds of unanswered operations, and of those that have not reached the socket.
	maxCallCount   = 1 << 18
	maxUnsentBytes = 64 << 20
	never          = time.Duration(math.MaxInt64)
)

var errUnresponsive = fmt.Errorf("no response for %s", connectionTimeout)

// ClientConfig configures a [Client].
type ClientConfig struct {
	Platform platform.Platform
	// Network must accept gateways as peers; see [transport.TCP.NewGatewayNetwork].
	Network transport.Network
	Address string
	// Executor is the serial executor of the callbacks. If it is nil, the client creates its own.
	Executor platform.Executor
}

// Client is a [dispatch.Submitter] with one connection to a gateway. It is safe for concurrent use.
type Client struct {
	config       ClientConfig
	ownsExecutor bool
	// result belongs to the executor.
	result wire.Result

	mutex sync.Mutex
	// link is nil until the next operation dials.
	link         *link
	closed       bool
	lastSequence uint64
}

// link is one connection and its unanswered operations. Client.mutex guards its fields.
type link struct {
	client *Client
	conn   transport.Conn
	calls  map[uint64]call
	// frame holds the unsent operations. A flush is scheduled while it is not empty.
	frame               []byte
	sendTime, nextSweep time.Duration
	sweepTimer          platform.Timer
	// overdueSince is the first expiry since the last result, or never.
	overdueSince time.Duration
}

type call struct {
	callback dispatch.Callback
	token    uint64
	deadline time.Duration
	isWrite  bool
}

// NewClient returns a client. It connects on first use, and again after a failure.
func NewClient(config ClientConfig) *Client {
	c := &Client{config: config, ownsExecutor: config.Executor == nil}
	if c.ownsExecutor {
		c.config.Executor = config.Platform.NewExecutor("relay")
	}
	return c
}

// Submit implements [dispatch.Submitter].
func (c *Client) Submit(operation *wire.Operation, deadline time.Duration, callback dispatch.Callback, token uint64) error {
	if err := operation.Validate(); err != nil {
		return &dispatch.Error{Cause: err}
	}
	now := c.config.Platform.Monotonic()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return &dispatch.Error{Cause: dispatch.ErrClosed}
	}
	if c.link == nil {
		c.link = &link{client: c, calls: map[uint64]call{}, nextSweep: never, overdueSince: never}
		c.link.conn = c.config.Network.Dial(c.config.Address, c.link)
	}
	l := c.link
	if len(l.calls) >= maxCallCount || l.conn.QueuedBytes() >= maxUnsentBytes {
		return &dispatch.Error{Cause: dispatch.ErrOverloaded}
	}
	switch wait := l.sendTime + linger - now; {
	case len(l.frame) > 0:
	case len(l.calls) == 0 || wait <= 0:
		c.config.Executor.Submit(l.flush)
	default:
		c.config.Executor.After(wait, l.flush)
	}
	c.lastSequence++
	numbered, timeout := *operation, deadline-now
	numbered.Sequence = c.lastSequence
	l.calls[c.lastSequence] = call{callback, token, deadline, operation.Opcode.IsWrite()}
	if l.frame = appendRequest(l.frame, &numbered, timeout-min(replyMargin, timeout/4)); len(l.frame) >= targetFrameSize {
		l.sendFrame()
	}
	l.scheduleSweep(deadline, now)
	return nil
}

// Counters implements [dispatch.Submitter]. They are zero, because the gateway does all retries.
func (c *Client) Counters() dispatch.Counters { return dispatch.Counters{} }

// Close implements [dispatch.Submitter].
func (c *Client) Close(done func()) {
	c.mutex.Lock()
	c.closed = true
	l := c.link
	c.mutex.Unlock()
	c.config.Executor.Submit(func() {
		if l != nil {
			l.failCalls(dispatch.ErrClosed)
		}
		if c.ownsExecutor {
			c.config.Executor.Close()
		}
		if done != nil {
			done()
		}
	})
}

func (l *link) flush() {
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	l.sendFrame()
}

// sendFrame needs Client.mutex.
func (l *link) sendFrame() {
	if len(l.frame) > 0 {
		l.conn.Send(transport.KindRelay, l.frame) // On failure, HandleClose follows.
		l.frame, l.sendTime = l.frame[:0], l.client.config.Platform.Monotonic()
	}
}

// scheduleSweep makes expireCalls run at about deadline, at the latest. It needs Client.mutex.
func (l *link) scheduleSweep(deadline, now time.Duration) {
	if deadline >= l.nextSweep-sweepInterval {
		return
	}
	if l.sweepTimer != nil {
		l.sweepTimer.Stop()
	}
	l.nextSweep, l.sweepTimer = deadline, l.client.config.Executor.After(deadline-now, l.expireCalls)
}

// takeCalls removes the calls whose deadline is at most limit, and returns them in submission order.
// It needs Client.mutex.
func (l *link) takeCalls(limit time.Duration) (taken []call, nextDeadline time.Duration) {
	nextDeadline = never
	due := map[uint64]call{}
	for sequence, pending := range l.calls {
		if pending.deadline <= limit {
			due[sequence] = pending
			delete(l.calls, sequence)
		} else {
			nextDeadline = min(nextDeadline, pending.deadline)
		}
	}
	for _, sequence := range slices.Sorted(maps.Keys(due)) {
		taken = append(taken, due[sequence])
	}
	return taken, nextDeadline
}

func (l *link) expireCalls() {
	now := l.client.config.Platform.Monotonic()
	l.client.mutex.Lock()
	expired, nextDeadline := l.takeCalls(now)
	l.nextSweep = never
	l.scheduleSweep(max(nextDeadline, now+sweepInterval), now)
	if len(expired) > 0 {
		l.overdueSince = min(l.overdueSince, now)
	}
	isUnresponsive := now-l.overdueSince >= connectionTimeout
	l.client.mutex.Unlock()
	for _, pending := range expired {
		pending.callback(pending.token, nil, &dispatch.Error{Cause: dispatch.ErrTimeout, Unknown: pending.isWrite})
	}
	if isUnresponsive {
		l.failCalls(fmt.Errorf("%w at %s: %w", ErrDisconnected, l.client.config.Address, errUnresponsive))
	}
}

// failCalls ends the connection, and fails its calls with cause.
func (l *link) failCalls(cause error) {
	c := l.client
	c.mutex.Lock()
	if c.link == l {
		c.link = nil
	}
	l.conn.Close()
	if l.sweepTimer != nil {
		l.sweepTimer.Stop()
	}
	failed, _ := l.takeCalls(never)
	c.mutex.Unlock()
	wasSent := !errors.Is(cause, transport.ErrNotConnected)
	for _, pending := range failed {
		pending.callback(pending.token, nil, &dispatch.Error{Cause: cause, Unknown: wasSent && pending.isWrite})
	}
}

// HandleFrame implements [transport.Handler].
func (l *link) HandleFrame(_ transport.Conn, _ transport.Kind, payload []byte) error {
	frame := slices.Clone(payload)
	l.client.config.Executor.Submit(func() {
		if err := l.handleResults(frame); err != nil {
			l.failCalls(fmt.Errorf("%w at %s: decode results: %w", ErrDisconnected, l.client.config.Address, err))
		}
	})
	return nil
}

// HandleClose implements [transport.Handler].
func (l *link) HandleClose(_ transport.Conn, cause error) {
	if errors.Is(cause, transport.ErrRejected) {
		cause = fmt.Errorf("%w: %w", dispatch.ErrPermissionDenied, cause)
	}
	l.client.config.Executor.Submit(func() {
		l.failCalls(fmt.Errorf("%w at %s: %w", ErrDisconnected, l.client.config.Address, cause))
	})
}

func (l *link) handleResults(frame []byte) error {
	c := l.client
	for result := &c.result; len(frame) > 0; {
		size, err := result.Decode(frame)
		if err != nil {
			return err
		}
		frame = frame[size:]
		c.mutex.Lock()
		pending, found := l.calls[result.Sequence]
		delete(l.calls, result.Sequence)
		l.overdueSince = never
		c.mutex.Unlock()
		if failure := decodeFailure(result); found && failure != nil {
			pending.callback(pending.token, nil, failure)
		} else if found {
			pending.callback(pending.token, result, nil)
		}
	}
	return nil
}

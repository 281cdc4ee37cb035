package relay

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/stages"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	defaultMaxPendingBytes = 256 << 20
	// deadlineResolution is how late a call may expire, and how far the deadlines of one section may differ.
	deadlineResolution = 10 * time.Millisecond
	noDeadline         = time.Duration(math.MaxInt64)
)

// errOverloaded is shared, because refusals come in large numbers.
var errOverloaded error = &dispatch.Error{Cause: dispatch.ErrOverloaded}

// ClientConfig configures a [Client]. It needs Endpoints, Gateway or both.
type ClientConfig struct {
	Platform platform.Platform
	// Network reaches nodes, and GatewayNetwork gateways; see [transport.TCP.NewGatewayNetwork].
	Network, GatewayNetwork transport.Network
	// Endpoints are addresses of catalog nodes. With them, the client finds gateways and can do without one.
	Endpoints []string
	// Gateway is the relay address of a gateway that the client uses whenever it is reachable.
	Gateway string
	// IsLocalAddress, unless nil, reports whether a gateway is on this machine, which makes it the first choice.
	IsLocalAddress func(address string) bool
	// Executor is the serial executor of the callbacks. If it is nil, they run on several goroutines.
	Executor platform.Executor
	// MaxPendingBytes bounds the memory of unfinished operations. The default is 256 MiB.
	MaxPendingBytes int
	// Stages, unless nil, records the sampled operations.
	Stages *stages.Recorder
}

// SetNetwork makes config use real connections with the credentials of network.
func (config *ClientConfig) SetNetwork(network *transport.TCP) {
	config.Network = network
	config.GatewayNetwork = network.NewGatewayNetwork()
	config.IsLocalAddress = transport.IsLocalAddress
}

// Client is a [dispatch.Submitter] that sends its operations through a gateway or directly, whichever is
// better and works; see [pathSelector]. It is safe for concurrent use.
type Client struct {
	config   ClientConfig
	executor platform.Executor
	// engine and caller are the direct path. They are nil without Endpoints.
	engine *dispatch.Engine
	caller *dispatch.Caller
	// stamps is shared with engine.
	stamps wire.StampTracker
	// isDirect is set while new operations go to engine.
	isDirect atomic.Bool
	// submittedCount counts the operations since the selector last took it.
	submittedCount atomic.Uint64
	retryCount     atomic.Uint64

	// mutex guards the other fields, and those of the calls and links. No callback runs under it.
	mutex    sync.Mutex
	isClosed bool
	calls    callTable
	sender   sender
	selector pathSelector
	// clockOffset is the cluster's time minus monotonic time. It follows the wall clock until hasReply is set.
	clockOffset time.Duration
	hasReply    bool
	// lacksClusterTime is set if the last reply had unknownClusterTime.
	lacksClusterTime bool
	due              dueWork
	// expiryTime is when expireCalls runs next.
	expiryTime  time.Duration
	expiryTimer platform.Timer
}

// dueWork is what a [Client] does once it has released its mutex, because a send is a system call and a
// callback may submit.
type dueWork struct {
	frames []outgoingFrame
	// frameBytes has the frames in order, and then the one under construction.
	frameBytes  []byte
	completions []completion
}

// getFrameStart returns the offset of the frame under construction.
func (w *dueWork) getFrameStart() int {
	if len(w.frames) == 0 {
		return 0
	}
	return w.frames[len(w.frames)-1].end
}

type outgoingFrame struct {
	conn transport.Conn
	// end is an offset in frameBytes.
	end int
}

// completion is a finished call, with its error or else its result.
type completion struct {
	call   *call
	result wire.Result
	err    error
}

// NewClient returns a client. It connects on first use.
func NewClient(config ClientConfig) *Client {
	config.MaxPendingBytes = cmp.Or(config.MaxPendingBytes, defaultMaxPendingBytes)
	c := &Client{
		config: config, executor: config.Executor,
		clockOffset: time.Duration(config.Platform.WallTime().UnixNano()) - config.Platform.Monotonic(),
		expiryTime:  noDeadline,
	}
	if c.executor == nil {
		c.executor = config.Platform.NewExecutor("client")
	}
	if len(config.Endpoints) > 0 {
		c.engine = dispatch.New(dispatch.Config{
			Platform: config.Platform, Network: config.Network, Endpoints: config.Endpoints, Executor: c.executor,
			MaxPendingBytes: config.MaxPendingBytes, Stages: config.Stages, Stamps: &c.stamps,
		})
		c.caller = c.engine.NewCaller(directReceiver{c})
	}
	c.sender.initialize(c)
	c.selector.initialize(c)
	return c
}

// Submit implements [dispatch.Submitter].
func (c *Client) Submit(
	operation *wire.Operation, deadline time.Duration, callback dispatch.Callback, token uint64,
) error {
	if c.submittedCount.Add(1) == 1 {
		c.executor.Submit(func() { c.runTask(c.selector.resume) })
	}
	if c.isDirect.Load() {
		return c.engine.Submit(operation, deadline, callback, token)
	}
	if err := operation.Validate(); err != nil {
		return &dispatch.Error{Cause: err}
	}
	now := c.config.Platform.Monotonic()
	c.mutex.Lock()
	defer c.unlock()
	if c.isClosed {
		return &dispatch.Error{Cause: dispatch.ErrClosed}
	}
	// The coordinator bounds the memory of transactions, and a refused step would leave their locks held.
	if !isTwoPhase(operation) && (c.sender.isQueueFull(deadline-now, now) || !c.evictBacklog(now)) {
		return errOverloaded
	}
	submitted := callPool.Get().(*call)
	*submitted = call{
		callback: callback, token: token, encoded: submitted.encoded, isWrite: operation.Opcode.IsWrite(),
		attemptAge: operation.AttemptAge, submitTime: now, deadline: deadline,
	}
	c.calls.addCall(submitted, c.getSession(now), *operation)
	c.scheduleExpiry(deadline, now)
	c.sender.addCall(submitted, now)
	return nil
}

func isTwoPhase(operation *wire.Operation) bool {
	return operation.Opcode.IsTransactional() && !operation.GetTransaction().ID.IsZero()
}

// IsDirect reports whether new operations bypass the gateways.
func (c *Client) IsDirect() bool { return c.isDirect.Load() }

// GetClusterTime implements [dispatch.Submitter].
func (c *Client) GetClusterTime() int64 {
	if c.isDirect.Load() {
		return c.engine.GetClusterTime()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return (c.config.Platform.Monotonic() + c.clockOffset).Milliseconds()
}

// GetCatalogAddresses is like [dispatch.Engine.GetCatalogAddresses]. It needs Endpoints.
func (c *Client) GetCatalogAddresses() []string { return c.engine.GetCatalogAddresses() }

// GetGateway returns the address of the gateway that takes the operations, or "" if the direct path is better.
func (c *Client) GetGateway() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current := c.selector.current; current != nil {
		return current.address
	}
	if c.engine != nil && c.config.Network.ClusterID() == 0 { // The endpoints define the cluster.
		return ""
	}
	return c.config.Gateway
}

// Stamps is like [dispatch.Engine.Stamps].
func (c *Client) Stamps() *wire.StampTracker { return &c.stamps }

// Counters implements [dispatch.Submitter]. They omit what gateways do for the client.
func (c *Client) Counters() (counters dispatch.Counters) {
	if c.engine != nil {
		counters = c.engine.Counters()
	}
	counters.Retries += c.retryCount.Load()
	return counters
}

// Close implements [dispatch.Submitter].
func (c *Client) Close(done func()) {
	c.mutex.Lock()
	c.isClosed = true
	c.mutex.Unlock()
	finish := func() {
		c.mutex.Lock()
		c.calls.visitCalls(func(pending *call) { c.failCall(pending, dispatch.ErrClosed) })
		c.selector.close()
		if c.expiryTimer != nil {
			c.expiryTimer.Stop()
		}
		c.unlock()
		if c.config.Executor == nil {
			c.executor.Close()
		}
		if done != nil {
			done()
		}
	}
	if c.engine != nil {
		c.engine.Close(finish)
	} else {
		c.executor.Submit(finish)
	}
}

// runTask runs action under the mutex, unless the client is closed, and then the callbacks that are due.
func (c *Client) runTask(action func(now time.Duration)) {
	c.mutex.Lock()
	defer c.unlock()
	if !c.isClosed {
		action(c.config.Platform.Monotonic())
	}
}

var dueWorkPool = sync.Pool{New: func() any { return new(dueWork) }}

// unlock releases the mutex, and then does the work that is due.
func (c *Client) unlock() {
	if len(c.due.completions) == 0 && len(c.due.frames) == 0 {
		c.mutex.Unlock()
		return
	}
	due := dueWorkPool.Get().(*dueWork)
	*due, c.due = c.due, *due
	c.mutex.Unlock()
	start := 0
	for _, frame := range due.frames {
		frame.conn.Send(transport.KindRelay, due.frameBytes[start:frame.end]) // On failure, HandleClose follows.
		start = frame.end
	}
	for index := range due.completions {
		finished := &due.completions[index]
		result := &finished.result
		if finished.err != nil {
			result = nil
		}
		finished.call.callback(finished.call.token, result, finished.err)
		finished.call.recycle()
	}
	clear(due.frames)
	clear(due.completions)
	if cap(due.frameBytes) <= 4*targetFrameSize {
		*due = dueWork{frames: due.frames[:0], frameBytes: due.frameBytes[:0], completions: due.completions[:0]}
		dueWorkPool.Put(due)
	}
}

func (c *Client) getSession(now time.Duration) *session {
	if s := c.calls.getCurrentSession(now); s != nil {
		return s
	}
	id := wire.SessionID{StartTime: c.getSessionStartTime(now + c.clockOffset), Random: c.config.Platform.Random()}
	return c.calls.startSession(id, now)
}

// refusedStartTime is a start time that no group accepts at any log time, because the floor of its sessions starts
// there.
const refusedStartTime = 0

func (c *Client) getSessionStartTime(clusterTime time.Duration) int64 {
	if c.lacksClusterTime {
		return refusedStartTime
	}
	return clusterTime.Milliseconds()
}

// setClockOffset takes the time of a gateway's reply. A group takes the start time of a session as a time before all
// its attempts, so the sessions that have waited for the first reply get new start times.
func (c *Client) setClockOffset(offset, now time.Duration) {
	if !c.hasReply || offset-c.clockOffset > timing.SessionRetention {
		for _, s := range c.calls.sessions {
			if c.hasReply { // The groups refuse the session, but it may have been sent.
				s.rotationTime = now
			} else {
				s.id.StartTime = c.getSessionStartTime(now + offset)
			}
		}
	}
	c.hasReply = true
	c.clockOffset = offset
}

// finishCall ends pending with result, whose value must stay valid until the mutex is released.
func (c *Client) finishCall(pending *call, result *wire.Result) {
	c.removeCall(pending)
	c.due.completions = append(c.due.completions, completion{call: pending, result: *result})
}

// failCall ends pending with cause. An attempt in progress may still apply.
func (c *Client) failCall(pending *call, cause error) {
	c.due.completions = append(c.due.completions, completion{call: pending, err: c.removeFailedCall(pending, cause)})
}

// removeFailedCall removes pending, and returns the error for its callback.
func (c *Client) removeFailedCall(pending *call, cause error) error {
	isUnknown := pending.isWrite && (pending.mayHaveApplied || pending.link != nil)
	c.removeCall(pending)
	return &dispatch.Error{Cause: cause, Unknown: isUnknown}
}

func (c *Client) removeCall(pending *call) {
	c.sender.endAttempt(pending)
	c.calls.removeCall(pending)
}

// handleFailure processes the failure of the attempt of pending, which has ended.
func (c *Client) handleFailure(pending *call, cause error, now time.Duration) {
	if !errors.Is(cause, dispatch.ErrSessionExpired) {
		c.failCall(pending, cause)
		return
	}
	pending.session.rotationTime = min(pending.session.rotationTime, now)
	isFinal := pending.session.id.StartTime == refusedStartTime ||
		strings.Contains(cause.Error(), dispatch.FinalRefusalMessage)
	if isFinal && now-pending.submitTime < timing.MaxRenewalAge {
		pending.mayHaveApplied = false
	}
	if pending.mayHaveApplied {
		c.failCall(pending, dispatch.ErrResultExpired)
		return
	}
	operation := pending.decodeOperation(now)
	c.calls.removeCall(pending)
	pending.encoded = nil // operation aliases it.
	c.calls.addCall(pending, c.getSession(now), operation)
	c.sender.requeueCall(pending)
}

// scheduleExpiry makes expireCalls run within deadlineResolution of deadline.
func (c *Client) scheduleExpiry(deadline, now time.Duration) {
	if deadline >= c.expiryTime-deadlineResolution {
		return
	}
	if c.expiryTimer != nil {
		c.expiryTimer.Stop()
	}
	c.expiryTime = deadline
	c.expiryTimer = c.executor.After(deadline-now, func() { c.runTask(c.expireCalls) })
}

// expireCalls visits every call. That is rare, because a gateway answers before a call's deadline.
func (c *Client) expireCalls(now time.Duration) {
	nextDeadline := noDeadline
	c.calls.visitCalls(func(pending *call) {
		switch {
		case pending.deadline > now:
			nextDeadline = min(nextDeadline, pending.deadline)
		case pending.isWaiting && c.selector.current == nil:
			c.failCall(pending, fmt.Errorf("%w: %w", dispatch.ErrTimeout, c.selector.describeMissingPath()))
		case pending.isDeferred, pending.isWaiting && c.sender.isOverloaded(now):
			c.failCall(pending, dispatch.ErrOverloaded)
		default:
			c.failCall(pending, dispatch.ErrTimeout)
		}
	})
	c.sender.pruneQueues()
	c.expiryTime = noDeadline
	c.scheduleExpiry(max(nextDeadline, now+deadlineResolution), now)
}

// sendDirectly passes a waiting call to the client's own engine. If that is overloaded or closed, it returns
// false, and the call keeps waiting.
func (c *Client) sendDirectly(pending *call, now time.Duration) (isTaken bool) {
	operation := pending.decodeOperation(now)
	if pending.mayHaveApplied {
		// Only the same session and sequence make the group drop a duplicate.
		_, err := c.caller.Forward(&wire.Request{
			Session: pending.session.id, Watermark: pending.session.first.sequence,
			Timeout: pending.deadline - now, Operations: operation.Append(nil), Stamp: wire.MinStamp,
		}, users.GetRoleLogin(transport.RoleWrite), nil)
		pending.isWaiting = err != nil
		return err == nil
	}
	if err := c.engine.Submit(&operation, pending.deadline, pending.callback, pending.token); err != nil {
		return false
	}
	c.calls.removeCall(pending)
	pending.recycle()
	return true
}

// resubmitCall takes back an operation for which the engine has no route; see [dispatch.Engine.ReturnUnrouted].
func (c *Client) resubmitCall(
	operation *wire.Operation, deadline time.Duration, callback dispatch.Callback, token uint64,
) {
	if callback != nil {
		if err := c.Submit(operation, deadline, callback, token); err != nil {
			callback(token, nil, err)
		}
		return
	}
	c.runTask(func(now time.Duration) {
		if pending := c.calls.findCall(operation.Sequence); pending != nil {
			c.sender.requeueCall(pending)
			c.sender.scheduleFlush(now)
		}
	})
}

func getCause(err error) error {
	if failure, isFailure := errors.AsType[*dispatch.Error](err); isFailure {
		return failure.Cause
	}
	return err
}

// directReceiver gets the outcomes of the writes that sendDirectly has forwarded.
type directReceiver struct{ client *Client }

func (r directReceiver) HandleOutcome(_ wire.SessionID, sequence uint64, result *wire.Result, err error) {
	c := r.client
	c.runTask(func(now time.Duration) {
		switch pending := c.calls.findCall(sequence); {
		case pending == nil:
		case err == nil:
			c.finishCall(pending, result)
		default:
			c.handleFailure(pending, getCause(err), now)
			c.sender.scheduleFlush(now)
		}
	})
}

func (directReceiver) Flush() {}

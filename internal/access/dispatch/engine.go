// Package dispatch is the client engine: it routes, batches and retries operations, and reports
// each outcome through a callback.
//
// Guarantees:
//   - A write applies at most once, however often it is resent: an attempt that no server refused
//     keeps its session and sequence in all later attempts.
//   - [ErrNotApplied] holds for every attempt. A read never fails with [ErrUnknownOutcome].
//   - A cached route is never replaced by an older one.
//   - An operation finishes within 10 ms of its deadline.
//   - An overloaded route delays no other route, and memory is bounded by Config.MaxPendingBytes.
//
// Separate submissions are concurrent; only a chain is ordered. In the steady state nothing is
// allocated per operation, and an engine that has been idle for 100 ms has no timer.
//
// All state except the inbox belongs to the engine's executor.
package dispatch

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const defaultMaxPendingBytes = 256 << 20

// Config configures an [Engine].
type Config struct {
	Platform platform.Platform
	// Network is pinned to the first cluster ID that the engine sees.
	Network transport.Network
	// Endpoints are addresses of catalog nodes.
	Endpoints []string
	// Executor is the serial executor of the engine and its callbacks. Engines may share one. If it
	// is nil, the engine creates its own.
	Executor platform.Executor
	// MaxPendingBytes bounds the memory of unfinished operations. The default is 256 MiB. At the
	// bound, the oldest operations of the route with the longest backlog fail with ErrOverloaded.
	MaxPendingBytes int
	// Linger is the least time between two frames to one group, unless a batch is full. It trades
	// latency for fewer packets, which pays on a network that limits packets (journal/fleet.md). The
	// default, 0, never delays a lone operation.
	Linger time.Duration
}

// Submitter runs operations, as an [Engine] does itself and a relay client through a gateway.
type Submitter interface {
	Submit(operation *wire.Operation, deadline time.Duration, callback Callback, token uint64) error
	Counters() Counters
	Close(done func())
}

// Callback receives the outcome of one operation, on the engine's executor: either a result with a
// final status other than wire.StatusUnknown, or an [*Error]. result is valid only until it returns.
// A callback may submit operations, and must not block.
type Callback func(token uint64, result *wire.Result, err error)

// Counters are an engine's totals.
type Counters struct {
	// Redirects, Retries and Shed count attempts: those answered with wire.StatusRedirect, those
	// after an operation's first, and those answered with wire.StatusOverloaded.
	Redirects, Retries, Shed uint64
	// Frames counts requests to storage groups, and Lookups those to the catalog.
	Frames, Lookups uint64
}

// Engine is one client: its own sessions, connections and route cache. It is safe for concurrent use.
type Engine struct {
	platform        platform.Platform
	network         transport.Network
	executor        platform.Executor
	ownsExecutor    bool
	maxPendingBytes int
	linger          time.Duration
	inbox           inbox
	counters        struct{ redirects, retries, shed, frames, lookups atomic.Uint64 }

	// now is the monotonic time at which the current task started.
	now      time.Duration
	closed   bool
	routes   routeCache
	resolver resolver
	sessions sessionSet
	groups   map[keyspace.GroupID]*group
	// groupList has the values of groups in a deterministic order.
	groupList []*group
	// dirtyGroups may have something to send at the end of the current task.
	dirtyGroups []*group

	deadlines    deadlineWheel
	pendingBytes int
	// evictionQueue is the longest queue as of the last search, or nil.
	evictionQueue *routeQueue
	finishedCalls []*call
	spareEvents   events

	timer     platform.Timer
	timerTime time.Duration
	// wakeTime is the earliest time that the current task has passed to scheduleTimer.
	wakeTime time.Duration
	request  requestBuilder
	result   wire.Result
}

// New returns an engine. It connects on first use.
func New(config Config) *Engine {
	e := &Engine{
		platform: config.Platform, network: config.Network, executor: config.Executor, linger: config.Linger,
		maxPendingBytes: cmp.Or(config.MaxPendingBytes, defaultMaxPendingBytes),
		groups:          map[keyspace.GroupID]*group{},
	}
	if e.executor == nil {
		e.executor, e.ownsExecutor = e.platform.NewExecutor("dispatch"), true
	}
	e.inbox.process = e.processEvents
	e.sessions.clockOffset = time.Duration(e.platform.WallTime().UnixNano()) - e.platform.Monotonic()
	e.resolver = newResolver(e, config.Endpoints)
	return e
}

// Counters returns the current totals.
func (e *Engine) Counters() Counters {
	c := &e.counters
	return Counters{
		Redirects: c.redirects.Load(), Retries: c.retries.Load(), Shed: c.shed.Load(),
		Frames: c.frames.Load(), Lookups: c.lookups.Load(),
	}
}

// Close fails the unfinished operations with ErrClosed, closes the connections and then runs done,
// unless it is nil. It must be called at most once.
func (e *Engine) Close(done func()) {
	e.inbox.mutex.Lock()
	e.inbox.closed = true
	e.inbox.mutex.Unlock()
	e.executor.Submit(func() {
		e.closed = true
		e.deadlines.visitAll(func(c *call) { e.failCall(c, ErrClosed) })
		for _, g := range e.groupList {
			for _, p := range g.peers {
				p.close()
			}
		}
		e.resolver.client.Close()
		if e.timer != nil {
			e.timer.Stop()
		}
		if e.ownsExecutor {
			e.executor.Close()
		}
		if done != nil {
			done()
		}
	})
}

// runTask runs action as one task of the engine, and then sends what it made ready.
func (e *Engine) runTask(action func()) {
	if e.closed {
		return
	}
	e.now, e.wakeTime = e.platform.Monotonic(), noWakeTime
	action()
	for len(e.dirtyGroups) > 0 {
		last := len(e.dirtyGroups) - 1
		g := e.dirtyGroups[last]
		e.dirtyGroups, g.dirty = e.dirtyGroups[:last], false
		e.flushGroup(g)
		e.scheduleTimer(g.getCheckTime(e.now))
	}
	e.startLookup()
	if e.resolver.unrouted.getBacklog() > 0 || e.deadlines.count > 0 && len(e.resolver.staleKeys) > 0 {
		e.scheduleTimer(e.now + tickInterval)
	}
	e.startTimer()
	e.recycleCalls()
}

func (e *Engine) markDirty(g *group) {
	if !g.dirty {
		g.dirty = true
		e.dirtyGroups = append(e.dirtyGroups, g)
	}
}

// scheduleTimer makes handleTimer run no later than wakeTime.
func (e *Engine) scheduleTimer(wakeTime time.Duration) { e.wakeTime = min(e.wakeTime, wakeTime) }

func (e *Engine) startTimer() {
	if e.wakeTime == noWakeTime || e.timer != nil && e.timerTime <= e.wakeTime {
		return
	}
	if e.timer != nil {
		e.timer.Stop()
	}
	e.timerTime = e.wakeTime
	e.timer = e.executor.After(e.wakeTime-e.now, func() { e.runTask(e.handleTimer) })
}

func (e *Engine) handleTimer() {
	e.timer, e.evictionQueue = nil, nil
	e.deadlines.visitExpired(e.now, e.expireCall)
	e.scheduleTimer(e.deadlines.getNextDueTime(probeDelay))
	for _, g := range e.groupList {
		if len(g.queues) > 0 || g.inFlight.count > 0 {
			e.checkLeader(g)
			e.markDirty(g)
		}
	}
}

// admitCall takes over a submitted call.
func (e *Engine) admitCall(c *call) {
	e.deadlines.add(c)
	e.pendingBytes += c.size
	if c.deadline <= e.now {
		e.failCall(c, ErrTimeout)
		return
	}
	c.startTime = e.now
	e.scheduleTimer(getDueTime(c.deadline))
	e.routeCall(c)
	for e.pendingBytes > e.maxPendingBytes {
		evicted := e.selectEviction()
		if evicted == nil {
			return
		}
		e.failOverloadedCall(evicted)
	}
}

// selectEviction returns the oldest call of the longest backlog, or nil if all calls are in flight.
func (e *Engine) selectEviction() *call {
	if e.evictionQueue == nil || e.evictionQueue.getBacklog() == 0 {
		e.evictionQueue = &e.resolver.unrouted
		for _, g := range e.groupList {
			for _, q := range g.queues {
				if q.getBacklog() > e.evictionQueue.getBacklog() {
					e.evictionQueue = q
				}
			}
		}
	}
	return e.evictionQueue.getOldest()
}

// routeCall queues c, which is in no list, on the route of its key.
func (e *Engine) routeCall(c *call) {
	q := e.routes.find(c.operations[0].Key)
	if q == nil {
		c.queue = &e.resolver.unrouted
		c.queue.push(c)
		return
	}
	if q.group == nil {
		q.group = e.getGroup(q.route.ServingGroup())
	}
	c.queue = q
	q.push(c)
	if !q.active {
		q.active = true
		q.group.queues = append(q.group.queues, q)
	}
	e.markDirty(q.group)
}

// expireCall fails c with the best explanation of why it missed its deadline.
func (e *Engine) expireCall(c *call) {
	cause := ErrTimeout
	switch q := c.queue; {
	case q.group == nil:
		cause = describeTimeout(e.resolver.timeoutMessage, e.resolver.lastError)
	case q.group.leader == nil:
		cause = describeTimeout("the key's group has no reachable leader", q.group.lastError)
	case c.peer == nil && q.isOverloaded(e.now):
		e.failOverloadedCall(c)
		return
	}
	e.failCall(c, cause)
}

// failOverloadedCall fails c, which waits in the backlog of an overloaded route.
func (e *Engine) failOverloadedCall(c *call) {
	c.queue.isLIFO = true
	e.failCall(c, ErrOverloaded)
}

// failCall reports cause for each unanswered operation of c.
func (e *Engine) failCall(c *call, cause error) {
	for index := range c.operations {
		if !c.answered[index] {
			unknown := c.openAttempts > 0 && c.operations[index].Opcode.IsWrite()
			c.callback(c.token+uint64(index), nil, &Error{Cause: cause, Unknown: unknown})
		}
	}
	e.finishCall(c)
}

func (e *Engine) finishCall(c *call) {
	e.detachCall(c)
	c.releaseSequence()
	e.deadlines.remove(c)
	e.pendingBytes -= c.size
	e.finishedCalls = append(e.finishedCalls, c)
}

// detachCall removes c from its list, and from the in-flight totals if it was sent.
func (e *Engine) detachCall(c *call) {
	if c.list != nil {
		c.list.remove(c)
	}
	if c.peer != nil {
		c.queue.inFlightCount--
		c.queue.inFlightBytes -= c.size
		c.queue.group.inFlightBytes -= c.size
		e.markDirty(c.queue.group)
		c.peer = nil
	}
}

// requeueCall queues c, which is in flight, for another attempt.
func (e *Engine) requeueCall(c *call) {
	e.detachCall(c)
	if c.openAttempts == 0 {
		// No attempt can apply, so c need not keep the session's watermark from advancing.
		c.releaseSequence()
	}
	e.routeCall(c)
}

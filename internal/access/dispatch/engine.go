// Package dispatch is the client engine: it routes, batches and retries operations, and reports
// each outcome through a callback.
//
// Guarantees:
//   - A write applies at most once, however often it is resent: an attempt that no server refused
//     keeps its session and sequence in all later attempts.
//   - [ErrNotApplied] holds for every attempt. A read never fails with [ErrUnknownOutcome].
//   - A cached route is never replaced by an older one.
//   - An operation finishes within 10 ms of its deadline.
//   - An overloaded route delays no other route, and one [Caller]'s backlog starves no other caller.
//   - Work that the engine cannot start in time is refused at submission, so goodput survives any overload.
//   - Equal reads share a request only if it is sent after all of them began, so they stay linearizable.
//   - Memory is bounded by Config.MaxPendingBytes.
//
// Separate submissions are concurrent; only a chain is ordered. In the steady state nothing is
// allocated per operation, and an idle engine only refreshes the catalog's addresses.
//
// All state except the inbox belongs to the engine's executor.
package dispatch

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/stages"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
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
	// bound, the oldest operations of the longest backlog fail with ErrOverloaded.
	MaxPendingBytes int
	// Replicas opens the connections to storage nodes. If it is nil, the engine dials them on Network.
	Replicas ReplicaDialer
	// Stages, unless it is nil, receives the stages of a sample of the operations.
	Stages *stages.Recorder
	// Stage is what the time before a send counts as: stages.Client, the default, or stages.Gateway.
	Stage stages.Stage
	// Stamps is shared by all engines of a process. If it is nil, the engine has its own.
	Stamps *wire.StampTracker
	// TimeLead, unless nil, receives the [wire.Response.TimeLead] of each frame before its callbacks run. Engines may
	// share it.
	TimeLead *TimeLeadTracker
	// Users is the directory of a gateway, and otherwise nil.
	Users *users.Directory
}

// Submitter runs operations, as an [Engine] does itself and a relay client through a gateway.
type Submitter interface {
	Submit(operation *wire.Operation, deadline time.Duration, callback Callback, token uint64) error
	GetClusterTime() int64
	Counters() Counters
	Close(done func())
}

// Callback receives the outcome of one operation, on the engine's executor: either a result with a
// final status other than wire.StatusUnknown, or an [*Error]. result is valid only until it returns,
// and other callbacks may receive the bytes of its value, so it must not modify those.
// A callback may submit operations, and must not block.
type Callback func(token uint64, result *wire.Result, err error)

// Counters are an engine's totals.
type Counters struct {
	// Redirects, Retries and Shed count attempts: those answered with wire.StatusRedirect, those
	// after an operation's first, and those answered with wire.StatusOverloaded.
	Redirects, Retries, Shed uint64
	// Frames counts requests to storage groups, and Lookups those to the catalog.
	Frames, Lookups uint64
	// MergedReads counts the reads that have needed no request of their own.
	MergedReads uint64
	// DelegatedReads counts the requests that were submitted to another engine: see [ShareHotReads].
	DelegatedReads uint64
}

// Engine is one client: its own sessions, connections and route cache. It is safe for concurrent use.
type Engine struct {
	platform        platform.Platform
	network         transport.Network
	executor        platform.Executor
	ownsExecutor    bool
	maxPendingBytes int
	replicas        ReplicaDialer
	stageRecorder   *stages.Recorder
	stage           stages.Stage
	stamps          *wire.StampTracker
	users           *users.Directory
	inbox           inbox
	defaultCaller   *Caller
	counters        struct{ redirects, retries, shed, frames, lookups, mergedReads, delegatedReads atomic.Uint64 }
	// timeLead is [Config.TimeLead].
	timeLead *TimeLeadTracker
	// published holds copies for other goroutines, as of the end of the last task.
	published      struct{ pendingBytes, latency, clockOffset atomic.Int64 }
	hasClusterTime atomic.Bool

	// now is the monotonic time at which the current task started.
	now        time.Duration
	isClosed   bool
	routes     routeCache
	resolver   resolver
	sessions   sessionSet
	forwarded  forwardedCalls
	crossGroup crossGroupFilter
	isolation  isolationMonitor
	silence    silenceMonitor
	merger     readMerger
	delegation readDelegation
	groups     map[keyspace.GroupID]*group
	// usersSnapshot is from the start of the current task, so that its calls and requests agree on the version.
	usersSnapshot users.Snapshot
	// groupList has the values of groups in a deterministic order.
	groupList []*group
	// dirtyGroups may have something to send at the end of the current task.
	dirtyGroups []*group
	// answeredCallers have received an outcome in the current task.
	answeredCallers []*Caller
	// startLimit is the first in-flight limit of a route, and sampleCount the samples in a report of its backlog.
	startLimit, sampleCount int
	// latency is the moving average of the time from a send to its final result, over all groups.
	latency time.Duration

	deadlines    deadlineWheel
	pendingBytes int
	// evictionFlow is the longest flow as of the last search, or nil.
	evictionFlow     *flow
	finishedCalls    []*call
	prefetcher       prefetcher
	factory          callFactory
	spareCalls       []*call
	spareSubmissions []submission
	spareEvents      events

	timer     platform.Timer
	timerTime time.Duration
	// timerDueTime is timerTime, or the start of timer if that is later. resumeTime is when a timer has last run
	// minPauseDuration after that, or 0.
	timerDueTime, resumeTime time.Duration
	// wakeTime is the earliest time that the current task has passed to scheduleTimer.
	wakeTime time.Duration
	builder  frameBuilder
	// The response that is being handled was read at receiveTime. Its current result answers answeredCall.
	response     wire.Response
	receiveTime  time.Duration
	result       wire.Result
	answeredCall *call
}

// New returns an engine. It connects on first use.
func New(config Config) *Engine {
	e := &Engine{
		platform: config.Platform, network: config.Network, executor: config.Executor, replicas: config.Replicas,
		maxPendingBytes: cmp.Or(config.MaxPendingBytes, defaultMaxPendingBytes),
		groups:          map[keyspace.GroupID]*group{},
		stageRecorder:   config.Stages, stage: config.Stage,
		timeLead:  config.TimeLead,
		stamps:    cmp.Or(config.Stamps, &wire.StampTracker{}),
		users:     config.Users,
		forwarded: newForwardedCalls(config.Platform.Random()),
		factory:   callFactory{isSampling: config.Stages != nil},
	}
	if e.executor == nil {
		e.executor = e.platform.NewExecutor("dispatch")
		e.ownsExecutor = true
	}
	if e.replicas == nil {
		e.replicas = directDialer{e.network}
	}
	e.inbox = inbox{engine: e, process: e.processInbox, workTime: initialWorkTime}
	e.defaultCaller = e.NewCaller(nil)
	e.merger.sharedCaller = e.NewCaller(nil).GetContinuation()
	e.merger.multiplier = e.forwarded.multiplier
	e.sessions.clockOffset = time.Duration(e.platform.WallTime().UnixNano()) - e.platform.Monotonic()
	e.published.clockOffset.Store(int64(e.sessions.clockOffset))
	e.resolver.initialize(e, config.Endpoints)
	return e
}

// GetClusterTime returns the time in Unix milliseconds by the clock that expires keys, as the last
// response showed it.
func (e *Engine) GetClusterTime() int64 {
	return (e.platform.Monotonic() + time.Duration(e.published.clockOffset.Load())).Milliseconds()
}

// GetClusterVersion returns a cluster version that every storage node supports, or 0 before the first lookup.
func (e *Engine) GetClusterVersion() uint32 { return e.resolver.clusterVersion.Load() }

// RaiseClusterVersion records that the cluster has reached clusterVersion. Any goroutine may call it.
func (e *Engine) RaiseClusterVersion(clusterVersion uint32) {
	for known := e.GetClusterVersion(); known < clusterVersion; known = e.GetClusterVersion() {
		e.resolver.clusterVersion.CompareAndSwap(known, clusterVersion)
	}
}

// Stamps returns the tracker whose stamp each request carries, and that each response raises before its callbacks run.
func (e *Engine) Stamps() *wire.StampTracker { return e.stamps }

// GetLatency returns the recent mean time from the sending of an operation to its result.
func (e *Engine) GetLatency() time.Duration { return time.Duration(e.published.latency.Load()) }

// GetPendingBytes returns the memory of unfinished operations and of unprocessed responses.
func (e *Engine) GetPendingBytes() int {
	return int(e.published.pendingBytes.Load() + e.inbox.byteCount.Load())
}

// Counters returns the current totals.
func (e *Engine) Counters() Counters {
	c := &e.counters
	return Counters{
		Redirects: c.redirects.Load(), Retries: c.retries.Load(), Shed: c.shed.Load(),
		Frames: c.frames.Load(), Lookups: c.lookups.Load(), MergedReads: c.mergedReads.Load(),
		DelegatedReads: c.delegatedReads.Load(),
	}
}

// Close fails the unfinished operations with ErrClosed, closes the connections and then runs done,
// unless it is nil. It must be called at most once.
func (e *Engine) Close(done func()) {
	e.inbox.mutex.Lock()
	e.inbox.isClosed = true
	e.inbox.mutex.Unlock()
	e.executor.Submit(func() {
		e.isClosed = true
		e.inbox.mutex.Lock()
		submissions, _ := e.inbox.takeSubmissions(nil, math.MaxInt32)
		e.inbox.mutex.Unlock()
		for _, submitted := range submissions {
			for _, c := range e.factory.appendCalls(nil, submitted) {
				e.trackCall(c)
			}
		}
		e.deadlines.visitAll(func(c *call) { e.failCall(c, ErrClosed) })
		e.flushReceivers()
		for _, g := range e.groupList {
			for _, p := range g.peers {
				p.close()
			}
		}
		e.resolver.close()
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
	if e.isClosed {
		return
	}
	e.now = e.platform.Monotonic()
	e.wakeTime = noWakeTime
	e.loadUsersSnapshot()
	e.divideLimits(e.replicas.CountSenders())
	e.merger.fanOut.taskBytes = 0
	action()
	for len(e.dirtyGroups) > 0 {
		last := len(e.dirtyGroups) - 1
		g := e.dirtyGroups[last]
		e.dirtyGroups = e.dirtyGroups[:last]
		g.isDirty = false
		e.flushGroup(g)
		e.scheduleTimer(g.getCheckTime(e.now))
	}
	e.published.pendingBytes.Store(int64(e.pendingBytes))
	e.published.latency.Store(int64(e.latency))
	e.flushReceivers()
	e.resolver.startLookup()
	e.startTimer()
	e.answeredCall = nil
	for _, c := range e.finishedCalls {
		e.factory.recycleCall(c)
	}
	clear(e.finishedCalls)
	e.finishedCalls = e.finishedCalls[:0]
}

func (e *Engine) markDirty(g *group) {
	if !g.isDirty {
		g.isDirty = true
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
	e.timerDueTime = max(e.wakeTime, e.now)
	e.timer = e.executor.After(e.wakeTime-e.now, func() { e.runTask(e.handleTimer) })
}

func (e *Engine) handleTimer() {
	e.timer = nil
	if e.now-e.timerDueTime >= minPauseDuration {
		e.resumeTime = e.now
	}
	e.evictionFlow = nil
	e.deadlines.visitExpired(e.now, e.expireCall)
	e.releaseOverdueRequests()
	e.scheduleTimer(e.deadlines.getNextDueTime(deadlineHorizon))
	for _, g := range e.groupList {
		if g.hasWaitingCalls() || g.inFlight.count > 0 {
			e.checkLeader(g)
			e.checkIsolation(g)
			e.checkSilence(g)
			e.markDirty(g)
		}
	}
}

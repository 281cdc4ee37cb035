// Package combiner runs jobs that decide what to write from what they read, such as scripts, as transactions.
//
// A job runs in the gateway, on a [View] of the records that it needs. Its writes are then committed on the
// condition that those records still have their revisions, and otherwise it runs again. Alone, that would collapse
// on a contended key. So the jobs that share a key wait in one queue. A round runs many of them, each on the state
// that the previous one left, and commits their net effect as one transaction. A key in a feed gets the write of each
// job instead; see feeds.go.
//
// A queue whose commits keep failing, because others write its keys, reserves those keys for its next round.
// The requests of a queue take turns, and under overload the newest go first; see order.go.
//
// A job that needs no record, such as a plain command between scripts, only adds steps to the commit; see direct.go.
//
// A round of scripts on a contended key runs at that key's leader instead; see delegation.go.
//
// Correctness rests only on the condition of the commit. Queues, cached records and reservations may be wrong or
// duplicated, at the cost of a repeated round. A round that uses the time also needs locks; see instant.go.
package combiner

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The causes with which a job fails, besides its own and those of the store.
var (
	ErrTooLarge = fmt.Errorf("a transaction may have at most %d keys, %d operations and %d MiB",
		wire.MaxTransactionKeyCount, wire.MaxTransactionStepCount, wire.MaxTransactionSize>>20)
	ErrNoMemory   = errors.New("the memory budget has no capacity for the values")
	errOverloaded = fmt.Errorf("%w: too many commands wait for the same keys", dispatch.ErrOverloaded)
	errExpired    = fmt.Errorf("%w: the command waited behind others on its keys, or others kept changing them",
		dispatch.ErrTimeout)
)

// ErrPostponed ends the last jobs of a request, which have applied nothing and may be submitted again. The combiner
// uses it at the end of a request's turn, and from a job on a silent group. A job that returns it postpones itself and
// the later ones.
var ErrPostponed = errors.New("the job is postponed")

// Outcome is the result of a transaction.
type Outcome struct {
	Status wire.Status
	// Time is the transaction's instant by the clocks of its groups, in Unix milliseconds.
	Time int64
	// Results has an element for each operation if Status is StatusOK. After the failure of a step it has only that
	// of operation FailedIndex.
	Results     []wire.Result
	FailedIndex int
}

// Transactor runs transactions.
type Transactor interface {
	// Transact runs operations as one transaction, and waits for its outcome. An error is a [*dispatch.Error].
	// A write outside bounds has StatusConflict.
	Transact(operations []wire.Operation, bounds wire.TimeBounds, deadline time.Duration) (Outcome, error)
}

// Store is the cluster.
type Store interface {
	Transactor
	// Reserve asks that other writers of keys wait, which may have no effect. keys ascend. A longer conflictTime,
	// the time since the first of the failed commits, gives it precedence over more transactions.
	Reserve(keys [][]byte, conflictTime, deadline time.Duration) Reservation
	// Lock runs gets, on distinct keys, and with StatusOK keeps all other operations from those keys for about holdTime.
	// The outcome's Time follows the locks. A write of the reservation must begin with the first key, and has
	// StatusConflict if a lock has ended.
	Lock(gets []wire.Operation, holdTime, deadline time.Duration) (Locks, Outcome, error)
	// GetContinuation returns the store for begun work, which an overloaded group serves before new work.
	GetContinuation() Store
}

// Reservation keeps other writers from some keys for a short time.
type Reservation interface {
	// Transactor takes reads, which would otherwise queue behind the writers that wait for the reservation, and
	// writes whose first operation has a reserved key.
	Transactor
	// Release must be called in any case.
	Release()
}

// Locks is the result of [Store.Lock].
type Locks interface {
	Reservation
	// TransactThrough is that of [LeaderStore]. Its prepares take the place of the locks.
	TransactThrough(operations []wire.Operation, wrap func(Sender) Sender, deadline time.Duration) (Outcome, error)
	// AddKeys is [Store.Lock] for further keys. With StatusOK its result has all keys, and replaces these locks. It has
	// StatusConflict if it would have to wait for an older transaction. After a failure these locks must be released.
	AddKeys(gets []wire.Operation, deadline time.Duration) (Locks, Outcome, error)
}

// Job is work that is atomic. Its methods are called on another goroutine, one at a time.
type Job interface {
	// ListKeys returns the keys that Run probably uses. They select the queue, and are read together.
	ListKeys() [][]byte
	// Run may be called many times, of which only the last counts. It returns [View.Err] if that is not nil. Any
	// error discards its writes.
	Run(view *View) error
	// Finish is called once: with nil after the commit of the last run, with [ErrPostponed], or else with a
	// [*dispatch.Error].
	Finish(err error)
}

// Request is jobs that take effect in order.
type Request struct {
	Jobs []Job
	// Store runs the transactions of the rounds that begin with this request.
	Store Store
	// Leaders is nil if the jobs must run in the gateway.
	Leaders LeaderStore
	// Deadline is on the monotonic clock. No commit begins after StartLimit.
	Deadline   time.Duration
	StartLimit time.Duration
	// CanRenewDeadline is set if postponed jobs are submitted again with a later Deadline.
	CanRenewDeadline bool
	// IsOnlyRequest is set if the caller waits for no other request before it submits postponed jobs again.
	IsOnlyRequest bool
	// HasDeparted, unless nil, is set once the caller has probably stopped waiting.
	HasDeparted *atomic.Bool
	// IsGroupSilent, unless nil, reports whether the group of key has stopped answering.
	IsGroupSilent func(key []byte) bool
	// IsGroupDown, unless nil, reports whether that silence has lasted for a whole timeout.
	IsGroupDown func(key []byte) bool
	// SelectAnsweringKey, unless nil, returns a key of a group that answers.
	SelectAnsweringKey func() []byte
	// ReportLatency, unless nil, gets the time from the submission to the end of some slow jobs, and one of their keys.
	ReportLatency func(key []byte, latency time.Duration)

	submitTime time.Duration
	// hasStarted is set once a job has been a part of a round.
	hasStarted bool
	priority   priority
	// owners has an element for each claim of a key by this request.
	owners          []*keyOwner
	unfinishedCount int
	ownKeyCount     int
	// hasMoved is set once the request has changed its queue.
	hasMoved bool
	// isIsolated is set while a key is on a silent group, as of the last check.
	isIsolated bool
	// isDeclined is [queuedJob.isDeclined] of the only job, while that changes its queue.
	isDeclined bool
	// needsView is set once a job has had to wait for the commit of direct steps.
	needsView bool
}

// keyOwner directs the requests that use key to one queue.
type keyOwner struct {
	key        string
	queue      *queue
	claimCount int
}

// Counters are a combiner's totals.
type Counters struct {
	// Jobs counts the jobs that have committed, and Rounds the rounds in which they did.
	Jobs, Rounds atomic.Uint64
	// Conflicts counts the rounds that were discarded because a record had changed.
	Conflicts atomic.Uint64
	// LeaderJobs is the part of Jobs that leaders have run. DeclinedRuns counts the rounds that came back instead.
	LeaderJobs, DeclinedRuns atomic.Uint64
	// CounterJobs is the part of Jobs that have used a contended key without a run at its leader.
	CounterJobs atomic.Uint64
}

// Combiner is safe for concurrent use. It has one goroutine for each queue that is not empty.
type Combiner struct {
	Counters Counters
	// Scheduler may be replaced before the first request.
	Scheduler Scheduler
	// GetClusterVersion returns 0 while that is unknown. It may be replaced before the first request.
	GetClusterVersion func() uint32
	// GetTimeLead may be nil. It returns how far the time of the store's last response was ahead of the cluster time.
	GetTimeLead func() time.Duration

	platform platform.Platform
	memory   *budget.Budget
	feeds    feedPrefixes

	// mutex also guards the fields of the queues that say so.
	mutex                              sync.Mutex
	owners, isolatedOwners, downOwners map[string]*keyOwner
	// contentions is by key, and suspensions by the digest of a script.
	contentions map[string]contention
	suspensions map[string]suspension
	// writers has the digests of the scripts that have written at a leader.
	writers map[string]bool
	// lanes has the queues of each contended key that has them.
	lanes map[string][]*queue
	// raceEndTimes has, for a key other than its anchor that has failed a round, the end of raceMemory.
	raceEndTimes map[string]time.Duration
	racedKeys    map[string]racedKey
}

// New returns a combiner that charges memory for the values that it holds.
func New(clock platform.Platform, memory *budget.Budget) *Combiner {
	return &Combiner{
		Scheduler:    goroutineScheduler{},
		platform:     clock,
		memory:       memory,
		owners:       map[string]*keyOwner{},
		contentions:  map[string]contention{},
		suspensions:  map[string]suspension{},
		writers:      map[string]bool{},
		lanes:        map[string][]*queue{},
		raceEndTimes: map[string]time.Duration{},
		racedKeys:    map[string]racedKey{},

		isolatedOwners:    map[string]*keyOwner{},
		downOwners:        map[string]*keyOwner{},
		GetClusterVersion: func() uint32 { return version.MaxCluster },
	}
}

// maxLateness bounds how long after its deadline a request may still wait behind others.
const maxLateness = 100 * time.Millisecond

// Submit queues a request that has at least one job. The combiner owns it from then on.
func (c *Combiner) Submit(request *Request) {
	request.submitTime = c.platform.Monotonic()
	request.priority = request.getPriority()      // A caller that has already departed shows no timeout.
	if request.submitTime >= request.StartLimit { // A queue for each command of an expired backlog takes too long.
		for _, job := range request.Jobs {
			job.Finish(&dispatch.Error{Cause: errExpired})
		}
		return
	}
	silentIndex := slices.IndexFunc(request.Jobs, request.hasSilentKey)
	if end := request.findPostponedJob(silentIndex); end > 0 {
		for _, job := range request.Jobs[end:] {
			job.Finish(ErrPostponed)
		}
		request.Jobs = request.Jobs[:end]
	}
	request.isIsolated = silentIndex >= 0 && silentIndex < len(request.Jobs)
	isDown := request.isIsolated && slices.ContainsFunc(request.Jobs[silentIndex:], request.hasDownKey)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	q := c.selectLane(request, nil)
	// Otherwise its first jobs can run, and must not wait in an isolated queue.
	if q == nil && (!request.isIsolated || silentIndex == 0) {
		q = findQueue(c.getOwners(request.isIsolated, isDown), request)
	}
	if q == nil {
		q = newQueue(c)
		q.isIsolated = request.isIsolated
		q.isDown = isDown
		c.Scheduler.Start(q.runRounds) // It waits for the mutex.
	}
	c.addRequest(q, request)
	c.startLanes(q, request)
}

// findPostponedJob returns the index from which the jobs of r belong in another kind of queue than the first, or at
// most 0. silentIndex is that of the first job on a silent group, or -1.
func (r *Request) findPostponedJob(silentIndex int) int {
	switch {
	case !r.IsOnlyRequest || silentIndex < 0:
		return -1
	case silentIndex == 0:
		return slices.IndexFunc(r.Jobs, r.hasDownKey)
	case slices.ContainsFunc(r.Jobs[silentIndex:], func(job Job) bool { return !isPlainJob(job) }):
		// In a queue of their own, those jobs would contend for a hot key. As the next request, they share one.
		return silentIndex
	default:
		return -1
	}
}

func (r *Request) hasDownKey(job Job) bool {
	return r.IsGroupDown != nil && slices.ContainsFunc(job.ListKeys(), r.IsGroupDown)
}

// getOwners returns the owners of keys among the queues with those values of isIsolated and isDown.
func (c *Combiner) getOwners(isIsolated, isDown bool) map[string]*keyOwner {
	if isDown {
		return c.downOwners
	} else if isIsolated {
		return c.isolatedOwners
	}
	return c.owners
}

func findQueue(owners map[string]*keyOwner, request *Request) *queue {
	for _, job := range request.Jobs {
		for _, key := range job.ListKeys() {
			if owner := owners[string(key)]; owner != nil && owner.queue.canAccept(request) {
				return owner.queue
			}
		}
	}
	return nil
}

func (c *Combiner) addRequest(q *queue, request *Request) {
	q.incoming = append(q.incoming, request)
	request.ownKeyCount = request.countOwnKeys()
	q.ownKeyCount += request.ownKeyCount
	q.latestDeadline = max(q.latestDeadline, request.Deadline)
	for _, job := range request.Jobs {
		for _, key := range job.ListKeys() {
			c.claimKey(q, request, key)
		}
	}
}

// claimKey makes q the owner of key until request ends, unless another queue is.
func (c *Combiner) claimKey(q *queue, request *Request, key []byte) {
	owners := c.getOwners(q.isIsolated, q.isDown)
	owner := owners[string(key)]
	if owner == nil {
		owner = &keyOwner{key: string(key), queue: q}
		owners[owner.key] = owner
	}
	if owner.queue == q {
		owner.claimCount++
		request.owners = append(request.owners, owner)
	}
}

func (c *Combiner) releaseKeys(q *queue, request *Request) {
	q.ownKeyCount -= request.ownKeyCount
	for _, owner := range request.owners {
		owner.claimCount--
		if owner.claimCount == 0 {
			delete(c.getOwners(q.isIsolated, q.isDown), owner.key)
		}
	}
	request.owners = nil
}

// followKey is called when a request of q turns out to need key. If canMove is set and another queue owns the key,
// the request moves there, at most once. So jobs also combine on a key that they do not list.
func (c *Combiner) followKey(q *queue, request *Request, key []byte, canMove bool) (hasMoved bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	owner := c.getOwners(q.isIsolated, q.isDown)[string(key)]
	isForeign := owner != nil && owner.queue != q
	if canMove && isForeign && !q.isLane && !request.hasMoved && owner.queue.canAccept(request) {
		request.hasMoved = true
		c.releaseKeys(q, request)
		c.claimKey(owner.queue, request, key)
		c.addRequest(owner.queue, request)
		return true
	}
	c.claimKey(q, request, key)
	return false
}

package combiner

import (
	"bytes"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A leader evaluates only the keys of its group. Concurrent rounds would all prepare a second hot key on the condition
// of one revision, and only one could commit. So a round locks such a key, and runs on its current value. The
// prepare takes the place of the lock, which orders the rounds but guarantees nothing. The anchor is never locked.

// racedKey is the state of a key that delegated rounds lock.
type racedKey struct {
	endTime time.Duration
	// queue is nil, or takes all requests for the key. Each other lane would take a whole turn at the lock.
	queue *queue
}

// racedKeyMemory exceeds the wait for a turn.
const racedKeyMemory = 3 * time.Second

// markRacedKey makes the rounds of the next racedKeyMemory lock key.
func (c *Combiner) markRacedKey(key []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.racedKeys[string(key)]
	state.endTime = c.platform.Monotonic() + racedKeyMemory
	setHint(c.racedKeys, string(key), state)
}

// findRacedQueue returns the queue of the first raced key among keys, or nil. Unless it is nil, candidate becomes that
// queue if there is none. The caller holds the mutex.
func (c *Combiner) findRacedQueue(keys [][]byte, candidate *queue) *queue {
	for _, key := range keys {
		state, isFound := c.racedKeys[string(key)]
		if !isFound || c.platform.Monotonic() >= state.endTime {
			continue
		}
		if state.queue == nil || state.queue.hasEnded {
			state.queue = candidate
			c.racedKeys[string(key)] = state
		}
		return state.queue
	}
	return nil
}

// listRacedKeys returns the keys of the first job that the round should lock, in ascending order.
func (r *delegatedRound) listRacedKeys() (keys [][]byte) {
	c := r.combiner
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.platform.Monotonic()
	for _, key := range r.jobs[0].ListKeys() {
		if now < c.racedKeys[string(key)].endTime && !bytes.Equal(key, r.anchor) && !containsKey(keys, key) {
			keys = append(keys, bytes.Clone(key))
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// lockRacedKeys precedes the first run of a round. It loads the other keys before, to hold the locks briefly. If it
// sets r.locks, the caller must release those. After a failure the run's own loads give each job its outcome.
func (r *delegatedRound) lockRacedKeys() {
	v := &r.view
	keys := r.listRacedKeys()
	deadline, canStart := r.getCommitDeadline(r.calls.count)
	if len(keys) == 0 || !canStart {
		return
	}
	for _, key := range keys {
		v.getEntry(key).isLoaded = true // A load would wait for the turns of all other gateways.
	}
	if !r.hasLocked { // The conflicts that have shortened the rounds end here.
		r.hasLocked = true
		v.targetKeyCount = wire.MaxTransactionKeyCount
	}
	v.missingKey = nil
	if r.loadRecords(plainLoader{r.leaders}, 0) != nil {
		v.forgetRecords()
		return
	}
	r.isBacklogged = true // The jobs wait behind those of other gateways.
	store := r.jobs[0].request.Store.GetContinuation()
	locks, outcome, err := store.Lock(newLockingGets(keys), initialCommitDelay/2, deadline)
	if err != nil || outcome.Status != wire.StatusOK {
		v.forgetRecords()
		return
	}
	r.locks = locks
	r.lockedKeys = keys
	for index, key := range keys {
		v.getEntry(key).setStored(&outcome.Results[index])
		v.storedBytes += len(outcome.Results[index].Value)
	}
	// A job that has expired during the wait would end the round, and waste its turn.
	r.failExpiredJobs()
	r.collectCalls(r.calls.count, false)
}

// moveToRacedQueue reports whether jobs have left for the queue of a raced key of the first one.
func (r *delegatedRound) moveToRacedQueue() (hasMoved bool) {
	if r.isIsolated {
		return false
	}
	c := r.combiner
	c.mutex.Lock()
	defer c.mutex.Unlock()
	target := c.findRacedQueue(r.jobs[0].ListKeys(), r.queue)
	if target == nil || target == r.queue {
		return false
	}
	jobCount := len(r.jobs)
	r.jobs = slices.DeleteFunc(r.jobs, func(job queuedJob) bool {
		request := job.request
		canMove := len(request.Jobs) == 1 && !job.isStalled && !job.isDeclined &&
			target.roundDeadline <= request.Deadline+maxLateness && c.findRacedQueue(job.ListKeys(), nil) == target
		if canMove {
			target.hasOlderIncoming = true
			c.releaseKeys(r.queue, request)
			c.addRequest(target, request)
		}
		return canMove
	})
	return len(r.jobs) < jobCount
}

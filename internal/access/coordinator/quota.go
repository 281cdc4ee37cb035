package coordinator

import (
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

// quota is a weighted semaphore whose waiters continue in order, each on its own executor. It is safe for concurrent
// use.
type quota struct {
	mutex    sync.Mutex
	freeSize int
	waiting  []*quotaWaiter
}

type quotaWaiter struct {
	size     int
	executor platform.Executor
	// grant runs on executor.
	grant func()
}

// acquire passes to done whether it has taken size from q before the time that getDeadline returns, which may rise.
func (c *bulkCall) acquire(q *quota, size int, getDeadline func() time.Duration, done func(isAcquired bool)) {
	executor := c.coordinator.executor
	var timer platform.Timer
	waiter := &quotaWaiter{size: size, executor: executor, grant: func() {
		timer.Stop()
		done(true)
	}}
	if q.acquireOrQueue(waiter) {
		done(true)
		return
	}
	var checkDeadline func()
	checkDeadline = func() {
		if delay := getDeadline() - c.now(); delay > 0 {
			timer = executor.After(delay, checkDeadline)
		} else if q.cancel(waiter) {
			done(false)
		}
	}
	timer = executor.After(getDeadline()-c.now(), checkDeadline)
}

func (q *quota) acquireOrQueue(waiter *quotaWaiter) (isAcquired bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) > 0 || waiter.size > q.freeSize {
		q.waiting = append(q.waiting, waiter)
		return false
	}
	q.freeSize -= waiter.size
	return true
}

// cancel removes waiter. It returns false if that has been granted its size.
func (q *quota) cancel(waiter *quotaWaiter) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.Index(q.waiting, waiter)
	if index < 0 {
		return false
	}
	q.waiting = slices.Delete(q.waiting, index, index+1)
	q.grantWaiters()
	return true
}

func (q *quota) release(size int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.freeSize += size
	q.grantWaiters()
}

// grantWaiters needs the mutex.
func (q *quota) grantWaiters() {
	for len(q.waiting) > 0 && q.waiting[0].size <= q.freeSize {
		waiter := q.waiting[0]
		q.waiting[0] = nil
		q.waiting = q.waiting[1:]
		q.freeSize -= waiter.size
		waiter.executor.Submit(waiter.grant)
	}
}

package combiner

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A queue is FIFO while it serves all requests in time. Under overload, the oldest request would always be one whose
// deadline is too near, or whose client is about to leave. So the newest goes first while requests are being lost.

const (
	// turnLength is the number of jobs after which a request lets others run.
	turnLength = 256
	// A request's turn also ends after a quarter of its timeout: from minTurnLength jobs on, or with CanRenewDeadline
	// between any two rounds. Its rest then gets a new deadline, so that slow jobs of a long pipeline do not expire.
	minTurnLength = 32
	// overloadMemory is how long an overload lasts after a loss. It is short, because a closed loop that FIFO can serve
	// loses requests only to the other order.
	overloadMemory = 250 * time.Millisecond
)

// OverloadState selects the order of a queue. The zero value has no overload.
type OverloadState struct{ endTime time.Duration }

// RecordLoss notes that a request has expired, or lost its caller, while it waited behind others.
func (s *OverloadState) RecordLoss(now time.Duration) { s.endTime = now + overloadMemory }

// IsNewestFirst reports whether the newest request goes first.
func (s *OverloadState) IsNewestFirst(now time.Duration) bool { return now < s.endTime }

// priority is the class of a request. The lowest goes first.
type priority uint8

const (
	priorityStarted priority = iota
	priorityWaiting
	priorityDeparted
)

func (r *Request) getPriority() priority {
	switch {
	case r.HasDeparted != nil && r.HasDeparted.Load():
		return priorityDeparted
	case r.hasStarted:
		return priorityStarted
	default:
		return priorityWaiting
	}
}

// hasTurnEnded reports whether j and the later jobs of its request are postponed. last is the queue's last request.
func (j *queuedJob) hasTurnEnded(last *Request, now time.Duration) bool {
	r := j.request
	delaysOthers := j.position >= turnLength && last != r
	isBetweenRounds := j.position > 0 && j.position == len(r.Jobs)-r.unfinishedCount
	// The probes that mark a job as stalled take a quarter of the timeout, which must not extend its deadline.
	canEndTurn := j.position >= minTurnLength || r.CanRenewDeadline && isBetweenRounds && !j.isStalled
	isSlow := now-r.submitTime >= (r.Deadline-r.submitTime)/4
	return delaysOthers || canEndTurn && isSlow
}

// postponeJobs removes the job at index and the later ones of its request.
func (q *queue) postponeJobs(index int) {
	request := q.jobs[index].request
	end := index
	for ; end < len(q.jobs) && q.jobs[end].request == request; end++ {
		q.finishJob(q.jobs[end], ErrPostponed)
	}
	q.jobs = slices.Delete(q.jobs, index, end)
}

// recordLoss ignores a request that has waited for a stalled group, because no order would have served it.
func (q *queue) recordLoss(now time.Duration) {
	if q.isBacklogged {
		q.overload.RecordLoss(now)
	}
}

// orderJobs sorts the requests for the next round. The jobs of each stay adjacent and in order.
func (q *queue) orderJobs() {
	now := q.combiner.platform.Monotonic()
	hasDeparted := q.updatePriorities(now)
	isNewestFirst := q.overload.IsNewestFirst(now)
	if isNewestFirst {
		q.shedOldJobs(now)
	}
	if !hasDeparted && !isNewestFirst && !q.isReordered {
		return
	}
	q.isReordered = hasDeparted || isNewestFirst
	slices.SortStableFunc(q.jobs, func(left, right queuedJob) int {
		arrivalOrder := cmp.Compare(left.request.submitTime, right.request.submitTime)
		if isNewestFirst {
			arrivalOrder = -arrivalOrder
		}
		return cmp.Or(cmp.Compare(left.request.priority, right.request.priority), arrivalOrder)
	})
}

// updatePriorities reports whether a caller has departed from a backlog. Without a backlog the next round takes its
// jobs, which it still needs if it has only closed its side of the connection.
func (q *queue) updatePriorities(now time.Duration) (hasDeparted bool) {
	for _, job := range q.jobs {
		previous := job.request.priority
		job.request.priority = job.request.getPriority()
		if job.request.priority == priorityDeparted && q.isBacklogged {
			hasDeparted = true
			if previous != priorityDeparted {
				q.recordLoss(now)
			}
		}
	}
	return hasDeparted
}

// shedOldJobs refuses the requests that have waited for half of their timeout. So a round never has less than the other
// half, whichever jobs it takes or delays.
func (q *queue) shedOldJobs(now time.Duration) {
	q.jobs = slices.DeleteFunc(q.jobs, func(job queuedJob) bool {
		r := job.request
		isOld := !r.hasStarted && now-r.submitTime >= r.Deadline-now
		if isOld {
			q.recordLoss(now)
			q.finishJob(job, &dispatch.Error{Cause: errOverloaded})
		}
		return isOld
	})
}

// selectStore returns the store of the next round. Only the first call of a lone request is new work. Any other would
// waste earlier calls if it were shed, or make several requests wait for as long as one.
func (q *queue) selectStore() Store {
	first := q.jobs[0].request
	if q.hasResponse.Load() || q.jobs[len(q.jobs)-1].request != first {
		return first.Store.GetContinuation()
	}
	return startingStore{Store: first.Store, hasResponse: &q.hasResponse}
}

// startingStore uses the continuation of Store from its first response on.
type startingStore struct {
	Store
	hasResponse *atomic.Bool
}

func (s startingStore) Transact(
	operations []wire.Operation, bounds wire.TimeBounds, deadline time.Duration,
) (Outcome, error) {
	store := s.Store
	if s.hasResponse.Load() {
		store = store.GetContinuation()
	}
	outcome, err := store.Transact(operations, bounds, deadline)
	if err == nil {
		s.hasResponse.Store(true)
	}
	return outcome, err
}

// Lock follows a load.
func (s startingStore) Lock(gets []wire.Operation, holdTime, deadline time.Duration) (Locks, Outcome, error) {
	return s.GetContinuation().Lock(gets, holdTime, deadline)
}

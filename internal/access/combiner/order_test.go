package combiner

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
)

// delayedScheduler starts a task only once the caller has blocked, so that a queue's first round has all requests that
// were submitted at the same instant.
type delayedScheduler struct{ goroutineScheduler }

func (delayedScheduler) Start(task func()) { time.AfterFunc(time.Nanosecond, task) }

// loadedQueue is one key whose jobs take jobTime each, and whose transactions take a millisecond.
type loadedQueue struct {
	*Combiner
	store *memoryStore
}

const (
	jobTime        = time.Millisecond
	requestTimeout = 1500 * time.Millisecond
)

func newLoadedQueue() loadedQueue {
	store := &memoryStore{records: map[string]semantics.Record{}, beforeTransaction: func(int) error {
		time.Sleep(time.Millisecond)
		return nil
	}}
	c := New(platform.New(), budget.New(64<<20, func() int { return 0 }))
	c.Scheduler = delayedScheduler{}
	return loadedQueue{c, store}
}

// submitJobs returns the channel of the outcomes.
func (q loadedQueue) submitJobs(jobCount int, hasDeparted *atomic.Bool) chan error {
	outcomes := make(chan error, jobCount)
	job := &testJob{keys: [][]byte{[]byte("hot")}, outcome: outcomes, run: func(view *View) {
		newIncrement("hot")(view)
		time.Sleep(jobTime)
	}}
	deadline := q.platform.Monotonic() + requestTimeout
	q.Submit(&Request{
		Jobs: slices.Repeat([]Job{job}, jobCount), Store: q.store, Deadline: deadline,
		StartLimit: deadline - requestTimeout/16, HasDeparted: hasDeparted,
	})
	return outcomes
}

// callOnce reports whether a job succeeds before its client leaves.
func (q loadedQueue) callOnce(clientTimeout time.Duration) bool {
	var hasDeparted atomic.Bool
	select {
	case err := <-q.submitJobs(1, &hasDeparted):
		return err == nil
	case <-time.After(clientTimeout):
		hasDeparted.Store(true)
		return false
	}
}

func TestGoodputLastsAtThreeTimesCapacity(t *testing.T) {
	for _, clientTimeout := range []time.Duration{200 * time.Millisecond, time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			q := newLoadedQueue()
			var successCount atomic.Int64
			offerLoad := func(interval, duration time.Duration) (goodput float64) {
				successCount.Store(0)
				for range duration / interval {
					go func() {
						if q.callOnce(clientTimeout) {
							successCount.Add(1)
						}
					}()
					time.Sleep(interval)
				}
				return float64(successCount.Load()) / float64(duration/jobTime)
			}
			offerLoad(jobTime/3, 2*time.Second)
			require.Greater(t, offerLoad(jobTime/3, 2*time.Second), 0.9, "client timeout %v", clientTimeout)
			offerLoad(4*jobTime, time.Second)
			require.True(t, q.callOnce(10*jobTime), "a second after the overload")
			time.Sleep(time.Minute)
		})
	}
}

// The clients wait for two thirds of their timeout.
func TestClosedLoopLosesNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newLoadedQueue()
		var failureCount atomic.Int64
		for range 950 {
			go func() {
				for range 3 {
					if !q.callOnce(time.Minute) {
						failureCount.Add(1)
					}
				}
			}()
		}
		time.Sleep(time.Minute)
		require.Zero(t, failureCount.Load())
	})
}

func TestDepartedCallerGoesLastAndStillRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newLoadedQueue()
		var hasDeparted atomic.Bool
		hasDeparted.Store(true)
		var outcomes []chan error
		for range 300 {
			outcomes = append(outcomes, q.submitJobs(1, &hasDeparted))
		}
		require.True(t, q.callOnce(3*maxRunTime))
		for _, outcome := range outcomes {
			require.NoError(t, <-outcome)
		}
	})
}

// A client that has closed only its sending direction still submits the rest of its pipeline.
func TestCallerThatDepartedEarlierReordersNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newLoadedQueue()
		var hasDeparted atomic.Bool
		hasDeparted.Store(true)
		var outcomes []chan error
		for range 300 {
			outcomes = append(outcomes, q.submitJobs(1, nil))
			time.Sleep(time.Microsecond + time.Nanosecond)
		}
		time.Sleep(100 * jobTime)
		departed := q.submitJobs(1, &hasDeparted)
		for index, outcome := range outcomes[:200] {
			require.NoError(t, <-outcome)
			require.Empty(t, outcomes[len(outcomes)-1], "the newest request has preceded request %d", index)
		}
		require.NoError(t, <-departed)
	})
}

// The request alone would take several timeouts.
func TestLongRequestIsPostponedAndNeverExpires(t *testing.T) {
	for _, hasRival := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			q := newLoadedQueue()
			const jobCount = 5000
			outcomes := q.submitJobs(jobCount, nil)
			maxCommitCount := int(requestTimeout / 4 / jobTime)
			if hasRival {
				maxCommitCount = turnLength
				require.True(t, q.callOnce(requestTimeout/4))
			}
			commitCount := 0
			for range jobCount {
				if err := <-outcomes; err == nil {
					commitCount++
				} else {
					require.ErrorIs(t, err, ErrPostponed)
				}
			}
			require.GreaterOrEqual(t, commitCount, turnLength)
			require.LessOrEqual(t, commitCount, maxCommitCount)
		})
	}
}

// All jobs are in one request, so most find a value that the round owns. A third fail after their writes.
func TestWriteRangeMatchesACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, &memoryStore{})
		random := rand.New(rand.NewPCG(1, 0))
		key := []byte("key")
		errFailed := errors.New("the job fails")
		var expected []byte
		var jobs []Job
		outcomes := make(chan error, 300)
		for range cap(outcomes) {
			isFailing := random.IntN(3) == 0
			value := slices.Clone(expected)
			offsets := make([]int, random.IntN(2*maxOverwriteCount))
			patch := slices.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(9))
			for index := range offsets {
				offsets[index] = random.IntN(len(value) + 5)
				value = append(value, make([]byte, max(offsets[index]+len(patch)-len(value), 0))...)
				copy(value[offsets[index]:], patch)
			}
			if !isFailing {
				expected = value
			}
			jobs = append(jobs, &testJob{keys: [][]byte{key}, outcome: outcomes, run: func(view *View) {
				for _, offset := range offsets {
					view.WriteRange(key, offset, patch)
				}
				if isFailing {
					view.Fail(errFailed)
				}
			}})
		}
		f.Submit(&Request{Jobs: jobs, Store: f.store, Deadline: time.Hour, StartLimit: time.Hour})
		for range jobs {
			if err := <-outcomes; err != nil {
				require.ErrorIs(t, err, errFailed)
			}
		}
		require.Equal(t, expected, f.store.getRecord("key").Value)
	})
}

// Each job needs its own round, and the first minTurnLength together exceed the timeout.
func TestSlowRoundsOfALongPipelineNeverExpire(t *testing.T) {
	for _, canRenewDeadline := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			q := newLoadedQueue()
			const slowJobTime = requestTimeout / 10
			outcomes := make(chan error, minTurnLength)
			job := &testJob{keys: [][]byte{[]byte("hot")}, outcome: outcomes, run: func(view *View) {
				newIncrement("hot")(view)
				if view.Err() == nil {
					time.Sleep(slowJobTime)
				}
			}}
			q.Submit(&Request{
				Jobs:             slices.Repeat([]Job{job}, minTurnLength),
				Store:            q.store,
				Deadline:         requestTimeout,
				StartLimit:       requestTimeout - requestTimeout/16,
				CanRenewDeadline: canRenewDeadline,
			})
			expectedCommitCount := 3
			expectedErr := ErrPostponed
			if !canRenewDeadline { // The jobs of a short pipeline keep their position in the queue until the deadline.
				expectedCommitCount = 9
				expectedErr = errExpired
			}
			for index := range minTurnLength {
				if index < expectedCommitCount {
					require.NoError(t, <-outcomes)
				} else {
					require.ErrorIs(t, <-outcomes, expectedErr)
				}
			}
		})
	}
}

// Finding the stalled job takes a quarter of the timeout, which must not extend its deadline.
func TestStalledJobKeepsItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newLoadedQueue()
		request := &Request{
			Store:            stalledStore{memoryStore: q.store, clock: q.platform},
			Deadline:         requestTimeout,
			StartLimit:       requestTimeout - requestTimeout/16,
			CanRenewDeadline: true,
		}
		outcomes := make(chan error, 3)
		for _, key := range []string{"a", "z", "a"} {
			request.Jobs = append(request.Jobs, &testJob{keys: [][]byte{[]byte(key)}, run: newIncrement(key), outcome: outcomes})
		}
		q.Submit(request)
		firstErr := <-outcomes
		stalledErr := <-outcomes
		lastErr := <-outcomes
		elapsed := q.platform.Monotonic()
		time.Sleep(requestTimeout) // The abandoned load and the probes end at their deadline.
		require.NoError(t, firstErr)
		require.ErrorIs(t, stalledErr, dispatch.ErrTimeout)
		require.ErrorIs(t, lastErr, errExpired)
		require.Equal(t, requestTimeout, elapsed)
	})
}

package combiner

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// plainTestJob runs fixed operations, and keeps the values of their results.
type plainTestJob struct {
	testJob
	values []string
}

func newPlainJob(operations ...wire.Operation) *plainTestJob {
	job := &plainTestJob{testJob: testJob{outcome: make(chan error, 1)}}
	for _, operation := range operations {
		job.keys = append(job.keys, operation.Key)
	}
	job.run = func(view *View) {
		job.values = nil
		for _, operation := range operations {
			job.values = append(job.values, string(view.Apply(&operation).Value))
		}
	}
	return job
}

func (j *plainTestJob) IsPlain() bool { return true }

func (j *plainTestJob) SetResults(results []wire.Result, _ int64) {
	for index, result := range results {
		j.values[index] = string(result.Value)
	}
}

func newCounterIncrement(key string) wire.Operation {
	return wire.Operation{Opcode: wire.OpIncrement, Key: []byte(key), Options: wire.Options{Delta: 1}}
}

// newViewJob returns a job that is not plain, and lists keys.
func newViewJob(run func(view *View), keys ...string) *testJob {
	job := &testJob{run: run, outcome: make(chan error, 1)}
	for _, key := range keys {
		job.keys = append(job.keys, []byte(key))
	}
	return job
}

// runRequest runs jobs as one request, and requires that all commit.
func (f fixture) runRequest(t *testing.T, jobs ...Job) {
	f.Submit(&Request{Jobs: jobs, Store: f.store, Deadline: time.Hour, StartLimit: time.Hour})
	for _, job := range jobs {
		if plain, isPlain := job.(*plainTestJob); isPlain {
			job = &plain.testJob
		}
		require.NoError(t, <-job.(*testJob).outcome)
	}
}

// Another gateway increments the counter before each transaction.
func TestCombinedIncrementDoesNotConflictWithOtherIncrements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		increment := newCounterIncrement("views")
		f := newFixture(t, &memoryStore{})
		f.store.beforeTransaction = func(int) error {
			f.store.applyOperations(increment)
			return nil
		}
		plain := newPlainJob(increment)
		incrementUser := func(view *View) { view.Apply(new(newCounterIncrement("user"))) }
		f.runRequest(t, newViewJob(incrementUser, "user"), plain, newViewJob(incrementUser, "user"))
		require.Zero(t, f.Counters.Conflicts.Load())
		require.EqualValues(t, 1, f.Counters.Rounds.Load())
		require.Equal(t, []string{"3"}, plain.values, "it follows those before the load and the commit")
	})
}

// The job is an EXEC of ten EXPIREs. A transaction may change the expiry of 8 MiB.
func TestCombinedExpiriesOfLargeValuesCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, &memoryStore{})
		var operations []wire.Operation
		for index := range 10 {
			key := fmt.Sprint("page:", index)
			f.store.applyOperations(*newPut(key, strings.Repeat("v", 500_000)))
			operations = append(operations, wire.Operation{
				Opcode: wire.OpExpire, Flags: wire.FlagOmitValues, Key: []byte(key), Options: wire.Options{Expiry: 600_000},
			})
		}
		f.runRequest(t, newPlainJob(operations...))
		require.Equal(t, 1, f.store.transactionCount, "no value is loaded")
		require.EqualValues(t, startTime+600_000, f.store.getRecord("page:9").ExpiresAt)
	})
}

func TestScriptsFollowThePlainJobsOfTheirRequestInFewRounds(t *testing.T) {
	for name, listsKey := range map[string]bool{"listed key": true, "computed key": false, "time": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, &memoryStore{})
				const pairCount = 20
				var jobs []Job
				values := make([]string, pairCount)
				for index := range pairCount {
					key := fmt.Sprint("key:", index)
					script := newViewJob(func(view *View) {
						if name == "time" {
							view.Time()
						}
						values[index] = string(view.GetRecord([]byte(key)).Value)
					})
					if listsKey {
						script.keys = [][]byte{[]byte(key)}
					}
					jobs = append(jobs, newPlainJob(newCounterIncrement(key)), script)
				}
				f.runRequest(t, jobs...)
				require.Equal(t, strings.Repeat("1", pairCount), strings.Join(values, ""))
				require.LessOrEqual(t, f.Counters.Rounds.Load(), uint64(2))
			})
		})
	}
}

// A direct job loads nothing, so no probe would keep it out of the others' commit.
func TestDirectJobOnASilentGroupJoinsNoEarlierJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, &memoryStore{})
		f.store.beforeTransaction = func(number int) error {
			if number > 1 {
				return errExpired
			}
			return nil
		}
		healthy := newPlainJob(newCounterIncrement("healthy"))
		stalled := newPlainJob(newCounterIncrement("healthy"), newCounterIncrement("silent"))
		f.Submit(&Request{
			Jobs: []Job{healthy, stalled}, Store: f.store, Deadline: time.Hour, StartLimit: time.Hour,
			IsGroupSilent: func(key []byte) bool { return string(key) == "silent" },
		})
		require.NoError(t, <-healthy.outcome)
		require.ErrorIs(t, <-stalled.outcome, errExpired)
	})
}

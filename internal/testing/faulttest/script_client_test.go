//go:build !race

package faulttest

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/combiner"
	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	redisgateway "github.com/hollowbrook/hollowbrook/internal/access/gateway"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

var (
	newScriptInterpreter = redisgateway.NewInterpreter
	errCoroutineStopped  = errors.New("the coroutine was stopped")
)

// coroutines is a [combiner.Scheduler] whose tasks run within those of a simulated executor.
type coroutines struct {
	executor platform.Executor
	all      []*coroutine
	current  *coroutine
}

type coroutine struct {
	resume    func() (struct{}, bool)
	stop      func()
	yield     func(struct{}) bool
	canResume func() bool
}

func (s *coroutines) Start(task func()) {
	added := &coroutine{canResume: func() bool { return true }}
	added.resume, added.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != any(errCoroutineStopped) {
				panic(cause)
			}
		}()
		added.yield = yield
		task()
	})
	s.all = append(s.all, added)
	s.wake()
}

// wake resumes the coroutines whose conditions hold.
func (s *coroutines) wake() {
	s.executor.Submit(func() {
		for {
			index := slices.IndexFunc(s.all, func(c *coroutine) bool { return c.canResume() })
			if index < 0 {
				return
			}
			s.current = s.all[index]
			if _, isAlive := s.current.resume(); !isAlive {
				s.all = slices.Delete(s.all, index, index+1)
			}
		}
	})
}

func (s *coroutines) waitUntil(condition func() bool) {
	s.current.canResume = condition
	if !s.current.yield(struct{}{}) {
		panic(errCoroutineStopped)
	}
}

func (s *coroutines) Wait(done <-chan struct{}, timeout time.Duration) (isClosed bool) {
	hasExpired := false
	defer s.executor.After(timeout, func() { hasExpired = true; s.wake() }).Stop()
	s.waitUntil(func() bool {
		select {
		case <-done:
			isClosed = true
		default:
		}
		return isClosed || hasExpired
	})
	return isClosed
}

// waitFor runs start, and waits until that has called its argument count times.
func (s *coroutines) waitFor(count int, start func(done func())) {
	start(func() { count--; s.wake() })
	s.waitUntil(func() bool { return count == 0 })
}

func (s *coroutines) stopAll() {
	for _, c := range s.all {
		c.stop()
	}
}

// scriptClient is the script layers of a gateway, without its sockets: the combiner, the interpreter and the commands.
type scriptClient struct {
	*transactionClient
	scheduler *coroutines
	combiner  *combiner.Combiner
	runCall   combiner.CallRunner
	jobs      []*scriptJob
	// isOutdated makes it run all scripts itself, as a gateway of release 0.2.0 does.
	isOutdated bool
	// These add up the counters of the combiners that have crashed.
	leaderJobCount, declinedRunCount int
	reportsLatency                   bool
}

func (c *cluster) newScriptClient() *scriptClient {
	k := &scriptClient{transactionClient: c.newTransactionClient("")}
	k.startCombiner()
	c.t.Cleanup(func() { k.scheduler.stopAll() })
	return k
}

func (k *scriptClient) startCombiner() {
	k.scheduler = &coroutines{executor: k.process.NewExecutor("combiner")}
	k.combiner = combiner.New(k.process, budget.New(1<<30, func() int { return 0 }))
	k.combiner.Scheduler = k.scheduler
	k.combiner.GetClusterVersion = k.engine.GetClusterVersion
	k.runCall = redisgateway.NewCallRunner()
}

func (k *scriptClient) countLeaderJobs() int {
	return k.leaderJobCount + int(k.combiner.Counters.LeaderJobs.Load())
}

func (k *scriptClient) countDeclinedRuns() int {
	return k.declinedRunCount + int(k.combiner.Counters.DeclinedRuns.Load())
}

func (k *scriptClient) crash(stop func(*simworld.Process)) {
	k.transactionClient.crash(stop)
	k.scheduler.stopAll()
	k.leaderJobCount = k.countLeaderJobs()
	k.declinedRunCount = k.countDeclinedRuns()
	k.startCombiner()
	for _, job := range slices.Clone(k.jobs) {
		job.Finish(errCrashed)
	}
}

// scriptJob implements [combiner.Job] and [combiner.ScriptJob].
type scriptJob struct {
	client *scriptClient
	call   combiner.Call
	reply  string
	err    error
	isDone bool
	done   func(*scriptJob)
	// preemptionCount is the number of complete runs that exceed their time limit.
	preemptionCount int
}

func newScriptJob(source string, keys []string, arguments ...string) *scriptJob {
	job := &scriptJob{call: combiner.Call{Source: []byte(source), Digest: source}, done: func(*scriptJob) {}}
	for _, key := range keys {
		job.call.Keys = append(job.call.Keys, []byte(key))
	}
	for _, argument := range arguments {
		job.call.Arguments = append(job.call.Arguments, []byte(argument))
	}
	return job
}

func (j *scriptJob) ListKeys() [][]byte    { return j.call.Keys }
func (j *scriptJob) SetReply(reply []byte) { j.reply = string(reply) }

func (j *scriptJob) DescribeCall(call *combiner.Call) bool {
	*call = j.call
	return true
}

func (j *scriptJob) Run(view *combiner.View) error {
	const maxPollCount = 40_000
	pollCount := 0
	reply, err := j.client.runCall(&j.call, view, func() bool { pollCount++; return pollCount > maxPollCount })
	j.SetReply(reply)
	if err == nil && j.preemptionCount > 0 {
		j.preemptionCount--
		return errors.New("the run was preempted")
	}
	return err
}

func (j *scriptJob) Finish(err error) {
	k := j.client
	k.jobs = slices.DeleteFunc(k.jobs, func(other *scriptJob) bool { return other == j })
	k.pendingCount--
	j.err = err
	j.isDone = true
	j.done(j)
}

// submitJobs sends jobs as one pipeline.
func (k *scriptClient) submitJobs(timeout time.Duration, jobs ...*scriptJob) {
	store := scriptStore{client: k, coordinator: k.coordinator, scheduler: k.scheduler}
	deadline := k.process.Monotonic() + timeout
	request := &combiner.Request{Store: store, Deadline: deadline, StartLimit: deadline - timeout/16}
	if version.LeaderRuns.IsEnabled(k.engine.GetClusterVersion()) && !k.isOutdated {
		request.Leaders = store
	}
	if k.reportsLatency {
		request.ReportLatency = k.engine.ReportLatency
	}
	for _, job := range jobs {
		job.client = k
		request.Jobs = append(request.Jobs, job)
	}
	k.jobs = append(k.jobs, jobs...)
	k.pendingCount += len(jobs)
	k.combiner.Submit(request)
}

// runScript returns the encoded reply of job, which must succeed.
func (k *scriptClient) runScript(job *scriptJob) string {
	c := k.cluster
	c.t.Helper()
	k.submitJobs(waitTimeout/2, job)
	c.waitUntil("a script of "+k.name, func() bool { return job.isDone })
	if job.err != nil {
		c.t.Fatalf("seed %d: script %q: %v", c.seed, job.call.Source, job.err)
	}
	return job.reply
}

// scriptStore implements the stores and the locks of package combiner.
type scriptStore struct {
	client      *scriptClient
	coordinator *coordinator.Coordinator
	scheduler   *coroutines
	reservation *coordinator.Reservation
	holdTime    time.Duration
}

func (s scriptStore) run(
	transaction *coordinator.Transaction, deadline time.Duration,
) (copied combiner.Outcome, locks *coordinator.Reservation, failure error) {
	s.scheduler.waitFor(1, func(done func()) {
		callback := func(_ uint64, outcome *coordinator.Outcome, err error) {
			failure = err
			if err == nil {
				copied = redisgateway.CopyOutcome(outcome)
				locks = outcome.Reservation
			}
			done()
		}
		if err := s.coordinator.Submit(transaction, deadline, callback, 0); err != nil {
			callback(0, nil, err)
		}
	})
	return copied, locks, failure
}

func (s scriptStore) Transact(
	operations []wire.Operation, bounds wire.TimeBounds, deadline time.Duration,
) (combiner.Outcome, error) {
	transaction := coordinator.Transaction{Operations: operations, Reservation: s.reservation, TimeBounds: bounds}
	outcome, _, err := s.run(&transaction, deadline)
	return outcome, err
}

func (s scriptStore) TransactThrough(
	operations []wire.Operation, wrap func(combiner.Sender) combiner.Sender, deadline time.Duration,
) (combiner.Outcome, error) {
	transaction := coordinator.Transaction{
		Operations: operations, CommitSender: wrap(s.client.engine), Reservation: s.reservation,
	}
	outcome, _, err := s.run(&transaction, deadline)
	return outcome, err
}

func (s scriptStore) RunOperations(
	operations []wire.Operation, deadline time.Duration,
) (results []wire.Result, failure error) {
	results = make([]wire.Result, len(operations))
	s.scheduler.waitFor(len(operations), func(done func()) {
		callback := func(index uint64, result *wire.Result, err error) {
			failure = cmp.Or(failure, err)
			if err == nil {
				results[index] = *result
				results[index].Value = bytes.Clone(result.Value)
			}
			done()
		}
		for index := range operations {
			if err := s.client.engine.Submit(&operations[index], deadline, callback, uint64(index)); err != nil {
				callback(0, nil, err)
			}
		}
	})
	return results, failure
}

func (s scriptStore) Reserve(keys [][]byte, conflictTime, deadline time.Duration) combiner.Reservation {
	s.scheduler.waitFor(1, func(done func()) {
		s.reservation = s.coordinator.Reserve(s.client.engine, keys, conflictTime, deadline, done)
	})
	return s
}

func (s scriptStore) Lock(
	gets []wire.Operation, holdTime, deadline time.Duration,
) (combiner.Locks, combiner.Outcome, error) {
	s.holdTime = holdTime
	return s.AddKeys(gets, deadline)
}

func (s scriptStore) AddKeys(gets []wire.Operation, deadline time.Duration) (combiner.Locks, combiner.Outcome, error) {
	request := coordinator.LockRequest{IsExclusive: true, HoldTime: s.holdTime}
	transaction := coordinator.Transaction{Operations: gets, Lock: &request, Reservation: s.reservation}
	outcome, locks, err := s.run(&transaction, deadline)
	s.reservation = locks
	return s, outcome, err
}

func (s scriptStore) GetContinuation() combiner.Store { return s }
func (s scriptStore) Release()                        { s.reservation.Release() }

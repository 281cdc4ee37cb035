package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/combiner"
	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/script"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

var errScriptExpired = fmt.Errorf("%w: the script waited too long for the cluster or for other commands",
	dispatch.ErrTimeout)

// jobKind says what a job may do.
type jobKind uint8

const (
	// scriptJob may use any key, so it runs after all earlier commands of its connection and before all later ones.
	scriptJob jobKind = iota
	// keyedJob uses only the keys that it lists, and owns its arguments.
	keyedJob
	// combinedJob is a keyedJob for a command that could also run without a view; see [combiningState].
	combinedJob
)

// job is a command, or an EXEC, that runs on a view. It implements [combiner.Job].
type job struct {
	batch *batch
	// index is that of the batch's operation whose result is the job's encoded reply.
	index int
	// parent is the index of an earlier job that is connected with this one by shared keys, or index.
	parent  int
	keys    [][]byte
	command func(c *scope)
	eval    evalCommand
	kind    jobKind
	login   *users.Login
	isRESP3 bool
	isPlain bool
	// pendingSteps has the operations of the last run, if that was direct.
	pendingSteps []pendingStep
	// isFirst is set for the first job of a submission, which must make progress.
	isFirst bool
	// deniedCount is the denied commands of the current run, and recordedDeniedCount the most that any run has had.
	deniedCount, recordedDeniedCount int32

	runCount int
	// seed makes math.random repeat its numbers in each run.
	seed       uint64
	startLimit time.Duration
}

// jobRun is the state of one run of a job, or of the commands of one script within it.
type jobRun struct {
	scope  scope
	job    *job
	view   *combiner.View
	output output
	// step is the operation that is being answered.
	step batchOperation
	// timeLimit is the monotonic time at which scripts are stopped.
	timeLimit time.Duration
	// isReadOnly is set for the commands of a script that may not write.
	isReadOnly bool
	// reservedBytes is what the budget counts for the output.
	reservedBytes int
}

var jobRunPool = sync.Pool{New: func() any { return new(jobRun) }}

func newJobRun(j *job, view *combiner.View) *jobRun {
	run := jobRunPool.Get().(*jobRun)
	run.scope = scope{server: j.batch.connection.server, run: run}
	run.job = j
	run.view = view
	run.output.isContiguous = true
	return run
}

func (r *jobRun) recycle() {
	r.scope.server.budget.Add(-r.reservedBytes)
	buffer := r.output.Buffer[:0]
	*r = jobRun{}
	if cap(buffer) <= largeValueSize {
		r.output.Buffer = buffer
	}
	jobRunPool.Put(r)
}

// canContinue reports whether the run has not failed. It fails a run whose reply has become too large.
func (r *jobRun) canContinue() bool {
	size := len(r.output.Buffer)
	switch growth := cap(r.output.Buffer) - r.reservedBytes; {
	case size > wire.MaxEncodedTransactionSize && r.job.kind != combinedJob: // Outside a job, only memory limits an MGET.
		r.view.Fail(errResultsTooLarge)
	case size < largeValueSize || growth <= 0 || r.scope.server == nil: // A leader has one run for each interpreter.
	case r.scope.server.budget.Reserve(growth, budget.Large):
		r.reservedBytes += growth
	default:
		r.view.Fail(errNoMemory)
	}
	return r.view.Err() == nil
}

func (r *jobRun) applyOperation(operation *wire.Operation, reply replyFunc) {
	result := r.view.Apply(operation)
	switch {
	case !r.canContinue():
	case r.view.IsDirect():
		r.job.pendingSteps = append(r.job.pendingSteps, pendingStep{operation.Delta, reply, len(r.output.Buffer)})
	default:
		r.step.request = *operation
		r.step.result = *result
		r.step.view = r.view
		reply(&r.output, &r.step)
	}
}

func (j *job) ListKeys() [][]byte { return j.keys }

func (j *job) Run(view *combiner.View) error {
	server := j.batch.connection.server
	j.runCount++
	j.deniedCount = 0
	j.pendingSteps = j.pendingSteps[:0]
	if view.IsDirect() && !j.isFirst && j.batch.valueBytes.Load() > targetValueBytes {
		return combiner.ErrPostponed // SetResults cannot refuse a reply for its memory.
	}
	run := newJobRun(j, view)
	defer run.recycle()
	run.output.IsRESP3 = j.isRESP3
	// The jobs that wait behind a script which never ends keep a part of their timeouts.
	run.timeLimit = min(server.platform.Monotonic()+view.LimitRunTime(server.config.Timeout/2), j.startLimit)
	j.command(&run.scope)
	if !run.canContinue() {
		if run.timeLimit == j.startLimit && errors.Is(view.Err(), script.ErrTimeLimit) {
			return errScriptExpired
		}
		return view.Err()
	}
	server.budget.Add(-run.reservedBytes) // The reply's reservation replaces it.
	run.reservedBytes = 0
	return j.storeReply(run.output.Buffer)
}

// storeReply gives the reply its memory before the commit, after which the job could not be refused. If the batch has
// enough replies, the job runs again once those are written.
func (j *job) storeReply(encoded []byte) error {
	b := j.batch
	memory := b.connection.server.budget
	reply := &b.operations[j.index].result.Value
	if size := len(encoded); size > cap(*reply) {
		growth := size - cap(*reply)
		switch {
		case size <= smallValueSize:
			memory.Add(growth)
		case !j.isFirst && b.valueBytes.Load()+int64(growth) > targetValueBytes:
			return combiner.ErrPostponed
		case !memory.Reserve(growth, getLevel(size)):
			return errNoMemory
		}
		b.addValueBytes(growth)
		*reply = make([]byte, 0, size)
	}
	*reply = append((*reply)[:0], encoded...)
	return nil
}

func (j *job) Finish(err error) {
	s := &j.batch.operations[j.index]
	if errors.Is(err, combiner.ErrNoMemory) || errors.Is(err, script.ErrNoMemory) {
		err = &dispatch.Error{Cause: errNoMemory}
	}
	if !errors.Is(err, combiner.ErrPostponed) {
		s.err = err
		s.isFinished.Store(true)
	}
	j.batch.finishOperation()
}

// clusterStore is the [combiner.Store] of a connection. It uses only those of its fields that never change.
// With a reservation it is a [combiner.Reservation].
type clusterStore struct {
	connection  *connection
	caller      *dispatch.Caller
	reservation *coordinator.Reservation
}

func (s clusterStore) Reserve(keys [][]byte, conflictTime, deadline time.Duration) combiner.Reservation {
	done := make(chan struct{})
	s.reservation = s.connection.coordinator.Reserve(s.caller, keys, conflictTime, deadline, func() { close(done) })
	<-done
	return s
}

func (s clusterStore) GetContinuation() combiner.Store {
	s.caller = s.caller.GetContinuation()
	return s
}

func (s clusterStore) Release() { s.reservation.Release() }

func (s clusterStore) Transact(
	operations []wire.Operation, bounds wire.TimeBounds, deadline time.Duration,
) (combiner.Outcome, error) {
	transaction := coordinator.Transaction{Operations: operations, Reservation: s.reservation, TimeBounds: bounds}
	outcome, err := s.runWithMemory(&transaction, deadline)
	return outcome.Outcome, err
}

// submitOperation repeats a refused submission for as long as that may help.
func (s clusterStore) submitOperation(
	operation *wire.Operation, deadline time.Duration, callback dispatch.Callback, token uint64,
) error {
	refusal := s.caller.Submit(operation, deadline, callback, token)
	for refusal != nil && s.connection.server.canRetrySubmission(refusal, deadline) {
		time.Sleep(pollInterval)
		refusal = s.caller.Submit(operation, deadline, callback, token)
	}
	return refusal
}

// storeOutcome is a copy of a [coordinator.Outcome].
type storeOutcome struct {
	combiner.Outcome
	reservation *coordinator.Reservation
}

// runWithMemory reserves memory before it accepts large results.
func (s clusterStore) runWithMemory(
	transaction *coordinator.Transaction, deadline time.Duration,
) (storeOutcome, error) {
	const unreservedSize = 4 * largeValueSize
	transaction.Limit = unreservedSize
	outcome, err := s.runTransaction(transaction, deadline)
	if err != nil || outcome.Status != wire.StatusValueTooLarge {
		return outcome, err
	}
	server := s.connection.server
	size := min(len(transaction.Operations)*wire.MaxValueSize, wire.MaxTransactionSize)
	for !server.budget.Reserve(size, budget.Optional) {
		if !server.canRetrySubmission(errNoMemory, deadline) {
			return outcome, &dispatch.Error{Cause: errNoMemory}
		}
		time.Sleep(pollInterval)
	}
	defer server.budget.Add(-size)
	transaction.Limit = 0
	return s.runTransaction(transaction, deadline)
}

func (s clusterStore) runTransaction(
	transaction *coordinator.Transaction, deadline time.Duration,
) (storeOutcome, error) {
	c := s.connection
	var copied storeOutcome
	failure := make(chan error, 1)
	callback := func(_ uint64, outcome *coordinator.Outcome, err error) {
		if err == nil {
			copied = storeOutcome{CopyOutcome(outcome), outcome.Reservation}
		}
		failure <- err
	}
	for {
		err := c.coordinator.SubmitAs(s.caller, transaction, deadline, callback, 0)
		if err == nil {
			err = <-failure
			return copied, err
		} else if !c.server.canRetrySubmission(err, deadline) {
			return copied, err
		}
		time.Sleep(pollInterval)
	}
}

// CopyOutcome returns an outcome that outlasts the callback.
func CopyOutcome(outcome *coordinator.Outcome) combiner.Outcome {
	results := []wire.Result{outcome.Failure}
	if outcome.Status == wire.StatusOK {
		results = slices.Clone(outcome.Results)
	}
	for index := range results {
		results[index].Value = bytes.Clone(results[index].Value)
	}
	return combiner.Outcome{Status: outcome.Status, Results: results, FailedIndex: outcome.FailedIndex, Time: outcome.Time}
}

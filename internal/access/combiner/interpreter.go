package combiner

import (
	"bytes"
	"errors"
	"math"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Limits of one evaluation at a leader.
const (
	// No call starts after targetEvaluationTime, unless keys are prepared. A call is stopped after maxCallTime.
	targetEvaluationTime = 2 * time.Millisecond
	maxCallTime          = 5 * time.Millisecond
	maxEvaluationTime    = 10 * time.Millisecond
	// The first maxPreemptionCount intervals of minPreemptionTime between two readings of the clock count for no limit.
	// A busy leader is often preempted for that long, and a declined round locks its key for all other writers.
	minPreemptionTime  = time.Millisecond
	maxPreemptionCount = 3
	// maxEvaluationCost is about maxEvaluationTime. It also ends a script under a clock that stands still.
	maxEvaluationCost = 10_000
	// maxEvaluationBytes bounds the records that are read and written.
	maxEvaluationBytes = 512 << 10
	// maxExpectedValueSize is the size up to which a commit repeats an uncommitted value as its condition.
	maxExpectedValueSize = 16 << 10
)

// The costs of an evaluation, in puts of 128 bytes. pollCost is that of the Lua between two polls.
const (
	callCost = 2.5
	keyCost  = 0.7
	pollCost = 0.7
)

// errDeclined ends a run that a leader cannot evaluate, or a gateway cannot have it evaluate.
var errDeclined = errors.New("the script must run in the gateway")

// CallRunner runs call on view, and returns its reply, which is valid until the next call. It stops the script with an
// error once isInterrupted, which it polls, returns true. It also returns [View.Err].
type CallRunner func(call *Call, view *View, isInterrupted func() bool) (reply []byte, err error)

// Interpreter runs the rounds of gateways at a leader. It implements [semantics.Interpreter] for one executor.
type Interpreter struct {
	view     View
	job      leaderJob
	decoder  callDecoder
	prepared []preparedKey
	steps    []wire.Operation
}

// leaderJob is the [Job] of the current call.
type leaderJob struct {
	Job
	stopwatch stopwatch
	runCall   CallRunner
	call      *Call
	// poll is isInterrupted, bound once.
	poll      func() bool
	timeLimit time.Duration
	cost      float64
	replies   []byte
}

// stopwatch measures the time of an evaluation without its preemptions.
type stopwatch struct {
	clock             platform.Platform
	lastTime, elapsed time.Duration
	preemptionCount   int
}

func (s *stopwatch) restart() { *s = stopwatch{clock: s.clock, lastTime: s.clock.Monotonic()} }

func (s *stopwatch) getElapsed() time.Duration {
	now := s.clock.Monotonic()
	if interval := now - s.lastTime; interval >= minPreemptionTime && s.preemptionCount < maxPreemptionCount {
		s.preemptionCount++
	} else {
		s.elapsed += interval
	}
	s.lastTime = now
	return s.elapsed
}

// NewInterpreter returns an interpreter that runs each call with runCall.
func NewInterpreter(clock platform.Platform, runCall CallRunner) *Interpreter {
	i := &Interpreter{job: leaderJob{stopwatch: stopwatch{clock: clock}, runCall: runCall}}
	// maxEvaluationBytes bounds the view instead.
	i.view = View{clock: clock, memory: budget.New(math.MaxInt, func() int { return 0 }), isSpeculative: true}
	i.job.call = &i.decoder.call
	i.job.poll = i.job.isInterrupted
	return i
}

func (j *leaderJob) isInterrupted() bool {
	j.cost += pollCost
	return j.cost > maxEvaluationCost || j.stopwatch.getElapsed() > j.timeLimit
}

func (j *leaderJob) Run(view *View) error {
	j.cost += callCost
	reply, err := j.runCall(j.call, view, j.poll)
	const maxHeaderSize = 16
	if err == nil && len(j.replies)+len(reply)+maxHeaderSize > wire.MaxReplySize {
		err = errDeclined
	} else if err == nil {
		j.replies = wire.AppendBytes(j.replies, reply)
	}
	return err
}

// Evaluate implements [semantics.Interpreter].
func (i *Interpreter) Evaluate(program []byte, records semantics.RecordSource) semantics.Effects {
	v := &i.view
	clear(v.entries)
	v.beginRound(false)
	v.source = records
	v.clusterVersion = records.GetClusterVersion()
	i.job.cost = 0
	i.job.replies = i.job.replies[:0]
	outcome := i.runCalls(program)
	effects := semantics.Effects{Outcome: outcome, Cost: i.job.cost + keyCost*float64(len(v.entries))}
	if outcome == wire.RunCommitted {
		i.steps = i.steps[:0]
		for _, step := range v.iterateSteps() {
			if !step.isPrepared {
				i.steps = append(i.steps, v.getLeaderOperation(step))
			}
		}
		effects.Steps = i.steps
		effects.Replies = i.job.replies
	}
	return effects
}

// runCalls runs the calls of program until one fails or a limit is reached.
func (i *Interpreter) runCalls(program []byte) wire.RunOutcome {
	v := &i.view
	d := &i.decoder
	d.reader = wire.NewReader(program)
	d.sources = d.sources[:0]
	var isValid bool
	i.prepared, isValid = v.decodePreparedKeys(&d.reader, i.prepared[:0])
	needsAllCalls := len(i.prepared) > 0
	i.job.stopwatch.restart()
	for count := 0; count == 0 || len(d.reader.Rest()) > 0; count++ {
		elapsed := i.job.stopwatch.getElapsed()
		isFull := elapsed >= targetEvaluationTime || i.job.cost >= maxEvaluationCost/2
		if count > 0 && isFull && !needsAllCalls {
			break
		}
		if !isValid || count == maxCallCount || !d.decodeCall() {
			return wire.RunDeclined
		} else if elapsed >= maxEvaluationTime {
			return wire.RunDiverged
		}
		i.job.timeLimit = min(elapsed+maxCallTime, maxEvaluationTime)
		v.refusal = wire.RunDeclined
		switch err := v.runJob(&i.job, count == 0); {
		case err == nil:
		case needsAllCalls && v.refusal == wire.RunSpansGroups && containsKey(d.call.Keys, v.missingKey),
			needsAllCalls && v.refusal == wire.RunDeclined && count > 0:
			return wire.RunDiverged
		case count == 0 || needsAllCalls:
			return v.refusal
		default:
			return wire.RunCommitted
		}
	}
	return v.comparePreparedKeys(i.prepared)
}

// readSource makes the key of e available to an operation at a leader, and reports whether it could.
func (v *View) readSource(e *entry, isRead bool) bool {
	var refusal wire.RunOutcome
	switch {
	case v.storedBytes+v.commitBytes > maxEvaluationBytes, e.isPrepared && isRead && !e.isLoaded:
		refusal = wire.RunDeclined
	case e.isPrepared || e.isLoaded:
	case !e.isUsed() && !v.source.IsOwned(e.key):
		refusal = wire.RunSpansGroups
		v.missingKey = e.key
	case isRead:
		e.stored, refusal = v.source.ReadRecord(e.key)
		e.stored.Value = bytes.Clone(e.stored.Value)
		e.isLoaded = refusal == 0
		v.storedBytes += len(e.stored.Value)
	}
	if refusal != 0 {
		v.refusal = refusal
		v.Fail(errDeclined)
	}
	return refusal == 0
}

// getLeaderOperation is getOperation for a record that may be uncommitted. No script sees a revision, so the value
// verifies such a record, unless the outcome depends on its expiry.
func (v *View) getLeaderOperation(step commitStep) wire.Operation {
	e := step.entry
	operation := v.getOperation(step)
	operation.Flags |= wire.FlagOmitValues
	if operation.Opcode == wire.OpPut && !step.getWrite().isExpirySet {
		operation.Expiry = 0
		operation.Flags = wire.FlagOmitValues | wire.FlagKeepExpiry
	}
	isUncommitted := operation.ExpectedRevision == semantics.UncommittedRevision
	if isUncommitted && !e.isExpiryRead && len(e.stored.Value) <= maxExpectedValueSize {
		operation.Condition = wire.ConditionValue
		operation.ExpectedRevision = 0
		operation.ExpectedValue = e.stored.Value
	}
	return operation
}

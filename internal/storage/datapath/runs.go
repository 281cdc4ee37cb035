package datapath

import (
	"bytes"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/runs"
)

const (
	// maxRunQueueLength bounds the wait of a run to this many evaluations.
	maxRunQueueLength = 256
	// maxPreloadedRunCount is the runs whose disk reads overlap.
	maxPreloadedRunCount = 32
	// runQueueDivisor is the ratio of Config.QueueBytes to the memory of the queued runs.
	runQueueDivisor = 4
	// After an evaluation of slowRunTime, the next one waits as long, so that other work keeps half of a single core.
	slowRunTime = 4 * time.Millisecond
)

// queuedRun is an OpRun that has not been evaluated.
type queuedRun struct {
	origin
	operation wire.Operation
	// isPreloaded belongs to the executor.
	isPreloaded bool
}

// proposedRun is a run whose commit is the only operation of a batch of an entry.
type proposedRun struct {
	*runs.Proposal
	batchIndex int
}

// runQueue passes each OpRun to an executor of its own, and dispatches the resulting commit as if the run's client had
// sent it. So every key that a script computes meets the checks, locks, imports and sampling of a transaction.
type runQueue struct {
	executor platform.Executor
	// evaluator belongs to executor. Server.mutex guards the other fields.
	evaluator *runs.Evaluator
	// A pass evaluates the runs that were waiting at its start. Those that cannot run yet wait again.
	waiting []*queuedRun
	pass    []*queuedRun
	// size and countByKey also include the run that is being evaluated.
	size       int
	countByKey map[string]int
	// isScheduled is set while executor has a task. needsPass is set if a waiting run may have become able to run.
	isScheduled bool
	needsPass   bool
	hasTimer    bool
	// finished has the proposals for [runs.Evaluator.Finish].
	finished []*runs.Proposal
	guards   map[string]*runGuard
	// guardList has the values of guards in a deterministic order.
	guardList []*runGuard
	// finishedNumber is the highest number of an entry that has been applied or refused.
	finishedNumber uint64
}

func newRunQueue(config *Config) runQueue {
	evaluator := runs.NewEvaluator(config.Store, config.Interpreter)
	evaluator.GetAnnouncedVersion = config.GetAnnouncedVersion
	return runQueue{
		executor:   config.Platform.NewExecutor("run"),
		evaluator:  evaluator,
		countByKey: map[string]int{},
		guards:     map[string]*runGuard{},
	}
}

// queueRun takes chain, an OpRun, or sheds it. An admitted run counts as load with its commit.
func (d *dispatcher) queueRun(chain *operationChain, span *ownership.SpanState) {
	s := d.server
	q := &s.runs
	size := len(chain.first.Value)
	isFull := len(q.waiting)+len(q.pass) >= maxRunQueueLength || q.size+size > s.config.QueueBytes/runQueueDivisor
	holdsLocks := wire.DecidesTwoPhases(&chain.first)
	if isFull || !holdsLocks && !s.admission.HasCapacityAfter(d.getRoute(span), admission.Writes, 0) {
		d.countOffered(chain)
		d.shedChain(chain)
		return
	}
	run := &queuedRun{origin: d.context.origin}
	_, _ = run.operation.Decode(bytes.Clone(chain.encoded)) // It is valid.
	q.waiting = append(q.waiting, run)
	q.size += size
	q.countByKey[string(run.operation.Key)]++
	s.requestRunPass()
}

// requestRunPass is called with the mutex held.
func (s *Server) requestRunPass() {
	q := &s.runs
	q.needsPass = true
	if !q.isScheduled && len(q.waiting)+len(q.finished) > 0 {
		q.isScheduled = true
		q.executor.Submit(s.evaluateNextRun)
	}
}

// evaluateNextRun runs on the executor of the queue.
func (s *Server) evaluateNextRun() {
	q := &s.runs
	run := s.takeNextRun()
	if run == nil {
		return
	}
	if !run.isPreloaded && q.evaluator.ShouldPreload() {
		s.preloadRuns(run)
	}
	startTime := s.config.Platform.Monotonic()
	proposal := q.evaluator.Evaluate(&run.operation, s.log.Now())
	duration := s.config.Platform.Monotonic() - startTime
	var commit []byte
	if proposal != nil {
		s.config.Sampler.RecordRun(&proposal.Commit, proposal.Cost)
		commit = proposal.Commit.Append(nil)
	}
	s.mutex.Lock()
	if proposal == nil {
		q.waiting = append(q.waiting, run)
	} else {
		s.proposeRun(run, proposal, commit)
	}
	s.unlockAndSend()
	if duration >= slowRunTime {
		q.executor.After(min(duration, 2*slowRunTime), s.evaluateNextRun)
	} else {
		q.executor.Submit(s.evaluateNextRun)
	}
}

// preloadRuns lets the disk reads of next and of the following runs overlap.
func (s *Server) preloadRuns(next *queuedRun) {
	q := &s.runs
	s.mutex.Lock()
	selected := slices.Concat([]*queuedRun{next}, q.pass, q.waiting)
	s.mutex.Unlock()
	selected = slices.DeleteFunc(selected, func(run *queuedRun) bool { return run.isPreloaded })
	var operations []*wire.Operation
	for _, run := range selected[:min(len(selected), maxPreloadedRunCount)] {
		operations = append(operations, &run.operation)
	}
	for _, run := range selected[:q.evaluator.Preload(operations)] {
		run.isPreloaded = true
	}
}

// takeNextRun returns the next run to evaluate, or nil if the executor has no more work.
func (s *Server) takeNextRun() *queuedRun {
	s.mutex.Lock()
	defer s.unlockAndSend()
	q := &s.runs
	now := s.config.Platform.Monotonic()
	for {
		for _, proposal := range q.finished {
			q.evaluator.Finish(proposal)
		}
		q.finished = slices.Delete(q.finished, 0, len(q.finished))
		if len(q.pass) == 0 {
			s.releaseHeldWrites()
			if !q.needsPass || len(q.waiting) == 0 {
				q.isScheduled = false
				return nil
			}
			q.needsPass = false
			q.pass = q.waiting
			q.waiting = nil
		}
		run := q.pass[0]
		q.pass = slices.Delete(q.pass, 0, 1)
		switch {
		case !s.isServing() || now > run.deadline:
			s.refuseRun(run)
		case s.admittedBytes[admission.Writes] > s.config.QueueBytes/2, s.mustWaitForTurn(run, now):
			q.waiting = append(q.waiting, run)
		default:
			return run
		}
	}
}

func (s *Server) removeRun(run *queuedRun) {
	q := &s.runs
	key := string(run.operation.Key)
	q.size -= len(run.operation.Value)
	q.countByKey[key]--
	if q.countByKey[key] == 0 {
		delete(q.countByKey, key)
	}
	if guard := q.guards[key]; guard != nil {
		guard.hasServedRun = true
	}
}

// proposeRun dispatches commit, which is the encoded one of proposal. The caller holds the mutex.
func (s *Server) proposeRun(run *queuedRun, proposal *runs.Proposal, commit []byte) {
	s.removeRun(run)
	s.stats.RunCount++
	d := &s.dispatcher
	isProposed := false
	if !s.isServing() {
		_ = s.refuseAll(&run.origin, commit, wire.StatusNotLeader)
	} else if !s.parkEvaluatedRun(run, &proposal.Commit) {
		d.begin(s.config.Platform.Monotonic())
		d.recorder.Record(&proposal.Commit)
		d.beginRequest(dispatchContext{origin: run.origin, isRepeated: true, run: proposal})
		_ = d.dispatchChains(commit)
		isProposed = d.context.run == nil
		d.finishRequest()
		d.finish()
	}
	if !isProposed { // It is refused, or parked for an unknown time.
		s.runs.finished = append(s.runs.finished, proposal)
		s.runs.needsPass = true
	}
}

// takeRun moves the proposal of from, if it has one, to the last batch of e.
func (e *Entry) takeRun(from *dispatchContext) {
	if from.run != nil {
		e.runs = append(e.runs, proposedRun{from.run, len(e.batches) - 1})
		from.run = nil
	}
}

// recordRunResult receives the results of a batch, on the apply executor.
func (e *Entry) recordRunResult(batchIndex int, results []byte) {
	index, isRun := slices.BinarySearchFunc(e.runs, batchIndex, func(run proposedRun, batchIndex int) int {
		return run.batchIndex - batchIndex
	})
	if isRun {
		var result wire.Result
		_, err := result.Decode(results)
		e.runs[index].HasApplied = err == nil && result.Status == wire.StatusOK
	}
}

// finishRuns is called, with the mutex held, for each entry that has been applied or refused.
func (s *Server) finishRuns(entry *Entry) {
	q := &s.runs
	q.finishedNumber = max(q.finishedNumber, entry.number)
	for _, run := range entry.runs {
		q.finished = append(q.finished, run.Proposal)
		if !run.HasApplied || run.Outcome == wire.RunBlocked {
			s.guardKey(run.Commit.Key)
		}
	}
	s.requestRunPass()
}

// closeRunQueue refuses the queued runs and the held writes. The caller holds the mutex.
func (s *Server) closeRunQueue() {
	q := &s.runs
	q.executor.Close()
	for _, run := range slices.Concat(q.pass, q.waiting) {
		s.refuseRun(run)
	}
	q.pass = nil
	q.waiting = nil
	s.releaseHeldWrites()
}

// refuseRun ends a run whose deadline has passed, or whose replica does not serve.
func (s *Server) refuseRun(run *queuedRun) {
	s.removeRun(run)
	s.redispatch(&run.origin, run.operation.Append(nil), nil)
}

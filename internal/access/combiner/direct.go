package combiner

import (
	"errors"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A plain job only reports the results of its operations. Unless shared keys connect it with a job that needs records,
// it is direct: its operations are steps of the round's commit as they are. So it loads nothing, and conflicts with no
// other writer. In one round, a key has either direct steps or an entry in use.

var (
	// errFollowsDirectStep leaves a job to the next round.
	errFollowsDirectStep = errors.New("the job needs the time, or the result of a direct step")
	// errDirectResultsTooLarge ends a commit that has changed nothing.
	errDirectResultsTooLarge = errors.New("the results of the direct steps exceed a transaction")
)

// PlainJob is a [Job] that may be direct.
type PlainJob interface {
	// IsPlain reports whether Run uses only [View.Apply], on listed keys, and no operation depends on a result.
	IsPlain() bool
	// SetResults precedes Finish if the last run was direct. results has an element for each of its operations, and time
	// is their instant in Unix milliseconds.
	SetResults(results []wire.Result, time int64)
}

func isPlainJob(job Job) bool {
	plain, isPlain := job.(PlainJob)
	return isPlain && plain.IsPlain()
}

// jobMode says how a plain job runs.
type jobMode uint8

const (
	modeUnplanned jobMode = iota
	modeDirect
	modeEvaluated
)

// directSteps is the operations of the direct jobs of a round.
type directSteps struct {
	operations []wire.Operation
	// firstIndexes has the index of the first step of each key, and writeRuns the last run that has written it.
	firstIndexes map[string]int
	writeRuns    map[string]uint64
	// results and time are those of the commit.
	results []wire.Result
	time    int64
}

func (s *directSteps) hasKey(key []byte) bool {
	_, isFound := s.firstIndexes[string(key)]
	return isFound
}

func (s *directSteps) hasWrite() bool {
	return slices.ContainsFunc(s.operations, func(operation wire.Operation) bool { return operation.Opcode.IsWrite() })
}

// truncate keeps the first stepCount steps.
func (s *directSteps) truncate(stepCount int) {
	for _, operation := range s.operations[stepCount:] {
		if s.firstIndexes[string(operation.Key)] >= stepCount {
			delete(s.firstIndexes, string(operation.Key))
			delete(s.writeRuns, string(operation.Key))
		}
	}
	s.operations = s.operations[:stepCount]
}

// IsDirect reports whether the results of the running job are meaningless, because [PlainJob.SetResults] has them.
func (v *View) IsDirect() bool { return v.isDirect }

// countKeys returns the number of keys of the commit.
func (v *View) countKeys() int { return len(v.used) + len(v.direct.firstIndexes) }

// addDirectStep adds operation, whose byte slices must stay valid until its job has finished, to the commit.
func (v *View) addDirectStep(operation *wire.Operation) {
	s := &v.direct
	if s.firstIndexes == nil {
		s.firstIndexes = map[string]int{}
		s.writeRuns = map[string]uint64{}
	}
	if !s.hasKey(operation.Key) {
		s.firstIndexes[string(operation.Key)] = len(s.operations)
	}
	step := *operation
	step.Flags |= wire.FlagOptional
	if step.Opcode.IsWrite() {
		v.hasRunWritten = true
		if writeRun, isWritten := s.writeRuns[string(step.Key)]; isWritten && writeRun != v.runNumber {
			step.IsSeparateWrite = version.MergedWrites.IsEnabled(v.clusterVersion)
			if v.clusterVersion == 0 {
				v.Fail(errUnknownVersion)
			}
		}
		s.writeRuns[string(step.Key)] = v.runNumber
	}
	s.operations = append(s.operations, step)
	v.commitBytes += dispatch.GetPayloadSize(&step)
}

// needsRecord reports whether the round must evaluate the operations on key.
func (v *View) needsRecord(key []byte) bool {
	e := v.entries[string(key)]
	return e != nil && e.isUsed() || containsKey(v.contendedKeys, key) // A direct step would wait for the reservation.
}

// planJobs sets the mode of the plain jobs from index first on, for about as many as one round takes.
func (q *queue) planJobs(first int) {
	jobs := q.jobs[first:min(len(q.jobs), first+wire.MaxTransactionStepCount)]
	if !slices.ContainsFunc(jobs, func(job queuedJob) bool { return job.isPlain }) {
		return
	}
	// parents is a union-find forest of the jobs that share keys. needsView is valid for its roots.
	var parents []int
	var needsView []bool
	findRoot := func(index int) int {
		for parents[index] != index {
			parents[index] = parents[parents[index]]
			index = parents[index]
		}
		return index
	}
	jobByKey := map[string]int{}
	for index := 0; index < len(jobs) && len(jobByKey) <= wire.MaxTransactionKeyCount; index++ {
		job := &jobs[index]
		parents = append(parents, index)
		needsView = append(needsView, !job.isPlain || job.request.needsView)
		for _, key := range job.ListKeys() {
			if earlier, isFound := jobByKey[string(key)]; isFound {
				root := findRoot(earlier)
				parents[root] = index
				needsView[index] = needsView[index] || needsView[root]
			} else {
				jobByKey[string(key)] = index
				needsView[index] = needsView[index] || q.view.needsRecord(key)
			}
		}
	}
	for index := range parents {
		jobs[index].planNumber = q.view.roundNumber
		jobs[index].mode = modeDirect
		if needsView[findRoot(index)] {
			jobs[index].mode = modeEvaluated
		}
	}
}

// getMode returns the mode of job in the current round.
func (v *View) getMode(job *queuedJob) jobMode {
	switch {
	// The writes of a round that uses the time need locks, and so entries.
	case !job.isPlain || v.isSpeculative || v.isTimeUsed || v.locks.Locks != nil:
		return modeEvaluated
	case job.planNumber != v.roundNumber:
		return modeUnplanned
	}
	return job.mode
}

// selectMode reports whether the job at index is direct.
func (q *queue) selectMode(index int) (isDirect bool) {
	job := &q.jobs[index]
	if index == 0 && job.planNumber != q.view.roundNumber || q.view.getMode(job) == modeUnplanned {
		q.planJobs(index)
	}
	// A script may have computed one of the keys.
	return q.view.getMode(job) == modeDirect && !slices.ContainsFunc(job.ListKeys(), q.view.needsRecord)
}

// hasSilentKey reports whether a key of job is on a group that does not answer. A direct job has no load to show it.
func (r *Request) hasSilentKey(job Job) bool {
	return r.IsGroupSilent != nil && slices.ContainsFunc(job.ListKeys(), r.IsGroupSilent)
}

// isTooLarge reports whether a commit has changed nothing because of the values of its direct steps.
func (s *directSteps) isTooLarge(outcome *Outcome, err error) bool {
	return len(s.operations) > 0 &&
		(coordinator.IsRewriteTooLarge(err) || err == nil && outcome.Status == wire.StatusValueTooLarge)
}

// storeDirectResults follows a commit. It may refuse the values of one that has changed nothing, as a load does.
func (v *View) storeDirectResults(outcome *Outcome) error {
	v.direct.results = outcome.Results[len(v.used)+v.earlierWriteCount:]
	v.direct.time = outcome.Time
	valueBytes := 0
	for index := range v.direct.results {
		valueBytes += len(v.direct.results[index].Value)
	}
	if valueBytes > 0 && !v.hasWrite() && v.settleMemory(valueBytes) != nil {
		return getRefusal(ErrNoMemory)
	}
	return nil
}

// divideRound follows a commit of jobCount jobs whose direct steps were too large. A view decides for a lone job,
// because it can read an MGET in parts.
func (q *queue) divideRound(jobCount int) {
	q.maxJobCount = max(jobCount/2, 1)
	q.jobs[0].isPlain = q.jobs[0].isPlain && jobCount > 1
}

// setDirectResults follows the commit of the first jobCount jobs.
func (q *queue) setDirectResults(jobCount int) {
	results := q.view.direct.results
	for _, job := range q.jobs[:jobCount] {
		if job.directStepCount > 0 {
			job.Job.(PlainJob).SetResults(results[:job.directStepCount], q.view.direct.time)
			results = results[job.directStepCount:]
		}
	}
	q.view.direct.results = nil
	if q.maxJobCount < len(q.jobs) {
		q.maxJobCount += q.maxJobCount/4 + 1
	}
}

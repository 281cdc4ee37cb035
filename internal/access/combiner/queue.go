package combiner

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// maxRunTime is how long a round may start further jobs, and how long each of those may run.
	maxRunTime = 20 * time.Millisecond
	// maxConflictCount is the number of conflicts in a row after which a queue reserves the key. A reservation
	// costs all writers of the key a round trip; see journal/design/scripts.md.
	maxConflictCount = 3
	// maxRepeatedRunCount is how often a delegated round repeats a provisional run. A busy machine is often preempted for
	// maxRunTime, and a job that then returned to the gateway would lock the contended key for all other writers.
	maxRepeatedRunCount = 2
	// minReportedLatency is the latency from which a job is reported. The groups see about that of a faster one.
	minReportedLatency = 50 * time.Millisecond
)

// queuedJob is a job that has not finished.
type queuedJob struct {
	Job
	request *Request
	// position is the index of the job in its request.
	position int
	// hasWritten is set if the last run has changed a key.
	hasWritten bool
	// isStalled is set if a key of the job has not answered. It then joins no earlier job's round.
	isStalled bool
	// anchor is nil, or an unlisted key at whose leader the job should run, unless isDeclined is set.
	anchor     []byte
	isDeclined bool
	// computedLoadCount counts the runs that have lacked an unlisted key.
	computedLoadCount int
	// isLoneRead is set if the last run was speculative, and has only read one stored record.
	isLoneRead bool
	// mayWrite is set if the job's last call for a leader was not read-only.
	mayWrite bool
	// hasFullRunTime is set once a run has succeeded, or a provisional one has failed after reading failedKeys.
	hasFullRunTime bool
	failedKeys     [][]byte
	// repeatedRunCount counts the provisional runs that have failed in delegated rounds.
	repeatedRunCount int
	// isPlain is set if the job may be direct. mode applies to the round with planNumber.
	isPlain    bool
	mode       jobMode
	planNumber uint64
	// directStepCount and counterReply are those of the last run.
	directStepCount int
	counterReply    counterReply
}

// queue runs the jobs that share keys. Its fields belong to its goroutine unless they say otherwise.
type queue struct {
	combiner *Combiner
	// isIsolated is constant, and set if the requests have keys on silent groups. They share queues only with each other:
	// they would fail the rounds of others, and with a queue each they would contend for a hot key after the silence.
	isIsolated bool
	// isDown is constant, and set if such a group is down. Those requests would fail the rounds of a briefly silent one.
	isDown bool
	// The combiner's mutex guards the first group of fields.
	incoming       []*Request
	latestDeadline time.Duration
	// ownKeyCount is the sum of that of the requests.
	ownKeyCount int
	// roundDeadline is the earliest deadline of the jobs of the current round, or 0 before the first.
	// hasOlderIncoming is set if incoming may have requests that have arrived before some of jobs.
	roundDeadline    time.Duration
	hasOlderIncoming bool
	// hasEnded is set once the queue takes no more requests.
	hasEnded bool
	// isLane is set for one of the lanes of laneKey.
	isLane  bool
	laneKey string
	// isFull is nil unless the lane collects the requests of its first round. Closing it ends that.
	isFull chan struct{}
	// firstDeadline is that of a lane's first request, which bounds the round of all that it collects.
	firstDeadline time.Duration

	jobs []queuedJob
	// finished has the requests whose keys are not released yet.
	finished []*Request
	view     View
	// maxJobCount bounds a round, after the results of direct steps have exceeded a transaction.
	maxJobCount int
	// conflictCount counts the conflicts since the last commit, and firstConflictTime is the time of the first.
	conflictCount     int
	firstConflictTime time.Duration
	// failedRunCount counts the runs at a leader since the last that has committed.
	failedRunCount int
	// hasLocked is set once a round has locked raced keys, and hasLostRace if the last has failed on a prepared key.
	hasLocked, hasLostRace bool
	// isOnOneGroup is set if the first jobs have turned out to need no prepares.
	isOnOneGroup bool
	// lastLockedKeys has the locks of the last round, if that has needed them and has committed.
	lastLockedKeys [][]byte
	// isBacklogged is set if the last round had no capacity for all jobs that were waiting.
	isBacklogged bool
	overload     OverloadState
	// reportedLatency is the longest latency that the current round has reported.
	reportedLatency time.Duration
	// isReordered is set while jobs may not be in the order of arrival.
	isReordered bool
	// hasResponse is set once the store has answered the queue. Probes set it on their own goroutines.
	hasResponse atomic.Bool
}

func newQueue(c *Combiner) *queue {
	view := View{memory: c.memory, clock: c.platform, feeds: &c.feeds, targetKeyCount: wire.MaxTransactionKeyCount}
	view.getTimeLead = c.GetTimeLead
	return &queue{combiner: c, view: view, maxJobCount: math.MaxInt}
}

// canAccept reports whether the earlier requests of q end in time for request.
func (q *queue) canAccept(request *Request) bool {
	return q.latestDeadline <= request.Deadline+maxLateness
}

func (q *queue) runRounds() {
	for q.takeRequests() {
		q.reportedLatency = 0
		q.failExpiredJobs()
		q.orderJobs()
		if len(q.jobs) == 0 || q.delegateRound() {
			continue
		}
		q.mergeLane()
		if len(q.jobs) > 0 {
			q.runRound()
		}
	}
	q.view.dropRecords()
}

// takeRequests reports whether there are jobs. If not, q owns no key, and gets no more requests.
func (q *queue) takeRequests() bool {
	c := q.combiner
	c.mutex.Lock()
	defer c.mutex.Unlock()
	q.isFull = nil
	for _, request := range q.finished {
		c.releaseKeys(q, request)
	}
	for _, request := range q.incoming {
		request.unfinishedCount = len(request.Jobs)
		for position, job := range request.Jobs {
			q.jobs = append(q.jobs, queuedJob{
				Job: job, request: request, position: position, isDeclined: request.isDeclined, isPlain: isPlainJob(job),
			})
		}
	}
	clear(q.finished)
	clear(q.incoming)
	q.finished = q.finished[:0]
	q.incoming = q.incoming[:0]
	q.isReordered = q.isReordered || q.hasOlderIncoming
	q.hasOlderIncoming = false
	q.roundDeadline, _ = getEarliestLimits(q.jobs)
	if len(q.jobs) == 0 {
		q.hasEnded = true
		c.removeLane(q)
	}
	return len(q.jobs) > 0
}

// finishJobs ends the first jobCount jobs, and removes them.
func (q *queue) finishJobs(jobCount int, err error) {
	for _, job := range q.jobs[:jobCount] {
		q.finishJob(job, err)
	}
	q.jobs = slices.Delete(q.jobs, 0, jobCount)
}

func (q *queue) finishJob(job queuedJob, err error) {
	job.request.unfinishedCount--
	if job.request.unfinishedCount == 0 {
		q.finished = append(q.finished, job.request)
	}
	if err != nil && !job.hasWritten && !errors.Is(err, ErrPostponed) {
		err = getRefusal(err) // The unknown outcome is that of other jobs of its round.
	}
	q.reportLatency(&job)
	job.Finish(err)
}

// reportLatency precedes the end of job. It skips one that is not clearly slower than the others of its round.
func (q *queue) reportLatency(job *queuedJob) {
	if job.request.ReportLatency == nil {
		return
	}
	latency := q.combiner.platform.Monotonic() - job.request.submitTime
	if keys := job.ListKeys(); len(keys) > 0 && latency >= q.reportedLatency+minReportedLatency {
		q.reportedLatency = latency
		job.request.ReportLatency(keys[0], latency)
	}
}

func (q *queue) failExpiredJobs() {
	now := q.combiner.platform.Monotonic()
	q.jobs = slices.DeleteFunc(q.jobs, func(job queuedJob) bool {
		isExpired := now >= job.request.StartLimit
		if isExpired {
			q.recordLoss(now)
			q.finishJob(job, &dispatch.Error{Cause: errExpired})
		}
		return isExpired
	})
}

func getEarliestLimits(jobs []queuedJob) (deadline, startLimit time.Duration) {
	deadline = math.MaxInt64
	startLimit = math.MaxInt64
	for _, job := range jobs {
		deadline = min(deadline, job.request.Deadline)
		startLimit = min(startLimit, job.request.StartLimit)
	}
	return deadline, startLimit
}

// runRound runs the first jobs, and commits them.
func (q *queue) runRound() {
	store := q.selectStore()
	var reservation Reservation
	if q.conflictCount >= maxConflictCount && len(q.view.contendedKeys) > 0 {
		q.conflictCount = maxConflictCount - 1 // A round that ends without a commit needs no second reservation.
		deadline, _ := getEarliestLimits(q.jobs)
		reservation = store.Reserve(q.view.contendedKeys, q.combiner.platform.Monotonic()-q.firstConflictTime, deadline)
		defer reservation.Release()
		clear(q.view.entries)
	}
	q.view.beginRound(false)
	defer q.view.releaseLocks()
	var jobCount int
	if reservation == nil && q.predictsLocks() {
		jobCount = q.runUnderPredictedLocks(store)
	} else {
		jobCount = q.runJobs(q.view.selectReader(store, reservation), q.maxJobCount)
	}
	q.lastLockedKeys = nil
	if jobCount > 0 && q.hasBecomeContended() {
		return
	}
	jobCount = q.repeatAtInstant(store, reservation, jobCount)
	q.isBacklogged = jobCount > 0 && jobCount < len(q.jobs) && !q.jobs[jobCount].isStalled
	deadline, canStart := q.getCommitDeadline(jobCount)
	if !canStart {
		return
	}
	previousConflictKey := q.view.lastConflictKey
	contendedKeys := q.view.contendedKeys
	isCommitted, err := q.view.commit(store, reservation, deadline)
	switch {
	case errors.Is(err, errDirectResultsTooLarge):
		q.divideRound(jobCount)
	case err != nil:
		q.finishJobs(jobCount, err)
	case isCommitted:
		q.setDirectResults(jobCount)
		q.recordFullRound(jobCount)
		q.recordCommit(jobCount)
		if q.view.needsLocks() {
			q.lastLockedKeys = q.view.locks.keys
		} else if reservation != nil && q.isBacklogged { // Rounds without one would fail again, and add to the backlog.
			q.view.contendedKeys = contendedKeys
			q.conflictCount = maxConflictCount
			q.firstConflictTime = q.combiner.platform.Monotonic()
		}
	default:
		q.countConflict()
		q.recordContention(previousConflictKey)
	}
}

func (q *queue) countConflict() {
	q.combiner.Counters.Conflicts.Add(1)
	if q.conflictCount == 0 {
		q.firstConflictTime = q.combiner.platform.Monotonic()
	}
	q.conflictCount++
}

// getCommitDeadline returns the deadline of the commit of the first jobCount jobs, and whether that may start.
func (q *queue) getCommitDeadline(jobCount int) (deadline time.Duration, canStart bool) {
	deadline, startLimit := getEarliestLimits(q.jobs[:jobCount])
	if q.isReordered {
		deadline, _ = getEarliestLimits(q.jobs) // Older jobs wait behind the commit.
	}
	return deadline, jobCount > 0 && q.combiner.platform.Monotonic() < startLimit
}

// recordCommit ends the first jobCount jobs, which have committed.
func (q *queue) recordCommit(jobCount int) {
	q.combiner.Counters.Rounds.Add(1)
	q.combiner.Counters.Jobs.Add(uint64(jobCount))
	q.finishJobs(jobCount, nil)
	q.conflictCount = 0
}

// runJobs returns the number of jobs, at the front of the queue, whose effects the view has: maxCount at most.
func (q *queue) runJobs(store Transactor, maxCount int) (jobCount int) {
	clock := q.combiner.platform
	startTime := clock.Monotonic()
	for jobCount < min(len(q.jobs), maxCount) {
		now := clock.Monotonic()
		isSlow := now-startTime >= maxRunTime || q.view.isSpeculative && q.view.runTime >= targetEvaluationTime
		if jobCount > 0 && (q.view.countKeys() > q.view.targetKeyCount || isSlow) {
			break
		}
		var err error
		stepCount := len(q.view.direct.operations)
		q.view.isDirect = q.selectMode(jobCount)
		switch job := q.jobs[jobCount]; {
		case job.hasTurnEnded(q.jobs[len(q.jobs)-1].request, now):
			err = ErrPostponed
		case jobCount > 0 && (job.isStalled || q.view.isDirect && job.request.hasSilentKey(job.Job)):
			return jobCount
		case jobCount > 0 && !q.view.isDirect && q.view.needsProbe(job):
			q.view.missingKey = nil
			err = errNotLoaded
		default:
			q.view.clusterVersion = q.combiner.GetClusterVersion()
			q.view.isProvisional = jobCount == 0 && !job.hasFullRunTime && q.view.hasUnverifiedRecord()
			err = q.view.runJob(job, jobCount == 0)
		}
		if errors.Is(err, errNotLoaded) {
			if q.view.countKeys() >= q.view.targetKeyCount {
				break
			} else if q.view.missingKey != nil && q.followMissingKey(jobCount) {
				continue
			}
			if q.anchorMissingKey(jobCount) {
				break
			}
			err = q.loadRecords(store, jobCount)
			if jobCount == 0 {
				startTime = clock.Monotonic() // Otherwise a slow network would leave each round one job.
			}
			if err == nil {
				continue
			}
		}
		switch {
		case err == nil:
			job := &q.jobs[jobCount]
			job.hasWritten = q.view.hasRunWritten
			job.directStepCount = len(q.view.direct.operations) - stepCount
			job.hasFullRunTime = true
			job.counterReply = q.view.counterReply
			isIndependent := len(job.request.Jobs) == 1 && job.anchor == nil
			job.isLoneRead = q.view.isSpeculative && isIndependent && q.view.discardLoneRead()
			job.request.hasStarted = true
			jobCount++
		case errors.Is(err, ErrPostponed):
			q.postponeJobs(jobCount)
		case errors.Is(err, errFollowsDirectStep):
			q.jobs[jobCount].request.needsView = true // Otherwise each such job would end a round.
			return jobCount
		case jobCount > 0, errors.Is(err, errDeclined):
			return jobCount // The job may succeed as the first of a round, with all of its limits.
		case q.view.isSpeculative && q.view.isProvisional && q.jobs[0].repeatedRunCount < maxRepeatedRunCount:
			q.jobs[0].repeatedRunCount++
		default:
			q.finishFailedJob(store, err)
			return 0 // The others may have expired meanwhile.
		}
	}
	return jobCount
}

// followMissingKey reports whether the job at index has left for the queue of the key that it lacks.
func (q *queue) followMissingKey(index int) (hasMoved bool) {
	request := q.jobs[index].request
	// The jobs of one request stay together, to keep their order.
	hasMoved = q.combiner.followKey(q, request, q.view.missingKey, len(request.Jobs) == 1)
	if hasMoved {
		q.jobs = slices.Delete(q.jobs, index, index+1)
	}
	return hasMoved
}

// getRefusal returns the error of a job that has applied nothing because of cause.
func getRefusal(cause error) *dispatch.Error {
	if failure, isFailure := errors.AsType[*dispatch.Error](cause); isFailure {
		cause = failure.Cause
	}
	return &dispatch.Error{Cause: cause}
}

func newStatusError(status wire.Status) error {
	return fmt.Errorf("a transaction ended with status %s", status)
}

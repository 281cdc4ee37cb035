package datapath

import (
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

const (
	// maxTaskCost divides a round among the workers: about 1,300 gets, or a third of a millisecond.
	maxTaskCost = 512
	// minTaskCost is about 130 gets. While they read the disk, one task computes during the wait of another.
	minTaskCost = 56
	// From minPreloadWorkPerCost on, about one in a hundred gets reads the disk.
	minPreloadWorkPerCost = 1.25
	// diskReadCount is the workers beyond the cores. They keep several reads in flight on the disk.
	diskReadCount = 16
	// maxPendingRounds is the number of rounds that wait for a quorum of a fast network.
	maxPendingRounds = 2
	// maxInlineReadTime is the longest expected duration of reads that run on the apply executor. A worker
	// would cost a wake-up, and its results a frame of their own.
	maxInlineReadTime = 200 * time.Microsecond
	// maxWorkerWaitTime is the age of an unfinished task from which the disk may be slow, so that no read runs on the
	// apply executor.
	maxWorkerWaitTime = 10 * time.Millisecond
	// initialReadTime is the assumed time for one unit of cost, which keeps the first reads on the workers.
	initialReadTime = maxInlineReadTime * 4
)

// readTask is the reads that one worker runs in sequence.
type readTask struct {
	operations []byte
	batches    []batch
	// hasScan is true if one of operations is a scan, whose duration its cost does not predict.
	hasScan bool
	// readsDisk is true if recent reads have often waited for the disk.
	readsDisk bool
	// claims last until the task has run, because the log does not order its reads before later prepares.
	claims []*claim
	admissionRecord
	logTimes
}

var (
	readTaskPool = sync.Pool{New: func() any { return &readTask{} }}
	// A worker takes its outcome from the pool itself, so that the memory stays in one core's cache.
	outcomePool = sync.Pool{New: func() any { return &store.Outcome{} }}
)

// readQueue is the reads whose quorum round has not started.
type readQueue struct {
	tasks         []*readTask
	pendingRounds int
	// lastStartTime is when the last round started.
	lastStartTime time.Duration
	sharing       sharingPolicy
	// open has a batch for the request that is being dispatched, with openCost so far, which includes openScanReserve.
	open                      *readTask
	openCost, openScanReserve admission.Cost
}

func (s *Server) getMaxTaskCost() admission.Cost {
	return max(maxTaskCost/s.admission.GetWorkPerCost(admission.Reads), minTaskCost)
}

func (s *Server) appendReads(from *origin, operations []byte, run *operationRun, now time.Duration) {
	q := &s.reads
	if q.open == nil {
		if count := len(q.tasks); count == 0 || q.tasks[count-1].cost >= s.getMaxTaskCost() {
			task, _ := readTaskPool.Get().(*readTask)
			task.readsDisk = s.admission.GetWorkPerCost(admission.Reads) >= minPreloadWorkPerCost
			q.tasks = append(q.tasks, task)
		}
		q.open = q.tasks[len(q.tasks)-1]
		q.open.batches = append(q.open.batches, batch{origin: *from, start: len(q.open.operations)})
	}
	q.open.operations = append(q.open.operations, operations...)
	q.open.hasScan = q.open.hasScan || run.hasScan
	if wait := s.parked.resumedWait; wait != nil && wait.claim != nil {
		q.open.claims = append(q.open.claims, wait.claim)
		wait.claim = nil
	}
	q.openCost += run.cost
	q.openScanReserve += run.scanReserve
	if q.openCost >= s.getMaxTaskCost() {
		s.closeReadBatch(now)
	}
}

func (s *Server) closeReadBatch(now time.Duration) {
	q := &s.reads
	if q.open == nil {
		return
	}
	last := &q.open.batches[len(q.open.batches)-1]
	last.end = len(q.open.operations)
	last.cost = q.openCost - q.openScanReserve
	q.open.unservedCost += q.openScanReserve
	s.recordBatch(admission.Reads, &q.open.admissionRecord, last, q.openCost, now)
	q.open = nil
	q.openCost = 0
	q.openScanReserve = 0
}

// takeReadTasks removes all queued tasks, whose confirmation starts at now.
func (s *Server) takeReadTasks(now time.Duration) []*readTask {
	tasks := s.reads.tasks
	s.reads.tasks = nil
	for _, task := range tasks {
		task.startTime = now
		s.recordRoundStart(&task.admissionRecord)
	}
	return tasks
}

// startReadRound starts a quorum round for all queued reads. The caller holds the mutex.
func (s *Server) startReadRound() {
	q := &s.reads
	if len(q.tasks) == 0 || s.pacer.isDelaying || s.canShareEntry() {
		return
	}
	// The log merges the rounds that it has not started, so a full task gains nothing by waiting here.
	if queuedCost := admission.Cost(len(q.tasks)) * q.tasks[0].cost; queuedCost < maxTaskCost && !s.isReadRoundDue() {
		return
	}
	q.lastStartTime = s.config.Platform.Monotonic()
	tasks := s.takeReadTasks(q.lastStartTime)
	q.pendingRounds++
	s.pacer.recordRoundStart(q.lastStartTime)
	s.log.ReadBarrier(func(_ uint64, err error) { s.finishReadRound(tasks, err) })
}

// isReadRoundDue reports whether the log would start another round at once. The caller holds the mutex.
func (s *Server) isReadRoundDue() bool {
	if s.reads.pendingRounds < maxPendingRounds {
		return true
	}
	isNetworkSlow := s.log.Status().NetworkDelay > 0
	return isNetworkSlow && s.config.Platform.Monotonic()-s.reads.lastStartTime >= replication.PipelineInterval
}

// finishReadRound runs on the apply executor.
func (s *Server) finishReadRound(tasks []*readTask, err error) {
	now := s.config.Platform.Monotonic()
	s.mutex.Lock()
	s.reads.pendingRounds--
	isConfirmed := err == nil && !s.closed
	if isConfirmed {
		s.reads.sharing.recordRound(tasks[0].startTime, now)
	} else {
		s.refuseReadTasks(tasks, getRefusal(err))
	}
	s.startReadRound()
	s.unlockAndSend()
	if isConfirmed {
		responses := s.newOutbox()
		s.runConfirmedReads(tasks, now, responses)
		responses.flush()
	}
}

// refuseReadTasks answers tasks that will not run. The caller holds the mutex.
func (s *Server) refuseReadTasks(tasks []*readTask, status wire.Status) {
	for _, task := range tasks {
		s.recordCancellation(admission.Reads, &task.admissionRecord)
		s.removeTaskClaims(task)
		for index := range task.batches {
			batch := &task.batches[index]
			_ = s.refuseAll(&batch.origin, task.operations[batch.start:batch.end], status)
		}
		task.recycle()
	}
}

// runConfirmedReads runs a few quick reads at once and adds their results to responses. It passes any
// others to the workers. It runs on the apply executor, without the mutex.
func (s *Server) runConfirmedReads(tasks []*readTask, now time.Duration, responses *outbox) {
	if len(tasks) == 0 {
		return
	}
	areWorkersWaiting := now-s.running.addTasks(now, len(tasks)) > maxWorkerWaitTime
	for _, task := range tasks {
		task.confirmTime = now
		expectedTime := time.Duration(task.cost * float64(s.readTime.Load()))
		if len(tasks) == 1 && !task.hasScan && !task.readsDisk && !areWorkersWaiting && expectedTime <= maxInlineReadTime {
			s.runReadTask(task, responses)
			continue
		}
		s.readers.Submit(func() {
			responses := s.newOutbox()
			s.runReadTask(task, responses)
			responses.flush()
		})
	}
}

func (s *Server) runReadTask(task *readTask, responses *outbox) {
	outcome, _ := outcomePool.Get().(*store.Outcome)
	runner := readRunner{server: s, task: task, outcome: outcome, responses: responses, groupTime: s.log.Now()}
	startTime := s.config.Platform.Monotonic()
	if task.readsDisk {
		s.preloadReads(task, startTime)
	}
	isComplete := true // A batch that is skipped takes no time, so it says nothing about readTime.
	for index := range task.batches {
		batch := &task.batches[index]
		operations := task.operations[batch.start:batch.end]
		if startTime > batch.deadline {
			isComplete = false
			runner.unserved.addOperations(batch, operations, causeFailed)
		} else {
			runner.runBatch(batch, operations)
		}
	}
	if cap(outcome.Results) <= maxRetainedFrameSize {
		outcomePool.Put(outcome)
	}
	s.running.removeTask(task.confirmTime)
	s.mutex.Lock()
	if !task.hasScan && isComplete {
		readTime := float64(s.config.Platform.Monotonic()-startTime) / task.cost
		s.readTime.Add((int64(readTime) - s.readTime.Load()) / 8)
	}
	s.requeueUnserved(runner.unserved, &task.admissionRecord)
	s.recordCompletion(admission.Reads, &task.admissionRecord)
	s.removeTaskClaims(task)
	s.unlockAndSend()
	task.recycle()
}

// preloadReads lets the disk reads of all requests and multi-gets of task overlap, from the first that has time left.
func (s *Server) preloadReads(task *readTask, now time.Duration) {
	if index := slices.IndexFunc(task.batches, func(b batch) bool { return now <= b.deadline }); index >= 0 {
		s.config.Store.PreloadReads(task.operations[task.batches[index].start:])
	}
}

func (s *Server) removeTaskClaims(task *readTask) {
	for _, removed := range task.claims {
		s.removeClaim(removed)
	}
}

// readRunner is the state of one running task.
type readRunner struct {
	server    *Server
	task      *readTask
	outcome   *store.Outcome
	responses *outbox
	groupTime int64
	unserved  unservedList
	hasFailed bool
}

func (r *readRunner) runBatch(batch *batch, operations []byte) {
	from := &batch.origin
	s := r.server
	outcome := r.outcome
	groupTime := r.groupTime
	if from.wasDeferred {
		groupTime = 0
	}
	for len(operations) > 0 {
		if s.output.IsCongested(from.conn) {
			r.unserved.addOperations(batch, operations, causeCongested)
			return
		}
		remaining, err := s.config.Store.Read(operations, groupTime, outcome)
		if err != nil {
			r.handleFailure(batch, operations, err)
			return
		}
		s.priceReads(operations, len(operations)-len(remaining), outcome)
		operations = remaining
		stages := r.task.getStages(from, s.config.Platform.Monotonic())
		r.responses.addResponse(from, &wire.Response{Stages: stages, Results: outcome.Results})
		r.unserved.addOperations(batch, outcome.Unserved, causeNotOwned)
		r.unserved.addOperations(batch, outcome.Deferred, causeDueKey)
		r.unserved.addLocked(batch, outcome.Locked)
	}
}

// handleFailure runs the halves of operations apart, so that only those fail which need the unreadable data.
func (r *readRunner) handleFailure(batch *batch, operations []byte, err error) {
	s := r.server
	if middle := findMiddleBoundary(operations); middle > 0 && s.config.Platform.Monotonic() <= batch.deadline {
		r.runBatch(batch, operations[:middle])
		r.runBatch(batch, operations[middle:])
		return
	}
	if !r.hasFailed {
		r.hasFailed = true
		s.running.failureCount.Add(1)
		s.config.Logger.Error("read failed", "error", err)
	}
	r.unserved.addOperations(batch, operations, causeFailed)
}

// findMiddleBoundary returns the offset of an operation near the middle of operations, or 0 if there is only one.
func findMiddleBoundary(operations []byte) (offset int) {
	var operation wire.Operation
	for offset < len(operations)/2 {
		size, err := operation.Decode(operations[offset:])
		if err != nil || offset+size == len(operations) {
			break
		}
		offset += size
	}
	return offset
}

func (t *readTask) recycle() {
	clear(t.batches)
	*t = readTask{operations: t.operations[:0], batches: t.batches[:0]}
	readTaskPool.Put(t)
}

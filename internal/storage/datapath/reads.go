package datapath

import (
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

const (
	// maxTaskCost divides a round among the workers: about 1,300 gets, or a third of a millisecond.
	maxTaskCost = 512
	// diskReadCount is the workers beyond the cores. They keep several reads in flight on the disk.
	diskReadCount = 16
	// While maxPendingRounds wait for a quorum, later reads wait until they fill a task. The log merges
	// the rounds that it has not started, so a full task gains nothing by waiting here.
	maxPendingRounds = 2
	// Reads share no entry that is larger or has waited longer than these, so slow writes do not delay them.
	maxSharedEntrySize = 128 << 10
	maxSharedEntryAge  = 30 * time.Millisecond
)

// readTask is the reads that one worker runs in sequence.
type readTask struct {
	operations []byte
	batches    []batch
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
	// open has a batch for the request that is being dispatched, with openCost so far.
	open     *readTask
	openCost admission.Cost
}

func (s *Server) appendReads(from *origin, operations []byte, cost admission.Cost, now time.Duration) {
	q := &s.reads
	if q.open == nil {
		if count := len(q.tasks); count == 0 || q.tasks[count-1].cost >= maxTaskCost {
			task, _ := readTaskPool.Get().(*readTask)
			q.tasks = append(q.tasks, task)
		}
		q.open = q.tasks[len(q.tasks)-1]
		q.open.batches = append(q.open.batches, batch{origin: *from, start: len(q.open.operations)})
	}
	q.open.operations = append(q.open.operations, operations...)
	q.openCost += cost
	if q.openCost >= maxTaskCost {
		s.closeReadBatch(now)
	}
}

func (s *Server) closeReadBatch(now time.Duration) {
	q := &s.reads
	if q.open == nil {
		return
	}
	q.open.batches[len(q.open.batches)-1].end = len(q.open.operations)
	q.open.addBatch(q.openCost, s.admission.InFlight(admission.Reads), now)
	q.open = nil
	q.openCost = 0
}

// takeTasks removes all queued tasks, whose confirmation starts at now.
func (q *readQueue) takeTasks(now time.Duration) []*readTask {
	tasks := q.tasks
	q.tasks = nil
	for _, task := range tasks {
		task.startTime = now
	}
	return tasks
}

// startReadRound starts a quorum round for all queued reads. The caller holds the mutex.
func (s *Server) startReadRound() {
	q := &s.reads
	if len(q.tasks) == 0 || s.canShareEntry() {
		return
	}
	if q.pendingRounds >= maxPendingRounds && q.tasks[0].cost < maxTaskCost {
		return
	}
	tasks := q.takeTasks(s.config.Platform.Monotonic())
	q.pendingRounds++
	s.log.ReadBarrier(func(_ uint64, err error) { s.finishReadRound(tasks, err) })
}

func (s *Server) finishReadRound(tasks []*readTask, err error) {
	s.mutex.Lock()
	defer s.unlockAndSend()
	s.reads.pendingRounds--
	s.startReadRound()
	s.runOrRefuseReads(tasks, err)
}

// canShareEntry reports whether the queued reads should wait for the only queued entry. That entry is
// proposed after they arrived, so its application confirms them as a quorum round does.
func (s *Server) canShareEntry() bool {
	entries := s.writes.entries
	return s.config.ReadsShareWrites && len(s.reads.tasks) == 1 && len(entries) == 1 && entries[0].builder.Len() <= maxSharedEntrySize &&
		s.config.Platform.Monotonic()-entries[0].firstArrival <= maxSharedEntryAge
}

// runOrRefuseReads ends the wait of tasks, whose confirmation failed unless err is nil. The caller holds the mutex.
func (s *Server) runOrRefuseReads(tasks []*readTask, err error) {
	for _, task := range tasks {
		if err == nil && !s.closed {
			task.confirmTime = s.config.Platform.Monotonic()
			s.readers.Submit(func() { s.runReadTask(task) })
			continue
		}
		s.admission.Cancel(admission.Reads, task.cost)
		for index := range task.batches {
			batch := &task.batches[index]
			_ = s.refuseAll(&batch.origin, task.operations[batch.start:batch.end], getRefusal(err))
		}
		task.recycle()
	}
}

func (s *Server) runReadTask(task *readTask) {
	now, groupTime := s.config.Platform.Monotonic(), s.log.Now()
	outcome, _ := outcomePool.Get().(*store.Outcome)
	responses := s.newOutbox()
	for index := range task.batches {
		batch := &task.batches[index]
		if now > batch.deadline {
			s.refuseReads(&batch.origin, task.operations[batch.start:batch.end], wire.StatusRetry)
		} else {
			s.runReadBatch(task, batch, groupTime, outcome, responses)
		}
	}
	responses.flush()
	if cap(outcome.Results) <= maxRetainedFrameSize {
		outcomePool.Put(outcome)
	}
	s.mutex.Lock()
	s.recordCompletion(admission.Reads, &task.admissionRecord)
	s.mutex.Unlock()
	task.recycle()
}

func (s *Server) runReadBatch(
	task *readTask, batch *batch, groupTime int64, outcome *store.Outcome, responses *outbox,
) {
	from := &batch.origin
	if from.wasDeferred {
		groupTime = 0
	}
	for operations := task.operations[batch.start:batch.end]; len(operations) > 0; {
		if s.output.IsCongested(from.conn) {
			s.mutex.Lock()
			s.parkCongestedReads(from, operations)
			s.unlockAndSend()
			return
		}
		remaining, err := s.config.Store.Read(operations, groupTime, outcome)
		if err != nil {
			s.config.Logger.Error("read failed", "error", err)
			s.refuseReads(from, operations, wire.StatusRetry)
			return
		}
		s.priceReads(operations[:len(operations)-len(remaining)], outcome)
		operations = remaining
		stages := task.getStages(from, s.config.Platform.Monotonic())
		responses.addResponse(from, &wire.Response{Stages: stages, Results: outcome.Results})
		if len(outcome.Unserved)+len(outcome.Deferred) > 0 {
			s.requeueReads(from, outcome)
		}
	}
}

func (s *Server) requeueReads(from *origin, outcome *store.Outcome) {
	s.mutex.Lock()
	defer s.unlockAndSend()
	if len(outcome.Unserved) > 0 {
		s.redispatch(from, outcome.Unserved, nil)
	}
	if len(outcome.Deferred) > 0 {
		s.parkDueReads(from, outcome.Deferred)
	}
}

func (s *Server) refuseReads(to *origin, operations []byte, status wire.Status) {
	s.mutex.Lock()
	defer s.unlockAndSend()
	_ = s.refuseAll(to, operations, status)
}

func (t *readTask) recycle() {
	clear(t.batches)
	*t = readTask{operations: t.operations[:0], batches: t.batches[:0]}
	readTaskPool.Put(t)
}

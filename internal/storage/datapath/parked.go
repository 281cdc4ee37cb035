package datapath

import (
	"bytes"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

const (
	// parkTick is the period of the timer while operations are parked. It is about the time in which a
	// socket takes a congested backlog, for which no event exists.
	parkTick = 2 * time.Millisecond
	// handoffCheckInterval spaces the timer's checks of waitsForHandoff. That list can be long, and events
	// resume its batches, so the timer only expires them.
	handoffCheckInterval = 20 * time.Millisecond
	// parkedBatchOverhead is the memory of a parkedBatch apart from its operations.
	parkedBatchOverhead = 256
	// minParkedWriteSize is the encoded size from which a write waits for admission instead of being
	// shed, because receiving it again would take a material share of the capacity.
	minParkedWriteSize = 64 << 10
)

// parkReason is the condition that a parked batch waits for. See Server.isResumable.
type parkReason uint8

const (
	waitsForHandoff   parkReason = iota // A span's Acquire, a fetch or the import of an interval.
	waitsForSocket                      // Reads whose connection has too many unsent responses.
	waitsForAdmission                   // A large write that admission had no capacity for.
	waitsForLogTime                     // Reads of a key that is due, but not yet by log time.
	waitsForLock                        // An operation or chain that needs a key which a transaction has locked.
	waitsForPause                       // A write of keys that a large read has paused.
	parkReasonCount
)

// parkedBatch is operations of one request that have been counted as offered load, but cannot run yet.
type parkedBatch struct {
	origin
	operations []byte
	// handoff is the state of waitsForHandoff.
	handoff handoffWait
	// key is that of the write, for waitsForAdmission.
	key []byte
	// cost is set for waitsForAdmission and waitsForSocket, whose expiry shows an overload.
	cost admission.Cost
	// entryNumber is the entry that advances log time, for waitsForLogTime.
	entryNumber uint64
	// lock is the state of waitsForLock.
	lock *lockWait
}

// parkedQueue is all operations that wait outside the log and the read rounds. They share one memory
// budget, one time limit and one timer.
type parkedQueue struct {
	// lists are in the order of parking. They are separate so that an event visits only its own waiters.
	lists [parkReasonCount][]*parkedBatch
	// size is the memory of all batches. Invariant: size <= Config.QueueBytes.
	size             int
	isTimerActive    bool
	isCheckQueued    bool
	handoffCheckTime time.Duration
	// oldestFetchTimes has the start of each route's oldest unfinished fetch. Each check of waitsForHandoff
	// rebuilds it, so that admitting an operation does not search that list.
	oldestFetchTimes map[keyspace.RouteID]time.Duration
	// lockQueues has the keys that batches of waitsForLock wait for.
	lockQueues map[string]*lockQueue
	// claimQueues has the keys that have a [claim].
	claimQueues map[string]*claimQueue
	// resumedWait is that of the batch of waitsForLock that is being dispatched, or nil.
	resumedWait *lockWait
	// checkCount counts the checks of lists.
	checkCount uint64
}

// canPark reports whether the server serves, and a batch of size bytes keeps the queue within maxSize.
func (s *Server) canPark(size, maxSize int) bool {
	return s.isServing() && s.parked.size+parkedBatchOverhead+size <= maxSize
}

// parkBatch parks a copy of operations. The caller holds the mutex and has checked canPark.
func (s *Server) parkBatch(reason parkReason, from *origin, operations []byte) *parkedBatch {
	q := &s.parked
	batch := &parkedBatch{origin: *from, operations: bytes.Clone(operations)}
	q.lists[reason] = append(q.lists[reason], batch)
	q.size += parkedBatchOverhead + len(operations)
	s.startParkTimer()
	return batch
}

// expireBatchesOf makes the next check drop the batches of conn, which has closed. Otherwise a prepare among them
// would take a lock that only its timeout releases. Those that wait for a handoff may release locks, and stay.
func (q *parkedQueue) expireBatchesOf(conn transport.Conn) {
	for _, reason := range [...]parkReason{waitsForSocket, waitsForAdmission, waitsForLock, waitsForPause} {
		for _, batch := range q.lists[reason] {
			if batch.conn == conn {
				batch.deadline = 0
			}
		}
	}
}

func (q *parkedQueue) extendBatch(batch *parkedBatch, operations []byte) {
	batch.operations = append(batch.operations, operations...)
	q.size += len(operations)
}

func (s *Server) startParkTimer() {
	q := &s.parked
	if q.isTimerActive || q.size == 0 {
		return
	}
	q.isTimerActive = true
	s.timers.After(parkTick, func() {
		s.mutex.Lock()
		defer s.unlockAndSend()
		q.isTimerActive = false
		isHandoffCheckDue := s.config.Platform.Monotonic()-q.handoffCheckTime >= handoffCheckInterval
		for reason := range parkReasonCount {
			if reason != waitsForHandoff || isHandoffCheckDue {
				s.checkParked(reason)
			}
		}
		s.startParkTimer()
	})
}

// queueHandoffCheck checks the batches of waitsForHandoff soon. Events until then share that check. The
// caller holds the mutex.
func (s *Server) queueHandoffCheck() {
	q := &s.parked
	if q.isCheckQueued || len(q.lists[waitsForHandoff]) == 0 {
		return
	}
	q.isCheckQueued = true
	s.timers.Submit(func() {
		s.mutex.Lock()
		defer s.unlockAndSend()
		q.isCheckQueued = false
		s.checkParked(waitsForHandoff)
	})
}

// checkParked resumes or refuses the batches of one list whose wait has ended. The caller holds the mutex.
func (s *Server) checkParked(reason parkReason) {
	q := &s.parked
	batches := q.lists[reason]
	if len(batches) == 0 {
		return
	}
	now := s.config.Platform.Monotonic()
	state := s.config.Store.Ownership()
	if reason == waitsForHandoff {
		q.handoffCheckTime = now
		clear(q.oldestFetchTimes)
	}
	q.checkCount++
	q.lists[reason] = nil // A dispatch may park operations again.
	waiting := batches[:0]
	for _, batch := range batches {
		isExpired := now > min(batch.deadline, batch.arrivalTime+timing.MaxParkTime)
		canResume := !s.isServing() || s.isResumable(reason, batch, state, now)
		if !canResume && !isExpired {
			waiting = append(waiting, batch)
			q.recordPendingFetch(&batch.handoff)
			continue
		}
		q.size -= parkedBatchOverhead + len(batch.operations)
		if canResume {
			q.resumedWait = batch.lock
			s.redispatch(&batch.origin, batch.operations, batch.handoff.getCompletedFetch())
			q.resumedWait = nil
		} else {
			s.expireBatch(reason, batch)
		}
		if reason == waitsForLock {
			s.endLockWait(batch.lock, canResume, now)
		}
	}
	clear(batches[len(waiting):])
	q.lists[reason] = append(waiting, q.lists[reason]...)
}

func (s *Server) isResumable(reason parkReason, batch *parkedBatch, state *ownership.State, now time.Duration) bool {
	switch reason {
	case waitsForHandoff:
		return s.hasHandoffAdvanced(&batch.handoff, state)
	case waitsForLock:
		return s.hasLockWaitEnded(batch, state, now)
	case waitsForPause:
		return !s.pause.isActive(now)
	case waitsForSocket:
		return !s.output.IsCongested(batch.conn)
	case waitsForAdmission:
		s.advanceAdmission(now)
		s.admission.SetRequest(batch.conn, batch.deadline-now)
		return s.admission.HasCapacity(s.admission.GetRoute(state.Find(batch.key).ID), admission.Writes)
	default:
		return s.writes.appliedNumber >= batch.entryNumber
	}
}

func (s *Server) expireBatch(reason parkReason, batch *parkedBatch) {
	status := wire.StatusRetry
	switch reason {
	case waitsForAdmission:
		status = wire.StatusOverloaded
	case waitsForLock:
		status = wire.StatusLocked
	}
	s.recordShed(batch.cost)
	_ = s.refuseAll(&batch.origin, batch.operations, status) // The dispatcher has validated them.
}

func (s *Server) recordShed(cost admission.Cost) {
	if cost > 0 {
		recorder := s.config.Sampler.StartFrame()
		recorder.RecordShed(cost)
		recorder.Finish()
	}
}

// parkLargeWrite parks a chain that admission has no capacity for, or returns false if it must be shed.
func (d *dispatcher) parkLargeWrite(chain *operationChain) bool {
	if len(chain.encoded) < minParkedWriteSize || !chain.needsLog() {
		return false
	}
	// Half of the queue is reserved for retries from connections that have little in it. Otherwise a
	// client would refill each slot that it frees, and starve those that were shed.
	s := d.server
	maxSize := s.config.QueueBytes
	isRetry := chain.first.Flags&wire.FlagCounted != 0
	if !isRetry || s.parked.countWriteBytes(d.context.conn) > wire.MaxValueSize*3/2 {
		maxSize /= 2
	}
	if !s.canPark(len(chain.encoded), maxSize) {
		return false
	}
	batch := s.parkBatch(waitsForAdmission, &d.context.origin, chain.encoded)
	batch.key = bytes.Clone(chain.first.Key)
	batch.cost = chain.cost
	return true
}

func (q *parkedQueue) countWriteBytes(conn transport.Conn) (size int) {
	for _, batch := range q.lists[waitsForAdmission] {
		if batch.conn == conn {
			size += len(batch.operations)
		}
	}
	return size
}

// parkCongestedReads parks reads whose results cannot be sent yet. A refusal would make the client back
// off, although a client that reads many large values only needs its socket to drain. The caller holds
// the mutex.
func (s *Server) parkCongestedReads(from *origin, operations []byte, cost admission.Cost) {
	if !s.isServing() {
		_ = s.refuseAll(from, operations, wire.StatusNotLeader)
		return
	}
	if !s.canPark(len(operations), s.config.QueueBytes) {
		s.recordShed(cost)
		_ = s.refuseAll(from, operations, wire.StatusOverloaded)
		return
	}
	batch := s.parkBatch(waitsForSocket, from, operations)
	batch.cost = cost
	// The limit also holds once the reads are admitted again, because their client may have stopped reading.
	batch.deadline = min(batch.deadline, batch.arrivalTime+timing.MaxParkTime)
}

// parkDueReads runs operations again after the next entry, which may be empty. The caller holds the mutex.
func (s *Server) parkDueReads(from *origin, operations []byte) {
	if !s.canPark(len(operations), s.config.QueueBytes) {
		_ = s.refuseAll(from, operations, wire.StatusRetry)
		return
	}
	entry := s.getOpenEntry()
	entry.advancesLogTime = true
	batch := s.parkBatch(waitsForLogTime, from, operations)
	batch.entryNumber = entry.number
	batch.wasDeferred = true
	s.log.NotifyProposal()
}

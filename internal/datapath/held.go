package datapath

import (
	"bytes"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/wire"
)

const (
	// maxHoldTime is below the time after which a client sends an unanswered operation again.
	maxHoldTime = 400 * time.Millisecond
	// recheckInterval is the time between two checks of a short queue's deadlines.
	recheckInterval = 20 * time.Millisecond
	// recheckDelayPerUnit spaces the checks of a long queue, which would otherwise take the processor
	// from the imports that it waits for. It is about three times the cost of checking one unit.
	recheckDelayPerUnit = time.Microsecond
	// recheckBytesPerMillisecond does the same for large operations, which each check copies.
	recheckBytesPerMillisecond = 32 << 10
	// postponeDelay is about the time in which a socket takes a congested backlog.
	postponeDelay = 2 * time.Millisecond
	// heldBatchOverhead is the memory of a heldBatch apart from its operations.
	heldBatchOverhead = 128
)

// heldBatch is the waiting operations of one request.
type heldBatch struct {
	origin
	operations []byte
	// heldUntil is the monotonic time at which they are refused.
	heldUntil time.Duration
	unitCount int
}

// heldQueue is the operations that wait for a span's Acquire, an interval's import or a socket.
type heldQueue struct {
	batches []heldBatch // In arrival order.
	// size is the memory of batches and of the entries' deferred reads, in bytes.
	size int
	// unitCount is the number of operations and chains in batches.
	unitCount int
	// isBatchOpen is true if the last batch belongs to the request that is being dispatched.
	isBatchOpen bool
	// heldUntil is that of the batch that is being checked again, or 0.
	heldUntil                                    time.Duration
	isRecheckQueued, isTimerActive, isPostponing bool
}

func (in *intake) hold(u *unit) {
	s := in.server
	q := &s.held
	in.countOffered(u)
	s.config.Pull(u.first.Key)
	if q.size+len(u.encoded) > s.config.QueueBytes {
		in.refuse(u, wire.StatusOverloaded)
		return
	}
	if !q.isBatchOpen {
		heldUntil := q.heldUntil
		if heldUntil == 0 {
			heldUntil = in.now + maxHoldTime
		}
		q.batches = append(q.batches, heldBatch{origin: in.from, heldUntil: heldUntil})
		q.isBatchOpen, q.size = true, q.size+heldBatchOverhead
		s.startRecheckTimer()
	}
	last := &q.batches[len(q.batches)-1]
	last.operations = append(last.operations, u.encoded...)
	q.size, q.unitCount, last.unitCount = q.size+len(u.encoded), q.unitCount+1, last.unitCount+1
}

// postponeReads holds reads whose results cannot be sent yet. A refusal would make the client back
// off, although a client that reads many large values only needs its socket to drain.
func (s *Server) postponeReads(from origin, operations []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q := &s.held
	if s.closed || q.size+len(operations) > s.config.QueueBytes {
		_ = s.refuseAll(&from, operations, wire.StatusOverloaded)
		return
	}
	from.deadline = min(from.deadline, s.config.Platform.Monotonic()+maxHoldTime)
	q.batches = append(q.batches, heldBatch{origin: from, operations: bytes.Clone(operations), heldUntil: from.deadline})
	q.size += heldBatchOverhead + len(operations)
	s.queueRecheck(&q.isPostponing, postponeDelay)
}

func (s *Server) startRecheckTimer() { s.queueRecheck(&s.held.isTimerActive, recheckInterval) }

// scheduleRecheck checks the held operations soon. Changes until then share that check.
func (s *Server) scheduleRecheck() {
	if len(s.held.batches) > 0 {
		s.queueRecheck(&s.held.isRecheckQueued, min(time.Duration(s.held.size/recheckBytesPerMillisecond)*time.Millisecond, recheckInterval))
	}
}

// queueRecheck runs recheckHeld after at least minDelay unless isQueued is set. The caller holds the mutex.
func (s *Server) queueRecheck(isQueued *bool, minDelay time.Duration) {
	if *isQueued {
		return
	}
	*isQueued = true
	s.timers.After(max(minDelay, time.Duration(s.held.unitCount)*recheckDelayPerUnit), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		*isQueued = false
		s.recheckHeld()
	})
}

// recheckHeld dispatches every held operation again. The caller holds the mutex.
func (s *Server) recheckHeld() {
	q := &s.held
	batches, now := q.batches, s.config.Platform.Monotonic()
	q.batches = nil
	for index := range batches {
		batch := &batches[index]
		q.size, q.unitCount = q.size-heldBatchOverhead-len(batch.operations), q.unitCount-batch.unitCount
		if q.heldUntil = batch.heldUntil; now > batch.heldUntil {
			_ = s.refuseAll(&batch.origin, batch.operations, wire.StatusRetry)
		} else {
			s.redispatch(&batch.origin, batch.operations)
		}
	}
	q.heldUntil = 0
}

package datapath

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/wire"
)

const (
	// maxHoldTime is below the time after which a client sends an unanswered operation again.
	maxHoldTime = 400 * time.Millisecond
	// recheckInterval is the longest time between two checks of the held operations' deadlines.
	recheckInterval = 20 * time.Millisecond
	// recheckBytesPerMillisecond spaces the checks of a long queue, which would otherwise take the
	// processor from the imports that it waits for.
	recheckBytesPerMillisecond = 32 << 10
	// heldBatchOverhead is the memory of a heldBatch apart from its operations.
	heldBatchOverhead = 128
)

// heldBatch is the waiting operations of one request.
type heldBatch struct {
	origin
	operations []byte
	// heldUntil is the monotonic time at which they are refused.
	heldUntil time.Duration
}

// heldQueue is the operations that wait for a span's Acquire or for an interval's import.
type heldQueue struct {
	batches []heldBatch // In arrival order.
	// size is the memory of batches and of the entries' deferred reads, in bytes.
	size int
	// isBatchOpen is true if the last batch belongs to the request that is being dispatched.
	isBatchOpen bool
	// heldUntil is that of the batch that is being checked again, or 0.
	heldUntil                      time.Duration
	isRecheckQueued, isTimerActive bool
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
	q.size += len(u.encoded)
}

func (s *Server) startRecheckTimer() { s.queueRecheck(&s.held.isTimerActive, recheckInterval) }

// scheduleRecheck checks the held operations soon. Changes until then share that check, and
// the timer checks at the latest after recheckInterval.
func (s *Server) scheduleRecheck() {
	if len(s.held.batches) > 0 {
		s.queueRecheck(&s.held.isRecheckQueued, time.Duration(s.held.size/recheckBytesPerMillisecond)*time.Millisecond)
	}
}

// queueRecheck runs recheckHeld after delay unless isQueued is set. The caller holds the mutex.
func (s *Server) queueRecheck(isQueued *bool, delay time.Duration) {
	if *isQueued {
		return
	}
	*isQueued = true
	s.timers.After(delay, func() {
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
		q.size -= heldBatchOverhead + len(batch.operations)
		if q.heldUntil = batch.heldUntil; now > batch.heldUntil {
			_ = s.refuseAll(&batch.origin, batch.operations, wire.StatusRetry)
		} else {
			s.redispatch(&batch.origin, batch.operations)
		}
	}
	q.heldUntil = 0
}

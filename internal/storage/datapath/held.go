package datapath

import (
	"bytes"
	"cmp"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

const (
	// maxHoldTime is below the time after which a client sends an unanswered operation again.
	maxHoldTime = timing.MaxParkTime
	// recheckInterval is the time between two checks of a short queue's deadlines.
	recheckInterval = 20 * time.Millisecond
	// recheckDelayPerUnit spaces the checks of a long queue, which would otherwise take the processor
	// from the imports that it waits for. It is about three times the cost of checking one unit.
	recheckDelayPerUnit = time.Microsecond
	// recheckBytesPerMillisecond does the same for large operations, which each check copies.
	recheckBytesPerMillisecond = 32 << 10
	// postponeDelay is about the time in which a socket takes a congested backlog.
	postponeDelay = 2 * time.Millisecond
	// maxHeldBatchSize is the size at which a batch is closed. It bounds the work of one fetch.
	maxHeldBatchSize = 16 << 10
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
	// fetch is set if the records of the operations, which are in one segment, have been requested.
	fetch *fetch
	// state is the one in which the operations were found to wait.
	state *ownership.State
}

// fetch is one call of Config.Fetch.
type fetch struct {
	isDone bool
	// key is that of the first operation.
	key []byte
}

// isWaiting reports whether another check of the batch in state would be useless. One with a fetch
// waits for it until the import ends: each chunk of the sweep changes the state, and releases few operations.
func (b *heldBatch) isWaiting(state *ownership.State) bool {
	if b.fetch == nil {
		return b.state == state
	}
	return !b.fetch.isDone && state.Find(b.fetch.key).Phase == ownership.Importing
}

// heldQueue is the operations that wait for a span's Acquire, an import or a socket.
type heldQueue struct {
	batches []heldBatch // In arrival order.
	// size is the memory of batches and of the entries' deferred reads, in bytes.
	size int
	// unitCount is the number of operations and chains in batches.
	unitCount int
	// openSegment is set if the last batch belongs to the request that is being dispatched.
	openSegment *ownership.Segment
	// isOpenFetchable is true if a fetch can serve the operations of that batch.
	isOpenFetchable bool
	// rechecked is the batch that is being checked again, or zero.
	rechecked                                    heldBatch
	isRecheckQueued, isTimerActive, isPostponing bool
}

// canPrecedeImport reports whether the store may be able to run u before its interval is imported.
func (in *intake) canPrecedeImport(u *unit) bool {
	fetch := in.server.held.rechecked.fetch
	return u.count == 1 && u.first.IsBlindPut() || fetch != nil && fetch.isDone
}

func (in *intake) hold(u *unit, segment *ownership.Segment) {
	s := in.server
	q := &s.held
	in.countOffered(u)
	if u.first.Opcode == wire.OpScan {
		s.config.Pull(u.first.Key)
	}
	if q.size+len(u.encoded) > s.config.QueueBytes {
		in.refuse(u, wire.StatusOverloaded)
		return
	}
	isFetchable := segment.Phase == ownership.Importing && u.first.Opcode != wire.OpScan
	if q.openSegment != segment || q.isOpenFetchable != isFetchable || len(q.batches[len(q.batches)-1].operations) >= maxHeldBatchSize {
		s.closeHeldBatch()
		q.batches = append(q.batches, heldBatch{
			origin: in.from, heldUntil: cmp.Or(q.rechecked.heldUntil, in.now+maxHoldTime), fetch: q.rechecked.fetch, state: in.state,
		})
		q.openSegment, q.isOpenFetchable, q.size = segment, isFetchable, q.size+heldBatchOverhead
		s.startRecheckTimer()
	}
	last := &q.batches[len(q.batches)-1]
	last.operations = append(last.operations, u.encoded...)
	q.size, q.unitCount, last.unitCount = q.size+len(u.encoded), q.unitCount+1, last.unitCount+1
}

// closeHeldBatch ends the open batch, and requests its records. The caller holds the mutex.
func (s *Server) closeHeldBatch() {
	q := &s.held
	if q.openSegment != nil && q.isOpenFetchable && q.rechecked.fetch == nil {
		last := &q.batches[len(q.batches)-1]
		var first wire.Operation
		_, _ = first.Decode(last.operations) // The intake has validated it.
		started := &fetch{key: bytes.Clone(first.Key)}
		last.fetch = started
		s.config.Fetch(started.key, last.operations, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			started.isDone = true
			s.scheduleRecheck()
		})
	}
	q.openSegment = nil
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

// recheckHeld dispatches the held operations again, if their situation has changed. The caller holds the mutex.
func (s *Server) recheckHeld() {
	q := &s.held
	batches, now, state := q.batches, s.config.Platform.Monotonic(), s.config.Store.Ownership()
	q.batches = nil
	for index := range batches {
		batch := &batches[index]
		if batch.isWaiting(state) && now <= batch.heldUntil && s.isServing() {
			q.batches = append(q.batches, *batch)
			s.startRecheckTimer()
			continue
		}
		q.size, q.unitCount = q.size-heldBatchOverhead-len(batch.operations), q.unitCount-batch.unitCount
		if q.rechecked = *batch; now > batch.heldUntil {
			_ = s.refuseAll(&batch.origin, batch.operations, wire.StatusRetry)
		} else {
			s.redispatch(&batch.origin, batch.operations)
		}
	}
	q.rechecked = heldBatch{}
}

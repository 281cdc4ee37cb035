package datapath

import (
	"bytes"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// guardDuration is how long a guard outlasts the last run that has failed, or for which a write was held.
	guardDuration = 500 * time.Millisecond
	maxGuardCount = 64
	// maxRunLockWait ends a cycle in which the holder of a lock waits for a transaction whose prepare is held.
	maxRunLockWait = 100 * time.Millisecond
	// maxHeldBytes is the memory of one guard's held writes from which further ones are shed.
	maxHeldBytes = 512 << 10
)

// runGuard makes the runs and the other writes of a key take turns, after a run has failed. A run cannot predict those
// writes, so one in each entry would fail every run. Like a [lockQueue], a guard affects no result.
type runGuard struct {
	key     string
	endTime time.Duration
	// writeNumber is the last entry that may have another write of key. Runs wait for it.
	writeNumber uint64
	// hasServedRun is set once the held writes have given way to a run.
	hasServedRun bool
	// held has the writes that have arrived while a run of key was queued.
	held      []heldWrite
	heldBytes int
}

type heldWrite struct {
	origin
	operations []byte
	// completedFetch is that of its [dispatchContext].
	completedFetch *fetch
}

// guardKey starts or extends the guard of key. The caller holds the mutex.
func (s *Server) guardKey(key []byte) {
	q := &s.runs
	guard := q.guards[string(key)]
	if guard == nil && len(q.guardList) < maxGuardCount {
		guard = &runGuard{key: string(key), writeNumber: s.writes.lastNumber}
		q.guards[guard.key] = guard
		q.guardList = append(q.guardList, guard)
	}
	if guard != nil {
		guard.endTime = s.config.Platform.Monotonic() + guardDuration
	}
}

func (q *runQueue) removeEndedGuards(now time.Duration) {
	q.guardList = slices.DeleteFunc(q.guardList, func(guard *runGuard) bool {
		hasEnded := now >= guard.endTime && len(guard.held) == 0
		if hasEnded {
			delete(q.guards, guard.key)
		}
		return hasEnded
	})
}

// mustWaitForTurn reports whether run waits for other writes or for a lock of its key. The caller holds the mutex.
func (s *Server) mustWaitForTurn(run *queuedRun, now time.Duration) bool {
	q := &s.runs
	guard := q.guards[string(run.operation.Key)]
	if guard == nil {
		return false
	}
	holder := s.getOldestHolder(run.operation.Key)
	if holder.IsZero() {
		return guard.writeNumber > q.finishedNumber
	}
	var header wire.Run
	_ = header.Decode(run.operation.Value) // It is valid.

	if !(&wire.Transaction{ID: header.ID}).MayWaitFor(holder) { // An older holder may be waiting for the run's locks.
		return false
	}
	// No write is held for a locked key, so the run must not wait for them: the holder may be waiting for its locks.
	waitsForLock := now-run.arrivalTime < maxRunLockWait
	if waitsForLock && !q.hasTimer {
		q.hasTimer = true
		q.executor.After(parkTick, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			q.hasTimer = false
			s.requestRunPass()
		})
	}
	return waitsForLock
}

// findGuard returns the guard of a key that chain may write or lock, or nil.
func (d *dispatcher) findGuard(chain *operationChain) *runGuard {
	guards := d.server.runs.guards
	if len(guards) == 0 || !chain.hasWrite || d.context.run != nil {
		return nil
	} else if chain.first.Opcode != wire.OpCommit {
		if chain.first.Opcode == wire.OpForget || chain.first.Opcode == wire.OpResolve {
			return nil
		}
		return guards[string(chain.first.Key)]
	}
	var step wire.Operation
	for transaction := chain.first.GetTransaction(); transaction.NextStep(&step); {
		if guard := guards[string(step.Key)]; guard != nil && step.Opcode.IsWrite() {
			return guard
		}
	}
	return nil
}

// holdWrite reports whether it has held or shed chain, which has been counted. It delays no holder of a lock.
func (d *dispatcher) holdWrite(chain *operationChain, guard *runGuard) bool {
	first := &chain.first
	hasHadTurn := d.context.wasHeld || d.context.isRepeated && d.context.completedFetch == nil
	if d.server.runs.countByKey[guard.key] == 0 || hasHadTurn || first.Opcode.IsCleanup() {
		return false
	}
	mayBeFromHolder := first.Opcode == wire.OpCommit || first.Flags.Has(wire.FlagReserved)
	if mayBeFromHolder && d.server.config.Store.GetOldestIntent([]byte(guard.key)) != nil {
		return false
	}
	if guard.heldBytes >= maxHeldBytes {
		d.shedChain(chain)
		return true
	}
	if len(guard.held) == 0 {
		guard.hasServedRun = false
	}
	guard.endTime = d.now + guardDuration
	guard.held = append(guard.held, heldWrite{d.context.origin, bytes.Clone(chain.encoded), d.context.completedFetch})
	guard.heldBytes += batchOverhead + len(chain.encoded)
	return true
}

// releaseHeldWrites runs between two passes. The caller holds the mutex.
func (s *Server) releaseHeldWrites() {
	for _, guard := range slices.Clone(s.runs.guardList) {
		if !guard.hasServedRun {
			continue
		}
		held := guard.held
		guard.held = nil
		guard.heldBytes = 0
		for _, write := range held {
			context := dispatchContext{origin: write.origin, isRepeated: true, wasHeld: true}
			context.completedFetch = write.completedFetch
			s.dispatchAgain(context, write.operations)
		}
	}
}

package datapath

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

// unservedCause is why admitted operations have no result.
type unservedCause uint8

const (
	causeNotOwned      unservedCause = iota // See store.Outcome.Unserved.
	causeDueKey                             // See store.Outcome.Deferred.
	causeLocked                             // See store.Outcome.Locked.
	causeCongested                          // Their connection has too many unsent responses.
	causeFailed                             // Their deadline has passed, or the store has failed.
	causeUnreadResults                      // See connResultSizes.
)

type unservedOperations struct {
	batch      *batch
	operations []byte
	cause      unservedCause
	// lockedKey accompanies causeLocked.
	lockedKey []byte
}

// unservedList collects what one entry or read task has left unserved. After a Release that is thousands of
// requests of one operation, which must share one critical section and one frame for each connection.
type unservedList []unservedOperations

// addOperations copies some operations of batch, unless there are none.
func (l *unservedList) addOperations(batch *batch, operations []byte, cause unservedCause) {
	if len(operations) > 0 {
		*l = append(*l, unservedOperations{batch: batch, operations: bytes.Clone(operations), cause: cause})
	}
}

// addLocked copies the operations of batch that have met a lock.
func (l *unservedList) addLocked(batch *batch, locked []store.LockedOperations) {
	for _, waiting := range locked {
		*l = append(*l, unservedOperations{batch, bytes.Clone(waiting.Operations), causeLocked, waiting.Key})
	}
}

// requeueUnserved dispatches, parks or refuses list, which is a part of work. The caller holds the mutex.
func (s *Server) requeueUnserved(list unservedList, work *admissionRecord) {
	for _, unserved := range list {
		from := &unserved.batch.origin
		cost := unserved.batch.getCostOf(unserved.operations)
		work.unservedCost += cost
		switch unserved.cause {
		case causeNotOwned:
			s.redispatch(from, unserved.operations, nil)
		case causeDueKey:
			s.parkDueReads(from, unserved.operations)
		case causeLocked:
			s.parkLocked(from, unserved.operations, unserved.lockedKey)
		case causeCongested:
			s.parkCongestedReads(from, unserved.operations, cost)
		case causeFailed, causeUnreadResults:
			_ = s.refuseAll(from, unserved.operations, wire.StatusRetry) // The dispatcher has validated them.
		}
	}
}

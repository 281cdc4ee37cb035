package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// maxLockBytes bounds the locks that the large reads of one role hold through a gateway. They must fit in a group's
	// table, and be taken within timing.ResolveDelay.
	maxLockBytes = 2560 << 10
	// lockOverhead is the size of a lock in that table, without its key and anchor.
	lockOverhead = 192
)

// errLockLost ends an attempt that a lock conflict or a leader has aborted.
var errLockLost = errors.New("the attempt has lost its locks")

// measureLocks returns a bound of the size of the locks on records, whose anchor is the shortest key.
func measureLocks(records []*readRecord) (size int) {
	for _, record := range records {
		size += lockOverhead + 2*len(record.request.Key)
	}
	return size
}

// readLocks is one attempt of a [wire.Transaction] that has only shared locks. It has no commit record, so the limit
// of a transaction's keys does not apply to it.
type readLocks struct {
	*largeRead
	id     wire.TransactionID
	anchor *readRecord
	// requested has the records that may have a lock.
	requested []*readRecord
}

// readUnderLocks gives records the results that they have at one instant, and returns a log time of that instant,
// which is at least minInstant.
func (r *largeRead) readUnderLocks(records []*readRecord, minInstant int64) (instant int64, err error) {
	if len(records) == 0 {
		return minInstant, nil
	}
	capacity := r.server.lockCapacity
	if r.role < transport.RoleWrite {
		capacity = r.server.readerLockCapacity
	}
	size := int64(measureLocks(records))
	// An attempt that starts just before its deadline would only delay the others.
	ctx, cancel := context.WithTimeout(context.Background(), (r.deadline-r.server.platform.Monotonic())/4*3)
	defer cancel()
	if capacity.Acquire(ctx, size) != nil {
		return 0, dispatch.ErrOverloaded
	}
	locks := &readLocks{
		largeRead: r, id: wire.TransactionID{Birth: r.birth, Random: r.server.platform.Random()},
		anchor: slices.MinFunc(records, func(a, b *readRecord) int { return len(a.request.Key) - len(b.request.Key) }),
	}
	instant, err = locks.readRecords(records, minInstant)
	locks.release(func() { capacity.Release(size) })
	if errors.Is(err, dispatch.ErrResultExpired) {
		return 0, errLockLost
	} else if err != nil {
		return 0, err
	}
	return instant, r.removeExpiredRecords(records, instant)
}

func (l *readLocks) readRecords(records []*readRecord, minInstant int64) (instant int64, err error) {
	instant = minInstant
	var outdated []*readRecord
	err = l.runOperations(records, l.newPrepare, func(record *readRecord, result *wire.Result) error {
		var prepared wire.TransactionResult
		var step wire.Result
		if err := l.checkStatus(result); err != nil {
			return err
		} else if err := prepared.Decode(result.Value); err != nil {
			return err
		} else if _, err := step.Decode(prepared.Steps); err != nil {
			return err
		}
		instant = max(instant, prepared.Time)
		if step.Revision != record.result.Revision {
			l.setResult(record, &step)
			record.hasChanged = true
			record.isValueMissing = step.Found && returnsValue(&record.request)
		}
		if record.isValueMissing {
			outdated = append(outdated, record)
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	// The get of an expired key would wait for its lock.
	outdated = slices.DeleteFunc(outdated, func(record *readRecord) bool { return record.hasExpired(instant) })
	if err := l.fetchRecords(outdated); err != nil {
		return 0, err
	}
	for _, record := range outdated {
		if !record.result.Found { // Its lock has ended, or release 0.1.0 has let it expire.
			return 0, errLockLost
		}
	}
	// A leader that discards a lock aborts its ID first, so the commit shows that all locks have held.
	newCommit := func(*readRecord) wire.Operation { return l.newOperation(wire.OpCommit, l.anchor) }
	return instant, l.runOperations([]*readRecord{l.anchor}, newCommit, func(_ *readRecord, result *wire.Result) error {
		return l.checkStatus(result)
	})
}

func (l *readLocks) newPrepare(record *readRecord) wire.Operation {
	l.requested = append(l.requested, record)
	return l.newOperation(wire.OpPrepare, record)
}

func (l *readLocks) newOperation(opcode wire.Opcode, record *readRecord) wire.Operation {
	body := wire.Transaction{ID: l.id}
	if opcode == wire.OpPrepare {
		get := getMetadata
		get.Key = record.request.Key
		body.Anchor = l.anchor.request.Key
		body.Steps = get.Append(nil)
	}
	return wire.Operation{Opcode: opcode, Key: record.request.Key, Value: body.Append(nil)}
}

func (l *readLocks) checkStatus(result *wire.Result) error {
	if result.Status == wire.StatusAborted {
		l.birth = max(l.batch.connection.engine.GetClusterTime(), 1) // The groups may have refused it.
	}
	if result.Status != wire.StatusOK {
		return errLockLost
	}
	return nil
}

// release submits the finishes, and later runs done. The leaders end the locks for which that fails.
func (l *readLocks) release(done func()) {
	deadline := l.server.platform.Monotonic() + timing.ResolveDelay
	var pending sync.WaitGroup
	for _, record := range l.requested {
		finish := l.newOperation(wire.OpFinish, record)
		pending.Add(1)
		if l.submitOperation(&finish, deadline, func(uint64, *wire.Result, error) { pending.Done() }, 0) != nil {
			pending.Done()
		}
	}
	go func() {
		pending.Wait()
		done()
	}()
}

// removeExpiredRecords makes those of records absent that have expired at instant, at which they were locked. It waits
// until their own groups have let the same revisions expire, so that no later read finds them.
func (r *largeRead) removeExpiredRecords(records []*readRecord, instant int64) error {
	for {
		records = slices.DeleteFunc(slices.Clone(records), func(record *readRecord) bool {
			return !record.hasExpired(instant)
		})
		if len(records) == 0 {
			return nil
		}
		err := r.runOperations(records, newMetadataGet, func(record *readRecord, result *wire.Result) error {
			if wire.DecodeAbsence(result).ExpiredRevision == record.result.Revision {
				r.setResult(record, &wire.Result{})
			} else if result.Revision != record.result.Revision {
				return errLockLost // A write may have saved it.
			}
			return nil
		})
		if err != nil {
			return err
		}
		time.Sleep(time.Millisecond)
	}
}

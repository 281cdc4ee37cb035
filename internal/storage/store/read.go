package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/scancache"
	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
)

const (
	// maxResultBytes is the size at which results are handed to the caller. The last result may
	// exceed it by a value, or by a scan page.
	// It lets the results stay in the CPU's cache while they are copied, encrypted and sent.
	maxResultBytes = 64 << 10
	// maxGetsPerLock bounds the time for which a read delays the log.
	maxGetsPerLock = 512
)

// reader is the reusable state of one call of Read.
type reader struct {
	loader engine.Loader
	// finder serves [Store.PreloadReads].
	finder missFinder
	// record is that of the last cached get or step.
	record  engine.Record
	store   *Store
	outcome *Outcome
	// now is the caller's clock, and logTime the log time at which the operations run.
	now, logTime int64
	// removalSequence is that of the state which the gets see.
	removalSequence uint64
	// writePosition is that of the same state, if one of the gets returns it.
	writePosition wire.WritePosition
	ownership     *ownership.State
	prefetched    prefetchBuffer
	operation     wire.Operation
	multiGet      multiGet
	// value is the buffer of a value that follows its position.
	value []byte
	// records and cachedScan are buffers of a scan.
	records    []byte
	cachedScan scancache.Result
	// visitedCount is the records that the attempts of the current scan have passed.
	visitedCount int
	// scanBlocker is the intent for which the current scan must wait, or nil.
	scanBlocker *transactions.Intent
	// dueLockedKeys holds the keys of the current gets with [wire.FlagLockHolder] that are expired at logTime, but that a
	// shared lock has kept every other read from seeing so.
	dueLockedKeys [][]byte
}

func (s *Store) newReader() *reader {
	loader := s.engine.NewLoader(engine.ForRead)
	return &reader{loader: loader, finder: missFinder{store: s, loader: loader}, store: s}
}

// Read runs encoded gets, multi-gets and scans and overwrites outcome. now is the quorum clock in Unix
// milliseconds. It stops once the results are large, and returns the operations that remain.
// It is safe for concurrent use and may block on the disk.
func (s *Store) Read(operations []byte, now int64, outcome *Outcome) (remaining []byte, err error) {
	outcome.reset()
	if err := s.engine.BeginUse(); err != nil {
		return nil, err
	}
	defer s.engine.EndUse()
	r := s.readers.Get().(*reader)
	defer s.readers.Put(r)
	r.outcome = outcome
	r.now = now
	for err == nil && len(operations) > 0 && !r.isFull() {
		switch wire.GetOpcode(operations) {
		case wire.OpScan:
			operations, err = r.runScan(operations)
		case wire.OpMultiGet:
			operations, err = r.runMultiGet(operations)
		default:
			operations, err = r.runGets(operations)
		}
	}
	return operations, err
}

func (r *reader) isFull() bool { return len(r.outcome.Results) >= maxResultBytes }

// runGets runs some gets from the start of operations. All see the state at one log index.
func (r *reader) runGets(operations []byte) (remaining []byte, err error) {
	remaining, err = r.readCache(operations)
	unloaded, loadErr := r.loader.LoadSome(func(encoded []byte, record *engine.Record) {
		_, _ = r.operation.Decode(encoded) // readCache decoded it.
		r.answerGet(&r.operation, encoded, record)
	})
	if len(unloaded) > 0 {
		remaining = append(unloaded, remaining...)
	}
	return remaining, errors.Join(err, loadErr)
}

// readCache answers the gets that hit the cache, and passes the others to the loader.
func (r *reader) readCache(operations []byte) (remaining []byte, err error) {
	s := r.store
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	r.loader.Begin()
	if err := s.engine.Err(); err != nil {
		return nil, err
	}
	r.logTime = s.state.logTime
	r.removalSequence = s.removals.sequence // Its writers hold the mutex too.
	r.writePosition = wire.WritePosition{}
	r.ownership = s.state.ownership
	r.dueLockedKeys = nil
	hasIntents := s.state.transactions.HasIntents()
	for count := 0; count < maxGetsPerLock && len(operations) > 0; count += prefetchCount {
		gets, err := r.prefetched.decode(operations, &r.loader.Reader)
		if err != nil {
			return nil, err
		}
		for index := range gets {
			get := &gets[index]
			if get.ReturnsPosition && r.writePosition.Log == 0 {
				r.writePosition = s.writes.getPosition()
			}
			switch {
			case get.Opcode == wire.OpScan || get.Opcode == wire.OpMultiGet || r.isFull():
				return operations, r.loader.EndLookUps()
			case get.Opcode != wire.OpGet:
				return nil, fmt.Errorf("opcode %d is not a read: %w", get.Opcode, wire.ErrInvalidOperation)
			case get.ListsWrites:
				r.listWrites(&get.Operation)
			case !r.ownership.Find(get.Key).IsAcquired():
				r.outcome.Unserved = append(r.outcome.Unserved, get.encoded...)
			case hasIntents && r.deferIfLocked(get):
			case r.loader.LookUp(get.dataKey, get.encoded, &r.record):
				r.answerGet(&get.Operation, get.encoded, &r.record)
			}
			operations = operations[len(get.encoded):]
		}
	}
	return operations, r.loader.EndLookUps()
}

func (r *reader) answerGet(get *wire.Operation, encoded []byte, record *engine.Record) {
	if !record.Present && !r.ownership.Find(get.Key).CanServe(get.Key) {
		r.outcome.Unserved = append(r.outcome.Unserved, encoded...)
		return
	}
	result := wire.Result{Sequence: get.Sequence, Status: wire.StatusOK}
	if get.Flags.Has(wire.FlagLockHolder) && (!record.IsExpired(r.logTime) || r.isDueAndLocked(get.Key)) {
		semantics.DescribeRecord(&result, record, get.Flags)
	} else if !record.IsExpired(r.logTime) {
		if record.IsExpired(r.now) {
			r.outcome.Deferred = append(r.outcome.Deferred, encoded...)
			return
		}
		semantics.DescribeRecord(&result, record, get.Flags)
	}
	if size := len(result.Value); get.Limit != 0 && size > int(get.Limit) {
		result.Status = wire.StatusValueTooLarge
		result.Value = binary.AppendUvarint(nil, uint64(size))
	} else if get.ReturnsPosition {
		r.value = append(r.writePosition.Append(r.value[:0]), result.Value...)
		result.Value = r.value
	} else if !result.Found && get.Flags.Has(wire.FlagReturnAbsence) {
		removals := &r.store.removals
		origin := removals.getOrigin()
		absence := wire.Absence{
			Sequence: origin + r.removalSequence, LastRemoval: origin + removals.findLastRemoval(get.Key), Time: r.logTime,
		}
		if record.Present {
			absence.ExpiredRevision = record.Revision
		}
		result.Value = absence.Append(nil)
	}
	r.outcome.Results = result.Append(r.outcome.Results)
}

package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
)

const (
	// maxResultBytes is the size at which results are handed to the caller. The last result may
	// exceed it by a value, or by a scan page.
	maxResultBytes = 256 << 10
	// maxScanBytes bounds the records that one scan examines, including deleted and expired ones.
	maxScanBytes = 512 << 10
	// maxGetsPerLock bounds the time for which a read delays the log.
	maxGetsPerLock = 512
)

// errShortEstimate reports that deleted or expired records left a page short at its estimated end.
var errShortEstimate = errors.New("scan reached its estimated end before its limit")

// reader is the reusable state of one call of Read.
type reader struct {
	loader
	outcome *Outcome
	// now is the caller's clock, and logTime the log time at which the operations run.
	now, logTime int64
	ownership    *ownership.State
	window       window
	operation    wire.Operation
	page         []byte
	// visitedCount is the records that the attempts of the current scan have passed.
	visitedCount int
}

// Read runs encoded gets and scans and overwrites outcome. now is the quorum clock in Unix
// milliseconds. It stops once the results are large, and returns the operations that remain.
// It is safe for concurrent use and may block on the disk.
func (s *Store) Read(operations []byte, now int64, outcome *Outcome) (remaining []byte, err error) {
	outcome.reset()
	if err := s.beginUse(); err != nil {
		return nil, err
	}
	defer s.endUse()
	r := s.readers.Get().(*reader)
	defer s.readers.Put(r)
	r.outcome, r.now = outcome, now
	for err == nil && len(operations) > 0 && !r.isFull() {
		if wire.Opcode(operations[0]) == wire.OpScan {
			operations, err = r.runScan(operations)
		} else {
			operations, err = r.runGets(operations)
		}
	}
	return operations, s.checkCorruption(err)
}

func (r *reader) isFull() bool { return len(r.outcome.Results) >= maxResultBytes }

// runGets runs some gets from the start of operations. All see the state at one log index.
func (r *reader) runGets(operations []byte) (remaining []byte, err error) {
	remaining, err = r.readCache(operations)
	unloaded, loadErr := r.loadMisses(func(encoded []byte, record *cache.Record) {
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
	r.begin()
	if err := s.failure.Load(); err != nil {
		return nil, *err
	}
	r.logTime, r.ownership = s.state.logTime, s.state.ownership
	for count := 0; count < maxGetsPerLock && len(operations) > 0; count += windowSize {
		gets, err := r.window.decode(operations, s.cache)
		if err != nil {
			return nil, err
		}
		for index := range gets {
			get := &gets[index]
			switch {
			case get.Opcode == wire.OpScan || r.isFull():
				return operations, r.openDisk()
			case get.Opcode != wire.OpGet:
				return nil, fmt.Errorf("opcode %d is not a read: %w", get.Opcode, wire.ErrInvalidOperation)
			case !r.ownership.Find(get.Key).IsAcquired():
				r.outcome.Unserved = append(r.outcome.Unserved, get.encoded...)
			case r.lookUp(get):
				r.answerGet(&get.Operation, get.encoded, &r.record)
			}
			operations = operations[len(get.encoded):]
		}
	}
	return operations, r.openDisk()
}

func (r *reader) answerGet(get *wire.Operation, encoded []byte, record *cache.Record) {
	if !record.Present && !r.ownership.Find(get.Key).CanServe(get.Key) {
		r.outcome.Unserved = append(r.outcome.Unserved, encoded...)
		return
	}
	result := wire.Result{Sequence: get.Sequence, Status: wire.StatusOK}
	if !isExpired(record, r.logTime) {
		if isExpired(record, r.now) {
			r.outcome.Deferred = append(r.outcome.Deferred, encoded...)
			return
		}
		describeRecord(&result, record, get.Flags)
	}
	if size := len(result.Value); get.Limit != 0 && size > int(get.Limit) {
		result.Status = wire.StatusValueTooLarge
		result.Value = binary.AppendUvarint(nil, uint64(size))
	}
	r.outcome.Results = result.Append(r.outcome.Results)
}

// runScan runs the first operation of operations, which is a scan.
func (r *reader) runScan(operations []byte) (remaining []byte, err error) {
	size, err := r.operation.Decode(operations)
	if err != nil {
		return nil, err
	}
	r.visitedCount = 0
	err = r.attemptScan(operations[:size], true)
	if errors.Is(err, errShortEstimate) {
		err = r.attemptScan(operations[:size], false)
	}
	return operations[size:], err
}

// attemptScan answers r.operation from one view. If usesEstimate, it may return errShortEstimate instead.
func (r *reader) attemptScan(encoded []byte, usesEstimate bool) (err error) {
	s, operation := r.store, &r.operation
	view := s.getView()
	defer s.releaseView(view)
	view.usesEstimate = usesEstimate
	view.countsDeletions = true
	requested := keyspace.Span{Start: operation.Key, End: operation.Value}
	s.mutex.RLock()
	r.logTime = s.state.logTime
	served, canServe := s.state.ownership.Find(requested.Start).LimitScan(requested)
	if canServe {
		err = view.capture(s, getDataSpan(served), int(operation.Limit), maxScanBytes)
	}
	s.mutex.RUnlock()
	if !canServe {
		r.outcome.Unserved = append(r.outcome.Unserved, encoded...)
	} else if err == nil {
		var servedEnd []byte
		if !served.Equal(requested) {
			servedEnd = served.End
		}
		err = r.answerScan(encoded, view, servedEnd)
	}
	return err
}

// answerScan encodes a page of view. servedEnd is where the scan continues after the view's span.
func (r *reader) answerScan(encoded []byte, view *view, servedEnd []byte) error {
	page := wire.ScanPage{ResumeKey: servedEnd, Records: view.buffer[:0]}
	remainingCount, isDeferred := r.operation.Limit, false
	resumeKey, err := view.visitRecords(func(key []byte, record *cache.Record) bool {
		if isExpired(record, r.logTime) {
			return true
		}
		isDeferred = isExpired(record, r.now)
		found := wire.Record{Key: getUserKey(key), Revision: record.Revision, ExpiresAt: record.ExpiresAt}
		if r.operation.Flags&wire.FlagOmitValues == 0 {
			found.Value = record.Value
		}
		page.Records = found.Append(page.Records)
		remainingCount--
		return remainingCount > 0 && !isDeferred
	})
	view.buffer = page.Records
	r.visitedCount += view.work.visitedCount
	r.store.reclaimer.scanWaste.addScan(view.span.Start, view.work.tableCount, view.work.storedDeadCount)
	if err != nil {
		return err
	}
	if isDeferred {
		r.outcome.Deferred = append(r.outcome.Deferred, encoded...)
		return nil
	}
	if remainingCount > 0 && view.isAtEstimate(resumeKey) {
		return errShortEstimate
	}
	if resumeKey != nil {
		page.ResumeKey = getUserKey(resumeKey)
	}
	r.outcome.Scans = append(r.outcome.Scans, ScanWork{Sequence: r.operation.Sequence, VisitedCount: r.visitedCount})
	r.page = page.Append(r.page[:0])
	r.outcome.Results = (&wire.Result{Sequence: r.operation.Sequence, Status: wire.StatusOK, Value: r.page}).Append(r.outcome.Results)
	return nil
}

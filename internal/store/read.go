package store

import (
	"errors"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/store/cache"
	"github.com/hollowbrook/hollowbrook/internal/wire"
)

const (
	// maxResultBytes is the size at which results are handed to the caller. The last result may
	// exceed it by a value, or by a scan page.
	maxResultBytes = 256 << 10
	// maxScanBytes bounds the records that one scan examines.
	maxScanBytes = 512 << 10
	// maxGetsPerLock bounds the time for which a read delays the log.
	maxGetsPerLock = 512
)

// reader is the reusable state of one call of Read.
type reader struct {
	store     *Store
	outcome   *Outcome
	now       int64
	operation wire.Operation
	record    cache.Record
	key       []byte
	page      []byte

	// These describe the store at the moment when the gets looked at the cache.
	logTime       int64
	cache         *cache.Cache
	evictionCount uint64
	disk          diskReader

	misses []byte // Encoded gets.
	// fills is the records that were not in the cache's active segment.
	fills recordBuffer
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
	r.misses = r.misses[:0]
	r.fills.reset()
	remaining, err = r.readCache(operations)
	misses := r.misses
	for err == nil && len(misses) > 0 && !r.isFull() && len(r.fills.bytes) < maxScanBytes {
		misses, err = r.readDisk(misses)
	}
	if err = errors.Join(err, r.disk.close()); err != nil {
		return nil, err
	}
	if len(r.fills.records) > 0 {
		r.fillCache()
	}
	if len(misses) > 0 {
		remaining = slices.Concat(misses, remaining)
	}
	return remaining, nil
}

// readCache answers the gets that hit the cache, and opens r.disk for the others.
func (r *reader) readCache(operations []byte) (remaining []byte, err error) {
	s, operation := r.store, &r.operation
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if err := s.failure.Load(); err != nil {
		return nil, *err
	}
	r.logTime, r.cache, r.evictionCount = s.state.logTime, s.cache, s.cache.EvictionCount()
	for count := 0; count < maxGetsPerLock && len(operations) > 0 && !r.isFull(); count++ {
		size, err := operation.Decode(operations)
		if err != nil {
			return nil, err
		}
		if operation.Opcode == wire.OpScan {
			break
		}
		if operation.Opcode != wire.OpGet {
			return nil, errors.New("a write was passed to Store.Read")
		}
		encoded := operations[:size]
		operations = operations[size:]
		if !s.state.ownership.Find(operation.Key).CanServe(operation.Key) {
			r.outcome.Unserved = append(r.outcome.Unserved, encoded...)
			continue
		}
		r.key = appendDataKey(r.key[:0], operation.Key)
		source := s.cache.Get(r.key, &r.record)
		if source == cache.Miss {
			r.misses = append(r.misses, encoded...)
			continue
		}
		if source == cache.OlderSegment {
			r.fills.add(r.key, &cache.Record{}) // fillCache copies the record within the cache.
		}
		r.answerGet(encoded)
	}
	if len(r.misses) > 0 {
		r.disk, err = s.database.newReader(allStorageKeys)
	}
	return operations, err
}

// readDisk answers the first get of misses.
func (r *reader) readDisk(misses []byte) (remaining []byte, err error) {
	size, _ := r.operation.Decode(misses) // readCache decoded it.
	r.key = appendDataKey(r.key[:0], r.operation.Key)
	if err := r.disk.getRecord(r.key, &r.record); err != nil {
		return nil, err
	}
	r.fills.add(r.key, &r.record)
	r.answerGet(misses[:size])
	return misses[size:], nil
}

func (r *reader) answerGet(encoded []byte) {
	if isExpired(&r.record, r.logTime) {
		r.record = cache.Record{}
	} else if isExpired(&r.record, r.now) {
		r.outcome.Deferred = append(r.outcome.Deferred, encoded...)
		return
	}
	result := wire.Result{Sequence: r.operation.Sequence, Status: wire.StatusOK}
	describeRecord(&result, &r.record, r.operation.Flags)
	r.outcome.Results = result.Append(r.outcome.Results)
}

// fillCache puts r.fills into the active segment. Without an eviction since readCache, a key that
// misses also missed then, and has not been written in between.
func (r *reader) fillCache() {
	s := r.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cache != r.cache || s.cache.EvictionCount() != r.evictionCount {
		return
	}
	for index := 0; index < len(r.fills.records) && s.cache.ActiveSize() < s.segmentLimit; index++ {
		fill := &r.fills.records[index]
		switch s.cache.Get(fill.key, &r.record) {
		case cache.Miss:
			s.cache.Fill(fill.key, &fill.Record)
		case cache.OlderSegment:
			s.cache.Fill(fill.key, &r.record)
		}
	}
	s.maintainCache()
}

// runScan runs the first operation of operations, which is a scan.
func (r *reader) runScan(operations []byte) (remaining []byte, err error) {
	s, operation := r.store, &r.operation
	size, err := operation.Decode(operations)
	if err != nil {
		return nil, err
	}
	view := s.getView()
	defer s.releaseView(view)
	requested := keyspace.Span{Start: operation.Key, End: operation.Value}
	s.mutex.RLock()
	r.logTime = s.state.logTime
	served, canServe := s.state.ownership.Find(requested.Start).LimitScan(requested)
	if canServe {
		err = view.capture(s, getDataSpan(served), int(operation.Limit), maxScanBytes)
	}
	s.mutex.RUnlock()
	if !canServe {
		r.outcome.Unserved = append(r.outcome.Unserved, operations[:size]...)
	} else if err == nil {
		var servedEnd []byte
		if !served.Equal(requested) {
			servedEnd = served.End
		}
		err = r.answerScan(operations[:size], view, servedEnd)
	}
	return operations[size:], err
}

// answerScan encodes a page of view. servedEnd is where the scan continues after the view's span.
func (r *reader) answerScan(encoded []byte, view *view, servedEnd []byte) error {
	page := wire.ScanPage{ResumeKey: servedEnd, Records: r.page[:0]}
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
	r.page = page.Records
	if err != nil {
		return err
	}
	if isDeferred {
		r.outcome.Deferred = append(r.outcome.Deferred, encoded...)
		return nil
	}
	if resumeKey != nil {
		page.ResumeKey = getUserKey(resumeKey)
	}
	r.key = page.Append(r.key[:0])
	r.outcome.Results = (&wire.Result{Sequence: r.operation.Sequence, Status: wire.StatusOK, Value: r.key}).Append(r.outcome.Results)
	return nil
}

package store

import (
	"bytes"
	"errors"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/scancache"
)

const (
	// maxScanBytes bounds the records that one scan examines, including deleted and expired ones.
	maxScanBytes = 512 << 10
	// scanFillBytes is what a scan reads for the scan cache at a gap. Most of a short scan's cost is its
	// seeks, so this fills a hot span several times sooner than the scans' own pages would.
	scanFillBytes = 64 << 10
	// maxScanFillCount is the gaps that one scan fills before it reads the store itself.
	maxScanFillCount = 2
)

// errShortEstimate reports that deleted or expired records left a page short at its estimated end.
var errShortEstimate = errors.New("scan reached its estimated end before its limit")

// runScan runs the first operation of operations, which is a scan.
func (r *reader) runScan(operations []byte) (remaining []byte, err error) {
	size, err := r.operation.Decode(operations)
	if err != nil {
		return nil, err
	}
	encoded := operations[:size]
	remaining = operations[size:]
	r.visitedCount = 0
	for fillCount := 0; ; fillCount++ {
		isAnswered, gap := r.attemptCachedScan(encoded)
		if isAnswered {
			return remaining, nil
		}
		if gap == nil || fillCount == maxScanFillCount {
			break
		}
		if err := r.fillScanCache(*gap); err != nil {
			return nil, err
		}
	}
	err = r.attemptScan(encoded, true)
	if errors.Is(err, errShortEstimate) {
		err = r.attemptScan(encoded, false)
	}
	return remaining, err
}

// limitScan returns the part of r.operation's span that the group serves, and where the scan continues after
// it. The caller holds the mutex.
func (r *reader) limitScan() (served keyspace.Span, servedEnd []byte, canServe bool) {
	requested := keyspace.Span{Start: r.operation.Key, End: r.operation.Value}
	served, canServe = r.store.state.ownership.Find(requested.Start).LimitScan(requested)
	r.scanBlocker = nil
	if canServe {
		served, canServe = r.endAtLock(served)
	}
	if !served.Equal(requested) {
		servedEnd = served.End
	}
	return served, servedEnd, canServe
}

// attemptCachedScan answers r.operation from the scan cache. Otherwise gap, if it is not nil, is worth caching.
func (r *reader) attemptCachedScan(encoded []byte) (isAnswered bool, gap *keyspace.Span) {
	s := r.store
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	served, servedEnd, canServe := r.limitScan()
	if !canServe || s.engine.Err() != nil {
		return false, nil
	}
	result := &r.cachedScan
	defer result.Reset()
	s.scans.Scan(&scancache.Request{
		Span: served, Limit: int(r.operation.Limit), MaxBytes: maxScanBytes, LogTime: s.state.logTime, Now: r.now,
		OmitsValues: r.operation.Flags&wire.FlagOmitValues != 0,
	}, result)
	switch {
	case result.Status == scancache.Complete:
		r.visitedCount += result.VisitedCount
		r.appendPage(result.ResumeKey, servedEnd, result.RecordParts...)
	case result.Status == scancache.Due:
		r.outcome.Deferred = append(r.outcome.Deferred, encoded...)
	case s.scans.CanAdd():
		return false, &keyspace.Span{Start: bytes.Clone(result.Gap.Start), End: bytes.Clone(result.Gap.End)}
	default:
		return false, nil
	}
	return true, nil
}

// scanFill is the start of a span as it was at one log index, on its way to the scan cache.
type scanFill struct {
	span    keyspace.Span
	records []byte
	origin  fillOrigin
	index   uint64
}

// fillOrigin stays equal while the engine remembers every later change of a span that the group serves.
type fillOrigin struct {
	epoch     engine.Epoch
	ownership *ownership.State
}

// getFillOrigin is called with the mutex held.
func (s *Store) getFillOrigin() fillOrigin { return fillOrigin{s.engine.GetEpoch(), s.state.ownership} }

// openScanView captures the start of span, of user keys, and sets r.logTime. The caller holds the mutex.
func (r *reader) openScanView(span keyspace.Span, maxCount, maxBytes int, usesEstimate bool) (*engine.View, error) {
	r.logTime = r.store.state.logTime
	return r.store.engine.OpenView(engine.ViewOptions{
		Span:         layout.Data.MapSpan(span),
		MaxCount:     maxCount,
		MaxBytes:     maxBytes,
		LogTime:      r.logTime,
		UsesEstimate: usesEstimate,
		IsScan:       true,
	})
}

// fillScanCache adds the start of gap to the scan cache.
func (r *reader) fillScanCache(gap keyspace.Span) error {
	fill, err := r.readScanFill(gap)
	if fill != nil {
		r.store.addScanFill(fill)
	}
	return err
}

// readScanFill returns nil if the group does not serve the start of gap.
func (r *reader) readScanFill(gap keyspace.Span) (fill *scanFill, err error) {
	s := r.store
	var view *engine.View
	s.mutex.RLock()
	fill = &scanFill{records: r.records[:0], origin: s.getFillOrigin(), index: s.state.position.Index}
	served, canServe := s.state.ownership.Find(gap.Start).LimitScan(gap)
	if canServe {
		view, err = r.openScanView(served, scanFillBytes, scanFillBytes, true)
	}
	s.mutex.RUnlock()
	defer view.Close()
	if !canServe || err != nil {
		return nil, err
	}
	resumeKey, err := view.VisitRecords(func(key []byte, record *engine.Record) bool {
		if !record.IsExpired(r.logTime) {
			fill.records = appendExportedRecord(fill.records, layout.GetUserKey(key), record)
		}
		return true
	})
	r.records = fill.records
	r.visitedCount += view.CountVisited()
	if resumeKey != nil {
		served.End = layout.GetUserKey(resumeKey)
	}
	if err != nil || resumeKey != nil && bytes.Compare(served.End, served.Start) <= 0 {
		return nil, err
	}
	fill.span = keyspace.Span{Start: gap.Start, End: bytes.Clone(served.End)}
	return fill, nil
}

// addScanFill caches fill, with the changes of the entries that were applied while it was read.
func (s *Store) addScanFill(fill *scanFill) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.getFillOrigin() != fill.origin {
		return
	}
	s.scans.Add(fill.span, fill.records)
	if s.state.position.Index == fill.index {
		return
	}
	s.engine.VisitChanges(layout.Data.MapSpan(fill.span), func(key []byte, record *engine.Record) {
		s.updateScanCache(layout.GetUserKey(key), record)
	})
}

// updateScanCache must follow each change of a key that scans can reach. The caller holds the mutex.
func (s *Store) updateScanCache(key []byte, record *engine.Record) {
	var changed *wire.Record
	if record.Present {
		changed = &wire.Record{
			Key: key, Type: record.Type, Value: record.Value, Revision: record.Revision, ExpiresAt: record.ExpiresAt,
		}
	}
	s.scans.Put(key, changed, s.state.logTime)
}

// attemptScan answers r.operation from one view. If usesEstimate, it may return errShortEstimate instead.
func (r *reader) attemptScan(encoded []byte, usesEstimate bool) (err error) {
	s := r.store
	var view *engine.View
	s.mutex.RLock()
	served, servedEnd, canServe := r.limitScan()
	if canServe {
		view, err = r.openScanView(served, int(r.operation.Limit), maxScanBytes, usesEstimate)
	}
	s.mutex.RUnlock()
	defer view.Close()
	switch {
	case r.scanBlocker != nil:
		r.outcome.Locked = append(r.outcome.Locked, LockedOperations{Key: r.scanBlocker.Key, Operations: encoded})
	case !canServe:
		r.outcome.Unserved = append(r.outcome.Unserved, encoded...)
	case err == nil:
		err = r.answerScan(encoded, view, servedEnd)
	}
	return err
}

// answerScan encodes a page of view. servedEnd is where the scan continues after the view's span.
func (r *reader) answerScan(encoded []byte, view *engine.View, servedEnd []byte) error {
	r.records = r.records[:0]
	remainingCount := r.operation.Limit
	isDeferred := false
	resumeKey, err := view.VisitRecords(func(key []byte, record *engine.Record) bool {
		if record.IsExpired(r.logTime) {
			return true
		}
		isDeferred = record.IsExpired(r.now)
		found := newExportedRecord(layout.GetUserKey(key), record)
		if r.operation.Flags.Has(wire.FlagOmitValues) {
			found.Value = nil
		}
		r.records = found.Append(r.records)
		remainingCount--
		return remainingCount > 0 && !isDeferred
	})
	r.visitedCount += view.CountVisited()
	switch {
	case err != nil:
		return err
	case isDeferred:
		r.outcome.Deferred = append(r.outcome.Deferred, encoded...)
	case remainingCount > 0 && view.IsAtEstimate(resumeKey):
		return errShortEstimate
	case resumeKey != nil:
		r.appendPage(layout.GetUserKey(resumeKey), servedEnd, r.records)
	default:
		r.appendPage(nil, servedEnd, r.records)
	}
	return nil
}

// appendPage answers r.operation with recordParts. The scan continues at resumeKey, or at servedEnd if that is nil.
func (r *reader) appendPage(resumeKey, servedEnd []byte, recordParts ...[]byte) {
	if resumeKey == nil {
		resumeKey = servedEnd
	}
	r.outcome.Results = wire.AppendScanResult(r.outcome.Results, r.operation.Sequence, resumeKey, recordParts...)
	r.outcome.Scans = append(r.outcome.Scans, ScanWork{Sequence: r.operation.Sequence, VisitedCount: r.visitedCount})
}

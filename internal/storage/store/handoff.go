package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// minBulkExportBytes is the size from which an export reads cold tables past the page cache.
const minBulkExportBytes = 1 << 20

// ErrNotReleased reports an export from a replica that has not applied the span's Release, or has
// deleted the span.
var ErrNotReleased = errors.New("span is not released on this replica")

// EncodeOwnershipCommand returns the log entry of command.
func EncodeOwnershipCommand(command *pb.OwnershipCommand) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(appendEntryHeader(nil, kindOwnership), command)
}

// releaseField is the only field of a [pb.OwnershipCommand] that is a Release.
var releaseField = (&pb.OwnershipCommand{}).ProtoReflect().Descriptor().Fields().ByName("release").Number()

// isReleaseEntry decodes only the start of entry, which may be a large import.
func isReleaseEntry(entry []byte) bool {
	if len(entry) == 0 {
		return false
	}
	_, kind, body, err := decodeEntryHeader(entry)
	field, _, _ := protowire.ConsumeTag(body)
	return err == nil && kind == kindOwnership && field == releaseField
}

// applyOwnership applies a transition and its effect on the data together, or neither.
func (a *applier) applyOwnership(body []byte, isProposer bool) error {
	var command pb.OwnershipCommand
	if err := proto.Unmarshal(body, &command); err != nil {
		return fmt.Errorf("decode ownership command: %w", err)
	}
	s := &a.store.state
	if s.settings.Enables(version.PlannedRecovery) && s.ownership.IsForced(a.term) {
		a.rejection = errForcedLog
		return nil
	}
	next, effect := s.ownership.Apply(&command)
	var releaseStamp wire.Stamp
	switch effect.Action {
	case ownership.ActionRelease:
		isFence := next != s.ownership
		if isFence && !s.settings.Enables(version.TransactionImports) && !s.transactions.CanMove(effect.Span) {
			a.rejection = errTooManyIntents
			break
		}
		if isFence && s.canExtendRecords() {
			a.rejection = s.idempotency.releaseSpan(effect.Span, s.logTime)
		}
	case ownership.ActionAcquire:
		var lacksResults bool
		lacksResults, releaseStamp, a.rejection = s.mergeReleaseRecord(effect.Data, effect.Span, a.version)
		if lacksResults {
			next = next.WithMissingResults(effect.Span)
		}
		a.writer.PrepareCopy(layout.Data.MapSpan(effect.Span))
	case ownership.ActionImportResults:
		a.rejection = s.sessions.MergeResults(effect.Data, effect.Span)
		s.sessions.Trim(s.logTime)
	case ownership.ActionImportTransactions:
		a.rejection = s.transactions.MergePart(effect.Data, effect.Span)
	case ownership.ActionDiscardTransactions: // The span has none unless its source has cluster version 3.
		s.transactions.DeleteSpan(effect.Span)
	case ownership.ActionImport:
		a.rejection = visitExport(effect.Data, func(*wire.Record) error { return nil })
		if a.rejection == nil {
			if err := errors.Join(a.copyTables(effect.Missing), a.importRecords(&effect)); err != nil {
				return err
			}
		}
	case ownership.ActionDelete:
		s.transactions.DeleteSpan(effect.Span)
		a.deleteSpan(effect.Span)
	}
	if a.rejection != nil {
		return nil //nolint:nilerr // A rejection is the entry's result, and no failure of the replica.
	}
	s.recordMove(&effect, next, releaseStamp)
	if isProposer && effect.Action == ownership.ActionRelease {
		released := s.transferableState
		released.releaseStamp = s.history.GetReleaseStamp(effect.Span)
		a.releaseRecord = released.encodeReleaseRecord(effect.Span)
	}
	s.ownership = next
	s.idempotency.updateMoves(next, &effect, s.logTime)
	return nil
}

// mergeReleaseRecord reports whether the record leaves out results or sessions. One of format
// version 1 has all results, and its floor applies to every key.
func (h *transferableState) mergeReleaseRecord(
	encoded []byte, span keyspace.Span, entryVersion byte,
) (lacksResults bool, releaseStamp wire.Stamp, err error) {
	source, encodedSessions, err := decodeReleaseRecord(encoded)
	if err != nil {
		return false, 0, err
	}
	if source.omittedCount > 0 && uint64(h.transactions.CountItems(span)) != source.omittedCount {
		return false, 0, fmt.Errorf("the release record omits %d intents and commit records, but %d are imported",
			source.omittedCount, h.transactions.CountItems(span))
	}
	switch {
	case source.sessions == nil:
		lacksResults, err = h.sessions.MergeSpan(encodedSessions, span)
	case entryVersion == 1:
		h.sessions.MergeVersion1(source.sessions)
	default:
		h.sessions.Merge(source.sessions)
	}
	if err != nil {
		return false, 0, fmt.Errorf("decode the sessions of a release record: %w", err)
	}
	h.advanceLogTime(source.logTime)
	source.advanceLogTime(h.logTime)
	h.revision = max(h.revision, source.revision)
	if source.settings != nil { // The span must not return to the rules of an earlier cluster version.
		h.updateSettings(source.settings, true)
	}
	if source.stamp != 0 {
		h.stamp = max(h.stamp, source.stamp+1)
	}
	if h.canExtendRecords() {
		source.prepareRecordsForTarget(*h.settings)
	}
	h.idempotency.merge(&source.idempotency, span)
	h.horizon.merge(&source.horizon)
	h.fences.Merge(&source.fences)
	switch {
	case source.transactions == nil:
	case source.omittedCount > 0:
		h.transactions.MergeWithoutItems(source.transactions, span, h.logTime)
	default:
		h.transactions.Merge(source.transactions, span, h.logTime)
	}
	h.trim()
	return lacksResults, source.releaseStamp, nil
}

// prepareRecordsForTarget applies the target's settings to the idempotency records of h, a release record.
func (h *transferableState) prepareRecordsForTarget(settings Settings) {
	if h.canExtendRecords() {
		h.idempotency.trim(h.logTime)
		h.updateSettings(&settings, true)
	}
}

// visitExport calls visit for each record of exported data: a version byte, then encoded
// [wire.Record] values with ascending storage keys.
func visitExport(data []byte, visit func(*wire.Record) error) error {
	rest, err := checkVersion(data, "exported data", exportVersion)
	var record wire.Record
	for err == nil && len(rest) > 0 {
		previousKey := record.Key
		size, decodeErr := record.Decode(rest)
		if decodeErr != nil || bytes.Compare(record.Key, previousKey) <= 0 || !isStorable(&record) {
			return fmt.Errorf("exported record at offset %d: %w", len(data)-len(rest), wire.ErrMalformed)
		}
		rest = rest[size:]
		err = visit(&record)
	}
	return err
}

func isStorable(record *wire.Record) bool {
	return layout.FindNamespace(record.Key).HoldsRecords() &&
		len(record.Key) <= layout.MaxKeySize && len(record.Value) <= layout.MaxValueSize && record.ExpiresAt >= 0
}

// importRecords stores the records of an import that are in its missing intervals. It skips keys that
// have a record, even an expired one: see [tombstone].
func (a *applier) importRecords(effect *ownership.Effect) error {
	probe, err := a.writer.NewProbe(effect.IsSparse)
	if err != nil {
		return err
	}
	w := importBuffer{applier: a, probe: probe}
	err = visitExport(effect.Data, func(imported *wire.Record) error {
		record := newStoredRecord(imported)
		isObsolete := !effect.IsSparse && a.store.state.getExpiryRule().hasExpired(imported.Key, &record)
		if isObsolete || !effect.Missing.Contains(layout.GetUserKey(imported.Key)) {
			return nil
		}
		if isRequestKey(imported.Key) {
			a.store.state.idempotency.noteRecord(imported.Key, imported.ExpiresAt, a.store.state.logTime)
		}
		w.keys[w.count] = engine.NewKey(imported.Key)
		w.records[w.count] = record
		w.count++
		if w.count < prefetchCount {
			return nil
		}
		return w.flush()
	})
	if err != nil {
		return err
	}
	return w.flush()
}

// importBuffer is consecutive records of one import, whose lookups wait for memory together: see [prefetchBuffer].
type importBuffer struct {
	*applier
	keys    [prefetchCount]engine.Key
	records [prefetchCount]engine.Record
	count   int
	probe   engine.Probe
}

// flush stores the records whose keys have none, and empties the buffer.
func (w *importBuffer) flush() error {
	keys := w.keys[:w.count]
	w.count = 0
	w.writer.Prefetch(keys)
	for index, key := range keys {
		hasRecord, err := w.probe.HasRecord(key)
		if err != nil {
			return err
		}
		if !hasRecord {
			w.mutate(key, &w.records[index], mutationCopy)
		}
	}
	return nil
}

// Chunk is an exported interval.
type Chunk struct {
	// Covered is a non-empty prefix of the requested interval, unless Cursor is set.
	Covered keyspace.Span
	// Cursor is set if Data holds only some of the attached records of the interval's first key.
	Cursor []byte
	Data   []byte
}

// Export reads about maxBytes from the start of interval, which the replica must have released at
// generation. cursor is that of the previous chunk, if it had one. Export is safe for concurrent
// use and may block on the disk.
func (s *Store) Export(
	generation keyspace.Generation, interval keyspace.Span, cursor []byte, maxBytes int,
) (Chunk, error) {
	if err := s.engine.BeginUse(); err != nil {
		return Chunk{}, err
	}
	defer s.engine.EndUse()
	chunk := Chunk{Covered: interval}
	keyRecordsEnd := 0
	for _, namespace := range layout.RecordNamespaces {
		storageSpan := namespace.MapSpan(chunk.Covered)
		isAttached := namespace.Contents == layout.AttachedRecords
		if isAttached {
			storageSpan = storageSpan.Intersect(keyspace.Span{Start: cursor})
		}
		data, resumeKey, err := s.exportRecords(generation, chunk.Covered, storageSpan, maxBytes)
		if err == nil && isAttached {
			data, err = s.renewRequestKeys(generation, interval, data)
		}
		if err != nil {
			return Chunk{}, err
		}
		if isAttached {
			chunk.Data = append(chunk.Data, data[1:]...)
		} else {
			chunk.Data = data
			keyRecordsEnd = len(data)
		}
		if resumeKey != nil {
			chunk.Covered.End = layout.GetUserKey(resumeKey) // The import ignores the records that now lie outside.
		}
		if isAttached && resumeKey != nil && bytes.Equal(chunk.Covered.End, interval.Start) {
			return Chunk{Cursor: resumeKey, Data: slices.Delete(chunk.Data, 1, keyRecordsEnd)}, nil
		}
	}
	return chunk, nil
}

// ExportResults returns about maxBytes of the results of the sessions that wrote to span, which the replica
// must have released at generation. The chunk's cursor is set unless they are the last ones.
func (s *Store) ExportResults(
	generation keyspace.Generation, span keyspace.Span, cursor []byte, maxBytes int,
) (Chunk, error) {
	return s.exportState(generation, span, func() (data, nextCursor []byte) {
		return s.state.sessions.AppendResults(nil, span, cursor, maxBytes)
	})
}

// exportState returns the chunk that encode produces from s.state, if the replica has released span at generation.
func (s *Store) exportState(
	generation keyspace.Generation, span keyspace.Span, encode func() (data, nextCursor []byte),
) (Chunk, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if err := s.checkReleased(generation, span); err != nil {
		return Chunk{}, err
	}
	chunk := Chunk{Covered: span}
	chunk.Data, chunk.Cursor = encode()
	return chunk, nil
}

// exportRecords encodes the first records of storageSpan, which belongs to interval. It includes
// expired records, because this replica's log time may be ahead of the target's.
func (s *Store) exportRecords(
	generation keyspace.Generation, interval, storageSpan keyspace.Span, maxBytes int,
) (data, resumeKey []byte, err error) {
	buffer := exportBufferPool.Get().(*[]byte)
	defer exportBufferPool.Put(buffer)
	*buffer = append((*buffer)[:0], exportVersion)
	resumeKey, err = s.visitReleased(generation, interval, storageSpan, maxBytes, func(key []byte, record *engine.Record) {
		*buffer = appendExportedRecord(*buffer, key, record)
	})
	return bytes.Clone(*buffer), resumeKey, err
}

// visitReleased is exportRecords without the encoding.
func (s *Store) visitReleased(
	generation keyspace.Generation, interval, storageSpan keyspace.Span, maxBytes int, visit func([]byte, *engine.Record),
) (resumeKey []byte, err error) {
	var view *engine.View
	hasKeyRecords := layout.FindNamespace(storageSpan.Start).Contents == layout.KeyRecords
	s.mutex.RLock()
	err = s.checkReleased(generation, interval)
	if err == nil {
		view, err = s.engine.OpenView(engine.ViewOptions{
			Span:     storageSpan,
			MaxCount: maxBytes,
			MaxBytes: maxBytes,
			LogTime:  s.state.logTime,
			IsBulk:   maxBytes > maxPieceBytes || hasKeyRecords && maxBytes >= minBulkExportBytes,
			// An estimated end lies within the span but need not be a stored key. Only a data key is valid as such.
			UsesEstimate: hasKeyRecords,
		})
	}
	s.mutex.RUnlock()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	resumeKey, err = view.VisitRecords(func(key []byte, record *engine.Record) bool {
		visit(key, record)
		return true
	})
	return bytes.Clone(resumeKey), err
}

var exportBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// checkReleased returns nil if the replica may export interval. The caller holds the mutex.
func (s *Store) checkReleased(generation keyspace.Generation, interval keyspace.Span) error {
	if err := s.engine.Err(); err != nil {
		return err
	}
	spanState := s.state.ownership.Find(interval.Start)
	if spanState.Phase != ownership.Released || spanState.Generation != generation || interval.IsEmpty() ||
		!spanState.Covers(interval) {
		return fmt.Errorf("export at generation %d: %w", generation, ErrNotReleased)
	}
	return nil
}

package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// ErrNotServed reports restored records of which one has a key that the group does not serve.
var ErrNotServed = errors.New("the group does not serve every key of the records")

// DescribePin returns the state at a marker, or [ErrNoPin]. It may block on the disk.
func (s *Store) DescribePin(id PinID) (*pb.PinDescription, error) {
	description := &pb.PinDescription{}
	err := s.engine.ReadPin(id, func(pin *engine.PinReader) error {
		pinned, err := readPinnedState(pin)
		if err != nil {
			return err
		}
		description.LogTimeMs = pinned.logTime
		description.Revision = pinned.revision
		description.RestoredAttemptTimeMs = pinned.horizon.restoredTime
		pinned.describeTransactions(description)
		pinned.idempotency.extendStalledMoves(pinned.logTime)
		for _, spanState := range pinned.ownership.SpanStates() {
			description.Spans = append(description.Spans, describeSpanState(spanState, pinned.idempotency.extensions)...)
		}
		return nil
	})
	return description, err
}

func describeSpanState(spanState *ownership.SpanState, x extensions) (spans []*pb.PinnedSpan) {
	addSpan := func(span keyspace.Span, state pb.PinnedSpan_State, origin *pb.Route) {
		route := spanState.Route
		route.Span = span
		pinned := &pb.PinnedSpan{Route: pb.NewRoute(route), State: state, Origin: origin}
		if origin != nil {
			pinned.IdempotencyExtensions = x.selectSpan(span).append(nil)
		}
		spans = append(spans, pinned)
	}
	completeState := pb.PinnedSpan_COMPLETE
	partialState := pb.PinnedSpan_PARTIAL
	switch spanState.Phase {
	case ownership.Absent:
		return nil
	case ownership.Prepared:
		completeState = pb.PinnedSpan_PREPARED
	case ownership.Released:
		completeState = pb.PinnedSpan_RELEASED
		partialState = pb.PinnedSpan_RELEASED
	}
	if !spanState.HasOrigin() {
		addSpan(spanState.Span, completeState, nil)
		return spans
	}
	for _, interval := range spanState.Imported {
		addSpan(interval, completeState, nil)
	}
	for _, gap := range spanState.Imported.FindGaps(spanState.Span) {
		addSpan(gap, partialState, pb.NewRoute(spanState.Origin))
	}
	return spans
}

// ReadPin returns about maxBytes of the records of span at a marker, or [ErrNoPin]. cursor is that of
// the previous page, or empty. ownerExtensions is [pb.ReadPinRequest.IdempotencyExtensions]. The page uses the memory
// of buffer, which may be nil. It may block on the disk.
func (s *Store) ReadPin(
	id PinID, section pb.Section, span keyspace.Span, cursor []byte, maxBytes int, ownerExtensions []byte,
	buffer []byte,
) (*pb.PinPage, error) {
	namespace := layout.FindSection(section)
	if namespace == nil {
		return nil, fmt.Errorf("section %d is unknown: %w", section, wire.ErrMalformed)
	}
	storageSpan := namespace.MapSpan(span).Intersect(keyspace.Span{Start: append([]byte{namespace.Prefix}, cursor...)})
	page := &pb.PinPage{}
	if storageSpan.IsEmpty() {
		return page, nil
	}
	decodedExtensions, err := decodeExtensions(ownerExtensions)
	if err != nil {
		return nil, err
	}
	err = s.engine.ReadPin(id, func(pin *engine.PinReader) error {
		pinned, err := getExtensionState(pin)
		if err != nil {
			return err
		}
		effective := pinned.idempotency.extensions
		if len(ownerExtensions) > 0 {
			effective = decodedExtensions
		}
		var value []byte
		resumeKey, err := pin.VisitRecords(storageSpan, func(key []byte, record *engine.Record) bool {
			if namespace.Contents == layout.AttachedRecords {
				suffix := key[layout.FindUserKeyEnd(key):]
				value = wire.AppendBytes(value[:0], suffix)
				if endTime := effective.getEndTime(key, record.ExpiresAt); endTime > record.ExpiresAt {
					// A backup has no extensions, so the record moves to the first bucket that outlives it.
					width := getBucketWidth(pinned.settings.IdempotencyRetention)
					record.ExpiresAt = (endTime/width + 1) * width
					if !isRequestKey(key) {
						bucketKey(value).selectBucket(record.ExpiresAt)
					}
				}
				value = append(value, record.Value...)
				record.Value = value
			}
			if page.Records == nil {
				page.Records = slices.Grow(buffer[:0], maxBytes+maxBytes/32)
			}
			page.Records = appendExportedRecord(page.Records, layout.GetUserKey(key), record)
			return len(page.Records) < maxBytes
		})
		if resumeKey != nil {
			page.Cursor = resumeKey[1:]
		}
		return err
	})
	return page, err
}

// getExtensionState returns the idempotency directory and the settings of pin.
func getExtensionState(pin *engine.PinReader) (*transferableState, error) {
	if pin.Attachment == nil {
		pinned, err := readPinnedState(pin)
		if err != nil {
			return nil, err
		}
		pinned.idempotency.extendStalledMoves(pinned.logTime)
		pin.Attachment = &transferableState{idempotency: pinned.idempotency, settings: pinned.settings}
	}
	return pin.Attachment.(*transferableState), nil
}

func readPinnedState(pin *engine.PinReader) (state, error) {
	metadata, err := pin.ReadMetadata()
	if err != nil {
		return state{}, err
	}
	return decodeState(metadata)
}

// EncodeRestoreIdempotency returns a log entry that stores the idempotency records of [Store.ReadPin].
// Its [Completer] receives [ErrNotServed] or [wire.ErrMalformed] if it stored none.
func EncodeRestoreIdempotency(records []byte) []byte {
	return append(appendEntryHeader(nil, kindRestoreIdempotency), records...)
}

// EncodeFencedIdempotency is [EncodeRestoreIdempotency] for the run epoch of a restore. Unless epoch is 0, the entry
// needs cluster version 3, and is rejected with [wire.ErrFenced] once the group knows a later run.
func EncodeFencedIdempotency(records []byte, epoch uint64) []byte {
	if epoch == 0 {
		return EncodeRestoreIdempotency(records)
	}
	return append(binary.AppendUvarint(appendEntryHeader(nil, kindFencedIdempotency), epoch), records...)
}

func (a *applier) restoreFencedIdempotency(body []byte) error {
	reader := wire.NewReader(body)
	token := wire.FencingToken{Job: wire.RestoreJob, Epoch: reader.Uvarint()}
	if err := reader.Err(); err != nil {
		return err
	}
	if !a.store.state.fences.Admit(token) {
		a.rejection = wire.ErrFenced
		return nil
	}
	return a.restoreIdempotency(reader.Rest())
}

// visitIdempotencyRecords calls visit with the storage key and the stored form of each of records. The
// value of an exported record is the storage key after the user key, with its length, and the stored value.
func visitIdempotencyRecords(records []byte, visit func(storageKey []byte, stored *engine.Record) error) error {
	var storageKey []byte
	for record, err := range wire.DecodeRecords(records) {
		if err != nil {
			return err
		}
		reader := wire.NewReader(record.Value)
		suffix := reader.Bytes()
		storageKey = append(appendIdempotencyPrefix(storageKey[:0], record.Key), suffix...)
		stored := newStoredRecord(&record)
		stored.Value = reader.Rest()
		isTerminated := len(suffix) > 2 && suffix[0] == 0 && suffix[1] != layout.EscapedZero
		isValid := reader.Err() == nil && isTerminated && stored.ExpiresAt > 0
		if !isValid || !isStorable(&wire.Record{Key: storageKey, Value: stored.Value}) {
			return fmt.Errorf("idempotency record of a key of %d bytes: %w", len(record.Key), wire.ErrMalformed)
		}
		if err := visit(storageKey, &stored); err != nil {
			return err
		}
	}
	return nil
}

// shouldRestoreRecord reports whether restored replaces current, the live record under storageKey, which may be absent.
func (s *state) shouldRestoreRecord(storageKey []byte, restored, current *engine.Record) bool {
	if !current.Present {
		return !restored.IsExpired(s.logTime)
	}
	// A backup during a move can have a request key from two groups, of which only one has renewed it.
	if restored.ExpiresAt != current.ExpiresAt && s.settings.Enables(version.RecordRenewal) {
		return s.getExpiryRule().outlives(storageKey, restored, current)
	}
	return s.isPlaceholder(current) // An extension may keep it live beyond its stored expiry.
}

// restoreIdempotency stores all of records or none. A repeat has no effect.
func (a *applier) restoreIdempotency(records []byte) error {
	state := &a.store.state
	a.rejection = visitIdempotencyRecords(records, func(storageKey []byte, _ *engine.Record) error {
		if key := layout.GetUserKey(storageKey); !state.ownership.Find(key).CanServe(key) {
			return ErrNotServed
		}
		return nil
	})
	if a.rejection != nil {
		return nil //nolint:nilerr // The proposer receives the rejection, and the entry has no effect.
	}
	return visitIdempotencyRecords(records, func(storageKey []byte, stored *engine.Record) error {
		storageKey = a.postponeRestoredRecord(storageKey, stored)
		state.noteRestoredAttemptTime(stored)
		key := engine.NewKey(storageKey)
		_, err := a.loadRecord(key)
		if err == nil && state.shouldRestoreRecord(storageKey, stored, &a.current) {
			a.mutate(key, stored, mutationCopy)
			a.captureIdempotencyRecord(storageKey, stored)
			writeTime := state.logTime
			if state.settings.Enables(version.RestoredRecords) {
				writeTime = 0 // The entry of [EncodeRestoreBounds] has accounted for the original write.
				// Each pin rounds expiries by its own retention, so a request key may be the only record of its bucket.
				if state.settings.Enables(version.RecordRenewal) && !stored.IsExpired(state.logTime) {
					state.idempotency.addBucket(stored.ExpiresAt, writeTime)
				}
			}
			state.idempotency.noteRecord(storageKey, stored.ExpiresAt, writeTime)
		}
		return err
	})
}

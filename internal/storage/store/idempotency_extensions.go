package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// maxObservedStep is the longest step of log time, and the longest time between two steps of a move, that ages
// idempotency records. It exceeds the time between the entries of an idle leader. A longer step may be an outage, but
// also a reboot under clocks that are ahead. It is part of the log format.
const maxObservedStep = 15 * time.Second

// maxMovedExtensionBytes bounds the encoded extensions of a release record, which must fit into one log entry. It is
// part of the log format.
const maxMovedExtensionBytes = 4 << 20

// errTooManyExtensions rejects a release. The span stays with its source, where its extensions end in time.
var errTooManyExtensions = errors.New("the span cannot move until the idempotency records of its earlier moves expire")

// extendedBucket overrides the stored expiry of the records of one bucket.
type extendedBucket struct {
	expiresAt int64
	// endTime is the effective expiry, which is at least expiresAt.
	endTime int64
	// lastWriteTime includes the unobserved steps of log time and the stalls of moves since the write.
	lastWriteTime int64
}

// extension lists the buckets whose records in span are live, whatever their stored expiry.
//
// Invariant: a record that has expired never becomes live again. Only some replicas may have removed it, and its
// idempotency key may have a newer record. So a bucket is added only before its stored expiry, and the extensions of a
// span that moves replace those of the target.
type extension struct {
	span keyspace.Span
	// buckets is ordered by expiresAt.
	buckets []extendedBucket
	// moveTime is the log time of the last step of span's move, or 0 if it does not move. During a move, buckets end only
	// at such a step and only at the target, so the source supplies every record that is live at the target.
	moveTime int64
}

func (e *extension) findBucket(expiresAt int64) (index int, found bool) {
	return slices.BinarySearchFunc(e.buckets, expiresAt, func(b extendedBucket, expiresAt int64) int {
		return cmp.Compare(b.expiresAt, expiresAt)
	})
}

// extensions has disjoint spans in ascending order. It is immutable, because checkpoints and fetches read it without
// the mutex.
type extensions []extension

// getEndTime returns the effective expiry of the record under storageKey, or 0 if that is expiresAt, its stored expiry.
func (x extensions) getEndTime(storageKey []byte, expiresAt int64) int64 {
	if len(x) == 0 || storageKey[0] != layout.IdempotencyPrefix {
		return 0
	}
	key := layout.GetUserKey(storageKey)
	index := sort.Search(len(x), func(index int) bool { return bytes.Compare(x[index].span.Start, key) > 0 }) - 1
	if index >= 0 && x[index].span.Contains(key) {
		if bucketIndex, found := x[index].findBucket(expiresAt); found {
			return x[index].buckets[bucketIndex].endTime
		}
	}
	return 0
}

// selectSpan returns extensions that cover exactly span. Those for the gaps of x have no buckets.
func (x extensions) selectSpan(span keyspace.Span) (selected extensions) {
	for _, e := range x {
		e.span = e.span.Intersect(span)
		if e.span.IsEmpty() {
			continue
		}
		if !bytes.Equal(span.Start, e.span.Start) {
			selected = append(selected, extension{span: keyspace.Span{Start: span.Start, End: e.span.Start}})
		}
		selected = append(selected, e)
		if bytes.Equal(span.End, e.span.End) {
			return selected
		}
		span.Start = e.span.End
	}
	return append(selected, extension{span: span})
}

// replaceSpan returns x with replacement, a result of selectSpan, instead of its own extensions of that span.
func (x extensions) replaceSpan(replacement extensions) (result extensions) {
	if start := replacement[0].span.Start; len(start) > 0 {
		result = x.selectSpan(keyspace.Span{End: start})
	}
	result = append(result, replacement...)
	if end := replacement[len(replacement)-1].span.End; len(end) > 0 {
		result = append(result, x.selectSpan(keyspace.Span{Start: end})...)
	}
	return result
}

func (x extensions) append(buffer []byte) []byte {
	for _, e := range x {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, e.span.Start), e.span.End)
		buffer = binary.AppendUvarint(binary.AppendVarint(buffer, e.moveTime), uint64(len(e.buckets)))
		for _, b := range e.buckets {
			buffer = binary.AppendVarint(binary.AppendVarint(buffer, b.expiresAt), b.endTime)
			buffer = binary.AppendVarint(buffer, b.lastWriteTime)
		}
	}
	return buffer
}

// decodeExtensions returns extensions that do not alias encoded.
func decodeExtensions(encoded []byte) (decoded extensions, err error) {
	for reader := wire.NewReader(bytes.Clone(encoded)); len(reader.Rest()) > 0; {
		e := extension{span: keyspace.Span{Start: reader.Bytes(), End: reader.Bytes()}, moveTime: reader.Varint()}
		for count := reader.Uvarint(); count > 0 && reader.Err() == nil; count-- {
			e.buckets = append(e.buckets, extendedBucket{reader.Varint(), reader.Varint(), reader.Varint()})
		}
		if reader.Err() != nil {
			return nil, fmt.Errorf("extension %d is truncated: %w", len(decoded), wire.ErrMalformed)
		}
		decoded = append(decoded, e)
	}
	return decoded, nil
}

// expiryRule decides which records of any namespace have expired at one log index.
type expiryRule struct {
	logTime    int64
	extensions extensions
}

func (r expiryRule) hasExpired(storageKey []byte, record *engine.Record) bool {
	return record.IsExpired(r.logTime) && r.extensions.getEndTime(storageKey, record.ExpiresAt) == 0
}

// getEndTime returns the effective expiry of record, an idempotency record under storageKey.
func (r expiryRule) getEndTime(storageKey []byte, record *engine.Record) int64 {
	return max(record.ExpiresAt, r.extensions.getEndTime(storageKey, record.ExpiresAt))
}

func (h *transferableState) getExpiryRule() expiryRule {
	return expiryRule{logTime: h.logTime, extensions: h.idempotency.extensions}
}

func (h *transferableState) canExtendRecords() bool {
	return h.settings != nil && h.settings.Enables(version.IdempotencyExtensions)
}

// advanceLogTime raises the log time to now, unless it is higher.
func (h *transferableState) advanceLogTime(now int64) {
	if step := now - h.logTime; step > maxObservedStep.Milliseconds() && h.canExtendRecords() {
		h.idempotency.extendRecords(h.logTime, step)
		h.horizon.extendRecords(h.logTime, step)
	}
	h.logTime = max(h.logTime, now)
}

// setExtensions stores x without its empty extensions, and joins adjacent ones that are otherwise equal.
func (d *idempotencyDirectory) setExtensions(x extensions) {
	d.extensions = nil
	d.extendedExpiries = nil
	d.nextEndTime = 0
	for _, e := range x {
		if len(e.buckets) == 0 {
			continue
		}
		if count := len(d.extensions); count > 0 {
			last := &d.extensions[count-1]
			if bytes.Equal(last.span.End, e.span.Start) && last.moveTime == e.moveTime && slices.Equal(last.buckets, e.buckets) {
				last.span.End = e.span.End
				continue
			}
		}
		d.extensions = append(d.extensions, e)
		for _, b := range e.buckets {
			if index, found := slices.BinarySearch(d.extendedExpiries, b.expiresAt); !found {
				d.extendedExpiries = slices.Insert(d.extendedExpiries, index, b.expiresAt)
			}
			if e.moveTime == 0 && (d.nextEndTime == 0 || b.endTime < d.nextEndTime) {
				d.nextEndTime = b.endTime
			}
		}
	}
}

// updateExtensions calls update with a copy of each extension and each gap in span, and stores the results.
func (d *idempotencyDirectory) updateExtensions(span keyspace.Span, update func(*extension)) {
	selected := d.extensions.selectSpan(keyspace.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)})
	for index := range selected {
		selected[index].buckets = slices.Clone(selected[index].buckets)
		update(&selected[index])
	}
	d.setExtensions(d.extensions.replaceSpan(selected))
}

// addLiveBuckets adds to e the buckets whose stored expiry is after logTime.
func (d *idempotencyDirectory) addLiveBuckets(e *extension, logTime int64) {
	for index, expiresAt := range d.expiries {
		if expiresAt <= logTime {
			continue
		}
		bucketIndex, found := e.findBucket(expiresAt)
		if !found {
			e.buckets = slices.Insert(e.buckets, bucketIndex, extendedBucket{expiresAt: expiresAt, endTime: expiresAt})
		}
		e.buckets[bucketIndex].lastWriteTime = max(e.buckets[bucketIndex].lastWriteTime, d.lastWriteTimes[index])
	}
}

func (d *idempotencyDirectory) removeEndedBuckets(e *extension, logTime int64) {
	e.buckets = slices.DeleteFunc(e.buckets, func(b extendedBucket) bool {
		if b.endTime <= logTime {
			d.forgottenTime = max(d.forgottenTime, b.lastWriteTime)
		}
		return b.endTime <= logTime
	})
}

// extendRecords keeps a step of log time from logTime on from aging any record.
func (d *idempotencyDirectory) extendRecords(logTime, step int64) {
	addStep := func(time *int64) {
		if *time > 0 {
			*time += step
		}
	}
	addStep(&d.forgottenTime)
	d.updateExtensions(keyspace.Span{}, func(e *extension) {
		d.addLiveBuckets(e, logTime)
		addStep(&e.moveTime)
		for index := range e.buckets {
			addStep(&e.buckets[index].endTime)
			addStep(&e.buckets[index].lastWriteTime)
		}
	})
}

// beginMove keeps the records of span that are live at logTime until [idempotencyDirectory.updateMoves] ends them.
func (d *idempotencyDirectory) beginMove(span keyspace.Span, logTime int64) {
	d.updateExtensions(span, func(e *extension) {
		d.addLiveBuckets(e, logTime)
		e.moveTime = cmp.Or(e.moveTime, logTime)
	})
}

// releaseSpan is beginMove for the source of span. It has no effect if it returns errTooManyExtensions.
func (d *idempotencyDirectory) releaseSpan(span keyspace.Span, logTime int64) error {
	released := *d
	released.beginMove(span, logTime)
	if len(released.extensions.selectSpan(span).append(nil)) > maxMovedExtensionBytes {
		return errTooManyExtensions
	}
	*d = released
	return nil
}

// updateMoves ages the records of the spans whose moves have ended in owners, or have received a chunk by effect.
// After a deletion it removes the extensions that contain no stored key.
func (d *idempotencyDirectory) updateMoves(owners *ownership.State, effect *ownership.Effect, logTime int64) {
	isStored := func(state *ownership.SpanState) bool { return state.Phase != ownership.Absent }
	// The source of a superseded move answers some fetches and exports while its origin is down. Those are no steps.
	isChunk := effect.Action == ownership.ActionImport && !effect.IsSparse && !effect.HasUnconfirmedOrigin
	var updated extensions
	for _, whole := range d.extensions {
		if whole.moveTime == 0 {
			if effect.Action != ownership.ActionDelete || slices.ContainsFunc(owners.FindOverlapping(whole.span), isStored) {
				updated = append(updated, whole)
			}
			continue
		}
		for _, state := range owners.FindOverlapping(whole.span) {
			e := whole
			e.span = e.span.Intersect(state.Span)
			switch {
			case !isStored(state):
				continue
			case state.Phase == ownership.Owned:
				d.advanceMove(&e, logTime)
				d.endMove(&e)
			case state.Phase == ownership.Importing && isChunk && state.Overlaps(effect.Span):
				d.advanceMove(&e, logTime)
			}
			updated = append(updated, e)
		}
	}
	d.setExtensions(updated)
}

// advanceMove ages the records of e by the time since the last step of its move, unless that exceeds maxObservedStep.
func (d *idempotencyDirectory) advanceMove(e *extension, logTime int64) {
	e.addStall(logTime)
	d.removeEndedBuckets(e, logTime)
}

// extendStalledMoves adds the stalls until logTime, which no import has ended yet, to d, the directory of a pin.
func (d *idempotencyDirectory) extendStalledMoves(logTime int64) {
	d.updateExtensions(keyspace.Span{}, func(e *extension) {
		if e.moveTime != 0 {
			e.addStall(logTime)
		}
	})
}

// addStall advances e.moveTime to logTime, and extends the buckets by that step if it exceeds maxObservedStep.
func (e *extension) addStall(logTime int64) {
	e.buckets = slices.Clone(e.buckets)
	if step := logTime - e.moveTime; step > maxObservedStep.Milliseconds() {
		for index := range e.buckets {
			e.buckets[index].endTime += step
			if e.buckets[index].lastWriteTime > 0 {
				e.buckets[index].lastWriteTime += step
			}
		}
	}
	e.moveTime = logTime
}

// endMove removes the buckets of e that end at their stored expiry, so that a move without a stall leaves no extension.
func (d *idempotencyDirectory) endMove(e *extension) {
	e.moveTime = 0
	e.buckets = slices.DeleteFunc(e.buckets, func(b extendedBucket) bool {
		if b.endTime == b.expiresAt {
			d.addBucket(b.expiresAt, b.lastWriteTime)
		}
		return b.endTime == b.expiresAt
	})
}

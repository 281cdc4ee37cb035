package dedup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// maxSpanFloorCount bounds the floors of acquired spans. The lowest of more becomes the table's floor.
const maxSpanFloorCount = 64

// typicalSessionSize is the encoded size of a session with one page and no results.
const typicalSessionSize = 32

// deferredAge is the age from which a session is left out of a release record. Its client has started another by
// then, so only a late retry waits for it. It is part of the log format.
const deferredAge = timing.SessionLifetime + timing.SessionLifetime/4

// maxVisitedSessionCount bounds the time for which one [Table.AppendResults] keeps the log from applying.
const maxVisitedSessionCount = 16 << 10

// prefetchedSessionCount sessions have enough pages to keep a core's loads from memory in flight.
const prefetchedSessionCount = 16

// spanFloor is the floor of the group that a span came from, while it is above the table's.
type spanFloor struct {
	span  keyspace.Span
	floor int64
}

// getSpanFloor returns the latest start time that the table refuses for some key of span.
func (t *Table) getSpanFloor(span keyspace.Span) int64 {
	floor := t.floor
	for _, acquired := range t.spanFloors {
		if acquired.span.Overlaps(span) {
			floor = max(floor, acquired.floor)
		}
	}
	return floor
}

// AppendSpan appends what the next owner of span needs before it serves: whether [Table.AppendResults] has more, and
// a table with the floor, and the watermarks and bitmaps of the current sessions that may have written to span.
// Results can be a thousand times larger, and most sessions of a table are no longer in use.
func (t *Table) AppendSpan(buffer []byte, span keyspace.Span) []byte {
	floor := t.getSpanFloor(span)
	sessions, hasMore := t.byPrefix.listSessions(span, max(floor, t.trimTime-deferredAge.Milliseconds()))
	flagOffset := len(buffer)
	buffer = binary.AppendVarint(append(slices.Grow(buffer, len(sessions)*typicalSessionSize), 0), floor)
	var pages []*page
	for index, session := range sessions {
		if index%prefetchedSessionCount == 0 {
			prefetchPages(sessions[index:min(index+prefetchedSessionCount, len(sessions))])
		}
		pages = session.appendPagesOf(pages[:0], span)
		hasMore = hasMore || len(pages) > 0
		buffer = session.appendHeader(buffer, len(pages))
		for _, page := range pages {
			buffer = page.append(buffer, nil)
		}
	}
	if hasMore {
		buffer[flagOffset] = 1
	}
	return buffer
}

// prefetchPages makes the cache misses of the pages of sessions overlap. The result keeps the compiler from removing
// the loads.
//
//go:noinline
func prefetchPages(sessions []*Session) (sum uint8) {
	for _, session := range sessions {
		for _, page := range session.pages {
			sum += page.keyPrefix[0] + page.keyPrefixSize
		}
	}
	return sum
}

// appendPagesOf appends the pages that may have an operation on span.
func (s *Session) appendPagesOf(pages []*page, span keyspace.Span) []*page {
	for _, page := range s.pages {
		if mayOverlap(page.getKeyPrefix(), span) {
			pages = append(pages, page)
		}
	}
	return pages
}

// AppendResults appends about maxBytes of a table with all that this one knows of span. cursor is empty, or the
// nextCursor of the previous call on any replica. nextCursor is nil after the last part.
func (t *Table) AppendResults(
	buffer []byte, span keyspace.Span, cursor []byte, maxBytes int,
) (encoded, nextCursor []byte) {
	reader := wire.NewReader(cursor) // An empty cursor reads as zeros.
	first := Session{id: reader.SessionID()}
	firstPage := reader.Uvarint()
	floor := t.getSpanFloor(span) // It covers the sessions that have been forgotten since the release.
	buffer = binary.AppendVarint(buffer, floor)
	limit := len(buffer) + max(maxBytes, 1)
	visitedCount := 0
	var pages []*page
	// Prefixes differ between replicas, so the cursor follows the order of the IDs.
	t.byStartTime.Ascend(&first, func(session *Session) bool {
		visitedCount++
		if len(buffer) >= limit || visitedCount > maxVisitedSessionCount {
			nextCursor = binary.AppendUvarint(session.id.Append(nil), 0)
			return false
		}
		if session.id.StartTime <= floor || !session.isIndexed || !mayOverlap(session.keyPrefix, span) {
			return true
		}
		pages = session.appendPagesOf(pages[:0], span)
		if len(pages) == 0 {
			buffer = session.appendHeader(buffer, 0)
		}
		for _, page := range pages {
			if session.id == first.id && page.number < firstPage {
				continue
			}
			if len(buffer) >= limit {
				nextCursor = binary.AppendUvarint(session.id.Append(nil), page.number)
				return false
			}
			buffer = page.append(session.appendHeader(buffer, 1), page.results)
		}
		return true
	})
	return buffer, nextCursor
}

// MergeSpan adds encoded, a result of [Table.AppendSpan] for span, and reports whether [Table.MergeResults] must
// follow. After an error it has changed nothing.
func (t *Table) MergeSpan(encoded []byte, span keyspace.Span) (hasMore bool, err error) {
	if len(encoded) == 0 {
		return false, fmt.Errorf("the sessions of a moved span are empty: %w", wire.ErrMalformed)
	}
	return encoded[0] != 0, t.mergeSpanTable(encoded[1:], span)
}

// MergeResults adds encoded, a result of [Table.AppendResults] for span. Its results do not displace those of this
// table. After an error it has changed nothing.
func (t *Table) MergeResults(encoded []byte, span keyspace.Span) error {
	previousBytes := t.resultBytes
	err := t.mergeSpanTable(encoded, span)
	t.importedBytes = min(t.importedBytes+max(t.resultBytes-previousBytes, 0), t.limits.resultBytes)
	return err
}

// mergeSpanTable applies the floor of encoded to span alone, so the move does not end the sessions that use this
// table's other keys.
func (t *Table) mergeSpanTable(encoded []byte, span keyspace.Span) error {
	floor, err := visitTable(encoded, func(wire.SessionID, uint64, []page) {})
	if err != nil {
		return err
	}
	t.raiseSpanFloor(span, floor)
	t.mergeSessions(encoded, getSpanPrefix(span))
	return nil
}

// ForgetDeferredSessions refuses, for the keys of span, the sessions that a release record may have left out by
// logTime. It replaces the [Table.MergeResults] of a source that may have lost them.
func (t *Table) ForgetDeferredSessions(span keyspace.Span, logTime int64) {
	t.raiseSpanFloor(span, logTime-deferredAge.Milliseconds())
}

func (t *Table) raiseSpanFloor(span keyspace.Span, floor int64) {
	index := slices.IndexFunc(t.spanFloors, func(acquired spanFloor) bool { return acquired.span.Equal(span) })
	if index >= 0 {
		t.spanFloors[index].floor = max(t.spanFloors[index].floor, floor)
	} else if floor > t.floor {
		span = keyspace.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
		t.spanFloors = append(t.spanFloors, spanFloor{span: span, floor: floor})
	}
	if len(t.spanFloors) > maxSpanFloorCount {
		t.raiseFloor(slices.MinFunc(t.spanFloors, func(a, b spanFloor) int { return cmp.Compare(a.floor, b.floor) }).floor)
	}
}

// Merge adds everything that other remembers, and forgets everything that other has forgotten. Release
// records of format version 1 are merged in this way.
func (t *Table) Merge(other *Table) {
	t.raiseFloor(other.floor)
	t.mergeSessions(other.Append(nil), nil)
}

// MergeVersion1 is [Table.Merge] for a log entry of format version 1, which keeps other results.
func (t *Table) MergeVersion1(other *Table) {
	t.raiseFloor(other.floor)
	other.byStartTime.Scan(func(source *Session) bool {
		if source.id.StartTime <= t.floor {
			return true
		}
		session := t.getSession(source.id)
		t.byPrefix.addKey(session, nil)
		for _, sourcePage := range source.pages {
			target := session.getPage(sourcePage.number)
			t.copyResults(target, sourcePage, sourcePage.applied&^target.applied)
			target.addOperations(sourcePage.applied, nil)
		}
		watermark := max(session.watermark, source.watermark)
		session.watermark = 0 // The merged pages may be obsolete under the earlier watermark too.
		session.raiseWatermark(watermark)
		return true
	})
}

// mergeSessions adds a validated table whose sessions wrote keys with keyPrefix.
func (t *Table) mergeSessions(encoded, keyPrefix []byte) {
	_, _ = visitTable(encoded, func(id wire.SessionID, watermark uint64, pages []page) {
		if id.StartTime <= t.floor {
			return
		}
		session := t.getSession(id)
		t.byPrefix.addKey(session, keyPrefix)
		for index := range pages {
			session.mergePage(&pages[index], keyPrefix)
		}
		session.raiseWatermark(watermark)
	})
}

// MayBeDeferred reports whether a release record that the group has applied by logTime may have left the session
// out. Its operations on that span must then wait for the last [Table.MergeResults].
func (s *Session) MayBeDeferred(logTime int64) bool {
	return s.id.StartTime <= logTime-deferredAge.Milliseconds()
}

// IsForgotten reports whether the session is too old for the span that key was acquired with. Its
// operations on key must then be refused, as if [Table.Open] had refused the session.
func (s *Session) IsForgotten(key []byte) bool {
	return slices.ContainsFunc(s.table.spanFloors, func(acquired spanFloor) bool {
		return s.id.StartTime <= acquired.floor && acquired.span.Contains(key)
	})
}

// AppendMoveState appends what moves have added to the table and [Table.Append] omits.
func (t *Table) AppendMoveState(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(t.importedBytes))
	for _, acquired := range t.spanFloors {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, acquired.span.Start), acquired.span.End)
		buffer = binary.AppendVarint(buffer, acquired.floor)
	}
	return buffer
}

// DecodeMoveState reverses [Table.AppendMoveState]. The table does not alias encoded.
func (t *Table) DecodeMoveState(encoded []byte) error {
	reader := wire.NewReader(bytes.Clone(encoded))
	t.importedBytes = int(reader.Uint32())
	for len(reader.Rest()) > 0 {
		span := keyspace.Span{Start: reader.Bytes(), End: reader.Bytes()}
		t.spanFloors = append(t.spanFloors, spanFloor{span: span, floor: reader.Varint()})
	}
	return reader.Err()
}

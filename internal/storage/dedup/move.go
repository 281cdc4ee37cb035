package dedup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// maxSpanFloorCount bounds the floors of acquired spans. The lowest of more becomes the table's floor.
const maxSpanFloorCount = 64

// typicalSessionSize is the encoded size of a session with one page and no results.
const typicalSessionSize = 32

// spanFloor is the floor of the group that a span came from, while it is above the table's.
type spanFloor struct {
	span  keyspace.Span
	floor int64
}

// AppendSpan appends a table with what keeps the operations on span from applying again: its floor, and
// the watermarks and bitmaps of the sessions that may have written to it. Results can be a thousand times
// larger, and follow through [Table.AppendResults].
func (t *Table) AppendSpan(buffer []byte, span keyspace.Span) []byte {
	floor := t.floor
	for _, acquired := range t.spanFloors {
		if acquired.span.Overlaps(span) {
			floor = max(floor, acquired.floor)
		}
	}
	buffer = binary.AppendVarint(buffer, floor)
	sessions := t.byPrefix.listSessions(span)
	buffer = slices.Grow(buffer, len(sessions)*typicalSessionSize)
	for _, session := range sessions {
		if session.id.Birth <= floor {
			continue
		}
		buffer = session.appendHeader(buffer, len(session.pages))
		for _, page := range session.pages {
			buffer = page.append(buffer, nil)
		}
	}
	return buffer
}

// AppendResults appends about maxBytes of the results that [Table.AppendSpan] left out. cursor
// is empty, or the nextCursor of the previous call on any replica. nextCursor is nil after the last results.
func (t *Table) AppendResults(
	buffer []byte, span keyspace.Span, cursor []byte, maxBytes int,
) (encoded, nextCursor []byte) {
	reader := wire.NewReader(cursor) // An empty cursor reads as zeros.
	firstSession := reader.SessionID()
	firstPage := reader.Uvarint()
	buffer = binary.AppendVarint(buffer, 0)
	limit := len(buffer) + max(maxBytes, 1)
	sessions := t.byPrefix.listSessions(span)
	// Prefixes differ between replicas, so the cursor follows the order of the IDs.
	slices.SortFunc(sessions, func(a, b *Session) int { return a.id.Compare(b.id) })
	for _, session := range sessions {
		for _, page := range session.pages {
			isBeforeCursor := cmp.Or(session.id.Compare(firstSession), cmp.Compare(page.number, firstPage)) < 0
			if isBeforeCursor || len(page.results) == 0 {
				continue
			}
			if len(buffer) >= limit {
				return buffer, binary.AppendUvarint(session.id.Append(nil), page.number)
			}
			buffer = page.append(session.appendHeader(buffer, 1), page.results)
		}
	}
	return buffer, nil
}

// MergeSpan adds encoded, a result of [Table.AppendSpan] for span, and reports whether it lists an operation.
// Its floor applies to span alone, so the move does not end the sessions that use this table's other keys.
// After an error it has changed nothing.
func (t *Table) MergeSpan(encoded []byte, span keyspace.Span) (hasOperations bool, err error) {
	floor, pageCount, err := validateTable(encoded)
	if err != nil {
		return false, err
	}
	if floor > t.floor {
		span = keyspace.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
		t.spanFloors = append(t.spanFloors, spanFloor{span: span, floor: floor})
	}
	if len(t.spanFloors) > maxSpanFloorCount {
		t.raiseFloor(slices.MinFunc(t.spanFloors, func(a, b spanFloor) int { return cmp.Compare(a.floor, b.floor) }).floor)
	}
	t.mergeSessions(encoded, getSpanPrefix(span))
	return pageCount > 0, nil
}

// Merge adds everything that other remembers, and forgets everything that other has forgotten. Release
// records of format version 1 are merged in this way.
func (t *Table) Merge(other *Table) {
	t.raiseFloor(other.floor)
	t.mergeSessions(other.Append(nil), nil)
}

// mergeSessions adds a validated table whose sessions wrote keys with keyPrefix.
func (t *Table) mergeSessions(encoded, keyPrefix []byte) {
	_, _ = visitTable(encoded, func(id wire.SessionID, watermark uint64, pages []page) {
		if id.Birth <= t.floor {
			return
		}
		session := t.getSession(id)
		t.byPrefix.addKey(session, keyPrefix)
		for index := range pages {
			session.mergePage(&pages[index])
		}
		session.raiseWatermark(watermark)
	})
}

// MergeResults adds the results that encoded, from [Table.AppendResults], has for the operations that this
// table knows. They do not displace its own results. After an error it has changed nothing.
func (t *Table) MergeResults(encoded []byte) error {
	if _, _, err := validateTable(encoded); err != nil {
		return err
	}
	previousBytes := t.resultBytes
	_, err := visitTable(encoded, func(id wire.SessionID, _ uint64, pages []page) {
		for index := 0; index < len(pages) && t.sessions[id] != nil; index++ {
			t.sessions[id].mergeResults(&pages[index])
		}
	})
	t.importedBytes = min(t.importedBytes+t.resultBytes-previousBytes, t.limits.resultBytes)
	return err
}

func (s *Session) mergeResults(source *page) {
	index, found := s.findPage(source.number)
	if !found {
		return
	}
	target := s.pages[index]
	missing := target.applied
	target.visitResults(func(sequence uint64, _ []byte) bool {
		missing &^= getBit(sequence)
		return true
	})
	s.table.copyResults(target, source, missing)
}

// IsForgotten reports whether the session is too old for the span that key was acquired with. Its
// operations on key must then be refused, as if [Table.Open] had refused the session.
func (s *Session) IsForgotten(key []byte) bool {
	return slices.ContainsFunc(s.table.spanFloors, func(acquired spanFloor) bool {
		return s.id.Birth <= acquired.floor && acquired.span.Contains(key)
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

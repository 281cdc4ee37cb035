package dedup

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// maxSpanFloorCount bounds the floors of acquired spans. The lowest of more becomes the table's floor.
const maxSpanFloorCount = 64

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
	t.visitSessions(span, wire.SessionID{Birth: floor + 1}, func(session *Session) bool {
		buffer = session.appendHeader(buffer, len(session.pages))
		for _, page := range session.pages {
			buffer = page.append(buffer, nil)
		}
		return true
	})
	return buffer
}

// visitSessions calls visit for the sessions from first on that may have written to span, until it returns false.
func (t *Table) visitSessions(span keyspace.Span, first wire.SessionID, visit func(*Session) bool) {
	keys := newKeyRange(span)
	t.byBirth.Ascend(&Session{id: first}, func(session *Session) bool {
		return !session.keys.overlaps(keys) || visit(session)
	})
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
	t.visitSessions(span, firstSession, func(session *Session) bool {
		for _, page := range session.pages {
			if len(page.results) == 0 || session.id == firstSession && page.number < firstPage {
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

// MergeSpan adds other, a decoded result of [Table.AppendSpan] for span. Its floor applies to span alone,
// so the move does not end the sessions that use this table's other keys.
func (t *Table) MergeSpan(other *Table, span keyspace.Span) {
	if other.floor > t.floor {
		span = keyspace.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
		t.spanFloors = append(t.spanFloors, spanFloor{span: span, floor: other.floor})
	}
	if len(t.spanFloors) > maxSpanFloorCount {
		lowest := t.spanFloors[0].floor
		for _, acquired := range t.spanFloors {
			lowest = min(lowest, acquired.floor)
		}
		t.raiseFloor(lowest)
	}
	t.mergeSessions(other, newKeyRange(span))
}

// Merge adds everything that other remembers, and forgets everything that other has forgotten. Release
// records of format version 1 are merged in this way.
func (t *Table) Merge(other *Table) {
	t.raiseFloor(other.floor)
	t.mergeSessions(other, newKeyRange(keyspace.Span{}))
}

func (t *Table) mergeSessions(other *Table, keys keyRange) {
	other.byBirth.Scan(func(source *Session) bool {
		if source.id.Birth > t.floor {
			session := t.getSession(source.id)
			session.keys.add(keys)
			session.merge(source)
		}
		return true
	})
}

// MergeResults adds the results that encoded, from [Table.AppendResults], has for the operations that this
// table knows. They do not displace its own results. After an error it has changed nothing.
func (t *Table) MergeResults(encoded []byte) error {
	if err := visitEncodedPages(encoded, func(wire.SessionID, *page) {}); err != nil {
		return err
	}
	return visitEncodedPages(encoded, func(id wire.SessionID, source *page) {
		session := t.sessions[id]
		if session == nil {
			return
		}
		index, found := session.findPage(source.number)
		if !found {
			return
		}
		target := session.pages[index]
		missing := target.applied
		target.visitResults(func(sequence uint64, _ []byte) bool {
			missing &^= getBit(sequence)
			return true
		})
		previousBytes := t.resultBytes
		t.copyResults(target, source, missing)
		t.importedBytes = min(t.importedBytes+t.resultBytes-previousBytes, t.limits.resultBytes)
	})
}

// visitEncodedPages calls visit for each page of an encoded table. The page aliases encoded.
func visitEncodedPages(encoded []byte, visit func(wire.SessionID, *page)) error {
	reader := wire.NewReader(encoded)
	reader.Varint()
	var decoded page
	for len(reader.Rest()) > 0 {
		id := reader.SessionID()
		reader.Uvarint()
		for range reader.Uvarint() {
			if err := decoded.decode(&reader); err != nil {
				return fmt.Errorf("session %v: %w", id, err)
			}
			visit(id, &decoded)
		}
	}
	return reader.Err()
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

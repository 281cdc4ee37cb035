package dedup

import (
	"encoding/binary"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Append appends the encoded table to buffer. Equal tables have equal encodings. The enclosing
// format carries the version.
func (t *Table) Append(buffer []byte) []byte {
	if invariants.Enabled {
		t.checkInvariants()
	}
	buffer = binary.AppendVarint(buffer, t.floor)
	t.byStartTime.Scan(func(session *Session) bool {
		buffer = session.appendHeader(buffer, len(session.pages))
		for _, page := range session.pages {
			buffer = page.append(buffer, page.results)
		}
		return true
	})
	return buffer
}

func (s *Session) appendHeader(buffer []byte, pageCount int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(s.id.Append(buffer), s.watermark), uint64(pageCount))
}

// append appends the page with results in the place of its own.
func (p *page) append(buffer, results []byte) []byte {
	return wire.AppendBytes(binary.LittleEndian.AppendUint64(binary.AppendUvarint(buffer, p.number), p.applied), results)
}

// visitTable calls visit for each session of an encoded table. pages is valid only during the call.
func visitTable(
	encoded []byte, visit func(id wire.SessionID, watermark uint64, pages []page),
) (floor int64, err error) {
	reader := wire.NewReader(encoded)
	floor = reader.Varint()
	var pages []page
	for len(reader.Rest()) > 0 {
		id := reader.SessionID()
		watermark := reader.Uvarint()
		pages = pages[:0]
		for range reader.Uvarint() {
			decoded := page{number: reader.Uvarint(), applied: reader.Fixed64(), results: reader.Bytes()}
			isInOrder := len(pages) == 0 || pages[len(pages)-1].number < decoded.number
			if reader.Err() != nil || decoded.applied == 0 || !isInOrder {
				return 0, fmt.Errorf("page %d of session %v is truncated, empty or out of order: %w",
					decoded.number, id, wire.ErrMalformed)
			}
			pages = append(pages, decoded)
		}
		if reader.Err() != nil || id.StartTime <= floor {
			return 0, fmt.Errorf("session %v is truncated or not above floor %d: %w", id, floor, wire.ErrMalformed)
		}
		visit(id, watermark, pages)
	}
	return floor, reader.Err()
}

// Decode returns the table that [Table.Append] encoded. The table does not alias encoded.
func Decode(encoded []byte) (table *Table, err error) {
	table = NewTable()
	table.floor, err = visitTable(encoded, func(id wire.SessionID, watermark uint64, pages []page) {
		session := table.getSession(id)
		table.byPrefix.addKey(session, nil)
		session.watermark = watermark
		for _, decoded := range pages {
			page := session.getPage(decoded.number)
			page.applied = decoded.applied
			page.results = table.buffers.append(page.results, decoded.results)
			table.resultBytes += len(decoded.results)
		}
	})
	if err != nil {
		return nil, err
	}
	return table, nil
}

// AppendCounters appends a summary that is equal for equal tables. It takes constant time.
func (t *Table) AppendCounters(buffer []byte) []byte {
	for _, counter := range [...]int64{t.floor, int64(len(t.sessions)), int64(t.pageCount), int64(t.resultBytes)} {
		buffer = binary.AppendVarint(buffer, counter)
	}
	return buffer
}

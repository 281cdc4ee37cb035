package dedup

import (
	"encoding/binary"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Append appends the encoded table to buffer. Equal tables have equal encodings. The enclosing
// format carries the version.
func (t *Table) Append(buffer []byte) []byte {
	buffer = binary.AppendVarint(buffer, t.floor)
	t.byBirth.Scan(func(session *Session) bool {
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

// decode overwrites p with a page that aliases the reader's data.
func (p *page) decode(reader *wire.Reader) error {
	*p = page{number: reader.Uvarint(), applied: reader.Fixed64(), results: reader.Bytes()}
	if reader.Err() != nil || p.applied == 0 {
		return fmt.Errorf("page %d is truncated or empty: %w", p.number, wire.ErrMalformed)
	}
	return nil
}

// Decode returns the table that [Table.Append] encoded. The table does not alias encoded.
func Decode(encoded []byte) (*Table, error) {
	table, reader := NewTable(), wire.NewReader(encoded)
	table.floor = reader.Varint()
	for len(reader.Rest()) > 0 {
		id := reader.SessionID()
		if id.Birth <= table.floor || table.sessions[id] != nil {
			return nil, fmt.Errorf("session %v is repeated or not above floor %d: %w", id, table.floor, wire.ErrMalformed)
		}
		if err := table.getSession(id).decode(&reader); err != nil {
			return nil, fmt.Errorf("session %v: %w", id, err)
		}
	}
	return table, reader.Err()
}

func (s *Session) decode(reader *wire.Reader) error {
	s.keys.add(newKeyRange(keyspace.Span{}))
	s.watermark = reader.Uvarint()
	var decoded page
	for range reader.Uvarint() {
		if err := decoded.decode(reader); err != nil {
			return err
		}
		if index, _ := s.findPage(decoded.number); index != len(s.pages) {
			return fmt.Errorf("page %d is out of order: %w", decoded.number, wire.ErrMalformed)
		}
		page := s.getPage(decoded.number)
		page.applied = decoded.applied
		page.results = s.table.buffers.append(nil, decoded.results)
		s.table.resultBytes += len(decoded.results)
	}
	return reader.Err()
}

// AppendCounters appends a summary that is equal for equal tables. It takes constant time.
func (t *Table) AppendCounters(buffer []byte) []byte {
	for _, counter := range [...]int64{t.floor, int64(len(t.sessions)), int64(t.pageCount), int64(t.resultBytes)} {
		buffer = binary.AppendVarint(buffer, counter)
	}
	return buffer
}

package dedup

import (
	"encoding/binary"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Append appends the encoded table to buffer. Equal tables have equal encodings. The enclosing
// format carries the version.
func (t *Table) Append(buffer []byte) []byte {
	buffer = binary.AppendVarint(buffer, t.floor)
	t.byBirth.Scan(func(session *Session) bool {
		buffer = binary.AppendUvarint(session.id.Append(buffer), session.watermark)
		buffer = binary.AppendUvarint(buffer, uint64(len(session.pages)))
		for _, page := range session.pages {
			buffer = binary.LittleEndian.AppendUint64(binary.AppendUvarint(buffer, page.number), page.applied)
			buffer = wire.AppendBytes(buffer, page.results)
		}
		return true
	})
	return buffer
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
			return nil, err
		}
	}
	return table, reader.Err()
}

func (s *Session) decode(reader *wire.Reader) error {
	s.watermark = reader.Uvarint()
	for range reader.Uvarint() {
		number, applied, results := reader.Uvarint(), reader.Fixed64(), reader.Bytes()
		if index, _ := s.findPage(number); reader.Err() != nil || applied == 0 || index != len(s.pages) {
			return fmt.Errorf("page %d of session %v is truncated, empty or out of order: %w", number, s.id, wire.ErrMalformed)
		}
		page := s.getPage(number)
		page.applied, page.results = applied, append(page.results, results...)
		s.table.resultBytes += len(results)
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

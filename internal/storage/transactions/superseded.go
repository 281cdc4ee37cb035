package transactions

import (
	"encoding/binary"
	"iter"

	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func appendSupersededRecord(buffer []byte, record *semantics.Record) []byte {
	if !record.Present {
		return append(buffer, 0)
	}
	buffer = wire.AppendBytes(append(buffer, 1), record.Value)
	buffer = binary.AppendUvarint(buffer, wire.PackRevision(record.Revision, record.Type))
	return binary.AppendVarint(buffer, record.ExpiresAt)
}

// IterateSuperseded yields the records that precede [Intent.GetCommittedRecord] in the feeds of the key.
func (i *Intent) IterateSuperseded(commitTime int64) iter.Seq[semantics.Record] {
	return func(yield func(semantics.Record) bool) {
		for reader := wire.NewReader(i.superseded); len(reader.Rest()) > 0; {
			record := semantics.Record{Present: reader.Byte() != 0}
			if record.Present {
				record.Value = reader.Bytes()
				record.Revision, record.Type = wire.UnpackRevision(reader.Uvarint())
				record.ExpiresAt = wire.ResolveExpiry(reader.Varint(), commitTime)
			}
			if reader.Err() != nil || !yield(record) {
				return
			}
		}
	}
}

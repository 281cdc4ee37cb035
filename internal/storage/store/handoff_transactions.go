package store

import (
	"encoding/binary"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// OmitsTransactions reports whether Acquire with releaseRecord must follow the import of all results of
// [Store.ExportTransactions]. It is false for a malformed record, which Acquire rejects.
func OmitsTransactions(releaseRecord []byte) (isOmitted bool) {
	if version, body, err := splitVersion(releaseRecord, "release record", formatVersion); err == nil && version > 1 {
		_ = visitSections(body, func(tag sectionTag, _ []byte) error {
			isOmitted = isOmitted || tag == sectionOmittedTransactions
			return nil
		})
	}
	return isOmitted
}

// ExportTransactions returns about maxBytes of the intents and commit records of span, which the replica must have
// released at generation. The chunk's cursor is set unless they are the last ones.
func (s *Store) ExportTransactions(
	generation keyspace.Generation, span keyspace.Span, cursor []byte, maxBytes int,
) (Chunk, error) {
	return s.exportState(generation, span, func() (data, nextCursor []byte) {
		first, _ := binary.Uvarint(cursor) // It is 0 without a valid cursor.
		data, next := s.state.transactions.AppendPart(nil, span, first, maxBytes)
		if next > 0 {
			nextCursor = binary.AppendUvarint(nil, next)
		}
		return data, nextCursor
	})
}

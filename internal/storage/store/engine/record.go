package engine

import (
	"encoding/binary"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/cache"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// Record is the state of a storage key. The zero Record is an absent key.
type Record = cache.Record

// Key is a storage key with its hash.
type Key = cache.Key

// NewKey returns the Key of a storage key, which it aliases. A bucket key keeps its hash if its bucket changes.
func NewKey(key []byte) Key { return cache.NewKey(key) }

func appendRecordValue(buffer []byte, record *Record) []byte {
	buffer = binary.AppendUvarint(buffer, wire.PackRevision(record.Revision, record.Type))
	buffer = binary.AppendUvarint(buffer, uint64(record.ExpiresAt))
	return append(buffer, record.Value...)
}

// decodeRecordValue overwrites record with a stored value, which it aliases.
func decodeRecordValue(encoded []byte, record *Record) error {
	reader := wire.NewReader(encoded)
	record.Present = true
	record.Revision, record.Type = wire.UnpackRevision(reader.Uvarint())
	record.ExpiresAt = int64(reader.Uvarint())
	record.Value = reader.Rest()
	if reader.Err() != nil {
		return fmt.Errorf("%w: stored record of %d bytes has no valid header", ErrCorrupt, len(encoded))
	}
	return nil
}

// getStoredExpiry returns the expiry of a stored pair, or 0.
func getStoredExpiry(key, value []byte) int64 {
	var record Record
	if !layout.FindNamespace(key).HoldsRecords() || decodeRecordValue(value, &record) != nil {
		return 0
	}
	return record.ExpiresAt
}

package store

import (
	"encoding/binary"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// The byte after the 0x00 that ends the user key in the key of an idempotency record.
const (
	requestKeyTerminator = 0x01
	bucketKeyTerminator  = layout.BucketTerminator
)

var idempotencyNamespace = layout.FindNamespace([]byte{layout.IdempotencyPrefix})

func appendDataKey(buffer, userKey []byte) []byte {
	return append(append(buffer, layout.DataPrefix), userKey...)
}

func appendIdempotencyPrefix(buffer, userKey []byte) []byte {
	return idempotencyNamespace.AppendUserKey(buffer, userKey)
}

// appendIdempotencyKey appends the request key of an idempotency record.
func appendIdempotencyKey(buffer, userKey, idempotencyKey []byte) []byte {
	return append(append(appendIdempotencyPrefix(buffer, userKey), 0, requestKeyTerminator), idempotencyKey...)
}

func appendRecordValue(buffer []byte, record *cache.Record) []byte {
	buffer = binary.AppendUvarint(buffer, wire.PackRevision(record.Revision, record.Type))
	buffer = binary.AppendUvarint(buffer, uint64(record.ExpiresAt))
	return append(buffer, record.Value...)
}

// decodeRecordValue overwrites record with a stored value, which it aliases.
func decodeRecordValue(encoded []byte, record *cache.Record) error {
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

func isExpired(record *cache.Record, time int64) bool { return record.IsExpired(time) }

package store

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// The first byte of a storage key is its namespace.
const (
	// namespaceData + user key holds a record.
	namespaceData = 'd'
	// namespaceIdempotency + escaped user key + 0x00 + terminator + suffix holds an idempotency record.
	// The escaping keeps these keys in the order of their user keys.
	namespaceIdempotency = layout.IdempotencyNamespace
	// namespaceMetadata alone holds the encoded [state] of the last checkpoint.
	namespaceMetadata = 'm'
	// namespaceExpiry holds an index that only format version 1 wrote. It is garbage.
	namespaceExpiry = 'x'
)

const (
	escapedZero          = 0xff                    // Follows a 0x00 that is part of the user key.
	requestKeyTerminator = 0x01                    // Follows the 0x00 that ends the user key in a request key.
	bucketKeyTerminator  = layout.BucketTerminator // The same in a [bucketKey].
	maxStorageKeySize    = 1 + 2*wire.MaxKeySize + 2 + wire.MaxIdempotencyKeySize
	maxStorageValueSize  = wire.MaxValueSize + 64 // An idempotency record holds a result with a value.
)

var (
	metadataKey = []byte{namespaceMetadata}
	// allStorageKeys contains every namespace.
	allStorageKeys = keyspace.Span{Start: []byte{0x00}, End: []byte{0xff}}
)

func appendDataKey(buffer, userKey []byte) []byte {
	return append(append(buffer, namespaceData), userKey...)
}

func appendIdempotencyPrefix(buffer, userKey []byte) []byte {
	buffer = append(buffer, namespaceIdempotency)
	for _, character := range userKey {
		buffer = append(buffer, character)
		if character == 0 {
			buffer = append(buffer, escapedZero)
		}
	}
	return buffer
}

// appendIdempotencyKey appends the request key of an idempotency record.
func appendIdempotencyKey(buffer, userKey, idempotencyKey []byte) []byte {
	return append(append(appendIdempotencyPrefix(buffer, userKey), 0, requestKeyTerminator), idempotencyKey...)
}

// getUserKey returns the user key of a key in the data or idempotency namespace.
func getUserKey(storageKey []byte) []byte {
	if storageKey[0] == namespaceData {
		return storageKey[1:]
	}
	escaped := storageKey[1:findUserKeyEnd(storageKey)]
	if bytes.IndexByte(escaped, 0) < 0 {
		return escaped
	}
	return bytes.ReplaceAll(escaped, []byte{0, escapedZero}, []byte{0})
}

// findUserKeyEnd returns the offset at which the escaped user key ends in a key of the idempotency namespace.
func findUserKeyEnd(storageKey []byte) int {
	for offset := 1; ; offset += 2 {
		distance := bytes.IndexByte(storageKey[offset:], 0)
		if distance < 0 {
			return len(storageKey)
		}
		offset += distance
		if offset+1 == len(storageKey) || storageKey[offset+1] != escapedZero {
			return offset
		}
	}
}

// getDataSpan returns the storage keys of the records of span, in new memory.
func getDataSpan(span keyspace.Span) keyspace.Span { return mapSpan(span, appendDataKey) }

// getIdempotencySpan returns the storage keys of the idempotency records of span, in new memory.
func getIdempotencySpan(span keyspace.Span) keyspace.Span {
	return mapSpan(span, appendIdempotencyPrefix)
}

func mapSpan(span keyspace.Span, appendKey func(buffer, userKey []byte) []byte) keyspace.Span {
	mapped := keyspace.Span{Start: appendKey(nil, span.Start), End: appendKey(nil, span.End)}
	if len(span.End) == 0 {
		mapped.End[0]++
	}
	return mapped
}

func appendRecordValue(buffer []byte, record *cache.Record) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, record.Revision), uint64(record.ExpiresAt))
	return append(buffer, record.Value...)
}

// decodeRecordValue overwrites record with a stored value, which it aliases.
func decodeRecordValue(encoded []byte, record *cache.Record) error {
	reader := wire.NewReader(encoded)
	record.Present = true
	record.Revision = reader.Uvarint()
	record.ExpiresAt = int64(reader.Uvarint())
	record.Value = reader.Rest()
	if reader.Err() != nil {
		return fmt.Errorf("%w: stored record of %d bytes has no valid header", ErrCorrupt, len(encoded))
	}
	return nil
}

func isExpired(record *cache.Record, time int64) bool { return record.IsExpired(time) }

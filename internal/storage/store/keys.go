package store

import (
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

// Package layout defines storage keys: the table of their namespaces, and what the cache and the tables' filters know
// about the keys of idempotency records.
package layout

import "encoding/binary"

// The key of an idempotency record ends with a bucket and a digest. A lookup knows the digest but not the
// bucket, so hashes leave the bucket out: one hash then answers for all buckets.

// The parts of a bucket key: IdempotencyPrefix, an escaped user key, 0x00, BucketTerminator, the
// bucket and the digest.
const (
	BucketTerminator = 0x02
	BucketSize       = 8
	// DigestSize makes a collision among 100 million records of one key less likely than 1e-13.
	DigestSize = 12
)

// SplitBucketKey returns the parts of key before and after its bucket. digest is nil if key has no bucket.
// It looks at fixed offsets, so a few other keys are split too, which only gives them another hash.
func SplitBucketKey(key []byte) (prefix, digest []byte) {
	bucketStart := len(key) - DigestSize - BucketSize
	if bucketStart < 3 || key[0] != IdempotencyPrefix || key[bucketStart-1] != BucketTerminator {
		return key, nil
	}
	return key[:bucketStart], key[bucketStart+BucketSize:]
}

// IsBucketKey reports whether storageKey, the key of an attached record, is in the bucket of expiresAt.
func IsBucketKey(storageKey []byte, expiresAt int64) bool {
	suffix := storageKey[FindUserKeyEnd(storageKey):]
	return storageKey[0] == IdempotencyPrefix && len(suffix) == 2+BucketSize+DigestSize &&
		suffix[1] == BucketTerminator && binary.BigEndian.Uint64(suffix[2:]) == uint64(expiresAt)
}

package store

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/dedup"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/lookup"
)

// windowSize is about the number of loads from memory that a core can have in flight.
const windowSize = 32

// decodedOperation is an operation, its encoding and the storage key of its record.
type decodedOperation struct {
	wire.Operation
	encoded []byte
	dataKey cache.Key
	// bucketKey is the key of the idempotency record, once prepareBucketKeys has run.
	bucketKey cache.Key
}

// window decodes operations ahead of their execution. A lookup in a large cache waits for memory
// twice, and prefetching lets the lookups of a window wait at the same time.
type window struct {
	operations [windowSize]decodedOperation
	keys       [windowSize]cache.Key
	keyBytes   []byte
	// count is the operations of the last call of decode.
	count          int
	bucketKeyBytes []byte
	// isDiskPrefetched is set by prefetchDisk, which uses diskKeys.
	isDiskPrefetched bool
	diskKeys         [][]byte
}

// decode returns the first operations of encoded, and prefetches their records from c. They are
// valid until the next call.
func (w *window) decode(encoded []byte, c *cache.Cache) ([]decodedOperation, error) {
	count, keyBytes := 0, w.keyBytes[:0]
	for ; count < windowSize && len(encoded) > 0; count++ {
		operation := &w.operations[count]
		size, err := operation.Decode(encoded)
		if err != nil {
			return nil, err
		}
		operation.encoded, encoded = encoded[:size], encoded[size:]
		keyBytes = appendDataKey(keyBytes, operation.Key)
	}
	w.keyBytes = keyBytes
	w.count = count
	w.isDiskPrefetched = false
	for index := range count {
		operation := &w.operations[index]
		size := 1 + len(operation.Key)
		w.keys[index], keyBytes = cache.NewKey(keyBytes[:size]), keyBytes[size:]
		operation.dataKey = w.keys[index]
		operation.bucketKey.Bytes = nil
	}
	c.Prefetch(w.keys[:count])
	return w.operations[:count], nil
}

// prepareBucketKeys sets bucketKey of the decoded operations that have an idempotency key, and prefetches
// those records from c.
func (w *window) prepareBucketKeys(c *cache.Cache) {
	keys := w.keys[:0]
	w.bucketKeyBytes = w.bucketKeyBytes[:0]
	for index := range w.count {
		if operation := &w.operations[index]; len(operation.IdempotencyKey) > 0 {
			start := len(w.bucketKeyBytes)
			w.bucketKeyBytes = appendIdempotencyPrefix(w.bucketKeyBytes, operation.Key)
			w.bucketKeyBytes = appendBucketSuffix(w.bucketKeyBytes, operation.IdempotencyKey)
			operation.bucketKey = cache.NewKey(w.bucketKeyBytes[start:])
			keys = append(keys, operation.bucketKey)
		}
	}
	c.Prefetch(keys)
}

// prefetchDisk prefetches the filters for the decoded operations, once the first of them has missed the cache.
func (w *window) prefetchDisk(lookups *lookup.Reader) {
	if w.isDiskPrefetched {
		return
	}
	w.isDiskPrefetched = true
	w.diskKeys = w.diskKeys[:0]
	for index := range w.count {
		switch operation := &w.operations[index]; {
		case operation.bucketKey.Bytes != nil:
			w.diskKeys = append(w.diskKeys, operation.bucketKey.Bytes)
		case !operation.IsBlindPut():
			w.diskKeys = append(w.diskKeys, operation.dataKey.Bytes)
		}
	}
	lookups.Prefetch(w.diskKeys)
}

// prefetchBatches prefetches the session and the first record of each of the first batches of body. It
// serves entries of many short batches, whose own windows have no lookups to overlap.
func (w *window) prefetchBatches(body []byte, version byte, c *cache.Cache, sessions *dedup.Table) {
	var ids [windowSize]wire.SessionID
	count, operation := 0, &w.operations[0]
	w.count = 0
	for w.keyBytes = w.keyBytes[:0]; count < windowSize && len(body) > 0; count++ {
		batch, rest, err := decodeBatch(body, version)
		if err == nil {
			_, err = operation.Decode(batch.operations)
		}
		if err != nil {
			return // The application of the batch reports it.
		}
		start := len(w.keyBytes)
		w.keyBytes = appendDataKey(w.keyBytes, operation.Key)
		ids[count], w.keys[count], body = batch.session, cache.NewKey(w.keyBytes[start:]), rest
	}
	c.Prefetch(w.keys[:count])
	sessions.Prefetch(ids[:count])
}

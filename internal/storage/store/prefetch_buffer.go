package store

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/dedup"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
)

const prefetchCount = engine.PrefetchCount

// decodedOperation is an operation, its encoding and the storage key of its record.
type decodedOperation struct {
	wire.Operation
	encoded []byte
	dataKey engine.Key
	// bucketKey is the key of the idempotency record, once prepareBucketKeys has run.
	bucketKey engine.Key
	// steps is those of a transaction, once a [stepBuffer] has decoded them.
	steps []decodedOperation
}

// prefetchBuffer decodes operations ahead of their execution. A lookup in a large cache waits for memory
// twice, and prefetching lets the lookups of its operations wait at the same time.
type prefetchBuffer struct {
	operations [prefetchCount]decodedOperation
	keys       [prefetchCount]engine.Key
	keyBytes   []byte
	// count is the operations of the last call of decode.
	count          int
	bucketKeyBytes []byte
	// isDiskPrefetched is set by prefetchDisk, which uses diskKeys.
	isDiskPrefetched bool
	diskKeys         [][]byte
}

// decode returns the first operations of encoded, and prefetches their records. They are
// valid until the next call.
func (b *prefetchBuffer) decode(encoded []byte, records *engine.Reader) ([]decodedOperation, error) {
	count := 0
	keyBytes := b.keyBytes[:0]
	for ; count < prefetchCount && len(encoded) > 0; count++ {
		operation := &b.operations[count]
		size, err := operation.Decode(encoded)
		if err != nil {
			return nil, err
		}
		operation.encoded = encoded[:size]
		encoded = encoded[size:]
		keyBytes = appendDataKey(keyBytes, operation.Key)
	}
	b.keyBytes = keyBytes
	b.count = count
	b.isDiskPrefetched = false
	for index := range count {
		operation := &b.operations[index]
		size := 1 + len(operation.Key)
		b.keys[index] = engine.NewKey(keyBytes[:size])
		keyBytes = keyBytes[size:]
		operation.dataKey = b.keys[index]
		operation.bucketKey.Bytes = nil
		operation.steps = nil
	}
	records.Prefetch(b.keys[:count])
	return b.operations[:count], nil
}

// prepareBucketKeys sets bucketKey of the decoded operations that have an idempotency key, and prefetches
// those records.
func (b *prefetchBuffer) prepareBucketKeys(records *engine.Reader) {
	keys := b.keys[:0]
	b.bucketKeyBytes = b.bucketKeyBytes[:0]
	b.isDiskPrefetched = false
	for index := range b.count {
		if operation := &b.operations[index]; len(operation.IdempotencyKey) > 0 {
			start := len(b.bucketKeyBytes)
			b.bucketKeyBytes = appendIdempotencyPrefix(b.bucketKeyBytes, operation.Key)
			b.bucketKeyBytes = appendBucketSuffix(b.bucketKeyBytes, operation.IdempotencyKey)
			operation.bucketKey = engine.NewKey(b.bucketKeyBytes[start:])
			keys = append(keys, operation.bucketKey)
		}
	}
	records.Prefetch(keys)
}

// prefetchDisk asks the tables' filters about the decoded operations, once the first of them has missed the cache.
// buckets is those of idempotency records.
func (b *prefetchBuffer) prefetchDisk(records *engine.Reader, buckets []int64) {
	if b.isDiskPrefetched {
		return
	}
	b.isDiskPrefetched = true
	b.diskKeys = b.diskKeys[:0]
	var record engine.Record
	for index := range b.count {
		operation := &b.operations[index]
		if operation.bucketKey.Bytes != nil {
			b.diskKeys = append(b.diskKeys, operation.bucketKey.Bytes)
		}
		if operation.NeedsRecord() && records.GetCached(operation.dataKey, &record) == engine.Miss {
			b.diskKeys = append(b.diskKeys, operation.dataKey.Bytes)
		}
	}
	records.PrefetchStored(b.diskKeys, buckets)
}

// prefetchBatches prefetches the session and the first record of each of the first batches of body. It
// serves entries of many short batches, whose own operations are too few for their lookups to overlap.
func (b *prefetchBuffer) prefetchBatches(body []byte, version byte, records *engine.Reader, sessions *dedup.Table) {
	var ids [prefetchCount]wire.SessionID
	count := 0
	b.count = 0
	for b.keyBytes = b.keyBytes[:0]; count < prefetchCount && len(body) > 0; count++ {
		batch, rest, err := decodeBatch(body, version)
		if err != nil {
			return // The application of the batch reports it.
		}
		start := len(b.keyBytes)
		b.keyBytes = appendDataKey(b.keyBytes, wire.PeekKey(batch.operations))
		ids[count] = batch.session
		b.keys[count] = engine.NewKey(b.keyBytes[start:])
		body = rest
	}
	records.Prefetch(b.keys[:count])
	sessions.Prefetch(ids[:count])
}

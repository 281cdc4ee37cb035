package store

import (
	"math"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
)

// missFinder begins a round of its loader with the records that operations will read. It skips malformed ones.
type missFinder struct {
	store      *Store
	loader     engine.Loader
	prefetched prefetchBuffer
	steps      stepBuffer
	record     engine.Record
	requestKey []byte
	// remainingCount is the operations that the round may still decode.
	remainingCount int
}

// findEntryMisses covers about the first maxCount operations of entries, and their idempotency records only if
// includesIdempotency. It returns the engine's count of discards.
func (f *missFinder) findEntryMisses(entries [][]byte, maxCount int, includesIdempotency bool) (discardCount uint64) {
	f.remainingCount = maxCount
	f.store.mutex.RLock()
	defer f.store.mutex.RUnlock()
	f.loader.Begin()
	for _, entry := range entries {
		_, entry = splitStampFloor(entry)
		if len(entry) == 0 {
			continue
		}
		version, kind, body, err := decodeEntryHeader(entry)
		for err == nil && kind == kindOperations && len(body) > 0 && f.remainingCount > 0 {
			var batch batch
			batch, body, err = decodeBatch(body, version)
			f.lookUpOperations(batch.operations, includesIdempotency)
		}
	}
	_ = f.loader.EndLookUps() // The loader then loads nothing.
	return f.store.engine.CountDiscards()
}

func (f *missFinder) findReadMisses(operations []byte) {
	f.remainingCount = math.MaxInt
	f.store.mutex.RLock()
	defer f.store.mutex.RUnlock()
	f.loader.Begin()
	f.lookUpOperations(operations, false)
	_ = f.loader.EndLookUps() // The loader then loads nothing.
}

func (f *missFinder) lookUpOperations(encoded []byte, includesIdempotency bool) {
	records := &f.loader.Reader
	for len(encoded) > 0 && f.remainingCount > 0 {
		operations, err := f.prefetched.decode(encoded, records)
		if err != nil {
			return
		}
		f.remainingCount -= len(operations)
		if includesIdempotency {
			f.prefetched.prepareBucketKeys(records)
		}
		for index := range operations {
			operation := &operations[index]
			encoded = encoded[len(operation.encoded):]
			if !f.store.state.ownership.Find(operation.Key).IsAcquired() {
				continue
			}
			if operation.bucketKey.Bytes != nil {
				f.lookUpIdempotencyRecord(operation)
			}
			if operation.Opcode.HasSteps() {
				f.lookUpSteps(f.steps.getSteps(operations[index:], records))
			} else if operation.NeedsRecord() {
				f.loader.LookUp(operation.dataKey, nil, &f.record)
			}
		}
	}
}

func (f *missFinder) lookUpSteps(steps []decodedOperation) {
	for index := range steps {
		if !steps[index].IsBlindPut() {
			f.loader.LookUp(steps[index].dataKey, nil, &f.record)
		}
	}
}

// lookUpIdempotencyRecord covers the reads of [applier.loadIdempotencyRecord].
func (f *missFinder) lookUpIdempotencyRecord(operation *decodedOperation) {
	s := &f.store.state
	if s.idempotency.mayHaveRequestKeys(s.logTime) {
		f.requestKey = appendIdempotencyKey(f.requestKey[:0], operation.Key, operation.IdempotencyKey)
		f.loader.LookUp(engine.NewKey(f.requestKey), nil, &f.record)
	}
	f.loader.LookUpBuckets(operation.bucketKey, s.idempotency.expiries)
}

package store

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
)

// stepBuffer is a [prefetchBuffer] for the steps of transactions. It decodes several short transactions together,
// because the few lookups of one would leave the core waiting for memory.
type stepBuffer struct {
	steps    []decodedOperation
	keys     []engine.Key
	keyBytes []byte
	// isDiskPrefetched is set by prefetchDisk, which uses diskKeys.
	isDiskPrefetched bool
	diskKeys         [][]byte
}

// getSteps returns the steps of the first of operations, which is transactional. They are valid until a call for
// a later operation. The caller passes no operation after a later one.
func (b *stepBuffer) getSteps(operations []decodedOperation, records *engine.Reader) []decodedOperation {
	if operations[0].steps == nil {
		b.decode(operations, records)
	}
	return operations[0].steps
}

// decode sets the steps of the first operations, and prefetches their records.
func (b *stepBuffer) decode(operations []decodedOperation, records *engine.Reader) {
	b.steps = b.steps[:0]
	b.keys = b.keys[:0]
	b.keyBytes = b.keyBytes[:0]
	b.isDiskPrefetched = false
	var ends [prefetchCount]int
	count := 0
	for ; count < len(operations) && len(b.steps) < prefetchCount; count++ {
		if operation := &operations[count]; operation.Opcode.HasSteps() {
			b.appendSteps(operation.GetTransaction().Steps)
		}
		ends[count] = len(b.steps)
	}
	start := 0
	for index, end := range ends[:count] {
		operations[index].steps = b.steps[start:end]
		start = end
	}
	for keys := range slices.Chunk(b.keys, prefetchCount) {
		records.Prefetch(keys)
	}
}

func (b *stepBuffer) appendSteps(encoded []byte) {
	for len(encoded) > 0 {
		b.steps = slices.Grow(b.steps, 1)[:len(b.steps)+1]
		step := &b.steps[len(b.steps)-1]
		size, _ := step.Decode(encoded) // The decoding of its operation has validated it.
		step.encoded = encoded[:size]
		encoded = encoded[size:]
		start := len(b.keyBytes)
		b.keyBytes = appendDataKey(b.keyBytes, step.Key)
		step.dataKey = engine.NewKey(b.keyBytes[start:])
		b.keys = append(b.keys, step.dataKey)
	}
}

// prefetchDisk prefetches the filters for the decoded steps, once the first of them has missed the cache.
func (b *stepBuffer) prefetchDisk(records *engine.Reader) {
	if b.isDiskPrefetched {
		return
	}
	b.isDiskPrefetched = true
	b.diskKeys = b.diskKeys[:0]
	var record engine.Record
	for index := range b.steps {
		if step := &b.steps[index]; !step.IsBlindPut() && records.GetCached(step.dataKey, &record) == engine.Miss {
			b.diskKeys = append(b.diskKeys, step.dataKey.Bytes)
		}
	}
	records.PrefetchStored(b.diskKeys, nil)
}

package store

import (
	"iter"
	"sync"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
)

// maxBatchBytes bounds the blocks that a fetch reads at the same time.
const maxBatchBytes = 1 << 20

// fetcher is the reusable state of one call of [Store.Fetch].
type fetcher struct {
	reader engine.Reader
	// records has one element for each captured key. values holds their values.
	records []engine.Record
	values  []byte
	// buffer holds the result.
	buffer []byte
	// bucketKey, buckets and expiry serve the fetch of an idempotency record.
	bucketKey bucketKey
	buckets   []int64
	expiry    expiryRule
}

var fetcherPool = sync.Pool{New: func() any { return &fetcher{} }}

func (f *fetcher) release() {
	_ = f.reader.Close() // GetStored has returned the error, if it mattered.
	clear(f.records)
	*f = fetcher{records: f.records[:0], values: f.values[:0], buffer: f.buffer}
	fetcherPool.Put(f)
}

// cachedAbsence marks a captured key that has no record, whatever the disk holds.
var cachedAbsence = engine.Record{ExpiresAt: 1}

// captureKeys copies the cached records of the first keys. Those that the disk holds are left absent. The caller holds
// the store's mutex.
func (f *fetcher) captureKeys(s *Store, keys []engine.Key, maxBytes int) error {
	var record engine.Record
	hasMisses := false
	for key := range prefetchKeys(&f.reader, keys) {
		if !f.getCachedFetch(s, key, &record) {
			record = engine.Record{}
			hasMisses = true
		} else if !record.Present {
			record = cachedAbsence
		}
		hasMisses = hasMisses || isRequestKey(key.Bytes)
		f.records = append(f.records, f.copyRecord(&record))
		if len(f.values) >= maxBytes {
			break
		}
	}
	if !hasMisses {
		return nil
	}
	return f.reader.OpenDisk()
}

// loadMisses completes the captured records of the data keys among keys, with their disk reads in flight at the same
// time. It leaves absent those beyond about maxBytes, and the rare ones that need a read of their own.
func (f *fetcher) loadMisses(keys []engine.Key, maxBytes int) error {
	var missKeys [][]byte
	var missIndexes []int
	for index := range f.records {
		record := &f.records[index]
		if !record.Present && record.ExpiresAt != cachedAbsence.ExpiresAt && !isRequestKey(keys[index].Bytes) {
			missKeys = append(missKeys, keys[index].Bytes)
			missIndexes = append(missIndexes, index)
		}
	}
	for len(missKeys) > 0 && len(f.values) < maxBytes {
		count, err := f.reader.GetManyStored(missKeys, maxBatchBytes, func(index int, record *engine.Record) {
			f.records[missIndexes[index]] = cachedAbsence
			if record.Present {
				f.records[missIndexes[index]] = f.copyRecord(record)
			}
		})
		if err != nil {
			return err
		}
		missKeys = missKeys[count:]
		missIndexes = missIndexes[count:]
	}
	return nil
}

func (f *fetcher) copyRecord(record *engine.Record) engine.Record {
	start := len(f.values)
	f.values = append(f.values, record.Value...)
	copied := *record
	copied.Value = f.values[start:]
	return copied
}

// prefetchKeys yields keys, each after the prefetch of its [prefetchBuffer]. The caller holds the store's mutex.
func prefetchKeys(records *engine.Reader, keys []engine.Key) iter.Seq[engine.Key] {
	return func(yield func(engine.Key) bool) {
		for index, key := range keys {
			if index%prefetchCount == 0 {
				records.Prefetch(keys[index:min(index+prefetchCount, len(keys))])
			}
			if !yield(key) {
				return
			}
		}
	}
}

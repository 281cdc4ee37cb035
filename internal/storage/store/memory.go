package store

import "github.com/hollowbrook/hollowbrook/internal/storage/store/cache"

// The memory budget has three parts. Pebble's block cache serves only what the lookup index cannot. The
// index needs about 1.5% of the data that is read, and takes what exceeds its retained size from the
// write-back cache.

// GetBlockCacheSize returns the part of memoryBudget that Pebble gets. In a build with cgo it lies
// outside the Go heap, so the runtime's memory limit does not count it.
func GetBlockCacheSize(memoryBudget int64) int64 { return memoryBudget / 16 }

// getMaxCacheSize keeps a segment addressable.
func getMaxCacheSize(memoryBudget int64) int64 { return min(memoryBudget*3/4, cache.MaxSegmentSize/2) }

// getRetainedIndexSize returns the size up to which the index does not shrink the write-back cache.
func getRetainedIndexSize(memoryBudget int64) int64 {
	return memoryBudget - GetBlockCacheSize(memoryBudget) - getMaxCacheSize(memoryBudget)
}

func getMaxIndexSize(memoryBudget int64) int64 {
	return max(memoryBudget*5/8, getRetainedIndexSize(memoryBudget))
}

// resizeCache gives the write-back cache the memory that the index leaves. It holds two segments that
// exceed segmentLimit by a quarter. The caller holds the mutex.
func (s *Store) resizeCache() {
	if s.checkpoint != nil {
		return // The active segment cannot be replaced, so a lower limit would shed writes.
	}
	budget := s.config.MemoryBudget
	indexSize := min(s.database.lookupIndex.GetStats().MemoryBytes, getMaxIndexSize(budget))
	cacheSize := int(min(budget-GetBlockCacheSize(budget)-indexSize, getMaxCacheSize(budget)))
	s.segmentLimit = cacheSize * 2 / 5
	s.cache.SetBudget(cacheSize)
	s.cache.Trim()
}

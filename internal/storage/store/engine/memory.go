package engine

import "github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/cache"

// The memory budget has four parts. The lookup index needs about 1.5% of the data. It and the owner's cache
// take what exceeds the index's retained size from the write-back cache.

// getBufferSize returns the part of memoryBudget that is left to the buffers of merges and iterators.
func getBufferSize(memoryBudget int64) int64 { return memoryBudget / 16 }

// getMaxCacheSize keeps a layer addressable.
func getMaxCacheSize(memoryBudget int64) int64 { return min(memoryBudget*3/4, cache.MaxLayerSize/2) }

// getRetainedIndexSize returns the size up to which the index does not shrink the write-back cache.
func getRetainedIndexSize(memoryBudget int64) int64 {
	return memoryBudget - getBufferSize(memoryBudget) - getMaxCacheSize(memoryBudget)
}

func getMaxIndexSize(memoryBudget int64) int64 {
	return max(memoryBudget*11/16, getRetainedIndexSize(memoryBudget))
}

// getIndexSize returns the memory of the lookup index.
func (e *Engine) getIndexSize() int64 {
	return min(e.database.lookupIndex.GetStats().MemoryBytes, getMaxIndexSize(e.config.MemoryBudget))
}

// getOwnerCacheBudget returns the part of the index's largest size that the owner's cache may use.
func (e *Engine) getOwnerCacheBudget() int {
	budget := e.config.MemoryBudget
	return int(min(budget/4, getMaxIndexSize(budget)-e.getIndexSize()))
}

// resizeCache gives the write-back cache the memory that the others leave. It holds two layers
// that exceed layerLimit by a quarter. The caller holds the mutex.
func (e *Engine) resizeCache() {
	if e.checkpoint != nil {
		return // The active layer cannot be replaced, so a lower limit would shed writes.
	}
	budget := e.config.MemoryBudget
	remaining := budget - getBufferSize(budget) - e.getIndexSize() - int64(e.owner.GetCacheSize())
	cacheSize := int(min(max(remaining, budget/4), getMaxCacheSize(budget)))
	e.layerLimit = cacheSize * 2 / 5
	e.cache.SetBudget(cacheSize)
	e.cache.Trim()
}

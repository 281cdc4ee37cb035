package engine

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
)

const (
	maintenanceInterval = 500 * time.Millisecond
	// Compaction starts at compactionSublevels, and stops pausing at urgentSublevels. The sublevels are weighted
	// as [lookup.Level0Depth] describes.
	compactionSublevels = 20
	urgentSublevels     = 32
	// Compaction is behind when level 0 exceeds both of these.
	maxLevel0Sublevels = 48
	maxLevel0Bytes     = 512 << 20
)

func (e *Engine) startMaintenance() {
	e.inheritedSublevels = e.database.lookupIndex.GetLevel0Depth().Weighted
	e.background = e.config.Platform.NewExecutor("store-background")
	e.writeBackPool = e.config.Platform.NewPool("store-background", e.config.Platform.CoreCount())
	e.sorter = e.config.Platform.NewExecutor("store-background")
	e.pins.remover = e.config.Platform.NewExecutor("store-background")
	e.reclaimer.executor = e.config.Platform.NewExecutor("store-background")
	_ = e.manifests.reserve(0) // maintainTables repeats it.
	e.checkDiskSpace()
	e.reclaimer.request()
	platform.Repeat(e.background, maintenanceInterval, func() {
		e.startDueCheckpoint()
		e.checkDiskSpace()
		e.pins.expire()
		e.maintainTables()
		if e.reclaimer.scanWaste.hasNewKeys.Load() || e.reclaimer.needsNewPlan() {
			e.reclaimer.request()
		}
	})
}

func (e *Engine) maintainTables() {
	if e.BeginUse() != nil {
		return
	}
	defer e.EndUse()
	_ = e.manifests.reserve(0) // No compaction starts after a failure, and the next checkpoint reports it.
	e.database.compactions.startWaitingCompactions()
	e.database.lookupIndex.Maintain(e.database.DB)
	e.mutex.Lock()
	e.owner.MaintainCache(e.getOwnerCacheBudget())
	e.resizeCache()
	e.mutex.Unlock()
	metrics := e.database.Metrics()
	lastLevelSize := metrics.Levels[len(metrics.Levels)-1].TablesSize
	e.database.skipsLastFilters.Store(lastLevelSize > maxFilteredSizeRatio*GetBlockCacheSize(e.config.MemoryBudget))
	e.setLevel0Depth(e.database.lookupIndex.GetLevel0Depth(), metrics.Levels[0].TablesSize)
}

// setLevel0Depth decides about compaction, given the depth and the bytes of level 0.
func (e *Engine) setLevel0Depth(depth lookup.Level0Depth, size int64) {
	e.level0Sublevels.Store(int32(depth.Weighted))
	// Pebble does not know the weights, and would soon start a compaction. After a burst it should, because a deep
	// level 0 slows scans, exports and the next start.
	isDiscounted := depth.Total > depth.Weighted && depth.Total >= minDeepRunCount
	isInBurst := e.config.Platform.Monotonic() < time.Duration(e.burstEndTime.Load())
	e.isCompactionDeferred.Store(isDiscounted && isInBurst && depth.Weighted < compactionSublevels)
	// A restart forgets the weights. The depth that results is no reason to shed writes, unless it keeps growing.
	e.inheritedSublevels = min(e.inheritedSublevels, depth.Weighted)
	e.isCompactionBehind.Store(depth.Weighted-e.inheritedSublevels > maxLevel0Sublevels && size > maxLevel0Bytes)
}

// getCompactionShare returns the part of the time that a compaction needs.
func (e *Engine) getCompactionShare() float64 {
	urgency := float64(e.level0Sublevels.Load()-compactionSublevels) / (urgentSublevels - compactionSublevels)
	return max(2*minShare, urgency) * float64(e.config.Platform.CoreCount())
}

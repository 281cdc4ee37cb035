package engine

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

const maintenanceInterval = 500 * time.Millisecond

func (e *Engine) startMaintenance() {
	e.inheritedBacklog = e.getBacklog(e.database.lookupIndex.GetLevel0Depth(), getLevelSizes(e.database.Metrics()))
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
	e.setBacklog(e.database.lookupIndex.GetLevel0Depth(), getLevelSizes(metrics))
}

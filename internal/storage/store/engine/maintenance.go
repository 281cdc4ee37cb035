package engine

import (
	"math"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

const maintenanceInterval = 500 * time.Millisecond

func (e *Engine) startMaintenance() {
	e.exemptPressure = math.Inf(1)
	e.throttle.mergeRate = maxThrottledRate
	e.background = e.config.Platform.NewExecutor("store-background")
	e.writeBackPool = e.config.Platform.NewPool("store-background", e.config.Platform.CoreCount())
	e.sorter = e.config.Platform.NewExecutor("store-background")
	e.blobWriter = e.config.Platform.NewExecutor("store-background")
	e.remover = e.config.Platform.NewExecutor("store-background")
	e.compactor.executor = e.config.Platform.NewExecutor("store-background")
	e.checkDiskSpace()
	e.compactor.request()
	platform.Repeat(e.background, maintenanceInterval, func() {
		e.startDueCheckpoint()
		e.checkDiskSpace()
		e.maintainBallast()
		e.deleteExcessBlobs()
		e.pins.expire()
		e.maintainTables()
		if e.compactor.scanWaste.hasNewKeys.Load() || e.compactor.needsNewPlan() {
			e.compactor.request()
		}
	})
}

func (e *Engine) maintainTables() {
	if e.BeginUse() != nil {
		return
	}
	defer e.EndUse()
	e.database.lookupIndex.Maintain()
	e.requestFileRemoval()
	e.mutex.Lock()
	e.owner.MaintainCache(e.getOwnerCacheBudget())
	e.resizeCache()
	e.mutex.Unlock()
	if e.compactor.garbage.Load() != nil {
		e.throttleWrites(e.getCompactionPressure())
	}
}

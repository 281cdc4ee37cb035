package engine

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// canStartCompaction is false while the store opens and closes, because Pebble then waits for its compactions,
// and one of level 0 can take many seconds.
func (e *Engine) canStartCompaction() bool {
	isRunning := e.isOpen.Load() && !e.isClosed.Load() && e.failure.Load() == nil
	isDeferred := e.reclaimer.replacesCompaction.Load() || e.isCompactionDeferred.Load()
	hasSpace := e.manifests.isReserved.Load() && !e.diskSpace.Load().lacksCompactionSpace
	isUrgent := e.level0Sublevels.Load() >= maxLevel0Sublevels || e.getCompactionPressure() >= 1
	return isRunning && hasSpace && (!isDeferred || isUrgent)
}

// compactionGate is Pebble's own concurrency limit, with a condition of the store's.
type compactionGate struct {
	canStart     func() bool
	database     pebble.DBForCompaction
	runningCount atomic.Int32

	// mutex is held to call the database, which must not happen after Unregister.
	mutex          sync.Mutex
	isUnregistered bool
}

// Register implements [pebble.CompactionScheduler].
func (g *compactionGate) Register(_ int, database pebble.DBForCompaction) { g.database = database }

// Unregister implements [pebble.CompactionScheduler].
func (g *compactionGate) Unregister() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isUnregistered = true
}

// TrySchedule implements [pebble.CompactionScheduler].
func (g *compactionGate) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !g.canStart() {
		return false, nil
	}
	if int(g.runningCount.Add(1)) > g.database.GetAllowedWithoutPermission() {
		g.runningCount.Add(-1)
		return false, nil
	}
	return true, g
}

// startWaitingCompactions starts those that TrySchedule has refused, if it now can.
func (g *compactionGate) startWaitingCompactions() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for !g.isUnregistered {
		if isGranted, _ := g.TrySchedule(); !isGranted {
			return
		}
		if isWaiting, _ := g.database.GetWaitingCompaction(); !isWaiting || !g.database.Schedule(g) {
			g.runningCount.Add(-1)
			return
		}
	}
}

// Done implements [pebble.CompactionGrantHandle].
func (g *compactionGate) Done() {
	g.runningCount.Add(-1)
	g.startWaitingCompactions()
}

// The gate has no use for the remaining calls of its interfaces.

func (*compactionGate) UpdateGetAllowedWithoutPermission()                {}
func (*compactionGate) Started()                                          {}
func (*compactionGate) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionGate) CumulativeStats(pebble.CompactionGrantHandleStats) {}

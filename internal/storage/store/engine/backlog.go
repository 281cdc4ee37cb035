package engine

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
)

const (
	// Compaction starts at compactionSublevels, and stops pausing at urgentSublevels. From maxLevel0Sublevels on,
	// it no longer waits for the reclaimer. The sublevels are weighted as [lookup.Level0Depth] describes.
	compactionSublevels = 20
	urgentSublevels     = 32
	maxLevel0Sublevels  = 48
	// The backlog at which throttling starts is backlogBudgetRatio memory budgets, or minBacklogLimit if that is more,
	// plus the inverse of backlogDivisor of all tables.
	backlogBudgetRatio = 2
	minBacklogLimit    = 64 << 20
	backlogDivisor     = 32
	// compactionIdleTime is the time without a backlog after which the reclaimer removes overwritten versions again.
	compactionIdleTime = 3 * CheckpointInterval
)

// levelSizes describes Pebble's levels, in bytes.
type levelSizes struct {
	total, level0 int64
	// lowerExcess is the bytes by which the levels between the first and the last exceed their target sizes.
	lowerExcess int64
}

func getLevelSizes(metrics *pebble.Metrics) levelSizes {
	sizes := levelSizes{total: metrics.Total().TablesSize, level0: metrics.Levels[0].TablesSize}
	for _, level := range metrics.Levels[1 : len(metrics.Levels)-1] {
		sizes.lowerExcess += int64(float64(level.TablesSize) * (1 - 1/max(level.FillFactor, 1)))
	}
	return sizes
}

// getBacklog returns the bytes that await a compaction. Depth alone is no measure of that, because a checkpoint
// adds a sublevel however little it writes.
func (e *Engine) getBacklog(depth lookup.Level0Depth, sizes levelSizes) int64 {
	backlog := sizes.level0 * int64(max(depth.Weighted-compactionSublevels, 0)) / int64(max(depth.Total, 1))
	if e.diskSpace.Load().lacksCompactionSpace {
		return backlog // The reclaimer then merges deep regions, and nothing else is compacted.
	}
	return backlog + sizes.lowerExcess
}

// setBacklog decides about compaction and throttling. It runs on the background executor.
func (e *Engine) setBacklog(depth lookup.Level0Depth, sizes levelSizes) {
	now := e.config.Platform.Monotonic()
	e.level0Sublevels.Store(int32(depth.Weighted))
	// Pebble does not know the weights, and would soon start a compaction. After a burst it should, because a deep
	// level 0 slows scans, exports and the next start.
	isDiscounted := depth.Total > depth.Weighted && depth.Total >= minDeepRunCount
	isInBurst := now < time.Duration(e.burstEndTime.Load())
	e.isCompactionDeferred.Store(isDiscounted && isInBurst && depth.Weighted < compactionSublevels)

	backlog := e.getBacklog(depth, sizes)
	if backlog >= minOverwrittenBytes || isInBurst && sizes.total > e.getBacklogLimit(sizes) {
		e.compactionEndTime.Store(int64(now + compactionIdleTime))
	}
	// A restart forgets the weights. The backlog that results is no reason to slow writes, unless it keeps growing.
	e.inheritedBacklog = min(e.inheritedBacklog, backlog)
	pressure := float64(backlog-e.inheritedBacklog) / float64(e.getBacklogLimit(sizes))
	e.compactionPressure.Store(&pressure)
	e.throttle.setPressure(pressure, e.config.Platform.CoreCount())
}

func (e *Engine) getBacklogLimit(sizes levelSizes) int64 {
	return max(backlogBudgetRatio*e.config.MemoryBudget, minBacklogLimit) + sizes.total/backlogDivisor
}

// getCompactionPressure returns the backlog relative to the one at which throttling starts.
func (e *Engine) getCompactionPressure() float64 {
	if pressure := e.compactionPressure.Load(); pressure != nil {
		return *pressure
	}
	return 0
}

// isCompacting reports whether writes keep Pebble's compactions busy, which then remove the overwritten versions.
func (e *Engine) isCompacting() bool {
	return e.config.Platform.Monotonic() < time.Duration(e.compactionEndTime.Load())
}

// getCompactionShare returns the part of the time that a compaction needs.
func (e *Engine) getCompactionShare() float64 {
	urgency := float64(e.level0Sublevels.Load()-compactionSublevels) / (urgentSublevels - compactionSublevels)
	return max(2*minShare, urgency, e.getCompactionPressure()) * float64(e.config.Platform.CoreCount())
}

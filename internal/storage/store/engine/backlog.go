package engine

import "github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"

// A pressure is a backlog of compaction, relative to the one at which writes are throttled. From 1 on, the compactor
// does not pause.
const (
	// Overwritten versions are a backlog beyond toleratedGarbageRatio of the live data. A sweep over the keys then finds
	// twice that ratio in each region, so it rewrites the data about once for each time that it is overwritten by half.
	toleratedGarbageRatio = 0.28
	// The limit of that backlog is the inverse of backlogDivisor of the live data, the memory budget or minBacklogLimit.
	backlogDivisor  = 16
	minBacklogLimit = 64 << 20
	// Level 0 is a backlog beyond toleratedDepth overlapping tables, and its limit is throttledDepth.
	toleratedDepth = 8
	throttledDepth = 32
	// Expired and deleted records reach their limit at maxGarbageRatio times the live data and the memory budget. They
	// count only while they keep growing, because records that expire together are no threat.
	maxGarbageRatio = 2
	// maxInheritedPressure is the most that counts of the backlog at a start. Release 0.2.0 can leave far more.
	maxInheritedPressure = 1.5
)

// garbageEstimate is what the compactor's plan has yet to remove, in bytes. It is immutable.
type garbageEstimate struct {
	// These are those of the [reclamationPlan].
	totalSize, overwrittenSize, liveSize float64
	isGrowing                            bool
}

// getDepthPressure is low for small tables, because a checkpoint adds one however little it writes.
func (e *Engine) getDepthPressure(sizes lookup.TableSizes) float64 {
	pressure := float64(max(sizes.Level0Depth-toleratedDepth, 0)) / (throttledDepth - toleratedDepth)
	return min(pressure, float64(sizes.Level0)/float64(max(e.config.MemoryBudget, minBacklogLimit)))
}

func (e *Engine) getGarbagePressure(garbage *garbageEstimate) float64 {
	budget := float64(e.config.MemoryBudget)
	backlog := max(garbage.overwrittenSize-toleratedGarbageRatio*garbage.liveSize, 0)
	pressure := backlog / max(garbage.liveSize/backlogDivisor, budget, minBacklogLimit)
	if garbage.isGrowing {
		pressure = max(pressure, (garbage.totalSize-garbage.overwrittenSize)/(garbage.liveSize+budget)/maxGarbageRatio)
	}
	return pressure
}

// getCompactionPressure returns the highest pressure. It never blocks.
func (e *Engine) getCompactionPressure() float64 {
	pressure := e.getDepthPressure(e.database.lookupIndex.GetTableSizes())
	if garbage := e.compactor.garbage.Load(); garbage != nil {
		pressure = max(pressure, e.getGarbagePressure(garbage))
	}
	return pressure
}

// throttleWrites sets the rate for pressure. It runs on the background executor, from the compactor's first plan on.
func (e *Engine) throttleWrites(pressure float64) {
	e.exemptPressure = min(e.exemptPressure, max(pressure-maxInheritedPressure, 0))
	e.throttle.measureMerges(e.database.compactedBytes.Load(), pressure)
	e.throttle.setPressure(pressure-e.exemptPressure, e.config.Platform.CoreCount())
}

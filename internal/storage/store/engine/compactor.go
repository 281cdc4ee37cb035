package engine

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

const (
	// maxReclamationShare is the most of the time for garbage that is not a threat. Records that expire
	// together after a sale must not take a busy core.
	maxReclamationShare = 1.0 / 3
	// minPlanShare is the least of the time for a plan. The first one after a start samples all tables.
	minPlanShare = 1.0 / 8
	// The share of the time grows with the garbage, relative to the live data and laxGarbageRatio memory budgets.
	// With little data, keys of a short lifetime then mostly expire before a rewrite has copied them.
	laxGarbageRatio = 12
	// Garbage is growing if it has grown at each of the last minGrowthCount plans.
	minGrowthCount = 3
	// tablesPerStep is the size of one merge.
	tablesPerStep = 2
	// minBytesPerPlan keeps frequent checkpoints from spending all the time on plans.
	minBytesPerPlan = 64 << 20
	// A plan is kept for planIntervalRatio times as long as it has taken, up to maxPlanInterval.
	planIntervalRatio = 8
	maxPlanInterval   = 2 * time.Second
	// maxPlansPerRequest bounds the work between two checkpoints if the estimates stay wrong.
	maxPlansPerRequest = 32
	// minOutputBytes is the free space below which a rewrite copies no record.
	minOutputBytes = 256 << 10
)

// compactor runs all merges, one small step at a time. They change no logical state, so each replica runs its own.
//
//   - A tier merges the tables of several checkpoints, or of earlier tiers, and leaves the older ones alone. That
//     bounds the tables of a key.
//   - A rewrite merges all tables of a region that has many expired, overwritten or deleted records, or many small
//     tables. That keeps the files in proportion to the live data.
type compactor struct {
	engine    *Engine
	executor  platform.Executor
	scanWaste scanWasteSample

	isRequested atomic.Bool
	// garbage is nil before the first plan.
	garbage atomic.Pointer[garbageEstimate]
	// policy is that of the last plan.
	policy atomic.Pointer[planPolicy]
	// isUnfinished is true if the last run may have left garbage, for lack of disk space or of plans.
	isUnfinished atomic.Bool

	// The remaining fields belong to the executor. tiers is the unfinished ones, oldest first.
	tiers []*lsm.Tier
	plan  reclamationPlan
	// nextPlanTime is monotonic.
	nextPlanTime time.Duration
	// cursor is where the last rewrite of records has ended.
	cursor []byte
	// previousGarbageSize is that of the previous plan when it was made, and growthCount is the plans in a
	// row that exceeded their predecessors.
	previousGarbageSize float64
	growthCount         int
	deferral            mergeDeferral
}

// request makes the compactor examine the tables. It never blocks.
func (c *compactor) request() {
	if !c.isRequested.Swap(true) {
		c.executor.Submit(c.run)
	}
}

// selectPolicy returns the policy for the current state of the disk.
func (c *compactor) selectPolicy() planPolicy {
	e := c.engine
	policy := planPolicy{isDiskLow: e.isDiskLow.Load(), isDiskCritical: e.isDiskCritical.Load()}
	if space := e.diskSpace.Load(); space.needsFewerRuns {
		policy.isDiskLow = true // Merges that left files cut would make it so.
		policy.mergedRunCount = minMergedRunCount
	} else if space.lacksCompactionSpace {
		policy.mergedRunCount = minDeepRunCount
	}
	return policy
}

// needsNewPlan reports whether the compactor may have work that no checkpoint has announced. It never blocks.
func (c *compactor) needsNewPlan() bool {
	policy := c.policy.Load()
	return policy != nil && *policy != c.selectPolicy() || c.isUnfinished.Swap(false) || c.engine.delaysDeletes.Load()
}

// run plans and merges until nothing is left, or until a request supersedes it.
func (c *compactor) run() {
	e := c.engine
	c.isRequested.Store(false)
	for planCount := range maxPlansPerRequest {
		stepCount, err := c.runPlan()
		if errors.Is(err, lsm.ErrSuperseded) {
			continue
		}
		if err != nil && !errors.Is(err, ErrClosed) && e.failure.Load() == nil {
			e.config.Logger.Warn("compaction failed", "error", err)
		}
		// A reader may still hold the files of the last step, so their space may yet allow another.
		if stepCount == 0 && (planCount == 0 || !c.isUnfinished.Load()) {
			e.renewDeleteAllowance()
		}
		if err != nil || stepCount == 0 || c.isRequested.Load() {
			return
		}
	}
	c.isUnfinished.Store(e.isDiskLow.Load() || len(c.tiers) > 0)
}

// runPlan makes a plan and carries it out, until a request supersedes it. Tiers go first, but take turns with the
// regions that slow down reads.
func (c *compactor) runPlan() (stepCount int, err error) {
	minStepCount := minBytesPerPlan / (tablesPerStep * c.engine.getTableSize())
	err = errors.Join(c.dropExpiredTables(), c.renewPlan())
	for err == nil && (stepCount <= minStepCount || !c.isRequested.Load()) {
		var hasTier bool
		hasTier, err = c.findTier()
		hasMerged := false
		switch {
		case err != nil:
		case c.hasRegion() && (!hasTier || stepCount%2 == 0 && c.plan.regions[0].isSlowToRead()):
			hasMerged, err = c.rewriteNextRegion()
		case hasTier:
			err = c.mergeTier()
			hasMerged = err == nil
			if len(c.tiers) == 0 && hasMerged {
				return stepCount + 1, nil // The tiers may have removed the plan's garbage.
			}
		default:
			return stepCount, nil
		}
		if hasMerged {
			stepCount++
		}
	}
	return stepCount, err
}

// isUrgent is true from the time at which the garbage exceeds the space that is left for writes.
func (c *compactor) isUrgent() bool {
	space := c.engine.diskSpace.Load()
	return c.engine.isDiskLow.Load() || space.needsFewerRuns || c.plan.garbageSize > float64(space.writableBytes)
}

// hasRegion is false for little garbage while a snapshot is open, which would keep a second copy of the region.
func (c *compactor) hasRegion() bool {
	if len(c.plan.regions) == 0 {
		return false
	}
	hasMuchGarbage := c.plan.garbageSize >= minGarbageShare*(c.plan.liveSize+float64(c.engine.config.MemoryBudget))
	isNeeded := hasMuchGarbage || c.isUrgent() || c.plan.regions[0].isSlowToRead()
	return isNeeded || c.engine.snapshotCount.Load() == 0
}

// getShare returns the part of the time that a step takes. It is at least lowestShare, unless the step is deferred.
func (c *compactor) getShare(lowestShare float64) float64 {
	if c.isDeferred() {
		return minShare
	}
	return max(c.getNeededShare(), lowestShare)
}

// getNeededShare returns the part of the time that the compactor needs. Waiting lets the regions fill with
// garbage, which makes their rewrites cheaper.
func (c *compactor) getNeededShare() float64 {
	e := c.engine
	if c.isUrgent() {
		return 1
	}
	// Overwritten versions up to the tolerated ratio cost only space. Their rewrites would slow the reads after a burst.
	toleratedSize := min(c.plan.overwrittenSize, toleratedGarbageRatio*c.plan.liveSize)
	excessSize := c.plan.garbageSize - toleratedSize*3/4
	share := excessSize / (c.plan.liveSize + laxGarbageRatio*float64(e.config.MemoryBudget)) / 2
	if len(c.plan.regions) > 0 && c.plan.regions[0].isSlowToRead() {
		share = maxReclamationShare
	}
	if len(c.tiers) > 0 {
		share = max(share, 2*minShare)
	}
	pressure := e.getCompactionPressure()
	return max(min(share, maxReclamationShare), pressure*pressure) * float64(e.config.Platform.CoreCount())
}

// renewPlan keeps a recent plan that was slow to make, because checkpoints can be frequent and small.
func (c *compactor) renewPlan() error {
	getTime := c.engine.config.Platform.Monotonic
	startTime := getTime()
	policy := c.policy.Load()
	if startTime < c.nextPlanTime && !c.isUrgent() && policy != nil && *policy == c.selectPolicy() {
		c.isUnfinished.Store(true)
		return nil
	}
	err := c.makePlan()
	c.nextPlanTime = getTime() + min(planIntervalRatio*(getTime()-startTime), maxPlanInterval)
	return err
}

func (c *compactor) makePlan() error {
	e := c.engine
	if err := e.BeginUse(); err != nil {
		return err
	}
	defer e.EndUse()
	rule := *e.durableRule.Load()
	pacer := e.newPacer(func() float64 { return c.getShare(minPlanShare) })
	pause := func() bool {
		pacer.pause()
		return !e.isClosed.Load()
	}
	policy := c.selectPolicy()
	c.policy.Store(&policy)
	samples := e.database.lookupIndex.Survey(getStoredExpiry, pause)
	policy.adjustSamples(samples, rule)
	comparisonCount := 0
	slices.SortFunc(samples, func(a, b lookup.Sample) int {
		comparisonCount++
		pacer.pauseAt(comparisonCount)
		return bytes.Compare(a.Key, b.Key)
	})
	regions := divideIntoRegions(samples, rule, c.cursor, policy, float64(e.getTableSize()))
	if e.snapshotCount.Load() > 0 { // It would keep the inputs, for whose space other blobs would be deleted.
		regions = slices.DeleteFunc(regions, func(r region) bool { return layout.BlobKeys.Covers(r.span) })
	}
	c.plan = planReclamation(regions, c.scanWaste.listKeys(), c.cursor, policy)
	c.growthCount++
	if c.plan.garbageSize <= c.previousGarbageSize {
		c.growthCount = 0
	}
	c.previousGarbageSize = c.plan.garbageSize
	c.publishPlan()
	return nil
}

// publishPlan keeps garbage that has been growing a threat until its pressure has fallen below 1.
func (c *compactor) publishPlan() {
	previous := c.garbage.Load()
	wasThreat := previous != nil && previous.isGrowing && c.engine.getGarbagePressure(previous) >= 1
	c.garbage.Store(&garbageEstimate{
		totalSize:       max(c.plan.garbageSize, 0),
		overwrittenSize: c.plan.overwrittenSize,
		liveSize:        c.plan.liveSize,
		isGrowing:       c.growthCount >= minGrowthCount || wasThreat,
	})
}

// rewriteNextRegion rewrites the start of the plan's first region, or drops the region if the disk lacks the space.
func (c *compactor) rewriteNextRegion() (isRewritten bool, err error) {
	next := c.plan.regions[0]
	end, err := c.rewriteSpan(next.span, c.getMaxOutputBytes(&next))
	if err != nil {
		return false, err
	}
	if bytes.Equal(end, next.span.Start) { // A later region may have no live records to copy.
		c.isUnfinished.Store(true)
		c.removeNextRegion()
		return false, nil
	}
	if layout.FindNamespace(next.span.Start).HoldsRecords() && !next.isCheap() {
		c.cursor = end
	}
	c.scanWaste.forgetSpan(keyspace.Span{Start: next.span.Start, End: end})
	if bytes.Equal(end, next.span.End) {
		c.removeNextRegion()
	} else {
		c.plan.regions[0].span.Start = end
		c.plan.regions[0].isStarted = true
	}
	return true, nil
}

// getMaxOutputBytes returns the disk space for the next rewrite of next. It is 0 if the region is unlikely to
// be finished, because the files that a rewrite only cuts keep their space.
func (c *compactor) getMaxOutputBytes(next *region) int64 {
	c.engine.checkDiskSpace()
	size := c.engine.diskSpace.Load().rewritableBytes
	if size < minOutputBytes || !next.isStarted && next.getLiveSize() > float64(size) {
		return 0
	}
	return size
}

func (c *compactor) removeNextRegion() {
	c.plan.garbageSize -= c.plan.regions[0].getGarbageSize()
	c.plan.overwrittenSize -= c.plan.regions[0].overwrittenSize + c.plan.regions[0].cutSize
	c.plan.regions = c.plan.regions[1:]
	c.publishPlan()
}

package engine

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

const (
	// maxReclamationShare is the most of the time for garbage that is not a threat. Records that expire
	// together after a sale must not take a busy core.
	maxReclamationShare = 1.0 / 3
	// The share of the time grows with the garbage, relative to the live data and laxGarbageRatio memory budgets.
	// With little data, keys of a short lifetime then mostly expire before a rewrite has copied them.
	laxGarbageRatio = 12
	// Garbage is a threat above maxGarbageRatio times the live data and the memory budget, if it has grown
	// at each of the last minGrowthCount plans. The store then sheds writes.
	maxGarbageRatio = 2
	minGrowthCount  = 3
	// minRewriteBytes is what a rewrite reads before it ends early for another change of the disk.
	minRewriteBytes = 1 << 20
	// bucketSkipInterval is the records between two attempts to seek past an expired bucket. Most buckets
	// have one record, and a seek reads a block of each table.
	bucketSkipInterval = 1024
	// minRewritesPerPlan keeps frequent checkpoints from spending all the time on plans.
	minRewritesPerPlan = 4
	// maxPlansPerRequest bounds the work between two checkpoints if the estimates stay wrong.
	maxPlansPerRequest = 32
	// minOutputBytes is the free space below which a rewrite copies no record.
	minOutputBytes = 256 << 10
)

// reclaimer keeps the files in proportion to the live data. It finds the regions with many expired,
// overwritten or deleted records, or with many small tables, and replaces each by its live records in one change of
// the database. That changes no logical state, so each replica does it alone.
//
// Pebble's compactions cannot do this: they do not know expiry, they start only when a level grows, and they
// never merge the tables of the last level. While writes keep them busy, they alone remove the overwritten versions.
type reclaimer struct {
	engine    *Engine
	executor  platform.Executor
	scanWaste scanWasteSample

	isRequested atomic.Bool
	// isBehind is true while garbage is a threat.
	isBehind     atomic.Bool
	garbageBytes atomic.Uint64
	// replacesCompaction is true while rewrites reach most of level 0, for another reason than overwritten versions.
	// A compaction would copy the same records, expired ones too, until a rewrite cancelled it.
	replacesCompaction atomic.Bool
	// policy is that of the last plan.
	policy atomic.Pointer[planPolicy]
	// isUnfinished is true if the last run has left garbage, for lack of disk space or of plans.
	isUnfinished atomic.Bool

	// The remaining fields belong to the executor.
	plan reclamationPlan
	// cursor is where the last rewrite of records has ended.
	cursor []byte
	// previousGarbageSize is that of the previous plan when it was made, and growthCount is the plans in a
	// row that exceeded their predecessors.
	previousGarbageSize float64
	growthCount         int
	// peakMergeSize is the highest mergeSize since the last plan without a merge.
	peakMergeSize float64
}

// request makes the reclaimer examine the tables. It never blocks.
func (r *reclaimer) request() {
	if !r.isRequested.Swap(true) {
		r.executor.Submit(r.run)
	}
}

// selectPolicy returns the policy for the current state of the disk.
func (r *reclaimer) selectPolicy() planPolicy {
	e := r.engine
	policy := planPolicy{isDiskLow: e.isDiskLow.Load(), isDiskCritical: e.isDiskCritical.Load()}
	if space := e.diskSpace.Load(); space.needsFewerRuns {
		policy.isDiskLow = true // Merges that left files cut would make it so.
		policy.mergedRunCount = minMergedRunCount
	} else if space.lacksCompactionSpace {
		policy.mergedRunCount = minDeepRunCount
	} else {
		policy.isCompacting = !policy.isDiskLow && e.isCompacting()
	}
	return policy
}

// needsNewPlan reports whether the reclaimer may have work that no checkpoint has announced. It never blocks.
func (r *reclaimer) needsNewPlan() bool {
	policy := r.policy.Load()
	return policy != nil && *policy != r.selectPolicy() || r.isUnfinished.Swap(false) || r.engine.delaysDeletes.Load()
}

// run is one task however much it finds, because that depends on Pebble's goroutines, and the tasks of a
// simulation must not.
func (r *reclaimer) run() {
	e := r.engine
	r.isRequested.Store(false)
	for planCount := range maxPlansPerRequest {
		rewriteCount, err := r.runPlan()
		if err != nil && !errors.Is(err, ErrClosed) && e.failure.Load() == nil {
			e.config.Logger.Warn("reclaiming disk space failed", "error", err)
		}
		// Pebble deletes the files of the last rewrite later, so their space may yet allow another.
		if rewriteCount == 0 && (planCount == 0 || !r.isUnfinished.Load()) {
			e.renewDeleteAllowance()
		}
		if err != nil || rewriteCount == 0 || r.isRequested.Load() {
			return
		}
	}
	r.isUnfinished.Store(e.isDiskLow.Load())
}

// runPlan makes a plan and carries it out, until a request supersedes it.
func (r *reclaimer) runPlan() (rewriteCount int, err error) {
	err = r.makePlan()
	for err == nil && r.hasWork() && (rewriteCount < minRewritesPerPlan || !r.isRequested.Load()) {
		var isRewritten bool
		isRewritten, err = r.rewriteNextRegion()
		if isRewritten {
			rewriteCount++
		}
	}
	return rewriteCount, err
}

// getPressure returns the size of the garbage relative to the live data.
func (r *reclaimer) getPressure() float64 { return r.getRelativeSize(r.plan.garbageSize) }

func (r *reclaimer) getRelativeSize(size float64) float64 {
	return size / (r.plan.liveSize + float64(r.engine.config.MemoryBudget))
}

// isUrgent is true from the time at which the garbage exceeds the space that is left for writes.
func (r *reclaimer) isUrgent() bool {
	space := r.engine.diskSpace.Load()
	isShortOfSpace := space.needsFewerRuns || r.plan.garbageSize > float64(space.writableBytes)
	return r.isBehind.Load() || r.engine.isDiskLow.Load() || isShortOfSpace
}

// hasWork is false for little garbage while a snapshot is open. A rewrite would keep that snapshot from
// releasing any obsolete table.
func (r *reclaimer) hasWork() bool {
	if len(r.plan.regions) == 0 {
		return false
	}
	isNeeded := r.getPressure() >= minGarbageShare || r.isUrgent() || r.plan.regions[0].isSlowToRead()
	return isNeeded || r.engine.database.snapshotCount.Load() == 0
}

// getShare returns the part of the time that the reclaimer needs. Waiting lets the regions fill with
// garbage, which makes their rewrites cheaper.
func (r *reclaimer) getShare() float64 {
	if r.isUrgent() || r.engine.diskWaiterCount.Load() > 0 {
		return 1
	}
	share := r.plan.garbageSize / (r.plan.liveSize + laxGarbageRatio*float64(r.engine.config.MemoryBudget)) / 2
	switch {
	case len(r.plan.regions) == 0:
	case r.plan.regions[0].needsMerge:
		// A merge should end when the tables that have arrived since its start are about as large.
		const gain = 2
		share = max(share, gain*((r.plan.mergeSize+1.25*r.plan.newKeySize)/r.peakMergeSize-1))
	case r.plan.regions[0].isSlowToRead():
		share = maxReclamationShare
	}
	share = min(share, maxReclamationShare)
	share *= float64(r.engine.config.Platform.CoreCount())
	if r.replacesCompaction.Load() {
		// Level 0 grows for as long as one pass over the keys takes, so a deep one is no emergency here.
		excessSublevels := max(r.engine.level0Sublevels.Load()-compactionSublevels, 0)
		urgency := float64(excessSublevels) / (maxLevel0Sublevels - compactionSublevels)
		return max(share, urgency*urgency*float64(r.engine.config.Platform.CoreCount()))
	}
	return share
}

func (r *reclaimer) makePlan() error {
	e := r.engine
	if err := e.BeginUse(); err != nil {
		return err
	}
	defer e.EndUse()
	rule := *e.durableRule.Load()
	pacer := e.newPacer(func() float64 { return max(r.getShare(), maxReclamationShare) })
	pause := func() bool {
		pacer.pause()
		return !e.isClosed.Load()
	}
	policy := r.selectPolicy()
	r.policy.Store(&policy)
	samples := e.database.lookupIndex.Survey(getStoredExpiry, !policy.isCompacting, pause)
	policy.adjustSamples(samples)
	comparisonCount := 0
	slices.SortFunc(samples, func(a, b lookup.Sample) int {
		comparisonCount++
		pacer.pauseAt(comparisonCount)
		return bytes.Compare(a.Key, b.Key)
	})
	regions := divideIntoRegions(samples, rule, r.cursor, policy)
	r.plan = planReclamation(regions, r.scanWaste.listKeys(), r.cursor, policy)
	r.growthCount++
	if r.plan.garbageSize <= r.previousGarbageSize {
		r.growthCount = 0
	}
	r.previousGarbageSize = r.plan.garbageSize
	r.peakMergeSize = max(r.peakMergeSize, r.plan.mergeSize)
	if r.plan.mergeSize == 0 {
		r.peakMergeSize = 0
	}
	r.publishPlan()
	return nil
}

func (r *reclaimer) publishPlan() {
	r.garbageBytes.Store(uint64(max(r.plan.garbageSize, 0)))
	isMerging := slices.ContainsFunc(r.plan.regions, func(planned region) bool { return planned.needsMerge })
	// Compactions remove the overwritten versions, and the throttle bounds them.
	pressure := r.getRelativeSize(r.plan.garbageSize - r.plan.overwrittenSize)
	r.replacesCompaction.Store(isMerging || pressure >= minGarbageShare)
	isGrowing := r.growthCount >= minGrowthCount || r.isBehind.Load()
	r.isBehind.Store(isGrowing && pressure > maxGarbageRatio)
}

// rewriteNextRegion rewrites the start of the plan's first region, or drops the region if the disk lacks the space.
func (r *reclaimer) rewriteNextRegion() (isRewritten bool, err error) {
	next := r.plan.regions[0]
	for r.engine.diskWaiterCount.Load() > 0 {
		time.Sleep(minWorkTime) // A mutex lets its last holder overtake a waiter.
	}
	var end []byte
	err = r.engine.changeDisk(func() (err error) {
		end, err = r.rewriteSpan(next.span, r.getMaxOutputBytes(&next))
		return err
	})
	if err != nil {
		r.replacesCompaction.Store(false)
		r.isBehind.Store(false) // Shedding would also stop the deletions that free a full disk.
		return false, err
	}
	if bytes.Equal(end, next.span.Start) { // A later region may have no live records to copy.
		r.isUnfinished.Store(true)
		r.removeNextRegion()
		return false, nil
	}
	if layout.FindNamespace(next.span.Start).HoldsRecords() && !next.isCheap() {
		r.cursor = end
	}
	r.scanWaste.forgetSpan(keyspace.Span{Start: next.span.Start, End: end})
	if bytes.Equal(end, next.span.End) {
		r.removeNextRegion()
	} else {
		r.plan.regions[0].span.Start = end
		r.plan.regions[0].isStarted = true
	}
	return true, nil
}

// getMaxOutputBytes returns the disk space for the next rewrite of next. It is 0 if the region is unlikely to
// be finished, because the files that a rewrite only cuts keep their space.
func (r *reclaimer) getMaxOutputBytes(next *region) int64 {
	r.engine.checkDiskSpace()
	size := r.engine.diskSpace.Load().rewritableBytes
	if size < minOutputBytes || !next.isStarted && next.getLiveSize() > float64(size) {
		return 0
	}
	return size
}

func (r *reclaimer) removeNextRegion() {
	r.plan.garbageSize -= r.plan.regions[0].getGarbageSize()
	r.plan.overwrittenSize -= r.plan.regions[0].overwrittenSize
	r.plan.regions = r.plan.regions[1:]
	r.publishPlan()
}

// rewriteSpan replaces the start of span by its live records, and returns the end of that part, which is
// empty if the first record exceeds maxOutputBytes. The caller holds diskMutex, so the span does not change meanwhile.
func (r *reclaimer) rewriteSpan(span keyspace.Span, maxOutputBytes int64) (end []byte, err error) {
	e := r.engine
	writer := e.newTableWriter(nil, maxTableSize)
	defer writer.removeTables()
	writer.pacer = e.newPacer(r.getShare)
	var expiredCount uint64
	if layout.FindNamespace(span.Start).Contents != layout.Garbage {
		span.End, expiredCount, err = r.copyLiveRecords(span, writer, maxOutputBytes)
		if err != nil || span.IsEmpty() {
			return span.End, err
		}
	}
	paths, err := writer.finish()
	if err != nil {
		return nil, err
	}
	if err := e.database.replaceSpan(span, paths); err != nil {
		return nil, classifyError(err)
	}
	if r.isUrgent() {
		e.database.lookupIndex.CloseObsoleteFiles()
	}
	e.removedExpiredCount.Add(expiredCount)
	return span.End, nil
}

// copyLiveRecords copies from the start of span, until its end, until another change of the disk waits, or until it
// has written maxOutputBytes.
func (r *reclaimer) copyLiveRecords(
	span keyspace.Span, writer *tableWriter, maxOutputBytes int64,
) (end []byte, expiredCount uint64, err error) {
	e := r.engine
	disk, err := e.database.newPointReader()
	if err != nil {
		return nil, 0, err
	}
	defer func() { err = errors.Join(err, disk.close()) }()
	rule := *e.durableRule.Load()
	stored := newRangeReader(disk, span, lookup.Extent{RecordCount: math.MaxInt32, ByteCount: regionBytes})
	if removalTime := rule.GetRemovalTime(span); removalTime != 0 {
		expiredCount = uint64(stored.skipExpiredTables(removalTime))
	}
	readBytes := 0
	var outputBytes int64
	for index, key := 0, stored.seek(span.Start); key != nil && writer.err == nil; index++ {
		writer.pacer.pauseAt(index)
		if readBytes >= minRewriteBytes && (e.diskWaiterCount.Load() > 0 || e.isClosed.Load()) {
			return bytes.Clone(key), expiredCount, nil
		}
		value, isPresent, err := stored.getValue()
		if err != nil {
			return nil, 0, err
		}
		readBytes += len(key) + len(value)
		switch expiresAt := getStoredExpiry(key, value); {
		case !isPresent:
		case !canRemove(rule, key, expiresAt):
			outputBytes += int64(len(key) + len(value) + 2*recordOverhead) // With its index and filter.
			if outputBytes > maxOutputBytes && index == 0 {
				return span.Start, 0, nil
			}
			if outputBytes > maxOutputBytes {
				return bytes.Clone(key), expiredCount, writer.err
			}
			writer.set(key, value)
		case key[0] == layout.DataPrefix:
			expiredCount++
		case index%bucketSkipInterval == 0 && layout.IsBucketKey(key, expiresAt):
			key = stored.seek(keyspace.PrefixSpan(key[:len(key)-layout.DigestSize]).End) // The whole bucket has expired.
			continue
		}
		key = stored.next()
	}
	return span.End, expiredCount, writer.err
}

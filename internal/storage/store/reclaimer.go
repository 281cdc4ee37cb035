package store

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/lookup"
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
)

// reclaimer keeps the files in proportion to the live data. It finds the regions with many expired or
// deleted records, or with many small tables, and replaces each by its live records in one change of the
// database. That changes no logical state, so each replica does it alone.
//
// Pebble's compactions cannot do this: they do not know expiry, they start only when a level grows, and they
// never merge the tables of the last level.
type reclaimer struct {
	engine    *engine
	executor  platform.Executor
	scanWaste scanWasteSample

	isRequested atomic.Bool
	// isBehind is true while garbage is a threat.
	isBehind     atomic.Bool
	garbageBytes atomic.Uint64
	// replacesCompaction is true while rewrites reach most of level 0. A compaction would copy the same
	// records, expired ones too, until a rewrite cancelled it.
	replacesCompaction atomic.Bool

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

// run is one task however much it finds, because that depends on Pebble's goroutines, and the tasks of a
// simulation must not.
func (r *reclaimer) run() {
	e := r.engine
	r.isRequested.Store(false)
	for range maxPlansPerRequest {
		err := r.makePlan()
		rewriteCount := 0
		for err == nil && r.hasWork() && (rewriteCount < minRewritesPerPlan || !r.isRequested.Load()) {
			err = r.rewriteNextRegion()
			rewriteCount++
		}
		if err != nil && !errors.Is(err, ErrClosed) && e.failure.Load() == nil {
			e.config.Logger.Warn("reclaiming disk space failed", "error", err)
		}
		if err != nil || rewriteCount == 0 || r.isRequested.Load() {
			return
		}
	}
}

// getPressure returns the size of the garbage relative to the live data.
func (r *reclaimer) getPressure() float64 {
	return r.plan.garbageSize / (r.plan.liveSize + float64(r.engine.config.MemoryBudget))
}

func (r *reclaimer) isUrgent() bool { return r.isBehind.Load() || r.engine.isDiskLow.Load() }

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
	if err := e.beginUse(); err != nil {
		return err
	}
	defer e.endUse()
	rule := *e.durableRule.Load()
	pacer := e.newPacer(func() float64 { return max(r.getShare(), maxReclamationShare) })
	samples := e.database.lookupIndex.Survey(nil, getStoredExpiry, func() bool {
		pacer.pause()
		return !e.isClosed.Load()
	})
	comparisonCount := 0
	slices.SortFunc(samples, func(a, b lookup.Sample) int {
		comparisonCount++
		pacer.pauseAt(comparisonCount)
		return bytes.Compare(a.Key, b.Key)
	})
	r.plan = planReclamation(divideIntoRegions(samples, rule, r.cursor), r.scanWaste.listKeys(), r.cursor)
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
	r.replacesCompaction.Store(isMerging || r.getPressure() >= minGarbageShare)
	isGrowing := r.growthCount >= minGrowthCount || r.isBehind.Load()
	r.isBehind.Store(isGrowing && r.getPressure() > maxGarbageRatio)
}

func (r *reclaimer) rewriteNextRegion() error {
	next := r.plan.regions[0]
	for r.engine.diskWaiterCount.Load() > 0 {
		time.Sleep(minWorkTime) // A mutex lets its last holder overtake a waiter.
	}
	var end []byte
	err := r.engine.changeDisk(func() (err error) {
		end, err = r.rewriteSpan(next.span)
		return err
	})
	if err != nil {
		r.replacesCompaction.Store(false)
		r.isBehind.Store(false) // Shedding would also stop the deletions that free a full disk.
		return err
	}
	if holdsRecords(next.span.Start[0]) && !next.isCheap() {
		r.cursor = end
	}
	r.scanWaste.forgetSpan(keyspace.Span{Start: next.span.Start, End: end})
	if bytes.Equal(end, next.span.End) {
		r.plan.regions = r.plan.regions[1:]
		r.plan.garbageSize -= next.getGarbageSize()
		r.publishPlan()
	} else {
		r.plan.regions[0].span.Start = end
	}
	return nil
}

// rewriteSpan replaces the start of span by its live records, and returns the end of that part. The caller
// holds diskMutex, so no key of the span changes on the disk meanwhile.
func (r *reclaimer) rewriteSpan(span keyspace.Span) (end []byte, err error) {
	e := r.engine
	writer := e.newTableWriter(nil, maxTableSize)
	defer writer.removeTables()
	writer.pacer = e.newPacer(r.getShare)
	var expiredCount uint64
	if span.Start[0] != namespaceExpiry {
		span.End, expiredCount, err = r.copyLiveRecords(span, writer)
		if err != nil {
			return nil, err
		}
	}
	paths, err := writer.finish()
	if err != nil {
		return nil, err
	}
	if err := e.database.replaceSpan(span, paths); err != nil {
		return nil, classifyError(err)
	}
	e.removedExpiredCount.Add(expiredCount)
	return span.End, nil
}

// copyLiveRecords copies from the start of span, until its end or until another change of the disk waits.
func (r *reclaimer) copyLiveRecords(
	span keyspace.Span, writer *tableWriter,
) (end []byte, expiredCount uint64, err error) {
	e := r.engine
	disk, err := e.database.newPointReader()
	if err != nil {
		return nil, 0, err
	}
	defer func() { err = errors.Join(err, disk.close()) }()
	rule := *e.durableRule.Load()
	stored := newRangeReader(disk, span, lookup.Extent{RecordCount: math.MaxInt32, ByteCount: regionBytes})
	if rule.canRemoveAllExpired(span) {
		expiredCount = uint64(stored.skipExpiredTables(rule.logTime))
	}
	readBytes := 0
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
		switch record := (cache.Record{ExpiresAt: getStoredExpiry(key, value)}); {
		case !isPresent:
		case !rule.canRemove(key, &record):
			writer.set(key, value)
		case key[0] == namespaceData:
			expiredCount++
		case index%bucketSkipInterval == 0 && isBucketKey(key, record.ExpiresAt):
			key = stored.seek(keyspace.PrefixSpan(key[:len(key)-digestSize]).End) // The whole bucket has expired.
			continue
		}
		key = stored.next()
	}
	return span.End, expiredCount, writer.err
}

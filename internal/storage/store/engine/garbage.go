package engine

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

const (
	// maxRegionFileCount bounds the files of one rewrite.
	maxRegionFileCount = 256
	// minGarbageShare is the part of a region that must be garbage. It bounds the wasted disk space, and its
	// inverse bounds the bytes that are rewritten for each byte of garbage.
	minGarbageShare = 1.0 / 8
	// minCriticalGarbageShare replaces it on a critical disk. The deletions of scattered keys would otherwise use up
	// the reserve of a large store before any region has enough garbage.
	minCriticalGarbageShare = 1.0 / 256
	// Overwritten versions count from minOverwrittenBytes in total on, so a small hot set is left to tiers.
	minOverwrittenBytes = minTableSize
	// Each file of a region beyond freeFileCount counts as fileGarbageBytes, so small tables are merged.
	freeFileCount    = 4
	fileGarbageBytes = 512 << 10
	// A table that is fileSizeRatio times smaller than its predecessor starts a region. The small tables of
	// time-ordered keys thus merge with each other before they merge with a large one.
	fileSizeRatio = 16
	// Tables of alternating sizes would then never merge, so that rule ends at maxStepFileCount files in the size of one
	// merge.
	maxStepFileCount = 32
	// Without the disk space for tiers, a region is merged from minDeepRunCount overlapping tables on, or from
	// minMergedRunCount if their reserve is about to refuse writes.
	minDeepRunCount   = 15
	minMergedRunCount = 4
	// A rewrite whose priority is at least minCheapPriority merges a few tiny tables, and waits for no other.
	minCheapPriority = 8
)

// region is a span of one namespace, with an estimate of what its tables hold. Sizes are in bytes.
type region struct {
	span keyspace.Span
	// size is that of all pairs, of which deadSize is expired, overwritten, hidden by a range deletion or a
	// deletion itself. overwrittenSize is the part of deadSize that is only overwritten.
	size, deadSize, overwrittenSize float64
	// deletedSize is that of the other pairs that a newer deletion hides.
	deletedSize float64
	// recordSize and recordCount describe the pairs that are not deletions.
	recordSize, recordCount  float64
	deletionCount, fileCount float64
	sampleCount              int
	// excisedSize is the bytes of the files that a rewrite would not write again, apart from dead pairs.
	excisedSize float64
	// cutSize is the bytes that cuts have left unused in the files, however few.
	cutSize float64
	// foreignSize is that of the pairs in tables whose filters the lookup index cannot use.
	foreignSize float64
	// scanWaste is the cost that scans have paid for the region's garbage and overlapping tables, in the
	// bytes that could have been rewritten for it.
	scanWaste float64
	// runBits has one bit for each run with samples.
	runBits uint64
	// needsMerge is set for overlapping tables that no tier will merge.
	needsMerge bool
	// isStarted is set once a rewrite has replaced the start of the region.
	isStarted bool
}

// awaitsTier reports whether tiers merge the table of sample, which they do more cheaply than a rewrite.
func awaitsTier(sample *lookup.Sample) bool {
	return sample.Table.IsInLevel0() && layout.FindNamespace(sample.Key).HoldsRecords()
}

func (r *region) addSample(sample *lookup.Sample, rule RemovalRule) {
	size := float64(sample.Size)
	r.size += size
	r.sampleCount++
	r.cutSize += float64(sample.ExcisedSize + sample.MinorExcisedSize)
	r.runBits |= 1 << (sample.RunIndex % 64)
	r.needsMerge = r.needsMerge || sample.Table.BlocksTiers()
	if !awaitsTier(sample) {
		r.fileCount += float64(sample.FileShare)
	}
	r.excisedSize += float64(sample.ExcisedSize + sample.ExcessIndexSize)
	if sample.HasForeignFilter {
		r.foreignSize += size
	}
	if sample.IsDeletion {
		r.deletionCount += float64(sample.PairCount)
	} else {
		r.recordSize += size
		r.recordCount += float64(sample.PairCount)
	}
	isObsolete := sample.IsDeletion || sample.IsHidden || layout.FindNamespace(sample.Key).Contents == layout.Garbage
	switch {
	case isObsolete || canRemove(rule, sample.Key, sample.ExpiresAt):
		r.deadSize += size
	case sample.IsOverwritten:
		r.deadSize += size
		r.overwrittenSize += size
	case sample.IsDeleted:
		r.deletedSize += size
	}
}

func (r *region) countRuns() int { return bits.OnesCount64(r.runBits) }

// getGarbageSize assumes that each deletion hides at least a record of the average size, because the samples miss
// a small share of deleted records.
func (r *region) getGarbageSize() float64 {
	deletedSize := max(r.deletedSize, r.deletionCount*r.recordSize/max(r.recordCount, 1))
	return min(r.deadSize+deletedSize, r.size) + r.excisedSize
}

// getLiveSize estimates the output of a rewrite.
func (r *region) getLiveSize() float64 { return r.size + r.excisedSize - r.getGarbageSize() }

// isSlowToRead reports whether reads have wasted as much time as a rewrite takes, or soon will.
func (r *region) isSlowToRead() bool { return r.needsMerge || r.scanWaste >= max(r.size, 1) }

// getPriority returns the gain of a rewrite relative to its cost.
func (r *region) getPriority() float64 {
	gain := r.getGarbageSize() + max(r.fileCount-freeFileCount, 0)*fileGarbageBytes + 2*minGarbageShare*r.foreignSize
	if r.isSlowToRead() {
		gain += r.size
	}
	return gain / max(r.size, 1)
}

// endsBetween reports whether the region, whose last sample is previous, ends before next.
func (r *region) endsBetween(previous, next *lookup.Sample, policy planPolicy, tableSize float64) bool {
	if policy.isDiskLow {
		// The remainder of a cut file is a region of its own, which needs little space and frees much.
		isBesideRemainder := next.ExcisedSize > next.Size || previous.ExcisedSize > previous.Size
		return next.IsFirst && (r.size >= tableSize/2 || isBesideRemainder) && !bytes.Equal(previous.Key, next.Key)
	}
	// Each rewrite cuts a table of every run, which costs more than passing a few dead records.
	isFull := r.size-r.deadSize/2 >= tablesPerStep*tableSize || r.fileCount >= maxRegionFileCount
	isMuchSmaller := next.IsFirst && !awaitsTier(next) &&
		fileSizeRatio*next.Size/next.FileShare < previous.Size/previous.FileShare
	return (isFull || isMuchSmaller) && !bytes.Equal(previous.Key, next.Key)
}

// startRegion divides the last of regions at start.
func startRegion(regions []region, start []byte) []region {
	last := &regions[len(regions)-1]
	next := region{span: keyspace.Span{Start: start, End: last.span.End}}
	last.span.End = start
	return append(regions, next)
}

// planPolicy is what a plan depends on, apart from the tables.
type planPolicy struct {
	// On a low disk the plan is one pass in key order that leaves no file cut, because only whole files free space.
	isDiskLow, isDiskCritical bool
	// mergedRunCount is the overlapping tables from which a region is merged, or 0 if tiers do that.
	mergedRunCount int
}

// adjustSamples changes samples to what counts under p.
func (p planPolicy) adjustSamples(samples []lookup.Sample, rule RemovalRule) {
	var totalSize, overwrittenSize, minorExcisedSize float64
	for index := range samples {
		sample := &samples[index]
		totalSize += float64(sample.Size)
		minorExcisedSize += float64(sample.MinorExcisedSize)
		if sample.IsOverwritten {
			overwrittenSize += float64(sample.Size)
		}
	}
	// The deletions of many short spans leave much in all. A sweep over the keys leaves little, so this starts only one.
	countsEachCut := p.isDiskLow || minorExcisedSize >= max(minGarbageShare*totalSize, minTableSize)
	for index := range samples {
		sample := &samples[index]
		if countsEachCut {
			sample.ExcisedSize += sample.MinorExcisedSize
			sample.MinorExcisedSize = 0
		}
		if p.isDiskLow {
			if sample.IsFirst { // Regions then end between tables. Otherwise each rewrite would make garbage for the next.
				sample.Key = sample.Table.Span.Start
			}
			continue
		}
		sample.IsOverwritten = sample.IsOverwritten && overwrittenSize >= minOverwrittenBytes
		if canRemove(rule, sample.Key, sample.ExpiresAt) && isExpiringSoon(sample.Table, rule) {
			sample.ExpiresAt = 0
		}
	}
}

func (p planPolicy) selectsRegion(r *region) bool {
	switch {
	case p.isDiskCritical:
		return r.needsMerge || r.getGarbageSize() >= minCriticalGarbageShare*r.size
	case p.isDiskLow: // Rewrites with little space make a few small tables, which they must not merge without end.
		return r.needsMerge || r.getGarbageSize() >= minGarbageShare*r.size || r.fileCount >= maxStepFileCount
	default:
		return r.getPriority() >= minGarbageShare
	}
}

// divideIntoRegions returns regions that contain all samples, which are in key order. cursor is a bound.
func divideIntoRegions(
	samples []lookup.Sample, rule RemovalRule, cursor []byte, policy planPolicy, tableSize float64,
) (regions []region) {
	for index := range samples {
		key := samples[index].Key
		switch {
		case index == 0 || key[0] != samples[index-1].Key[0]:
			regions = append(regions, region{span: keyspace.PrefixSpan(key[:1])})
		case bytes.Compare(samples[index-1].Key, cursor) < 0 && bytes.Compare(cursor, key) <= 0:
			regions = startRegion(regions, cursor)
		case regions[len(regions)-1].endsBetween(&samples[index-1], &samples[index], policy, tableSize):
			regions = startRegion(regions, key)
		}
		regions[len(regions)-1].addSample(&samples[index], rule)
	}
	if policy.isDiskLow {
		return regions
	}
	return joinSmallRegions(regions, samples, rule, tableSize)
}

// joinSmallRegions joins adjacent regions that fit in one merge and have maxStepFileCount files together.
func joinSmallRegions(
	regions []region, samples []lookup.Sample, rule RemovalRule, tableSize float64,
) (joined []region) {
	for len(regions) > 0 {
		var size, fileCount float64
		var regionCount, sampleCount int
		for _, r := range regions {
			isFull := size+r.size > tablesPerStep*tableSize || fileCount+r.fileCount > maxRegionFileCount
			if isFull || r.span.Start[0] != regions[0].span.Start[0] {
				break
			}
			size += r.size
			fileCount += r.fileCount
			regionCount++
			sampleCount += r.sampleCount
		}
		next := regions[0]
		if fileCount < maxStepFileCount || (fileCount-freeFileCount)*fileGarbageBytes < minGarbageShare*size {
			regionCount = 1
			sampleCount = next.sampleCount
		}
		next.span.End = regions[regionCount-1].span.End
		for index := regions[0].sampleCount; index < sampleCount; index++ {
			next.addSample(&samples[index], rule)
		}
		joined = append(joined, next)
		regions = regions[regionCount:]
		samples = samples[sampleCount:]
	}
	return joined
}

// reclamationPlan is the regions that are worth a rewrite, in the order of their rewrites.
type reclamationPlan struct {
	regions []region
	// garbageSize is that of regions, and liveSize is all pairs that are not garbage.
	garbageSize, liveSize float64
	// overwrittenSize is the overwritten versions and the unused parts of cut files, also outside regions.
	overwrittenSize float64
}

// planReclamation selects among regions, which are in key order. Each of wastedKeys stands for scanWasteUnit.
// cursor is where the last rewrite has ended.
func planReclamation(regions []region, wastedKeys [][]byte, cursor []byte, policy planPolicy) (plan reclamationPlan) {
	for _, key := range wastedKeys {
		index, _ := slices.BinarySearchFunc(regions, key, func(r region, key []byte) int {
			return cmp.Or(bytes.Compare(r.span.End, key), -1)
		})
		if index < len(regions) && regions[index].span.Contains(key) {
			regions[index].scanWaste += scanWasteUnit
		}
	}
	for _, r := range regions {
		r.needsMerge = r.needsMerge || policy.mergedRunCount > 0 && r.countRuns() >= policy.mergedRunCount
		plan.overwrittenSize += r.overwrittenSize + r.cutSize
		plan.liveSize += r.getLiveSize()
		if policy.selectsRegion(&r) {
			plan.regions = append(plan.regions, r)
			plan.garbageSize += r.getGarbageSize()
		}
	}
	orderRegions(plan.regions, cursor, policy)
	return plan
}

// getSamplingError returns at least three standard deviations of the estimated share of garbage.
func (r *region) getSamplingError() float64 { return 1.5 / math.Sqrt(float64(max(r.sampleCount, 1))) }

func (r *region) isCheap() bool { return r.getPriority() >= minCheapPriority }

// orderRegions puts first the regions that are cheap or slow to read, and last those that are certainly below the mean
// priority. Equals continue in key order from cursor: an order by priority would follow the noise of the samples, and
// leave slivers between the rewritten regions that keep whole files on the disk.
func orderRegions(regions []region, cursor []byte, policy planPolicy) {
	var totalGain, totalSize float64
	for _, r := range regions {
		totalGain += min(r.getPriority(), 1) * r.size
		totalSize += r.size
	}
	meanPriority := totalGain / max(totalSize, 1)
	getRank := func(r *region) (rank int) {
		switch {
		case r.isCheap(), policy.isDiskLow && r.excisedSize > r.size:
			return -1
		case r.isSlowToRead() && !policy.isDiskLow:
			return 0
		case r.getPriority()+r.getSamplingError() < meanPriority && !policy.isDiskLow:
			return 3
		case bytes.Compare(r.span.End, cursor) > 0:
			return 1
		default:
			return 2
		}
	}
	slices.SortStableFunc(regions, func(a, b region) int { return cmp.Compare(getRank(&a), getRank(&b)) })
}

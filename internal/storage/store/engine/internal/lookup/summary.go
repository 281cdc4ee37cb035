package lookup

import (
	"math/bits"
	"slices"
	"sync/atomic"
)

const (
	// maxSummaryCount bounds the summaries that a lookup probes.
	maxSummaryCount = 3
	// summaryBudgetDivisor is the inverse of the part of the budget that one summary may take.
	summaryBudgetDivisor = 14
	// A summary is sized for summaryIngestionCount ingestions like its first. A tier merges about eight, and no summary
	// covers its output.
	summaryIngestionCount = 12
	// summaryKeysPerWord gives 0.4% false positives.
	summaryKeysPerWord = 4
	// A summary is dropped once it covers less than the inverse of minCoverageDivisor of the tables that it once did.
	minCoverageDivisor = 8
	// minSummaryKeyCount is the keys of an ingestion below which its own filters stay in the CPU's cache.
	minSummaryKeyCount = 1 << 10
)

// Summary is one filter of all keys of several ingestions. Random new keys leave a table of each ingestion
// in level 0, and each table's filter would cost a lookup one miss of the CPU's cache.
//
// A key sets bits in one word, so that tables can be added while lookups run. A nil Summary covers nothing.
type Summary struct {
	words []atomic.Uint64
	// freeKeyCount is guarded by the index's summaryMutex.
	freeKeyCount int
	// peakSize is the most bytes of tables that the summary has covered. The index's mutex guards it.
	peakSize uint64
}

// ReserveSummary returns the summary for the tables of an ingestion with about keyCount keys.
func (x *Index) ReserveSummary(keyCount int) *Summary {
	maxKeyCount := int(x.config.Budget/summaryBudgetDivisor) / 8 * summaryKeysPerWord
	if keyCount < minSummaryKeyCount || 2*keyCount > maxKeyCount {
		return nil
	}
	x.summaryMutex.Lock()
	defer x.summaryMutex.Unlock()
	if x.openSummary == nil || x.openSummary.freeKeyCount < keyCount {
		capacity := min(summaryIngestionCount*keyCount, maxKeyCount)
		x.openSummary = &Summary{
			words:        make([]atomic.Uint64, capacity/summaryKeysPerWord),
			freeKeyCount: capacity,
		}
	}
	x.openSummary.freeKeyCount -= keyCount
	return x.openSummary
}

func (s *Summary) getWord(hash uint64) *atomic.Uint64 {
	index, _ := bits.Mul64(hash, uint64(len(s.words)))
	return &s.words[index]
}

func getSummaryMask(hash uint64) uint64 {
	return 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64) | 1<<(hash>>24%64) | 1<<(hash>>30%64)
}

// selectSummaries returns the summaries that are worth their memory, and takes the others from their files. A few
// tables can stay in level 0 for long. Earlier tables take precedence. The caller holds the index's mutex.
func selectSummaries(tables []*table) (summaries []*Summary) {
	sizes := map[*Summary]uint64{}
	for _, t := range tables {
		sizes[t.file.summary] += t.size
	}
	for _, t := range tables {
		s := t.file.summary
		if s == nil || slices.Contains(summaries, s) {
			continue
		}
		s.peakSize = max(s.peakSize, sizes[s])
		if len(summaries) < maxSummaryCount && sizes[s] >= s.peakSize/minCoverageDivisor {
			summaries = append(summaries, s)
		} else {
			t.file.summary = nil
		}
	}
	return summaries
}

func (s *Summary) addHashes(hashes []uint64) {
	const batchSize = 32
	var words [batchSize]uint64
	for batch := range slices.Chunk(hashes, batchSize) {
		for index, hash := range batch { // The misses of plain loads overlap, and those of locked ones would not.
			words[index] = s.getWord(hash).Load()
		}
		for index, hash := range batch {
			if mask := getSummaryMask(hash); words[index]&mask != mask {
				s.getWord(hash).Or(mask)
			}
		}
	}
}

// summarySet has one bit for each summary of a version.
type summarySet uint8

// findAbsence returns the summaries of v that do not have the key with hash.
func (v *version) findAbsence(hash uint64) (absence summarySet) {
	mask := getSummaryMask(hash)
	for index, summary := range v.summaries {
		_, isAbsent := bits.Sub64(0, mask&^summary.getWord(hash).Load(), 0)
		absence |= summarySet(isAbsent) << index
	}
	return absence
}

// prefetchSummaries loads the summaries' words of keys into the CPU's cache, with all misses overlapping. The
// result keeps the compiler from removing the loads.
//
//go:noinline
func (v *version) prefetchSummaries(keys []screenedKey) (sum uint64) {
	for _, summary := range v.summaries {
		for index := range keys {
			sum += summary.getWord(keys[index].hash).Load()
		}
	}
	return sum
}

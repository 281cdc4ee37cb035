package lookup

import (
	"bytes"
	"math"
	"slices"
	"sort"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// version is the tables of the database at one time. It is immutable.
//
// The bounds of all tables divide the keys into intervals, so that one search finds a key's table in every
// run. Interval i is the keys from bounds[i-1] up to bounds[i].
type version struct {
	// number identifies the version without keeping it in memory.
	number uint64
	runs   []run // Newest first.
	bounds [][]byte
	// namespaces has the index of the bounds with each first byte, or nil.
	namespaces [math.MaxUint8 + 1]*boundIndex
	// members[offsets[i]:offsets[i+1]] is the tables that contain interval i, newest first.
	members   []member
	offsets   []int32
	summaries []*Summary
	sizes     TableSizes
}

type member struct {
	file     *file
	runIndex int32
	// summary is that of the file, or empty. The next sameSummaryCount members of the interval have it too.
	summary          summarySet
	sameSummaryCount uint16
}

func newVersion(number uint64, runs []run, summaries []*Summary) *version {
	v := &version{number: number, runs: runs, summaries: summaries}
	for _, t := range slices.Concat(runs...) {
		v.bounds = append(v.bounds, t.start, t.end)
		v.sizes.addTable(t)
	}
	slices.SortFunc(v.bounds, bytes.Compare)
	v.bounds = slices.CompactFunc(v.bounds, bytes.Equal)
	packed := slices.Concat(v.bounds...) // A search then reads few cache lines.
	for index, bound := range v.bounds {
		v.bounds[index] = packed[:len(bound)]
		packed = packed[len(bound):]
	}
	v.indexNamespaces()
	remaining := slices.Clone(runs)
	v.offsets = make([]int32, 2, len(v.bounds)+2) // No table contains interval 0.
	for _, start := range v.bounds {
		var overlapSize int64
		level0Depth := 0
		for runIndex := range remaining {
			if len(remaining[runIndex]) > 0 && bytes.Equal(remaining[runIndex][0].end, start) {
				remaining[runIndex] = remaining[runIndex][1:]
			}
			if tables := remaining[runIndex]; len(tables) > 0 && bytes.Compare(tables[0].start, start) <= 0 {
				m := member{file: tables[0].file, runIndex: int32(runIndex)}
				if index := slices.Index(summaries, m.file.summary); index >= 0 {
					m.summary = 1 << index
				}
				v.members = append(v.members, m)
				overlapSize += int64(tables[0].size)
				if tables[0].source.Load().IsInLevel0() {
					level0Depth++
				}
			}
		}
		members := v.members[v.offsets[len(v.offsets)-1]:]
		countSameSummaries(members)
		v.sizes.MaxOverlap = max(v.sizes.MaxOverlap, overlapSize)
		v.sizes.Level0Depth = max(v.sizes.Level0Depth, level0Depth)
		v.offsets = append(v.offsets, int32(len(v.members)))
	}
	return v
}

// indexNamespaces sets namespaces. The first and last bounds of one are often those of a whole span, so they
// do not shorten its prefix.
func (v *version) indexNamespaces() {
	for rest := v.bounds; len(rest) > 0; {
		count := 1
		for count < len(rest) && keyspace.MeasureCommonPrefix(rest[0], rest[count]) > 0 {
			count++
		}
		if count > 2 {
			prefix := rest[1][:keyspace.MeasureCommonPrefix(rest[1], rest[count-2])]
			v.namespaces[prefix[0]] = new(v.newBoundIndex(prefix))
		}
		rest = rest[count:]
	}
}

// countSameSummaries sets sameSummaryCount of the members of one interval.
func countSameSummaries(members []member) {
	for index := len(members) - 2; index >= 0; index-- {
		if next := members[index+1]; members[index].summary == next.summary {
			members[index].sameSummaryCount = next.sameSummaryCount + 1
		}
	}
}

// findInterval returns the interval of key.
func (v *version) findInterval(key []byte) int {
	if len(key) > 0 && v.namespaces[key[0]] != nil {
		x := v.namespaces[key[0]]
		if rest, hasPrefix := bytes.CutPrefix(key, x.prefix); hasPrefix {
			if interval, isCertain := x.findInterval(keyspace.Abbreviate(rest)); isCertain {
				return interval
			}
		}
	}
	return v.searchBounds(key)
}

// searchBounds is findInterval without an index.
func (v *version) searchBounds(key []byte) int {
	return sort.Search(len(v.bounds), func(index int) bool { return bytes.Compare(v.bounds[index], key) > 0 })
}

func (v *version) isInInterval(key []byte, interval int) bool {
	isAfterStart := interval == 0 || bytes.Compare(v.bounds[interval-1], key) <= 0
	return isAfterStart && (interval == len(v.bounds) || bytes.Compare(key, v.bounds[interval]) < 0)
}

func (v *version) getMembers(interval int) []member {
	return v.members[v.offsets[interval]:v.offsets[interval+1]]
}

// boundIndex finds the intervals of the keys with one prefix by comparing integers.
type boundIndex struct {
	prefix []byte
	// abbreviations has the bytes after prefix of each bound from bounds[first] on that has the prefix.
	first         int
	abbreviations []uint64
}

// newBoundIndex returns the index of prefix, which it keeps.
func (v *version) newBoundIndex(prefix []byte) boundIndex {
	x := boundIndex{prefix: prefix, first: v.searchBounds(prefix)}
	for _, bound := range v.bounds[x.first:] {
		rest, hasPrefix := bytes.CutPrefix(bound, prefix)
		if !hasPrefix {
			break
		}
		x.abbreviations = append(x.abbreviations, keyspace.Abbreviate(rest))
	}
	return x
}

// findInterval returns the interval of the key that continues with abbreviation, unless a bound does too.
func (x *boundIndex) findInterval(abbreviation uint64) (interval int, isCertain bool) {
	count := countBelow(x.abbreviations, abbreviation)
	return x.first + count, count == len(x.abbreviations) || x.abbreviations[count] != abbreviation
}

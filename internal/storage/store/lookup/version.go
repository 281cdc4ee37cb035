package lookup

import (
	"bytes"
	"math/bits"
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
	// members[offsets[i]:offsets[i+1]] is the tables that contain interval i, newest first.
	members   []member
	offsets   []int32
	summaries []*Summary
}

type member struct {
	file     *file
	runIndex int32
	// summaryBit is the bit of the file's summary in the result of findAbsence, or 0.
	summaryBit uint8
}

func newVersion(number uint64, runs []run, summaries []*Summary) *version {
	v := &version{number: number, runs: runs, summaries: summaries}
	for _, t := range slices.Concat(runs...) {
		v.bounds = append(v.bounds, t.start, t.end)
	}
	slices.SortFunc(v.bounds, bytes.Compare)
	v.bounds = slices.CompactFunc(v.bounds, bytes.Equal)
	packed := slices.Concat(v.bounds...) // A search then reads few cache lines.
	for index, bound := range v.bounds {
		v.bounds[index] = packed[:len(bound)]
		packed = packed[len(bound):]
	}
	remaining := slices.Clone(runs)
	v.offsets = make([]int32, 2, len(v.bounds)+2) // No table contains interval 0.
	for _, start := range v.bounds {
		for runIndex := range remaining {
			if len(remaining[runIndex]) > 0 && bytes.Equal(remaining[runIndex][0].end, start) {
				remaining[runIndex] = remaining[runIndex][1:]
			}
			if tables := remaining[runIndex]; len(tables) > 0 && bytes.Compare(tables[0].start, start) <= 0 {
				m := member{file: tables[0].file, runIndex: int32(runIndex)}
				if index := slices.Index(summaries, m.file.summary); index >= 0 {
					m.summaryBit = 1 << index
				}
				v.members = append(v.members, m)
			}
		}
		v.offsets = append(v.offsets, int32(len(v.members)))
	}
	return v
}

// findInterval returns the interval of key.
func (v *version) findInterval(key []byte) int {
	return sort.Search(len(v.bounds), func(index int) bool { return bytes.Compare(v.bounds[index], key) > 0 })
}

func (v *version) isInInterval(key []byte, interval int) bool {
	isAfterStart := interval == 0 || bytes.Compare(v.bounds[interval-1], key) <= 0
	return isAfterStart && (interval == len(v.bounds) || bytes.Compare(key, v.bounds[interval]) < 0)
}

func (v *version) getMembers(interval int) []member {
	return v.members[v.offsets[interval]:v.offsets[interval+1]]
}

// prefixIndex finds the intervals of the keys with one prefix by comparing integers.
type prefixIndex struct {
	prefix []byte
	// abbreviations has the bytes after prefix of each bound from bounds[first] on that has the prefix.
	first         int
	abbreviations []uint64
}

func (x *prefixIndex) reset(v *version, prefix []byte) {
	x.prefix = append(x.prefix[:0], prefix...)
	x.first = v.findInterval(prefix)
	x.abbreviations = x.abbreviations[:0]
	for _, bound := range v.bounds[x.first:] {
		if !bytes.HasPrefix(bound, prefix) {
			break
		}
		x.abbreviations = append(x.abbreviations, keyspace.Abbreviate(bound[len(prefix):]))
	}
}

// findInterval returns the interval of key, which has the prefix. The search has no branch to mispredict.
func (x *prefixIndex) findInterval(v *version, key []byte) int {
	abbreviation := keyspace.Abbreviate(key[len(x.prefix):])
	start := 0
	for size := len(x.abbreviations); size > 0; size /= 2 {
		_, isBelow := bits.Sub64(x.abbreviations[start+size/2], abbreviation, 0)
		start += (size - size/2) & -int(isBelow)
	}
	if start < len(x.abbreviations) && x.abbreviations[start] == abbreviation {
		return v.findInterval(key)
	}
	return x.first + start
}

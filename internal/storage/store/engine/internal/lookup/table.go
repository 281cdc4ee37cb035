package lookup

import (
	"bytes"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// table is the keys of a file from start up to end. After an excision, several tables share one file.
type table struct {
	file       *file
	start, end []byte
	// size is Pebble's estimate of the table's bytes in the file.
	size uint64
	// survey belongs to the caller of [Index.Survey]. It is nil until the table has been sampled.
	survey *tableSurvey
}

func newTable(f *file, info *pebble.SSTableInfo) *table {
	t := &table{file: f, start: bytes.Clone(info.Smallest.UserKey), size: info.Size}
	if info.Largest.IsExclusiveSentinel() {
		t.end = bytes.Clone(info.Largest.UserKey)
	} else {
		t.end = keyspace.NextKey(info.Largest.UserKey)
	}
	return t
}

// run is ordered, disjoint tables. It is immutable once it is published.
type run []*table

// search returns the index of the first table that ends after key.
func (r run) search(key []byte) int {
	return sort.Search(len(r), func(index int) bool { return bytes.Compare(r[index].end, key) > 0 })
}

func (r run) overlaps(t *table) bool {
	index := r.search(t.start)
	return index < len(r) && bytes.Compare(r[index].start, t.end) < 0
}

// addToRuns adds t, which is older than every table that it overlaps, to the first run that follows
// all those tables. runs is newest first.
func addToRuns(runs []run, t *table) []run {
	target := len(runs)
	for target > 0 && !runs[target-1].overlaps(t) {
		target--
	}
	if target == len(runs) {
		return append(runs, run{t})
	}
	runs[target] = slices.Insert(runs[target], runs[target].search(t.start), t)
	return runs
}

package lookup

import (
	"bytes"
	"sort"
	"sync/atomic"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
)

// table is the keys of a file from start up to end. After a cut, several tables share one file.
type table struct {
	file       *file
	start, end []byte
	// size estimates the table's bytes in the file.
	size uint64
	// source changes if the table moves to another level.
	source atomic.Pointer[lsm.Table]
	// survey belongs to the caller of [Index.Survey]. It is nil until the table has been sampled.
	survey *tableSurvey
}

// run is ordered, disjoint tables. It is immutable once it is published.
type run []*table

// search returns the index of the first table that ends after key.
func (r run) search(key []byte) int {
	return sort.Search(len(r), func(index int) bool { return bytes.Compare(r[index].end, key) > 0 })
}

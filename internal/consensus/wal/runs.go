package wal

import (
	"slices"
	"sort"
)

// Runs is a run-length encoded value for each log index. A long log has millions of entries, but few
// changes of their term, type or segment. The zero Runs is empty.
type Runs[T comparable] struct{ runs []run[T] }

type run[T any] struct {
	firstIndex uint64
	value      T
}

// countRunsThrough returns the number of runs that start at or before index.
func (r *Runs[T]) countRunsThrough(index uint64) int {
	if count := len(r.runs); count == 0 || r.runs[count-1].firstIndex <= index {
		return count
	}
	return sort.Search(len(r.runs), func(offset int) bool { return r.runs[offset].firstIndex > index })
}

// SetFrom makes value that of index, which is positive, and of all later indexes.
func (r *Runs[T]) SetFrom(index uint64, value T) {
	r.runs = r.runs[:r.countRunsThrough(index-1)]
	if count := len(r.runs); count == 0 || r.runs[count-1].value != value {
		r.runs = append(r.runs, run[T]{index, value})
	}
}

// Get returns the value of index, which must have been set and not dropped.
func (r *Runs[T]) Get(index uint64) T { return r.runs[r.countRunsThrough(index)-1].value }

// DropBefore releases the memory of the values before index.
func (r *Runs[T]) DropBefore(index uint64) {
	r.runs = slices.Delete(r.runs, 0, max(r.countRunsThrough(index)-1, 0))
}

package lookup

import (
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	// preloadConcurrency is the files that wait for the disk at the same time.
	preloadConcurrency = 32
	// The filter and the block index end a file, and take about the inverse of tailDivisor of it.
	tailDivisor = 40
)

// LoadFiles loads the files that fit in the budget, newest first. After a start, each would otherwise be loaded by its
// first lookup: one at a time, and under the lock of an entry.
func (x *Index) LoadFiles() {
	v := x.version.Load()
	if v == nil {
		return
	}
	maxBytes := x.config.Budget - x.config.Budget/headroomDivisor
	var workers errgroup.Group
	workers.SetLimit(preloadConcurrency)
	for _, t := range slices.Concat(v.runs...) {
		if !x.isBelow(maxBytes, x.config.MaxFileCount-preloadConcurrency) {
			break
		}
		workers.Go(func() error {
			t.file.prefetchTail()
			t.file.getMetadata()
			return nil
		})
	}
	_ = workers.Wait() // A file that fails to load is reported by the read that needs it.
}

// prefetchTail replaces the many small reads of a load by one.
func (f *file) prefetchTail() {
	handle, err := f.open()
	if err != nil {
		return
	}
	if info, err := handle.Stat(); err == nil {
		size := info.Size() / tailDivisor
		_ = handle.Prefetch(info.Size()-size, size)
	}
	_ = handle.Close() // It was only read.
}

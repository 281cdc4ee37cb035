package lookup

import (
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	// preloadConcurrency is the files that wait for the disk at the same time.
	preloadConcurrency = 32
	// maxSuccessorIdleTicks is the calls of Maintain for which a file counts as in use after a lookup.
	maxSuccessorIdleTicks = 4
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
			t.file.getMetadata()
			return nil
		})
	}
	_ = workers.Wait() // A file that fails to load is reported by the read that needs it.
}

// noteSuccessors sets successors to the new files, if a lookup has recently used one that is gone. The caller holds
// the mutex.
func (x *Index) noteSuccessors(previousFiles map[uint64]*file) {
	x.successors = nil
	wasInUse := false
	for number, f := range previousFiles {
		isInUse := f.metadata.Load() != nil && x.tick.Load()-f.lastUse.Load() <= maxSuccessorIdleTicks
		wasInUse = wasInUse || isInUse && x.files[number] == nil
	}
	for number, f := range x.files {
		if wasInUse && previousFiles[number] == nil {
			x.successors = append(x.successors, f)
		}
	}
}

// LoadSuccessors follows the Refresh after a merge. It loads the outputs if the inputs were in use, so that no lookup
// has to. That is no use of them.
func (x *Index) LoadSuccessors() {
	x.mutex.Lock()
	successors := x.successors
	x.successors = nil
	x.mutex.Unlock()
	for _, f := range successors {
		if x.isBelow(x.config.Budget, x.config.MaxFileCount) {
			f.lastUse.Store(x.tick.Load() - maxSuccessorIdleTicks - 1)
			f.load()
		}
	}
}

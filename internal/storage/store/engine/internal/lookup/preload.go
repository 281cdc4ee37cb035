package lookup

import "golang.org/x/sync/errgroup"

// preloadConcurrency is the files that wait for the disk at the same time.
const preloadConcurrency = 32

// LoadNewFiles loads the files that the last Refresh has added, newest first, as far as they fit in the budget. Each
// would otherwise be loaded by its first lookup: one at a time, and while an entry waits.
func (x *Index) LoadNewFiles() {
	x.mutex.Lock()
	files := x.newFiles
	x.newFiles = nil
	x.mutex.Unlock()
	maxBytes := x.config.Budget - x.config.Budget/headroomDivisor
	var workers errgroup.Group
	workers.SetLimit(preloadConcurrency)
	for _, f := range files {
		if !x.isBelow(maxBytes, x.config.MaxFileCount-preloadConcurrency) {
			break
		}
		workers.Go(func() error {
			f.getMetadata()
			return nil
		})
	}
	_ = workers.Wait() // A file that fails to load is reported by the read that needs it.
}

package store

import (
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// WorkObserver learns which keys cause the work that their requests do not show. Its methods must be safe for
// concurrent use, must not call the store, and must not keep key.
type WorkObserver interface {
	// RecordLookup reports that the record of key was not in the cache, and that searchCount blocks were searched.
	RecordLookup(key []byte, searchCount int)
	// RecordDiskReads reports that a lookup of key's record or idempotency record, or a scan from key, has waited for
	// readCount reads of the disk.
	RecordDiskReads(key []byte, readCount int, isWrite bool)
	// RecordRewrite reports that an operation, routed by key, has written size bytes of stored values again.
	RecordRewrite(key []byte, size int)
}

// ObserveWork sets the store's observer.
func (s *Store) ObserveWork(observer WorkObserver) {
	s.engine.ObserveLookups(func(storageKey []byte, purpose engine.Purpose, cost engine.Cost) {
		if storageKey[0] == layout.DataPrefix && cost.SearchCount > 0 {
			observer.RecordLookup(storageKey[1:], cost.SearchCount)
		}
		if cost.DiskReadCount > 0 {
			observer.RecordDiskReads(layout.GetUserKey(storageKey), cost.DiskReadCount, purpose == engine.ForEntry)
		}
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applier.workObserver = observer
}

func (a *applier) observeRewrite(key []byte, size int) {
	if a.workObserver != nil && size > 0 {
		a.workObserver.RecordRewrite(key, size)
	}
}

// reportLookups tells the preloader what the entry with index has cost.
func (a *applier) reportLookups(index uint64) {
	a.entryCost.SearchCount += a.missCount
	a.store.preloader.finishEntry(index, a.operationCount, a.entryCost)
	a.entryCost = engine.Cost{}
	a.missCount = 0
	a.operationCount = 0
}

// MeasureDisk returns the disk reads that client operations have caused, and how many a second the disk can serve. It
// never waits for the disk or for an entry.
func (s *Store) MeasureDisk() (readCount uint64, maxReadRate float64) { return s.engine.MeasureDisk() }

// CountDiskReads returns the first result of [Store.MeasureDisk], and takes no lock.
func (s *Store) CountDiskReads() uint64 { return s.engine.CountDiskReads() }

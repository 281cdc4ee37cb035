package store

import "github.com/hollowbrook/hollowbrook/internal/storage/store/layout"

// WorkObserver learns which keys cause the work that their requests do not show. Its methods must be safe for
// concurrent use, must not call the store, and must not keep key.
type WorkObserver interface {
	// RecordLookup reports that the record of key was not in the cache, and that searchCount blocks were searched.
	RecordLookup(key []byte, searchCount int)
	// RecordRewrite reports that an operation, routed by key, has written size bytes of stored values again.
	RecordRewrite(key []byte, size int)
}

// ObserveWork sets the store's observer.
func (s *Store) ObserveWork(observer WorkObserver) {
	s.engine.ObserveLookups(func(storageKey []byte, searchCount int) {
		if storageKey[0] == layout.DataPrefix {
			observer.RecordLookup(storageKey[1:], searchCount)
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

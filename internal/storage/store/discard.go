package store

// Discard treats the store as corrupt: it refuses all further work, calls Config.OnCorruption, and is
// empty after the next [Open].
func (s *Store) Discard(cause error) { s.reportCorruption(cause) }

package store

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
)

// tombstone stands for an absent key outside the imported intervals of a span.
//
// Invariant: there, a stored record is the key's current state, even if it has expired, and a key
// without a record has its state at the source. Expired records stay while a span moves, so all
// replicas agree on which keys have one.
var tombstone = cache.Record{Present: true, ExpiresAt: 1}

// visitRequiredKeys calls visit for each storage key that the first operation or chain of operations
// depends on, and returns the operations after it. The keys are valid only during the call.
func visitRequiredKeys(operations []byte, buffer *[]byte, visit func(key []byte)) (rest []byte, err error) {
	var operation wire.Operation
	for isFirst := true; isFirst || wire.IsChained(operations); isFirst = false {
		size, err := operation.Decode(operations)
		if err != nil {
			return nil, err
		}
		if operations = operations[size:]; isFirst {
			*buffer = appendDataKey((*buffer)[:0], operation.Key)
			visit(*buffer)
		}
		if len(operation.IdempotencyKey) > 0 && operation.Opcode.IsWrite() {
			*buffer = appendIdempotencyKey((*buffer)[:0], operation.Key, operation.IdempotencyKey)
			visit(*buffer)
		}
	}
	return operations, nil
}

// checkOwnership reports whether a.operation, the first of operations, may apply. The operations
// that are chained to it get the same answer.
func (a *applier) checkOwnership(operations []byte) (canApply bool, err error) {
	operation := a.operation
	segment := a.store.state.ownership.Find(operation.Key)
	if a.isImported = segment.CanServe(operation.Key); a.isImported || segment.Phase != ownership.Importing {
		return a.isImported, nil
	}
	if segment.Generation == a.fetchedGeneration {
		return true, nil
	}
	if operation.IsBlindPut() && !wire.IsChained(operations[len(operation.encoded):]) {
		return true, nil
	}
	canApply = true
	_, decodeErr := visitRequiredKeys(operations, &a.idempotencyKey, func(key []byte) {
		if canApply {
			_, err = a.loadStoredRecord(cache.NewKey(key))
			canApply = err == nil && a.current.Present
		}
	})
	if decodeErr != nil {
		return false, decodeErr
	}
	return canApply, err
}

// IsCached reports whether the cache has a record of key, even an expired one.
func (s *Store) IsCached(key []byte) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.isCached(cache.NewKey(appendDataKey(nil, key)))
}

func (s *Store) isCached(key cache.Key) bool {
	var record cache.Record
	return s.cache.Get(key, &record) != cache.Miss && record.Present
}

// ListMissingKeys returns an argument for [Store.Fetch]: the records that the encoded operations,
// which are not scans, depend on and that are not cached. It is empty if there are none.
func (s *Store) ListMissingKeys(operations []byte) (encodedKeys []byte) {
	var keys []cache.Key
	var buffer []byte
	keyBytes := make([]byte, 0, len(operations))
	for len(operations) > 0 {
		operations, _ = visitRequiredKeys(operations, &buffer, func(key []byte) { // The operations are validated.
			keyBytes = append(keyBytes, key...)
			keys = append(keys, cache.NewKey(keyBytes[len(keyBytes)-len(key):]))
		})
	}
	missing := make([][]byte, 0, len(keys))
	s.mutex.RLock()
	for key := range s.prefetchKeys(keys) {
		if !s.isCached(key) {
			missing = append(missing, key.Bytes)
		}
	}
	s.mutex.RUnlock()
	slices.SortFunc(missing, bytes.Compare)
	for _, key := range slices.CompactFunc(missing, bytes.Equal) {
		encodedKeys = wire.AppendBytes(encodedKeys, key)
	}
	return encodedKeys
}

// prefetchKeys yields keys, each after the prefetch of its [window]. The caller holds the mutex.
func (s *Store) prefetchKeys(keys []cache.Key) iter.Seq[cache.Key] {
	return func(yield func(cache.Key) bool) {
		for index, key := range keys {
			if index%windowSize == 0 {
				s.cache.Prefetch(keys[index:min(index+windowSize, len(keys))])
			}
			if !yield(key) {
				return
			}
		}
	}
}

// Fetch returns the data of a sparse import: the records of encodedKeys, or of as many of the first
// ones as fill maxBytes. The keys must be in span, which the replica must have released at
// generation. Fetch is safe for concurrent use and may block on the disk.
func (s *Store) Fetch(generation keyspace.Generation, span keyspace.Span, encodedKeys []byte, maxBytes int) ([]byte, error) {
	if err := s.beginUse(); err != nil {
		return nil, err
	}
	defer s.endUse()
	keys, err := decodeFetchedKeys(encodedKeys, span)
	if err != nil {
		return nil, err
	}
	view := s.getView()
	defer s.releaseView(view)
	s.mutex.RLock()
	if err = s.checkReleased(generation, span); err == nil {
		err = view.captureKeys(s, keys, maxBytes)
	}
	s.mutex.RUnlock()
	if err != nil {
		return nil, err
	}
	view.buffer = append(view.buffer[:0], exportVersion)
	for index := 0; index < len(view.changes.records) && len(view.buffer) <= maxBytes; index++ {
		found := &view.changes.records[index]
		if !found.Present {
			if err := view.readFetch(found.key, &found.Record); err != nil {
				return nil, s.checkCorruption(err)
			}
		}
		if !found.Present {
			found.Record = tombstone
		}
		view.buffer = appendExportedRecord(view.buffer, found.key, &found.Record)
	}
	return bytes.Clone(view.buffer), nil
}

// decodeFetchedKeys returns the keys of encodedKeys, which must be storage keys of span.
func decodeFetchedKeys(encodedKeys []byte, span keyspace.Span) (keys []cache.Key, err error) {
	for reader := wire.NewReader(encodedKeys); len(reader.Rest()) > 0; {
		key := reader.Bytes()
		if len(key) == 0 || !isStorable(&wire.Record{Key: key}) || !span.Contains(getUserKey(key)) {
			return nil, fmt.Errorf("fetched key %q is not a storage key of %s: %w", key, span, wire.ErrMalformed)
		}
		keys = append(keys, cache.NewKey(key))
	}
	return keys, nil
}

// captureKeys copies the cached records of the first keys. Those that the disk holds are left absent.
func (v *view) captureKeys(s *Store, keys []cache.Key, maxBytes int) (err error) {
	var record cache.Record
	hasMisses := false
	for key := range s.prefetchKeys(keys) {
		if !v.getCachedFetch(s, key, &record) {
			record, hasMisses = cache.Record{}, true
		} else if !record.Present {
			record = tombstone
		}
		if v.changes.add(key.Bytes, &record); len(v.changes.bytes) >= maxBytes {
			break
		}
	}
	if hasMisses {
		v.disk, err = s.database.newPointReader()
	}
	return err
}

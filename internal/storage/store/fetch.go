package store

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"sync"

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

func (s *Store) isCached(key cache.Key) bool {
	var record cache.Record
	return s.cache.Get(key, &record) != cache.Miss && record.Present
}

// fetchedKey is a storage key that some operations depend on.
type fetchedKey struct {
	key []byte
	// needsTombstone is set for a get. A write learns from its batch that a missing record is absent: see
	// [EntryBuilder.BeginFetchedBatch].
	needsTombstone bool
}

// ListMissingKeys returns an argument for [Store.Fetch]: the records that the encoded operations,
// which are not scans, depend on and that are not cached. It is empty if there are none.
func (s *Store) ListMissingKeys(operations ...[]byte) (encodedKeys []byte) {
	list := keyListPool.Get().(*keyList)
	defer keyListPool.Put(list)
	list.collect(operations)
	missing, index := list.required[:0], 0
	s.mutex.RLock()
	for key := range s.prefetchKeys(list.keys) {
		if !s.isCached(key) {
			missing = append(missing, list.required[index])
		}
		index++
	}
	s.mutex.RUnlock()
	slices.SortFunc(missing, func(a, b fetchedKey) int { return bytes.Compare(a.key, b.key) })
	if len(missing) > 0 {
		encodedKeys = make([]byte, 0, len(missing)*(len(missing[0].key)+2))
	}
	for index, fetched := range missing {
		if index == 0 || !bytes.Equal(fetched.key, missing[index-1].key) {
			encodedKeys = append(wire.AppendBytes(encodedKeys, fetched.key), 0)
		}
		if fetched.needsTombstone {
			encodedKeys[len(encodedKeys)-1] = 1
		}
	}
	return encodedKeys
}

// keyList is the reusable memory of one fetch's keys. keys and required have the same order.
type keyList struct {
	keys             []cache.Key
	required         []fetchedKey
	keyBytes, buffer []byte
}

var keyListPool = sync.Pool{New: func() any { return &keyList{} }}

func (l *keyList) reset() {
	l.keys = l.keys[:0]
	l.required = l.required[:0]
	l.keyBytes = l.keyBytes[:0]
}

func (l *keyList) add(key []byte, needsTombstone bool) {
	l.keyBytes = append(l.keyBytes, key...)
	key = l.keyBytes[len(l.keyBytes)-len(key):]
	l.keys = append(l.keys, cache.NewKey(key))
	l.required = append(l.required, fetchedKey{key: key, needsTombstone: needsTombstone})
}

// collect overwrites l with the keys that validated operations depend on.
func (l *keyList) collect(operations [][]byte) {
	l.reset()
	for _, rest := range operations {
		for len(rest) > 0 {
			isGet := wire.Opcode(rest[0]) == wire.OpGet
			rest, _ = visitRequiredKeys(rest, &l.buffer, func(key []byte) { l.add(key, isGet && key[0] == namespaceData) })
		}
	}
}

// decode overwrites l with a result of [Store.ListMissingKeys], whose keys must be storage keys of span.
func (l *keyList) decode(encodedKeys []byte, span keyspace.Span) error {
	l.reset()
	for reader := wire.NewReader(encodedKeys); len(reader.Rest()) > 0; {
		key := reader.Bytes()
		needsTombstone := reader.Byte() != 0
		if reader.Err() != nil || len(key) == 0 || !isStorable(&wire.Record{Key: key}) || !span.Contains(getUserKey(key)) {
			return fmt.Errorf("fetched key %q is not a storage key of %s: %w", key, span, wire.ErrMalformed)
		}
		l.add(key, needsTombstone)
	}
	return nil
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

// Fetch returns the data of a sparse import with the records of encodedKeys, or nil if it would have none.
// isTruncated is set if it stopped at maxBytes. The keys must be in span, which the replica must have
// released at generation. Fetch is safe for concurrent use and may block on the disk.
func (s *Store) Fetch(
	generation keyspace.Generation, span keyspace.Span, encodedKeys []byte, maxBytes int,
) (data []byte, isTruncated bool, err error) {
	if err := s.beginUse(); err != nil {
		return nil, false, err
	}
	defer s.endUse()
	list := keyListPool.Get().(*keyList)
	defer keyListPool.Put(list)
	if err := list.decode(encodedKeys, span); err != nil {
		return nil, false, err
	}
	view := s.getView()
	defer s.releaseView(view)
	s.mutex.RLock()
	if err = s.checkReleased(generation, span); err == nil {
		err = view.captureKeys(s, list.keys, maxBytes)
	}
	s.mutex.RUnlock()
	if err != nil {
		return nil, false, err
	}
	view.buffer = append(view.buffer[:0], exportVersion)
	count := 0
	for ; count < len(view.changes.records) && len(view.buffer) <= maxBytes; count++ {
		found := &view.changes.records[count]
		if !found.Present {
			if err := view.readFetch(found.key, &found.Record); err != nil {
				return nil, false, s.checkCorruption(err)
			}
		}
		if !found.Present {
			found.Record = tombstone
		}
		if found.ExpiresAt != tombstone.ExpiresAt || list.required[count].needsTombstone {
			view.buffer = appendExportedRecord(view.buffer, found.key, &found.Record)
		}
	}
	if len(view.buffer) > 1 {
		data = bytes.Clone(view.buffer)
	}
	return data, count < len(list.keys), nil
}

// captureKeys copies the cached records of the first keys. Those that the disk holds are left absent.
func (v *view) captureKeys(s *Store, keys []cache.Key, maxBytes int) (err error) {
	var record cache.Record
	hasMisses, valueBytes := false, 0
	for key := range s.prefetchKeys(keys) {
		if !v.getCachedFetch(s, key, &record) {
			record, hasMisses = cache.Record{}, true
		} else if !record.Present {
			record = tombstone
		}
		v.changes.add(key.Bytes, &record)
		valueBytes += len(record.Value)
		if valueBytes >= maxBytes {
			break
		}
	}
	if hasMisses {
		v.disk, err = s.database.newPointReader()
	}
	return err
}

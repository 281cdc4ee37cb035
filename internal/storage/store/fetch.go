package store

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// tombstone stands for an absent key outside the imported intervals of a span.
//
// Invariant: there, a stored record is the key's current state, even if it has expired, and a key
// without a record has its state at the source. Expired records stay while a span moves, so all
// replicas agree on which keys have one.
var tombstone = engine.Record{Present: true, ExpiresAt: 1}

// visitRequiredKeys calls visit for each storage key that the first operation or chain of operations
// depends on, and returns the operations after it. The keys are valid only during the call.
func visitRequiredKeys(
	operations []byte, state *ownership.State, buffer *[]byte, visit func(key []byte),
) (rest []byte, err error) {
	var operation wire.Operation
	for isFirst := true; isFirst || wire.IsChained(operations); isFirst = false {
		size, err := operation.Decode(operations)
		if err != nil {
			return nil, err
		}
		operations = operations[size:]
		if operation.Opcode.IsTransactional() {
			visitTransactionKeys(&operation, state.Find(operation.Key), buffer, visit)
			break
		}
		if isFirst {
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
	spanState := a.store.state.ownership.Find(operation.Key)
	if spanState.Phase == ownership.Importing && operation.Opcode.IsTransactional() {
		return a.transactions.checkImports(spanState)
	}
	a.isImported = spanState.CanServe(operation.Key)
	if a.isImported || spanState.Phase != ownership.Importing || operation.Opcode == wire.OpDeleteSpan {
		return a.isImported, nil
	}
	if spanState.Generation == a.fetchedGeneration {
		return true, nil
	}
	if operation.IsBlindPut() && !wire.IsChained(operations[len(operation.encoded):]) {
		return true, nil
	}
	canApply = true
	_, decodeErr := visitRequiredKeys(operations, a.store.state.ownership, &a.idempotencyKey, func(key []byte) {
		if canApply {
			_, err = a.loadStoredRecord(engine.NewKey(key))
			canApply = err == nil && a.current.Present
		}
	})
	if decodeErr != nil {
		return false, decodeErr
	}
	return canApply, err
}

// fetchedKey is a storage key that some operations depend on.
type fetchedKey struct {
	key []byte
	// needsTombstone is set for a get. A write learns from its batch that a missing record is absent: see
	// [EntryBuilder.BeginFetchedBatch].
	needsTombstone bool
}

func (k fetchedKey) append(buffer []byte) []byte {
	if k.needsTombstone {
		return append(wire.AppendBytes(buffer, k.key), 1)
	}
	return append(wire.AppendBytes(buffer, k.key), 0)
}

// sortFetchedKeys orders keys, and merges equal ones.
func sortFetchedKeys(keys []fetchedKey) []fetchedKey {
	slices.SortFunc(keys, func(a, b fetchedKey) int { return bytes.Compare(a.key, b.key) })
	merged := keys[:0]
	for _, fetched := range keys {
		if last := len(merged) - 1; last >= 0 && bytes.Equal(merged[last].key, fetched.key) {
			merged[last].needsTombstone = merged[last].needsTombstone || fetched.needsTombstone
		} else {
			merged = append(merged, fetched)
		}
	}
	return merged
}

// ListMissingKeys returns an argument for [Store.Fetch]: the records that the encoded operations,
// which are not scans, depend on and that the replica lacks. It is empty if there are none. It may block on the disk:
// a truncated fetch makes progress only if the next one leaves out what it has imported.
//
// Each write of a counter that moves has a new idempotency key, and the target is then the limit. So it
// neither sorts those keys, nor looks them up unless it has imported one.
func (s *Store) ListMissingKeys(operations ...[]byte) (encodedKeys []byte) {
	list := keyListPool.Get().(*keyList)
	defer keyListPool.Put(list)
	s.mutex.RLock()
	hasRequestKeys := s.state.idempotency.mayHaveRequestKeys(s.state.logTime)
	s.mutex.RUnlock()
	list.collect(operations, s.Ownership(), hasRequestKeys)
	list.hashKeys()
	missing := s.selectMissingKeys(list)
	encodedKeys = make([]byte, 0, len(list.keyBytes)+2*len(missing)+len(list.newRequestKeys))
	for _, fetched := range sortFetchedKeys(missing) {
		encodedKeys = fetched.append(encodedKeys)
	}
	return append(encodedKeys, list.newRequestKeys...)
}

// CountDataKeys returns how many keys in a result of [Store.ListMissingKeys] are not those of idempotency records.
func CountDataKeys(encodedKeys []byte) (count int) {
	for reader := wire.NewReader(encodedKeys); len(reader.Rest()) > 0 && reader.Err() == nil; reader.Byte() {
		if key := reader.Bytes(); len(key) > 0 && !isRequestKey(key) {
			count++
		}
	}
	return count
}

// selectMissingKeys returns those of list.required that have no record, or whose record cannot be read.
func (s *Store) selectMissingKeys(list *keyList) []fetchedKey {
	if s.engine.BeginUse() != nil {
		return list.required
	}
	defer s.engine.EndUse()
	missing := list.required[:0]
	var uncached []fetchedKey
	var record engine.Record
	records := s.engine.NewReader()
	var err error
	index := 0
	s.mutex.RLock()
	for key := range prefetchKeys(&records, list.keys) {
		if records.GetCached(key, &record) == engine.Miss {
			uncached = append(uncached, list.required[index])
		} else if !record.Present {
			missing = append(missing, list.required[index])
		}
		index++
	}
	if len(uncached) > 0 {
		err = records.OpenDisk()
	}
	s.mutex.RUnlock()
	for _, fetched := range uncached {
		if err != nil || records.GetStored(fetched.key, &record) != nil || !record.Present {
			missing = append(missing, fetched)
		}
	}
	_ = records.Close() // The operation's own read reports a failure.
	return missing
}

// keyList is the reusable memory of one fetch's keys.
type keyList struct {
	required []fetchedKey
	// keys holds the keys of required with their hashes.
	keys []engine.Key
	// newRequestKeys is encoded keys that are not in required, because they are certainly missing.
	newRequestKeys   []byte
	keyBytes, buffer []byte
}

var keyListPool = sync.Pool{New: func() any { return &keyList{} }}

func (l *keyList) hashKeys() {
	l.keys = l.keys[:0]
	for _, fetched := range l.required {
		l.keys = append(l.keys, engine.NewKey(fetched.key))
	}
}

// collect overwrites l with the keys that validated operations depend on.
func (l *keyList) collect(operations [][]byte, state *ownership.State, hasRequestKeys bool) {
	l.required = l.required[:0]
	l.keyBytes = l.keyBytes[:0]
	l.newRequestKeys = l.newRequestKeys[:0]
	isGet := false
	addKey := func(key []byte) {
		isData := key[0] == layout.DataPrefix
		last := len(l.required) - 1
		switch {
		case !isData && !hasRequestKeys:
			l.newRequestKeys = fetchedKey{key: key}.append(l.newRequestKeys)
		case isGet || last < 0 || !bytes.Equal(l.required[last].key, key):
			l.keyBytes = append(l.keyBytes, key...)
			key = l.keyBytes[len(l.keyBytes)-len(key):]
			l.required = append(l.required, fetchedKey{key: key, needsTombstone: isGet && isData})
		}
	}
	for _, rest := range operations {
		for len(rest) > 0 {
			opcode := wire.GetOpcode(rest)
			isGet = opcode == wire.OpGet || opcode == wire.OpMultiGet
			rest, _ = visitRequiredKeys(rest, state, &l.buffer, addKey)
		}
	}
}

// decode overwrites l with a result of [Store.ListMissingKeys], in key order. The keys must be storage keys
// of span, and l aliases them.
func (l *keyList) decode(encodedKeys []byte, span keyspace.Span) error {
	l.required = l.required[:0]
	for reader := wire.NewReader(encodedKeys); len(reader.Rest()) > 0; {
		key := reader.Bytes()
		needsTombstone := reader.Byte() != 0
		isValid := reader.Err() == nil && len(key) > 0 && isStorable(&wire.Record{Key: key})
		if !isValid || !span.Contains(layout.GetUserKey(key)) {
			return fmt.Errorf("a fetched key of %d bytes is not a storage key of its span: %w", len(key), wire.ErrMalformed)
		}
		l.required = append(l.required, fetchedKey{key: key, needsTombstone: needsTombstone})
	}
	l.required = sortFetchedKeys(l.required)
	l.hashKeys()
	return nil
}

// FetchResult is the result of [Store.Fetch].
type FetchResult struct {
	// Data is that of a sparse import, or nil if it would have no records.
	Data []byte
	// OriginKeys is the encoded keys whose state may be at the origin of the span. See [MergeFetches].
	OriginKeys []byte
	// IsTruncated is set if maxBytes has excluded some keys from both.
	IsTruncated bool
}

// Fetch returns the records of encodedKeys. The keys must be in span, which the replica must have
// released at generation. Fetch is safe for concurrent use and may block on the disk.
func (s *Store) Fetch(
	generation keyspace.Generation, span keyspace.Span, encodedKeys []byte, maxBytes int,
) (result FetchResult, err error) {
	if err := s.engine.BeginUse(); err != nil {
		return FetchResult{}, err
	}
	defer s.engine.EndUse()
	list := keyListPool.Get().(*keyList)
	defer keyListPool.Put(list)
	if err := list.decode(encodedKeys, span); err != nil {
		return FetchResult{}, err
	}
	f := fetcherPool.Get().(*fetcher)
	defer f.release()
	f.reader = s.engine.NewReader()
	s.mutex.RLock()
	spanState := s.state.ownership.Find(span.Start)
	f.expiry = s.state.getExpiryRule()
	mayHaveRenewals := s.state.settings.Enables(version.RecordRenewal)
	err = s.checkReleased(generation, span)
	if err == nil {
		err = f.captureKeys(s, list.keys, maxBytes)
	}
	s.mutex.RUnlock()
	if err == nil {
		err = f.loadMisses(list.keys, maxBytes)
	}
	if err != nil {
		return FetchResult{}, err
	}
	f.buffer = append(f.buffer[:0], exportVersion)
	count := 0
	for ; count < len(f.records) && len(f.buffer) <= maxBytes; count++ {
		key := list.keys[count].Bytes
		found := &f.records[count]
		isKnownAbsent := !found.Present && found.ExpiresAt == cachedAbsence.ExpiresAt
		if !isKnownAbsent && (!found.Present || isRequestKey(key)) {
			if err := f.readFetch(key, found); err != nil {
				return FetchResult{}, err
			}
		}
		// A partial import of the key may have brought only the older copy of a renewed idempotency record.
		needsOrigin := !found.Present || mayHaveRenewals && isRequestKey(key)
		if needsOrigin && spanState.HasOrigin() && !spanState.Imported.Contains(layout.GetUserKey(key)) {
			result.OriginKeys = list.required[count].append(result.OriginKeys)
			if !found.Present {
				continue
			}
		}
		if !found.Present {
			*found = tombstone
		}
		if found.ExpiresAt != tombstone.ExpiresAt || list.required[count].needsTombstone {
			f.buffer = appendExportedRecord(f.buffer, key, found)
		}
	}
	if len(f.buffer) > 1 {
		result.Data = bytes.Clone(f.buffer)
	}
	result.IsTruncated = count < len(list.keys)
	return result, nil
}

package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// An idempotency record holds the result of the first write with a user key and an idempotency key.
// Its storage key begins with the escaped user key, so it moves with that key. There are two forms:
//
//   - A bucket key continues with the record's expiry and a digest of the idempotency key. The records
//     of a busy key are thus ordered by time: old ones are never rewritten, and expire as one span.
//   - A request key continues with the idempotency key itself. It names the record in a fetch, and
//     holds the fetched copy. Version 1 entries store their records under it.
//
// The value is hashedRecordTag, a hash of the operation's arguments and the encoded result. If the operation's
// FirstAttemptTime was ahead of log time, that follows as a varint, for the [attemptHorizon] of a restore. A version 1
// value is the result alone, whose first byte is never hashedRecordTag. A restore first stores [wire.PlaceholderValue].
const (
	digestSize       = layout.DigestSize
	bucketSize       = layout.BucketSize
	hashedRecordTag  = 0
	hashedHeaderSize = 9
)

// bucketKey is the storage key of an idempotency record, in memory that its methods reuse.
type bucketKey []byte

// appendBucketSuffix appends what follows the escaped user key in the key of idempotencyKey's record. The
// bucket is unspecified.
func appendBucketSuffix(buffer, idempotencyKey []byte) []byte {
	digest := sha256.Sum256(idempotencyKey)
	buffer = binary.BigEndian.AppendUint64(append(buffer, 0, bucketKeyTerminator), 0)
	return append(buffer, digest[:digestSize]...)
}

// resetToRequest makes k the key of the record that requestKey names, in an unspecified bucket.
func (k *bucketKey) resetToRequest(requestKey []byte) {
	end := layout.FindUserKeyEnd(requestKey)
	*k = appendBucketSuffix(append((*k)[:0], requestKey[:end]...), requestKey[end+2:])
}

// selectBucket moves k to the bucket that expires at expiresAt, and returns it.
func (k bucketKey) selectBucket(expiresAt int64) []byte {
	binary.BigEndian.PutUint64(k[len(k)-digestSize-bucketSize:], uint64(expiresAt))
	return k
}

// isRequestKey reports whether storageKey is the request key of an idempotency record.
func isRequestKey(storageKey []byte) bool {
	if storageKey[0] != layout.IdempotencyPrefix {
		return false
	}
	return bytes.HasPrefix(storageKey[layout.FindUserKeyEnd(storageKey):], []byte{0, requestKeyTerminator})
}

// hashArguments returns a hash of everything that decides the effect and the result of operation, other
// than its key. It is stored, so it does not depend on the operation's wire encoding.
func hashArguments(operation *wire.Operation) uint64 {
	if operation.Opcode.UsesTransactionRecord() { // Its own steps depend on the routes.
		return operation.GetTransaction().Fingerprint
	}
	const semanticFlags = wire.FlagKeepExpiry | wire.FlagAbsoluteExpiry | wire.FlagReturnPrevious | wire.FlagOmitValues
	var memory [80]byte
	buffer := append(memory[:0], byte(operation.Opcode), byte(operation.Flags&semanticFlags))
	buffer = append(buffer, byte(operation.Condition), byte(operation.ExpiryCondition))
	buffer = binary.LittleEndian.AppendUint64(buffer, operation.ExpectedRevision)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(operation.Expiry))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(operation.Delta))
	buffer = binary.LittleEndian.AppendUint64(buffer, xxhash.Sum64(operation.Value))
	buffer = binary.LittleEndian.AppendUint64(buffer, xxhash.Sum64(operation.ExpectedValue))
	if operation.HasLowerBound {
		buffer = binary.LittleEndian.AppendUint64(append(buffer, 'l'), uint64(operation.LowerBound))
	}
	if operation.HasUpperBound {
		buffer = binary.LittleEndian.AppendUint64(append(buffer, 'u'), uint64(operation.UpperBound))
	}
	return xxhash.Sum64(buffer)
}

// mayRepeatForgottenWrite reports whether the chain of a.operation, the first of operations, has a write that would
// count as new, although its record may have expired. An age omits the time in sockets, which only the start time of
// session bounds. A client that still waits sends the chain again in a new session.
func (a *applier) mayRepeatForgottenWrite(session wire.SessionID, operations []byte) bool {
	s := &a.store.state
	isAmbiguous := func(operation *wire.Operation) bool {
		age := int64(operation.AttemptAge)
		if s.getFirstAttemptTime(operation) != 0 {
			age += maxAgeError.Milliseconds()
		}
		return len(operation.IdempotencyKey) > 0 && operation.Opcode.IsWrite() &&
			session.StartTime-age <= s.idempotency.forgottenTime && !s.exceedsRetention(operation)
	}
	if isAmbiguous(&a.operation.Operation) {
		return true
	}
	for rest := operations[len(a.operation.encoded):]; wire.IsChained(rest); {
		var chained wire.Operation
		size, err := chained.Decode(rest)
		if err != nil { // The caller reports it.
			return false
		}
		if isAmbiguous(&chained) {
			return true
		}
		rest = rest[size:]
	}
	return false
}

// getFirstAttemptTime returns the FirstAttemptTime of operation if the log's cluster version has it, or else 0.
func (s *state) getFirstAttemptTime(operation *wire.Operation) int64 {
	if !s.settings.Enables(version.FirstAttemptTime) {
		return 0
	}
	return operation.FirstAttemptTime
}

// exceedsRetention reports whether operation states a first attempt whose record may have expired.
//
// The horizon alone decides that if the first attempt has stated its time too. The age also covers one that has not,
// such as that of a client of release 0.2.0. [applier.mayRepeatForgottenWrite] then allows for the time in sockets.
func (s *state) exceedsRetention(operation *wire.Operation) bool {
	margin := maxAttemptDelay
	if attemptTime := s.getFirstAttemptTime(operation); attemptTime != 0 {
		if !s.horizon.isAccepted(attemptTime, s.logTime) {
			return true
		}
		margin = maxAgeError + ageResolution // It exceeds that for sessions, so a new session is accepted.
	}
	age := int64(operation.AttemptAge)
	isTooOld := age >= s.settings.IdempotencyRetention.Milliseconds()
	mayBeForgotten := s.logTime-age-margin.Milliseconds() <= s.idempotency.forgottenTime
	return age > 0 && (isTooOld || mayBeForgotten)
}

// accountForRestoredWrites notes that another cluster, whose shortest retention was retention, has applied writes until
// now. The records of some have expired, and are not restored.
func (s *state) accountForRestoredWrites(retention time.Duration) {
	s.idempotency.endRetention(retention, s.logTime)
	if s.settings.Enables(version.FirstAttemptTime) {
		s.horizon.addRestoredRecords(retention, s.logTime)
	}
}

// noteRestoredAttemptTime completes [state.accountForRestoredWrites] for a record whose caller's clock was ahead.
func (s *state) noteRestoredAttemptTime(stored *engine.Record) {
	isHashed := len(stored.Value) >= hashedHeaderSize && stored.Value[0] == hashedRecordTag
	if !isHashed || !s.settings.Enables(version.FirstAttemptTime) {
		return
	}
	var result wire.Result
	encoded := stored.Value[hashedHeaderSize:]
	if size, err := result.Decode(encoded); err == nil && size < len(encoded) {
		attemptTime, _ := binary.Varint(encoded[size:])
		s.horizon.addRecord(stored.ExpiresAt, min(attemptTime, stored.ExpiresAt))
	}
}

// isPlaceholder reports whether record, an idempotency record, has [wire.PlaceholderValue].
func (s *state) isPlaceholder(record *engine.Record) bool {
	return record.Present && string(record.Value) == wire.PlaceholderValue && s.settings.Enables(version.RestoredRecords)
}

// applyIdempotent applies a.operation, unless a record has the result of an earlier write with its
// idempotency key, or such a record may have expired. It reports whether it has appended a final result.
func (a *applier) applyIdempotent() (isFinal bool, err error) {
	if err := a.loadIdempotencyRecord(); err != nil {
		return false, err
	}
	hasResult := a.current.Present && !a.store.state.isPlaceholder(&a.current)
	if !hasResult && a.store.state.exceedsRetention(&a.operation.Operation) {
		a.appendStatus(wire.StatusRetentionExceeded)
		return true, nil
	}
	if a.operation.Opcode.IsTransactional() && !a.current.Present {
		intent := a.store.state.transactions.FindPendingRecord(a.operation.Key, a.operation.IdempotencyKey)
		if intent != nil {
			return a.transactions.waitForPendingRecord(intent), nil
		}
	}
	if a.operation.Opcode == wire.OpPrepare && !a.current.Present {
		return a.transactions.runOperation()
	}
	if a.operation.Opcode == wire.OpPrepare {
		conflict := wire.Result{Sequence: a.operation.Sequence, Status: wire.StatusConflict}
		conflict.Revision = uint64(wire.AdviceRecorded)
		a.transactions.appendFinalResult(&conflict)
		return true, nil
	}
	if a.current.Present {
		a.appendRecordedResult()
		if hasResult && a.operation.IsRecordRenewal() {
			return true, a.renewIdempotencyRecord()
		}
		return true, nil
	}
	if a.operation.Opcode == wire.OpLookUpRecord {
		a.appendStatus(wire.StatusAborted)
		return true, nil
	}
	start := len(a.responses.outcome.Results)
	if a.operation.Opcode == wire.OpCommit {
		isFinal, err = a.transactions.runOperation()
		if err != nil || !a.transactions.isTransactionOutcome(a.responses.outcome.Results[start:], a.operation.Limit) {
			return isFinal, err
		}
	} else if err := a.applyOperation(); err != nil {
		return false, err
	}
	a.storeIdempotencyRecord(a.responses.outcome.Results[start:])
	return true, nil
}

// loadIdempotencyRecord sets a.current to the idempotency record of a.operation.
func (a *applier) loadIdempotencyRecord() error {
	s := &a.store.state
	a.current = engine.Record{}
	if a.operation.bucketKey.Bytes == nil {
		a.prefetched.prepareBucketKeys(&a.writer.Reader)
	}
	if a.version == 1 || s.idempotency.mayHaveRequestKeys(s.logTime) {
		a.idempotencyKey = appendIdempotencyKey(a.idempotencyKey[:0], a.operation.Key, a.operation.IdempotencyKey)
		if _, err := a.loadRecord(engine.NewKey(a.idempotencyKey)); err != nil || a.current.Present {
			return err
		}
	}
	key := a.operation.bucketKey
	expiries := s.idempotency.expiries
	if !a.writer.MayHaveChanged(key) {
		if err := a.writer.OpenDisk(); err != nil {
			return err
		}
		a.prefetched.prefetchDisk(&a.writer.Reader, expiries)
		a.selectedBuckets = a.writer.SelectBuckets(a.selectedBuckets[:0], key.Bytes, expiries)
		expiries = a.selectedBuckets
	}
	for _, expiresAt := range slices.Backward(expiries) {
		bucketKey(key.Bytes).selectBucket(expiresAt)
		if _, err := a.loadRecord(key); err != nil || a.current.Present {
			return err
		}
	}
	return nil
}

// appendRecordedResult answers a.operation from its idempotency record, a.current.
func (a *applier) appendRecordedResult() {
	encoded := a.current.Value
	if len(encoded) >= hashedHeaderSize && encoded[0] == hashedRecordTag {
		if binary.LittleEndian.Uint64(encoded[1:]) != hashArguments(&a.operation.Operation) {
			a.appendStatus(wire.StatusIdempotencyMismatch)
			return
		}
		encoded = encoded[hashedHeaderSize:]
	}
	result := &a.evaluation.Result
	if _, err := result.Decode(encoded); err != nil {
		a.appendStatus(wire.StatusUnknown) // The write applied once, but its result is unreadable or was not restored.
		return
	}
	if a.operation.Opcode.UsesTransactionRecord() {
		a.transactions.markAsRepeat(result)
	}
	result.Sequence = a.operation.Sequence
	a.appendResult(result)
}

// storeIdempotencyRecord stores the encoded result of a.operation, after loadIdempotencyRecord.
func (a *applier) storeIdempotencyRecord(result []byte) {
	s := &a.store.state
	if a.version == 1 {
		expiresAt := s.logTime + version1Retention.Milliseconds()
		s.idempotency.requestKeyExpiry = max(s.idempotency.requestKeyExpiry, expiresAt)
		record := engine.Record{Present: true, ExpiresAt: expiresAt, Value: result}
		a.mutate(engine.NewKey(a.idempotencyKey), &record, mutationWrite)
		return
	}
	attemptTime := s.getFirstAttemptTime(&a.operation.Operation)
	expiresAt := s.getRecordExpiry(attemptTime)
	if attemptTime != 0 {
		s.horizon.addRecord(expiresAt, attemptTime)
	}
	a.recordValue = appendRecordHeader(a.recordValue[:0], hashArguments(&a.operation.Operation))
	a.recordValue = s.appendRecordEnd(append(a.recordValue, result...), attemptTime)
	a.putRecordInBucket(expiresAt)
}

// getRecordExpiry returns that of an idempotency record which is stored now. attemptTime is its first attempt's, or 0.
func (s *state) getRecordExpiry(attemptTime int64) int64 {
	return getBucketExpiry(getRetentionStart(attemptTime, s.logTime), s.settings.IdempotencyRetention)
}

// appendRecordHeader appends what precedes the result in an idempotency record.
func appendRecordHeader(value []byte, argumentHash uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(value, hashedRecordTag), argumentHash)
}

// appendRecordEnd appends what follows the result in an idempotency record that is stored now.
func (s *state) appendRecordEnd(value []byte, attemptTime int64) []byte {
	if attemptTime > s.logTime {
		return binary.AppendVarint(value, attemptTime)
	}
	return value
}

// renewIdempotencyRecord restarts the retention of a.current, the record of a.operation. A renewal stands for a repeat
// that cannot run, and whose caller gets no answer. That caller's next repeat must still find the record.
func (a *applier) renewIdempotencyRecord() error {
	s := &a.store.state
	expiresAt := getBucketExpiry(s.logTime, s.settings.IdempotencyRetention)
	endTime := s.getExpiryRule().getEndTime(a.operation.bucketKey.Bytes, &a.current)
	isWithinRetention := int64(a.operation.AttemptAge) < s.settings.IdempotencyRetention.Milliseconds()
	if !s.settings.Enables(version.RecordRenewal) || !isWithinRetention || expiresAt <= endTime {
		return nil
	}
	a.recordValue = append(a.recordValue[:0], a.current.Value...)
	a.putRecordInBucket(expiresAt)
	// A group that has imported a copy under the request key fetches no other, so that copy must live longest.
	a.idempotencyKey = appendIdempotencyKey(a.idempotencyKey[:0], a.operation.Key, a.operation.IdempotencyKey)
	requestKey := engine.NewKey(a.idempotencyKey)
	if _, err := a.loadRecord(requestKey); err != nil || !a.current.Present {
		return err
	}
	s.idempotency.noteRecord(a.idempotencyKey, expiresAt, s.logTime)
	a.mutate(requestKey, &engine.Record{Present: true, ExpiresAt: expiresAt, Value: a.recordValue}, mutationWrite)
	return nil
}

// putRecordInBucket stores a.recordValue as the idempotency record of a.operation.
func (a *applier) putRecordInBucket(expiresAt int64) {
	s := &a.store.state
	s.idempotency.addBucket(expiresAt, s.logTime)
	storageKey := bucketKey(a.operation.bucketKey.Bytes).selectBucket(expiresAt)
	// Until its key is imported, the repeat of this write also needs the source.
	if owner := s.ownership.Find(a.operation.Key); !owner.CanServe(a.operation.Key) && s.canExtendRecords() &&
		s.idempotency.extensions.getEndTime(storageKey, expiresAt) == 0 {
		s.idempotency.beginMove(owner.Span, s.logTime)
	}
	record := engine.Record{Present: true, ExpiresAt: expiresAt, Value: a.recordValue}
	a.mutate(a.operation.bucketKey, &record, mutationWrite)
	a.captureIdempotencyRecord(storageKey, &record)
}

// getCachedFetch overwrites record with the answer to a fetch of key, if the cache has one. The caller holds the
// store's mutex. A data key needs [fetcher.readFetch] only without such an answer, and a request key unless it is
// absent.
func (f *fetcher) getCachedFetch(s *Store, key engine.Key, record *engine.Record) (found bool) {
	if !isRequestKey(key.Bytes) {
		return f.reader.GetCached(key, record) != engine.Miss
	}
	*record = engine.Record{}
	var candidate engine.Record
	isCached := f.reader.GetCached(key, &candidate) != engine.Miss
	// The cache then has all later records. The disk may still have earlier ones, which would hide a renewed record at
	// the origin. Any other absence of the request key, as a preload caches it, says nothing about the bucket records.
	isSpanDeleted := !candidate.Present && f.reader.IsInDeletedSpan(key)
	if isCached && f.expiry.outlives(key.Bytes, &candidate, record) {
		*record = candidate
	}
	f.buckets = append(f.buckets[:0], s.state.idempotency.expiries...)
	f.bucketKey.resetToRequest(key.Bytes)
	if inBucket := engine.NewKey(f.bucketKey); isSpanDeleted || f.reader.MayHaveChanged(inBucket) {
		for _, expiresAt := range slices.Backward(f.buckets) {
			f.bucketKey.selectBucket(expiresAt)
			isCached = f.reader.GetCached(inBucket, &candidate) != engine.Miss
			if isCached && f.expiry.outlives(key.Bytes, &candidate, record) {
				*record = candidate
			}
		}
	}
	return record.Present || isSpanDeleted
}

// outlives reports whether candidate is live for longer than record, which may be absent. A renewal leaves several
// copies of an idempotency record, and requestKey holds only one.
func (r expiryRule) outlives(requestKey []byte, candidate, record *engine.Record) bool {
	isLive := candidate.Present && !r.hasExpired(requestKey, candidate)
	return isLive && r.getEndTime(requestKey, candidate) > r.getEndTime(requestKey, record)
}

// readFetch completes the answer of [fetcher.getCachedFetch] in record from the disk. A live idempotency record on the
// disk is valid: the replacement of a placeholder has the same expiry, and a renewal changes only the expiry.
func (f *fetcher) readFetch(key []byte, record *engine.Record) error {
	if !isRequestKey(key) {
		return f.reader.GetStored(key, record)
	}
	readCopy := func(storageKey []byte) error {
		var candidate engine.Record
		err := f.reader.GetStored(storageKey, &candidate)
		if err == nil && f.expiry.outlives(key, &candidate, record) {
			*record = candidate
			record.Value = bytes.Clone(candidate.Value) // The next read reuses its memory.
		}
		return err
	}
	f.bucketKey.resetToRequest(key)
	var memory [4]int64
	for _, expiresAt := range slices.Backward(f.reader.SelectBuckets(memory[:0], f.bucketKey, f.buckets)) {
		if err := readCopy(f.bucketKey.selectBucket(expiresAt)); err != nil {
			return err
		}
	}
	return readCopy(key)
}

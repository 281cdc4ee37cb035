package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/dedup"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
)

// maxEntryReadBytes bounds the stored values that one entry reads. A short operation can copy a
// large value into the cache or into its result, so the operations after that are left unserved. The
// bound is part of the log format.
const maxEntryReadBytes = 8 << 20

// maxChainValueBytes bounds the stored values in the results of one chain, which cannot be left unserved in
// part. Later results with such a value become [wire.StatusUnknown]. The bound is part of log format version 2.
const maxChainValueBytes = 8 << 20

// maxEntryRepeatedBytes is the size of the stored results that one entry returns to resends, from which it asks the
// other resends to retry. It is far above maxEntryReadBytes, because new results displace those that wait for a retry.
const maxEntryRepeatedBytes = 32 << 20

// overflowBudgetDivisor gives the argument of [dedup.Table.SetOverflowLimit], as a part of the memory budget.
const overflowBudgetDivisor = 8

// applier applies log entries. It runs with the store's mutex held, and keeps its buffers between
// entries, so that an operation allocates nothing.
type applier struct {
	store *Store
	// writer's disk is opened at an entry's first cache miss, and closed at its end.
	writer          engine.Writer
	responses       responses
	prefetched      prefetchBuffer
	transactions    transactionApplier
	operation       *decodedOperation
	evaluation      semantics.Evaluation
	current         engine.Record
	idempotencyKey  []byte
	selectedBuckets []int64
	recordValue     []byte
	eventValue      []byte
	// operationIndex is the index of operation in prefetched.
	operationIndex int
	// tables is the attachments of the entry, or nil.
	tables *engine.Tables
	// term is that of the entry.
	term uint64
	// version is the format version of the entry, and fetchedGeneration is that of the batch.
	version           byte
	fetchedGeneration keyspace.Generation
	// isImported is false if the key of operation is outside the imported intervals of its span.
	isImported bool
	// needsNewerSession refuses the current chain, unless its session has applied it.
	needsNewerSession bool
	// workObserver is nil before [Store.ObserveWork].
	workObserver WorkObserver
	// missCount is the blocks that the entry has searched for the records of keys.
	missCount int
	// entryCost has the entry's other lookups.
	entryCost engine.Cost
	// operationCount is the operations of the entry.
	operationCount int
	// readBytes is the size of the live values that the entry has read. All replicas agree on it.
	readBytes int
	// chainValueBytes is the size of the stored values in the results of the current chain.
	chainValueBytes int
	// repeatedBytes is the size of the stored results that the entry has returned, which differs between replicas.
	// refusesRepeats is set if it had reached maxEntryRepeatedBytes before the current chain.
	repeatedBytes  int
	refusesRepeats bool

	// entryTime is the cluster time of the entry's proposal. Unlike the log time, it can step back.
	entryTime int64
	// precedingStamp is that of the previous entry.
	precedingStamp wire.Stamp
	// commitStamp is 0, or the stamp of the events of the finish that is being applied.
	commitStamp wire.Stamp
	// commitTime is 0, or the instant of the transaction whose write is being stored.
	commitTime int64

	// The arguments of the entry's Completer.
	releaseRecord []byte
	rejection     error
}

// applyEntry applies one command. tag is what the proposer attached, or nil.
func (a *applier) applyEntry(entry []byte, tag statemachine.Tag) (err error) {
	s := &a.store.state
	a.releaseRecord = nil
	a.rejection = nil
	a.readBytes = 0
	a.repeatedBytes = 0
	a.responses.reset()
	a.prefetched.count = 0
	s.trim()
	s.transactions.ClusterVersion = s.settings.ClusterVersion
	s.transactions.TimeLead = time.Duration(a.getTimeLead()) * time.Millisecond
	s.transactions.TrimWatches(s.logTime)
	if len(entry) == 0 {
		return nil
	}
	version, kind, body, err := decodeEntryHeader(entry)
	if err != nil {
		return err
	}
	a.version = version
	previousOwnership := s.ownership
	switch kind {
	case kindOperations:
		err = a.applyBatches(body)
	case kindOwnership:
		a.store.removals.reset() // Another group may have written the keys.
		err = a.applyOwnership(body, tag != nil)
	case kindScrub:
		err = a.applyScrubRound(body)
	case kindRaiseRevision:
		err = s.applyRestoreBounds(body)
	case kindSettings:
		err = s.applySettings(body)
	case kindMarker: // See [Store.getRequestedPin].
	case kindRestoreIdempotency:
		err = a.restoreIdempotency(body)
	case kindFencedIdempotency:
		err = a.restoreFencedIdempotency(body)
	case kindTableLoad:
		err = a.applyTableLoad(body)
	case kindSeal:
		err = a.applySeal(body)
	case kindInstall:
		err = a.applyInstall(body)
	default:
		err = fmt.Errorf("log entry has unknown kind %d", kind)
	}
	a.store.writes.observeOwnership(previousOwnership, s.ownership)
	if kind == kindOperations {
		a.entryCost.DiskReadCount += a.writer.GetCost().DiskReadCount
		a.writer.ChargeSearches()
	}
	return errors.Join(err, a.writer.Close())
}

func (a *applier) applyBatches(body []byte) error {
	for batchIndex := 0; len(body) > 0; batchIndex++ {
		if batchIndex%prefetchCount == 0 {
			a.prefetched.prefetchBatches(body, a.version, &a.writer.Reader, a.store.state.sessions)
		}
		batch, rest, err := decodeBatch(body, a.version)
		if err != nil {
			return err
		}
		if err := a.applyBatch(batch, batchIndex); err != nil {
			return fmt.Errorf("batch %d: %w", batchIndex, err)
		}
		body = rest
	}
	return nil
}

func (a *applier) applyBatch(batch batch, batchIndex int) error {
	s := &a.store.state
	var clientSession *dedup.Session
	hasLazySessions := s.settings.Enables(version.LazySessions)
	hasOpenedSession := !hasLazySessions
	if hasOpenedSession {
		clientSession = s.sessions.Open(batch.session, batch.watermark, s.logTime)
	}
	a.fetchedGeneration = batch.fetchedGeneration
	var canApply, isExcluded bool
	var blocker *transactions.Intent
	for rest := batch.operations; len(rest) > 0; {
		operations, err := a.prefetched.decode(rest, &a.writer.Reader)
		if err != nil {
			return err
		}
		a.operationCount += len(operations)
		for index := range operations {
			a.operation = &operations[index]
			a.operationIndex = index
			if a.operation.Flags&wire.FlagChained == 0 {
				canApply, err = a.checkOwnership(rest)
				if err != nil {
					return err
				}
				canApply = canApply && a.readBytes < maxEntryReadBytes
				isExcluded = s.fences.IsExcluded(a.operation.Fence.Job) && a.beginsWriteChain(rest)
				a.chainValueBytes = 0
				a.refusesRepeats = a.repeatedBytes >= maxEntryRepeatedBytes
				a.needsNewerSession = s.settings.Enables(version.SessionAgeCheck) && a.mayRepeatForgottenWrite(batch.session, rest)
				blocker = nil
				if s.transactions.HasIntents() && !a.operation.Opcode.IsTransactional() {
					// A watch changes no record, and its sender may hold the shared lock.
					isRead := a.operation.Opcode == wire.OpWatch && s.settings.Enables(version.Watches) &&
						!wire.IsChained(rest[len(a.operation.encoded):])
					blocker = s.transactions.FindBlocker(a.operation.Key, !isRead, s.logTime)
				}
				if blocker != nil && canApply && s.settings.Enables(version.RepeatsPassLocks) {
					blocker, err = a.confirmBlocker(blocker, rest)
					if err != nil {
						return err
					}
				}
			}
			rest = rest[len(a.operation.encoded):]
			capturedBytes := a.store.feeds.GetCapturedBytes()
			needsSession := !hasLazySessions || a.operation.NeedsSession()
			if needsSession && !hasOpenedSession {
				hasOpenedSession = true
				if s.sessions.HasCapacityFor(batch.session, s.logTime) {
					clientSession = s.sessions.Open(batch.session, batch.watermark, s.logTime)
				}
			}
			if canApply && a.operation.CarriesForgets() {
				a.transactions.applyCarriedForgets()
			}
			switch {
			case needsSession && clientSession == nil && !a.operation.Opcode.IsCleanup():
				a.appendStatus(wire.StatusSessionExpired)
			case !canApply:
				a.responses.outcome.Unserved = append(a.responses.outcome.Unserved, a.operation.encoded...)
			case isExcluded:
				a.appendResult(new(wire.NewRestoreRefusal(a.operation.Sequence)))
			case blocker != nil:
				a.responses.addLocked(blocker.Key, a.operation)
			case a.operation.Opcode.IsCleanup():
				a.transactions.applyCleanup()
			case needsSession:
				err = a.applyOnce(clientSession)
			case a.operation.Opcode.IsTransactional():
				_, err = a.transactions.runOperation()
			default:
				err = a.applyOperation()
			}
			if err != nil {
				return err
			}
			if a.operation.Opcode == wire.OpCommit && a.store.feeds.GetCapturedBytes() == capturedBytes {
				a.transactions.captureCommitTime()
			}
			a.splitLargeBlocks()
			if a.responses.isPartFull() && len(rest) > 0 {
				a.responses.endPart(batchIndex)
			}
		}
	}
	a.responses.endPart(batchIndex)
	s.sessions.Trim(s.logTime)
	return nil
}

// beginsWriteChain reports whether the first chain of operations, which begins with a.operation, may change a record.
func (a *applier) beginsWriteChain(operations []byte) bool {
	first := a.operation
	return !first.Opcode.IsCleanup() && (first.NeedsWriteRole() || wire.IsChained(operations[len(first.encoded):]))
}

// confirmBlocker returns blocker, or nil if [applier.applyIdempotent] answers the whole first chain of operations
// without access to its key. A lock can last for another group's outage, during which a repeat's record would expire.
func (a *applier) confirmBlocker(blocker *transactions.Intent, operations []byte) (*transactions.Intent, error) {
	first := a.operation
	if len(first.IdempotencyKey) == 0 {
		return blocker, nil
	}
	defer func() { a.operation = first }()
	var key bucketKey
	a.operation = &decodedOperation{} // The chain may extend beyond a.prefetched.
	for {
		*a.operation = decodedOperation{}
		size, err := a.operation.Decode(operations)
		opcode := a.operation.Opcode
		if err != nil || len(a.operation.IdempotencyKey) == 0 || !opcode.IsWrite() || opcode.IsTransactional() {
			return blocker, err
		}
		a.idempotencyKey = appendIdempotencyKey(a.idempotencyKey[:0], a.operation.Key, a.operation.IdempotencyKey)
		key.resetToRequest(a.idempotencyKey)
		a.operation.bucketKey = engine.NewKey(key)
		err = a.loadIdempotencyRecord()
		if err != nil || !a.current.Present && !a.store.state.exceedsRetention(&a.operation.Operation) {
			return blocker, err
		}
		operations = operations[size:]
		if !wire.IsChained(operations) {
			return nil, nil
		}
	}
}

func (a *applier) appendStatus(status wire.Status) {
	result := wire.Result{Sequence: a.operation.Sequence, Status: status}
	a.responses.outcome.Results = result.Append(a.responses.outcome.Results)
}

// applyOnce applies a.operation, unless its session has, and appends its result.
func (a *applier) applyOnce(clientSession *dedup.Session) (err error) {
	operation := a.operation
	start := len(a.responses.outcome.Results)
	isFinal := true
	stored, isDuplicate := clientSession.Lookup(operation.Sequence)
	switch {
	case isDuplicate && a.refusesRepeats:
		a.appendStatus(wire.StatusRetry)
		return nil
	case stored != nil:
		a.repeatedBytes += len(stored)
		a.responses.outcome.Results = append(a.responses.outcome.Results, stored...)
		return nil
	case (isDuplicate || clientSession.MayBeDeferred(a.store.state.logTime)) &&
		!clientSession.IsAnswered(operation.Sequence) && a.store.state.ownership.Find(operation.Key).LacksResults:
		a.appendStatus(wire.StatusRetry) // The result or the session is on its way from the source of a handoff.
		return nil
	case !isDuplicate && clientSession.IsForgotten(operation.Key):
		a.appendStatus(wire.StatusSessionExpired)
		return nil
	case isDuplicate || operation.Opcode == wire.OpScan || operation.Opcode == wire.OpMultiGet: // Never in the log.
		a.appendStatus(wire.StatusUnknown)
		return nil
	case a.needsNewerSession:
		a.appendResult(&wire.Result{Sequence: operation.Sequence, Status: wire.StatusSessionExpired, Found: true})
	case operation.Fence.Job != 0 && !a.store.state.fences.Admit(operation.Fence):
		epoch := a.store.state.fences.GetEpoch(operation.Fence.Job)
		a.appendResult(&wire.Result{Sequence: operation.Sequence, Status: wire.StatusFenced, Revision: epoch})
	case len(operation.IdempotencyKey) > 0 && operation.Opcode.IsWrite():
		isFinal, err = a.applyIdempotent()
	case operation.Opcode.IsTransactional():
		isFinal, err = a.transactions.runOperation()
	default:
		err = a.applyOperation()
	}
	if err == nil && isFinal {
		clientSession.Record(operation.Sequence, operation.Key, a.responses.outcome.Results[start:])
	}
	return err
}

// appendResult appends result, whose value may be a stored one, within the bound of its chain.
func (a *applier) appendResult(result *wire.Result) {
	if a.version > 1 && len(result.Value) > semantics.MaxCounterSize {
		if a.chainValueBytes >= maxChainValueBytes {
			a.appendStatus(wire.StatusUnknown)
			return
		}
		a.chainValueBytes += len(result.Value)
	}
	a.responses.outcome.Results = result.Append(a.responses.outcome.Results)
}

func (a *applier) applyOperation() (err error) {
	s := &a.store.state
	operation := a.operation
	switch operation.Opcode {
	case wire.OpPublish:
		a.applyPublish()
		return nil
	case wire.OpDeleteSpan:
		a.applySpanDeletion()
		return nil
	}
	var source engine.Source
	if operation.IsBlindPut() {
		a.current = engine.Record{}
	} else {
		a.missCount -= a.writer.CountSearches()
		source, err = a.loadRecord(operation.dataKey)
		if err != nil {
			return err
		}
		a.missCount += a.writer.CountSearches()
		if a.version == 1 && operation.Opcode == wire.OpIncrement {
			operation.Expiry = 0 // Version 1 ignores it.
		}
	}
	requestedExpiry := operation.Expiry
	operation.Expiry = a.getStoredExpiry(&operation.Operation)
	isChanged := a.evaluation.Evaluate(&operation.Operation, &a.current, s.logTime, s.revision+1)
	operation.Expiry = requestedExpiry // An idempotency record has the hash of the arguments.
	if operation.Opcode == wire.OpWatch && !a.current.Present && s.settings.Enables(version.Watches) {
		a.evaluation.Result.Revision = s.transactions.Watch(&operation.Operation, s.revision+1, s.logTime)
		s.revision = max(s.revision, a.evaluation.Result.Revision)
	}
	// The result may alias the value that the put overwrites.
	a.appendResult(&a.evaluation.Result)
	if isChanged {
		s.revision++
		if invariants.Enabled && a.current.Revision >= s.revision {
			invariants.Fail("key %q has revision %d, and gets revision %d", operation.Key, a.current.Revision, s.revision)
		}
		if operation.Opcode == wire.OpExpire {
			a.observeRewrite(operation.Key, len(a.evaluation.Next.Value))
		}
		a.storeRecord(operation.dataKey, &a.evaluation.Next)
	} else {
		a.fillCache(operation.dataKey, source)
	}
	return nil
}

// fillCache keeps a.current, the unchanged record of key, which came from source.
func (a *applier) fillCache(key engine.Key, source engine.Source) {
	if a.isImported {
		a.writer.Retain(key, &a.current, source)
	}
}

// loadRecord sets a.current to the record of a storage key. An expired record is absent.
func (a *applier) loadRecord(key engine.Key) (source engine.Source, err error) {
	source, err = a.loadStoredRecord(key)
	if a.store.state.getExpiryRule().hasExpired(key.Bytes, &a.current) {
		a.current = engine.Record{}
	}
	a.readBytes += len(a.current.Value)
	return source, err
}

func (a *applier) loadStoredRecord(key engine.Key) (source engine.Source, err error) {
	source = a.writer.GetCached(key, &a.current)
	if source == engine.Miss {
		err = a.writer.OpenDisk()
		if err == nil {
			a.prefetched.prefetchDisk(&a.writer.Reader, a.store.state.idempotency.expiries)
			a.transactions.steps.prefetchDisk(&a.writer.Reader)
			err = a.writer.GetStored(key.Bytes, &a.current)
		}
	}
	return source, err
}

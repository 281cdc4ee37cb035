package combiner

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// pendingRevision is the revision of a record that is not committed. It equals no stored one.
	pendingRevision = math.MaxUint64
	// entryBytes is the memory of an entry without its key and values.
	entryBytes = 256
	// smallViewBytes is the size up to which a view is kept whatever the budget says.
	smallViewBytes = 4 << 10
)

// errNotLoaded ends a run that needs a record which the view lacks. The job runs again once it is loaded, so
// that no job holds an interpreter while it waits.
var errNotLoaded = errors.New("the record is not loaded")

// entry is what a view knows about one key.
type entry struct {
	key []byte
	// stored is the record as the store last reported it, if isLoaded is set.
	stored   semantics.Record
	isLoaded bool
	// isFresh is set if stored is from the first load of this round.
	isFresh bool
	// undoRun is the last run that has saved the entry's change in the undo log.
	undoRun uint64
	change
}

// change is what the jobs of a round have done with a key.
type change struct {
	// isRead is set if the outcome of a job depends on the stored record.
	isRead, isWritten bool
	// pending is the record to commit, if isWritten is set.
	pending semantics.Record
	// isExpiryRelative is set if the expiry of pending is a duration, which then counts from the commit.
	isExpiryRelative bool
}

func (c *change) isUsed() bool { return c.isRead || c.isWritten }

type undoRecord struct {
	entry    *entry
	previous change
}

// View is the state on which the jobs of a round run: stored records, and the writes of the earlier jobs.
type View struct {
	memory  *budget.Budget
	entries map[string]*entry
	// used has the entries that the commit names, in the order of their first use.
	used []*entry
	// time is the cluster time of the round, in Unix milliseconds.
	time      int64
	hasLoaded bool
	// contendedKey is the key of the last conflict.
	contendedKey []byte
	// targetKeyCount is the number of keys beyond which a round takes no further job.
	targetKeyCount int
	// commitBytes is the size of the commit, storedBytes the memory of the entries without their changes, and
	// chargedBytes what the budget counts for both.
	commitBytes, storedBytes, chargedBytes int

	runNumber  uint64
	isFirstJob bool
	undoLog    []undoRecord
	err        error
	missingKey []byte
	evaluation semantics.Evaluation
}

// Time returns the cluster time in Unix milliseconds. It does not advance during a run.
func (v *View) Time() int64 { return v.time }

// LimitRunTime returns how long a run may take that would otherwise have timeout. A run that delays the commit of
// earlier jobs gets little time. If it fails, it is repeated after that commit.
func (v *View) LimitRunTime(timeout time.Duration) time.Duration {
	if v.isFirstJob {
		return timeout
	}
	return min(timeout, maxRunTime)
}

// Err returns the error that has ended the run. From then on, operations have no effect.
func (v *View) Err() error { return v.err }

// Fail ends the run with err, unless it has ended.
func (v *View) Fail(err error) {
	if v.err == nil {
		v.err = err
	}
}

// GetRecord returns the record of key, whose value must not be modified. It is meaningless if [View.Err] is set.
func (v *View) GetRecord(key []byte) semantics.Record {
	result := v.Apply(&wire.Operation{Opcode: wire.OpGet, Key: key})
	return semantics.Record{
		Present: result.Found, Value: result.Value, Revision: result.Revision, ExpiresAt: result.ExpiresAt,
	}
}

// Apply runs an operation on one key. The result is valid until the next call, and meaningless if [View.Err] is
// set. That of a blind put has only its status.
func (v *View) Apply(operation *wire.Operation) *wire.Result {
	v.evaluation.Result = wire.Result{}
	v.Fail(operation.Validate())
	e := v.useEntry(operation)
	if e == nil {
		return &v.evaluation.Result
	}
	current := e.stored
	if e.isWritten {
		current = e.pending
	}
	if v.evaluation.Evaluate(operation, &current, v.time, pendingRevision) {
		v.recordWrite(e, operation, &current)
	}
	if len(v.used) > wire.MaxTransactionKeyCount || v.commitBytes > wire.MaxTransactionSize {
		v.Fail(ErrTooLarge)
	}
	return &v.evaluation.Result
}

// useEntry returns the entry that operation runs on, or nil if the run has ended.
func (v *View) useEntry(operation *wire.Operation) *entry {
	if v.err != nil {
		return nil
	}
	e := v.getEntry(operation.Key)
	isRead := !e.isWritten && !operation.IsBlindPut()
	if isRead && !e.isLoaded {
		v.missingKey = e.key
		v.err = errNotLoaded
		return nil
	}
	if e.undoRun != v.runNumber {
		e.undoRun = v.runNumber
		v.undoLog = append(v.undoLog, undoRecord{e, e.change})
	}
	if !e.isUsed() {
		v.used = append(v.used, e)
		v.commitBytes += len(e.key)
	}
	e.isRead = e.isRead || isRead
	return e
}

func (v *View) getEntry(key []byte) *entry {
	e := v.entries[string(key)]
	if e == nil {
		if v.entries == nil {
			v.entries = map[string]*entry{}
		}
		e = &entry{key: bytes.Clone(key)}
		v.entries[string(key)] = e
		v.storedBytes += entryBytes + 2*len(key)
	}
	return e
}

func (v *View) recordWrite(e *entry, operation *wire.Operation, previous *semantics.Record) {
	next := v.evaluation.Next
	if operation.Opcode != wire.OpExpire {
		next.Value = bytes.Clone(next.Value)
	}
	// Only the store decides when a stored expiry has passed.
	isExpirySet := operation.Expiry != 0 && (operation.Opcode != wire.OpIncrement || next.ExpiresAt != previous.ExpiresAt)
	if isExpirySet {
		e.isExpiryRelative = operation.Flags&wire.FlagAbsoluteExpiry == 0
		if next.IsExpired(v.time) {
			next = semantics.Record{}
		}
	}
	v.commitBytes += len(next.Value) - len(e.pending.Value)
	e.pending = next
	e.isWritten = true
}

// beginRound keeps only the records that the last round used, which the commit of this one will verify.
func (v *View) beginRound(clusterTime int64) {
	v.time = clusterTime
	v.hasLoaded = false
	v.commitBytes = 0
	v.storedBytes = 0
	for key, e := range v.entries {
		if !e.isUsed() || !e.isLoaded || e.stored.IsExpired(clusterTime) {
			delete(v.entries, key)
			continue
		}
		e.change = change{}
		e.isFresh = false
		v.storedBytes += entryBytes + 2*len(key) + len(e.stored.Value)
	}
	clear(v.used)
	v.used = v.used[:0]
}

func (v *View) dropRecords() {
	v.memory.Add(-v.chargedBytes)
	*v = View{memory: v.memory}
}

// settleMemory makes the budget count the view as it is now, unless it has no room for that.
func (v *View) settleMemory() error {
	size := v.storedBytes + v.commitBytes
	if growth := size - v.chargedBytes; growth <= 0 || size <= smallViewBytes {
		v.memory.Add(growth)
	} else if !v.memory.Reserve(growth, budget.Large) {
		return ErrNoMemory
	}
	v.chargedBytes = size
	return nil
}

// runJob runs job, and undoes its changes if it returns an error.
func (v *View) runJob(job Job, isFirst bool) error {
	v.isFirstJob = isFirst
	v.runNumber++
	v.undoLog = v.undoLog[:0]
	v.err = nil
	usedCount := len(v.used)
	commitBytes := v.commitBytes
	err := job.Run(v)
	if err == nil {
		err = v.settleMemory()
	}
	if err != nil {
		for _, record := range v.undoLog {
			record.entry.change = record.previous
		}
		v.used = v.used[:usedCount]
		v.commitBytes = commitBytes
	}
	return err
}

// loadRecords reads the missing key, and with it the listed keys of jobs, as far as the round has room for them.
func (v *View) loadRecords(store Store, deadline time.Duration, jobs []queuedJob) error {
	gets := []wire.Operation{{Opcode: wire.OpGet, Key: v.missingKey}}
	maxKeyCount := wire.MaxTransactionKeyCount
	for _, job := range jobs {
		for _, key := range job.ListKeys() {
			e := v.entries[string(key)]
			isNeeded := len(key) <= wire.MaxKeySize && (e == nil || !e.isLoaded && !e.isWritten)
			isListed := func(get wire.Operation) bool { return bytes.Equal(get.Key, key) }
			if isNeeded && len(v.used)+len(gets) < maxKeyCount && !slices.ContainsFunc(gets, isListed) {
				gets = append(gets, wire.Operation{Opcode: wire.OpGet, Key: key})
			}
		}
		maxKeyCount = v.targetKeyCount // It does not apply to the first job.
	}
	outcome, err := store.Transact(gets, deadline)
	if err == nil && outcome.Status == wire.StatusValueTooLarge {
		gets = gets[:1]
		outcome, err = store.Transact(gets, deadline)
	}
	if err != nil {
		return err
	} else if outcome.Status != wire.StatusOK {
		return newStatusError(outcome.Status)
	}
	for index := range gets {
		e := v.getEntry(gets[index].Key)
		e.setStored(&outcome.Results[index])
		e.isFresh = !v.hasLoaded
		v.storedBytes += len(e.stored.Value)
	}
	v.hasLoaded = true
	return v.settleMemory()
}

func (e *entry) setStored(result *wire.Result) {
	e.isLoaded = true
	e.stored = semantics.Record{
		Present: result.Found, Value: result.Value, Revision: result.Revision, ExpiresAt: result.ExpiresAt,
	}
}

// commit applies the round's writes unless a record that it has read has changed, and reports whether it did.
// reservation is nil or that of contendedKey.
func (v *View) commit(store Store, reservation Reservation, deadline time.Duration) (isCommitted bool, err error) {
	// Jobs that only read the result of one load take effect at that load, which began after they had arrived.
	if !slices.ContainsFunc(v.used, func(e *entry) bool { return e.isWritten || !e.isFresh }) {
		return true, nil
	}
	transact := store.Transact
	isContended := func(e *entry) bool { return bytes.Equal(e.key, v.contendedKey) }
	if reservation != nil && slices.ContainsFunc(v.used, func(e *entry) bool { return e.isWritten }) {
		if index := slices.IndexFunc(v.used, isContended); index >= 0 {
			v.used[0], v.used[index] = v.used[index], v.used[0]
			transact = reservation.Transact
		}
	}
	operations := make([]wire.Operation, len(v.used))
	for index, e := range v.used {
		operations[index] = e.getOperation(v.time)
	}
	outcome, err := transact(operations, deadline)
	if err == nil && outcome.Status == wire.StatusOK {
		for index, e := range v.used {
			e.recordCommit(&outcome.Results[index])
		}
		v.targetKeyCount = min(v.targetKeyCount+v.targetKeyCount/2+1, wire.MaxTransactionKeyCount)
		return true, nil
	}
	if err == nil && outcome.Status == wire.StatusConditionFailed {
		v.recordConflict(v.used[outcome.FailedIndex].key)
	}
	// A conflict on the only key returns its record. With more keys, any of the others may have changed too.
	if err == nil && outcome.Status == wire.StatusConditionFailed && len(v.used) == 1 && v.used[0].isWritten {
		v.used[0].setStored(&outcome.Results[0])
		return false, nil
	}
	clear(v.entries)
	if err == nil && outcome.Status != wire.StatusConditionFailed {
		err = getRefusal(newStatusError(outcome.Status))
	}
	return false, err
}

// recordConflict shortens the rounds if the conflicts are on different keys, which no reservation would end.
func (v *View) recordConflict(key []byte) {
	if v.contendedKey != nil && !bytes.Equal(key, v.contendedKey) {
		v.targetKeyCount = (len(v.used) + 1) / 2
	}
	v.contendedKey = key
}

// getOperation returns the entry's part of the commit.
func (e *entry) getOperation(clusterTime int64) wire.Operation {
	operation := wire.Operation{Opcode: wire.OpPut, Key: e.key, Value: e.pending.Value}
	switch {
	case !e.isWritten:
		operation.Opcode = wire.OpGet
		operation.Flags = wire.FlagOmitValues
	case !e.pending.Present:
		operation.Opcode = wire.OpDelete
	case e.pending.ExpiresAt == 0:
	case e.isExpiryRelative:
		operation.Expiry = e.pending.ExpiresAt - clusterTime
	default:
		operation.Expiry = e.pending.ExpiresAt
		operation.Flags = wire.FlagAbsoluteExpiry
	}
	if e.isRead {
		operation.Condition = wire.ConditionRevision
		operation.ExpectedRevision = e.stored.Revision
	} else {
		operation.Flags |= wire.FlagOmitValues
	}
	return operation
}

func (e *entry) recordCommit(result *wire.Result) {
	if !e.isWritten {
		return
	}
	e.isLoaded = true
	e.stored = semantics.Record{}
	if e.pending.Present && result.Revision != 0 {
		e.stored = e.pending
		e.stored.Revision = result.Revision
		e.stored.ExpiresAt = result.ExpiresAt
	}
}

package combiner

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// pendingRevision is the revision of a record that is not committed. It equals no stored one.
	pendingRevision = math.MaxUint64
	pastExpiry      = wire.PastExpiry
	// entryBytes is the memory of an entry without its key and values.
	entryBytes = 256
	// smallViewBytes is the size up to which a view is kept whatever the budget says.
	smallViewBytes = 4 << 10
	// largeViewBytes is the size from which a view counts as a large command. A full round of small records is below it.
	largeViewBytes = 4 * entryBytes * wire.MaxTransactionKeyCount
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
	// isAssumed is set with isLoaded if no load has read the key; see blind_counters.go.
	isAssumed bool
	// absenceRevision is 0, or the revision that a watch has given the absent key.
	absenceRevision uint64
	// isFresh is set if stored is from the round's instant, and isLate if it is from a later time.
	isFresh, isLate bool
	// isPrepared is set, at a leader, for a key of another group that the program contains.
	// hasPreparedWrites is set if the program has several steps for it.
	isPrepared, hasPreparedWrites bool
	// undoRun is the last run that has saved the entry's change in the undo log.
	undoRun uint64
	counter counterUse
	change
}

// change is what the jobs of a round have done with a key.
type change struct {
	// isRead is set if the outcome of a job depends on the stored record.
	isRead, isWritten bool
	// write is the last one, if isWritten is set.
	write
	history
	// isAbsenceWatched is set if the outcome of a job depends on absenceRevision.
	isAbsenceWatched bool
	// isExpiryRead is set if the outcome of a job depends on the stored expiry.
	isExpiryRead bool
	// ownsValue is set if the value of pending shares no memory with stored, or with an earlier write that is kept.
	ownsValue bool
}

// write is the state in which a job has left a key.
type write struct {
	// pending is the record to commit.
	pending      semantics.Record
	expiryOrigin expiryOrigin
	// isExpirySet is set once the stored expiry is replaced.
	isExpirySet bool
}

func (c *change) isUsed() bool { return c.isRead || c.isWritten }

type undoRecord struct {
	entry    *entry
	previous change
}

// View is the state on which the jobs of a round run: stored records, and the writes of the earlier jobs.
type View struct {
	memory *budget.Budget
	clock  platform.Platform
	// getTimeLead is [Combiner.GetTimeLead].
	getTimeLead func() time.Duration
	entries     map[string]*entry
	// source is nil, except at a leader. refusal is why the last run there has failed.
	source  semantics.RecordSource
	refusal wire.RunOutcome
	// isSpeculative is set if the round has no instant, because a leader commits it.
	isSpeculative bool
	// used has the entries that the commit names, in the order of their first use.
	used []*entry
	// direct has the steps that follow theirs. isDirect is set if the running job adds to those.
	direct   directSteps
	isDirect bool
	// roundNumber counts from 1.
	roundNumber uint64
	// time is the round's instant in Unix milliseconds, and pastExpiry until hasLoaded is set. The store has reached it
	// at the monotonic instantTime.
	time                  int64
	instantTime           time.Duration
	hasLoaded, isTimeUsed bool
	// lastResponse is the latest known time of the round's groups.
	lastResponse timePoint
	locks        keyLocks
	// lastHoldTime is how long the previous locks were held.
	lastHoldTime time.Duration
	// runTime is how long the successful runs of the round have taken.
	runTime time.Duration
	// lateCommitCount counts the commits that the store has refused for their time.
	lateCommitCount int
	// contendedKeys has the keys of the conflicts since the last commit, in ascending order.
	contendedKeys   [][]byte
	lastConflictKey []byte
	// targetKeyCount is the number of keys beyond which a round takes no further job.
	targetKeyCount int
	// commitBytes is the size of the commit, storedBytes the memory of the entries without their changes, and
	// chargedBytes what the budget counts for both.
	commitBytes, storedBytes, chargedBytes int

	// feeds is nil at a leader. clusterVersion is 0 while it is unknown.
	feeds          *feedPrefixes
	clusterVersion uint32
	// earlierWriteCount is the sum of the lengths of the histories.
	earlierWriteCount int

	// hasTriedCommit is set from the end of the first round that has run jobs.
	hasTriedCommit bool

	runNumber  uint64
	isFirstJob bool
	// hasRunWritten is set once the current run has changed a key.
	hasRunWritten bool
	undoLog       []undoRecord
	// failedReads has the entries that the last run has read, if that has started its round and exceeded a limit.
	failedReads []*entry
	// isProvisional is set if the run starts its round on records of several instants, and may be repeated on one load.
	isProvisional bool
	// overwrites has the bytes that the current run has changed in place.
	overwrites []overwrite
	err        error
	// missingKey accompanies errNotLoaded and wire.RunSpansGroups. It is nil if only the time is missing.
	missingKey []byte
	evaluation semantics.Evaluation
	// accessedCounter is nil outside [View.BeginCounterAccess]. counterReply is that of the current run.
	accessedCounter *entry
	counterReply    counterReply
}

// LimitRunTime returns how long a run may take that would otherwise have timeout. A run that delays the commit of
// earlier jobs gets little time. If it fails, it is repeated after that commit. So does a provisional one.
func (v *View) LimitRunTime(timeout time.Duration) time.Duration {
	if v.isFirstJob && !v.isProvisional {
		return timeout
	}
	return min(timeout, maxRunTime)
}

// StartsRound reports whether no job precedes the running one in its round.
func (v *View) StartsRound() bool { return v.isFirstJob }

// IsShared reports whether earlier jobs, of this round or of another, have used the view.
func (v *View) IsShared() bool { return !v.isFirstJob || v.hasTriedCommit }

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

// HasRevision reports whether key has revision, which a get or a [wire.NewWatch] has returned before the job began.
func (v *View) HasRevision(key []byte, revision uint64) bool {
	record := v.GetRecord(key)
	if v.err != nil || record.Present || revision == 0 {
		return record.Revision == revision
	}
	e := v.getEntry(key)
	isUnchanged := !e.isWritten && e.absenceRevision == revision
	e.isAbsenceWatched = e.isAbsenceWatched || isUnchanged
	return isUnchanged
}

// Apply runs an operation on one key. The result is valid until the next call, and meaningless if [View.Err] is
// set. That of a blind put has only its status.
func (v *View) Apply(operation *wire.Operation) *wire.Result {
	return v.applyOperation(operation, false)
}

// applyOperation is Apply. With isValueOwned, the view keeps the operation's value instead of a copy.
func (v *View) applyOperation(operation *wire.Operation, isValueOwned bool) *wire.Result {
	v.evaluation.Result = wire.Result{}
	v.Fail(operation.Validate())
	if v.isDirect && v.err == nil {
		v.addDirectStep(operation)
	} else if e := v.useEntry(operation); e != nil {
		e.isExpiryRead = e.isExpiryRead || operation.ExpiryCondition != 0 && !e.isExpirySet
		current := v.getCurrentRecord(e, operation)
		if v.err == nil && v.evaluation.Evaluate(operation, &current, v.time, pendingRevision) {
			v.recordWrite(e, operation, &current, isValueOwned)
		}
	}
	stepCount := len(v.used) + v.earlierWriteCount + len(v.direct.operations)
	if v.countKeys() > wire.MaxTransactionKeyCount || v.commitBytes > wire.MaxTransactionSize ||
		v.earlierWriteCount > maxEarlierWriteCount || stepCount > wire.MaxTransactionStepCount {
		v.Fail(ErrTooLarge)
	}
	return &v.evaluation.Result
}

// useEntry returns the entry that operation runs on, or nil if the run has ended. Every key of a job passes it, in a
// gateway and at a leader.
func (v *View) useEntry(operation *wire.Operation) *entry {
	if v.direct.hasKey(operation.Key) {
		v.Fail(errFollowsDirectStep)
	}
	if v.err != nil {
		return nil
	}
	e := v.getEntry(operation.Key)
	isRead := !e.isWritten && !operation.IsBlindPut()
	if v.source != nil && !v.readSource(e, isRead) {
		return nil
	} else if isRead && !e.isLoaded {
		v.missingKey = e.key
		v.err = errNotLoaded
		return nil
	}
	if e.undoRun != v.runNumber {
		e.undoRun = v.runNumber
		v.undoLog = append(v.undoLog, undoRecord{e, e.change})
		v.prepareHistory(e)
	}
	if !e.isUsed() {
		v.used = append(v.used, e)
		v.commitBytes += len(e.key)
	}
	e.isRead = e.isRead || isRead
	e.counter.needsValue = e.counter.needsValue || e != v.accessedCounter
	e.counter.isRead = e.counter.isRead || isRead && operation.Opcode == wire.OpGet
	return e
}

func (v *View) getEntry(key []byte) *entry {
	e := v.entries[string(key)]
	if e == nil {
		if v.entries == nil {
			v.entries = map[string]*entry{}
		}
		e = &entry{key: append([]byte{}, key...), counter: unusedCounter}
		v.entries[string(key)] = e
		v.storedBytes += entryBytes + 2*len(key)
	}
	return e
}

func (v *View) recordWrite(e *entry, operation *wire.Operation, previous *semantics.Record, isValueOwned bool) {
	v.extendHistory(e)
	next := v.evaluation.Next
	if operation.Opcode != wire.OpExpire {
		e.ownsValue = true
		if !isValueOwned {
			next.Value = bytes.Clone(next.Value)
		}
	}
	if !next.Present || semantics.SetsExpiry(operation, previous, v.time) {
		e.isExpirySet = true
		switch {
		case next.ExpiresAt == 0:
			e.expiryOrigin = expiryStored
		case operation.Flags&wire.FlagAbsoluteExpiry == 0:
			e.expiryOrigin = expiryRelative
			next.ExpiresAt = operation.Expiry
		case next.ExpiresAt == pastExpiry, operation.Opcode == wire.OpExpire && v.postponeExpiry(next.ExpiresAt) <= v.time:
			e.expiryOrigin = expiryStored
			next = semantics.Record{}
		default:
			e.expiryOrigin = expiryAbsolute
		}
	} else if e.expiryOrigin == expiryRelative {
		next.ExpiresAt = e.pending.ExpiresAt // A TTL that the write keeps stays a duration.
	}
	v.hasRunWritten = true
	v.commitBytes += len(next.Value) - len(e.pending.Value)
	e.pending = next
	e.isWritten = true
}

// beginRound keeps only the records that the last round used, which the commit of this one will verify. It
// keeps no absence, which a watch may have given a revision since, unless isRepeat says that the jobs are the same.
func (v *View) beginRound(isRepeat bool) {
	v.roundNumber++
	v.direct = directSteps{}
	v.time = pastExpiry
	v.instantTime = 0
	v.runTime = 0
	if !isRepeat { // The clocks drift apart.
		v.lastResponse = timePoint{}
	}
	v.isTimeUsed = false
	v.hasLoaded = false
	v.commitBytes = 0
	v.earlierWriteCount = 0
	v.storedBytes = 0
	for key, e := range v.entries {
		if !e.isUsed() || !isRepeat && (!e.isLoaded || !e.stored.Present) {
			delete(v.entries, key)
			continue
		}
		e.change = change{}
		e.counter = unusedCounter
		e.isFresh = false
		e.isLate = false
		v.storedBytes += entryBytes + 2*len(key) + len(e.stored.Value)
	}
	clear(v.used)
	v.used = v.used[:0]
}

// forgetRecords begins a round without records.
func (v *View) forgetRecords() {
	clear(v.entries)
	v.beginRound(false)
	_ = v.settleMemory(0) // It only shrinks.
}

func (v *View) dropRecords() {
	v.memory.Add(-v.chargedBytes)
	*v = View{memory: v.memory}
}

// settleMemory makes the budget count the view as it is now and addedBytes more, unless it has no capacity for that.
func (v *View) settleMemory(addedBytes int) error {
	size := v.storedBytes + v.commitBytes + len(v.direct.operations)*entryBytes + addedBytes
	level := budget.Essential
	if size >= largeViewBytes {
		level = budget.Large
	}
	if growth := size - v.chargedBytes; growth <= 0 || size <= smallViewBytes {
		v.memory.Add(growth)
	} else if !v.memory.Reserve(growth, level) {
		return ErrNoMemory
	}
	v.chargedBytes = size
	return nil
}

// runJob runs job, and undoes its changes if it returns an error.
func (v *View) runJob(job Job, isFirst bool) error {
	v.isFirstJob = isFirst
	v.hasRunWritten = false
	v.runNumber++
	v.undoLog = v.undoLog[:0]
	v.overwrites = nil
	v.failedReads = nil
	v.counterReply = counterReply{}
	v.err = nil
	usedCount := len(v.used)
	directStepCount := len(v.direct.operations)
	commitBytes := v.commitBytes
	earlierWriteCount := v.earlierWriteCount
	isTimeUsed := v.isTimeUsed
	startTime := v.clock.Monotonic()
	err := job.Run(v)
	if err == nil {
		v.runTime += v.clock.Monotonic() - startTime
		err = v.settleMemory(0)
	}
	if err != nil && isFirst && !errors.Is(err, errNotLoaded) && !errors.Is(err, ErrNoMemory) {
		v.recordFailedReads()
	} else {
		v.isProvisional = false
	}
	if err != nil {
		for _, changed := range slices.Backward(v.overwrites) {
			copy(changed.target, changed.previous)
		}
		for _, record := range v.undoLog {
			record.entry.change = record.previous
		}
		v.used = v.used[:usedCount]
		v.direct.truncate(directStepCount)
		v.commitBytes = commitBytes
		v.earlierWriteCount = earlierWriteCount
		v.isTimeUsed = isTimeUsed
	}
	return err
}

// loadRecords reads the missing key, and with it the listed keys of jobs, as far as the round has capacity for them.
func (v *View) loadRecords(store Transactor, deadline time.Duration, jobs []queuedJob) error {
	var gets []wire.Operation
	if v.missingKey != nil {
		gets = append(gets, wire.Operation{Opcode: wire.OpGet, Flags: wire.FlagWatch, Key: v.missingKey})
	}
	maxKeyCount := wire.MaxTransactionKeyCount
	for index := range jobs {
		job := &jobs[index]
		if mode := v.getMode(job); index > 0 && mode == modeUnplanned {
			break
		} else if index > 0 && mode == modeDirect {
			continue
		}
		for _, key := range job.listKeysToLoad() {
			e := v.entries[string(key)]
			isNeeded := len(key) <= wire.MaxKeySize && (e == nil || !e.isLoaded && !e.isWritten)
			isListed := func(get wire.Operation) bool { return bytes.Equal(get.Key, key) }
			if isNeeded && v.countKeys()+len(gets) < maxKeyCount && !slices.ContainsFunc(gets, isListed) {
				gets = append(gets, wire.Operation{Opcode: wire.OpGet, Flags: wire.FlagWatch, Key: key})
			}
		}
		maxKeyCount = v.targetKeyCount // It does not apply to the first job.
	}
	isTimeOnly := len(gets) == 0
	if isTimeOnly {
		gets = append(gets, wire.Operation{Opcode: wire.OpGet, Flags: wire.FlagOmitValues, Key: v.selectClockKey(jobs[0])})
	}
	outcome, err := store.Transact(gets, wire.TimeBounds{}, deadline)
	if err == nil && outcome.Status == wire.StatusValueTooLarge {
		gets = gets[:1]
		outcome, err = store.Transact(gets, wire.TimeBounds{}, deadline)
	}
	if err != nil {
		return err
	} else if outcome.Status != wire.StatusOK {
		return newStatusError(outcome.Status)
	}
	if isTimeOnly {
		gets = nil
	}
	addedBytes := 0
	for index := range gets {
		addedBytes += entryBytes + 2*len(gets[index].Key) + len(outcome.Results[index].Value)
	}
	if err := v.settleMemory(addedBytes); err != nil {
		return err
	}
	v.recordStoreTime(outcome.Time)
	if !v.hasLoaded {
		v.time = outcome.Time
		v.instantTime = v.clock.Monotonic()
	}
	for index := range gets {
		e := v.getEntry(gets[index].Key)
		e.setStored(&outcome.Results[index])
		e.isFresh = !v.hasLoaded
		e.isLate = outcome.Time > v.time
		v.storedBytes += len(e.stored.Value)
	}
	v.hasLoaded = true
	return v.settleMemory(0)
}

// selectClockKey returns a key on whose group the round depends anyway, or else one of any group.
func (v *View) selectClockKey(job queuedJob) []byte {
	if keys := job.ListKeys(); len(keys) > 0 && len(keys[0]) <= wire.MaxKeySize {
		return keys[0]
	} else if len(v.undoLog) > 0 {
		return v.undoLog[0].entry.key
	} else if job.request.SelectAnsweringKey != nil {
		return job.request.SelectAnsweringKey()
	}
	return nil
}

func (e *entry) setStored(result *wire.Result) {
	e.isLoaded = true
	if !result.Found {
		e.stored = semantics.Record{}
		e.absenceRevision = result.Revision
		return
	}
	e.stored = semantics.Record{
		Present: result.Found, Value: result.Value, Revision: result.Revision, ExpiresAt: result.ExpiresAt,
	}
}

// commit applies the round's writes unless a record that it has read has changed, and reports whether it did.
// reservation is nil or that of contendedKeys.
func (v *View) commit(store Store, reservation Reservation, deadline time.Duration) (isCommitted bool, err error) {
	v.hasTriedCommit = true
	// Jobs that only read the result of one load take effect at that load, which began after they had arrived.
	needsCommit := func(e *entry) bool { return e.isWritten || !e.isFresh }
	if len(v.direct.operations) == 0 && !slices.ContainsFunc(v.used, needsCommit) {
		return true, nil
	}
	transactor := v.prepareCommit(store, reservation)
	outcome, err := transactor.Transact(v.listOperations(), v.getTimeBounds(), deadline)
	switch {
	case err == nil && outcome.Status == wire.StatusOK:
		for index, step := range v.iterateSteps() {
			if step.isLast() {
				step.recordCommit(&outcome.Results[index])
			}
		}
		v.growRounds()
		return true, v.storeDirectResults(&outcome)
	case v.direct.isTooLarge(&outcome, err):
		return false, errDirectResultsTooLarge
	case err == nil && v.recordFeed(&outcome):
		clear(v.entries)
		return false, nil
	}
	if err == nil && outcome.Status == wire.StatusConditionFailed {
		v.recordConflict(v.used[outcome.FailedIndex].key)
	}
	// A conflict on the only key returns its record. With more keys, any of the others may have changed too.
	hasRecord := len(v.used) == 1 && v.used[0].isWritten && v.used[0].isRead && v.locks.Locks == nil
	if err == nil && outcome.Status == wire.StatusConditionFailed && hasRecord {
		v.used[0].setStored(&outcome.Results[0])
		return false, nil
	}
	clear(v.entries)
	if err == nil && outcome.Status == wire.StatusConflict {
		v.lateCommitCount++
	} else if err == nil && outcome.Status != wire.StatusConditionFailed {
		err = getRefusal(newStatusError(outcome.Status))
	}
	return false, err
}

// listOperations returns the steps of the commit.
func (v *View) listOperations() []wire.Operation {
	operations := make([]wire.Operation, len(v.used)+v.earlierWriteCount)
	for index, step := range v.iterateSteps() {
		operations[index] = v.getOperation(step)
	}
	return append(operations, v.direct.operations...)
}

// growRounds follows a commit.
func (v *View) growRounds() {
	v.contendedKeys = nil
	v.targetKeyCount = min(v.targetKeyCount+v.targetKeyCount/2+1, wire.MaxTransactionKeyCount)
}

// prepareCommit returns what runs the commit, and moves the key that it needs first to the front of v.used.
func (v *View) prepareCommit(store Store, reservation Reservation) Transactor {
	isFirstKey := func(e *entry) bool { return containsKey(v.contendedKeys, e.key) }
	if v.hasWrite() && v.hasLocks() {
		reservation = v.locks
		isFirstKey = v.isAnchor
	} else {
		v.releaseLocks()
	}
	index := slices.IndexFunc(v.used, isFirstKey)
	switch {
	case reservation == nil || v.hasWrite() && index < 0:
		return store
	case v.hasWrite():
		v.used[0], v.used[index] = v.used[index], v.used[0]
	}
	return reservation
}

// recordConflict shortens the rounds if the conflicts are on different keys, each of which needs a reservation.
func (v *View) recordConflict(key []byte) {
	if v.lastConflictKey != nil && !bytes.Equal(key, v.lastConflictKey) {
		v.targetKeyCount = (len(v.used) + 1) / 2
	}
	v.lastConflictKey = key
	if len(v.contendedKeys) == wire.MaxTransactionKeyCount {
		v.contendedKeys = nil // Most belong to jobs that have failed.
	}
	if index, found := slices.BinarySearchFunc(v.contendedKeys, key, bytes.Compare); !found {
		v.contendedKeys = slices.Insert(v.contendedKeys, index, key)
	}
}

// getOperation returns a step of the commit. The first one of a key verifies the stored record.
func (v *View) getOperation(step commitStep) wire.Operation {
	e, w := step.entry, step.getWrite()
	isRead := e.isRead && step.index == 0
	operation := wire.Operation{Opcode: wire.OpPut, Key: e.key, Value: w.pending.Value}
	operation.OmitsWrites = e.omitsWrites
	operation.IsSeparateWrite = step.index > 0
	switch {
	case !e.isWritten:
		operation.Opcode = wire.OpGet
		operation.Flags = wire.FlagOmitValues
	case !w.pending.Present && isRead && e.stored.Present:
		operation.Opcode = wire.OpDelete
	case !w.pending.Present: // The delete of an absent key is no write, so a watch would miss that it has existed.
		operation.Expiry = pastExpiry
		operation.Flags = wire.FlagAbsoluteExpiry
	case w.pending.ExpiresAt == 0:
	case w.expiryOrigin == expiryRelative && !v.isTimeUsed:
		operation.Expiry = w.pending.ExpiresAt
	case w.expiryOrigin == expiryRelative:
		operation.Expiry = wire.AddExpiry(v.time, w.pending.ExpiresAt)
		operation.Flags = wire.FlagAbsoluteExpiry
	default:
		operation.Expiry = w.pending.ExpiresAt
		operation.Flags = wire.FlagAbsoluteExpiry
	}
	if isRead {
		operation.Condition = wire.ConditionRevision
		operation.ExpectedRevision = e.stored.Revision
		if e.isAbsenceWatched {
			operation.ExpectedRevision = e.absenceRevision
		}
	}
	if !isRead || v.locks.Locks != nil { // Under locks, a result that is too large cannot be requested again.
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

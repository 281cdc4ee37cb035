package combiner

import (
	"bytes"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A round that has used the time must take effect at that time. One that only reads in one load does. Any other runs
// again, at an instant that follows its loads. If it writes, the written keys are locked from before that instant until
// the commit, so that no read at a later time returns a former value. See journal/design/script-time.md.

// timePoint pairs a time of the store, in Unix milliseconds, with the monotonic time at which the store has reached it
// at the latest.
type timePoint struct {
	storeTime     int64
	monotonicTime time.Duration
}

// keyLocks is the locks of a round.
type keyLocks struct {
	// Locks is nil without locks.
	Locks
	// keys begins with the anchor, which must be the first key of the commit.
	keys [][]byte
	// time follows all of them.
	time int64
	// startTime is the monotonic time from which the first of them are held.
	startTime time.Duration
}

// maxLockCount bounds the locks of a round, which include those that its earlier runs have needed.
const maxLockCount = 3 * wire.MaxTransactionKeyCount

func (v *View) releaseLocks() {
	if v.locks.Locks != nil {
		v.locks.Release()
		v.lastHoldTime = v.clock.Monotonic() - v.locks.startTime
	}
	v.locks = keyLocks{}
}

func (v *View) hasWrite() bool {
	return slices.ContainsFunc(v.used, func(e *entry) bool { return e.isWritten }) || v.direct.hasWrite()
}

// needsLocks reports whether the round's writes must take effect at its instant.
func (v *View) needsLocks() bool { return v.isTimeUsed && v.hasWrite() }

// hasLocks reports whether the round has locked all that it writes, and uses the anchor of those locks.
func (v *View) hasLocks() bool {
	isUnlocked := func(e *entry) bool { return e.isWritten && !containsKey(v.locks.keys, e.key) }
	return v.usesAnchor() && !slices.ContainsFunc(v.used, isUnlocked)
}

func (v *View) usesAnchor() bool {
	return v.locks.Locks != nil && slices.ContainsFunc(v.used, v.isAnchor)
}

func (v *View) isAnchor(e *entry) bool { return bytes.Equal(e.key, v.locks.keys[0]) }

func containsKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(other, key) })
}

// isTimeOutdated reports whether the round has used its instant, and a record that may have been written after it.
func (v *View) isTimeOutdated() bool {
	return v.isTimeUsed && slices.ContainsFunc(v.used, func(e *entry) bool { return e.isLate })
}

// recordStoreTime takes the time of an outcome that has just arrived, unless an earlier one implies a later time.
func (v *View) recordStoreTime(storeTime int64) {
	now := v.clock.Monotonic()
	known := v.lastResponse
	if known.storeTime == 0 || storeTime > known.storeTime+(now-known.monotonicTime).Milliseconds() {
		v.lastResponse = timePoint{storeTime, now}
	}
}

// setInstant gives a round that has not run the time lead after now. It needs an earlier response of the store.
func (v *View) setInstant(lead time.Duration) {
	step := (v.clock.Monotonic() + lead - v.lastResponse.monotonicTime).Truncate(time.Millisecond)
	v.time = v.lastResponse.storeTime + step.Milliseconds()
	v.instantTime = v.lastResponse.monotonicTime + step
	v.hasLoaded = true
}

// listKeysToLock returns the written keys, and the others that have made commits fail.
func (v *View) listKeysToLock() (keys [][]byte) {
	for _, e := range v.used {
		if e.isWritten || containsKey(v.contendedKeys, e.key) {
			keys = append(keys, e.key)
		}
	}
	return keys
}

func newLockingGets(keys [][]byte) []wire.Operation {
	gets := make([]wire.Operation, len(keys))
	for index, key := range keys {
		gets[index] = wire.Operation{Opcode: wire.OpGet, Flags: wire.FlagWatch, Key: key}
	}
	return gets
}

// lockMissingKeys locks what the round needs, and returns records as lockKeys does. It keeps the round's locks if it
// can, because another writer would take their keys and change what the missing ones were computed from.
func (v *View) lockMissingKeys(store Store, deadline time.Duration) ([]wire.Result, error) {
	keys := v.listKeysToLock()
	addedKeys := slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool { return containsKey(v.locks.keys, key) })
	if v.usesAnchor() && len(v.locks.keys)+len(addedKeys) <= maxLockCount {
		locks, outcome, err := v.locks.AddKeys(newLockingGets(addedKeys), deadline)
		if err == nil && outcome.Status == wire.StatusOK {
			v.locks.Locks = locks
			v.locks.keys = slices.Concat(v.locks.keys, addedKeys)
			v.locks.time = max(v.locks.time, outcome.Time)
			v.recordStoreTime(outcome.Time)
			return outcome.Results, nil
		}
	}
	return v.lockKeys(store, keys, deadline)
}

// lockKeys replaces the round's locks, and returns the records of the keys that it has locked, which are the last of
// v.locks.keys. It returns none if they are too large.
func (v *View) lockKeys(store Store, keys [][]byte, deadline time.Duration) (records []wire.Result, err error) {
	v.releaseLocks()
	gets := newLockingGets(keys)
	holdTime := max(v.runTime+initialCommitDelay/2, v.lastHoldTime)
	locks, outcome, err := store.Lock(gets, holdTime, deadline)
	records = outcome.Results
	if err == nil && outcome.Status == wire.StatusValueTooLarge {
		for index := range gets {
			gets[index].Flags |= wire.FlagOmitValues
		}
		locks, outcome, err = store.Lock(gets, holdTime, deadline)
		records = nil
	}
	if err != nil {
		return nil, err
	} else if outcome.Status != wire.StatusOK {
		return nil, newStatusError(outcome.Status)
	}
	v.locks = keyLocks{Locks: locks, keys: keys, time: outcome.Time, startTime: v.clock.Monotonic()}
	v.recordStoreTime(outcome.Time)
	return records, nil
}

// addLockedRecords gives the result of lockKeys to a round that has not run.
func (v *View) addLockedRecords(records []wire.Result) {
	for index := range records {
		e := v.getEntry(v.locks.keys[len(v.locks.keys)-len(records)+index])
		v.storedBytes += len(records[index].Value) - len(e.stored.Value)
		e.setStored(&records[index])
	}
}

// predictsLocks reports whether the next round probably needs the locks that the last one has had.
func (q *queue) predictsLocks() bool {
	listedKeys := q.jobs[0].ListKeys()
	isUnlisted := func(key []byte) bool { return !containsKey(listedKeys, key) }
	return len(q.lastLockedKeys) > 0 && !slices.ContainsFunc(q.lastLockedKeys, isUnlisted)
}

// runUnderPredictedLocks is [queue.runJobs] for a new round, if predictsLocks. That saves a load and a run.
func (q *queue) runUnderPredictedLocks(store Store) (jobCount int) {
	v := &q.view
	deadline, _ := getEarliestLimits(q.jobs)
	records, err := v.lockKeys(store, q.lastLockedKeys, deadline)
	if err != nil {
		return 0 // The next round has no prediction, and gives each job its own outcome.
	}
	v.addLockedRecords(records)
	v.setInstant(0)
	return q.runJobs(v.locks, len(q.jobs))
}

// repeatAtInstant runs the first jobCount jobs again until their instant follows all their loads and locks, or one of
// them expires. Its result is that of [queue.runJobs]. A repeat on the same records that needs other keys has
// computed those from the time. The next takes an instant in the future, for which it then waits. shared is nil or the
// round's reservation.
func (q *queue) repeatAtInstant(store Store, shared Reservation, jobCount int) int {
	v := &q.view
	clock := q.combiner.platform
	getTimeLeft := func() time.Duration {
		_, startLimit := getEarliestLimits(q.jobs[:jobCount])
		return startLimit - clock.Monotonic()
	}
	var repeatTime time.Duration
	hadSameRecords := false
	for jobCount > 0 && getTimeLeft() > 0 {
		var records []wire.Result
		if v.needsLocks() && !v.hasLocks() {
			if shared != nil {
				shared.Release()
			}
			deadline, _ := getEarliestLimits(q.jobs[:jobCount])
			var err error
			records, err = v.lockMissingKeys(store, deadline)
			if err != nil {
				q.finishJobs(jobCount, getRefusal(err))
				return 0
			}
		}
		hasSameRecords := !v.hasChanged(records)
		isCurrent := !v.isTimeOutdated() && (!v.needsLocks() || v.locks.time <= v.time && hasSameRecords)
		if isCurrent {
			if delay := min(v.instantTime-clock.Monotonic(), getTimeLeft()); delay > 0 {
				q.combiner.Scheduler.Wait(nil, delay)
			}
			break
		}
		var lead time.Duration
		// After a change, the last repeat has also waited for other writers, which would then wait twice as long.
		if hadSameRecords && hasSameRecords {
			lead = 2*(clock.Monotonic()-repeatTime) + time.Millisecond
		}
		hadSameRecords = hasSameRecords
		repeatTime = clock.Monotonic()
		v.beginRound(true)
		v.addLockedRecords(records)
		v.setInstant(lead)
		jobCount = q.runJobs(v.selectReader(store, shared), jobCount)
	}
	return jobCount
}

// hasChanged reports whether the result of lockKeys differs from a record that the round has read.
func (v *View) hasChanged(records []wire.Result) bool {
	for index, record := range records {
		e := v.getEntry(v.locks.keys[len(v.locks.keys)-len(records)+index])
		if e.isRead && (record.Found != e.stored.Present || record.Found && record.Revision != e.stored.Revision) {
			return true
		}
	}
	return false
}

// selectReader returns what the round's loads must use, so that they wait for no transaction that waits for the round.
func (v *View) selectReader(store Store, shared Reservation) Transactor {
	switch {
	case v.locks.Locks != nil:
		return v.locks
	case shared != nil:
		return shared
	}
	return store
}

package combiner

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A run that exceeds a limit has no commit to verify its reads. They may be from several loads, so the limit may be
// that of a state which has never existed. Such a run gets little time, and is repeated on one load of its keys. If
// that run needs further loads too, its reads are verified.

// hasUnverifiedRecord reports whether a round without locks has a record that no first load of one instant has read.
func (v *View) hasUnverifiedRecord() bool {
	if v.locks.Locks != nil {
		return false
	}
	for _, e := range v.entries {
		if e.isLoaded && (!e.isFresh || v.isSpeculative) {
			return true
		}
	}
	return false
}

func (j *queuedJob) listKeysToLoad() [][]byte {
	if len(j.failedKeys) == 0 {
		return j.ListKeys()
	}
	return slices.Concat(j.failedKeys, j.ListKeys())
}

// recordFailedReads precedes the undoing of a run that has failed.
func (v *View) recordFailedReads() {
	for _, record := range v.undoLog[:min(len(v.undoLog), wire.MaxTransactionKeyCount)] { // A further key ends the run.
		if e := record.entry; e.isRead && e.isLoaded {
			v.failedReads = append(v.failedReads, e)
		}
	}
}

// hasFailedOnCurrentRecords reports whether the records that the failed run has read were those of one instant since
// the job's arrival. If not, the view forgets its records.
func (v *View) hasFailedOnCurrentRecords(store Transactor, deadline time.Duration) (bool, error) {
	isOutdated := func(e *entry) bool { return !e.isFresh || v.isSpeculative && len(v.failedReads) > 1 }
	if !slices.ContainsFunc(v.failedReads, isOutdated) {
		return true, nil
	}
	gets := make([]wire.Operation, len(v.failedReads))
	for index, e := range v.failedReads {
		gets[index] = wire.Operation{Opcode: wire.OpGet, Flags: wire.FlagWatch | wire.FlagOmitValues, Key: e.key}
	}
	outcome, err := store.Transact(gets, wire.TimeBounds{}, deadline)
	if err != nil {
		return false, err
	} else if outcome.Status != wire.StatusOK {
		return false, newStatusError(outcome.Status)
	}
	for index, e := range v.failedReads {
		if current := &outcome.Results[index]; current.Found != e.stored.Present ||
			current.Found && current.Revision != e.stored.Revision {
			v.recordConflict(e.key)
			clear(v.entries)
			return false, nil
		}
	}
	return true, nil
}

// finishFailedJob ends the first job with cause, unless it has to run again on current records.
func (q *queue) finishFailedJob(store Transactor, cause error) {
	if v := &q.view; v.isProvisional {
		job := &q.jobs[0]
		job.hasFullRunTime = true
		job.isDeclined = job.isDeclined || v.isSpeculative
		for _, e := range v.failedReads {
			job.failedKeys = append(job.failedKeys, e.key)
		}
		v.isProvisional = false
		clear(v.entries)
		return
	}
	deadline, _ := getEarliestLimits(q.jobs)
	switch isCurrent, err := q.view.hasFailedOnCurrentRecords(store, deadline); {
	case isCurrent:
		q.finishJobs(1, getRefusal(cause))
	case err == nil:
		q.countConflict()
	case !q.view.isSpeculative: // Otherwise the job runs again in the gateway.
		q.finishJobs(1, getRefusal(err))
	}
}

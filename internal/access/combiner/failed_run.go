package combiner

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A run that exceeds a limit has no commit to verify its reads. They may be from several loads, so the limit may be
// that of a state which has never existed.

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

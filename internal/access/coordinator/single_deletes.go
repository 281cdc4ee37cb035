package coordinator

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Release 0.1.0 ran a large DEL as one delete of each key, with the command's idempotency key. The record of the first
// key then has other arguments than the repeat of that command. This file answers such a repeat from those records.

// newSingleRepeat returns a repeat of the delete of key. Its age keeps it from applying if it has no record.
func (d *bulkDelete) newSingleRepeat(key []byte) wire.Operation {
	repeat := wire.Operation{Opcode: wire.OpDelete, Flags: wire.FlagOmitValues, Key: key}
	repeat.IdempotencyKey = d.records.idempotencyKey
	repeat.SetAttemptAge(wire.MaxAttemptAge)
	return repeat
}

// reportMismatch ends a call whose first key has a record of other arguments.
func (d *bulkDelete) reportMismatch() {
	d.runOperation(d.newSingleRepeat(d.records.firstKey), func(first *wire.Result, err error) {
		switch {
		case err != nil:
			d.report(BulkDeleteOutcome{Err: errResultExpired})
		case first.Status == wire.StatusOK:
			d.reportSingleDeletes()
		default:
			d.report(BulkDeleteOutcome{Status: wire.StatusIdempotencyMismatch})
		}
	})
}

// reportSingleDeletes reports the sum of the recorded deletes of all keys. If only the first key has one, it belongs to
// another command.
func (d *bulkDelete) reportSingleDeletes() {
	var recordCount int
	var deletedCount int64
	countRecord := func(_ []byte, result *wire.Result) error {
		if result.Status == wire.StatusOK {
			recordCount++
			if result.Found {
				deletedCount++
			}
		}
		return nil
	}
	runWindows(&d.bulkCall, d.keys, d.newSingleRepeat, countRecord, func(err error) {
		switch {
		case err == nil && recordCount == len(d.keys):
			d.report(BulkDeleteOutcome{Status: wire.StatusOK, DeletedCount: deletedCount})
		case err == nil && recordCount == 1:
			d.report(BulkDeleteOutcome{Status: wire.StatusIdempotencyMismatch})
		default:
			d.report(BulkDeleteOutcome{Err: errResultExpired})
		}
	})
}

package combiner

import (
	"cmp"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A round that has used its instant must not overwrite a write from after that. So it commits each write on the
// condition of a revision, its guard, even if it has not read the key. An absent key gets that revision from a watch,
// because it could otherwise be created and removed unnoticed.

// guardWrites gives each written entry a guard, if the round has used its instant.
func (v *View) guardWrites(store Store, reader Transactor, deadline time.Duration) error {
	if !v.isTimeUsed {
		return nil
	}
	var added, unloaded []*entry
	for _, e := range v.used {
		if !e.isWritten || e.hasGuard {
			continue
		}
		added = append(added, e)
		e.guardRevision = cmp.Or(e.stored.Revision, e.absenceRevision)
		if !e.isLoaded {
			unloaded = append(unloaded, e)
		}
	}
	if err := v.readGuards(reader, unloaded, deadline); err != nil {
		return err
	}
	absent := slices.DeleteFunc(slices.Clone(added), func(e *entry) bool { return e.guardRevision != 0 })
	if err := v.watchGuards(store, absent, deadline); err != nil {
		return err
	}
	for _, e := range added {
		e.hasGuard = true
	}
	return nil
}

// readGuards reads the revisions of entries.
func (v *View) readGuards(reader Transactor, entries []*entry, deadline time.Duration) error {
	if len(entries) == 0 {
		return nil
	}
	gets := make([]wire.Operation, len(entries))
	for index, e := range entries {
		gets[index] = wire.Operation{Opcode: wire.OpGet, Flags: wire.FlagWatch | wire.FlagOmitValues, Key: e.key}
	}
	outcome, err := reader.Transact(gets, wire.TimeBounds{}, deadline)
	if err != nil {
		return err
	} else if outcome.Status != wire.StatusOK {
		return newStatusError(outcome.Status)
	}
	v.lastLoadTime = v.clock.Monotonic()
	for index, e := range entries {
		e.guardRevision = outcome.Results[index].Revision
		e.isLate = v.isLastLoadLate()
	}
	return nil
}

// watchGuards watches the keys of entries, which were absent.
func (v *View) watchGuards(store Store, entries []*entry, deadline time.Duration) error {
	if len(entries) == 0 || v.lacksWatches {
		return nil
	}
	keys := make([][]byte, len(entries))
	for index, e := range entries {
		keys[index] = e.key
	}
	results, err := store.WatchKeys(keys, deadline)
	if err != nil {
		return err
	}
	v.lastLoadTime = v.clock.Monotonic()
	for index, e := range entries {
		e.guardRevision = results[index].Revision
		if results[index].Found && e.isLoaded {
			e.guardRevision = pendingRevision // The commit fails, and so counts towards a reservation.
			continue
		}
		e.isLate = v.isLastLoadLate()
		v.lacksWatches = v.lacksWatches || e.guardRevision == 0
	}
	return nil
}

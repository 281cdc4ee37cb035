package store

import (
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// Records change in six ways, and only through this file:
//
//   - [applier.mutate] replaces one record, in an entry.
//   - [applier.deleteKeys] deletes the keys of a span, in an entry.
//   - [applier.copyTables] adds the records of an entry's attachments, each as a [mutationCopy].
//   - [applier.loadTables] adds them as writes, in a restore or an import.
//   - [applier.deleteSpan] drops the records of a span that another group now has.
//   - A record expires with the log time. That writes no entry and calls nothing: readers test [expiryRule], and each
//     replica drops the record at a time of its own, once [removalRule] permits it.

// mutationKind says why a record is stored.
type mutationKind uint8

const (
	// mutationWrite gives a record a new state: the effect of an operation, a commit or a finish, or the idempotency
	// record of one. Each write of the cluster is one such mutation, on each replica of one group. The previous state
	// is not known, because a blind put does not read it.
	mutationWrite mutationKind = iota
	// mutationCopy stores a state that a write has produced elsewhere: in the source of a handoff, or before a backup.
	mutationCopy
)

// mutate replaces the record of a storage key. An absent record deletes it.
func (a *applier) mutate(key engine.Key, record *engine.Record, kind mutationKind) {
	a.writer.Put(key, record)
	if key.Bytes[0] != layout.DataPrefix {
		return
	}
	a.store.writes.addWrite(key.Bytes[1:])
	// A copy changes nothing that a reader has seen: its key was not served here, and keeps the watch of its source.
	if kind == mutationWrite {
		a.publishWrite(key.Bytes[1:], record)
	}
}

// publishWrite updates everything that is derived from the writes of user keys.
func (a *applier) publishWrite(userKey []byte, record *engine.Record) {
	if !record.Present || record.ExpiresAt != 0 {
		a.store.removals.addRemoval(userKey)
	}
	a.store.state.transactions.RemoveWatch(userKey)
	a.store.updateScanCache(userKey, record)
	a.captureWrite(userKey, record)
}

// storeRecord writes the record of a data key, for which a.isImported is set.
func (a *applier) storeRecord(key engine.Key, record *engine.Record) {
	if !a.isImported && !record.Present {
		*record = tombstone
	}
	a.mutate(key, record, mutationWrite)
}

// deleteKeys is a write that deletes each user key of span, which is in no feed. Idempotency records stay, so a repeat
// of an earlier write still does not apply. A key that exists has no watch.
func (a *applier) deleteKeys(span keyspace.Span) {
	a.store.removals.reset()
	a.store.writes.addSpanWrite(span)
	a.store.scans.DeleteSpan(span)
	a.writer.DeleteSpan(layout.Data.MapSpan(span))
}

// loadTables is a write of each record of the entry's attachments within span whose key is absent. The span is in no
// feed, and has no intent or watch.
func (a *applier) loadTables(span keyspace.Span) error {
	a.store.removals.reset() // A record may have an expiry.
	a.store.writes.addSpanWrite(span)
	a.store.scans.DeleteSpan(span)
	return a.copyTables(keyspace.Intervals{span})
}

// deleteSpan drops the records of the user keys of span, in all namespaces.
func (a *applier) deleteSpan(span keyspace.Span) {
	a.store.scans.DeleteSpan(span)
	for _, namespace := range layout.RecordNamespaces {
		a.writer.DeleteSpan(namespace.MapSpan(span))
	}
}

// copyTables stores those records of the entry's attachments, if it has any, whose user keys are in intervals. It skips
// a key that has a record, unless that has expired in an owned span. An entry may call it once, before any read.
func (a *applier) copyTables(intervals keyspace.Intervals) error {
	if a.tables == nil {
		return nil
	}
	var storageSpans keyspace.Intervals
	for _, namespace := range layout.RecordNamespaces {
		for _, interval := range intervals {
			storageSpans = append(storageSpans, namespace.MapSpan(interval))
		}
	}
	return a.writer.CopyTables(a.tables, storageSpans)
}

// newStoredRecord returns the record that an export or a backup holds as exported.
func newStoredRecord(exported *wire.Record) engine.Record {
	return engine.Record{
		Present:   true,
		Type:      exported.Type,
		Value:     exported.Value,
		Revision:  exported.Revision,
		ExpiresAt: exported.ExpiresAt,
	}
}

// newExportedRecord is the inverse of newStoredRecord.
func newExportedRecord(key []byte, record *engine.Record) wire.Record {
	return wire.Record{
		Key:       key,
		Type:      record.Type,
		Value:     record.Value,
		Revision:  record.Revision,
		ExpiresAt: record.ExpiresAt,
	}
}

func appendExportedRecord(buffer, key []byte, record *engine.Record) []byte {
	exported := newExportedRecord(key, record)
	return exported.Append(buffer)
}

package transactions

import (
	"bytes"
	"cmp"
	"time"

	"github.com/tidwall/btree"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The limits of the watches are part of the log format. A watch that is dropped counts as a write of its key.
const (
	maxWatchBytes         = 4 << 20
	maxReadRoleWatchBytes = 512 << 10
	maxGuardWatchBytes    = 4 << 20
	watchOverhead         = 64
	watchRetention        = time.Hour
)

// watch is the revision of an absent key that nothing has written since [Table.Watch]. It is immutable.
type watch struct {
	key      []byte
	revision uint64
	// time is the log time of the last Watch.
	time int64
	// Each of these is set if every Watch of the revision has had that annotation, so at most one is.
	hasReadRole, isGuard bool
}

func (w *watch) getSize() int { return watchOverhead + len(w.key) }

// watchQueue is the watches that share one limit, oldest first.
type watchQueue struct {
	watches *btree.BTreeG[*watch]
	size    int
}

func newWatchQueue() watchQueue {
	isOlder := func(a, b *watch) bool { return cmp.Or(cmp.Compare(a.time, b.time), bytes.Compare(a.key, b.key)) < 0 }
	return watchQueue{watches: btree.NewBTreeGOptions(isOlder, btree.Options{NoLocks: true})}
}

func (t *Table) getWatchQueue(w *watch) *watchQueue {
	if w.hasReadRole {
		return &t.readRoleWatches
	}
	if w.isGuard {
		return &t.guardWatches
	}
	return &t.writeRoleWatches
}

// Watch returns the revision of the absent key of operation. That is unusedRevision unless the key is watched already.
func (t *Table) Watch(operation *wire.Operation, unusedRevision uint64, logTime int64) uint64 {
	added := watch{
		key: operation.Key, revision: unusedRevision, time: logTime,
		hasReadRole: operation.Flags.Has(wire.FlagReadRole), isGuard: operation.Flags.Has(wire.FlagGuard),
	}
	if previous := t.watches[string(added.key)]; previous != nil {
		added.revision = previous.revision
		added.hasReadRole = added.hasReadRole && previous.hasReadRole
		added.isGuard = added.isGuard && previous.isGuard
	}
	t.insertWatch(added)
	t.TrimWatches(logTime)
	return added.revision
}

func (t *Table) insertWatch(added watch) {
	t.RemoveWatch(added.key)
	added.key = bytes.Clone(added.key)
	t.watches[string(added.key)] = &added
	queue := t.getWatchQueue(&added)
	queue.watches.Set(&added)
	queue.size += added.getSize()
}

// RemoveWatch must accompany every write of key.
func (t *Table) RemoveWatch(key []byte) {
	if removed := t.watches[string(key)]; removed != nil {
		delete(t.watches, string(key))
		queue := t.getWatchQueue(removed)
		queue.watches.Delete(removed)
		queue.size -= removed.getSize()
	}
}

// TrimWatches drops the watches that are too old at logTime, or too many.
func (t *Table) TrimWatches(logTime int64) {
	trimQueue := func(queue *watchQueue, maxSize int) {
		for oldest, found := queue.watches.Min(); found; oldest, found = queue.watches.Min() {
			if queue.size <= maxSize && oldest.time > logTime-watchRetention.Milliseconds() {
				return
			}
			t.RemoveWatch(oldest.key)
		}
	}
	trimQueue(&t.writeRoleWatches, maxWatchBytes)
	trimQueue(&t.readRoleWatches, maxReadRoleWatchBytes)
	trimQueue(&t.guardWatches, maxGuardWatchBytes)
}

// GetAbsenceRevision returns the revision that step sees if its key is absent.
func (t *Table) GetAbsenceRevision(step *wire.Operation) uint64 {
	isRequested := step.Opcode == wire.OpGet && step.Flags&wire.FlagWatch != 0
	if !isRequested && step.ExpectedRevision == 0 {
		return 0
	}
	if w := t.watches[string(step.Key)]; w != nil && (isRequested || w.revision == step.ExpectedRevision) {
		return w.revision
	}
	return 0
}

func (t *Table) listWatches(span keyspace.Span) (watches []*watch) {
	for _, queue := range [...]*watchQueue{&t.writeRoleWatches, &t.readRoleWatches, &t.guardWatches} {
		queue.watches.Scan(func(w *watch) bool {
			if span.Contains(w.key) {
				watches = append(watches, w)
			}
			return true
		})
	}
	return watches
}

package transactions

import (
	"bytes"
	"cmp"
	"time"

	"github.com/tidwall/btree"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// These are part of the log format, like [quotas].
const (
	watchOverhead  = 64
	watchRetention = time.Hour
)

// watch is the revision of an absent key that nothing has written since [Table.Watch]. It is immutable.
type watch struct {
	key      []byte
	revision uint64
	// time is the log time of the last Watch.
	time int64
	// class is classOrdinary unless every Watch of the revision has had one other class.
	class quotaClass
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

// Watch returns the revision of the absent key of operation. That is unusedRevision unless the key is watched already.
func (t *Table) Watch(operation *wire.Operation, unusedRevision uint64, logTime int64) uint64 {
	added := watch{key: operation.Key, revision: unusedRevision, time: logTime, class: getWatchClass(operation)}
	if previous := t.watches[string(added.key)]; previous != nil {
		added.revision = previous.revision
		if added.class != previous.class {
			added.class = classOrdinary
		}
	}
	t.insertWatch(added)
	t.TrimWatches(logTime)
	return added.revision
}

func (t *Table) insertWatch(added watch) {
	t.RemoveWatch(added.key)
	added.key = bytes.Clone(added.key)
	t.watches[string(added.key)] = &added
	queue := &t.usages[added.class].watches
	queue.watches.Set(&added)
	queue.size += added.getSize()
}

// RemoveWatch must accompany every write of key.
func (t *Table) RemoveWatch(key []byte) {
	if removed := t.watches[string(key)]; removed != nil {
		delete(t.watches, string(key))
		queue := &t.usages[removed.class].watches
		queue.watches.Delete(removed)
		queue.size -= removed.getSize()
	}
}

// TrimWatches drops the watches that are too old at logTime, or too many.
func (t *Table) TrimWatches(logTime int64) {
	for class := range t.usages {
		queue := &t.usages[class].watches
		for oldest, found := queue.watches.Min(); found; oldest, found = queue.watches.Min() {
			if queue.size <= quotas[class].maxWatchBytes && oldest.time > logTime-watchRetention.Milliseconds() {
				break
			}
			t.RemoveWatch(oldest.key)
		}
	}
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
	for class := range t.usages {
		queue := &t.usages[class].watches
		queue.watches.Scan(func(w *watch) bool {
			if span.Contains(w.key) {
				watches = append(watches, w)
			}
			return true
		})
	}
	return watches
}

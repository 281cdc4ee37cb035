// Package transactions is a group's replicated state of two-phase commits, and the evaluation of a transaction's
// steps. It is deterministic and performs no I/O. [wire.Transaction] describes the protocol.
//
// An intent belongs to its key, and a commit record to its anchor key. Both move with that key in the release
// record, so the owner of a key always has them. Neither expires or is evicted: a full [Table] refuses new ones.
// See journal/design/transactions.md.
package transactions

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The limits are part of the log format. An acquired span is never refused, so it may take a table beyond them.
const (
	maxCommitBytes = 8 << 20
	// maxMovedBytes bounds the state of one span in a release record. With the sessions, that record must fit in one
	// log entry of 32 MiB. From cluster version 3, a larger state travels in parts.
	maxMovedBytes = 20 << 20
	// abortSize is the most that an aborted ID adds to an encoding.
	abortSize = 19
	// entryOverhead is about the memory of an intent or commit record apart from its byte strings.
	entryOverhead = wire.IntentOverhead
	// maxAbortCount bounds the aborted IDs. The oldest of more raises the floor.
	maxAbortCount = 16 << 10
	// From cluster version 3, the floor stays minFloorAge behind the log time, so that it refuses no new transaction.
	// Newer IDs are kept up to maxRecentAbortCount, which exceeds the intents of a full table.
	minFloorAge         = timing.ResolveDelay / 2
	maxRecentAbortCount = 128 << 10
)

// Intent is the lock of one transaction on one key. Its exported fields are immutable.
type Intent struct {
	ID          wire.TransactionID
	Key, Anchor []byte
	// IsWrite makes the lock exclusive. Record is then what a commit stores, and its ExpiresAt may be relative: see
	// [wire.ResolveExpiry]. Otherwise Record has only the ExpiresAt that the transaction has read.
	IsWrite bool
	Record  semantics.Record
	// IsExclusive is [wire.Options.IsExclusive] of the prepare, or false with IsWrite.
	IsExclusive bool
	// HasReadRole is [wire.FlagReadRole] of the prepare.
	HasReadRole bool
	// BulkSize is [wire.Options.BulkSize] of the prepare, or 0 with HasReadRole.
	BulkSize int
	// ResolveTime is [wire.Options.ResolveTime] of the prepare, or 0 before cluster version 3.
	ResolveTime int64
	// PrepareStamp and PrepareTime are the stamp and the log time of the prepare's entry. They never change in a move.
	// They are 0 without IsWrite, and before cluster version 4.
	PrepareStamp wire.Stamp
	PrepareTime  int64
	Pending      PendingRecord

	// superseded has the encoded records of [Runner.Superseded], whose expiries are like that of Record.
	superseded []byte
	// loan is nil unless the key is lent. IsWrite is then set, and Record is empty.
	loan   *loan
	serial Serial
}

func (i *Intent) getSize() int {
	return entryOverhead + len(i.Key) + len(i.Anchor) + len(i.Record.Value) + len(i.Pending.IdempotencyKey) +
		len(i.superseded)
}

// GetCommittedRecord returns the record of a write intent whose transaction has committed at commitTime.
func (i *Intent) GetCommittedRecord(commitTime int64) semantics.Record {
	record := i.Record
	record.ExpiresAt = wire.ResolveExpiry(record.ExpiresAt, commitTime)
	return record
}

// BlocksReads reports whether a read at logTime must wait. A write may already be acknowledged. A shared lock
// blocks once its key is due, because a transaction that has seen the key may still commit.
func (i *Intent) BlocksReads(logTime int64, clusterVersion uint32) bool {
	return i.excludesReaders() || i.Record.IsExpired(logTime) ||
		i.HasPendingRecord() && !version.SharedPendingRecords.IsEnabled(clusterVersion)
}

func (i *Intent) excludesReaders() bool { return i.IsWrite || i.IsExclusive }

// CommitRecord shows that a transaction has committed, until all its intents are written. Its exported fields are
// immutable.
type CommitRecord struct {
	ID     wire.TransactionID
	Anchor []byte
	// Participants is [wire.Transaction.Participants].
	Participants []byte
	Time         int64
	// Stamp is that of the commit's entry, or 0 before cluster version 4.
	Stamp wire.Stamp
	// Effects is [wire.TransactionResult.Effects].
	Effects []byte

	serial Serial
}

func (c *CommitRecord) getSize() int {
	return entryOverhead + len(c.Anchor) + len(c.Participants) + len(c.Effects)
}

// Serial numbers the intents and commit records in the order in which one table has received or renewed them. It
// gives their age without a clock, and is not replicated.
type Serial uint64

// lock is the intents of one key, ordered by ID: one that is exclusive, any number of reads, or those of one loan.
// It is never empty.
type lock struct {
	key     []byte
	intents []*Intent
	// pendingRecords has those intents that have one, by its idempotency key.
	pendingRecords map[string]*Intent
}

func (l *lock) findIntent(id wire.TransactionID) (index int, found bool) {
	return slices.BinarySearchFunc(l.intents, id, func(intent *Intent, id wire.TransactionID) int {
		return intent.ID.Compare(id)
	})
}

// Table is the intents, commit records and aborted IDs of one group. Only GetOldestIntent, FindPendingRecord and
// EstimateBulkBytes may run concurrently with a change.
type Table struct {
	// ClusterVersion selects the rules. It is not encoded: the store sets it for each entry.
	ClusterVersion uint32
	// TimeLead is how far the log time is ahead of the cluster time, and so how long it stands still. It is set likewise.
	TimeLead time.Duration

	// lockMutex is held for changes of locks and of their intents, and by those three methods.
	lockMutex    sync.Mutex
	locks        map[string]*lock
	orderedLocks *btree.BTreeG[*lock]
	commits      map[wire.TransactionID]*CommitRecord
	// commitCounts has the number of commit records of each anchor, without the copies of loans.
	commitCounts map[string]*int
	copyBuffer   []byte
	// aborts has IDs that must not commit. Neither may an ID that started at floor or earlier.
	aborts *btree.BTreeG[wire.TransactionID]
	floor  int64

	watches map[string]*watch

	// intentBytes is the sum of those of usages.
	usages      [classCount]quotaUsage
	intentCount int
	intentBytes int
	bulk        bulkQuota
	// bulkCommitBytes is a part of commitBytes.
	commitBytes     int
	bulkCommitBytes int
	lastSerial      Serial
	// These are those of the commit record that the table has received last. They are not replicated.
	lastCommitSerial Serial
	lastCommitTime   int64
}

// NewTable returns an empty table.
func NewTable() *Table {
	options := btree.Options{NoLocks: true}
	t := &Table{
		locks:        map[string]*lock{},
		orderedLocks: btree.NewBTreeGOptions(func(a, b *lock) bool { return bytes.Compare(a.key, b.key) < 0 }, options),
		commits:      map[wire.TransactionID]*CommitRecord{},
		commitCounts: map[string]*int{},
		bulk:         bulkQuota{usedBytes: map[reservationKey]int{}},
		watches:      map[string]*watch{},
		aborts:       btree.NewBTreeGOptions(func(a, b wire.TransactionID) bool { return a.Compare(b) < 0 }, options),
	}
	for class := range t.usages {
		t.usages[class].watches = newWatchQueue()
	}
	return t
}

// HasIntents reports whether any key is locked.
func (t *Table) HasIntents() bool { return t.intentCount > 0 }

// FindBlocker returns the oldest intent for which a write or a read of key must wait at logTime, or nil.
func (t *Table) FindBlocker(key []byte, isWrite bool, logTime int64) *Intent {
	if t.intentCount == 0 {
		return nil
	}
	return t.locks[string(key)].getBlocker(isWrite, logTime, t.ClusterVersion)
}

func (l *lock) getBlocker(isWrite bool, logTime int64, clusterVersion uint32) *Intent {
	if l != nil && (isWrite || l.intents[0].BlocksReads(logTime, clusterVersion)) {
		return l.intents[0]
	}
	return nil
}

// FindFirstBlocker returns the intent with the lowest key for which a scan of span must wait at logTime, or nil.
func (t *Table) FindFirstBlocker(span keyspace.Span, logTime int64) (blocker *Intent) {
	if t.intentCount > 0 {
		t.visitLocks(span, func(l *lock) bool {
			blocker = l.getBlocker(false, logTime, t.ClusterVersion)
			return blocker == nil
		})
	}
	return blocker
}

// FindFirstIntent returns an intent of the lowest key of span that has one, or nil.
func (t *Table) FindFirstIntent(span keyspace.Span) (intent *Intent) {
	t.visitLocks(span, func(l *lock) bool {
		intent = l.intents[0]
		return false
	})
	return intent
}

// HasIntentOrWatch reports whether a write of some key of span may have to wait, or to end a watch.
func (t *Table) HasIntentOrWatch(span keyspace.Span) bool {
	return t.FindFirstIntent(span) != nil || len(t.listWatches(span)) > 0
}

// visitLocks calls visit for the locks of span in key order, until it returns false.
func (t *Table) visitLocks(span keyspace.Span, visit func(*lock) bool) {
	t.orderedLocks.Ascend(&lock{key: span.Start}, func(l *lock) bool {
		return keyspace.IsBeforeEnd(l.key, span.End) && visit(l)
	})
}

// GetOldestIntent returns the intent of the oldest transaction on key, or nil.
func (t *Table) GetOldestIntent(key []byte) *Intent {
	t.lockMutex.Lock()
	defer t.lockMutex.Unlock()
	if l := t.locks[string(key)]; l != nil {
		return l.intents[0]
	}
	return nil
}

// AddIntent stores a copy of intent, which has no blocker but an exclusive lock of its own ID. It replaces that, or
// returns false if the table is full.
func (t *Table) AddIntent(intent Intent) bool {
	class := intent.getClass()
	freeBytes := quotas[class].maxIntentBytes - t.usages[class].intentBytes
	if class == classBulk {
		freeBytes = t.bulk.getFreeBytes(&intent)
	}
	if intent.getSize() > freeBytes {
		return false
	}
	t.RemoveExclusiveLock(intent.Key, intent.ID)
	t.insertIntent(intent)
	return true
}

// RemoveExclusiveLock removes the intent of id on key, if that has IsExclusive.
func (t *Table) RemoveExclusiveLock(key []byte, id wire.TransactionID) {
	if intent := t.FindIntent(key, id); intent != nil && intent.IsExclusive {
		t.RemoveIntent(key, id)
	}
}

func (t *Table) insertIntent(intent Intent) {
	cloneTogether(&intent.Key, &intent.Anchor, &intent.Record.Value, &intent.Pending.IdempotencyKey, &intent.superseded)
	t.lastSerial++
	intent.serial = t.lastSerial
	t.lockMutex.Lock()
	defer t.lockMutex.Unlock()
	l := t.locks[string(intent.Key)]
	if l == nil {
		l = &lock{key: intent.Key}
		t.locks[string(l.key)] = l
		t.orderedLocks.Set(l)
	}
	if index, found := l.findIntent(intent.ID); !found {
		if intent.IsLent() {
			l.shareLoan(&intent)
		}
		l.addPendingRecord(&intent)
		l.intents = slices.Insert(l.intents, index, &intent)
		t.countIntent(&intent, 1)
	}
}

// countIntent adds intent to the sizes if sign is 1, and subtracts it if sign is -1.
func (t *Table) countIntent(intent *Intent, sign int) {
	t.intentCount += sign
	t.intentBytes += sign * intent.getSize()
	class := intent.getClass()
	t.usages[class].intentBytes += sign * intent.getSize()
	if class == classBulk {
		t.bulk.countIntent(intent, sign)
	}
}

// FindIntent returns the intent of id on key, or nil.
func (t *Table) FindIntent(key []byte, id wire.TransactionID) *Intent {
	if l := t.locks[string(key)]; l != nil {
		if index, found := l.findIntent(id); found {
			return l.intents[index]
		}
	}
	return nil
}

// cloneTogether replaces each of fields with a copy, in one allocation.
func cloneTogether(fields ...*[]byte) {
	size := 0
	for _, field := range fields {
		size += len(*field)
	}
	memory := make([]byte, 0, size)
	for _, field := range fields {
		start := len(memory)
		memory = append(memory, *field...)
		*field = slices.Clip(memory[start:])
	}
}

// RemoveIntent removes and returns the intent of id on key. It returns nil if there is none.
func (t *Table) RemoveIntent(key []byte, id wire.TransactionID) *Intent {
	l := t.locks[string(key)]
	if l == nil {
		return nil
	}
	index, found := l.findIntent(id)
	if !found {
		return nil
	}
	intent := l.intents[index]
	t.lockMutex.Lock()
	defer t.lockMutex.Unlock()
	if index == 0 { // The intents of a loan are many, and the oldest usually ends first.
		l.intents[0] = nil
		l.intents = l.intents[1:]
	} else {
		l.intents = slices.Delete(l.intents, index, index+1)
	}
	delete(l.pendingRecords, string(intent.Pending.IdempotencyKey))
	if len(l.intents) == 0 {
		delete(t.locks, string(key))
		t.orderedLocks.Delete(l)
	}
	t.countIntent(intent, -1)
	return intent
}

// IsStartTimeAccepted reports whether the start time of id is within the interval that a group accepts at logTime. Log
// time never decreases for a key, also across a move, so an ID that is too old stays so.
func IsStartTimeAccepted(id wire.TransactionID, logTime int64) bool {
	return id.StartTime > getTimeFloor(logTime) && !isInFuture(id, logTime)
}

func isInFuture(id wire.TransactionID, logTime int64) bool {
	return id.StartTime > logTime+timing.MaxStartTimeLead.Milliseconds()
}

func getTimeFloor(logTime int64) int64 { return logTime - timing.SessionRetention.Milliseconds() }

// MayCommit reports whether id may commit at logTime.
func (t *Table) MayCommit(id wire.TransactionID, logTime int64) bool {
	_, isAborted := t.aborts.Get(id)
	return !isAborted && id.StartTime > t.floor && IsStartTimeAccepted(id, logTime)
}

// FindCommit returns the commit record of id, or nil.
func (t *Table) FindCommit(id wire.TransactionID) *CommitRecord { return t.commits[id] }

// AddCommit stores a copy of record. It returns false if the table is full.
func (t *Table) AddCommit(record CommitRecord) bool {
	freeBytes := maxCommitBytes - (t.commitBytes - t.bulkCommitBytes)
	if record.isBulk() {
		freeBytes = maxBulkCommitBytes - t.bulkCommitBytes
	}
	if record.getSize() > freeBytes {
		return false
	}
	t.insertCommit(record)
	return true
}

func (t *Table) insertCommit(record CommitRecord) {
	t.removeCommit(record.ID)
	cloneTogether(&record.Anchor, &record.Participants, &record.Effects)
	t.lastSerial++
	record.serial = t.lastSerial
	t.lastCommitSerial = t.lastSerial
	t.lastCommitTime = record.Time
	t.commits[record.ID] = &record
	t.countCommit(&record, 1)
}

// countCommit is like countIntent.
func (t *Table) countCommit(record *CommitRecord, sign int) {
	t.commitBytes += sign * record.getSize()
	if record.isBulk() {
		t.bulkCommitBytes += sign * record.getSize()
	}
	if !record.IsLoanCopy() {
		t.countAnchor(record.Anchor, sign)
	}
}

func (t *Table) removeCommit(id wire.TransactionID) {
	if record := t.commits[id]; record != nil {
		delete(t.commits, id)
		t.countCommit(record, -1)
	}
}

// Resolve returns the time of the commit of id. Without a commit record it returns 0, and id never commits.
//
// An ID that starts in the future cannot commit yet, but could later, so it is remembered too. The floor cannot
// replace it without refusing every current transaction. So Resolve decides nothing if the table lacks the capacity.
func (t *Table) Resolve(id wire.TransactionID, logTime int64) (commitTime int64, isDecided bool) {
	if record := t.commits[id]; record != nil {
		return record.Time, true
	}
	return 0, t.abort(id, logTime)
}

// abort keeps id from committing, and reports whether the table has had the capacity for that.
func (t *Table) abort(id wire.TransactionID, logTime int64) bool {
	t.trimAborts(logTime)
	maxCount := maxAbortCount / 2
	if version.RetainedAborts.IsEnabled(t.ClusterVersion) {
		maxCount = maxRecentAbortCount
	}
	if !t.canRaiseFloor(id, logTime) && t.aborts.Len() >= maxCount {
		return false
	}
	t.aborts.Set(id)
	t.trimAborts(logTime)
	return true
}

// canRaiseFloor reports whether the floor may replace the aborted id at logTime.
func (t *Table) canRaiseFloor(id wire.TransactionID, logTime int64) bool {
	// No ID ages while the log time stands still. The group hands out start times above the floor, which need room.
	if t.TimeLead > minFloorAge && t.aborts.Len() >= maxRecentAbortCount {
		return id.StartTime <= logTime+timing.MaxStartTimeLead.Milliseconds()/2
	}
	if version.RetainedAborts.IsEnabled(t.ClusterVersion) {
		return id.StartTime <= logTime-minFloorAge.Milliseconds()
	}
	return !isInFuture(id, logTime)
}

// trimAborts replaces the aborted IDs that are too old at logTime, or too many, with a higher floor.
func (t *Table) trimAborts(logTime int64) {
	t.floor = max(t.floor, getTimeFloor(logTime))
	for oldest, found := t.aborts.Min(); found; oldest, found = t.aborts.Min() {
		isExcess := t.aborts.Len() > maxAbortCount && t.canRaiseFloor(oldest, logTime)
		if oldest.StartTime > t.floor && !isExcess {
			return
		}
		t.floor = max(t.floor, oldest.StartTime)
		t.aborts.Delete(oldest)
	}
}

// ListIntents returns the intents of span, ordered by key.
func (t *Table) ListIntents(span keyspace.Span) (intents []*Intent) {
	t.visitLocks(span, func(l *lock) bool {
		intents = append(intents, l.intents...)
		return true
	})
	return intents
}

// ListCommits returns the commit records whose anchor is in span, ordered by ID.
func (t *Table) ListCommits(span keyspace.Span) []*CommitRecord {
	return t.selectCommits(func(record *CommitRecord) bool { return span.Contains(record.Anchor) })
}

func (t *Table) selectCommits(isSelected func(*CommitRecord) bool) (records []*CommitRecord) {
	for _, record := range t.commits {
		if isSelected(record) {
			records = append(records, record)
		}
	}
	slices.SortFunc(records, func(a, b *CommitRecord) int { return a.ID.Compare(b.ID) })
	return records
}

// Backlog is some intents and commit records.
type Backlog struct {
	Intents []*Intent
	Commits []*CommitRecord
}

// LastSerial returns the serial of the newest intent or commit record that the table has ever had.
func (t *Table) LastSerial() Serial { return t.lastSerial }

// ListBacklog returns what has a serial up to last, and a key or anchor for which isOwned holds. It omits the newer
// commit records of hot anchors.
func (t *Table) ListBacklog(last Serial, isOwned func(key []byte) bool) (backlog Backlog) {
	backlog.Intents = slices.DeleteFunc(t.ListIntents(keyspace.Span{}), func(intent *Intent) bool {
		return intent.serial > last || !isOwned(intent.Key)
	})
	backlog.Commits = t.selectCommits(func(record *CommitRecord) bool {
		return t.isAbandoned(record, last) && isOwned(record.Anchor)
	})
	return backlog
}

// CanMove reports whether the state of span is small enough for a release record.
func (t *Table) CanMove(span keyspace.Span) bool {
	size := t.aborts.Len() * abortSize
	for _, w := range t.listWatches(span) {
		size += w.getSize()
	}
	if size+t.intentBytes+t.commitBytes <= maxMovedBytes {
		return true
	}
	for _, record := range t.commits {
		if span.Contains(record.Anchor) {
			size += record.getSize()
		}
	}
	t.visitLocks(span, func(l *lock) bool {
		for _, intent := range l.intents {
			size += intent.getSize()
		}
		return size <= maxMovedBytes
	})
	return size <= maxMovedBytes
}

// DeleteSpan removes the intents, commit records and watches of span.
func (t *Table) DeleteSpan(span keyspace.Span) {
	for _, w := range t.listWatches(span) {
		t.RemoveWatch(w.key)
	}
	for _, intent := range t.ListIntents(span) {
		t.RemoveIntent(intent.Key, intent.ID)
	}
	for _, record := range t.ListCommits(span) {
		t.removeCommit(record.ID)
	}
}

// Merge replaces the state of span with what source has there, and adds the IDs that
// source refuses.
func (t *Table) Merge(source *Table, span keyspace.Span, logTime int64) {
	t.DeleteSpan(span)
	t.insertItems(source, span)
	t.MergeWithoutItems(source, span, logTime)
}

// MergeWithoutItems is [Table.Merge] for a span whose intents and commit records have come from [Table.MergePart].
func (t *Table) MergeWithoutItems(source *Table, span keyspace.Span, logTime int64) {
	for _, w := range source.listWatches(span) {
		t.insertWatch(*w)
	}
	t.TrimWatches(logTime)
	source.aborts.Scan(func(id wire.TransactionID) bool {
		t.aborts.Set(id)
		return true
	})
	t.floor = max(t.floor, source.floor)
	t.trimAborts(logTime)
}

// Size describes the contents of a table.
type Size struct {
	IntentCount, CommitCount, AbortCount int
	IntentBytes, CommitBytes             int
}

// GetSize returns the table's size.
func (t *Table) GetSize() Size {
	return Size{
		IntentCount: t.intentCount, CommitCount: len(t.commits), AbortCount: t.aborts.Len(),
		IntentBytes: t.intentBytes, CommitBytes: t.commitBytes,
	}
}

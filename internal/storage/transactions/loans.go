package transactions

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// minBusyCommitCount is the number of commit records from which their anchor should not be locked. A record lasts
// about two log rounds, as a lock does.
const minBusyCommitCount = 2

// loan is the state that the intents of a lent key share. See [wire.Loan].
type loan struct {
	id wire.TransactionID
	// finishedRevision is the highest that a finish has stored, or 0.
	finishedRevision uint64
}

// PendingRecord is the idempotency record that the finish of an intent stores, without its result.
type PendingRecord struct {
	// IdempotencyKey is empty if there is none.
	IdempotencyKey   []byte
	Fingerprint      uint64
	FirstAttemptTime int64
}

// HasPendingRecord reports whether the finish of i stores an idempotency record.
func (i *Intent) HasPendingRecord() bool { return len(i.Pending.IdempotencyKey) > 0 }

// IsLent reports whether i shares a loan.
func (i *Intent) IsLent() bool { return i.loan != nil }

// IsLentTo reports whether i shares a loan to anchor.
func (i *Intent) IsLentTo(anchor []byte) bool { return i.IsLent() && bytes.Equal(i.Anchor, anchor) }

// GetLoanID returns the ID of the loan that i shares.
func (i *Intent) GetLoanID() wire.TransactionID { return i.loan.id }

// GetFinishedRevision returns the highest revision that a finish has stored during the loan of i, or 0. The caller
// excludes changes of the table.
func (i *Intent) GetFinishedRevision() uint64 { return i.loan.finishedRevision }

// JoinLoan makes i share the loan of holder. If that is nil, i begins a loan of a record with revision.
func (i *Intent) JoinLoan(holder *Intent, revision uint64) {
	if holder != nil {
		i.loan = holder.loan
		return
	}
	// An ID can recur only for the same key with the same revision, so that no copy under it has been changed.
	hash := xxhash.Sum64(binary.LittleEndian.AppendUint64(i.ID.Append(bytes.Clone(i.Key)), revision))
	i.loan = &loan{id: wire.TransactionID{StartTime: i.ID.StartTime, Random: hash}}
}

// FinishRevision reports whether the record with revision is the newest that a finish of the loan has had. Finishes
// arrive in any order.
func (i *Intent) FinishRevision(revision uint64) (isNewest bool) {
	isNewest = revision > i.loan.finishedRevision
	i.loan.finishedRevision = max(i.loan.finishedRevision, revision)
	return isNewest
}

// shareLoan gives intent, which is about to join l, the loan of l. intent may come from another table.
func (l *lock) shareLoan(intent *Intent) {
	if len(l.intents) > 0 && l.intents[0].IsLent() {
		intent.loan = l.intents[0].loan
	} else {
		intent.loan = &loan{id: intent.loan.id, finishedRevision: intent.loan.finishedRevision}
	}
}

func (l *lock) addPendingRecord(intent *Intent) {
	if !intent.HasPendingRecord() {
		return
	}
	if l.pendingRecords == nil {
		l.pendingRecords = map[string]*Intent{}
	}
	l.pendingRecords[string(intent.Pending.IdempotencyKey)] = intent
}

// FindPendingRecord returns the intent on key that has a pending record with idempotencyKey, or nil.
func (t *Table) FindPendingRecord(key, idempotencyKey []byte) *Intent {
	t.lockMutex.Lock()
	defer t.lockMutex.Unlock()
	if l := t.locks[string(key)]; l != nil {
		return l.pendingRecords[string(idempotencyKey)]
	}
	return nil
}

// HasPendingRecords reports whether any intent on key has a pending record.
func (t *Table) HasPendingRecords(key []byte) bool {
	l := t.locks[string(key)]
	return l != nil && len(l.pendingRecords) > 0
}

// IsBusyAnchor reports whether a lock on key would fail many commits.
func (t *Table) IsBusyAnchor(key []byte) bool {
	count := t.commitCounts[string(key)]
	return count != nil && *count >= minBusyCommitCount
}

// countAnchor is like countIntent.
func (t *Table) countAnchor(anchor []byte, sign int) {
	count := t.commitCounts[string(anchor)]
	if count == nil {
		count = new(int)
		t.commitCounts[string(anchor)] = count
	}
	*count += sign
	if *count == 0 {
		delete(t.commitCounts, string(anchor))
	}
}

// IsLoanCopy reports whether c is the anchor's copy of a lent record, under the ID of the loan. It has no participants,
// and its Effects have that record. As a commit record it moves with the anchor, and is forgotten once it is idle.
func (c *CommitRecord) IsLoanCopy() bool { return len(c.Participants) == 0 }

// OpenLoan replaces the record of borrowed with the copy, if a commit has changed it. It returns false if that copy may
// have been forgotten.
func (t *Table) OpenLoan(borrowed *wire.Loan, logTime int64) (isOpen bool) {
	copied := t.commits[borrowed.ID]
	if copied == nil {
		return t.MayCommit(borrowed.ID, logTime)
	}
	// Commits that fail, as after a sell-out, store no new copy. The resolver must not end the loan that they still use.
	t.lastSerial++
	copied.serial = t.lastSerial
	effects := wire.DecodeEffects(copied.Effects)
	borrowed.Record, isOpen = effects.FindRecord(borrowed.Record.Key)
	return isOpen
}

// StoreLoanCopy replaces the copy of a loan to anchor with the record of changed. A full table does not refuse it,
// because it has accepted the commit record with the same record.
func (t *Table) StoreLoanCopy(anchor []byte, changed *wire.Loan, commitTime int64) {
	t.copyBuffer = changed.Record.Append((&wire.Effects{}).Append(t.copyBuffer[:0]))
	t.insertCommit(CommitRecord{ID: changed.ID, Anchor: anchor, Time: commitTime, Effects: t.copyBuffer})
}

// Forget removes the commit record of id, if there is one. A loan whose copy it removes is aborted, so that no commit
// continues from the lent record. The copy stays if the table cannot remember that.
func (t *Table) Forget(id wire.TransactionID, logTime int64) {
	if record := t.commits[id]; record != nil && (!record.IsLoanCopy() || t.abort(id, logTime)) {
		t.removeCommit(id)
	}
}

// GetLastLoanStartTime returns the latest start time of the ID of a loan that has intents here, or 0.
func (t *Table) GetLastLoanStartTime() (startTime int64) {
	for _, l := range t.locks {
		if holder := l.intents[0]; holder.IsLent() {
			startTime = max(startTime, holder.loan.id.StartTime)
		}
	}
	return startTime
}

// AbortLoans forgets the copies of all loans, and refuses their IDs and each that has started until startTime. After a
// loss of commits, a copy or a borrowed record may be older than what the key's own group has stored.
func (t *Table) AbortLoans(startTime int64) {
	t.floor = max(t.floor, startTime)
	for _, record := range t.selectCommits((*CommitRecord).IsLoanCopy) {
		t.floor = max(t.floor, record.ID.StartTime)
		t.removeCommit(record.ID)
	}
}

// GetFloor returns the start time up to which no ID commits.
func (t *Table) GetFloor() int64 { return t.floor }

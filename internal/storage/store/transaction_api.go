package store

import (
	"errors"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
)

// errTooManyIntents rejects a release before cluster version 3. The span stays with its source.
var errTooManyIntents = errors.New("the span has too many unfinished transactions to move")

// LockedOperations is an encoded operation or chain that did not run because Key has an intent.
type LockedOperations struct {
	// Key is immutable. Operations aliases the entry or the argument of [Store.Read].
	Key, Operations []byte
}

// GetOldestIntent returns the intent of the oldest transaction on key, or nil. It waits neither for an
// entry nor for the disk.
func (s *Store) GetOldestIntent(key []byte) *transactions.Intent {
	return s.transactions.Load().GetOldestIntent(key)
}

// FindPendingRecord is [transactions.Table.FindPendingRecord]. It waits neither for an entry nor for the disk.
func (s *Store) FindPendingRecord(key, idempotencyKey []byte) *transactions.Intent {
	return s.transactions.Load().FindPendingRecord(key, idempotencyKey)
}

// EstimateBulkBytes is [transactions.Table.EstimateBulkBytes]. It waits neither for an entry nor for the disk.
func (s *Store) EstimateBulkBytes(id wire.TransactionID, size int) int {
	return s.transactions.Load().EstimateBulkBytes(id, size)
}

// GetBulkDiskBytes returns the disk space that bulk transactions may use. It includes half of the reserve for deletes,
// as far as that is free beside the log's next file. It never blocks.
func (s *Store) GetBulkDiskBytes() int64 {
	const logSegmentBytes = 16 << 20
	disk := s.engine.GetDiskStatus()
	return max(disk.WritableBytes, min(disk.DeleteReserveBytes, disk.RewritableBytes-logSegmentBytes)/2)
}

// ListBacklog returns the intents and commit records of acquired keys that the replica already had at an earlier
// call, whose second result is last.
func (s *Store) ListBacklog(last transactions.Serial) (transactions.Backlog, transactions.Serial) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	table := s.state.transactions
	isAcquired := func(key []byte) bool { return s.state.ownership.Find(key).IsAcquired() }
	return table.ListBacklog(last, isAcquired), table.LastSerial()
}

// describeTransactions adds what a backup needs to decide the intents of s.
func (s *state) describeTransactions(description *pb.PinDescription) {
	for _, intent := range s.transactions.ListIntents(keyspace.Span{}) {
		describeRecord := func(record engine.Record) *pb.PinnedIntent {
			return &pb.PinnedIntent{TransactionId: intent.ID.Append(nil), Record: appendExportedRecord(nil, intent.Key, &record)}
		}
		switch {
		case intent.IsLent():
			description.Loans = append(description.Loans, describeRecord(engine.Record{Revision: intent.GetFinishedRevision()}))
		case intent.IsWrite && intent.Record.Present:
			description.Intents = append(description.Intents, describeRecord(intent.Record))
		case intent.IsWrite:
			description.Intents = append(description.Intents, describeRecord(tombstone))
		}
		if intent.HasPendingRecord() {
			description.PendingRecords = append(description.PendingRecords, s.describePendingRecord(intent))
		}
	}
	for _, commit := range s.transactions.ListCommits(keyspace.Span{}) {
		description.Commits = append(description.Commits, &pb.PinnedCommit{
			TransactionId: commit.ID.Append(nil),
			LogTimeMs:     commit.Time,
			Effects:       commit.Effects,
		})
	}
}

// describePendingRecord returns the idempotency record that a finish of intent would store now, in exported form.
func (s *state) describePendingRecord(intent *transactions.Intent) *pb.PinnedPendingRecord {
	pending := &intent.Pending
	record := engine.Record{Present: true, ExpiresAt: s.getRecordExpiry(pending.FirstAttemptTime)}
	suffix := bucketKey(appendBucketSuffix(nil, pending.IdempotencyKey)).selectBucket(record.ExpiresAt)
	record.Value = appendRecordHeader(wire.AppendBytes(nil, suffix), pending.Fingerprint)
	return &pb.PinnedPendingRecord{
		TransactionId: intent.ID.Append(nil),
		Record:        appendExportedRecord(nil, intent.Key, &record),
		ValueEnd:      s.appendRecordEnd(nil, pending.FirstAttemptTime),
	}
}

// TransactionCounters count the operations that a replica has applied since its start.
type TransactionCounters struct {
	// Commits and Prepares are indexed by status.
	Commits, Prepares [wire.StatusCount]uint64
	// These count the answers of resolves.
	ResolvedCommitCount, ResolvedAbortCount uint64
	// LentPrepareCount counts the prepares that have got a loan, and PendingRecordCount the pending records stored.
	LentPrepareCount, PendingRecordCount uint64
}

func (c *TransactionCounters) add(opcode wire.Opcode, status wire.Status) {
	switch opcode {
	case wire.OpCommit:
		c.Commits[status]++
	case wire.OpPrepare:
		c.Prepares[status]++
	}
}

func (c *TransactionCounters) addResolve(commitTime int64) {
	if commitTime != 0 {
		c.ResolvedCommitCount++
	} else {
		c.ResolvedAbortCount++
	}
}

// TransactionStats describes the transactions of a replica. Its size includes the spans that are released.
type TransactionStats struct {
	transactions.Size
	TransactionCounters
}

// GetTransactionStats returns the statistics at the last applied entry.
func (s *Store) GetTransactionStats() TransactionStats {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return TransactionStats{s.state.transactions.GetSize(), s.applier.transactions.counters}
}

package wire

// A bulk transaction is a [Transaction] with up to MaxBulkKeyCount keys, all of which are prepared, the anchor too.
// The anchor's intent is its primary intent. From cluster version 3, it differs from others in three ways:
//
//   - Its intents and its commit record have their own room in a group's table.
//   - Leaders end its other intents only once the primary intent is gone, and the coordinator can renew that one. So
//     it may take longer than timing.ResolveDelay.
//   - Its OpCommit may have more than MaxTransactionKeyCount participants. Release 0.1.0 cannot decode that, so send it
//     only if the result of the anchor's OpPrepare has Found set.
//
// The limits are part of the log format.
const (
	MaxBulkKeyCount = 1 << 16
	// IntentOverhead is the size of an intent in a group's table, without its key, anchor and value.
	IntentOverhead = 192
	// MaxBulkSize bounds the size of the intents. It suffices for MaxTransactionSize of keys, if the anchor is the
	// shortest.
	MaxBulkSize = MaxBulkKeyCount*IntentOverhead + 2*MaxTransactionSize
	// MaxSmallReadSize is the size of shared locks up to which a read needs no bulk transaction, and no disk space.
	MaxSmallReadSize = 2560 << 10
)

const bulkDelta, renewalDelta, lockHolderDelta = 3, 4, 5

// SetBulkSize annotates an OpPrepare as that of a bulk transaction whose intents have at most size bytes in all. A
// group reserves that much with the first one. If it cannot, or if the conflict is with another bulk transaction, it
// answers StatusConflict with Found set.
func (o *Operation) SetBulkSize(size int) {
	o.HasUpperBound = true
	o.UpperBound = int64(size)
}

// GetBulkSize returns the argument of [Operation.SetBulkSize], up to MaxBulkSize, or 0.
func (o *Operation) GetBulkSize() int {
	if o.Opcode != OpPrepare {
		return 0
	}
	return int(min(max(o.UpperBound, 0), MaxBulkSize))
}

// MarkBulk annotates an OpCommit or OpResolve as that of a bulk transaction. While the primary intent exists, such an
// OpResolve decides nothing, and gets StatusConflict.
func (o *Operation) MarkBulk() { o.Delta = bulkDelta }

// MarkRenewal is [Operation.MarkBulk] for an OpResolve that also resets the age of the primary intent, if that exists,
// and then that of the commit record.
func (o *Operation) MarkRenewal() { o.Delta = renewalDelta }

// IsRenewal reports whether [Operation.MarkRenewal] has annotated o.
func (o *Operation) IsRenewal() bool { return o.Opcode == OpResolve && o.Delta == renewalDelta }

// IsBulkResolve reports whether o is an OpResolve with either annotation.
func (o *Operation) IsBulkResolve() bool {
	return o.Opcode == OpResolve && o.Delta == bulkDelta || o.IsRenewal()
}

// IsBulkCommit reports whether o is an OpCommit that [Operation.MarkBulk] has annotated.
func (o *Operation) IsBulkCommit() bool { return o.Opcode == OpCommit && o.Delta == bulkDelta }

// IsBulkDelete reports whether the valid operation o is the OpPrepare of a bulk transaction, and has only deletes.
func (o *Operation) IsBulkDelete() bool {
	if o.GetBulkSize() == 0 {
		return false
	}
	var step Operation
	for transaction := o.GetTransaction(); transaction.NextStep(&step); {
		if step.Opcode != OpDelete {
			return false
		}
	}
	return true
}

// MarkLockHolder annotates an OpGet whose sender holds a shared lock on its key, and needs the value that the lock
// has seen. Unless it runs in the log, it waits for no shared lock, and returns an expired record that the replica
// still has. The sender must judge ExpiresAt itself.
func (o *Operation) MarkLockHolder() { o.Delta = lockHolderDelta }

// IsFromLockHolder reports whether [Operation.MarkLockHolder] has annotated the get o.
func (o *Operation) IsFromLockHolder() bool { return o.Delta == lockHolderDelta }

package wire

// A bulk transaction is a [Transaction] with up to MaxBulkKeyCount keys, all of which are prepared, the anchor too.
// The anchor's intent is its primary intent. It differs from others in three ways:
//
//   - Its intents and its commit record have their own quota in a group's table.
//   - Leaders end its other intents only once the primary intent is gone, and the coordinator can renew that one. So
//     it may take longer than timing.ResolveDelay.
//   - Its OpCommit may have more than MaxTransactionKeyCount participants.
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

// IsBulkCommit reports whether o is the OpCommit of a bulk transaction.
func (o *Operation) IsBulkCommit() bool { return o.Opcode == OpCommit && o.Flags.Has(FlagBulk) }

// IsBulkDelete reports whether the valid operation o is the OpPrepare of a bulk transaction, and has only deletes.
func (o *Operation) IsBulkDelete() bool {
	if o.BulkSize == 0 {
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

package wire

import (
	"cmp"
	"encoding/binary"
	"iter"

	"github.com/cespare/xxhash/v2"
)

// Limits of one transaction.
const (
	MaxTransactionKeyCount  = 128
	MaxTransactionStepCount = 1024
	// MaxTransactionSize bounds the keys, values and expected values of the steps, and separately the values in
	// their results. With an idempotency key the results are stored, and their bound is MaxValueSize.
	MaxTransactionSize = 4 << 20
	// MaxEncodedTransactionSize bounds an encoded [Transaction]. The margin covers the other fields of the steps.
	MaxEncodedTransactionSize = MaxTransactionSize + 256<<10
	// MaxRewrittenSize bounds the stored values that one transaction writes again, as a change of their expiry does.
	// It is part of the log format.
	MaxRewrittenSize = 2 * MaxTransactionSize
)

// TransactionID identifies one attempt of a two-phase commit. The zero value means that there is only one phase.
type TransactionID struct {
	// StartTime is the cluster time of the transaction's first attempt in Unix milliseconds, and positive. Groups
	// accept the same interval as for the start time of a session. Later attempts keep it, and so gain priority.
	StartTime int64
	// Random differs for each attempt.
	Random uint64
}

// IsZero reports whether id is the zero value.
func (id TransactionID) IsZero() bool { return id == TransactionID{} }

// Compare orders transactions by start time.
func (id TransactionID) Compare(other TransactionID) int {
	return cmp.Or(cmp.Compare(id.StartTime, other.StartTime), cmp.Compare(id.Random, other.Random))
}

// Append appends the encoded ID to buffer.
func (id TransactionID) Append(buffer []byte) []byte { return SessionID(id).Append(buffer) }

// TransactionID reads a transaction ID.
func (r *Reader) TransactionID() TransactionID { return TransactionID(r.SessionID()) }

// Transaction is the Value of the operations whose opcode [Opcode.IsTransactional]. Each of those is routed,
// redirected, resent and deduplicated by its Key alone, like any other operation, and is never chained. A final
// status therefore holds for all of its attempts. The Value of its result is a [TransactionResult].
//
// A transaction is a list of steps. They run in order, each sees the effects of the earlier ones, and a key may
// have several. If a step without [FlagOptional] fails, nothing changes and the operation has that step's status.
//
// # One group
//
// Send [OpCommit] with Steps, or [OpMultiGet] if all steps are gets. Key is the anchor: normally the key of a
// step. [StatusNotOwned] lists the steps that this group cannot run, and which need two phases.
//
// # Several groups
//
//  1. Choose an ID. For each key outside the anchor's group send one [OpPrepare] with ID, Anchor and all steps
//     of that key. StatusOK means that the key has an intent. Any other final status means that it has none.
//  2. Once all have StatusOK, send OpCommit to the anchor with ID, Participants and the other steps. This is the
//     linearization point. After StatusNotOwned, prepare the listed keys too, and send another OpCommit with the
//     same ID. The transaction has committed if and only if the status is StatusOK without IsRepeat.
//  3. Send [OpFinish] for each prepared key, with ID, CommitTime and CommitStamp.
//  4. If the transaction has committed with Participants, send [OpForget] with ID to the anchor, but only once
//     every OpFinish of a participant has StatusOK.
//
// A coordinator may stop at any point, because leaders complete steps 3 and 4 after timing.ResolveDelay. It must
// observe these rules:
//
//   - After an OpPrepare without a final status, or with StatusUnknown, send no OpPrepare or OpCommit with that ID.
//   - After such an OpCommit, send no OpCommit with that ID, and no OpFinish unless [OpResolve] has answered.
//   - After [StatusConflict] or [StatusAborted], discard the intents with OpFinish, and start again with a new ID.
//
// # Locks
//
// An intent that changes its key or has IsExclusive is an exclusive lock, and any other is a shared one. An operation
// that meets a lock waits at the leader, and gets [StatusLocked] after timing.MaxParkTime. An operation with an ID
// waits only for newer transactions, or if HoldsNoLock is set, and otherwise gets StatusConflict. So no cycle forms.
// An OpMultiGet has an ID if its sender holds a lock.
//
// # Expiry
//
// The ExpiresAt of the result of an OpPrepare is 0, or the first time at which its steps would have other results.
// Pass the earliest of those, and the latest Time, as the TimeBounds of the OpCommit.
//
// # Idempotency
//
// The IdempotencyKey and the first attempt belong to the OpCommit. Its record is stored under the anchor, which must
// therefore be the key of the first step. Set Fingerprint and PreparedResults. A failed step of an OpPrepare
// is not yet the outcome, because the first call may have caused it: send OpCommit with HasFailed, and report that.
//
// loan.go has the extensions for contended keys.
type Transaction struct {
	ID TransactionID
	// Steps is a sequence of encoded [Operation] records: OpGet, OpPut, OpDelete, OpIncrement and OpExpire, with
	// the meaning that they have alone. A get may have a Condition too, which makes it a check. Sequence is the
	// step's index in the whole transaction, and ascends. A step has no Generation, Limit or IdempotencyKey. A
	// relative Expiry counts from the instant of the commit, on all groups: see [TimeBounds].
	Steps []byte
	// Anchor is the Key of the OpCommit, for OpPrepare.
	Anchor []byte
	// HoldsNoLock is set on an OpPrepare that is the only one of its ID so far, and is awaited before any other.
	HoldsNoLock bool
	// Participants is, for OpCommit, the prepared keys that have a step other than a get, each written by
	// [AppendBytes]. Unless it is empty, the commit stores a commit record.
	Participants []byte
	// Fingerprint is [HashSteps] of all steps, for an OpCommit with an idempotency key.
	Fingerprint uint64
	// PreparedResults is the concatenated [TransactionResult.Steps] of the OpPrepare operations. An OpCommit
	// includes them in its own result, and so in its idempotency record. Without an idempotency key it may be empty.
	PreparedResults []byte
	// HasFailed is set on an OpCommit without Steps and Participants whose PreparedResults is one failed step, or
	// a result with StatusValueTooLarge and its Value.
	HasFailed bool
	// CommitTime is, for OpFinish, the [TransactionResult.Time] of the commit, or 0 to discard the intent.
	CommitTime int64
	// CommitStamp accompanies CommitTime: see [Result.GetCommitStamp]. All writes of the transaction have this stamp.
	CommitStamp Stamp
	// Reply, unless it is empty, replaces [TransactionResult.Steps] in the result of a successful OpCommit or OpMultiGet.
	// A commit is then deduplicated even if it only reads. See [Run].
	Reply []byte
	// Loans is a sequence of encoded [Loan] records. An OpCommit uses them, and an OpPrepare waits for their end.
	Loans []byte
	// KeepsResult makes an OpCommit add its result to its [Effects], for a pending record.
	KeepsResult bool
	// Effects is, for OpFinish, [TransactionResult.Effects] of the commit.
	Effects []byte
	// ForgottenIDs is, for an OpCommit with Participants, a sequence of encoded IDs. See carried_forgets.go.
	ForgottenIDs []byte
}

// The optional fields of a transaction, in the order of their encoding. The steps follow them.
const (
	transactionHasID = 1 << iota
	transactionHasAnchor
	transactionHasParticipants
	transactionHasFingerprint
	transactionHasPreparedResults
	transactionHasCommitTime
	transactionHoldsNoLock
	transactionHasFailed
	transactionHasCommitStamp
	transactionHasReply
	transactionHasLoans
	transactionKeepsResult
	transactionHasEffects
	transactionHasForgottenIDs

	allTransactionFields = transactionHasForgottenIDs<<1 - 1
)

// Append appends the encoded transaction to buffer. The steps come last, so a caller may leave Steps empty and
// append them to the result.
func (t *Transaction) Append(buffer []byte) []byte {
	mask := maskIf(!t.ID.IsZero(), transactionHasID) |
		maskIf(len(t.Anchor) != 0, transactionHasAnchor) |
		maskIf(len(t.Participants) != 0, transactionHasParticipants) |
		maskIf(t.Fingerprint != 0, transactionHasFingerprint) |
		maskIf(len(t.PreparedResults) != 0, transactionHasPreparedResults) |
		maskIf(t.CommitTime != 0, transactionHasCommitTime) |
		maskIf(t.HoldsNoLock, transactionHoldsNoLock) |
		maskIf(t.HasFailed, transactionHasFailed) |
		maskIf(t.CommitStamp != 0, transactionHasCommitStamp) |
		maskIf(len(t.Reply) != 0, transactionHasReply) |
		maskIf(len(t.Loans) != 0, transactionHasLoans) |
		maskIf(t.KeepsResult, transactionKeepsResult) |
		maskIf(len(t.Effects) != 0, transactionHasEffects) |
		maskIf(len(t.ForgottenIDs) != 0, transactionHasForgottenIDs)
	buffer = binary.AppendUvarint(buffer, mask)
	if mask&transactionHasID != 0 {
		buffer = t.ID.Append(buffer)
	}
	if mask&transactionHasAnchor != 0 {
		buffer = AppendBytes(buffer, t.Anchor)
	}
	if mask&transactionHasParticipants != 0 {
		buffer = AppendBytes(buffer, t.Participants)
	}
	if mask&transactionHasFingerprint != 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, t.Fingerprint)
	}
	if mask&transactionHasPreparedResults != 0 {
		buffer = AppendBytes(buffer, t.PreparedResults)
	}
	if mask&transactionHasCommitTime != 0 {
		buffer = binary.AppendVarint(buffer, t.CommitTime)
	}
	if mask&transactionHasCommitStamp != 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(t.CommitStamp))
	}
	if mask&transactionHasReply != 0 {
		buffer = AppendBytes(buffer, t.Reply)
	}
	if mask&transactionHasLoans != 0 {
		buffer = AppendBytes(buffer, t.Loans)
	}
	if mask&transactionHasEffects != 0 {
		buffer = AppendBytes(buffer, t.Effects)
	}
	if mask&transactionHasForgottenIDs != 0 {
		buffer = AppendBytes(buffer, t.ForgottenIDs)
	}
	return append(buffer, t.Steps...)
}

func maskIf(condition bool, bit uint64) uint64 {
	if condition {
		return bit
	}
	return 0
}

// Decode overwrites t with the transaction in encoded, which it aliases. It does not decode the steps:
// [Operation.Validate] checks those.
func (t *Transaction) Decode(encoded []byte) error {
	reader := NewReader(encoded)
	mask := reader.readMask(allTransactionFields)
	*t = Transaction{HoldsNoLock: mask&transactionHoldsNoLock != 0, HasFailed: mask&transactionHasFailed != 0}
	if mask&transactionHasID != 0 {
		t.ID = reader.TransactionID()
	}
	if mask&transactionHasAnchor != 0 {
		t.Anchor = reader.Bytes()
	}
	if mask&transactionHasParticipants != 0 {
		t.Participants = reader.Bytes()
	}
	if mask&transactionHasFingerprint != 0 {
		t.Fingerprint = reader.Fixed64()
	}
	if mask&transactionHasPreparedResults != 0 {
		t.PreparedResults = reader.Bytes()
	}
	if mask&transactionHasCommitTime != 0 {
		t.CommitTime = reader.Varint()
	}
	if mask&transactionHasCommitStamp != 0 {
		t.CommitStamp = Stamp(reader.Fixed64())
		reader.failed = reader.failed || t.CommitStamp == 0
	}
	if mask&transactionHasReply != 0 {
		t.Reply = reader.Bytes()
		reader.failed = reader.failed || len(t.Reply) == 0
	}
	if mask&transactionHasLoans != 0 {
		t.Loans = reader.Bytes()
	}
	t.KeepsResult = mask&transactionKeepsResult != 0
	if mask&transactionHasEffects != 0 {
		t.Effects = reader.Bytes()
	}
	if mask&transactionHasForgottenIDs != 0 {
		t.ForgottenIDs = reader.Bytes()
		reader.failed = reader.failed || len(t.ForgottenIDs) == 0
	}
	t.Steps = reader.Rest()
	return reader.Err()
}

// MayWaitFor reports whether t may wait for the lock of holder. A transaction with locks waits only for a newer one.
func (t *Transaction) MayWaitFor(holder TransactionID) bool {
	return t.ID.IsZero() || t.HoldsNoLock && t.ID != holder || t.ID.Compare(holder) < 0
}

// HashSteps returns the [Transaction.Fingerprint] of encoded steps.
func HashSteps(steps []byte) uint64 { return xxhash.Sum64(steps) }

// NextStep overwrites step with the first of t.Steps, which must be valid, and removes it from them. It returns
// false if there is none.
func (t *Transaction) NextStep(step *Operation) bool {
	if len(t.Steps) == 0 {
		return false
	}
	size, err := step.Decode(t.Steps)
	t.Steps = t.Steps[size:]
	return err == nil
}

// DecodeKeys iterates over byte strings that [AppendBytes] has written, up to a malformed one.
func DecodeKeys(encoded []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for reader := NewReader(encoded); len(reader.Rest()) > 0; {
			key := reader.Bytes()
			if reader.Err() != nil || !yield(key) {
				return
			}
		}
	}
}

// GetTransaction decodes the Value of a valid operation whose opcode is transactional.
func (o *Operation) GetTransaction() (transaction Transaction) {
	_ = transaction.Decode(o.Value) // Validate has decoded it.
	return transaction
}

// HasWriteStep reports whether one of the valid steps is not a get.
func (t *Transaction) HasWriteStep() bool {
	var step Operation
	for rest := (Transaction{Steps: t.Steps}); rest.NextStep(&step); {
		if step.Opcode.IsWrite() {
			return true
		}
	}
	return false
}

// TransactionResult is the Value of the result of a transactional operation, with these statuses:
//
//   - StatusOK: Steps has a result for each step, and for OpCommit also the PreparedResults. OpFinish and OpForget
//     have no Value. For OpResolve, Time is that of the commit, or 0 if there is no commit record and the ID can no
//     longer commit. That permits discarding intents, but does not show that the transaction never committed: its
//     record may have been forgotten.
//   - StatusConditionFailed, StatusOutOfBounds, StatusOverflow, StatusNotInteger: Steps has the failed step alone.
//   - StatusNotOwned: Steps has a result with that status for each step that the group cannot run.
//
// With StatusValueTooLarge nothing has changed: the results exceed MaxTransactionSize or the operation's Limit, and
// Value is a size that they reach, as an unsigned varint. If Found is set, the steps exceed MaxRewrittenSize instead.
// Other statuses have no Value. The Revision of a successful OpPrepare is the size of the values that it rewrites.
type TransactionResult struct {
	// IsRepeat is set if this is the result of an earlier OpCommit with the same idempotency key.
	IsRepeat bool
	// Time is the log time at which the steps ran, in Unix milliseconds. If the result of an OpMultiGet has Found
	// set, it is the log time that an entry would have had instead.
	// For an OpCommit it is at least [TimeBounds.Min].
	Time int64
	// Loan is empty, or the encoded [Loan] that an OpPrepare has instead of Steps.
	Loan []byte
	// Effects is empty, or the encoded [Effects] of a commit, for OpCommit without IsRepeat and for OpResolve.
	Effects []byte
	// Steps is a sequence of encoded [Result] records, each with the Sequence of its step. In a result of
	// OpPrepare, and so in PreparedResults, an ExpiresAt may be relative: see [ResolveExpiry].
	Steps []byte
}

// The bits of the first byte of a [TransactionResult].
const (
	resultIsRepeat = 1 << iota
	resultHasLoan
	resultHasEffects

	allResultFields = resultHasEffects<<1 - 1
)

// Append appends the encoded result to buffer. The steps come last, as for [Transaction.Append].
func (r *TransactionResult) Append(buffer []byte) []byte {
	mask := bitIf(r.IsRepeat, resultIsRepeat) | bitIf(len(r.Loan) != 0, resultHasLoan) |
		bitIf(len(r.Effects) != 0, resultHasEffects)
	buffer = binary.AppendVarint(append(buffer, mask), r.Time)
	if mask&resultHasLoan != 0 {
		buffer = AppendBytes(buffer, r.Loan)
	}
	if mask&resultHasEffects != 0 {
		buffer = AppendBytes(buffer, r.Effects)
	}
	return append(buffer, r.Steps...)
}

// Decode overwrites r with the result in encoded, which it aliases. It does not decode the steps.
func (r *TransactionResult) Decode(encoded []byte) error {
	reader := NewReader(encoded)
	mask := reader.readMask(allResultFields)
	*r = TransactionResult{IsRepeat: mask&resultIsRepeat != 0, Time: reader.Varint()}
	if mask&resultHasLoan != 0 {
		r.Loan = reader.Bytes()
	}
	if mask&resultHasEffects != 0 {
		r.Effects = reader.Bytes()
	}
	r.Steps = reader.Rest()
	return reader.Err()
}

// ResolveExpiry returns the Unix time, or 0, of the ExpiresAt of a prepared step. A negative one is a duration
// after commitTime, which was not known when the step ran.
func ResolveExpiry(expiresAt, commitTime int64) int64 {
	if expiresAt >= 0 {
		return expiresAt
	}
	return AddExpiry(commitTime, -max(expiresAt, -maxExpiry))
}

const maxExpiry = 1<<63 - 1

// AddExpiry returns the time that is duration after start, or the last time if that overflows. Both are
// non-negative milliseconds.
func AddExpiry(start, duration int64) int64 { return start + min(duration, maxExpiry-start) }

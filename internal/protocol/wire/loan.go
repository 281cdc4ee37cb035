package wire

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/cespare/xxhash/v2"
)

// A locked key admits one transaction in two log rounds. Two extensions of [Transaction] keep contended keys free of
// such locks. Both need version.Loans.
//
// # Loans
//
// An OpPrepare with [Options.MayLend] may get a [Loan] instead of results. Its intent then shares the lock with all
// transactions that have the same anchor, and blocks every other operation. The loan ends with the last such intent.
// Pass the loan in Transaction.Loans, and the key's step in the OpCommit. The anchor's group runs that step on its copy
// of the record, which is the lent one until a commit has changed it. So that group's log orders all steps on the key.
// The commit gets StatusAborted if the group has forgotten its copy, or if the record has expired.
//
// # Pending records
//
// An idempotent transaction may have another anchor than its first key. The OpPrepare of that key then has the
// IdempotencyKey, the first attempt and the Fingerprint, and the OpCommit has KeepsResult instead. Until the OpFinish
// stores the idempotency record, the intent blocks every operation with its idempotency key. Before
// version.SharedPendingRecords, it also makes the lock of a read exclusive.
//
// Pass the Effects of the commit to the OpFinish of each such key, and list the key in Participants if it may change or
// has a pending record.

// Limits of the data that a commit record keeps for the finishes.
const (
	MaxLoanCount = 8
	// MaxLentValueSize bounds the value of a lent record, and that of its step.
	MaxLentValueSize = 1 << 10
	// MaxKeptResultSize bounds the Limit of an OpCommit that has KeepsResult, or Loans and an idempotency key.
	MaxKeptResultSize = 16 << 10
)

// Loan is a record that the group of an anchor may change.
type Loan struct {
	// ID is equal for the transactions that share the loan. It is aborted like that of a transaction.
	ID     TransactionID
	Record Record
}

// Append appends the encoded loan to buffer.
func (l *Loan) Append(buffer []byte) []byte { return l.Record.Append(l.ID.Append(buffer)) }

func (l *Loan) decode(encoded []byte) (size int, err error) {
	reader := NewReader(encoded)
	l.ID = reader.TransactionID()
	if err := reader.Err(); err != nil {
		return 0, err
	}
	size, err = l.Record.Decode(reader.Rest())
	return reader.Offset() + size, err
}

// DecodeLoans iterates over encoded loans, up to a malformed one.
func DecodeLoans(encoded []byte) iter.Seq[Loan] {
	return func(yield func(Loan) bool) {
		for len(encoded) > 0 {
			var loan Loan
			size, err := loan.decode(encoded)
			if err != nil || !yield(loan) {
				return
			}
			encoded = encoded[size:]
		}
	}
}

// CanRunOnLoan reports whether the step o may be the only one of a lent key. It then never removes the record, and its
// effect does not depend on the log time of the key's own group.
func (o *Operation) CanRunOnLoan() bool {
	hasOpcode := o.Opcode == OpGet || o.Opcode == OpPut || o.Opcode == OpIncrement
	return hasOpcode && !o.Flags.Has(FlagAbsoluteExpiry|FlagWatch) && len(o.Value) <= MaxLentValueSize
}

// Effects is what a commit has decided for the keys whose intents do not have it.
type Effects struct {
	// Result is the encoded [TransactionResult] for a pending record, or empty.
	Result []byte
	// Records has an encoded [Record] for each lent key that the commit has changed.
	Records []byte
}

// Append appends the encoded effects to buffer. The records come last, as the steps of [Transaction.Append] do.
func (e *Effects) Append(buffer []byte) []byte {
	return append(AppendBytes(buffer, e.Result), e.Records...)
}

// DecodeEffects returns valid encoded effects, which may be empty.
func DecodeEffects(encoded []byte) Effects {
	reader := NewReader(encoded)
	return Effects{Result: reader.Bytes(), Records: reader.Rest()}
}

// FindRecord returns the new record of key.
func (e *Effects) FindRecord(key []byte) (_ Record, found bool) {
	for record, err := range DecodeRecords(e.Records) {
		if err == nil && string(record.Key) == string(key) {
			return record, true
		}
	}
	return Record{}, false
}

// Advice is the Revision of a StatusConflict of an OpPrepare. Any advice shows that the group, and each process on the
// way to it, has version.Loans.
type Advice uint64

// The advice. AdviceRecorded answers an idempotency key, and the others need [Options.TakesAdvice].
const (
	// AdviceRetry says nothing more about the conflict.
	AdviceRetry Advice = iota + 1
	// AdviceBorrow: the holder of the lock has the same anchor, so the two could share a loan.
	AdviceBorrow
	// AdviceAnchor: the key should be the anchor. It is that of many commits, or is lent to another anchor. In the second
	// case the result's Value is [HashAnchor] of that anchor, and a transaction with both keys should join the loan.
	AdviceAnchor
	// AdviceRecorded: the idempotency key has a record.
	AdviceRecorded
)

// HashAnchor names anchor to a caller that has the key too. Another caller may lack the right to read it.
func HashAnchor(anchor []byte) []byte {
	return binary.LittleEndian.AppendUint64(nil, xxhash.Sum64(anchor))
}

// SetLoanAnchor names, in the StatusConflict of a two-phase OpCommit, the anchor of the loan that it has met. It needs
// version.CommitAdvice.
func (r *Result) SetLoanAnchor(anchor []byte) { r.Revision = xxhash.Sum64(anchor) }

// GetLoanAnchorHash returns [HashAnchor] of the argument of [Result.SetLoanAnchor], or nil.
func (r *Result) GetLoanAnchorHash() []byte {
	if r.Revision == 0 {
		return nil
	}
	return binary.LittleEndian.AppendUint64(nil, r.Revision)
}

// UsesLoans reports whether a valid transactional operation has a field that needs version.Loans.
func (o *Operation) UsesLoans() bool {
	const fields = transactionHasLoans | transactionKeepsResult | transactionHasEffects
	mask, _ := decodeUvarint(o.Value, 0)
	return mask&fields != 0 || o.MayLend || o.TakesAdvice || o.Opcode == OpPrepare && len(o.IdempotencyKey) > 0
}

// validateLoans checks the fields of UsesLoans. t is the transaction of o.
func (o *Operation) validateLoans(t *Transaction) error {
	isCommit := o.Opcode == OpCommit && !t.ID.IsZero() && !t.HasFailed && !o.IsBulkCommit()
	isPrepare := o.Opcode == OpPrepare && !o.IsExclusive && o.BulkSize == 0 && !o.Flags.Has(FlagReadRole)
	storesResult := t.KeepsResult || len(t.Loans) > 0 && len(o.IdempotencyKey) > 0
	switch {
	case o.Opcode == OpPrepare && !isPrepare,
		len(t.Loans) > 0 && !isCommit && !isPrepare,
		t.KeepsResult && (!isCommit || len(t.Participants) == 0 || len(o.IdempotencyKey) > 0),
		len(t.Effects) > 0 && (o.Opcode != OpFinish || t.CommitTime == 0):
		return newInvalidError("opcode %d has a field of a loan or a pending record that it does not permit",
			int64(o.Opcode))
	case isCommit && storesResult && (o.Limit == 0 || o.Limit > MaxKeptResultSize):
		return newInvalidError("a commit that keeps its result has limit %d, expected 1 to %d",
			int64(o.Limit), MaxKeptResultSize)
	}
	for rest, count := t.Loans, 1; len(rest) > 0; count++ {
		var loan Loan
		size, err := loan.decode(rest)
		if err != nil || count > MaxLoanCount || loan.ID.StartTime <= 0 || !isLentRecord(&loan.Record) {
			return newInvalidError("loan %d is malformed, or beyond the limit of %d", int64(count), MaxLoanCount)
		}
		rest = rest[size:]
	}
	if err := ValidateEffects(t.Effects); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOperation, err)
	}
	return nil
}

// ValidateEffects checks encoded [Effects], which may be empty.
func ValidateEffects(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	reader := NewReader(encoded)
	isValid := len(reader.Bytes()) <= MaxValueSize && reader.Err() == nil
	for record, err := range DecodeRecords(reader.Rest()) {
		isValid = isValid && err == nil && isLentRecord(&record)
	}
	if !isValid {
		return fmt.Errorf("effects of a commit: %w", ErrMalformed)
	}
	return nil
}

// isLentRecord leaves half of the revisions to later writes, because a group continues from that of such a record.
func isLentRecord(record *Record) bool {
	return len(record.Key) <= MaxKeySize && len(record.Value) <= MaxValueSize && record.ExpiresAt >= 0 &&
		record.Type == RecordString && record.Revision > 0 && record.Revision < 1<<(recordTypeShift-1)
}

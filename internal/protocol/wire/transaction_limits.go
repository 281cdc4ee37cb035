package wire

import (
	"bytes"
	"fmt"
)

// validateTransaction checks the Value of an operation whose opcode is transactional.
func (o *Operation) validateTransaction() error {
	var transaction Transaction
	if err := transaction.Decode(o.Value); err != nil {
		return fmt.Errorf("%w: transaction: %w", ErrInvalidOperation, err)
	}
	needsID := o.Opcode.hasTrait(traitNeedsID) || (o.Opcode == OpCommit && len(transaction.Participants) > 0)
	hasSteps := len(transaction.Steps) > 0
	switch {
	case o.Condition != ConditionNone:
		return newInvalidError("a transaction has condition %d, which belongs to its steps", int64(o.Condition))
	case transaction.ID.StartTime <= 0 && (needsID || !transaction.ID.IsZero()):
		return newInvalidError("transaction ID has start time %d, expected a positive time", transaction.ID.StartTime)
	case !o.Opcode.UsesTransactionRecord() && o.Opcode != OpPrepare && len(o.IdempotencyKey) > 0:
		return newInvalidError("opcode %d takes no idempotency key", int64(o.Opcode))
	case hasSteps && !o.Opcode.HasSteps(), !hasSteps && o.Opcode == OpPrepare:
		return newInvalidError("opcode %d has %d bytes of steps", int64(o.Opcode), int64(len(transaction.Steps)))
	case len(transaction.Anchor) > MaxKeySize:
		return newInvalidError("anchor has %d bytes, the limit is %d", int64(len(transaction.Anchor)), MaxKeySize)
	case transaction.CommitStamp != 0 && (o.Opcode != OpFinish || transaction.CommitTime == 0):
		return newInvalidError("opcode %d with commit time %d takes no commit stamp", int64(o.Opcode), transaction.CommitTime)
	case len(transaction.Reply) > MaxReplySize:
		return newInvalidError("reply has %d bytes, the limit is %d", int64(len(transaction.Reply)), MaxReplySize)
	case len(transaction.Reply) > 0 && (!o.hasReply() || len(o.IdempotencyKey) > 0):
		return newInvalidError("opcode %d has a reply, which needs a commit or a multi-get without an idempotency key",
			int64(o.Opcode))
	case transaction.CommitTime < 0:
		return newInvalidError("commit time %d is negative", transaction.CommitTime)
	}
	if o.Opcode == OpLookUpRecord || o.Flags.Has(FlagReadRole) {
		if err := o.validateSharedEncoding(); err != nil {
			return err
		}
	}
	if o.UsesLoans() {
		if err := o.validateLoans(&transaction); err != nil {
			return err
		}
	}
	if len(transaction.ForgottenIDs) > 0 {
		if err := transaction.validateForgottenIDs(o.Opcode); err != nil {
			return err
		}
	}
	maxKeyCount := MaxTransactionKeyCount
	if o.IsBulkCommit() {
		maxKeyCount = MaxBulkKeyCount
	}
	if err := validateParticipants(transaction.Participants, maxKeyCount); err != nil {
		return err
	}
	if err := transaction.validatePreparedResults(); err != nil {
		return err
	}
	return validateSteps(transaction.Steps, o.Opcode, o.Key)
}

func validateParticipants(encoded []byte, maxKeyCount int) error {
	reader := NewReader(encoded)
	for count := 1; len(reader.Rest()) > 0; count++ {
		key := reader.Bytes()
		if reader.Err() != nil || len(key) > MaxKeySize || count > maxKeyCount {
			return newInvalidError("participant %d is truncated, exceeds %d bytes or is beyond the limit of %d keys",
				int64(count), MaxKeySize, int64(maxKeyCount))
		}
	}
	return nil
}

func (t *Transaction) validatePreparedResults() error {
	var result Result
	count := 0
	for rest := t.PreparedResults; len(rest) > 0; count++ {
		size, err := result.Decode(rest)
		if err != nil {
			return newInvalidError("prepared result %d is malformed", int64(count))
		}
		rest = rest[size:]
	}
	hasFailureStatus := result.Status.IsStepFailure() || result.Status == StatusValueTooLarge
	isFailure := count == 1 && hasFailureStatus && len(t.Steps) == 0 && len(t.Participants) == 0
	if t.HasFailed && !isFailure {
		return newInvalidError("a failed transaction has %d prepared results, expected one failed step and no other work",
			int64(count))
	}
	return nil
}

// ValidateSteps checks the encoded steps of a whole transaction against the limits.
func ValidateSteps(steps []byte) error { return validateSteps(steps, OpCommit, nil) }

// validateSteps checks the steps of an operation with opcode and key.
func validateSteps(steps []byte, opcode Opcode, key []byte) error {
	var step Operation
	var minSequence uint64
	count := 0
	totalSize := 0
	for rest := steps; len(rest) > 0; count++ {
		// The opcode is checked first, because decoding a nested transaction would recurse.
		stepOpcode := Opcode(rest[0])
		if !stepOpcode.IsSingleKey() || stepOpcode == OpPublish || (opcode == OpMultiGet && stepOpcode != OpGet) {
			return newInvalidError("step %d has opcode %d, which opcode %d does not permit",
				int64(count), int64(stepOpcode), int64(opcode))
		}
		size, err := step.Decode(rest)
		switch {
		case err != nil:
			return fmt.Errorf("step %d: %w", count, err)
		case count == MaxTransactionStepCount:
			return newInvalidError("transaction has more than %d steps", MaxTransactionStepCount)
		case step.Sequence < minSequence || step.Sequence >= MaxTransactionStepCount:
			return newInvalidError("step %d has index %d, expected an ascending one below %d",
				int64(count), int64(step.Sequence), MaxTransactionStepCount)
		case step.Flags.Has(attemptFlags) || len(step.IdempotencyKey) > 0 || step.Limit != 0:
			return newInvalidError("step %d has an idempotency key, a limit or a flag of an attempt", int64(count))
		case step.Fence.Job != 0 || step.FirstAttemptTime != 0:
			return newInvalidError("step %d has a fencing token or a first attempt time", int64(count))
		case step.ReturnsPosition || step.ListsWrites:
			return newInvalidError("step %d returns a position or lists writes", int64(count))
		case opcode == OpPrepare && !bytes.Equal(step.Key, key):
			return newInvalidError("step %d has another key than its prepare", int64(count))
		}
		rest = rest[size:]
		minSequence = step.Sequence + 1
		totalSize += len(step.Key) + len(step.Value) + len(step.ExpectedValue)
	}
	if totalSize > MaxTransactionSize {
		return newInvalidError("transaction has %d bytes of keys and values, the limit is %d",
			int64(totalSize), MaxTransactionSize)
	}
	if count > MaxTransactionKeyCount {
		return validateKeyCount(steps)
	}
	return nil
}

func validateKeyCount(steps []byte) error {
	keys := map[string]struct{}{}
	transaction := Transaction{Steps: steps}
	var step Operation
	for transaction.NextStep(&step) {
		keys[string(step.Key)] = struct{}{}
	}
	if len(keys) > MaxTransactionKeyCount {
		return newInvalidError("transaction has %d keys, the limit is %d", int64(len(keys)), MaxTransactionKeyCount)
	}
	return nil
}

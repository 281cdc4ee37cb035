package wire

import "iter"

// From version.CarriedForgets, the successful commit of a hot anchor has Found set. Its coordinator may then put the ID
// into [Transaction.ForgottenIDs] of a later commit with the same anchor, instead of an OpForget. The group applies
// those whatever the outcome of that commit.

// MaxCarriedForgetCount bounds [Transaction.ForgottenIDs].
const MaxCarriedForgetCount = 128

// CarriesForgets reports whether the valid operation o has [Transaction.ForgottenIDs].
func (o *Operation) CarriesForgets() bool { return carriesForgets(o.Opcode, o.Value) }

// CarriesForgets is [Operation.CarriesForgets] for a valid encoded operation.
func CarriesForgets(operation []byte) bool {
	return Opcode(operation[0]) == OpCommit && carriesForgets(OpCommit, GetValue(operation))
}

func carriesForgets(opcode Opcode, value []byte) bool {
	if opcode != OpCommit {
		return false
	}
	mask, _ := decodeUvarint(value, 0)
	return mask&transactionHasForgottenIDs != 0
}

// DecodeIDs iterates over IDs that [TransactionID.Append] has written, up to a malformed one.
func DecodeIDs(encoded []byte) iter.Seq[TransactionID] {
	return func(yield func(TransactionID) bool) {
		for reader := NewReader(encoded); len(reader.Rest()) > 0; {
			id := reader.TransactionID()
			if reader.Err() != nil || !yield(id) {
				return
			}
		}
	}
}

// validateForgottenIDs checks those of t, the transaction of an operation with opcode. Participants need the write
// role.
func (t *Transaction) validateForgottenIDs(opcode Opcode) error {
	if opcode != OpCommit || len(t.Participants) == 0 {
		return newInvalidError("opcode %d has forgotten IDs, which need a commit with participants", int64(opcode))
	}
	reader := NewReader(t.ForgottenIDs)
	for count := 1; len(reader.Rest()) > 0; count++ {
		if id := reader.TransactionID(); reader.Err() != nil || id.StartTime <= 0 || count > MaxCarriedForgetCount {
			return newInvalidError("forgotten ID %d is malformed or is beyond the limit of %d",
				int64(count), MaxCarriedForgetCount)
		}
	}
	return nil
}

package wire

// NewRecordLookup returns an OpCommit that only reads the idempotency record of a transaction. No group accepts the
// birth of its ID, so without a record it gets [StatusAborted] and stores none, also from release 0.1.0.
func NewRecordLookup(anchor, idempotencyKey []byte, fingerprint uint64) Operation {
	body := Transaction{ID: TransactionID{Birth: maxExpiry}, Fingerprint: fingerprint}
	lookup := Operation{Opcode: OpCommit, Key: anchor, Value: body.Append(nil)}
	lookup.IdempotencyKey = idempotencyKey
	return lookup
}

// IsRecorded reports whether s, the status of a [NewRecordLookup], comes from an idempotency record.
func (s Status) IsRecorded() bool {
	return s == StatusOK || s.IsStepFailure() || s == StatusValueTooLarge || s == StatusIdempotencyMismatch
}

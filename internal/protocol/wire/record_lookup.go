package wire

// NewRecordLookup returns an operation that reads the idempotency record of a transaction. Without a record it gets
// [StatusAborted], and stores none. fingerprint is never 0.
func NewRecordLookup(anchor, idempotencyKey []byte, fingerprint uint64) Operation {
	body := Transaction{ID: recordLookupID, Fingerprint: fingerprint}
	lookup := Operation{Opcode: OpLookUpRecord, Key: anchor, Value: body.Append(nil)}
	lookup.IdempotencyKey = idempotencyKey
	return lookup
}

// NewRecordRenewal returns a lookup without a fingerprint. From version.RecordRenewal on, it restarts the retention of
// the record that it finds, whatever the kind and the arguments of its write, if its AttemptAge is less than that.
func NewRecordRenewal(key, idempotencyKey []byte) Operation {
	return NewRecordLookup(key, idempotencyKey, 0)
}

// IsRecordRenewal reports whether o, which is valid, is a [NewRecordRenewal].
func (o *Operation) IsRecordRenewal() bool {
	return o.Opcode == OpLookUpRecord && o.GetTransaction().Fingerprint == 0
}

// IsRecorded reports whether s, the status of a [NewRecordLookup], comes from an idempotency record.
func (s Status) IsRecorded() bool {
	return s == StatusOK || s.IsStepFailure() || s == StatusValueTooLarge || s == StatusIdempotencyMismatch
}

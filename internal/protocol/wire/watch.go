package wire

// NewWatch returns an operation that changes no record, and returns the revision of key: with StatusConditionFailed if
// key exists, and otherwise with StatusOK. It gives an absent key a revision, which ConditionRevision of a step
// matches, as it does 0, until the key is written or the group drops the watch.
func NewWatch(key []byte) Operation {
	return Operation{Opcode: OpWatch, Flags: FlagOmitValues, Key: key}
}

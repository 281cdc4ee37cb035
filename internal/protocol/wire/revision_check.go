package wire

// NewRevisionCheck returns a step that fails unless key has revision, and returns no value.
func NewRevisionCheck(key []byte, revision uint64) Operation {
	check := Operation{Opcode: OpGet, Flags: FlagOmitValues, Key: key}
	check.Condition = ConditionRevision
	check.ExpectedRevision = revision
	return check
}

// ChecksRevisions reports whether a valid encoded operation is an OpMultiGet that begins with a [NewRevisionCheck], and
// so confirms an earlier read.
func ChecksRevisions(operation []byte) bool {
	if Opcode(operation[0]) != OpMultiGet {
		return false
	}
	var transaction Transaction
	var first Operation
	hasStep := transaction.Decode(GetValue(operation)) == nil && transaction.NextStep(&first)
	return hasStep && first.Condition == ConditionRevision && first.Flags.Has(FlagOmitValues)
}

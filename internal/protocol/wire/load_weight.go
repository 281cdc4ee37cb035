package wire

// The load weight is one more annotation of the kind that annotations.go describes. It is encoded in Expiry.

// MaxLoadWeight is the largest argument of [Operation.SetLoadWeight].
const MaxLoadWeight = 1<<16 - 1

// SetLoadWeight makes an OpPrepare or OpCommit count weight times as offered load. It then stands for transactions
// that its coordinator holds back, or with 0 has been stood for. It changes no state, so it needs no cluster version.
func (o *Operation) SetLoadWeight(weight int) {
	o.Expiry = 0
	if weight != 1 {
		o.Expiry = int64(min(weight, MaxLoadWeight)) + 1
	}
}

// GetLoadWeight returns the argument of [Operation.SetLoadWeight] if o needs the write role, and otherwise 1.
func (o *Operation) GetLoadWeight() int {
	if o.Expiry == 0 || !o.Opcode.HasSteps() || !o.NeedsWriteRole() {
		return 1
	}
	return int(min(o.Expiry-1, MaxLoadWeight))
}

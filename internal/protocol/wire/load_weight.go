package wire

// MaxLoadWeight is the largest argument of [Operation.SetLoadWeight].
const MaxLoadWeight = 1<<16 - 1

// SetLoadWeight makes an OpPrepare or OpCommit count weight times as offered load. It then stands for transactions
// that its coordinator holds back, or with 0 has been stood for. It changes no state, so it needs no cluster version.
func (o *Operation) SetLoadWeight(weight int) {
	o.hasLoadWeight = weight != 1
	o.loadWeight = 0
	if o.hasLoadWeight {
		o.loadWeight = uint16(min(weight, MaxLoadWeight))
	}
}

// GetLoadWeight returns the argument of [Operation.SetLoadWeight] if o needs the write role, and otherwise 1.
func (o *Operation) GetLoadWeight() int {
	if !o.hasLoadWeight || !o.Opcode.HasSteps() || !o.NeedsWriteRole() {
		return 1
	}
	return int(o.loadWeight)
}

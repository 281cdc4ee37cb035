package wire

import "github.com/hollowbrook/hollowbrook/internal/base/invariants"

// StepSummary is what a leader needs of the steps of an operation before it admits or sheds that.
type StepSummary struct {
	// Size is the bytes of the keys, and of the values of the writes.
	Size uint32
	// Of the GetCount gets, CheckCount have a Condition. All other steps are writes.
	WriteCount, GetCount, CheckCount uint16
	hasMergedWrite                   bool
	isCached                         bool
}

// CacheStepSummary spares [Operation.SummarizeSteps] the decoding of the steps until the next Decode. o must be valid,
// and its Value must not change until then.
func (o *Operation) CacheStepSummary() {
	if o.Opcode.HasSteps() {
		o.stepSummary = o.decodeStepSummary()
		o.stepSummary.isCached = true
	}
}

// SummarizeSteps describes the steps of o, which is valid and has an opcode with steps.
func (o *Operation) SummarizeSteps() StepSummary {
	summary := o.stepSummary
	if !summary.isCached {
		return o.decodeStepSummary()
	}
	summary.isCached = false
	if invariants.Enabled && summary != o.decodeStepSummary() {
		invariants.Fail("the steps of an operation with opcode %s have changed since CacheStepSummary", o.Opcode)
	}
	return summary
}

func (o *Operation) decodeStepSummary() (summary StepSummary) {
	var step Operation
	for transaction := o.GetTransaction(); transaction.NextStep(&step); {
		summary.Size += uint32(len(step.Key))
		summary.hasMergedWrite = summary.hasMergedWrite || step.isMergedWrite()
		if step.Opcode != OpGet {
			summary.WriteCount++
			summary.Size += uint32(len(step.Value))
			continue
		}
		summary.GetCount++
		if step.Condition != ConditionNone {
			summary.CheckCount++
		}
	}
	return summary
}

package sampler

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// intentCost is what storing an intent or a commit record adds to an operation. Its removal is an operation itself.
const intentCost = 1

// estimateTransactionCost returns the cost of an operation with steps: that of each step alone, and of its own
// decoding and result.
func estimateTransactionCost(operation *wire.Operation) float64 {
	transaction := operation.GetTransaction()
	cost := readCost + costPerByte*float64(len(operation.Value)-len(transaction.Steps))
	if operation.Opcode == wire.OpPrepare || len(transaction.Participants) > 0 {
		cost += intentCost
	}
	steps := operation.SummarizeSteps()
	return cost + writeCost*float64(steps.WriteCount) + readCost*float64(steps.GetCount) + costPerByte*float64(steps.Size)
}

// measureGoodput returns what a transactional operation adds to the goodput. The sum over a transaction's operations
// is the same in one phase and in two, so it omits what a commit does not show of its participants: values and reads.
func measureGoodput(operation *wire.Operation) (goodput float64) {
	if operation.Opcode != wire.OpCommit && operation.Opcode != wire.OpMultiGet {
		return 0
	}
	transaction := operation.GetTransaction()
	for range wire.DecodeKeys(transaction.Participants) {
		goodput++
	}
	steps := operation.SummarizeSteps()
	if operation.Opcode == wire.OpMultiGet {
		return goodput + readCost*float64(steps.GetCount-steps.CheckCount) // Checks are a second round.
	}
	goodput += float64(steps.WriteCount)
	var step wire.Operation
	for len(transaction.Loans) > 0 && transaction.NextStep(&step) {
		if step.Opcode.IsWrite() && isLent(&transaction, step.Key) { // It is a participant too.
			goodput--
		}
	}
	return goodput
}

func isLent(transaction *wire.Transaction, key []byte) bool {
	for loan := range wire.DecodeLoans(transaction.Loans) {
		if bytes.Equal(loan.Record.Key, key) {
			return true
		}
	}
	return false
}

// isDivided reports whether operation is the prepare or the commit of a transaction in two phases.
func isDivided(operation *wire.Operation) bool {
	return operation.Opcode == wire.OpPrepare ||
		operation.Opcode == wire.OpCommit && len(operation.GetTransaction().Participants) > 0
}

// describeOperation returns a sample of operation without its weight. A transaction is represented by one of its
// keys, each with a probability in proportion to its cost, so every key's expected weight is its share of the load.
func (s *Sampler) describeOperation(operation *wire.Operation) sample {
	if !operation.Opcode.HasSteps() {
		return newSample(operation.Opcode, operation.Key, getSize(operation))
	}
	selectedKey := operation.Key
	var step wire.Operation
	totalCost := 0.0
	isWrite := false
	for transaction := operation.GetTransaction(); transaction.NextStep(&step); {
		isWrite = isWrite || step.Opcode != wire.OpGet // As in a client's report.
		cost := EstimateCost(step.Opcode, len(step.Key), len(step.Value))
		totalCost += cost
		if s.drawUniform()*totalCost < cost {
			selectedKey = step.Key
		}
	}
	return sample{key: string(selectedKey), isWrite: isWrite, keySet: newKeySet(operation)}
}

// RecordRun counts what the evaluation of the scripts of commit has cost, for the keys of commit.
func (s *Sampler) RecordRun(commit *wire.Operation, cost float64) {
	s.addSurcharge(cost, 0, func() sample { return s.describeOperation(commit) })
}

// getSize returns the bytes of the sample's keys.
func (s *sample) getSize() int {
	if s.keySet == nil {
		return len(s.key)
	}
	return len(s.key) + s.keySet.getSize()
}

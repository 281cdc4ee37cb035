package sampler

import (
	"bytes"
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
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
	var step wire.Operation
	for transaction.NextStep(&step) {
		cost += EstimateCost(step.Opcode, len(step.Key), len(step.Value))
	}
	return cost
}

// describeOperation returns a sample of operation without its weight. A transaction is represented by one of its
// keys, each with a probability in proportion to its cost, so every key's expected weight is its share of the load.
func (s *Sampler) describeOperation(operation *wire.Operation) sample {
	if !operation.Opcode.HasSteps() {
		return newSample(operation.Opcode, operation.Key, getSize(operation))
	}
	selectedKey := operation.Key
	var lowKey, highKey []byte
	var step wire.Operation
	totalCost := 0.0
	for transaction := operation.GetTransaction(); transaction.NextStep(&step); {
		if totalCost == 0 || bytes.Compare(step.Key, lowKey) < 0 {
			lowKey = step.Key
		}
		if bytes.Compare(step.Key, highKey) > 0 {
			highKey = step.Key
		}
		cost := EstimateCost(step.Opcode, len(step.Key), len(step.Value))
		totalCost += cost
		if s.drawUniform()*totalCost < cost {
			selectedKey = step.Key
		}
	}
	taken := sample{key: string(selectedKey)}
	if !bytes.Equal(lowKey, highKey) {
		taken.lowKey = string(lowKey)
		taken.highKey = string(highKey)
	}
	return taken
}

// getSize returns the bytes of the sample's keys.
func (s *sample) getSize() int { return len(s.key) + len(s.lowKey) + len(s.highKey) }

// getSuffixes returns the bounds of the sample's transaction without prefix, which its key has.
func (s *sample) getSuffixes(prefix string) *pb.Span {
	suffixes := &pb.Span{End: []byte{0xff, 0xff}}
	if suffix, found := strings.CutPrefix(s.lowKey, prefix); found {
		suffixes.Start = []byte(suffix)
	}
	if suffix, found := strings.CutPrefix(s.highKey, prefix); found {
		suffixes.End = []byte(suffix)
	}
	return suffixes
}

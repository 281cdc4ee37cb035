package sampler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func TestEveryKeyOfATransactionIsSampledByItsCost(t *testing.T) {
	var transaction wire.Transaction
	costs := map[string]float64{}
	totalCost := 0.0
	for index, step := range []wire.Operation{
		{Opcode: wire.OpPut, Key: []byte("m"), Value: make([]byte, 1000)},
		{Opcode: wire.OpGet, Key: []byte("z")},
		{Opcode: wire.OpDelete, Key: []byte("a")},
	} {
		step.Sequence = uint64(index)
		transaction.Steps = step.Append(transaction.Steps)
		costs[string(step.Key)] = EstimateOperationCost(&step)
		totalCost += costs[string(step.Key)]
	}
	commit := &wire.Operation{Opcode: wire.OpCommit, Key: []byte("m"), Value: transaction.Append(nil)}
	require.Greater(t, EstimateOperationCost(commit), totalCost)

	const sampleCount = 10_000
	s := New(Config{})
	shares := map[string]float64{}
	for range sampleCount {
		taken := s.describeOperation(commit)
		require.Equal(t, []string{"a", "z"}, []string{taken.lowKey, taken.highKey})
		shares[taken.key] += 1.0 / sampleCount
	}
	for key, cost := range costs {
		require.InDelta(t, cost/totalCost, shares[key], 0.02, "key %q", key)
	}
}

func TestOnlyATransactionThatWritesCountsByItsLoadWeight(t *testing.T) {
	for opcode, expectedWeight := range map[wire.Opcode]float64{wire.OpPut: 30, wire.OpGet: 1} {
		transaction := wire.Transaction{Steps: (&wire.Operation{Opcode: opcode, Key: []byte("a")}).Append(nil)}
		commit := &wire.Operation{Opcode: wire.OpCommit, Key: []byte("a"), Value: transaction.Append(nil)}
		commit.SetLoadWeight(30)
		recorder := New(Config{}).StartFrame()
		cost := recorder.Record(commit)
		require.InEpsilon(t, EstimateOperationCost(commit), cost, 1e-9)
		require.InEpsilon(t, expectedWeight*cost, recorder.offered, 1e-9)
	}
}

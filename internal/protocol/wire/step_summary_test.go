package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeCommitOfSteps(steps ...Operation) []byte {
	var transaction Transaction
	for index, step := range steps {
		step.Sequence = uint64(index)
		transaction.Steps = step.Append(transaction.Steps)
	}
	return (&Operation{Opcode: OpCommit, Key: steps[0].Key, Value: transaction.Append(nil)}).Append(nil)
}

func TestCachedStepSummaryEqualsTheDecodedOneAndEndsWithTheNextDecode(t *testing.T) {
	var operation Operation
	_, err := operation.Decode(encodeCommitOfSteps(
		Operation{Opcode: OpPut, Key: []byte("seat"), Value: []byte("sold"), Options: Options{OmitsWrites: true}},
		Operation{Opcode: OpGet, Key: []byte("open"), Options: Options{Condition: ConditionPresent}},
		Operation{Opcode: OpGet, Key: []byte("price")},
	))
	require.NoError(t, err)
	expected := StepSummary{Size: 17, WriteCount: 1, GetCount: 2, CheckCount: 1, hasMergedWrite: true}
	require.Equal(t, expected, operation.SummarizeSteps())
	operation.CacheStepSummary()
	require.Equal(t, expected, operation.SummarizeSteps())

	_, err = operation.Decode(encodeCommitOfSteps(Operation{Opcode: OpDelete, Key: []byte("seat")}))
	require.NoError(t, err)
	require.Equal(t, StepSummary{Size: 4, WriteCount: 1}, operation.SummarizeSteps())
}

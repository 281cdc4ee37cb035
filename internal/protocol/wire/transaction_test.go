package wire

import (
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	testID          = TransactionID{StartTime: 5, Random: 6}
	fullTransaction = Transaction{
		ID: testID, Steps: encodeSteps(Operation{Opcode: OpGet}), Anchor: []byte("a"), HoldsNoLock: true,
		Participants: AppendBytes(nil, []byte("p")), Fingerprint: 7, PreparedResults: fullResult.Append(nil),
		HasFailed: true, CommitTime: 8,
	}
)

func encodeSteps(steps ...Operation) (encoded []byte) {
	for index, step := range steps {
		step.Sequence = uint64(index)
		encoded = step.Append(encoded)
	}
	return encoded
}

func encodePuts(stepCount, keyCount, valueSize int) []byte {
	steps := make([]Operation, stepCount)
	for index := range steps {
		steps[index] = Operation{Opcode: OpPut, Key: []byte(strconv.Itoa(index % keyCount)), Value: make([]byte, valueSize)}
	}
	return encodeSteps(steps...)
}

func encodeTransactional(opcode Opcode, transaction Transaction) []byte {
	return (&Operation{Opcode: opcode, Key: []byte("0"), Value: transaction.Append(nil)}).Append(nil)
}

func TestTransactionsRoundTrip(t *testing.T) {
	var transaction Transaction
	require.NoError(t, transaction.Decode(fullTransaction.Append(nil)))
	require.Equal(t, fullTransaction, transaction)

	expected := TransactionResult{IsRepeat: true, Time: 9, Steps: fullResult.Append(nil)}
	var result TransactionResult
	require.NoError(t, result.Decode(expected.Append(nil)))
	require.Equal(t, expected, result)
}

func TestTransactionsAtTheLimitsDecode(t *testing.T) {
	for _, steps := range [][]byte{
		encodePuts(MaxTransactionStepCount, MaxTransactionKeyCount, MaxTransactionSize/MaxTransactionStepCount-3),
		encodePuts(4, 4, MaxValueSize-1),
	} {
		_, err := new(Operation).Decode(encodeTransactional(OpCommit, Transaction{Steps: steps}))
		require.NoError(t, err)
	}
}

func TestDecodeEnforcesTransactionLimits(t *testing.T) {
	put := encodePuts(1, 1, 0)
	nested := encodeTransactional(OpCommit, Transaction{})
	idempotent := encodeSteps(Operation{Opcode: OpPut, Options: Options{IdempotencyKey: []byte("i")}})
	for message, encoded := range map[string][]byte{
		"has 129 keys":            encodeTransactional(OpCommit, Transaction{Steps: encodePuts(129, 129, 0)}),
		"more than 1024 steps":    encodeTransactional(OpCommit, Transaction{Steps: encodePuts(1025, 1, 0)}),
		"has 4194308 bytes":       encodeTransactional(OpCommit, Transaction{Steps: encodePuts(4, 4, MaxValueSize)}),
		"step 0 has opcode 7":     encodeTransactional(OpCommit, Transaction{Steps: nested}),
		"step 0 has opcode 3":     encodeTransactional(OpMultiGet, Transaction{Steps: put}),
		"step 1 has index 0":      encodeTransactional(OpCommit, Transaction{Steps: append(put, put...)}),
		"has an idempotency key":  encodeTransactional(OpCommit, Transaction{Steps: idempotent}),
		"step 1 has another key":  encodeTransactional(OpPrepare, Transaction{ID: testID, Steps: encodePuts(2, 2, 0)}),
		"has start time 0":        encodeTransactional(OpCommit, Transaction{Participants: []byte{0}}),
		"participant 1":           encodeTransactional(OpCommit, Transaction{ID: testID, Participants: []byte{1}}),
		"prepared result 0":       encodeTransactional(OpCommit, Transaction{PreparedResults: []byte{1}}),
		"a failed transaction":    encodeTransactional(OpCommit, Transaction{HasFailed: true}),
		"has 0 bytes of steps":    encodeTransactional(OpPrepare, Transaction{ID: testID}),
		"commit time -1":          encodeTransactional(OpFinish, Transaction{ID: testID, CommitTime: -1}),
		"step 0: malformed messa": encodeTransactional(OpCommit, Transaction{Steps: put[:3]}),
	} {
		_, err := new(Operation).Decode(encoded)
		require.ErrorContains(t, err, message)
	}
}

func TestOnlyTransactionsOfGetsNeedNoWriteRole(t *testing.T) {
	get := encodeSteps(Operation{Opcode: OpGet, Key: []byte("0")})
	for _, test := range []struct {
		opcode      Opcode
		transaction Transaction
		expected    bool
	}{
		{OpMultiGet, Transaction{Steps: get}, false},
		{OpPrepare, Transaction{ID: testID, Steps: get}, false},
		{OpCommit, Transaction{ID: testID, Steps: get}, false},
		{OpFinish, Transaction{ID: testID}, false},
		{OpPrepare, Transaction{ID: testID, Steps: encodePuts(1, 1, 0)}, true},
		{OpCommit, Transaction{ID: testID, Participants: []byte{0}}, true},
		{OpFinish, Transaction{ID: testID, CommitTime: 1}, true},
		{OpResolve, Transaction{ID: testID}, true},
		{OpForget, Transaction{ID: testID}, true},
	} {
		var operation Operation
		_, err := operation.Decode(encodeTransactional(test.opcode, test.transaction))
		require.NoError(t, err)
		require.Equal(t, test.expected, operation.NeedsWriteRole(), "%+v", test)
	}
}

func TestResolveExpirySaturates(t *testing.T) {
	require.EqualValues(t, 7, ResolveExpiry(7, 100))
	require.EqualValues(t, 107, ResolveExpiry(-7, 100))
	require.EqualValues(t, math.MaxInt64, ResolveExpiry(math.MinInt64, 100))
}

func TestDecodingATransactionAllocatesNothing(t *testing.T) {
	encoded := encodeTransactional(OpCommit, Transaction{Steps: encodePuts(4, 4, 16)})
	require.Zero(t, testing.AllocsPerRun(10, func() {
		var operation Operation
		_, _ = operation.Decode(encoded)
	}))
}

// FuzzTransaction requires that every step of an accepted transaction decodes, and that it survives a round trip.
func FuzzTransaction(f *testing.F) {
	f.Add(byte(OpCommit), fullTransaction.Append(nil))
	f.Add(byte(OpPrepare), (&Transaction{ID: testID, Steps: encodePuts(2, 1, 1)}).Append(nil))
	f.Fuzz(func(t *testing.T, opcode byte, input []byte) {
		if err := new(TransactionResult).Decode(input); err != nil {
			require.ErrorIs(t, err, ErrMalformed)
		}
		operation := Operation{Opcode: Opcode(opcode), Key: []byte("0"), Value: input}
		if !operation.Opcode.IsTransactional() || operation.Validate() != nil {
			return
		}
		var first, second Transaction
		require.NoError(t, first.Decode(input))
		require.NoError(t, second.Decode(first.Append(nil)))
		require.Equal(t, first.Append(nil), second.Append(nil))
		var step Operation
		for first.NextStep(&step) {
			require.False(t, step.Opcode.IsTransactional())
		}
		require.Empty(t, first.Steps)
	})
}

package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users/usertable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func getLogin(canWrite bool) *users.Login {
	if canWrite {
		return users.GetRoleLogin(transport.RoleWrite)
	}
	return users.GetRoleLogin(transport.RoleRead)
}

// The leader sees only the role of the gateway that forwards an operation.
func TestForwardedFinishOfAReaderIsMarked(t *testing.T) {
	body := wire.Transaction{ID: wire.TransactionID{StartTime: 1}}
	finish := wire.Operation{Opcode: wire.OpFinish, Key: []byte("k"), Value: body.Append(nil)}
	for _, canWrite := range []bool{false, true} {
		var batch forwardedBatch
		_, err := batch.takeOperations(finish.Append(nil), getLogin(canWrite), nil)
		require.NoError(t, err)
		var forwarded wire.Operation
		_, err = forwarded.Decode(batch.encoded[:batch.operations[0].end])
		require.NoError(t, err)
		require.Equal(t, !canWrite, forwarded.Flags.Has(wire.FlagReadRole))
	}
}

func TestOperationsBeyondTheRateAreNotCopied(t *testing.T) {
	change := &pb.UserChange{Action: pb.UserChange_UPDATE, Name: "write", Rate: new(uint32(2))}
	table, err := usertable.ApplyChange(nil, change, 0)
	require.NoError(t, err)
	directory := users.NewDirectory()
	directory.ApplyDirective(&pb.UserDirective{Version: table.Version, Table: table})
	login, err := directory.Authenticate(transport.Credential{Role: transport.RoleWrite}, func() {})
	require.NoError(t, err)

	// The rate admits three operations, and the finish of a transaction is free.
	var encoded, expected []byte
	body := wire.Transaction{ID: wire.TransactionID{StartTime: 1}}
	for sequence := uint64(1); sequence <= 6; sequence++ {
		operation := wire.Operation{Opcode: wire.OpPut, Sequence: sequence, Key: []byte("k")}
		if sequence == 5 {
			operation.Opcode = wire.OpFinish
			operation.Value = body.Append(nil)
		}
		encoded = operation.Append(encoded)
		if sequence <= 3 || sequence == 5 {
			expected = operation.Append(expected)
		}
	}
	var batch forwardedBatch
	var throttled []uint64
	rest, err := batch.takeOperations(encoded, login.(*users.Login), func(sequence uint64) {
		throttled = append(throttled, sequence)
	})
	require.NoError(t, err)
	require.Empty(t, rest)
	require.Equal(t, []uint64{4, 6}, throttled)
	require.Equal(t, expected, batch.encoded)
	require.Len(t, batch.operations, 4)
}

func TestEachCallOfAFullBatchHasOneOperation(t *testing.T) {
	body := wire.Transaction{ID: wire.TransactionID{StartTime: 1}}
	first := wire.Operation{Opcode: wire.OpFinish, Key: []byte("k"), Value: body.Append(nil)}
	// For some of the sizes, only the read role's marks take the batch beyond maxBatchSize.
	for keySize := maxBatchSize - 128; keySize < maxBatchSize; keySize++ {
		second := first
		second.Key = make([]byte, keySize)
		batch := &forwardedBatch{}
		_, err := batch.takeOperations(second.Append(first.Append(nil)), getLogin(false), nil)
		require.NoError(t, err)
		for _, c := range new(callFactory).appendCalls(nil, submission{batch: batch}) {
			size, err := new(wire.Operation).Decode(c.encoded)
			require.NoError(t, err)
			require.Equal(t, len(c.encoded), size, "key size %d", keySize)
		}
	}
}

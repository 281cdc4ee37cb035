package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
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
		_, err := batch.takeOperations(finish.Append(nil), getLogin(canWrite))
		require.NoError(t, err)
		var forwarded wire.Operation
		_, err = forwarded.Decode(batch.encoded[:batch.operations[0].end])
		require.NoError(t, err)
		require.Equal(t, !canWrite, forwarded.Flags.Has(wire.FlagReadRole))
	}
}

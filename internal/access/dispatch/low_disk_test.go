package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The fake decides by a chain's first operation, so each chain begins with one that needs space.
func TestLowDiskRefusesOnlyTheOperationsOfAChainThatNeedSpace(t *testing.T) {
	for _, isLogUnwritable := range []bool{false, true} {
		f := newFakeCluster(t, 1)
		c := f.newConnectedClient()
		f.refuse = func(_ keyspace.GroupID, operation *wire.Operation) wire.Status {
			if operation.Opcode.IsGetOrDelete() && !isLogUnwritable {
				return 0
			}
			return wire.StatusDiskFull
		}
		var chain []wire.Operation
		for _, opcode := range []wire.Opcode{wire.OpPut, wire.OpGet, wire.OpDelete, wire.OpGet, wire.OpPut} {
			chain = append(chain, wire.Operation{Opcode: opcode, Key: []byte("a")})
		}
		var tokens []uint64
		recordOutcome := func(token uint64, _ *wire.Result, err error) {
			tokens = append(tokens, token)
			if chain[token-10].Opcode == wire.OpPut || isLogUnwritable {
				require.ErrorIs(t, err, ErrDiskFull)
				require.ErrorIs(t, err, ErrNotApplied)
			} else {
				require.NoError(t, err)
			}
		}
		require.NoError(t, c.SubmitChain(chain, c.process.Monotonic()+time.Second, recordOutcome, 10))
		f.world.RunFor(2 * time.Second)
		require.Equal(t, []uint64{11, 12, 13, 10, 14}, tokens)
	}
}

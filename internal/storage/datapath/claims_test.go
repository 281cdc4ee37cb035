package datapath

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The locks of two keys overlap in time, so that both are free only if the leader holds a prepare back.
func TestOverlappingLocksDoNotStarveATransactionOnSeveralKeys(t *testing.T) {
	keys := []string{"a", "b"}
	for lockOpcode, waiter := range map[wire.Opcode]wire.Operation{
		wire.OpGet: newTransactional(wire.OpCommit, "a", wire.Transaction{}, newPut("a", "1"), newPut("b", "1")),
		wire.OpPut: newTransactional(wire.OpMultiGet, "a", wire.Transaction{}, newGet("a"), newGet("b")),
	} {
		l := newOwner(t)
		c := l.connect("client", transport.RoleWrite)
		lockKey := func(number uint64) {
			step := wire.Operation{Opcode: lockOpcode, Key: []byte(keys[number%2])}
			c.run(newTransactional(wire.OpPrepare, keys[number%2], newHeader(number), step))
		}
		lockKey(0)
		sequence := c.send(1, waiter)
		l.serve()
		for number := range uint64(3) {
			lockKey(number + 1)
			c.run(newTransactional(wire.OpFinish, keys[number%2], newHeader(number)))
		}
		require.Equal(t, wire.StatusOK, c.results[sequence].Status, "the locks are of %s", lockOpcode)
		require.Empty(t, l.server.parked.claimQueues)
	}
}

func TestPrepareWaitsBehindAClaimOnlyForYoungerHolders(t *testing.T) {
	for number, expected := range map[uint64]wire.Status{4: 0, 5: wire.StatusOK, 6: wire.StatusConflict} {
		c := newOwner(t).connect("client", transport.RoleWrite)
		c.run(newPrepare(5, newPut(lockedKey, "1")))
		c.run(newTransactional(wire.OpMultiGet, "a", wire.Transaction{}, newGet("a"), newGet(lockedKey)))
		require.Equal(t, expected, c.run(newTransactional(wire.OpPrepare, "a", newHeader(number), newPut("a", "1"))).Status)
	}
}

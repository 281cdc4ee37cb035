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

func newReservedPrepare(number uint64, step wire.Operation) wire.Operation {
	prepare := newPrepare(number, step)
	prepare.Flags |= wire.FlagReserved
	return prepare
}

// The holder of the shared lock may wait for a younger transaction whose prepare is behind the claim.
func TestClaimWaitsForNoSharedLockOnAKeyThatItReads(t *testing.T) {
	for _, waiter := range []wire.Operation{
		newTransactional(wire.OpMultiGet, "a", wire.Transaction{}, newGet("a"), newGet(lockedKey)),
		newTransactional(wire.OpCommit, "a", wire.Transaction{}, newPut("a", "1"), newGet(lockedKey)),
		newGet(lockedKey),
	} {
		l := newOwner(t)
		c := l.connect("client", transport.RoleWrite)
		c.run(newPrepare(1, newPut(lockedKey, "1")))
		first := c.send(1, waiter)
		l.serve()
		require.Zero(t, c.results[first].Status)
		c.send(1, newFinish(1, 0), newReservedPrepare(2, newGet(lockedKey)))
		l.serve()
		require.Equal(t, []wire.Status{wire.StatusOK, wire.StatusOK, wire.StatusOK}, c.getStatuses(first), waiter.Opcode)
	}
}

func TestMultiGetWithAnIDWaitsOnlyForYoungerHolders(t *testing.T) {
	for number, expected := range map[uint64]wire.Status{4: 0, 6: wire.StatusConflict, 8: wire.StatusConflict} {
		c := newOwner(t).connect("client", transport.RoleWrite)
		c.run(newPrepare(5, newPut(lockedKey, "1")))
		c.run(newTransactional(wire.OpPrepare, "z", newHeader(7), newPut("z", "1")))
		read := newTransactional(wire.OpMultiGet, lockedKey, newHeader(number), newGet(lockedKey), newGet("z"))
		require.Equal(t, expected, c.run(read).Status, "transaction %d", number)
	}
}

func TestReservedPreparePassesTheWaitersOfItsKey(t *testing.T) {
	c := newOwner(t).connect("client", transport.RoleWrite)
	c.run(newPrepare(1, newGet(lockedKey)))
	require.Zero(t, c.run(newPut(lockedKey, "1")).Status)
	require.Equal(t, wire.StatusConflict, c.run(newPrepare(2, newGet(lockedKey))).Status)
	require.Equal(t, wire.StatusOK, c.run(newReservedPrepare(3, newGet(lockedKey))).Status)
}

func TestClaimOfAReadLastsUntilTheReadHasRun(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	c.run(newPrepare(1, newPut(lockedKey, "1")))
	read := c.send(1, newTransactional(wire.OpMultiGet, "a", wire.Transaction{}, newGet("a"), newGet(lockedKey)))
	l.serve()
	c.send(1, newFinish(1, 0))
	l.applyEntries() // The read resumes, and waits for its quorum round.
	l.world.RunFor(settleTime)
	c.send(1, newTransactional(wire.OpPrepare, "a", newHeader(2), newPut("a", "1")))
	require.Zero(t, c.results[read].Status)
	require.NotEmpty(t, l.server.parked.claimQueues)
	l.serve()
	require.Equal(t, []wire.Status{wire.StatusOK, wire.StatusOK, wire.StatusOK}, c.getStatuses(read))
}

package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func newCommit(id wire.TransactionID, keys ...string) wire.Operation {
	body := wire.Transaction{ID: id}
	for index, key := range keys {
		body.Steps = (&wire.Operation{Sequence: uint64(index), Opcode: wire.OpPut, Key: []byte(key)}).Append(body.Steps)
	}
	return wire.Operation{Opcode: wire.OpCommit, Key: []byte(keys[0]), Value: body.Append(nil)}
}

func (c *testClient) submitOperation(operation wire.Operation) *outcome {
	return c.submitAs(c.defaultCaller, operation, time.Second)
}

func TestTheCacheRefusesOnlyANewTransactionOnSeveralGroups(t *testing.T) {
	f := newFakeCluster(t, 1, newRoute("b", "c", 2, 2), newRoute("c", "d", 2, 1))
	c := f.newClient(0)
	for _, key := range []string{"a", "b", "c"} {
		require.NoError(t, c.runIncrement(key).err)
	}
	frameCount := c.Counters().Frames
	refused := c.submitOperation(newCommit(wire.TransactionID{}, "a", "c", "b"))
	c.waitForOutcomes()
	expected := wire.TransactionResult{
		Steps: (&wire.Result{Sequence: 2, Status: wire.StatusNotOwned, Revision: 2}).Append(nil),
	}
	require.Equal(t, string(expected.Append(nil)), refused.value)
	require.Equal(t, frameCount, c.Counters().Frames)

	resent := newCommit(wire.TransactionID{}, "a", "b")
	resent.Flags = wire.FlagCounted
	for _, commit := range []wire.Operation{
		resent, newCommit(wire.TransactionID{StartTime: 1}, "a", "b"), newCommit(wire.TransactionID{}, "a", "c", "uncached"),
	} {
		sent := c.submitOperation(commit)
		c.waitForOutcomes()
		require.Equal(t, "1", sent.value, "the group's answer")
	}
}

func TestALockedKeyDelaysNoOtherKeyOfItsRoute(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	refusalCount := 0
	f.refuse = func(_ keyspace.GroupID, operation *wire.Operation) wire.Status {
		if string(operation.Key) != "locked" || refusalCount == 2*refreshStallCount {
			return 0
		}
		refusalCount++
		require.Nil(t, c.routes.find(operation.Key).queue)
		return wire.StatusLocked
	}
	require.NoError(t, c.runIncrement("locked").err)
	require.Equal(t, 2*refreshStallCount, refusalCount)
}

func TestAFinishPassesTheBacklogOfItsRoute(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.refuse = func(_ keyspace.GroupID, operation *wire.Operation) wire.Status {
		if operation.Opcode.IsCleanup() {
			return 0
		}
		return wire.StatusOverloaded
	}
	for range 100 {
		c.submitIncrement("warm")
	}
	f.world.RunFor(100 * time.Millisecond)
	body := wire.Transaction{ID: wire.TransactionID{StartTime: 1}}
	finish := c.submitOperation(wire.Operation{Opcode: wire.OpFinish, Key: []byte("warm"), Value: body.Append(nil)})
	c.waitForOutcomes()
	require.NoError(t, finish.err)
	require.Less(t, finish.latency, 20*time.Millisecond)
}

func TestAHeldBackTransactionCountsAsItsSteps(t *testing.T) {
	operation := newCommit(wire.TransactionID{StartTime: 1}, "a", "b", "c")
	var sample wire.HeldBack
	require.EqualValues(t, 3, describeHeldBack(&call{encoded: operation.Append(nil)}, &sample))
	require.Equal(t, wire.OpPut, sample.Opcode)
	require.Equal(t, "a", string(sample.Key))
}

func TestAFinishDoesNotLingerBehindTheCallsThatWaitForIt(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.dropResponses = true
	for range 100 {
		c.submitIncrement("waiter")
	}
	f.world.RunFor(3 * time.Millisecond)
	f.dropResponses = false
	c.groups[1].latency = maxLatencySample
	body := wire.Transaction{ID: wire.TransactionID{StartTime: 1}}
	finish := c.submitOperation(wire.Operation{Opcode: wire.OpFinish, Key: []byte("waiter"), Value: body.Append(nil)})
	c.waitForOutcomes()
	require.Less(t, finish.latency, maxLinger/3)
}

func TestASecondPhaseDoesNotWaitForItsCallersBacklog(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	var nextServiceTime time.Duration
	f.refuse = func(keyspace.GroupID, *wire.Operation) wire.Status {
		if f.world.Now() < nextServiceTime {
			return wire.StatusOverloaded
		}
		nextServiceTime = f.world.Now() + time.Millisecond
		return 0
	}
	for range 1000 {
		c.submitIncrement("warm")
	}
	f.world.RunFor(100 * time.Millisecond)
	commit := c.submitOperation(newCommit(wire.TransactionID{StartTime: 1}, "warm"))
	c.waitForOutcomes()
	require.NoError(t, commit.err)
	require.Less(t, commit.latency, 100*time.Millisecond)
}

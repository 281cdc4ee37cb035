package datapath

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const lockedKey = "k"

func newTransactional(opcode wire.Opcode, key string, header wire.Transaction, steps ...wire.Operation) wire.Operation {
	for index, step := range steps {
		step.Sequence = uint64(index)
		header.Steps = step.Append(header.Steps)
	}
	return wire.Operation{Opcode: opcode, Key: []byte(key), Value: header.Append(nil)}
}

// newHeader returns that of a transaction which is younger for a higher number.
func newHeader(number uint64) wire.Transaction {
	return wire.Transaction{ID: wire.TransactionID{StartTime: simworld.Epoch.UnixMilli(), Random: number}}
}

func newPrepare(number uint64, step wire.Operation) wire.Operation {
	return newTransactional(wire.OpPrepare, lockedKey, newHeader(number), step)
}

// newOnlyPrepare returns a prepare that may wait for any transaction.
func newOnlyPrepare(number uint64, step wire.Operation) wire.Operation {
	header := newHeader(number)
	header.HoldsNoLock = true
	return newTransactional(wire.OpPrepare, lockedKey, header, step)
}

func newFinish(number uint64, commitTime int64) wire.Operation {
	header := newHeader(number)
	header.CommitTime = commitTime
	return newTransactional(wire.OpFinish, lockedKey, header)
}

func TestOperationsWaitForTheFinishOfAnIntent(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	require.Equal(t, wire.StatusOK, c.run(newPrepare(1, newPut(lockedKey, "5"))).Status)
	increment := wire.Operation{Opcode: wire.OpIncrement, Key: []byte(lockedKey), Options: wire.Options{Delta: 1}}
	scan := wire.Operation{Opcode: wire.OpScan, Key: []byte(lockedKey), Options: wire.Options{Limit: 1}}
	first := c.send(1, increment, chain(increment), newGet(lockedKey), scan, newGet("other"))
	l.serve()
	require.Equal(t, []wire.Status{0, 0, 0, 0, wire.StatusOK}, c.getStatuses(first))
	entryCount := l.index
	l.serve()
	require.Equal(t, entryCount, l.index, "a waiting write is not proposed again")

	c.run(newFinish(1, l.Now()))
	require.Equal(t, "7", string(c.results[first+1].Value))
	require.True(t, c.results[first+2].Found)
	require.Equal(t, wire.StatusOK, c.results[first+3].Status)
	require.Empty(t, l.server.parked.lockQueues)
}

func TestWaitingPrepareOfAClosedConnectionTakesNoLock(t *testing.T) {
	l := newOwner(t)
	holder := l.connect("holder", transport.RoleWrite)
	departed := l.connect("departed", transport.RoleWrite)
	holder.run(newPrepare(1, newPut(lockedKey, "1")))
	departed.send(1, newOnlyPrepare(2, newPut(lockedKey, "2")))
	l.serve()
	require.Len(t, l.server.parked.lockQueues, 1)
	departed.conn.Close()
	l.serve()
	holder.run(newFinish(1, l.Now()))
	l.serve()
	require.Nil(t, l.store.GetOldestIntent([]byte(lockedKey)))
	require.Empty(t, l.server.parked.lockQueues)
}

func TestWaitForALockEndsWithItsOwnStatusOrARedirect(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	c.run(newPrepare(1, newPut(lockedKey, "1")))
	sequence := c.send(1, newGet(lockedKey))
	l.serve()
	l.world.RunFor(timing.MaxParkTime)
	require.Equal(t, wire.StatusLocked, c.results[sequence].Status)

	sequence = c.send(1, newPut(lockedKey, "2"))
	l.serve()
	l.release(keyspace.Route{ID: 1, Generation: 2, Group: 2, SourceGroup: 1})
	l.serve()
	require.Equal(t, wire.StatusRedirect, c.results[sequence].Status)
}

func TestWaitingPreparesResumeOneAtATimeInOrder(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	put := newPut(lockedKey, "1")
	c.run(newPrepare(1, put))
	failing := put
	failing.Condition = wire.ConditionPresent
	first := c.send(1, newOnlyPrepare(2, failing), newOnlyPrepare(3, put), newOnlyPrepare(4, put))
	l.serve()
	waitCount := l.server.GetStats().LockWaitCount
	c.send(1, newFinish(1, 0), newOnlyPrepare(5, put))
	l.serve()
	require.Equal(t, []wire.Status{wire.StatusConditionFailed, wire.StatusOK, 0, wire.StatusOK, 0}, c.getStatuses(first))
	c.run(newFinish(3, 0))
	require.Equal(t, wire.StatusOK, c.results[first+2].Status)
	require.Equal(t, waitCount+1, l.server.GetStats().LockWaitCount, "no prepare has met a lock twice")
}

func TestWaitingPreparesThatTakeNoLockResumeTogether(t *testing.T) {
	const waiterCount = 100
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	c.run(newPrepare(1, newPut(lockedKey, "1")))
	failing := newPut(lockedKey, "1")
	failing.Condition = wire.ConditionPresent
	var prepares []wire.Operation
	for index := range uint64(waiterCount) {
		prepares = append(prepares, newOnlyPrepare(2+index, failing))
	}
	first := c.send(1, prepares...)
	l.serve()
	startIndex := l.index
	c.run(newFinish(1, 0))
	l.serve()
	for _, status := range c.getStatuses(first)[:waiterCount] {
		require.Equal(t, wire.StatusConditionFailed, status)
	}
	require.LessOrEqual(t, l.index-startIndex, uint64(maxLocklessCount+2), "log entries")
}

func TestResolvesHaveABoundedShareOfAnOverloadedGroup(t *testing.T) {
	const resolveCount = 1000
	l := newOwner(t, func(config *Config) { config.CapacityLimit = 1 })
	c := l.connect("resolver", transport.RoleWrite)
	var resolves []wire.Operation
	for index := range uint64(resolveCount) {
		resolves = append(resolves, newTransactional(wire.OpResolve, "a", newHeader(1+index)))
	}
	for range 2 {
		first := c.send(1, resolves...)
		l.serve()
		counts := map[wire.Status]int{}
		for _, status := range c.getStatuses(first) {
			counts[status]++
		}
		require.Positive(t, counts[wire.StatusOK])
		require.Greater(t, counts[wire.StatusOverloaded], resolveCount*3/4)
		l.world.RunFor(timing.ResolveDelay)
	}
}

func TestOnlyNodesWaitLongAfterAShedResolve(t *testing.T) {
	for role, waitsLong := range map[transport.Role]bool{transport.RoleNode: true, transport.RoleWrite: false} {
		l := newOwner(t, func(config *Config) { config.CapacityLimit = 1 })
		c := l.connect("resolver", role)
		resolves := make([]wire.Operation, 1000)
		for index := range resolves {
			resolves[index] = newTransactional(wire.OpResolve, "a", newHeader(uint64(1+index)))
		}
		first := c.send(1, resolves...)
		l.world.RunFor(5 * time.Millisecond) // The log applies nothing, so only the refusals arrive.
		require.Contains(t, c.getStatuses(first), wire.StatusOverloaded)
		require.Equal(t, waitsLong, c.lastResponse.RetryAfter == resolverRetryDelay)
	}
}

func TestRepeatThatWaitsForAPendingRecordHoldsNoOtherPrepareBack(t *testing.T) {
	l := newOwner(t)
	settings := store.Settings{Revision: 1, ClusterVersion: version.MaxCluster}
	l.apply(replication.Proposal{Data: store.EncodeSettings(settings)})
	c := l.connect("client", transport.RoleWrite)
	newIdempotentRead := func(number uint64, idempotencyKey string) wire.Operation {
		header := newHeader(number)
		header.Anchor = []byte("anchor")
		header.Fingerprint = 1
		prepare := newTransactional(wire.OpPrepare, lockedKey, header, newGet(lockedKey))
		prepare.IdempotencyKey = []byte(idempotencyKey)
		return prepare
	}
	require.Equal(t, wire.StatusOK, c.run(newIdempotentRead(1, "first")).Status)
	lookup := c.send(1, wire.NewRecordLookup([]byte(lockedKey), []byte("first"), 1))
	l.serve()
	require.Equal(t, wire.StatusOK, c.run(newIdempotentRead(2, "second")).Status)
	require.Zero(t, c.results[lookup].Status)
	c.run(newFinish(1, 0))
	require.Equal(t, wire.StatusAborted, c.results[lookup].Status, "there is no record")
}

func TestReadersDoNotStarveAWaitingWrite(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	get := newGet(lockedKey)
	c.run(newPrepare(1, get))
	first := c.send(1, newPut(lockedKey, "1"))
	l.serve()
	c.send(1, newPrepare(2, get), newOnlyPrepare(3, get), newOnlyPrepare(4, get))
	l.serve()
	require.Equal(t, []wire.Status{0, wire.StatusConflict, 0, 0}, c.getStatuses(first))
	c.run(newFinish(1, 0))
	ok := wire.StatusOK
	require.Equal(t, []wire.Status{ok, wire.StatusConflict, ok, ok, ok}, c.getStatuses(first))
}

// The older transaction may be waiting for a lock that the younger one holds.
func TestWaiterYieldsWhenAnOlderTransactionTakesTheLock(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	put := newPut(lockedKey, "1")
	c.run(newPrepare(9, put))
	first := c.send(1, newPrepare(1, put), newPrepare(2, put))
	l.serve()
	c.run(newFinish(9, 0))
	require.Equal(t, []wire.Status{wire.StatusOK, wire.StatusConflict, wire.StatusOK}, c.getStatuses(first))
}

func TestCleanupsPassAdmissionAndAFullDisk(t *testing.T) {
	l := newOwner(t, func(config *Config) { config.CapacityLimit = 1 })
	c := l.connect("client", transport.RoleWrite)
	require.Equal(t, wire.StatusOK, c.run(newPrepare(1, newPut(lockedKey, "1"))).Status)
	require.Equal(t, wire.StatusOverloaded, c.run(newPut("other", "1")).Status)
	l.status.LogError = wire.ErrMalformed
	require.Equal(t, wire.StatusDiskFull, c.run(newPrepare(2, newPut(lockedKey, "1"))).Status)
	require.Equal(t, wire.StatusOK, c.run(newFinish(1, 0)).Status)
	require.Equal(t, wire.StatusOK, c.run(newTransactional(wire.OpResolve, "a", newHeader(1))).Status)
	require.Equal(t, wire.StatusOK, c.run(newTransactional(wire.OpForget, "a", newHeader(1))).Status)
}

func TestReaderMayRunOnlyTransactionsOfGets(t *testing.T) {
	c := newOwner(t).connect("reader", transport.RoleRead)
	get := newGet(lockedKey)
	require.Equal(t, wire.StatusOK, c.run(newTransactional(wire.OpMultiGet, "a", wire.Transaction{}, get)).Status)
	require.Equal(t, wire.StatusOK, c.run(newPrepare(1, get)).Status)
	require.Equal(t, wire.StatusOK, c.run(newFinish(1, 0)).Status)
	commit := newTransactional(wire.OpCommit, "a", wire.Transaction{}, get, newPut("b", "1"))
	require.Equal(t, wire.StatusPermissionDenied, c.run(commit).Status)
}

func TestTransactionIsNeverChained(t *testing.T) {
	c := newOwner(t).connect("client", transport.RoleWrite)
	c.send(1, newTransactional(wire.OpCommit, "a", wire.Transaction{}), chain(newGet("a")))
	require.True(t, c.isClosed)
}

func TestCommitWhoseAnchorIsImportedFetchesItsOtherKeys(t *testing.T) {
	route := keyspace.Route{ID: 1, Generation: 2, Group: 2, SourceGroup: 1}
	target := newLeader(t, 2)
	target.applyRoutes(route)
	acquire := &pb.AcquireCommand{Route: pb.NewRoute(route), ReleaseRecord: newOwner(t).release(route)}
	target.applyOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Acquire{Acquire: acquire}})
	imported := &pb.ImportCommand{Generation: 2, Interval: pb.NewSpan(keyspace.Span{End: []byte("b")}), Data: []byte{1}}
	target.applyOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Import{Import: imported}})

	c := target.connect("client", transport.RoleWrite)
	first := c.send(2, newTransactional(wire.OpCommit, "a", wire.Transaction{}, newGet("a"), newGet("z")), newFinish(1, 0))
	target.serve()
	require.Equal(t, []wire.Status{0, wire.StatusOK}, c.getStatuses(first))
	require.Len(t, target.fetches, 1)
	target.fetches[0].Done(2)
	target.world.RunFor(time.Millisecond)
	target.serve()
	require.Equal(t, wire.StatusOK, c.results[first].Status)
}

func TestReaderEndsOnlyTheIntentsOfReaders(t *testing.T) {
	l := newOwner(t)
	settings := store.Settings{Revision: 1, ClusterVersion: version.Cluster3}
	l.apply(replication.Proposal{Data: store.EncodeSettings(settings)})
	writer := l.connect("writer", transport.RoleWrite)
	reader := l.connect("reader", transport.RoleRead)
	for _, step := range []wire.Operation{newPut(lockedKey, "1"), newGet(lockedKey)} {
		writer.run(newPrepare(1, step))
		reader.run(newFinish(1, 0))
		require.Equal(t, 1, l.store.GetTransactionStats().IntentCount)
		writer.run(newFinish(1, l.Now()))
	}
	require.Equal(t, "1", string(reader.run(newGet(lockedKey)).Value))
	reader.run(newPrepare(2, newGet(lockedKey)))
	require.Equal(t, wire.StatusConflict, writer.run(newPrepare(2, newGet(lockedKey))).Status)
	reader.run(newFinish(2, 0))
	require.Zero(t, l.store.GetTransactionStats().IntentCount)
}

func TestFullDiskAdmitsTheLocksOfReads(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	l.status.LogError = wire.ErrMalformed
	require.Equal(t, wire.StatusOK, c.run(newPrepare(1, newGet(lockedKey))).Status)
	require.Equal(t, wire.StatusOK, c.run(newTransactional(wire.OpCommit, "a", newHeader(1), newGet("a"))).Status)
}

func TestLockOfAReaderDelaysNoWrite(t *testing.T) {
	l := newOwner(t)
	l.connect("reader", transport.RoleRead).run(newPrepare(1, newGet(lockedKey)))
	var violation error
	if l.connect("writer", transport.RoleWrite).run(newPut(lockedKey, "1")).Status == 0 {
		violation = errors.New("the put waits")
	}
	knownbug.ExpectFailure(t, "read-role-locks-delay-writes", "waits", violation)
}

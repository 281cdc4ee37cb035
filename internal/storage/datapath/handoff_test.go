package datapath

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

var movingRoute = keyspace.Route{ID: 2, Generation: 2, Group: 2, SourceGroup: 1}

func TestOwnershipIsCheckedAgainAfterAdmission(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	c.run(newPut("a", "old"))
	first := c.send(1, newGet("a"), newPut("a", "new"))
	l.process.SetStalled("read", true)
	l.finishRounds(nil)

	l.release(movingRoute)
	l.process.SetStalled("read", false)
	l.serve()
	require.Equal(t, []wire.Status{wire.StatusRedirect, wire.StatusRedirect}, c.getStatuses(first))
	var routes pb.RouteSet
	require.NoError(t, proto.Unmarshal(c.lastResponse.Routes, &routes))
	require.Equal(t, []keyspace.Route{{ID: 2, Generation: 2, Group: 2}}, pb.DecodeRoutes(routes.GetRoutes()))
	require.Equal(t, []string{"target:1"}, routes.GetGroups()[0].GetAddresses())
}

func TestArrivalChecksGeneration(t *testing.T) {
	l := newOwner(t)
	l.applyRoutes(keyspace.Route{ID: 2, Generation: 2, Group: 1})
	c := l.connect("client", transport.RoleWrite)
	require.Equal(t, wire.StatusRedirect, c.run(newGet("a")).Status)

	require.Equal(t, wire.StatusRetry, newLeader(t, 2).connect("client", transport.RoleWrite).run(newGet("a")).Status,
		"a group that has not applied the client's route asks for a retry")
}

func TestOperationsWaitForAcquireAndImport(t *testing.T) {
	source := newOwner(t)
	writer := source.connect("writer", transport.RoleWrite)
	writer.run(newPut("a", "old"))
	writer.run(newPut("b", "old"))
	target := newLeader(t, 2)
	target.applyRoutes(movingRoute)
	c := target.connect("client", transport.RoleWrite)
	c.send(2, newGet("a"), newPut("b", "new"))
	target.serve()
	require.Empty(t, c.results)

	target.acquire(source)
	target.serve()
	require.Zero(t, c.results[1].Status)
	require.Equal(t, wire.StatusOK, c.results[2].Status)
	require.Contains(t, string(target.store.ListMissingKeys(target.fetches[0].Operations)), "da")

	chunk, err := source.store.Export(2, keyspace.Span{}, nil, 1<<20)
	require.NoError(t, err)
	imported := &pb.ImportCommand{Generation: 2, Interval: pb.NewSpan(chunk.Covered), Data: chunk.Data}
	target.applyOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Import{Import: imported}})
	target.serve()
	require.Equal(t, "old", string(c.results[1].Value))
	c.send(2, newGet("b"))
	target.serve()
	require.Equal(t, "new", string(c.results[3].Value))
	require.Zero(t, target.server.GetStats().ParkedBytes)
}

// startImport returns a source that has released movingRoute with the key "a", and a target that has acquired it.
func startImport(t *testing.T) (source, target *leader) {
	source = newOwner(t)
	target = newLeader(t, 2)
	source.connect("writer", transport.RoleWrite).run(newPut("a", "old"))
	target.applyRoutes(movingRoute)
	target.acquire(source)
	return source, target
}

// acquire takes movingRoute over from source, with the results of its sessions.
func (l *leader) acquire(source *leader) {
	acquire := &pb.AcquireCommand{Route: pb.NewRoute(movingRoute), ReleaseRecord: source.release(movingRoute)}
	l.applyOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Acquire{Acquire: acquire}})
	chunk, err := source.store.ExportResults(2, keyspace.Span{}, nil, 1<<20)
	require.NoError(l.t, err)
	imported := &pb.ImportCommand{Generation: 2, Data: chunk.Data, IsResults: true}
	l.applyOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Import{Import: imported}})
}

// completeFetches imports the records of the requested fetches, and returns the number of those.
func (l *leader) completeFetches(source *leader) (fetchCount int) {
	fetches := l.fetches
	l.fetches = nil
	for _, fetch := range fetches {
		fetched, err := source.store.Fetch(2, keyspace.Span{}, l.store.ListMissingKeys(fetch.Operations), 1<<20)
		require.NoError(l.t, err)
		if fetched.Data != nil {
			imported := &pb.ImportCommand{Generation: 2, Data: fetched.Data, IsSparse: true}
			l.applyOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Import{Import: imported}})
		}
		fetch.Done(2)
	}
	l.serve()
	return len(fetches)
}

func TestKeyIsFetchedOnceUnlessItsWriteIsIdempotent(t *testing.T) {
	source, target := startImport(t)
	c := target.connect("client", transport.RoleWrite)
	idempotent := newPut("a", "new")
	idempotent.IdempotencyKey = []byte("order")
	deletion := wire.Operation{Opcode: wire.OpDelete, Key: []byte("absent")}
	for index, test := range []struct {
		operation          wire.Operation
		expectedFetchCount int
	}{
		{newGet("a"), 1}, {newGet("a"), 0}, {idempotent, 1},
		{deletion, 1}, {deletion, 1}, // The first leaves no record, so the store returns the second.
	} {
		sequence := c.send(2, test.operation)
		target.serve()
		require.Equal(t, test.expectedFetchCount, target.completeFetches(source), index)
		require.Equal(t, wire.StatusOK, c.results[sequence].Status, index)
	}
}

func TestOperationsAreShedWhileFetchesLag(t *testing.T) {
	source, target := startImport(t)
	c := target.connect("client", transport.RoleWrite)
	c.send(2, newGet("a"))
	target.world.RunFor(maxFetchDelay + settleTime)
	shed := c.send(2, newGet("b"))
	require.Equal(t, wire.StatusOverloaded, c.results[shed].Status)

	require.Equal(t, 1, target.completeFetches(source))
	require.Equal(t, "old", string(c.results[1].Value))
	c.send(2, newGet("b"))
	require.Equal(t, 1, target.completeFetches(source))
}

func TestFetchedOperationsPrecedeTheImportOfTheirInterval(t *testing.T) {
	source, target := startImport(t)
	c := target.connect("client", transport.RoleWrite)
	scan := wire.Operation{Opcode: wire.OpScan, Key: []byte("b"), Options: wire.Options{Limit: 1}}
	c.send(2, newGet("a"), wire.Operation{Opcode: wire.OpDelete, Key: []byte("absent")}, scan)
	target.serve()
	require.Len(t, target.fetches, 1)
	require.Equal(t, []string{"b"}, slices.Compact(target.pulled))

	target.fetches[0].Done(0)
	target.serve()
	require.Empty(t, c.results, "the store must refuse operations whose fetch has imported nothing")

	target.fetches = target.fetches[1:]
	target.completeFetches(source)
	target.serve()
	require.Equal(t, []wire.Status{wire.StatusOK, wire.StatusOK, 0}, c.getStatuses(1))
	require.Equal(t, "old", string(c.results[1].Value))
	require.False(t, c.results[2].Found)
}

func TestSweepDoesNotRecheckOperationsThatWaitForAFetch(t *testing.T) {
	source, target := startImport(t)
	c := target.connect("client", transport.RoleWrite)
	c.send(2, newGet("a"), newGet("z"))
	importInterval := func(interval keyspace.Span) {
		chunk, err := source.store.Export(2, interval, nil, 1<<20)
		require.NoError(t, err)
		imported := &pb.ImportCommand{Generation: 2, Interval: pb.NewSpan(chunk.Covered), Data: chunk.Data}
		target.applyOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Import{Import: imported}})
		target.serve()
	}

	importInterval(keyspace.Span{End: []byte("m")})
	require.Empty(t, c.results)
	importInterval(keyspace.Span{Start: []byte("m")})
	require.Equal(t, []wire.Status{wire.StatusOK, wire.StatusOK}, c.getStatuses(1),
		"the last chunk releases them without their fetch")
	require.Equal(t, "old", string(c.results[1].Value))
	require.Len(t, target.fetches, 1)
}

func TestPostponedFetchShedsNothingAndEndsWithTheImportOfItsKey(t *testing.T) {
	source, target := startImport(t)
	c := target.connect("client", transport.RoleWrite)
	c.send(2, newGet("a"))
	target.serve()
	target.fetches[0].Postpone()
	target.world.RunFor(maxFetchDelay + settleTime)
	c.send(2, newGet("z"))
	target.serve()
	target.fetches[1].Postpone()
	require.Empty(t, c.results)

	chunk, err := source.store.Export(2, keyspace.Span{End: []byte("m")}, nil, 1<<20)
	require.NoError(t, err)
	imported := &pb.ImportCommand{Generation: 2, Interval: pb.NewSpan(chunk.Covered), Data: chunk.Data}
	target.applyOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Import{Import: imported}})
	target.serve()
	require.Equal(t, "old", string(c.results[1].Value))
	require.Len(t, c.results, 1)
	require.Len(t, target.fetches, 2)
}

func TestFetchRequestCountsItsHolds(t *testing.T) {
	_, target := startImport(t)
	hold := newPut("b", "held")
	hold.Condition = wire.ConditionAbsent
	target.connect("client", transport.RoleWrite).send(2, hold, newGet("a"), hold)
	target.serve()
	require.Equal(t, 3, target.fetches[0].OperationCount)
	require.Equal(t, 2, target.fetches[0].HoldCount)
}

func TestHoldingEnds(t *testing.T) {
	for name, test := range map[string]struct {
		event    func(*leader)
		expected wire.Status
	}{
		"timeout":  {func(l *leader) { l.world.RunFor(timing.MaxParkTime + handoffCheckInterval) }, wire.StatusRetry},
		"deposed":  {func(l *leader) { l.server.SetLeadership(replication.Leadership{Term: 2}) }, wire.StatusNotLeader},
		"shutdown": {func(l *leader) { l.server.Close() }, wire.StatusNotLeader},
		"cancelled": {func(l *leader) {
			l.applyOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Abort{Abort: pb.NewRoute(movingRoute)}})
		}, wire.StatusRedirect},
	} {
		l := newLeader(t, 2)
		l.applyRoutes(movingRoute)
		c := l.connect("client", transport.RoleWrite)
		c.send(2, newPut("a", "1"))
		test.event(l)
		l.world.RunFor(settleTime)
		require.Equal(t, test.expected, c.results[1].Status, name)
		require.Zero(t, l.server.GetStats().ParkedBytes, name)
	}
}

func TestHeldOperationsAreBounded(t *testing.T) {
	const queueBytes = 4096
	l := newLeader(t, 2, func(config *Config) { config.QueueBytes = queueBytes })
	l.applyRoutes(movingRoute)
	c := l.connect("client", transport.RoleWrite)
	c.send(2, slices.Repeat([]wire.Operation{newGet("a")}, 1000)...)
	require.Equal(t, []wire.Status{0, wire.StatusOverloaded}, slices.Compact(c.getStatuses(1)))
	require.LessOrEqual(t, l.server.GetStats().ParkedBytes, queueBytes)
}

func TestCloseRefusesQueuedWrites(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	c.send(1, newPut("a", "1"))
	l.server.Close()
	c.send(1, newPut("a", "2"))
	require.Equal(t, []wire.Status{wire.StatusNotLeader, wire.StatusNotLeader}, c.getStatuses(1))
}

func TestCutRedirectsOperationsThatWaitForAFetch(t *testing.T) {
	_, target := startImport(t)
	c := target.connect("client", transport.RoleWrite)
	sequence := c.send(2, newGet("a"))
	target.serve()
	target.applyRoutes(
		keyspace.Route{Span: keyspace.Span{End: []byte("m")}, ID: 3, Generation: 3, Group: 2},
		keyspace.Route{Span: keyspace.Span{Start: []byte("m")}, ID: 4, Generation: 3, Group: 2})
	target.serve()
	require.Equal(t, wire.StatusRedirect, c.results[sequence].Status)
}

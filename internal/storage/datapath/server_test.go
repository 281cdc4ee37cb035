package datapath

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/sendlimit"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
)

func TestRequestsShareOneEntry(t *testing.T) {
	l := newOwner(t)
	first := l.connect("first", transport.RoleWrite)
	second := l.connect("second", transport.RoleWrite)
	first.send(1, newPut("a", "1"), newPut("b", "2"))
	second.send(1, newPut("c", "3"))
	require.Empty(t, first.results, "a write is answered only once it is applied")

	indexBefore := l.index
	l.serve()
	require.Equal(t, indexBefore+1, l.index)
	require.Equal(t, []wire.Status{wire.StatusOK, wire.StatusOK}, first.getStatuses(1))
	require.Equal(t, "3", string(first.run(newGet("c")).Value))
	require.Equal(t, [2]admission.Cost{}, roundCosts(l.server.GetStats().InFlight))
}

func roundCosts(costs [2]admission.Cost) [2]admission.Cost {
	return [2]admission.Cost{float64(int(costs[0] * 1000)), float64(int(costs[1] * 1000))}
}

func TestReadJoinsOnlyALaterRound(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleRead)
	for range maxPendingRounds + 2 {
		c.send(1, newGet("a"))
	}
	require.Empty(t, c.results)

	l.finishRounds(nil)
	l.world.RunFor(settleTime)
	require.Len(t, c.results, maxPendingRounds)
	require.Len(t, l.barriers, 1, "the waiting reads share a round")

	l.finishRounds(replication.ErrNotLeader)
	l.world.RunFor(settleTime)
	require.Equal(t, []wire.Status{wire.StatusNotLeader, wire.StatusNotLeader}, c.getStatuses(maxPendingRounds+1))
}

func TestReadSharesOnlyAnEntryThatIsProposedLater(t *testing.T) {
	l := newOwner(t, func(config *Config) { config.ReadsShareWrites = true })
	c := l.connect("client", transport.RoleWrite)
	c.send(1, newPut("a", "1"), newGet("b"))
	proposal, found := l.server.TakeProposal()
	require.True(t, found)
	require.Empty(t, l.barriers)
	c.send(1, newGet("c"))
	require.Len(t, l.barriers, 1)
	l.world.RunFor(settleTime)
	require.Empty(t, c.results)

	l.apply(proposal)
	l.world.RunFor(settleTime)
	require.Len(t, c.results, 2, "the later read waits for its own round")
	l.serve()
	require.Equal(t, []wire.Status{wire.StatusOK, wire.StatusOK, wire.StatusOK}, c.getStatuses(1))
}

func TestReadFallsBackToARoundIfItsEntryFailsOrWaits(t *testing.T) {
	for name, disturb := range map[string]func(*leader){
		"dropped": func(l *leader) {
			proposal, _ := l.server.TakeProposal()
			proposal.Tag.Fail(replication.ErrDropped)
		},
		"late": func(l *leader) {
			l.world.RunFor(2 * maxSharedEntryAge)
			l.server.TakeProposal()
		},
	} {
		l := newOwner(t, func(config *Config) { config.ReadsShareWrites = true })
		c := l.connect("client", transport.RoleWrite)
		c.send(1, newPut("a", "1"), newGet("b"))
		disturb(l)
		l.world.RunFor(settleTime)
		require.NotContains(t, c.results, uint64(2), name)
		l.finishRounds(nil)
		l.world.RunFor(settleTime)
		require.Equal(t, wire.StatusOK, c.results[2].Status, name)
	}
}

func TestChainRunsInOrderThroughTheLog(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	c.send(1, newGet("a"), chain(newPut("a", "1")), chain(newGet("a")))
	require.Empty(t, l.barriers)
	l.serve()
	require.False(t, c.results[1].Found)
	require.Equal(t, "1", string(c.results[3].Value))
}

func TestInvalidRequestClosesConnection(t *testing.T) {
	scan := wire.Operation{Opcode: wire.OpScan, Key: []byte("a"), Options: wire.Options{Limit: 1}}
	for name, operations := range map[string][]wire.Operation{
		"chain without a head": {chain(newGet("a"))},
		"chain of two keys":    {newPut("a", "1"), chain(newPut("b", "1"))},
		"chain with a scan":    {newPut("a", "1"), chain(scan)},
		"oversized chain": append([]wire.Operation{newPut("a", "1")},
			slices.Repeat([]wire.Operation{chain(newGet("a"))}, wire.MaxChainLength)...),
		"oversized key": {newGet(strings.Repeat("k", wire.MaxKeySize+1))},
	} {
		l := newOwner(t)
		c := l.connect("client", transport.RoleWrite)
		c.send(1, operations...)
		l.serve()
		require.True(t, c.isClosed, name)
		require.False(t, l.connect("reader", transport.RoleRead).run(newGet("a")).Found, name)
	}
}

func TestReadRoleCannotWrite(t *testing.T) {
	var log strings.Builder
	l := newOwner(t, func(config *Config) { config.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
	c := l.connect("client", transport.RoleRead)
	c.send(1, newPut("a", "1"), newGet("b"), newGet("c"), chain(newPut("c", "1")))
	l.serve()
	denied := wire.StatusPermissionDenied
	require.Equal(t, []wire.Status{denied, wire.StatusOK, denied, denied}, c.getStatuses(1))
	require.Contains(t, log.String(), `"refused an operation" user=read role=read caller=`)
}

func TestReadRoleCannotAppendAChainToTheLog(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleRead)
	c.send(1, newGet("a"), chain(newGet("a")))
	l.serve()
	require.Equal(t, []wire.Status{wire.StatusPermissionDenied, wire.StatusPermissionDenied}, c.getStatuses(1))
	require.Zero(t, l.store.GetStats().SessionCount)
}

func TestFollowerNamesTheLeader(t *testing.T) {
	l := newOwner(t)
	l.server.SetLeadership(replication.Leadership{Term: 2, LeaderID: 2, LeaderAddress: "other:1"})
	c := l.connect("client", transport.RoleWrite)
	c.send(1, newPut("a", "1"), newGet("a"))
	require.Equal(t, []wire.Status{wire.StatusNotLeader, wire.StatusNotLeader}, c.getStatuses(1))
	require.Equal(t, "other:1", string(c.lastResponse.Leader))
}

func TestRefusalIsSentOnlyIfTheEntryNeverApplies(t *testing.T) {
	for _, test := range []struct {
		err      error
		expected wire.Status
	}{
		{errors.Join(replication.ErrDropped, replication.ErrNotLeader), wire.StatusNotLeader},
		{errors.Join(replication.ErrDropped, replication.ErrOverloaded), wire.StatusOverloaded},
		{errors.Join(replication.ErrDropped, replication.ErrLogUnwritable), wire.StatusDiskFull},
		{replication.ErrUnknownOutcome, 0},
	} {
		l := newOwner(t)
		c := l.connect("client", transport.RoleWrite)
		c.send(1, newPut("a", "1"))
		proposal, _ := l.server.TakeProposal()
		l.server.SetLeadership(replication.Leadership{Term: 2})
		l.world.RunFor(settleTime)
		require.Empty(t, c.results, "the loss of leadership alone proves nothing")

		proposal.Tag.Fail(test.err)
		l.world.RunFor(settleTime)
		require.Equal(t, []wire.Status{test.expected}, c.getStatuses(1))
		require.Equal(t, test.expected == 0, c.isClosed)
		require.Zero(t, l.server.GetStats().InFlight)
	}
}

func TestExpiredWorkIsDropped(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	c.send(1, newPut("a", "1"), newGet("a"))
	l.world.RunFor(c.timeout)
	l.serve()
	require.Equal(t, []wire.Status{wire.StatusRetry, wire.StatusRetry}, c.getStatuses(1))
	require.False(t, c.run(newGet("a")).Found)
}

func TestReadOfDueKeyAdvancesLogTime(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	put := newPut("a", "1")
	put.Expiry = 500
	expiresAt := c.run(put).ExpiresAt
	require.True(t, c.run(newGet("a")).Found)

	l.world.RunFor(time.Second)
	require.Less(t, l.store.LogTime(), expiresAt)
	result := c.run(newGet("a"))
	require.Equal(t, wire.Result{Sequence: 3, Status: wire.StatusOK}, result)
	require.GreaterOrEqual(t, l.store.LogTime(), expiresAt)
	require.Zero(t, l.server.GetStats().ParkedBytes)
}

func TestFullDiskRefusesWritesUntilSpaceReturns(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	l.status.LogError = errors.New("no space left on device")
	require.Equal(t, wire.StatusDiskFull, c.run(newPut("a", "1")).Status)
	require.Equal(t, wire.StatusOK, c.run(newGet("a")).Status)
	l.status.LogError = nil
	require.Equal(t, wire.StatusOK, c.run(newPut("a", "1")).Status)
}

// criticalDiskStore is a store whose disk is low, and whose reclaimer is behind while delaysDeletes is set.
type criticalDiskStore struct {
	Store
	delaysDeletes bool
}

func (*criticalDiskStore) IsDiskFull() bool      { return true }
func (s *criticalDiskStore) DelaysDeletes() bool { return s.delaysDeletes }

func TestDeletesAreShedWhileTheStoreDelaysThem(t *testing.T) {
	critical := &criticalDiskStore{delaysDeletes: true}
	l := newOwner(t, func(config *Config) {
		critical.Store = config.Store
		config.Store = critical
	})
	c := l.connect("client", transport.RoleWrite)
	deletion := newGet("a")
	deletion.Opcode = wire.OpDelete
	require.Equal(t, wire.StatusOverloaded, c.run(deletion).Status)
	require.Equal(t, wire.StatusOK, c.run(newGet("a")).Status)
	critical.delaysDeletes = false
	require.Equal(t, wire.StatusOK, c.run(deletion).Status)
}

func TestLowDiskAcceptsAChainOfGetsAndDeletes(t *testing.T) {
	critical := &criticalDiskStore{delaysDeletes: true}
	l := newOwner(t, func(config *Config) {
		critical.Store = config.Store
		config.Store = critical
	})
	c := l.connect("client", transport.RoleWrite)
	runChain := func(operations ...wire.Operation) wire.Status {
		sequence := c.send(1, operations...)
		l.serve()
		return c.getStatuses(sequence)[0]
	}
	deletion := newGet("a")
	deletion.Opcode = wire.OpDelete
	require.Equal(t, wire.StatusOverloaded, runChain(newGet("a"), chain(deletion)))
	critical.delaysDeletes = false
	require.Equal(t, wire.StatusOK, runChain(newGet("a"), chain(deletion)))
	require.Equal(t, wire.StatusOK, runChain(deletion, chain(deletion), chain(newGet("a"))))
	require.Equal(t, wire.StatusDiskFull, runChain(deletion, chain(newPut("a", "1")), chain(deletion)))
	require.Equal(t, wire.StatusDiskFull, runChain(newGet("a"), chain(newPut("a", "1")))) // The client divides it.
}

func TestOverloadShedsOnlyTheHotRoute(t *testing.T) {
	l := newOwner(t, func(config *Config) { config.CapacityLimit = 5000 })
	l.applyRoutes(
		keyspace.Route{Span: keyspace.Span{End: []byte("m")}, ID: 2, Generation: 2, Group: 1},
		keyspace.Route{Span: keyspace.Span{Start: []byte("m")}, ID: 3, Generation: 2, Group: 1})
	hot := l.connect("hot", transport.RoleWrite)
	neighbor := l.connect("neighbor", transport.RoleWrite)
	value := strings.Repeat("v", 150)
	var steadySequence uint64
	for step := range 200 { // One second at five times the capacity.
		hot.queue(2, slices.Repeat([]wire.Operation{newPut("a", value)}, 125)...)
		if sequence := neighbor.send(2, slices.Repeat([]wire.Operation{newPut("z", value)}, 5)...); step == 20 {
			steadySequence = sequence
		}
		l.applyEntries()
	}
	l.serve()
	require.Equal(t, []wire.Status{wire.StatusOK}, slices.Compact(neighbor.getStatuses(steadySequence)))
	stats := l.server.GetStats()
	require.InDelta(t, 5000, stats.Admitted[admission.Writes], 500)
	require.EqualValues(t, 200*130, stats.Admitted[admission.Writes]+stats.Refused[wire.StatusOverloaded])
	require.Len(t, hot.results, 200*125)
}

func TestStalledLogBoundsMemory(t *testing.T) {
	const queueBytes = 4 << 20
	l := newOwner(t, func(config *Config) { config.QueueBytes = queueBytes })
	c := l.connect("client", transport.RoleWrite)
	swap := newPut("a", "1")
	swap.Condition = wire.ConditionValue
	swap.ExpectedValue = make([]byte, 256<<10)
	for range 64 {
		c.send(1, swap)
	}
	require.LessOrEqual(t, int(l.server.GetStats().Admitted[admission.Writes])*len(swap.ExpectedValue),
		queueBytes+len(swap.ExpectedValue))
	require.Equal(t, wire.StatusOverloaded, c.results[64].Status)
	require.Equal(t, l.server.admission.GetRetryDelay(), c.lastResponse.RetryAfter)
}

func TestSlowClientsHaveBoundedOutput(t *testing.T) {
	l := newOwner(t)
	require.Equal(t, wire.StatusOK,
		l.connect("writer", transport.RoleWrite).run(newPut("a", strings.Repeat("v", wire.MaxValueSize))).Status)
	var clients []*client
	for index := range 30 {
		c := l.connect(fmt.Sprint("slow", index), transport.RoleRead)
		c.queue(1, slices.Repeat([]wire.Operation{newGet("a")}, 100)...)
		c.process.Pause()
		clients = append(clients, c)
		l.world.RunFor(time.Millisecond)
		l.finishRounds(nil)
		require.LessOrEqual(t, l.server.output.TotalSize(), l.server.config.QueueBytes+2*wire.MaxValueSize)
	}
	l.serve()
	l.world.RunFor(timing.MaxParkTime)
	l.serve()
	require.Equal(t, wire.StatusOK, l.connect("prompt", transport.RoleRead).run(newGet("a")).Status)
	for _, c := range clients {
		c.process.Resume()
	}
	l.world.RunFor(2 * sendlimit.CheckInterval)

	require.True(t, slices.ContainsFunc(clients, func(c *client) bool { return c.isClosed }))
	survivors := slices.DeleteFunc(clients, func(c *client) bool { return c.isClosed })
	require.NotEmpty(t, survivors)
	for _, c := range survivors {
		require.Equal(t, wire.StatusRetry, c.results[2].Status)
		require.Equal(t, wire.StatusOK, c.run(newGet("a")).Status, "the connection resumes")
	}
}

func TestLargeReadsWaitForTheSocket(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleWrite)
	c.run(newPut("a", strings.Repeat("v", wire.MaxValueSize)))
	c.queue(1, slices.Repeat([]wire.Operation{newGet("a")}, 10)...)
	c.process.Pause()
	l.serve()
	require.Equal(t, 1, l.server.output.TotalSize()/wire.MaxValueSize)
	c.process.Resume()
	l.serve()
	require.Equal(t, []wire.Status{wire.StatusOK}, slices.Compact(c.getStatuses(1)))
}

func TestEachRequestOfAFrameIsCheckedForItsGroup(t *testing.T) {
	l := newOwner(t)
	conn := &capturingConn{}
	var frame []byte
	for index, group := range []keyspace.GroupID{1, 2, 1} {
		put := newPut("key", "value")
		put.Sequence = uint64(index + 1)
		put.Generation = 1
		request := wire.Request{
			Group: group, Session: wire.SessionID{StartTime: l.Now(), Random: put.Sequence}, Channel: 7,
			SendTime: time.Hour, Watermark: 1, Timeout: time.Second, Operations: put.Append(nil),
		}
		frame = request.Append(frame)
	}
	require.NoError(t, l.server.HandleFrame(conn, transport.KindData, frame))
	l.serve()
	expected := map[uint64]wire.Status{1: wire.StatusOK, 2: wire.StatusWrongGroup, 3: wire.StatusOK}
	require.Equal(t, expected, conn.decodeStatuses(t))

	var refusal wire.Response
	_, err := refusal.Decode(conn.frames[0])
	require.NoError(t, err)
	require.Equal(t, keyspace.GroupID(2), refusal.Group)
	require.Equal(t, uint32(7), refusal.Channel)
	require.Equal(t, time.Hour, refusal.SendTime)
}

func FuzzRequest(f *testing.F) {
	put := newPut("a", "1")
	get := chain(newGet("a"))
	f.Add((&wire.Request{Group: 1, Timeout: time.Second, Operations: get.Append(put.Append(nil))}).Append(nil))
	f.Fuzz(func(t *testing.T, frame []byte) {
		l := newOwner(t)
		process := l.world.NewProcess("fuzzer", transport.RoleWrite)
		process.Dial(serverAddress, &transport.Mux{}).Send(transport.KindData, frame)
		l.serve()
		require.Equal(t, wire.StatusOK, l.connect("client", transport.RoleWrite).run(newPut("a", "2")).Status)
	})
}

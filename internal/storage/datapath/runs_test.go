package datapath

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// capturingConn is a writer's connection that keeps the frames sent on it.
type capturingConn struct {
	transport.Conn
	frames       [][]byte
	flushBacklog int
}

func (*capturingConn) PeerRole() transport.Role { return transport.RoleWrite }
func (*capturingConn) QueuedBytes() int         { return 0 }
func (c *capturingConn) GetFlushBacklog() int   { return c.flushBacklog }

func (c *capturingConn) Send(_ transport.Kind, frame []byte) bool {
	c.frames = append(c.frames, append([]byte(nil), frame...))
	return true
}

func (c *capturingConn) decodeStatuses(t *testing.T) map[uint64]wire.Status {
	statuses := map[uint64]wire.Status{}
	for _, frame := range c.frames {
		var response wire.Response
		_, err := response.Decode(frame)
		require.NoError(t, err)
		for rest := response.Results; len(rest) > 0; {
			var result wire.Result
			size, err := result.Decode(rest)
			require.NoError(t, err)
			statuses[result.Sequence], rest = result.Status, rest[size:]
		}
	}
	return statuses
}

// encodeMixedOperations returns long sequences of gets and of puts, with some stale, counted and chained ones.
func encodeMixedOperations(count int) (encoded []byte) {
	random, isPut := rand.New(rand.NewPCG(1, 2)), false
	var previous wire.Operation
	for index := range count {
		operation := newGet(fmt.Sprint("key", random.IntN(100)))
		if isPut = isPut != (random.IntN(20) == 0); isPut {
			operation = newPut(string(operation.Key), strings.Repeat("v", random.IntN(200)))
		}
		operation.Sequence, operation.Generation = uint64(index+1), 1
		switch index % 300 {
		case 99:
			operation.Generation = 0
		case 199:
			operation.Flags = wire.FlagCounted
		case 299:
			operation.Flags, operation.Key = wire.FlagChained, previous.Key
		}
		encoded, previous = operation.Append(encoded), operation
	}
	return encoded
}

func TestRunsHaveTheEffectOfTheirUnits(t *testing.T) {
	const operationCount = 30_000
	operations := encodeMixedOperations(operationCount)
	dispatch := func(usesRuns bool) (map[uint64]wire.Status, [2]uint64) {
		l, conn := newOwner(t), &capturingConn{}
		var runs *runList
		if usesRuns {
			runs = newRunList(operations, l.store.Ownership())
			require.Greater(t, len(runs.runs), 1000)
		}
		from := origin{group: 1, conn: conn, session: wire.SessionID{Birth: l.Now(), Random: 1}, watermark: 1, deadline: time.Minute}
		require.NoError(t, l.server.intake.dispatch(&from, operations, nil, runs, l.process.Monotonic(), firstArrival))
		l.serve()
		stats := l.server.GetStats()
		require.Positive(t, stats.Refused[wire.StatusOverloaded])
		require.Positive(t, stats.Refused[wire.StatusRedirect])
		return conn.decodeStatuses(t), stats.Admitted
	}
	expectedStatuses, expectedCounts := dispatch(false)
	statuses, counts := dispatch(true)
	require.Len(t, statuses, operationCount)
	require.Equal(t, expectedStatuses, statuses)
	require.Equal(t, expectedCounts, counts)
}

func TestRunsOfAnEarlierOwnershipStateAreIgnored(t *testing.T) {
	l, conn := newOwner(t), &capturingConn{}
	operations := (&wire.Operation{Opcode: wire.OpGet, Sequence: 1, Generation: 1, Key: []byte("a")}).Append(nil)
	runs := newRunList(operations, l.store.Ownership())
	require.Len(t, runs.runs, 1)
	l.applyRoutes(keyspace.Route{ID: 1, Generation: 2, Group: 1})
	require.NoError(t, l.server.intake.dispatch(&origin{group: 1, conn: conn}, operations, nil, runs, 0, firstArrival))
	require.Equal(t, map[uint64]wire.Status{1: wire.StatusRedirect}, conn.decodeStatuses(t))
}

func TestFullReadTaskStartsARoundAtOnce(t *testing.T) {
	l := newOwner(t)
	c := l.connect("client", transport.RoleRead)
	for range maxPendingRounds + 1 {
		c.send(1, newGet("a"))
	}
	require.Len(t, l.barriers, maxPendingRounds)
	gets := make([]wire.Operation, 4*maxTaskCost)
	for index := range gets {
		gets[index] = newGet("a")
	}
	c.send(1, gets...)
	require.Len(t, l.barriers, maxPendingRounds+1)
	require.Empty(t, c.results)
	l.serve()
	require.Len(t, c.results, len(gets)+maxPendingRounds+1)
}

// notificationCounter counts the calls of NotifyProposal.
type notificationCounter struct {
	*leader
	count int
}

func (n *notificationCounter) NotifyProposal() { n.count++ }

func TestEntryLingersBehindUnsentResponses(t *testing.T) {
	const flushBacklog = minLingerBacklog + 100
	for name, endLinger := range map[string]func(l *leader, conn *capturingConn, sendPut func()){
		"enough requests": func(_ *leader, _ *capturingConn, sendPut func()) {
			for range 100 {
				sendPut()
			}
		},
		"responses sent": func(l *leader, conn *capturingConn, _ func()) {
			conn.flushBacklog = 0
			l.world.RunFor(flushBacklog * lingerPerResponse)
		},
		"timeout": func(l *leader, _ *capturingConn, _ func()) { l.world.RunFor(maxEntryLinger) },
	} {
		l, conn, sequence := newOwner(t), &capturingConn{flushBacklog: flushBacklog}, uint64(0)
		notifications := &notificationCounter{leader: l}
		l.server.Start(notifications)
		sendPut := func() {
			sequence++
			request := wire.Request{Group: 1, Session: wire.SessionID{Birth: l.Now(), Random: 1}, Watermark: 1, Timeout: time.Second}
			put := wire.Operation{Opcode: wire.OpPut, Sequence: sequence, Generation: 1, Key: []byte("a")}
			request.Operations = put.Append(nil)
			require.NoError(t, l.server.HandleFrame(conn, transport.KindData, request.Append(nil)))
		}
		sendPut()
		_, found := l.server.TakeProposal()
		require.False(t, found, name)
		require.Zero(t, notifications.count, name)

		endLinger(l, conn, sendPut)
		require.Positive(t, notifications.count, name)
		l.applyEntries()
		require.Len(t, conn.decodeStatuses(t), int(sequence), name)
	}
}

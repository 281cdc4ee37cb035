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
	frames [][]byte
}

func (*capturingConn) PeerRole() transport.Role { return transport.RoleWrite }
func (*capturingConn) Peer() transport.Peer {
	return transport.Peer{Hello: transport.Hello{Role: transport.RoleWrite}}
}

func (*capturingConn) QueuedBytes() int { return 0 }

func (c *capturingConn) Send(_ transport.Kind, frame []byte) bool {
	c.frames = append(c.frames, append([]byte(nil), frame...))
	return true
}

func (c *capturingConn) decodeStatuses(t *testing.T) map[uint64]wire.Status {
	statuses := map[uint64]wire.Status{}
	for _, frame := range c.frames {
		for _, response := range decodeResponses(t, frame) {
			for _, result := range decodeResults(t, response.Results) {
				statuses[result.Sequence] = result.Status
			}
		}
	}
	return statuses
}

// encodeMixedOperations returns long sequences of gets and of puts, with some stale, counted and chained ones.
func encodeMixedOperations(count int) (encoded []byte) {
	random := rand.New(rand.NewPCG(1, 2))
	isPut := false
	var previous wire.Operation
	for index := range count {
		operation := newGet(fmt.Sprint("key", random.IntN(100)))
		isPut = isPut != (random.IntN(20) == 0)
		if isPut {
			operation = newPut(string(operation.Key), strings.Repeat("v", random.IntN(200)))
		}
		operation.Sequence = uint64(index + 1)
		operation.Generation = 1
		switch index % 300 {
		case 99:
			operation.Generation = 0
		case 199:
			operation.Flags = wire.FlagCounted
		case 299:
			operation.Flags = wire.FlagChained
			operation.Key = previous.Key
		}
		encoded = operation.Append(encoded)
		previous = operation
	}
	return encoded
}

func (l *leader) decodeFrame(conn transport.Conn, request *wire.Request) *decodedFrame {
	frame := &decodedFrame{}
	_, err := frame.decode(conn, request.Append(nil), l.store.Ownership(), l.process.Monotonic())
	require.NoError(l.t, err)
	return frame
}

func (l *leader) dispatchFrame(frame *decodedFrame) {
	l.server.mutex.Lock()
	defer l.server.unlockAndSend()
	require.NoError(l.t, l.server.dispatcher.dispatchFrame(frame, l.process.Monotonic()))
}

func TestSessionsOfAFrameShareAnEntryARoundAndTheirResponseFrames(t *testing.T) {
	const sessionCount = 100
	l := newOwner(t)
	conn := &capturingConn{}
	var frame []byte
	for index := range uint64(sessionCount) {
		frame = l.newRequest(index, 2*index+1, newPut("a", "1"), newGet("b")).Append(frame)
	}
	require.NoError(t, l.server.HandleFrame(conn, transport.KindData, frame))
	require.Len(t, l.barriers, 1)
	indexBefore := l.index
	l.serve()
	require.Equal(t, indexBefore+1, l.index)
	require.Len(t, conn.decodeStatuses(t), 2*sessionCount)
	require.Len(t, conn.frames, 2, "one frame for the entry, and one for the round")
}

func TestFrameWithMoreThanTheMostRequestsIsAnsweredWhole(t *testing.T) {
	l := newOwner(t)
	conn := &capturingConn{}
	var frame []byte
	for index := range uint64(maxRequestCount + 1) {
		frame = l.newRequest(index, index+1, newGet("a")).Append(frame)
	}
	require.NoError(t, l.server.HandleFrame(conn, transport.KindData, frame))
	l.serve()
	require.Len(t, conn.decodeStatuses(t), maxRequestCount+1)
}

func TestResponsesDivideTheirTimeAtTheNodeIntoStages(t *testing.T) {
	l := newOwner(t)
	conn := &capturingConn{}
	require.NoError(t, l.server.HandleFrame(conn, transport.KindData, l.newRequest(1, 1, newPut("a", "1")).Append(nil)))
	l.world.RunFor(time.Millisecond)
	proposal, _ := l.server.TakeProposal()
	l.world.RunFor(2 * time.Millisecond)
	proposal.Tag.(*Entry).MarkCommitted()
	l.world.RunFor(3 * time.Millisecond)
	l.apply(proposal)
	expected := wire.NodeStages{Admission: time.Millisecond, Log: 2 * time.Millisecond, Apply: 3 * time.Millisecond}
	require.Equal(t, expected, decodeResponses(t, conn.frames[0])[0].Stages)

	require.NoError(t, l.server.HandleFrame(conn, transport.KindData, l.newRequest(1, 2, newGet("a")).Append(nil)))
	l.world.RunFor(4 * time.Millisecond)
	l.serve()
	stages := decodeResponses(t, conn.frames[1])[0].Stages
	require.Zero(t, stages.Admission)
	require.Equal(t, 4*time.Millisecond+settleTime, stages.Log)
}

func TestRunsHaveTheEffectOfTheirChains(t *testing.T) {
	const operationCount = 30_000
	operations := encodeMixedOperations(operationCount)
	dispatch := func(usesRuns bool) (map[uint64]wire.Status, [2]uint64) {
		l := newOwner(t)
		conn := &capturingConn{}
		request := l.newRequest(1, 1)
		request.Operations = operations
		frame := l.decodeFrame(conn, request)
		require.Greater(t, len(frame.runs), 1000)
		if !usesRuns {
			frame.requests[0].runs = nil
		}
		l.dispatchFrame(frame)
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
	l := newOwner(t)
	conn := &capturingConn{}
	frame := l.decodeFrame(conn, l.newRequest(1, 1, newGet("a")))
	require.Len(t, frame.runs, 1)
	l.applyRoutes(keyspace.Route{ID: 1, Generation: 2, Group: 1})
	l.dispatchFrame(frame)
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

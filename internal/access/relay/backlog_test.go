package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// stalledConn counts the frames that its peer never reads.
type stalledConn struct {
	transport.Conn
	queuedBytes int
	isClosed    bool
	lastResult  wire.Result
}

func (c *stalledConn) Send(_ transport.Kind, frame []byte) bool {
	if !c.isClosed {
		c.queuedBytes += len(frame)
		_, _ = c.lastResult.Decode(frame) // The test asserts on the result.
	}
	return !c.isClosed
}

func (c *stalledConn) QueuedBytes() int       { return c.queuedBytes }
func (*stalledConn) SetReceiving(bool)        {}
func (*stalledConn) PeerRole() transport.Role { return transport.RoleWrite }
func (c *stalledConn) Close()                 { c.isClosed, c.queuedBytes = true, 0 }

// newLargeResultServer starts a server, and returns a function that runs one operation with a result of 1 MiB.
func newLargeResultServer(t *testing.T, world *simworld.World) func(conn transport.Conn, opcode wire.Opcode) {
	engine, value := manualEngine{submissions: make(chan submission, 1)}, make([]byte, 1<<20)
	server := NewServer(world.NewProcess("gateway", transport.RoleWrite), []dispatch.Submitter{engine})
	return func(conn transport.Conn, opcode wire.Opcode) {
		require.NoError(t, server.HandleFrame(conn, transport.KindRelay, appendRequest(nil, &wire.Operation{Opcode: opcode, Key: []byte("key"), Sequence: 1}, time.Second)))
		(<-engine.submissions).answer(&wire.Result{Status: wire.StatusOK, Found: true, Value: value}, nil)
	}
}

func TestUnsentResultsOfAllConnectionsAreBounded(t *testing.T) {
	world := simworld.NewWorld(1)
	runOperation, conns := newLargeResultServer(t, world), make([]stalledConn, 2000)
	sumBacklogs := func() (size int) {
		for index := range conns {
			size += conns[index].queuedBytes
		}
		return size
	}
	for index := range conns {
		runOperation(&conns[index], wire.OpGet)
	}
	require.InDelta(t, maxBacklogBytes, sumBacklogs(), 2<<20)
	require.ErrorIs(t, decodeFailure(&conns[len(conns)-1].lastResult), dispatch.ErrOverloaded)

	world.RunFor(time.Second)
	require.Less(t, sumBacklogs(), maxBacklogBytes/2+1<<20, "stalled connections are closed")
	var other stalledConn
	runOperation(&other, wire.OpGet)
	require.NoError(t, decodeFailure(&other.lastResult))
}

func TestABacklogFailsReadsAndKeepsTheResultsOfWrites(t *testing.T) {
	runOperation := newLargeResultServer(t, simworld.NewWorld(1))
	var conn stalledConn
	for range 2 * transport.MaxQueuedBytes >> 20 {
		runOperation(&conn, wire.OpGet)
	}
	require.Less(t, conn.queuedBytes, transport.MaxQueuedBytes)
	require.ErrorIs(t, decodeFailure(&conn.lastResult), dispatch.ErrNotApplied)
	runOperation(&conn, wire.OpPut)
	require.Equal(t, wire.StatusOK, conn.lastResult.Status)
}

package gateway

import (
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// Earlier commands in quick succession are the ordinary traffic of a pooled connection, and show no full-duplex client.
func TestPipelineOfABusyConnectionWaitsForAcknowledgement(t *testing.T) {
	isAbortedAfter := func(earlierCommandCount int) bool {
		server, clock := startWithManualClock(t, Config{})
		c, peer := newUnservedConnection(t, server)
		require.NoError(t, peer.socket.(*net.TCPConn).SetReadBuffer(defaultBufferSize))
		require.NoError(t, c.rawSocket.Conn.(*net.TCPConn).SetWriteBuffer(maxWriteSize))
		for range earlierCommandCount {
			runInput(t, c, encodeCommands([]string{"ping"}))
			c.backlog.checkBacklog()
			c.output.Buffer = nil
			clock.advance(time.Millisecond)
		}
		runInput(t, c, encodeCommands([]string{"incr"})) // It lacks its key, so it needs no cluster.
		c.backlog.isShortPipeline = false                // Its replies exceed outputFlushSize.
		clock.advance(time.Second)
		c.abort.server = &Server{config: server.config, platform: steppingClock{clock}}
		output := make([]byte, maxWriteSize)
		for size := c.rawSocket.send(output); size > 0; size = c.rawSocket.send(output) {
			c.abort.outputSize += size
		}
		c.abort.countOutput(1)
		return c.abort.isStarted()
	}
	require.True(t, isAbortedAfter(1))
	var violation error
	if !isAbortedAfter(10) {
		violation = errors.New("more output is written, although the client acknowledges none")
	}
	knownbug.ExpectFailure(t, "busy-connection-resends", "more output is written", violation)
}

// The gateway writes nothing while a large DEL runs, and a read of redis-py 8 times out after redisPyTimeout.
func TestLargeDeleteEndsBeforeTheTimeoutOfRedisPy(t *testing.T) {
	server, clock := startWithManualClock(t, Config{})
	c, _ := newUnservedConnection(t, server)
	runInput(t, c, redisPyHandshake)
	now := clock.Monotonic()
	var violation error
	if request := c.newBulkRequest(c.backlog.getDeadline(now)); request.MaxDeadline-now >= redisPyTimeout {
		violation = fmt.Errorf("the deadline may be extended beyond the client's timeout of %v", redisPyTimeout)
	}
	knownbug.ExpectFailure(t, "large-delete-causes-resend", "may be extended", violation)
}

package gateway

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// newUnservedConnection returns a connection of server that has no goroutine, and its client.
func newUnservedConnection(t *testing.T, server *Server) (*connection, *rawClient) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	peer := dial(t, listener.Addr().String())
	socket, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	slot := server.limiter.Admit(func() {})
	t.Cleanup(slot.Release)
	return newConnection(server, socket, slot, 0), peer
}

// receivePipeline returns a connection that has read pipeline, as far as it fits the input buffer, and has run nothing.
// Its timeout is an hour, and its cluster never answers.
func receivePipeline(t *testing.T, pipeline string, hasBacklog bool) *connection {
	server, _ := startWithoutCluster(t, Config{Timeout: time.Hour})
	c, peer := newUnservedConnection(t, server)
	go func() { _, _ = io.Copy(io.Discard, peer.socket) }()
	c.input.overflow = []byte(pipeline)
	c.backlog.isCaughtUp = !hasBacklog
	require.True(t, c.input.readInput())
	return c
}

// getTotalTimeout returns the time from the last read to the deadline of a command that starts after elapsed.
func getTotalTimeout(c *connection, elapsed time.Duration) time.Duration {
	return c.backlog.getDeadline(c.input.readTime+elapsed) - c.input.readTime
}

// The earlier commands have succeeded after a third of the timeout.
func TestShortPipelineHasOneDeadline(t *testing.T) {
	const pipeline, elapsed = "APPEND a 1\r\nGET z\r\n", time.Hour / 3
	c := receivePipeline(t, pipeline, false)
	require.Equal(t, time.Hour, getTotalTimeout(c, elapsed))

	c.output.WriteBulk(make([]byte, outputFlushSize))
	c.writer.writeOutput()
	require.Equal(t, time.Hour+elapsed, getTotalTimeout(c, elapsed), "after a large reply")
	c = receivePipeline(t, strings.Repeat(pipeline, initialInputSize), false)
	require.Equal(t, time.Hour+elapsed, getTotalTimeout(c, elapsed), "at the start of a bulk load")
	c = receivePipeline(t, pipeline, true)
	require.Equal(t, time.Hour+elapsed, getTotalTimeout(c, elapsed), "at the end of a bulk load")
}

func TestPipelineOfFewLargeCommandsHasOneDeadline(t *testing.T) {
	for _, command := range []string{
		"SET b '" + strings.Repeat("x", initialInputSize) + "'\r\n", encodeCommands(listKeys("MGET", 200)),
	} {
		pipeline := "APPEND a 1\r\n" + strings.Repeat(command, maxFewCommandCount-1)
		c := receivePipeline(t, pipeline, false)
		require.Equal(t, time.Hour, getTotalTimeout(c, time.Hour/4))
		require.Equal(t, pipeline, string(c.input.getRest()))
		c = receivePipeline(t, pipeline+command, false)
		require.Equal(t, time.Hour+time.Hour/4, getTotalTimeout(c, time.Hour/4), "in a bulk load")
	}
}

// Only prepareInput may grow the buffer for it, because that reserves the memory.
func TestIncompleteFirstCommandIsNotReadAhead(t *testing.T) {
	c := receivePipeline(t, encodeCommands([]string{"SET", "a", strings.Repeat("x", 2*largeValueSize)}), false)
	require.Equal(t, initialInputSize, cap(c.input.buffer))
}

func TestPipelineWithALargeFirstCommandHasOneDeadline(t *testing.T) {
	for valueSize, expected := range map[int]time.Duration{
		initialInputSize: time.Hour, pipelineInputSize / 2: time.Hour, pipelineInputSize: time.Hour + time.Hour/4,
	} {
		pipeline := encodeCommands([]string{"SET", "a", strings.Repeat("x", valueSize)}) + "GET z\r\n"
		c := receivePipeline(t, pipeline, false)
		for len(c.input.getRest()) < len(pipeline) {
			c.runCommands()
			c.backlog.checkBacklog()
			require.True(t, c.input.readInput())
		}
		require.Equal(t, expected, getTotalTimeout(c, time.Hour/4), "a value of %d bytes", valueSize)
	}
}

// The input is a pipeline whose client expects all replies within the timeout, or the start of a bulk load.
func TestLongPipelineHasOneDeadline(t *testing.T) {
	c := receivePipeline(t, "APPEND a 1\r\nGET z\r\n"+strings.Repeat("PING\r\n", initialInputSize), false)
	var violation error
	if timeout := getTotalTimeout(c, time.Hour/4); timeout > time.Hour {
		violation = fmt.Errorf("the deadline is %v after the arrival", timeout)
	}
	knownbug.ExpectFailure(t, "redis-large-pipeline-exceeds-timeout", "1h15m0s after the arrival", violation)
}

// The first attempt reports at its deadline that the value exceeds its limit.
func TestRepeatForLargeValueGetsNoNewTimeout(t *testing.T) {
	for _, name := range []string{"get", "get before a write", "transaction"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := receivePipeline(t, "GET k\r\n", true)
			b := newBatch(c)
			b.addOperation(&wire.Operation{Opcode: wire.OpGet, Key: []byte("k")}, replyJob)
			b.indexByToken = []int32{0}
			b.deadline = c.server.platform.Monotonic()
			b.pendingCount.Store(1)
			c.pipeline.queue = append(c.pipeline.queue, b)
			if name == "transaction" {
				b.transaction = &transaction{}
				b.storeOutcome(0, &coordinator.Outcome{Status: wire.StatusValueTooLarge}, nil)
			} else {
				b.storeResult(0, &wire.Result{Status: wire.StatusValueTooLarge}, nil)
			}
			if name == "get before a write" {
				c.pipeline.recordBusyKeys(b)
				c.pipeline.repeatEarly(b.operations[0].keyHash)
			}
			for limit := time.Now().Add(testTimeout); len(c.pipeline.queue) > 0 && time.Now().Before(limit); {
				c.pipeline.waitForProgress(pollInterval)
			}
			require.Contains(t, string(c.output.Buffer), "ERR not applied: timed out")
		})
	}
}

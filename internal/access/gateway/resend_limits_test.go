package gateway

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// Each test has input that two histories share, and shows which of them the gateway serves. The guarantees or the known
// issues state each, and TestResendsAgainstValkey compares their effects.

// No limit may fail a bulk load.
func TestPipelineWithoutAHandshakeHasNoLimit(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: DefaultTimeout})
	c, _ := newUnservedConnection(t, server)
	runInput(t, c, "ping\r\nping\r\n")
	require.EqualValues(t, math.MaxInt64, c.backlog.getMaxDeadline())
}

// The network has paused between two commands of a pipeline, or that has ended. The gateway assumes the second, so the
// rest of a paused pipeline can outlast its client's timeout, where Valkey would have finished it.
func TestEmptySocketRestartsThePipelineLimit(t *testing.T) {
	c := receiveBacklog(t, "go-redis(,go1.26)", maxPipelineLimit/2)
	clientDeadline := c.arrivals.backlogStart + c.library.callTimeout
	c.backlog.checkBacklog()
	require.Equal(t, c.input.readTime+maxPipelineLimit, c.backlog.getMaxDeadline())
	var violation error
	if excess := c.backlog.getMaxDeadline() - clientDeadline; excess > 0 {
		violation = fmt.Errorf("the pipeline may run until %v after its client's timeout", excess)
	}
	knownbug.ExpectFailure(t, "backlog-restarts-within-pipeline", "after its client's timeout", violation)
}

// The input is a saturated full-duplex stream, or a pipeline that its client is about to resend.
func TestEndlessInputOfGoRedisExpires(t *testing.T) {
	c := receiveBacklog(t, "go-redis(,go1.26)", 0)
	for range 4 {
		require.Greater(t, c.backlog.getMaxDeadline(), c.input.readTime)
		c.arrivals.backlogStart -= maxPipelineLimit / 4
		c.input.overflow = append(c.input.overflow, strings.Repeat("PING\r\n", cap(c.input.buffer))...)
		c.backlog.checkBacklog()
		c.writer.writeOutput()
		require.True(t, c.input.readInput())
		c.runCommands()
		c.pipeline.finishBatches()
	}
	require.LessOrEqual(t, c.backlog.getMaxDeadline(), c.input.readTime)
}

// Each input begins a pipeline, or continues one whose pause ends just as the gateway releases a reply.
func TestShutdownClosesAtTheSecondPromptInput(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c := newConnection(server, nil, nil, 0)
	c.hasPipelineWrite = true
	for _, isRefusalExpected := range []bool{false, true} {
		c.drain.isPaused = true
		c.drain.releaseTime = server.platform.Monotonic() + time.Hour
		require.Equal(t, isRefusalExpected, c.drain.recordInput())
	}
}

// The client has paused within a pipeline, or has a timeout as short as the gateway's and waits for its last byte.
func TestShutdownPauseFollowsAShortTimeout(t *testing.T) {
	for timeout, expected := range map[time.Duration]time.Duration{
		DefaultTimeout: lineFeedDelay, 10 * time.Millisecond: 5 * time.Millisecond,
	} {
		server, _ := startWithoutCluster(t, Config{Timeout: timeout})
		c := newConnection(server, nil, nil, 0)
		c.library.setName([]byte("redis-py"))
		require.Equal(t, expected, c.drain.getPipelinePause())
	}
}

// The client has paused within a pipeline, or waits for its last byte and has a timeout that the gateway does not know.
func TestShutdownPauseOfEachLibrary(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: DefaultTimeout})
	for handshake, expected := range map[string]struct{ afterShort, afterLong time.Duration }{
		oldGoRedisHandshake:              {750 * time.Millisecond, 750 * time.Millisecond},
		goRedisHandshake:                 {750 * time.Millisecond, 750 * time.Millisecond},
		redisPyHandshake:                 {750 * time.Millisecond, 750 * time.Millisecond},
		encodeCommands([]string{"ping"}): {100 * time.Millisecond, 500 * time.Millisecond},
		"PING\r\n":                       {100 * time.Millisecond, 500 * time.Millisecond},
	} {
		c, _ := newUnservedConnection(t, server)
		answerInput(t, c, handshake)
		require.Equal(t, expected.afterShort, c.drain.getPipelinePause(), handshake)
		answerInput(t, c, strings.Repeat("PING\r\n", defaultBufferSize/4))
		require.Equal(t, expected.afterLong, c.drain.getPipelinePause(), handshake)
	}
}

// Input is waiting at the read limit. It is the rest of a pipeline, or a stream that never ends.
func TestShutdownReadsOnlyRedisPyBeyondItsLimit(t *testing.T) {
	for library, isCloseExpected := range map[string]bool{"redis-py": false, "unknown": true} {
		server, _ := startWithoutCluster(t, Config{platform: &tickingPlatform{Platform: platform.New()}})
		c, _ := newUnservedConnection(t, server)
		setClientInfo(c, []byte("lib-name"), []byte(library))
		c.hasPipelineWrite = true
		c.input.overflow = []byte("INCR")
		require.True(t, c.input.readInput())
		server.drainStart.Store(int64(server.platform.Monotonic() - drainReadTimeout))
		server.draining.Store(true)
		c.rawSocket.readTime -= drainReadTimeout
		c.socket = bufferedSocket{c.socket, strings.NewReader(" a\r\n")}
		require.Equal(t, isCloseExpected, c.drain.isDrained(), library)
	}
}

// redis-py still encodes the pipeline that needs the script, or has returned the connection to its pool.
func TestLateShutdownClosesAtAPauseAfterAScriptReply(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{platform: &tickingPlatform{Platform: platform.New()}})
	c, _ := newUnservedConnection(t, server)
	server.draining.Store(true)
	server.drainStart.Add(-int64(maxPipelinePause))
	runInput(t, c, "CLIENT SETINFO LIB-NAME redis-py\r\nSCRIPT EXISTS a\r\n")
	require.False(t, c.drain.isDrained())
	c.rawSocket.readTime -= lineFeedDelay
	require.True(t, c.drain.isDrained())
}

// The client has forgotten its WATCH, or would commit without it after a close.
func TestShutdownWaitsUntilUnwatch(t *testing.T) {
	t.Parallel()
	server, shutDown := startWithoutCluster(t, Config{Timeout: time.Millisecond})
	watching := dial(t, server.Address())
	watching.requireReplies("WATCH seat", notApplied)
	startShutdown(t, server, shutDown)
	server.drainStart.Add(-2 * int64(time.Hour))
	time.Sleep(3 * retentionTime)
	watching.requireReplies("UNWATCH", ok)
	watching.requireClosed()
}

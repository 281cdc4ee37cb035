package gateway

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Each read of redis-py 8 times out after redisPyTimeout, and the gateway writes nothing during a large command.
func TestLargeDeleteEndsBeforeTheTimeoutOfRedisPy(t *testing.T) {
	server, clock := startWithManualClock(t, Config{})
	c, _ := newUnservedConnection(t, server)
	getMaxDuration := func() time.Duration { return c.newBulkRequest(0).MaxDeadline - clock.Monotonic() }
	runInput(t, c, redisPyHandshake)
	require.Equal(t, redisPyTimeout-time.Second, getMaxDuration())

	clock.advance(3 * time.Second)
	require.Equal(t, time.Second, getMaxDuration())
	c.writer.writeOutput()
	require.Equal(t, redisPyTimeout-time.Second, getMaxDuration(), "a reply restarts the client's timeout")

	clock.advance(time.Minute)
	c.backlog.isCaughtUp = false
	runInput(t, c, "PING\r\n")
	require.Equal(t, DefaultTimeout, getMaxDuration(), "the rest of a slow transfer keeps the gateway's timeout")
}

func TestLargeDeleteHasNoLimitWithoutAClientTimeout(t *testing.T) {
	for handshake, timeout := range map[string]time.Duration{
		strings.Replace(redisPyHandshake, "8.0.0", "7.4.0", 1): DefaultTimeout, redisPyHandshake: maxPipelineLimit + 1,
	} {
		server, _ := startWithManualClock(t, Config{Timeout: timeout})
		c, _ := newUnservedConnection(t, server)
		runInput(t, c, handshake)
		require.EqualValues(t, math.MaxInt64, c.newBulkRequest(0).MaxDeadline)
	}
}

// The rest of the pipeline exceeds the buffers of both sockets, and the client has a timeout for its write.
func TestPipelineIsReadDuringALargeDelete(t *testing.T) {
	server, clock := startWithManualClock(t, Config{})
	c := dial(t, server.Address())
	c.requireReplies("CLIENT SETINFO LIB-NAME go-redis", ok)
	c.writeText(encodeCommands(append([]string{"DEL"}, listKeys("k", wire.MaxTransactionKeyCount+1)...)) +
		strings.Repeat("PING\r\n", maxShortPipelineSize))
	require.Eventually(t, func() bool { return server.getExternalBytes() > 0 }, testTimeout, time.Millisecond)
	clock.advance(readAheadAge)
	c.writeText(strings.Repeat("\n", maxReadAhead/2))
	c.closeConnection()
}

// Each of these pipelines is short, and has a command with a timeout of its own, such as PUBSUB. An INCR without its
// key needs no cluster.
func TestWaitOutsideTheBatchesEndsBeforeTheClientsTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		handshake, command string
		timeout, age       time.Duration
		isAbortExpected    bool
	}{
		"go-redis 9.21":         {oldGoRedisHandshake, "INCR", 0, oldGoRedisTimeout - abortMargin, true},
		"go-redis 9.24":         {goRedisHandshake, "INCR", 0, goRedisTimeout - abortMargin, true},
		"earlier":               {goRedisHandshake, "INCR", 0, goRedisTimeout - abortMargin - 1, false},
		"no write":              {goRedisHandshake, "PING", 0, time.Minute, false},
		"the gateway's timeout": {oldGoRedisHandshake, "INCR", 2900 * time.Millisecond, 2800 * time.Millisecond, false},
		"redis-py 8":            {redisPyHandshake, "INCR", 0, redisPyTimeout - abortMargin, true},
		"earlier redis-py 8":    {redisPyHandshake, "INCR", 0, redisPyTimeout - abortMargin - 1, false},
		"another library":       {"CLIENT SETINFO LIB-NAME ioredis\r\n", "INCR", 0, time.Minute, false},
	} {
		server, clock := startWithManualClock(t, Config{Timeout: test.timeout})
		c, peer := newUnservedConnection(t, server)
		runInput(t, c, test.handshake)
		c.backlog.checkBacklog()
		c.output.Buffer = nil
		answerInput(t, c, test.command+"\r\n")
		peer.readReply()
		clock.advance(test.age)
		c.abort.monitorWait(func() {})
		require.Equal(t, test.isAbortExpected, c.abort.isStarted(), name)
		if test.isAbortExpected {
			require.Equal(t, abortLine, peer.readReply(), name)
		}
	}
}

// The wait ends only after its client has the earlier reply and then abortLine.
func TestAbortDoesNotWaitForTheRunningCommand(t *testing.T) {
	server, clock := startWithManualClock(t, Config{})
	c, peer := newUnservedConnection(t, server)
	runInput(t, c, encodeCommands([]string{"incr"}))
	var replies []string
	c.abort.monitorWait(func() {
		for _, duration := range []time.Duration{maxReplyDelay, oldGoRedisTimeout} {
			clock.advance(duration)
			replies = append(replies, peer.readReply())
		}
	})
	require.Contains(t, replies[0], "wrong number of arguments")
	require.Equal(t, abortLine, replies[1])
}

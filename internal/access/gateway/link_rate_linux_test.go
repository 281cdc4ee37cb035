package gateway

import (
	"bytes"
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// receiveLatePipeline returns a connection of go-redis 9.24 with RESP3 that has run a pipeline of several reads, which
// began with commandName 2 s ago. The command lacks its key, so it needs no cluster. The backlog has restarted.
func receiveLatePipeline(t *testing.T, commandName string) (*connection, *rawClient, *manualClock) {
	server, clock := startWithManualClock(t, Config{})
	commands := slices.Concat([][]string{{commandName}}, slices.Repeat([][]string{{"ping"}}, 200))
	c, peer := receiveStart(t, server, "hello 3\r\n"+goRedisHandshake, encodeCommands(commands...))
	c.backlog.checkBacklog()
	clock.advance(2 * time.Second)
	require.True(t, c.input.readInput())
	c.runCommands()
	c.pipeline.finishBatches()
	c.backlog.checkBacklog()
	require.Equal(t, clock.Monotonic(), c.arrivals.backlogStart)
	c.output.Buffer = nil
	return c, peer, clock
}

// The client acknowledges little, and abortLine could not interrupt the value.
func TestLateLargeReplyWaitsForTheRateOfItsLink(t *testing.T) {
	for name, test := range map[string]struct {
		commandName     string
		valueSize       int
		isAbortExpected bool
	}{
		"large reply":            {"incr", wire.MaxValueSize, true},
		"small reply":            {"incr", outputFlushSize, false},
		"pipeline with no write": {"get", wire.MaxValueSize, false},
	} {
		c, peer, clock := receiveLatePipeline(t, test.commandName)
		require.NoError(t, peer.socket.(*net.TCPConn).SetReadBuffer(defaultBufferSize))
		require.NoError(t, c.rawSocket.Conn.(*net.TCPConn).SetWriteBuffer(maxWriteSize))
		c.abort.server = &Server{config: c.server.config, platform: steppingClock{clock}}
		c.output.writeValue(make([]byte, test.valueSize))
		c.abort.countOutput(c.output.getSize())
		require.Equal(t, test.isAbortExpected, c.abort.isStarted(), name)
	}
}

// The link is fast, and the padding precedes an element of an array.
func TestGoRedisSkipsThePaddingBeforeALateLargeReply(t *testing.T) {
	c, peer, _ := receiveLatePipeline(t, "incr")
	value := bytes.Repeat([]byte("v"), wire.MaxValueSize)
	store := redis.NewClient(&redis.Options{
		Dialer:          func(context.Context, string, string) (net.Conn, error) { return peer.socket, nil },
		DisableIdentity: true, ReadTimeout: testTimeout, MaxRetries: -1,
		MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
	})
	t.Cleanup(func() { _ = store.Close() })
	results := make(chan *redis.SliceCmd, 1)
	go func() { results <- store.MGet(t.Context(), "a", "b") }()
	for _, exchange := range [][2]string{{"hello", "%1\r\n+proto\r\n:3\r\n"}, {"mget", "*2\r\n_\r\n"}} {
		request := make([]byte, initialInputSize)
		_, err := c.rawSocket.Conn.Read(request)
		require.NoError(t, err)
		require.Contains(t, string(request), exchange[0])
		c.output.Buffer = []byte(exchange[1])
		c.writer.writeOutput()
	}
	c.output.writeValue(value)
	c.writer.writeOutput()
	require.Positive(t, c.abort.linkRate)
	values, err := (<-results).Result()
	require.NoError(t, err)
	require.Equal(t, []any{nil, string(value)}, values)
}

package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// receiveLatePipeline returns a connection of go-redis 9.24 with RESP3 that has run a pipeline of several reads, which
// began with commandName 2 s ago. The command lacks its key, so it needs no cluster. The backlog has restarted.
func receiveLatePipeline(t *testing.T, commandName string) (*connection, *rawClient, *manualClock) {
	return receiveLatePipelineAfter(t, "hello 3\r\n"+goRedisHandshake, commandName, 2*time.Second)
}

func receiveLatePipelineAfter(
	t *testing.T, handshake, commandName string, age time.Duration,
) (*connection, *rawClient, *manualClock) {
	server, clock := startWithManualClock(t, Config{})
	commands := slices.Concat([][]string{{commandName}}, slices.Repeat([][]string{{"ping"}}, 200))
	c, peer := receiveStart(t, server, handshake, encodeCommands(commands...))
	c.backlog.checkBacklog()
	clock.advance(age)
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

// isLateValueAborted reports whether a late and large reply aborts the call of a client with handshake on a slow link.
func isLateValueAborted(t *testing.T, handshake string) bool {
	c, peer, clock := receiveLatePipelineAfter(t, handshake, "incr", 1500*time.Millisecond)
	require.NoError(t, peer.socket.(*net.TCPConn).SetReadBuffer(defaultBufferSize))
	require.NoError(t, c.rawSocket.Conn.(*net.TCPConn).SetWriteBuffer(maxWriteSize))
	c.abort.server = &Server{config: c.server.config, platform: steppingClock{clock}}
	c.abort.countOutput(wire.MaxValueSize)
	return c.abort.isStarted()
}

func TestLateLargeReplyOfEachGoRedis9WaitsForTheRateOfItsLink(t *testing.T) {
	require.True(t, isLateValueAborted(t, "hello 2\r\n"+goRedisHandshake))
	var violation error
	if !isLateValueAborted(t, "hello 3\r\n") || !isLateValueAborted(t, "hello 2\r\n") {
		violation = errors.New("the reply is written to an unnamed go-redis 9")
	}
	knownbug.ExpectFailure(t, "late-reply-causes-resend", "the reply is written", violation)
}

// redis-cli and ioredis 5 can begin with a lowercase "hello" too, and fail at an attribute.
func TestUnnamedClientGetsNoPadding(t *testing.T) {
	for _, handshake := range []string{"hello 2\r\n", "hello 3\r\n"} {
		c, peer, _ := receiveLatePipelineAfter(t, handshake, "incr", 1500*time.Millisecond)
		go func() { _, _ = io.Copy(io.Discard, peer.socket) }()
		outputSize := c.abort.outputSize
		c.abort.countOutput(wire.MaxValueSize)
		require.Equal(t, outputSize+wire.MaxValueSize, c.abort.outputSize, handshake)
	}
}

// answerWithLateValue runs call on a client of go-redis with protocol. It answers its MGET on a fast link, so that
// padding precedes the second element, which is value.
func answerWithLateValue(t *testing.T, protocol int, value []byte, call func(store *redis.Client)) {
	handshake := fmt.Sprintf("hello %d\r\n%s", protocol, goRedisHandshake)
	c, peer, _ := receiveLatePipelineAfter(t, handshake, "incr", 2*time.Second)
	store := redis.NewClient(&redis.Options{
		Dialer:          func(context.Context, string, string) (net.Conn, error) { return peer.socket, nil },
		DisableIdentity: true, ReadTimeout: testTimeout, MaxRetries: -1, Protocol: protocol,
		MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
	})
	t.Cleanup(func() { _ = store.Close() })
	var caller sync.WaitGroup
	caller.Go(func() { call(store) })
	helloReply := map[int]string{2: "*2\r\n+proto\r\n:2\r\n", 3: "%1\r\n+proto\r\n:3\r\n"}[protocol]
	firstElement := map[int]string{2: "$-1\r\n", 3: "_\r\n"}[protocol]
	for _, exchange := range [][2]string{{"hello", helloReply}, {"mget", "*2\r\n" + firstElement}} {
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
	caller.Wait()
}

func TestGoRedisSkipsThePaddingBeforeALateLargeReply(t *testing.T) {
	value := bytes.Repeat([]byte("v"), wire.MaxValueSize)
	for _, protocol := range []int{2, 3} {
		var result *redis.SliceCmd
		answerWithLateValue(t, protocol, value, func(store *redis.Client) { result = store.MGet(t.Context(), "a", "b") })
		require.NoError(t, result.Err())
		require.Equal(t, []any{nil, string(value)}, result.Val())
	}
}

func TestRawReplyOfGoRedisHasNoPadding(t *testing.T) {
	value := bytes.Repeat([]byte("v"), wire.MaxValueSize)
	result := redis.NewRawCmd(t.Context(), "mget", "a", "b")
	answerWithLateValue(t, 3, value, func(store *redis.Client) { _ = store.Process(t.Context(), result) })
	require.NoError(t, result.Err())
	require.True(t, bytes.Contains(result.Val(), value))
	var violation error
	if bytes.Contains(result.Val(), []byte("+padding")) {
		violation = errors.New("the raw reply contains padding")
	}
	knownbug.ExpectFailure(t, "padding-reaches-raw-replies", "contains padding", violation)
}

package gateway

import (
	"context"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// The gateway's process was stalled, so its read has timed out although the rest of the pipeline is waiting.
func TestWaitingInputIsNoPause(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c, peer := newUnservedConnection(t, server)
	server.draining.Store(true)
	c.writer.isLineFeedWithheld = true
	peer.writeText("\nINCR a\r\n")
	_, err := c.socket.Read(make([]byte, 1))
	require.NoError(t, err)
	c.rawSocket.readTime -= time.Hour
	c.drain.recordInputPause()
	require.False(t, c.drain.isPaused)
	require.True(t, c.writer.isLineFeedWithheld)
}

// go-redis resends a pipeline unless it has the last byte of its replies a second after maxPipelineLimit.
func TestShutdownWithholdsNothingFromALongPipelineOfGoRedis(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	server.draining.Store(true)
	for backlogAge, isLong := range map[time.Duration]bool{-time.Hour: false, maxPipelineLimit - lineFeedDelay: true} {
		c, peer := newUnservedConnection(t, server)
		setClientInfo(c, []byte("lib-name"), []byte("go-redis(,go1.26)"))
		c.pipeline.finishBatches()
		c.input.wasDrained = true
		c.input.readTime = server.platform.Monotonic()
		c.arrivals.backlogStart = c.input.readTime - backlogAge
		c.backlog.streamStart = c.arrivals.backlogStart
		c.backlog.checkBacklog()
		c.writer.writeOutput()
		require.Equal(t, !isLong, c.writer.isLineFeedWithheld)

		// Without a pause, the gateway cannot tell where the next pipeline begins.
		runCommand(c, [][]byte{[]byte("PING")})
		runCommand(c, [][]byte{[]byte("PING")})
		c.pipeline.finishBatches()
		c.writer.writeOutput()
		require.Equal(t, "+OK\r\n", peer.readReply())
		require.Equal(t, isLong, strings.Contains(peer.readReply(), errorShutdown))
	}
}

const slowPipeline = "PING PING PING PING PING PING PING PING"

// receiveSlowPipeline reports whether the last byte is withheld after a pipeline of go-redis whose commands arrive
// separately, one in each interval. The shutdown begins before the command with signalIndex.
func receiveSlowPipeline(t *testing.T, commands string, signalIndex int, interval time.Duration) bool {
	clock := &tickingPlatform{Platform: platform.New()}
	server, _ := startWithoutCluster(t, Config{platform: clock})
	c, _ := newUnservedConnection(t, server)
	setClientInfo(c, []byte("lib-name"), []byte("go-redis(,go1.26)"))
	for index, command := range strings.Fields(commands) {
		server.draining.Store(index >= signalIndex)
		clock.tickCount.Add(int64(interval / tickInterval))
		runInput(t, c, command+"\r\n")
		c.backlog.checkBacklog()
		c.writer.writeOutput()
	}
	return c.writer.isLineFeedWithheld
}

func TestShutdownWithholdsNothingFromASlowPipelineOfGoRedis(t *testing.T) {
	require.False(t, receiveSlowPipeline(t, slowPipeline, 0, maxPipelineLimit/8))
	require.False(t, receiveSlowPipeline(t, "PING PING PING", 0, maxPipelineLimit/2), "pauses while a byte is withheld")
}

func TestLateShutdownWithholdsNothingFromASlowPipelineOfGoRedis(t *testing.T) {
	require.False(t, receiveSlowPipeline(t, slowPipeline, 7, maxPipelineLimit/8))
	require.True(t, receiveSlowPipeline(t, slowPipeline, 7, lineFeedDelay), "each pause ends a pipeline")
}

// The client would resend the pipeline, whose write has applied.
func TestIdleTimeoutSparesAPausedPipelineWithAWrite(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{IdleTimeout: time.Nanosecond})
	c, peer := newUnservedConnection(t, server)
	c.hasPipelineWrite = true
	defer time.AfterFunc(50*time.Millisecond, func() { _, _ = peer.socket.Write([]byte("PING\r\n")) }).Stop()
	require.True(t, c.input.readInput())
}

// The default timeout of go-redis is 3 s before 9.22, and 5 s from then on.
func TestPipelineLimitFollowsTheVersionOfGoRedis(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: DefaultTimeout})
	for version, expected := range map[string]time.Duration{
		"9.7.3": 2 * time.Second, "9.21.0": 2 * time.Second, "9.22.0": 4 * time.Second, "10.0.0": 4 * time.Second,
		"unknown": 4 * time.Second,
	} {
		server.draining.Store(false)
		c, _ := newUnservedConnection(t, server)
		setClientInfo(c, []byte("lib-ver"), []byte(version))
		require.Greater(t, c.backlog.getMaxDeadline(), time.Hour, "another library has no limit")
		setClientInfo(c, []byte("lib-name"), []byte("go-redis(,go1.26)"))
		require.Equal(t, expected, c.backlog.getMaxDeadline()-c.arrivals.backlogStart, version)
		server.draining.Store(true)
		c.drain.recordBacklogEnd(expected - lineFeedDelay)
		require.False(t, c.drain.mustWithholdLineFeed(), version)
	}
}

// promptSocket is the gateway's socket. The command with promptKey seems to follow a second release at once.
type promptSocket struct {
	net.Conn
	connection *connection
	client     *rawClient
}

const promptKey = "prompt"

// Read returns one command.
func (s *promptSocket) Read(buffer []byte) (size int, err error) {
	if s.connection.rawSocket.isNonblocking {
		return 0, net.ErrClosed
	}
	command, err := readReply(s.client.reader)
	if strings.Contains(command, promptKey) {
		d := &s.connection.drain
		d.isPaused = true
		d.promptInputCount = maxPromptInputCount - 1
		d.releaseTime = s.connection.server.platform.Monotonic() + time.Hour
	}
	return copy(buffer, command), err
}

func TestShutdownMakesGoRedisResendNothingThatApplied(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, GatewayTimeout: testTimeout})
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	// Only the first connection goes to the gateway that shuts down.
	incrementKeys := func(keys ...string) error {
		c, peer := newUnservedConnection(t, server)
		c.socket = &promptSocket{c.socket, c, newRawClient(t, c.socket)}
		c.rawSocket.descriptor = nil // Its readiness does not show the input that the promptSocket has buffered.
		server.goroutines.Go(c.serve)
		sockets := make(chan net.Conn, 1)
		sockets <- peer.socket
		close(sockets)
		dialGateway := func(context.Context, string, string) (net.Conn, error) {
			if socket := <-sockets; socket != nil {
				return socket, nil
			}
			return net.Dial("tcp", cluster.RedisAddress)
		}
		store := redis.NewClient(&redis.Options{Dialer: dialGateway, ReadTimeout: testTimeout})
		defer func() { require.NoError(t, store.Close()) }()
		pipeline := store.Pipeline()
		for _, key := range keys {
			pipeline.Incr(t.Context(), key)
		}
		_, err := pipeline.Exec(t.Context())
		return err
	}
	observer := dial(t, cluster.RedisAddress)
	require.NoError(t, incrementKeys(promptKey, "later"))
	observer.requireReplies("GET "+promptKey, `\$1 1`, "GET later", `\$1 1`)

	err := incrementKeys("earlier", promptKey, "later")
	observer.requireReplies("GET earlier", `\$1 1`, "GET "+promptKey, `\$1 1`, "GET later", `\$1 1`)
	require.ErrorContains(t, err, "READONLY not applied")
}

// receiveBacklog returns a connection of library that has run all input of a backlog with backlogAge, and has not
// written its last replies.
func receiveBacklog(t *testing.T, library string, backlogAge time.Duration) *connection {
	server, _ := startWithoutCluster(t, Config{Timeout: DefaultTimeout})
	c, _ := newUnservedConnection(t, server)
	setClientInfo(c, []byte("lib-name"), []byte(library))
	c.input.overflow = []byte("PING\r\n")
	require.True(t, c.input.readInput())
	c.runCommands()
	c.pipeline.finishBatches()
	c.arrivals.backlogStart -= backlogAge
	return c
}

// bufferedSocket is a socket whose input has already arrived.
type bufferedSocket struct {
	net.Conn
	input *strings.Reader
}

func (s bufferedSocket) Read(buffer []byte) (size int, err error) { return s.input.Read(buffer) }

func TestExpiredPipelineOfGoRedisEndsWithItsLastReply(t *testing.T) {
	const goRedis = "go-redis(,go1.26)"
	for name, test := range map[string]struct {
		library                         string
		backlogAge                      time.Duration
		isInputEarly, isRestartExpected bool
	}{
		"rest of an expired pipeline":   {goRedis, maxPipelineLimit, true, false},
		"rest after the first refusals": {goRedis, maxPipelineLimit - DefaultTimeout/16, true, false},
		"next pipeline":                 {goRedis, maxPipelineLimit, false, true},
		"full-duplex stream":            {goRedis, 0, true, true},
		"stream long after its expiry":  {goRedis, 2 * maxPipelineLimit, true, true},
		"another library":               {"ioredis", maxPipelineLimit, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := receiveBacklog(t, test.library, test.backlogAge)
			c.arrivals.backlogStart -= time.Millisecond
			backlogStart := c.arrivals.backlogStart
			socket := bufferedSocket{c.socket, strings.NewReader("PING\r\n")}
			if test.isInputEarly {
				c.socket = socket
			}
			c.backlog.checkBacklog()
			c.writer.writeOutput()
			c.socket = socket
			require.True(t, c.input.readInput())
			require.Equal(t, test.isRestartExpected, c.arrivals.backlogStart > backlogStart)

			c.runCommands()
			c.pipeline.finishBatches()
			c.backlog.checkBacklog()
			c.writer.writeOutput()
			socket.input.Reset("PING\r\n")
			require.True(t, c.input.readInput())
			require.Equal(t, c.input.readTime, c.arrivals.backlogStart, "after the last reply")
		})
	}
}

func TestUnfinishedBatchKeepsAPipelineOfGoRedisExpired(t *testing.T) {
	c := receiveBacklog(t, "go-redis(,go1.26)", maxPipelineLimit)
	deadline := c.backlog.getMaxDeadline()
	c.pipeline.queue = append(c.pipeline.queue, newBatch(c))
	c.pipeline.queue[0].pendingCount.Store(1)
	c.backlog.checkBacklog()
	c.writer.writeOutput()
	c.input.overflow = []byte("PING\r\n")
	require.True(t, c.input.readInput())
	require.Equal(t, deadline, c.backlog.getMaxDeadline())
}

// delayedSocket is a socket whose input arrives only during a blocking read.
type delayedSocket struct{ *rawSocket }

func (s delayedSocket) Read(buffer []byte) (size int, err error) {
	if s.isNonblocking {
		return 0, os.ErrDeadlineExceeded
	}
	return copy(buffer, "PING\r\n"), nil
}

func TestOnlyALargeExpiredPipelineWaitsForItsRest(t *testing.T) {
	for _, backlogAge := range []time.Duration{-time.Hour, maxPipelineLimit} {
		for _, size := range []int{maxBurstSize - 1, maxBurstSize} {
			c := receiveBacklog(t, "go-redis(,go1.26)", backlogAge)
			c.backlog.recordBurst(size)
			c.socket = delayedSocket{&c.rawSocket}
			c.backlog.checkBacklog()
			require.Equal(t, backlogAge < maxPipelineLimit || size < maxBurstSize, c.backlog.isCaughtUp)
		}
	}
}

// The shutdown began long ago, and the input ends within a command.
func TestShutdownReadsAPipelineOfRedisPyToItsEnd(t *testing.T) {
	for library, isCutExpected := range map[string]bool{"redis-py": false, "ioredis": true} {
		server, _ := startWithoutCluster(t, Config{platform: &tickingPlatform{Platform: platform.New()}})
		c, _ := newUnservedConnection(t, server)
		setClientInfo(c, []byte("lib-name"), []byte(library))
		c.hasPipelineWrite = true
		c.input.overflow = []byte("INCR")
		require.True(t, c.input.readInput())
		server.drainStart.Store(int64(-time.Hour))
		server.draining.Store(true)
		require.Equal(t, isCutExpected, c.drain.isDrained(), "the client is sending")
		require.Equal(t, isCutExpected, c.writer.isWriteOverdue(time.Hour, maxSkipDelay), "the client reads only at the end")
		require.True(t, c.writer.isWriteOverdue(shortSilenceTimeout, shortSilenceTimeout))

		c.rawSocket.readTime -= drainReadTimeout
		require.True(t, c.drain.isDrained(), "the client is silent")
		c.socket = bufferedSocket{c.socket, strings.NewReader(" a\r\n")}
		for range 2 {
			require.Equal(t, isCutExpected, c.drain.isDrained(), "the gateway has stalled")
		}
	}
}

// redis-py sends its transaction after this reply, also if it must connect to a gateway that lacks the script.
func TestShutdownWithholdsNoScriptReplyFromRedisPy(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{platform: &tickingPlatform{Platform: platform.New()}})
	c, _ := newUnservedConnection(t, server)
	server.draining.Store(true)
	runInput(t, c, "CLIENT SETINFO LIB-NAME redis-py\r\nSCRIPT EXISTS a\r\n")
	require.False(t, c.drain.mustWithholdLineFeed())
	runInput(t, c, "MULTI\r\nEXEC\r\n")
	require.True(t, c.drain.mustWithholdLineFeed())
	runInput(t, c, "SCRIPT EXISTS a\r\n")
	server.drainStart.Add(-int64(drainReadTimeout))
	require.True(t, c.drain.mustWithholdLineFeed(), "a loop of SCRIPT commands must pause too")
}

// redis-py encodes its pipeline after it has loaded the scripts.
func TestShutdownWaitsForThePipelineAfterAScriptReply(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{platform: &tickingPlatform{Platform: platform.New()}})
	c, _ := newUnservedConnection(t, server)
	server.draining.Store(true)
	runInput(t, c, "CLIENT SETINFO LIB-NAME redis-py\r\nSCRIPT EXISTS a\r\n")
	c.rawSocket.readTime -= 2 * lineFeedDelay
	require.False(t, c.drain.isDrained())
	server.drainStart.Add(-int64(maxPipelinePause))
	require.True(t, c.drain.isDrained())
}

// The connection is not read while a script waits for its group.
func TestShutdownReadsAPipelineAfterALongTimeout(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: time.Minute, platform: &tickingPlatform{Platform: platform.New()}})
	c := newConnection(server, nil, nil, 0)
	c.hasPipelineWrite = true
	c.drain.readLimit = -time.Hour
	server.draining.Store(true)
	server.drainStart.Store(int64(-time.Minute))
	require.False(t, c.drain.isPastReadLimit())
	server.drainStart.Add(-int64(drainReadTimeout - drainRunTimeout))
	require.True(t, c.drain.isPastReadLimit())
}

package gateway

import (
	"math"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

// The commands arrive separately, and no byte is withheld within MULTI.
func TestShutdownWithholdsNothingFromASlowTransactionOfGoRedis(t *testing.T) {
	require.False(t, receiveSlowPipeline(t, "MULTI PING PING PING PING PING PING EXEC", 0, maxPipelineLimit/8))
}

// runInput runs text, which has arrived at once, and does not check the backlog after its last read.
func runInput(t *testing.T, c *connection, text string) {
	for c.input.overflow = []byte(text); ; c.backlog.checkBacklog() {
		require.True(t, c.input.readInput())
		c.runCommands()
		c.pipeline.finishBatches()
		if c.input.isBetweenCommands() {
			return
		}
	}
}

// The last read is small and empties the socket. The next part arrives while its commands run.
func TestFullReceiveBufferKeepsThePipelineLimit(t *testing.T) {
	for name, test := range map[string]struct {
		library           string
		burstAge          time.Duration
		isRestartExpected bool
	}{
		"pipeline":                         {"go-redis", 0, false},
		"full-duplex stream after a burst": {"go-redis", 2 * nextPartTimeout, true},
		"another library":                  {"ioredis", 0, true},
	} {
		server, _ := startWithoutCluster(t, Config{Timeout: time.Hour})
		c, _ := newUnservedConnection(t, server)
		setClientInfo(c, []byte("lib-name"), []byte(test.library))
		runInput(t, c, strings.Repeat("ECHO a\r\n", maxBurstSize/8))
		require.Less(t, len(c.input.buffer), maxBurstSize)
		c.arrivals.backlogStart -= time.Second
		backlogStart := c.arrivals.backlogStart
		c.input.readTime += test.burstAge
		c.socket = bufferedSocket{c.socket, strings.NewReader("PING\r\n")}
		c.backlog.checkBacklog()
		require.True(t, c.input.readInput())
		require.Equal(t, test.isRestartExpected, c.arrivals.backlogStart > backlogStart, name)

		c.runCommands()
		c.pipeline.finishBatches()
		c.backlog.checkBacklog()
		runInput(t, c, "PING\r\n")
		require.Equal(t, c.input.readTime, c.arrivals.backlogStart, "after the end of: "+name)
	}
}

func TestUnnamedGoRedisIsRecognizedByItsHandshake(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: DefaultTimeout})
	for commands, expected := range map[string]time.Duration{
		"hello 3":                                   oldGoRedisPipelineLimit,
		"hello 2,client setname shop,ping,info":     oldGoRedisPipelineLimit,
		"hello 3,client setinfo LIB-NAME ioredis":   0,
		"hello 3,select 0,client setname shop,info": 0,
		"HELLO 3":      0,
		"ping,hello 3": 0,
		"hello 3,client setinfo LIB-NAME go-redis,client setinfo LIB-VER 9.24.0,info": maxPipelineLimit,
	} {
		c, _ := newUnservedConnection(t, server)
		runInput(t, c, strings.ReplaceAll(commands+",", ",", "\r\n"))
		if expected == 0 {
			require.EqualValues(t, math.MaxInt64, c.backlog.getMaxDeadline(), commands)
		} else {
			require.Equal(t, expected, c.backlog.getMaxDeadline()-c.arrivals.backlogStart, commands)
		}
	}
}

func TestExpiredPipelineOfOldGoRedisStartsNoCommand(t *testing.T) {
	const timeout = 2900 * time.Millisecond
	server, _ := startWithoutCluster(t, Config{Timeout: timeout})
	c, _ := newUnservedConnection(t, server)
	runInput(t, c, "client setinfo LIB-NAME go-redis\r\nclient setinfo LIB-VER 9.21.0\r\n")
	startTime := c.arrivals.backlogStart
	require.Equal(t, startTime+timeout, c.backlog.getDeadline(startTime), "a single command keeps its timeout")
	now := startTime + oldGoRedisPipelineLimit + time.Millisecond
	require.Less(t, c.backlog.getDeadline(now), now)
	require.True(t, c.backlog.isAnsweringExpiredPipeline(now))
	require.Equal(t, startTime+timeout, c.backlog.getRepeatDeadline(now, timeout), "a started command keeps its timeout")
}

// deadlineSocket has no input, and records its last read deadline.
type deadlineSocket struct {
	net.Conn
	deadline time.Time
}

func (s *deadlineSocket) Read([]byte) (size int, err error) { return 0, os.ErrDeadlineExceeded }

func (s *deadlineSocket) SetReadDeadline(deadline time.Time) error {
	s.deadline = deadline
	return nil
}

func TestExpiredPipelineDoesNotWaitForASilentClient(t *testing.T) {
	c := receiveBacklog(t, "go-redis", maxPipelineLimit)
	c.backlog.recordBurst(maxBurstSize)
	c.input.readTime -= nextPartTimeout
	socket := &deadlineSocket{Conn: c.socket}
	c.socket = socket
	c.backlog.checkBacklog()
	require.True(t, c.backlog.isCaughtUp)
	require.LessOrEqual(t, time.Until(socket.deadline), time.Duration(0))
}

// manualClock is a platform whose monotonic time only the test advances.
type manualClock struct {
	platform.Platform
	now atomic.Int64
}

func (c *manualClock) Monotonic() time.Duration { return time.Duration(c.now.Load()) }

// Each read is a burst and empties the socket. More input arrives while its commands run.
func TestFullDuplexStreamOfBurstsDoesNotExpire(t *testing.T) {
	burst := strings.Repeat("ECHO "+strings.Repeat("a", 1<<10)+"\r\n", maxBurstSize>>10)
	for name, test := range map[string]struct {
		handshake        string
		parts            []string
		readInterval     time.Duration
		isExpiryExpected bool
	}{
		"go-redis":        {"client setinfo LIB-NAME go-redis", []string{burst}, nextPartTimeout / 2, false},
		"unnamed ioredis": {"hello 3", []string{burst}, nextPartTimeout / 2, false},
		"slow commands":   {"hello 3", []string{burst}, nextPartTimeout, true},
		"split commands":  {"hello 3", []string{burst, burst + "PI", "NG\r\n" + burst}, nextPartTimeout / 4, true},
	} {
		clock := &manualClock{Platform: platform.New()}
		clock.now.Store(int64(time.Hour))
		server, _ := startWithoutCluster(t, Config{Timeout: DefaultTimeout, platform: clock})
		c, _ := newUnservedConnection(t, server)
		runInput(t, c, test.handshake+"\r\n")
		c.input.resize(pipelineInputSize)
		socket := bufferedSocket{c.socket, strings.NewReader("")}
		c.socket = socket
		for index := range int(maxPipelineLimit / test.readInterval) {
			socket.input.Reset(test.parts[index%len(test.parts)])
			clock.now.Add(int64(test.readInterval))
			c.backlog.checkBacklog()
			c.output.Buffer = nil
			require.True(t, c.input.readInput())
			c.runCommands()
			c.pipeline.finishBatches()
		}
		require.Equal(t, test.isExpiryExpected, c.backlog.getMaxDeadline() <= clock.Monotonic(), name)
	}
}

// The connection has been busy for long, and a segment of its current pipeline ends between two commands.
func TestShutdownWaitsForTheRestOfAShortPipelineOfGoRedis(t *testing.T) {
	c := receiveBacklog(t, "go-redis", 0)
	c.backlog.streamStart -= maxPipelineLimit
	c.server.drainStart.Store(int64(c.server.platform.Monotonic()))
	c.server.draining.Store(true)
	c.socket = delayedSocket{&c.rawSocket}
	c.backlog.checkBacklog()
	require.False(t, c.drain.isRefusing)

	c.socket = &deadlineSocket{Conn: c.socket}
	runInput(t, c, "PING\r\n")
	c.backlog.checkBacklog()
	require.True(t, c.drain.isRefusing, "after the end of the pipeline")
}

// The pipeline has begun after the shutdown, and is too recent for errorShutdown.
func TestNewCommandOfGoRedisKeepsItsTimeoutDuringAShutdown(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: DefaultTimeout})
	c, _ := newUnservedConnection(t, server)
	setClientInfo(c, []byte("lib-name"), []byte("go-redis(,go1.26)"))
	now := server.platform.Monotonic()
	server.drainStart.Store(int64(now - drainRunTimeout))
	server.draining.Store(true)
	c.arrivals.restart(now-2*time.Second, now)
	c.writer.isLineFeedWithheld = true
	c.backlog.restartArrivals(now, now)
	require.Equal(t, now+DefaultTimeout, c.backlog.getMaxDeadline())
}

// go-redis reads only after it has written the whole pipeline, so the refusals block the gateway's write.
func TestExpiredPipelineIsSkippedWithoutADelay(t *testing.T) {
	clock := &tickingPlatform{Platform: platform.New()}
	server, _ := startWithoutCluster(t, Config{Timeout: DefaultTimeout, platform: clock})
	server.budget.Add(server.budget.Limit())
	for _, backlogAge := range []time.Duration{0, maxPipelineLimit} {
		c, _ := newUnservedConnection(t, server)
		setClientInfo(c, []byte("lib-name"), []byte("go-redis"))
		c.arrivals.backlogStart -= backlogAge
		c.hasPipelineWrite = true
		c.input.overflow = slices.Clip([]byte("INCR a\r\n"))
		c.writer.stallDone = make(chan struct{}, 1)
		c.socket = &unblockingSocket{Conn: c.socket, writer: &c.writer}
		c.writer.readAhead()
		require.Equal(t, backlogAge > 0, c.input.skippedCount > 0)
	}
}

// unblockingSocket ends the blocked write after two iterations of readAhead.
type unblockingSocket struct {
	net.Conn
	writer    *replyWriter
	callCount int
}

func (s *unblockingSocket) SetReadDeadline(deadline time.Time) error {
	s.callCount++
	s.writer.writeEnded.Store(s.callCount > 2)
	return s.Conn.SetReadDeadline(deadline)
}

package gateway

import (
	"math"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

// The commands arrive separately, and no byte is withheld within MULTI.
func TestShutdownWithholdsNothingFromASlowTransactionOfGoRedis(t *testing.T) {
	require.False(t, receiveSlowPipeline(t, "MULTI PING PING PING PING PING PING EXEC", 0, maxPipelineTime/8))
}

// runInput runs text, which has arrived at once, and does not check the backlog after its last read.
func runInput(t *testing.T, c *connection, text string) {
	for c.input.overflow = []byte(text); ; c.checkBacklog() {
		require.True(t, c.readInput())
		c.runCommands()
		c.finishBatches()
		if c.isBetweenCommands() {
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
		runInput(t, c, strings.Repeat("ECHO a\r\n", goRedisWriteSize/8))
		require.Less(t, len(c.input.buffer), goRedisWriteSize)
		c.arrivals.backlogStart -= time.Second
		backlogStart := c.arrivals.backlogStart
		c.input.readTime += test.burstAge
		c.socket = bufferedSocket{c.socket, strings.NewReader("PING\r\n")}
		c.checkBacklog()
		require.True(t, c.readInput())
		require.Equal(t, test.isRestartExpected, c.arrivals.backlogStart > backlogStart, name)

		c.runCommands()
		c.finishBatches()
		c.checkBacklog()
		runInput(t, c, "PING\r\n")
		require.Equal(t, c.input.readTime, c.arrivals.backlogStart, "after the end of: "+name)
	}
}

func TestUnnamedGoRedisIsRecognizedByItsHandshake(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: DefaultTimeout})
	for commands, expected := range map[string]time.Duration{
		"hello 3":                                   legacyMaxPipelineTime,
		"hello 2,client setname shop,ping,info":     legacyMaxPipelineTime,
		"hello 3,client setinfo LIB-NAME ioredis":   0,
		"hello 3,select 0,client setname shop,info": 0,
		"HELLO 3":      0,
		"ping,hello 3": 0,
		"hello 3,client setinfo LIB-NAME go-redis,client setinfo LIB-VER 9.24.0,info": maxPipelineTime,
	} {
		c, _ := newUnservedConnection(t, server)
		runInput(t, c, strings.ReplaceAll(commands+",", ",", "\r\n"))
		if expected == 0 {
			require.EqualValues(t, math.MaxInt64, c.getMaxDeadline(), commands)
		} else {
			require.Equal(t, expected, c.getMaxDeadline()-c.arrivals.backlogStart, commands)
		}
	}
}

// go-redis before 9.22 resends after 3 s, and the refusal of a long backlog can take a second.
func TestPipelineOfOldGoRedisExpiresBeforeItsResend(t *testing.T) {
	const timeout = 2900 * time.Millisecond
	server, _ := startWithoutCluster(t, Config{Timeout: timeout})
	c, _ := newUnservedConnection(t, server)
	runInput(t, c, "client setinfo LIB-NAME go-redis\r\nclient setinfo LIB-VER 9.21.0\r\n")
	startTime := c.arrivals.backlogStart
	require.Equal(t, startTime+timeout, c.getDeadline(startTime), "a single command keeps its timeout")
	now := startTime + legacyMaxPipelineTime + time.Millisecond
	require.Less(t, c.getDeadline(now), now)
	require.True(t, c.isAnsweringExpiredPipeline(now))
}

// The pipeline has begun after the shutdown, and is too young for errorShutdown.
func TestNewCommandOfGoRedisKeepsItsTimeoutDuringAShutdown(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: DefaultTimeout})
	c, _ := newUnservedConnection(t, server)
	setClientInfo(c, []byte("lib-name"), []byte("go-redis(,go1.26)"))
	now := server.platform.Monotonic()
	server.drainStart.Store(int64(now - drainRunTimeout))
	server.draining.Store(true)
	c.arrivals.restart(now-2*time.Second, now)
	c.output.isLineFeedWithheld = true
	c.restartArrivals(now, now)
	require.Equal(t, now+DefaultTimeout, c.getMaxDeadline())
}

// go-redis reads only after it has written the whole pipeline, so the refusals block the gateway's write.
func TestExpiredPipelineIsSkippedWithoutADelay(t *testing.T) {
	clock := &tickingPlatform{Platform: platform.New()}
	server, _ := startWithoutCluster(t, Config{Timeout: DefaultTimeout, platform: clock})
	server.budget.Add(server.budget.Limit())
	for _, backlogAge := range []time.Duration{0, maxPipelineTime} {
		c, _ := newUnservedConnection(t, server)
		setClientInfo(c, []byte("lib-name"), []byte("go-redis"))
		c.arrivals.backlogStart -= backlogAge
		c.hasPipelineWrite = true
		c.input.overflow = slices.Clip([]byte("INCR a\r\n"))
		c.output.stallDone = make(chan struct{}, 1)
		c.socket = &unblockingSocket{Conn: c.socket, output: &c.output}
		c.readAhead()
		require.Equal(t, backlogAge > 0, c.input.skippedCount > 0)
	}
}

// unblockingSocket ends the blocked write after two iterations of readAhead.
type unblockingSocket struct {
	net.Conn
	output    *output
	callCount int
}

func (s *unblockingSocket) SetReadDeadline(deadline time.Time) error {
	s.callCount++
	s.output.writeEnded.Store(s.callCount > 2)
	return s.Conn.SetReadDeadline(deadline)
}

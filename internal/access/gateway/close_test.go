package gateway

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func waitForCommands(t *testing.T, server *Server, commandCount float64) {
	hasParsed := func() bool { return testutil.ToFloat64(server.metrics.commands) >= commandCount }
	require.Eventually(t, hasParsed, testTimeout, time.Millisecond)
}

// openTransactions returns a function that requires that a connection within WATCH and one within MULTI are intact.
func openTransactions(dialClient func() *rawClient) (requireIntact func()) {
	watching := dialClient()
	watching.requireReplies("WATCH seat", notApplied)
	queueing := dialClient()
	queueing.requireReplies("MULTI", `\+OK`)
	return func() {
		watching.requireReplies("MULTI", `\+OK`, "SET seat 1", `\+QUEUED`, "EXEC", `\*-1`)
		queueing.requireReplies("PING", `\+QUEUED`, "EXEC", `\*1 \+PONG`)
	}
}

func TestEvictionSparesTransactions(t *testing.T) {
	runOnTransports(t, func(t *testing.T, network testTransport) {
		server, _ := startWithoutCluster(t, network.addCredentials(t, Config{MaxConnections: 2, Timeout: time.Millisecond}))
		requireIntact := openTransactions(func() *rawClient { return network.dialAsWriter(t, server.Address()) })
		time.Sleep(1500 * time.Millisecond)
		_ = dial(t, server.Address()).socket.Close()
		isDecided := func() bool {
			stats := server.limiter.GetStats()
			return stats.EvictedCount+stats.RefusedCount > 0
		}
		require.Eventually(t, isDecided, testTimeout, time.Millisecond)
		requireIntact()
	})
}

// observedSocket calls afterWrite after each write.
type observedSocket struct {
	net.Conn
	afterWrite func()
}

func (s observedSocket) Write(buffer []byte) (size int, err error) {
	defer s.afterWrite()
	return s.Conn.Write(buffer)
}

// The read times out at once, as it does after a stall of the gateway.
func TestIdleTimeoutSparesWaitingInput(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{IdleTimeout: time.Nanosecond})
	c, peer := newUnservedConnection(t, server)
	peer.writeText("\nPING\r\n")
	_, err := c.socket.Read(make([]byte, 1))
	require.NoError(t, err)
	server.goroutines.Go(c.serve)
	require.Equal(t, "+PONG\r\n", peer.readReply())
	peer.requireClosed()
}

func TestIdleTimeoutSparesTransactions(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	server, _ := startWithoutCluster(t, Config{IdleTimeout: 2 * time.Second, Timeout: time.Millisecond})
	// The idle time of these connections starts only once their first commands have been sent.
	dialClient := func() *rawClient {
		c, peer := newUnservedConnection(t, server)
		peer.socket = observedSocket{peer.socket, sync.OnceFunc(func() { server.goroutines.Go(c.serve) })}
		return peer
	}
	requireIntact := openTransactions(dialClient)
	large := dialClient()
	large.requireReplies("MULTI", `\+OK`, "SET a "+strings.Repeat("x", largeValueSize), `\+QUEUED`)
	for range 2 {
		dial(t, server.Address()).requireClosed()
	}
	requireIntact()
	large.requireReplies("EXEC", "-EXECABORT .*")
}

func TestShutdownWaitsForTransactions(t *testing.T) {
	runOnTransports(t, func(t *testing.T, network testTransport) {
		server, shutDown := startWithoutCluster(t, network.addCredentials(t, Config{Timeout: time.Millisecond}))
		requireIntact := openTransactions(func() *rawClient { return network.dialAsWriter(t, server.Address()) })
		idle := network.dialAsWriter(t, server.Address())
		idle.requireReplies("PING", `\+PONG`)
		go shutDown()
		idle.requireClosed()
		server.drainStart.Add(-int64(time.Hour))
		time.Sleep(3 * retentionTime)
		requireIntact()
	})
}

func TestDiscardedCommandsKeepTheTransactionState(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: 10 * time.Millisecond})
	c := dial(t, server.Address())
	server.budget.Add(server.budget.Limit() / 8 * 7)
	for _, operands := range [][]string{
		{strings.Repeat("k", 5<<20)}, make([]string, 70_000), slices.Repeat([]string{strings.Repeat("k", 1000)}, 100),
	} {
		require.Regexp(t, notApplied, c.runCommand(append([]string{"WATCH"}, operands...)...))
		c.requireReplies("MULTI", `\+OK`, "PING", `\+QUEUED`, "EXEC", `\*-1`, "MULTI", `\+OK`)
		require.Regexp(t, notApplied, c.runCommand(append([]string{"EXEC"}, operands...)...))
		c.requireReplies("PING", `\+PONG`)
	}
}

func TestSmallIncompleteCommandIsNotDiscarded(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: time.Nanosecond})
	server.budget.Add(server.budget.Limit())
	for _, prefix := range []string{"*1\r\n$5\r\nMU", "*2\r\n$3\r\nGET\r\n"} {
		c := newConnection(server, nil, nil, 0)
		c.input.buffer = append(make([]byte, 0, 1<<20), prefix...)
		c.input.commandStart = 1
		_, _, err := c.input.parser.Parse(c.input.getRest())
		require.NoError(t, err)
		require.False(t, c.input.discardOverdueCommand(), prefix)
	}
}

// tickingPlatform has a monotonic time that omits the stalls of the process, which would count as a client's pauses.
type tickingPlatform struct {
	platform.Platform
	tickCount atomic.Int64
}

const tickInterval = 5 * time.Millisecond

func newTickingPlatform(t *testing.T) *tickingPlatform {
	p := &tickingPlatform{Platform: platform.New()}
	var isStopped atomic.Bool
	t.Cleanup(func() { isStopped.Store(true) })
	go func() {
		for ticks := time.Tick(tickInterval); !isStopped.Load(); {
			<-ticks
			p.tickCount.Add(1)
		}
	}()
	return p
}

func (p *tickingPlatform) Monotonic() time.Duration {
	return time.Duration(1+p.tickCount.Load()) * tickInterval
}

// startShutdown starts a shutdown whose limits do not depend on the machine's speed.
func startShutdown(t *testing.T, server *Server, shutDown func()) {
	go shutDown()
	require.Eventually(t, server.draining.Load, testTimeout, time.Millisecond)
	server.drainStart.Add(int64(time.Hour))
}

// The client writes a pipeline in parts, each of which ends with a whole command. The timeout is the default,
// because half of it must exceed the gaps between the parts, or they would count as pauses.
func TestShutdownClosesOnlyBetweenPipelines(t *testing.T) {
	runOnTransports(t, func(t *testing.T, network testTransport) {
		config := Config{platform: newTickingPlatform(t)}
		server, shutDown := startWithoutCluster(t, network.addCredentials(t, config))
		c := network.dialAsWriter(t, server.Address())
		c.writeText("INCR a\r\nPI")
		require.Regexp(t, notApplied, c.readReply())
		c.writeText("NG\r\n")
		const partCount = 20
		for index := range partCount {
			c.writeText("PING\r\n")
			if index == 4 {
				startShutdown(t, server, shutDown)
			}
			time.Sleep(5 * time.Millisecond)
		}
		for range 1 + partCount {
			require.Equal(t, "+PONG\r\n", c.readReply())
		}
	})
}

// The client starts its next pipeline as soon as it has the replies.
func TestShutdownStartsNoPipelineAfterOneWithoutAWrite(t *testing.T) {
	runOnTransports(t, func(t *testing.T, network testTransport) {
		server, shutDown := startWithoutCluster(t, network.addCredentials(t, Config{}))
		c := network.dialAsWriter(t, server.Address())
		c.writeText("PING\r\nPI")
		require.Equal(t, "+PONG\r\n", c.readReply())
		startShutdown(t, server, shutDown)
		c.requireReplies("NG", `\+PONG`)
		_, _ = io.WriteString(c.socket, "ECHO next\r\n") // The socket may be closed.
		shutDown()
		_, err := readReply(c.reader)
		require.Error(t, err)
	})
}

// The client's event loop is busy. It then sends more commands before it reads its reply.
func TestShutdownResetsNoMultiplexedClient(t *testing.T) {
	runOnTransports(t, func(t *testing.T, network testTransport) {
		server, shutDown := startWithoutCluster(t, network.addCredentials(t, Config{Timeout: time.Millisecond}))
		c := network.dialAsWriter(t, server.Address())
		c.writeText("CLIENT SETINFO LIB-NAME ioredis\r\nINCR a\r\n")
		require.Equal(t, "+OK\r\n", c.readReply())
		startShutdown(t, server, shutDown)
		for range 3 {
			time.Sleep(2 * lingerTimeout)
			c.writeText("PING\r\n")
		}
		require.Regexp(t, notApplied, c.readReply())
	})
}

// With TLS, each write is a record of its own.
func TestSeparateWritesShareTheirTimeout(t *testing.T) {
	runOnTransports(t, func(t *testing.T, network testTransport) {
		server, _ := startWithoutCluster(t, network.addCredentials(t, Config{}))
		c := network.dialAsWriter(t, server.Address())
		const commandCount = 8
		for range commandCount {
			c.writeText(encodeCommands([]string{"EVAL", incrementScript, "1", "a"}))
		}
		expiredCount := 0
		for range commandCount {
			expiredCount += strings.Count(c.readReply(), "waited behind")
		}
		require.GreaterOrEqual(t, expiredCount, commandCount/2)
	})
}

func TestShutdownAnswersReceivedRecords(t *testing.T) {
	suite.RequireFull(t)
	runOnTransports(t, func(t *testing.T, network testTransport) {
		server, shutDown := startWithoutCluster(t, network.addCredentials(t, Config{}))
		c := network.dialAsWriter(t, server.Address())
		commandCount := testutil.ToFloat64(server.metrics.commands)
		c.writeText("APPEND a 1\r\n")
		waitForCommands(t, server, commandCount+1)
		for range 3 {
			c.writeText("PING\r\n")
		}
		go shutDown()
		require.Regexp(t, notApplied, c.readReply())
		for range 3 {
			require.Equal(t, "+PONG\r\n", c.readReply())
		}
		c.requireClosed()
	})
}

// The pipeline exceeds the socket buffers, and the gateway has no memory to read ahead.
func TestBlockedPipelineWithAWriteIsNotClosed(t *testing.T) {
	suite.RequireFull(t)
	runOnTransports(t, func(t *testing.T, network testTransport) {
		server, _ := startWithoutCluster(t, network.addCredentials(t, Config{Timeout: time.Millisecond}))
		c := network.dialAsWriter(t, server.Address())
		occupiedBytes := server.budget.Limit() / 8 * 6
		server.budget.Add(occupiedBytes)
		const commandCount = 20_000
		echo := encodeCommands([]string{"ECHO", strings.Repeat("x", 4000)})
		// A copy of the whole pipeline could not be preempted, so a garbage collection would stall the parallel tests.
		const partLength = 100
		part := []string{strings.Repeat(echo, partLength)}
		for _, text := range slices.Concat([]string{"INCR a\r\n"}, slices.Repeat(part, commandCount/partLength),
			[]string{"MULTI\r\n"}, slices.Repeat(part, commandCount/2/partLength)) {
			c.writeText(text)
		}
		skippedCount := 0
		for range 2 + commandCount + commandCount/2 {
			skippedCount += strings.Count(c.readReply(), "until the client reads its replies")
		}
		require.Positive(t, skippedCount)
		c.requireReplies("SET a 1", `\+QUEUED`, "EXEC", "-EXECABORT .*", "PING", `\+PONG`)
		require.NoError(t, c.socket.SetReadDeadline(time.Now().Add(retentionTime)))
		_, err := c.reader.ReadByte()
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		isReleased := func() bool { return server.budget.Used() == occupiedBytes+connectionBytes }
		require.Eventually(t, isReleased, testTimeout, time.Millisecond)
	})
}

// The blocked write leaves a buffer for input, which no later read consumes because it is empty.
func TestUnusedReadAheadBufferIsReleased(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c := newConnection(server, nil, nil, 0)
	c.input.overflow = make([]byte, 0, largeValueSize)
	c.releaseBuffers()
	require.Equal(t, initialInputSize, c.input.getRetainedBytes())
	require.Zero(t, server.budget.Used())
}

func TestShutdownWaitsForAPausedPipelineWithAWrite(t *testing.T) {
	runOnTransports(t, func(t *testing.T, network testTransport) {
		config := Config{Timeout: 10 * time.Millisecond, platform: newTickingPlatform(t)}
		server, shutDown := startWithoutCluster(t, network.addCredentials(t, config))
		c := network.dialAsWriter(t, server.Address())
		c.requireReplies("INCR a", notApplied)
		startShutdown(t, server, shutDown)
		for range 2 {
			time.Sleep(lineFeedDelay + retentionTime)
			c.requireReplies("PING", `\+PONG`)
		}
		// A client that sends as soon as it has its replies starts a pipeline, which then does not run.
		for err := error(nil); err == nil; {
			commandCount := testutil.ToFloat64(server.metrics.commands)
			c.writeText("PING\r\n")
			_, err = readReply(c.reader)
			if err != nil {
				require.Equal(t, commandCount, testutil.ToFloat64(server.metrics.commands))
				require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
			}
		}
	})
}

func TestBlockedWriteEndsOnEveryConnection(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c := newConnection(server, nil, nil, 0)
	c.hasPipelineWrite = true
	require.False(t, c.writer.isWriteOverdue(time.Hour, time.Second), "the client is still sending its pipeline")
	require.False(t, c.writer.isWriteOverdue(shortSilenceTimeout, shortSilenceTimeout))
	require.True(t, c.writer.isWriteOverdue(DefaultIdleTimeout, DefaultIdleTimeout))
	server.budget.Add(server.budget.Limit())
	require.False(t, c.writer.isWriteOverdue(shortWriteTimeout, shortWriteTimeout))
	require.True(t, c.writer.isWriteOverdue(shortSilenceTimeout, shortSilenceTimeout))
	c.multi.isOpen = true
	require.False(t, c.writer.isWriteOverdue(silenceTimeout, silenceTimeout))
	require.True(t, c.writer.isWriteOverdue(DefaultIdleTimeout, DefaultIdleTimeout))
	c.setLogin(users.GetRoleLogin(transport.RoleRead))
	require.True(t, c.writer.isWriteOverdue(shortSilenceTimeout, shortSilenceTimeout))
}

// The client has only paused, and would resend its pipeline after a close. Valkey keeps such a connection.
func TestUnreadRepliesOfAWriteCauseNoCloseBeforeTheIdleTimeout(t *testing.T) {
	for idleTimeout, expected := range map[time.Duration]time.Duration{
		DefaultIdleTimeout: DefaultIdleTimeout, time.Second: silenceTimeout,
	} {
		server, _ := startWithoutCluster(t, Config{IdleTimeout: idleTimeout})
		c := newConnection(server, nil, nil, 0)
		c.hasPipelineWrite = true
		require.False(t, c.writer.isWriteOverdue(expected-1, expected-1))
		require.True(t, c.writer.isWriteOverdue(expected, expected))
	}
}

// The read of the damaged record waits for the blocked write, because it must send an alert.
func TestDamagedTLSRecordDisablesNoWriteTimeout(t *testing.T) {
	t.Parallel()
	network := newTLSTransport(t)
	server, clock := startWithManualClock(t, network.addCredentials(t, Config{}))
	c := network.dialAsWriter(t, server.Address())
	var served *connection
	server.visitConnections(func(c *connection) { served = c })
	require.NoError(t, served.rawSocket.Conn.(*net.TCPConn).SetWriteBuffer(1))
	require.NoError(t, c.socket.(*tls.Conn).NetConn().(*net.TCPConn).SetReadBuffer(64<<10))
	c.writeText(encodeCommands([]string{"ECHO", strings.Repeat("v", 2<<20)}))
	require.Eventually(t, func() bool { return server.stalledBytes.Load() > 0 }, testTimeout, time.Millisecond)
	clock.advance(1)
	_, err := c.socket.(*tls.Conn).NetConn().Write(append([]byte{0x17, 3, 3, 0, 32}, make([]byte, 32)...))
	require.NoError(t, err)
	hasReadRecord := func() bool { return served.rawSocket.sharedReadTime.Load() == clock.now.Load() }
	require.Eventually(t, hasReadRecord, testTimeout, time.Millisecond)
	isClosed := func() bool {
		clock.advance(writeTimeout)
		return server.getConnectionCount() == 0
	}
	require.Eventually(t, isClosed, testTimeout, pollInterval)
}

// Any other client may have overlooked the error, so the guarantees state its null as a limit.
func TestFailedWatchOfRedisPyWatchesNothing(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: time.Millisecond})
	for library, expected := range map[string]string{"redis-py(django)": `\*1 \+PONG`, "ioredis": `\*-1`} {
		dial(t, server.Address()).requireReplies("CLIENT SETINFO LIB-NAME "+library, ok, "WATCH seat", notApplied,
			"MULTI", ok, "PING", queued, "EXEC", expected)
	}
	dial(t, server.Address()).requireReplies("WATCH seat", notApplied, "MULTI", ok, "PING", queued, "EXEC", `\*-1`)
}

func TestPooledConnectionDelaysNoExitBeyondTheDrainTimeouts(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	now := server.platform.Monotonic()
	c := newConnection(server, nil, nil, 0)
	c.hasPipelineWrite = true
	c.drain.readLimit = now + time.Hour
	c.writer.writeTime.Store(int64(now))
	server.drainStart.Store(int64(now - maxPipelinePause))
	server.draining.Store(true)
	require.LessOrEqual(t, maxPipelinePause+c.drain.getLingerTime(), drainReadTimeout+drainWriteTimeout)
}

// The client may only have paused, and would resend its pipeline on a new connection.
func TestEvictionWaitsForAPipelineWithAWrite(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	server, _ := startWithoutCluster(t, Config{MaxConnections: 1, Timeout: time.Millisecond})
	writer := dial(t, server.Address())
	startTime := time.Now()
	writer.requireReplies("INCR a", notApplied)
	hasEvicted := func() bool {
		_ = dial(t, server.Address()).socket.Close()
		return server.limiter.GetStats().EvictedCount > 0
	}
	require.Eventually(t, hasEvicted, testTimeout, 100*time.Millisecond)
	require.GreaterOrEqual(t, time.Since(startTime), maxPipelinePause)
}

// The input after a reply may continue a pipeline that has only paused, so no pause below lineFeedDelay may end in one.
// That needs a library whose timeout is known to be longer.
func TestShutdownCutsNoPipelineAtAShortPause(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	server, shutDown := startWithoutCluster(t, Config{platform: newTickingPlatform(t)})
	c := dial(t, server.Address())
	c.requireReplies("CLIENT SETINFO LIB-NAME redis-py", ok)
	c.writeText("INCR a\r\nPI")
	require.Regexp(t, notApplied, c.readReply())
	startShutdown(t, server, shutDown)
	for _, text := range []string{"NG\r\n", "PING\r\n"} {
		startTime := server.platform.Monotonic()
		c.writeText(text)
		require.Equal(t, "+PONG\r\n", c.readReply())
		require.GreaterOrEqual(t, server.platform.Monotonic()-startTime, lineFeedDelay)
	}
}

// A connection may notice the shutdown, and wait for its client's close, before Shutdown interrupts its reads.
func TestShutdownInterruptsNoWaitForAClose(t *testing.T) {
	runOnTransports(t, func(t *testing.T, network testTransport) {
		server, shutDown := startWithoutCluster(t, network.addCredentials(t, Config{}))
		c := network.dialAsWriter(t, server.Address())
		c.requireReplies("CLIENT SETINFO LIB-NAME ioredis", ok)
		startShutdown(t, server, shutDown)
		c.requireClosed()
		for range 5 {
			server.visitConnections(func(c *connection) { _ = c.rawSocket.SetReadDeadline(time.Now()) })
			time.Sleep(retentionTime)
			c.writeText("PING\r\n")
		}
	})
}

// executorPlatform counts the executors that are not closed.
type executorPlatform struct {
	platform.Platform
	openCount atomic.Int32
}

type countedExecutor struct {
	platform.Executor
	onClose func()
}

func (p *executorPlatform) NewExecutor(name string) platform.Executor {
	p.openCount.Add(1)
	return countedExecutor{p.Platform.NewExecutor(name), sync.OnceFunc(func() { p.openCount.Add(-1) })}
}

func (e countedExecutor) Close() {
	e.Executor.Close()
	e.onClose()
}

func TestShutdownClosesEveryExecutor(t *testing.T) {
	counter := &executorPlatform{Platform: platform.New()}
	_, shutDown := startWithoutCluster(t, Config{platform: counter})
	shutDown()
	require.Eventually(t, func() bool { return counter.openCount.Load() == 0 }, testTimeout, time.Millisecond)
}

// A pool reuses the connection without UNWATCH, and the client has not announced its library.
func TestFailedWatchDiscardsNoLaterTransaction(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: time.Millisecond})
	c := dial(t, server.Address())
	c.requireReplies("WATCH seat", notApplied, "MULTI", ok, "PING", queued)
	var violation error
	if reply := c.runCommand("EXEC"); reply != "*1 +PONG" {
		violation = fmt.Errorf("EXEC returned %s", reply)
	}
	knownbug.ExpectFailure(t, "clients-failed-watch-fails-next-exec", "EXEC returned *-1", violation)
}

package gateway

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

const resendReply = "-UNKNOWN outcome unknown: an equal pipeline was interrupted\r\n"

func TestPrefixHashesDoNotDependOnReads(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	input := make([]byte, maxPrefixSize+100)
	_, _ = random.Read(input)
	var whole prefixHasher
	whole.reset()
	whole.addInput(input)
	require.Len(t, whole.listHashes(), maxPrefixCount)
	for _, readSize := range []int{1, 511, 512, 1448, 100_000} {
		var divided prefixHasher
		divided.reset()
		for part := range slices.Chunk(input, readSize) {
			divided.addInput(part)
		}
		require.Equal(t, whole.listHashes(), divided.listHashes(), "reads of %d bytes", readSize)
	}
}

// slowPipelineTest has a pipeline that needs minutes on any machine, because of its group's capacity limit.
type slowPipelineTest struct {
	*testing.T
	name string
}

const slowUnitCount = 5000

func (t slowPipelineTest) getPipeline() string {
	return "incr " + t.name + "\r\n" + strings.Repeat("incr other\r\nscan 0\r\n", slowUnitCount)
}

// isListedAt reports whether server knows the pipeline.
func (t slowPipelineTest) isListedAt(server *Server) bool {
	var hasher prefixHasher
	hasher.reset()
	hasher.addInput([]byte(t.getPipeline()))
	hash := hasher.hashes[0]
	return server.slowPipelines.index.Load().hasFirstHash(hash) || server.peerPipelines.hasFirstHash(hash)
}

// startAttempt sends the pipeline on c, and returns once it has run for so long that each of servers knows it.
func (t slowPipelineTest) startAttempt(c *rawClient, servers ...*Server) {
	c.writeText(t.getPipeline())
	require.Equal(t, ":1\r\n", c.readReply())
	for _, server := range servers {
		require.Eventually(t, func() bool { return t.isListedAt(server) }, testTimeout, pollInterval)
	}
}

// requireRefusal sends the pipeline on c, which the gateway then closes.
func (t slowPipelineTest) requireRefusal(c *rawClient) {
	c.writeText(t.getPipeline())
	for range 1 + 2*slowUnitCount {
		require.Equal(t, resendReply, c.readReply())
	}
	c.requireClosed()
	dial(t.T, c.socket.RemoteAddr().String()).requireReplies("GET "+t.name, `\$1 1`)
}

// requireLaterCallRuns repeats the call until it runs. A host that stalls makes a call overdue, and so adds refusals.
// TestEachRetryAfterARefusalIsRefused has their exact number.
func (t slowPipelineTest) requireLaterCallRuns(server *Server) {
	for limit := time.Now().Add(testTimeout); ; {
		c := dial(t.T, server.Address())
		c.writeText(t.getPipeline())
		if reply := c.readReply(); reply != resendReply || time.Now().After(limit) {
			require.Equal(t, ":2\r\n", reply)
			return
		}
		for range 2 * slowUnitCount {
			require.Equal(t, resendReply, c.readReply())
		}
		c.requireClosed()
	}
}

// offsetClock is a platform whose monotonic time the test can advance.
type offsetClock struct {
	platform.Platform
	offset atomic.Int64
}

func (c *offsetClock) Monotonic() time.Duration {
	return c.Platform.Monotonic() + time.Duration(c.offset.Load())
}

// expirePipelines spares a shutdown the wait for them.
func (c *offsetClock) expirePipelines() { c.offset.Store(int64(time.Hour)) }

func startSlowGateways(t *testing.T, cluster *localcluster.Cluster) (server, otherServer *Server, config Config) {
	clock := &offsetClock{Platform: platform.New()}
	config = Config{Endpoints: cluster.Endpoints, Timeout: testTimeout, RelayAddress: "127.0.0.1:0", platform: clock}
	server, _ = startServer(t, config)
	otherServer, _ = startServer(t, config)
	t.Cleanup(clock.expirePipelines)
	return server, otherServer, config
}

func runSlowPipelineCase(t *testing.T, name string, test func(t slowPipelineTest)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		test(slowPipelineTest{T: t, name: name})
	})
}

// The clients behave like go-redis 8, which has no handshake.
func TestSlowPipelineAppliesOnce(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, NoAutoSplit: true, CapacityLimit: 100})
	server, otherServer, config := startSlowGateways(t, cluster)
	stopping, shutDown := startServer(t, config)
	t.Cleanup(config.platform.(*offsetClock).expirePipelines)
	for name, target := range map[string]*Server{"same-gateway": server, "other-gateway": otherServer} {
		runSlowPipelineCase(t, name, func(t slowPipelineTest) {
			first := dial(t, server.Address())
			pooled := dial(t, target.Address())
			pooled.requireReplies("PING", `\+PONG`)
			t.startAttempt(first, target)
			first.closeConnection()
			t.requireRefusal(pooled)
			for range maxRetryCount - 1 {
				t.requireRefusal(dial(t, target.Address()))
			}
			t.requireLaterCallRuns(target)
		})
	}
	runSlowPipelineCase(t, "interrupted-refusal", func(t slowPipelineTest) {
		first := dial(t, server.Address())
		t.startAttempt(first, server)
		first.closeConnection()
		second := dial(t, server.Address())
		second.writeText(t.getPipeline() + "incr")
		require.Equal(t, resendReply, second.readReply())
		require.NoError(t, second.socket.(*net.TCPConn).SetLinger(0))
		require.NoError(t, second.socket.Close())
		t.requireRefusal(dial(t, server.Address()))
	})
	runSlowPipelineCase(t, "shutdown", func(t slowPipelineTest) {
		first := dial(t, stopping.Address())
		t.startAttempt(first, server)
		go shutDown()
		require.Eventually(t, stopping.draining.Load, testTimeout, pollInterval)
		time.Sleep(10 * drainPollInterval) // The relay has drained by then.
		first.closeConnection()
		t.requireRefusal(dial(t, server.Address()))
	})
	runSlowPipelineCase(t, "open-connection", func(t slowPipelineTest) {
		t.startAttempt(dial(t, server.Address()), server)
		second := dial(t, server.Address())
		second.writeText(t.getPipeline())
		require.Equal(t, ":2\r\n", second.readReply())
	})
	runSlowPipelineCase(t, "half-closed-connection", func(t slowPipelineTest) {
		first := dial(t, server.Address())
		t.startAttempt(first, server)
		require.NoError(t, first.socket.(*net.TCPConn).CloseWrite())
		second := dial(t, server.Address())
		second.writeText(t.getPipeline())
		require.Equal(t, ":2\r\n", second.readReply())
	})
	runSlowPipelineCase(t, "paused-resend", func(t slowPipelineTest) {
		first := dial(t, server.Address())
		t.startAttempt(first, server)
		first.closeConnection()
		second := dial(t, server.Address())
		second.writeText("incr " + t.name + "\r\n" + strings.Repeat("incr other\r\nscan 0\r\n", 40))
		for range 1 + 2*40 {
			require.Equal(t, resendReply, second.readReply())
		}
		second.requireClosed()
		t.requireRefusal(dial(t, server.Address()))
	})
}

func TestRefusedResendKeepsTheRepliesOfTransactions(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c, _ := newUnservedConnection(t, server)
	c.resend.refusalTime = time.Second
	runInput(t, c, "WATCH a\r\nMULTI\r\nINCR a\r\nEXEC\r\nINCR a\r\n")
	require.Equal(t, resendReply+"+OK\r\n+QUEUED\r\n"+resendReply+resendReply, string(c.output.Buffer))
	require.False(t, c.multi.isActive())
}

// manualGateways are gateways on one manual clock, whose connections the test runs.
type manualGateways struct {
	*testing.T
	clock *manualClock
	// timeout is the Timeout of the gateways. It also bounds their queries in real time.
	timeout time.Duration
}

var manualPipeline = strings.Repeat("PING\r\n", minPrefixSize)

func newManualGateways(t *testing.T) manualGateways {
	clock := &manualClock{Platform: platform.New()}
	clock.now.Store(int64(time.Hour))
	return manualGateways{T: t, clock: clock}
}

func (t manualGateways) advanceClock(duration time.Duration) { t.clock.now.Add(int64(duration)) }

// startGateway returns a gateway whose background task has ended, as if it never got the CPU.
func (t manualGateways) startGateway() *Server {
	server, _ := startWithoutCluster(t, Config{platform: t.clock, Timeout: t.timeout, RelayAddress: "127.0.0.1:0"})
	server.peerPipelines.done <- struct{}{}
	server.registration.network.SetClusterID(1) // Peers reject a gateway without one.
	return server
}

// pollPeer returns once server has the current list of peer.
func (t manualGateways) pollPeer(server, peer *Server) {
	server.peerPipelines.pollPeers([]string{peer.RelayAddress()})
	require.Eventually(t, func() bool {
		list := (*server.peerPipelines.snapshot.Load())[0]
		if !list.isPolling && list.isStopped { // The host has stalled for listTimeout.
			server.peerPipelines.pollPeers([]string{peer.RelayAddress()})
		}
		return !list.isPolling && !list.isStopped
	}, testTimeout, time.Millisecond)
}

// startReads returns a connection that has run pipeline, and has not reached a write.
func (t manualGateways) startReads(server *Server, pipeline string) *connection {
	c := t.openConnection(server)
	runInput(t.T, c, pipeline)
	return c
}

func (t manualGateways) openConnection(server *Server) *connection {
	c, _ := newUnservedConnection(t.T, server)
	t.registerConnection(c)
	return c
}

func (t manualGateways) registerConnection(c *connection) {
	server := c.server
	server.mutex.Lock()
	server.connections[c] = struct{}{}
	server.mutex.Unlock()
	t.Cleanup(func() { server.removeConnection(c) })
}

// startLibraryWrite is startWrite of manualPipeline, by a client that has announced library.
func (t manualGateways) startLibraryWrite(server *Server, library string) (*connection, *rawClient) {
	c, client := newUnservedConnection(t.T, server)
	t.registerConnection(c)
	setClientInfo(c, []byte("lib-name"), []byte(library))
	runInput(t.T, c, manualPipeline)
	c.resend.recordWrite(nil)
	return c, client
}

// startWrite is startReads, followed by the check of a first write.
func (t manualGateways) startWrite(server *Server, pipeline string) *connection {
	c := t.startReads(server, pipeline)
	c.resend.recordWrite(nil)
	return c
}

func abandonPipeline(c *connection) {
	c.writer.isBroken = true
	c.resend.recordEnd()
}

var checkCount atomic.Uint64

func newResendQuery(c *connection) *pb.ResendQuery {
	return &pb.ResendQuery{CheckId: checkCount.Add(1), Hashes: c.resend.current.listHashes(), WriteHash: hashCommand(nil)}
}

// redis.asyncio keeps sending on the connection that has timed out.
func TestResendOverlapsOnlyAPipelineThatIsStillBeingSent(t *testing.T) {
	for _, test := range []struct {
		library          string
		sendTime         time.Duration
		isResendExpected bool
	}{
		{"redis-py", overlapAge, true},
		{"redis-py", overlapAge / 2, false},
		{"unknown", overlapAge, false},
	} {
		gateways := newManualGateways(t)
		server := gateways.startGateway()
		c := gateways.startReads(server, "CLIENT SETINFO LIB-NAME "+test.library+"\r\n")
		c.resend.isWithinPipeline = false
		runInput(t, c, manualPipeline)
		c.resend.recordWrite(nil)
		c.rawSocket.sharedReadTime.Store(int64(time.Hour + test.sendTime))
		gateways.advanceClock(overlapAge + time.Second)
		query := newResendQuery(c)
		query.MayOverlap = true
		require.Equal(t, test.isResendExpected, server.slowPipelines.claimResend(query).IsResend, fmt.Sprint(test))
	}
}

func TestAbandonedPipelineExpires(t *testing.T) {
	gateways := newManualGateways(t)
	server := gateways.startGateway()
	table := server.slowPipelines
	reader := gateways.startReads(server, "ECHO a\r\n"+manualPipeline)
	writer := gateways.startWrite(server, manualPipeline)
	gateways.advanceClock(slowPipelineAge)
	abandonPipeline(reader)
	abandonPipeline(writer)
	gateways.advanceClock(resendWindow)
	require.Equal(t, newResendQuery(writer).Hashes[:1], table.listPipelines().FirstHashes)
	gateways.advanceClock(maxScanAge)
	require.Empty(t, table.listPipelines().FirstHashes)
}

func TestResendBeforeAScanIsRefused(t *testing.T) {
	bulkPipeline := strings.Repeat("PING\r\n", minBulkSize/5)
	resetSocket := func(c *connection) {
		require.NoError(t, c.rawSocket.Conn.(*net.TCPConn).CloseRead())
		require.NoError(t, c.rawSocket.Conn.(*net.TCPConn).CloseWrite()) // Both together look like a reset.
	}
	for name, endAttempt := range map[string]func(c *connection){
		"ended":   abandonPipeline,
		"running": resetSocket,
		"answered": func(c *connection) {
			c.resend.isWithinPipeline = false
			c.backlog.isCaughtUp = true
			c.resend.recordReplies()
			resetSocket(c)
		},
	} {
		if runtime.GOOS != "linux" && name != "ended" {
			continue
		}
		for _, isOtherGateway := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " other gateway ", isOtherGateway), func(t *testing.T) {
				gateways := newManualGateways(t)
				gateways.timeout = testTimeout
				server := gateways.startGateway()
				target := server
				if isOtherGateway {
					target = gateways.startGateway()
					gateways.pollPeer(target, server)
				}
				first := gateways.startWrite(server, bulkPipeline)
				gateways.advanceClock(3 * time.Second)
				endAttempt(first)
				require.True(t, gateways.startWrite(target, bulkPipeline).resend.isRefusing())
				require.False(t, gateways.startWrite(target, "ECHO a\r\n"+bulkPipeline).resend.isRefusing())
			})
		}
	}
}

func TestPipelineAgeIncludesItsWaitInTheSocket(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the age of input needs TCP_INFO")
	}
	t.Parallel()
	gateways := newManualGateways(t)
	server := gateways.startGateway()
	first, client := newUnservedConnection(t, server)
	client.writeText(manualPipeline)
	time.Sleep(slowPipelineAge + 5*pollInterval)
	for range 2 { // The pipeline exceeds the first read.
		require.True(t, first.input.readInput())
		first.runCommands()
	}
	first.resend.recordWrite(nil)
	require.False(t, first.resend.isRefusing())
	require.Len(t, server.slowPipelines.listPipelines().FirstHashes, 1)
	abandonPipeline(first)
	require.True(t, gateways.startWrite(server, manualPipeline).resend.isRefusing())
}

func TestAttemptsAreRefusedInAnyOrderOfTheirChecks(t *testing.T) {
	gateways := newManualGateways(t)
	server := gateways.startGateway()
	first := gateways.startWrite(server, manualPipeline)
	gateways.advanceClock(slowPipelineAge)
	abandonPipeline(first)
	second := gateways.startReads(server, manualPipeline)
	gateways.advanceClock(3 * time.Second)
	require.True(t, server.slowPipelines.claimResend(newResendQuery(first)).IsResend, "the third attempt")
	second.rawSocket.writeEndTime.Store(int64(gateways.clock.Monotonic())) // It is not overdue.
	second.resend.recordWrite(nil)
	require.True(t, second.resend.isRefusing())
	server.slowPipelines.removeConnection(second, false)

	fourth := gateways.startReads(server, manualPipeline)
	gateways.advanceClock(minClientTimeout)
	fourth.resend.recordWrite(nil)
	require.True(t, fourth.resend.isRefusing(), "an overdue attempt")
	server.slowPipelines.removeConnection(fourth, false)
	require.False(t, gateways.startWrite(server, manualPipeline).resend.isRefusing(), "a later call")
}

// The first attempt reaches its write only after its client has closed and has begun the resend.
func TestResendIsRefusedAtALateWrite(t *testing.T) {
	for _, hasFirstWritten := range []bool{true, false} {
		gateways := newManualGateways(t)
		server := gateways.startGateway()
		table := server.slowPipelines
		first := gateways.startReads(server, manualPipeline)
		gateways.advanceClock(3 * time.Second)
		table.addConnection(first)
		table.open[first].isAbandoned = true
		second := gateways.startReads(server, manualPipeline)
		gateways.advanceClock(3 * time.Second)
		query := newResendQuery(second)
		query.AgeNanoseconds = int64(3 * time.Second)
		verdict := table.claimResend(query)
		require.True(t, verdict.IsUndecided && !verdict.IsResend, "while the first attempt runs")

		if hasFirstWritten {
			first.resend.recordWrite(nil)
			require.False(t, first.resend.isRefusing())
		}
		abandonPipeline(first)
		second.resend.recordWrite(nil)
		require.Equal(t, hasFirstWritten, second.resend.isRefusing())
	}
}

func TestQueryOfAShorterPrefixMatchesOnlyIfTruncated(t *testing.T) {
	gateways := newManualGateways(t)
	server := gateways.startGateway()
	first := gateways.startWrite(server, manualPipeline)
	gateways.advanceClock(3 * time.Second)
	abandonPipeline(first)
	query := newResendQuery(first)
	query.Hashes = query.Hashes[:1]
	verdict := server.slowPipelines.claimResend(query)
	require.True(t, verdict.IsPrefix && !verdict.IsResend)
	query.IsTruncated = true
	require.True(t, server.slowPipelines.claimResend(query).IsResend)
}

// The connection between two gateways ends before the verdict arrives.
func TestRepeatedQueryKeepsItsClaim(t *testing.T) {
	gateways := newManualGateways(t)
	server := gateways.startGateway()
	first := gateways.startWrite(server, manualPipeline)
	gateways.advanceClock(slowPipelineAge)
	abandonPipeline(first)
	query := newResendQuery(first)
	for _, elapsed := range []time.Duration{0, time.Second, 0} { // The last query follows a scan.
		require.True(t, server.slowPipelines.claimResend(query).IsResend)
		gateways.advanceClock(elapsed)
	}
	require.False(t, server.slowPipelines.claimResend(newResendQuery(first)).IsResend, "a later call")
}

// The resend arrives within resendWindow, but its reads delay its first write, and so its check, beyond that.
func TestResendWithAWriteAfterTheWindowIsRefused(t *testing.T) {
	gateways := newManualGateways(t)
	server := gateways.startGateway()
	first := gateways.startWrite(server, manualPipeline)
	gateways.advanceClock(3 * time.Second)
	abandonPipeline(first)
	second := gateways.startReads(server, manualPipeline)
	gateways.advanceClock(resendWindow + time.Second)
	server.slowPipelines.listPipelines()
	second.resend.recordWrite(nil)
	require.True(t, second.resend.isRefusing())
}

func TestUncheckedPipelineOfAPeerRetainsAnAbandonedRecord(t *testing.T) {
	gateways := newManualGateways(t)
	server := gateways.startGateway()
	peer := gateways.startGateway()
	first := gateways.startWrite(server, manualPipeline)
	gateways.advanceClock(3 * time.Second)
	abandonPipeline(first)
	second := gateways.startReads(peer, manualPipeline)
	exchangeLists := func() {
		gateways.advanceClock(time.Second)
		gateways.pollPeer(peer, server)
		gateways.pollPeer(server, peer)
	}
	for range 2 * resendWindow / time.Second {
		exchangeLists()
	}
	require.Len(t, server.slowPipelines.listPipelines().FirstHashes, 1)

	second.resend.recordEnd()
	exchangeLists()
	gateways.advanceClock(maxScanAge)
	require.Empty(t, server.slowPipelines.listPipelines().FirstHashes)
}

// The peer accepts connections and never answers.
func TestSilentPeerDelaysOnlyBulkPipelinesAndRefusesNone(t *testing.T) {
	t.Parallel()
	server, _ := startWithoutCluster(t, Config{Timeout: 20 * time.Millisecond})
	peer, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, peer.Close()) }()
	server.peerPipelines.done <- struct{}{}
	server.peerPipelines.storeList(peer.Addr().String(), -time.Hour, &pb.SlowPipelineList{}, nil)
	runPipeline := func(pipeline string) {
		c, _ := newUnservedConnection(t, server)
		runInput(t, c, pipeline)
		c.resend.recordWrite(nil)
		require.False(t, c.resend.isRefusing())
	}
	acceptCall := func(timeout time.Duration) error {
		require.NoError(t, peer.(*net.TCPListener).SetDeadline(time.Now().Add(timeout)))
		socket, err := peer.Accept()
		if err == nil {
			require.NoError(t, socket.Close())
		}
		return err
	}
	runPipeline(manualPipeline)
	require.Error(t, acceptCall(boundaryPause))
	runPipeline(strings.Repeat("PING\r\n", minBulkSize/5))
	require.NoError(t, acceptCall(testTimeout))

	server.peerPipelines.storeList(peer.Addr().String(), 0, nil, os.ErrDeadlineExceeded)
	require.True(t, server.peerPipelines.selectPeers(0, 0, server.platform.Monotonic()).isEmpty(), "after a failed poll")
}

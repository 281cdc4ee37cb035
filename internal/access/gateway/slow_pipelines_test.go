package gateway

import (
	"fmt"
	"math/rand/v2"
	"net"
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
	index := server.slowPipelines.index.Load()
	return index != nil && (*index)[hasher.hashes[0]] != nil
}

// startAttempt sends the pipeline on c, and returns once it has run for so long that each of servers knows it.
func (t slowPipelineTest) startAttempt(c *rawClient, servers ...*Server) {
	c.writeText(t.getPipeline())
	require.Equal(t, ":1\r\n", c.readReply())
	for _, server := range servers {
		require.Eventually(t, func() bool { return t.isListedAt(server) }, testTimeout, pollInterval)
	}
}

// requireRefusal sends the pipeline on c, which then remains usable.
func (t slowPipelineTest) requireRefusal(c *rawClient) {
	c.writeText(t.getPipeline())
	for range 1 + 2*slowUnitCount {
		require.Equal(t, resendReply, c.readReply())
	}
	c.requireReplies("GET "+t.name, `\$1 1`)
}

// offsetClock is a platform whose monotonic time the test can advance.
type offsetClock struct {
	platform.Platform
	offset atomic.Int64
}

func (c *offsetClock) Monotonic() time.Duration {
	return c.Platform.Monotonic() + time.Duration(c.offset.Load())
}

// The clients behave like go-redis 8, which has no handshake.
func TestSlowPipelineAppliesOnce(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, NoAutoSplit: true, CapacityLimit: 100})
	clock := &offsetClock{Platform: platform.New()}
	config := Config{Endpoints: cluster.Endpoints, Timeout: testTimeout, RelayAddress: "127.0.0.1:0", platform: clock}
	server, _ := startServer(t, config)
	otherServer, _ := startServer(t, config)
	stopping, shutDown := startServer(t, config)
	t.Cleanup(func() { clock.offset.Store(int64(time.Hour)) }) // The shutdown need not wait for the pipelines.
	runCase := func(name string, test func(t slowPipelineTest)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(slowPipelineTest{T: t, name: name})
		})
	}
	for name, target := range map[string]*Server{"same-gateway": server, "other-gateway": otherServer} {
		runCase(name, func(t slowPipelineTest) {
			first := dial(t, server.Address())
			pooled := dial(t, target.Address())
			pooled.requireReplies("PING", `\+PONG`)
			t.startAttempt(first, target)
			require.NoError(t, first.socket.Close())
			t.requireRefusal(pooled)

			pooled.writeText(t.getPipeline())
			require.Equal(t, ":2\r\n", pooled.readReply(), "a call after the error reply")
		})
	}
	runCase("interrupted-refusal", func(t slowPipelineTest) {
		first := dial(t, server.Address())
		t.startAttempt(first, server)
		require.NoError(t, first.socket.Close())
		second := dial(t, server.Address())
		second.writeText(t.getPipeline() + "incr")
		require.Equal(t, resendReply, second.readReply())
		require.NoError(t, second.socket.(*net.TCPConn).SetLinger(0))
		require.NoError(t, second.socket.Close())
		t.requireRefusal(dial(t, server.Address()))
	})
	runCase("shutdown", func(t slowPipelineTest) {
		first := dial(t, stopping.Address())
		t.startAttempt(first, server)
		go shutDown()
		require.Eventually(t, stopping.draining.Load, testTimeout, pollInterval)
		time.Sleep(10 * drainPollInterval) // The relay has drained by then.
		require.NoError(t, first.socket.Close())
		t.requireRefusal(dial(t, server.Address()))
	})
	runCase("open-connection", func(t slowPipelineTest) {
		t.startAttempt(dial(t, server.Address()), server)
		second := dial(t, server.Address())
		second.writeText(t.getPipeline())
		require.Equal(t, ":2\r\n", second.readReply())
	})
	runCase("half-closed-connection", func(t slowPipelineTest) {
		first := dial(t, server.Address())
		t.startAttempt(first, server)
		require.NoError(t, first.socket.(*net.TCPConn).CloseWrite())
		second := dial(t, server.Address())
		second.writeText(t.getPipeline())
		require.Equal(t, ":2\r\n", second.readReply())
	})
	runCase("shorter-pipeline", func(t slowPipelineTest) {
		first := dial(t, server.Address())
		t.startAttempt(first, server)
		require.NoError(t, first.socket.Close())
		second := dial(t, server.Address())
		second.writeText("incr " + t.name + "\r\n" + strings.Repeat("incr other\r\nscan 0\r\n", 40))
		require.Equal(t, ":2\r\n", second.readReply())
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
		clock := &manualClock{Platform: platform.New()}
		clock.now.Store(int64(time.Hour))
		server, _ := startWithoutCluster(t, Config{platform: clock})
		c, _ := newUnservedConnection(t, server)
		setClientInfo(c, []byte("lib-name"), []byte(test.library))
		runInput(t, c, strings.Repeat("PING\r\n", minPrefixSize))
		c.resend.recordWrite()
		c.rawSocket.sharedReadTime.Store(int64(time.Hour + test.sendTime))
		clock.now.Add(int64(overlapAge + time.Second))
		server.slowPipelines.addConnection(c)
		server.slowPipelines.scanConnections()
		fingerprint := c.resend.current.hashes[c.resend.current.hashCount-1]
		verdict := server.slowPipelines.claimResend(&pb.ResendQuery{Fingerprint: fingerprint, MayOverlap: true})
		require.Equal(t, test.isResendExpected, verdict.IsResend, fmt.Sprint(test))
	}
}

func TestAbandonedPipelineExpires(t *testing.T) {
	clock := &manualClock{Platform: platform.New()}
	clock.now.Store(int64(time.Hour))
	server, _ := startWithoutCluster(t, Config{platform: clock})
	c, _ := newUnservedConnection(t, server)
	runInput(t, c, strings.Repeat("PING\r\n", minPrefixSize))
	table := server.slowPipelines
	table.addConnection(c)
	table.removeConnection(c, true)
	require.Empty(t, table.scanConnections().Pipelines, "without a write")
	c.resend.startTime.Store(int64(time.Hour))
	c.resend.recordWrite()
	table.addConnection(c)
	table.removeConnection(c, true)
	clock.now.Add(int64(resendWindow))
	require.Len(t, table.scanConnections().Pipelines, 1)
	clock.now.Add(1)
	require.Empty(t, table.scanConnections().Pipelines)
	require.Nil(t, table.index.Load())
}

// The first attempt reaches its write only after its client has closed and has begun the resend.
func TestResendIsRefusedAtALateWrite(t *testing.T) {
	for _, hasFirstWritten := range []bool{true, false} {
		clock := &manualClock{Platform: platform.New()}
		clock.now.Store(int64(time.Hour))
		server, _ := startWithoutCluster(t, Config{platform: clock})
		table := server.slowPipelines
		startReads := func() *connection {
			c, _ := newUnservedConnection(t, server)
			runInput(t, c, strings.Repeat("PING\r\n", minPrefixSize))
			require.False(t, c.resend.isRefusing())
			clock.now.Add(int64(3 * time.Second))
			table.addConnection(c)
			table.scanConnections()
			return c
		}
		first := startReads()
		table.mutex.Lock()
		table.open[first].isAbandoned = true
		table.mutex.Unlock()
		second := startReads()
		fingerprint := first.resend.current.hashes[first.resend.current.hashCount-1]
		verdict := table.claimResend(&pb.ResendQuery{Fingerprint: fingerprint, AgeNanoseconds: int64(3 * time.Second)})
		require.True(t, verdict.IsUndecided && !verdict.IsResend, "while the first attempt runs")

		if hasFirstWritten {
			first.resend.recordWrite()
			require.False(t, first.resend.isRefusing())
		}
		table.removeConnection(first, true)
		second.resend.recordWrite()
		require.Equal(t, hasFirstWritten, second.resend.isRefusing())
	}
}

func TestPipelinesBeyondTheAnnouncedCountAreFound(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c, _ := newUnservedConnection(t, server)
	pipeline := []byte(strings.Repeat("PING\r\n", maxPrefixSize/4))
	var start, whole prefixHasher
	start.reset()
	start.addInput(pipeline[:minPrefixSize])
	whole.reset()
	whole.addInput(pipeline)
	list := &pb.SlowPipelineList{}
	for hash := range uint64(maxAnnouncedCount) {
		list.Pipelines = append(list.Pipelines, &pb.SlowPipeline{Hashes: []uint64{hash}})
	}
	list.Pipelines = append(list.Pipelines, &pb.SlowPipeline{Hashes: whole.listHashes()})
	summarizeList(list)
	require.Len(t, list.Pipelines, maxAnnouncedCount)
	index := pipelineIndex{}
	index.addList("peer", list)

	c.input.overflow = pipeline[minPrefixSize:]
	require.Equal(t, whole.listHashes(), c.resend.readPrefixes(index, start))
	require.Equal(t, []string{"peer"}, index.listGateways(whole.hashes[0], whole.hashes[maxPrefixCount-1]))
}

// The index of a resend can be older than the last read of the first attempt.
func TestQueryMayNameAnEarlierFingerprint(t *testing.T) {
	clock := &manualClock{Platform: platform.New()}
	clock.now.Store(int64(time.Hour))
	server, _ := startWithoutCluster(t, Config{platform: clock})
	c, _ := newUnservedConnection(t, server)
	runInput(t, c, strings.Repeat("PING\r\n", minPrefixSize))
	c.resend.recordWrite()
	table := server.slowPipelines
	table.addConnection(c)
	hashes := table.scanConnections().Pipelines[0].Hashes
	c.resend.recordRead([]byte(strings.Repeat("PING\r\n", 4*minPrefixSize)))
	table.removeConnection(c, true)
	require.Greater(t, len(table.scanConnections().Pipelines[0].Hashes), len(hashes))
	require.False(t, table.claimResend(&pb.ResendQuery{Fingerprint: hashes[0]}).IsResend)
	require.True(t, table.claimResend(&pb.ResendQuery{Fingerprint: hashes[len(hashes)-1]}).IsResend)
}

// The resend arrives within resendWindow, but its reads delay its first write, and so its check, beyond that.
func TestResendWithAWriteAfterTheWindowIsRefused(t *testing.T) {
	clock := &manualClock{Platform: platform.New()}
	clock.now.Store(int64(time.Hour))
	server, _ := startWithoutCluster(t, Config{platform: clock})
	runAttempt := func(readDuration time.Duration) *connection {
		c, _ := newUnservedConnection(t, server)
		runInput(t, c, strings.Repeat("PING\r\n", minPrefixSize))
		clock.now.Add(int64(readDuration))
		server.slowPipelines.addConnection(c)
		server.slowPipelines.scanConnections()
		c.resend.recordWrite()
		return c
	}
	first := runAttempt(3 * time.Second)
	first.writer.isBroken = true
	first.resend.recordEnd()
	require.True(t, runAttempt(resendWindow+time.Second).resend.isRefusing())
}

func TestUncheckedPipelineOfAPeerRetainsAnAbandonedRecord(t *testing.T) {
	clock := &manualClock{Platform: platform.New()}
	clock.now.Store(int64(time.Hour))
	server, _ := startWithoutCluster(t, Config{platform: clock})
	peer, _ := startWithoutCluster(t, Config{platform: clock})
	startAttempt := func(gateway *Server) *connection {
		c, _ := newUnservedConnection(t, gateway)
		runInput(t, c, strings.Repeat("PING\r\n", minPrefixSize))
		gateway.slowPipelines.addConnection(c)
		return c
	}
	announcePeerList := func() {
		server.slowPipelines.storeList(peer.slowPipelines.scanConnections(), func(*pb.SlowPipelineListReply, error) {})
	}
	first := startAttempt(server)
	first.resend.recordWrite()
	first.writer.isBroken = true
	first.resend.recordEnd()
	second := startAttempt(peer)
	for range 2 * resendWindow / time.Second {
		announcePeerList()
		clock.now.Add(int64(time.Second))
		peer.slowPipelines.addConnection(second)
	}
	require.Len(t, server.slowPipelines.scanConnections().Pipelines, 1)

	second.resend.recordEnd()
	announcePeerList()
	require.Empty(t, server.slowPipelines.scanConnections().Pipelines)
}

package gateway

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

const (
	oldGoRedisHandshake = "client setinfo LIB-NAME go-redis\r\nclient setinfo LIB-VER 9.21.0\r\n"
	goRedisHandshake    = "client setinfo LIB-NAME go-redis\r\nclient setinfo LIB-VER 9.24.0\r\n"
	redisPyHandshake    = "CLIENT SETINFO LIB-NAME redis-py\r\nCLIENT SETINFO LIB-VER 8.0.0\r\n"
)

// startWithManualClock starts a gateway without a cluster. Its commands wait until the test advances the clock.
func startWithManualClock(t *testing.T, config Config) (*Server, *manualClock) {
	clock := &manualClock{Platform: platform.New()}
	clock.now.Store(int64(time.Hour))
	config.platform = clock
	server, shutDown := startWithoutCluster(t, config)
	t.Cleanup(func() {
		done := make(chan struct{})
		go func() {
			shutDown()
			close(done)
		}()
		for ticks := time.Tick(pollInterval); ; clock.advance(time.Second) {
			select {
			case <-done:
				return
			case <-ticks:
			}
		}
	})
	return server, clock
}

func (c *manualClock) advance(duration time.Duration) { c.now.Add(int64(duration)) }

// receiveStart returns a connection that has answered handshake, and has read the start of pipeline. The rest of that
// is in its socket.
func receiveStart(t *testing.T, server *Server, handshake, pipeline string) (*connection, *rawClient) {
	c, peer := newUnservedConnection(t, server)
	if handshake != "" {
		runInput(t, c, handshake)
		c.backlog.checkBacklog()
		c.output.Buffer = nil
	}
	c.socket = bufferedSocket{c.socket, strings.NewReader(pipeline[initialInputSize:])}
	c.input.overflow = []byte(pipeline[:initialInputSize])
	require.True(t, c.input.readInput())
	c.runCommands()
	c.pipeline.finishBatches()
	return c, peer
}

func TestPipelineIsAbortedBeforeItsClientsTimeout(t *testing.T) {
	commands := encodeCommands(slices.Repeat([][]string{{"ping"}}, 10_000)...)
	beyondReadAhead := commands + strings.Repeat("\n", maxReadAhead)
	const never = time.Hour
	for name, test := range map[string]struct {
		handshake, pipeline string
		timeout, abortAge   time.Duration
	}{
		"go-redis 8":            {"", commands, 0, 2500 * time.Millisecond},
		"go-redis 9.21":         {oldGoRedisHandshake, commands, 0, 2500 * time.Millisecond},
		"go-redis 9.24":         {goRedisHandshake, commands, 0, 4500 * time.Millisecond},
		"blocked go-redis 8":    {"", beyondReadAhead, 0, time.Second},
		"blocked go-redis 9.24": {goRedisHandshake, beyondReadAhead, 0, goRedisTimeout / 3},
		"blocked redis-py 8":    {redisPyHandshake, beyondReadAhead, 0, redisPyTimeout / 3},
		"redis-py 8":            {redisPyHandshake, commands, 0, never},
		"ioredis 5.6":           {encodeCommands([]string{"info"}), beyondReadAhead, 0, never},
		"redis-cli --pipe":      {"", strings.ToUpper(commands), 0, never},
		"inline commands":       {"", strings.Repeat("ping\r\n", 10_000), 0, never},
		"long timeout":          {goRedisHandshake, beyondReadAhead, maxPipelineLimit + 1, never},
	} {
		t.Run(name, func(t *testing.T) {
			server, clock := startWithManualClock(t, Config{Timeout: test.timeout})
			c, peer := receiveStart(t, server, test.handshake, test.pipeline)
			clock.advance(test.abortAge - 1)
			c.abort.checkPipeline()
			require.False(t, c.abort.isStarted())
			if test.abortAge == never {
				return
			}
			require.GreaterOrEqual(t, len(c.input.overflow), min(len(test.pipeline)-2*initialInputSize, maxReadAhead),
				"the client's write must not block")
			clock.advance(1)
			c.writer.writeOutput()
			require.Equal(t, abortLine, peer.readReply())
			require.False(t, c.canRunCommands())
			require.Less(t, c.backlog.getDeadline(clock.Monotonic()), clock.Monotonic(), "a parsed command must expire")
		})
	}
}

// The rest of the client's write needs most of its timeout, even if the gateway discards it.
func TestPipelineIsAbortedWithoutMemoryForItsWrite(t *testing.T) {
	for name, test := range map[string]struct {
		handshake  string
		parsedSize int
		abortAge   time.Duration
	}{
		"go-redis 8":                {"", minBulkLoadSize, oldGoRedisTimeout / 3},
		"go-redis 9.24":             {goRedisHandshake, minBulkLoadSize, goRedisTimeout / 3},
		"slow commands of redis-py": {redisPyHandshake, minBulkLoadSize - 1, redisPyTimeout / 3},
		"bulk load of redis-py":     {redisPyHandshake, minBulkLoadSize, redisPyTimeout / 2},
	} {
		for _, isSocketEmpty := range []bool{false, true} {
			server, clock := startWithManualClock(t, Config{})
			server.budget.Add(server.budget.Limit())
			c, peer := receiveStart(t, server, test.handshake, encodeCommands(slices.Repeat([][]string{{"ping"}}, 10_000)...))
			c.input.overflow = slices.Clip(c.input.overflow)
			c.backlog.parsedBytes = test.parsedSize
			if !isSocketEmpty {
				peer.writeText("PING\r\n")
				require.Eventually(t, c.rawSocket.hasUnreadInput, testTimeout, time.Millisecond)
			}
			clock.advance(test.abortAge - 1)
			c.abort.checkPipeline()
			require.False(t, c.abort.isStarted(), name)
			clock.advance(1)
			c.abort.checkPipeline()
			require.Equal(t, !isSocketEmpty, c.abort.isStarted(), name)
		}
	}
}

// Synchronous redis-py has a timeout for each part of its write, and the handshake of redis.asyncio.
func TestBulkLoadOfRedisPyOutlastsAShortageOfMemory(t *testing.T) {
	server, clock := startWithManualClock(t, Config{})
	server.budget.Add(server.budget.Limit())
	c, peer := receiveStart(t, server, redisPyHandshake, strings.Repeat("PING\r\n", 10_000))
	c.backlog.parsedBytes = maxReadAhead / 2
	peer.writeText("PING\r\n")
	require.Eventually(t, c.rawSocket.hasUnreadInput, testTimeout, time.Millisecond)
	clock.advance(redisPyTimeout / 2)
	var violation error
	c.abort.checkPipeline()
	if c.abort.isStarted() {
		violation = errors.New("the pipeline is aborted")
	}
	knownbug.ExpectFailure(t, "other-pipelines-abort-redis-py", "aborted", violation)
}

// The other tests give the libraries long timeouts, and rely on these constants for the default ones.
func TestProfilesHaveTheDefaultTimeoutsOfGoRedis(t *testing.T) {
	clients := listPipelineClients(t)
	for name, timeout := range map[string]time.Duration{"go-redis 8": oldGoRedisTimeout, "go-redis 9": goRedisTimeout} {
		output, err := exec.CommandContext(t.Context(), clients[name][0], clients[name][1], "timeouts").Output()
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintln(timeout, timeout), string(output), "the read and write timeouts of %s", name)
	}
}

// On a slow link, the refusals would outlast the client's timeout.
func TestExpiredPipelineGetsOnlyTheRefusalsThatItsLinkCanCarry(t *testing.T) {
	for _, test := range []struct {
		valueSize       int
		inputTime       time.Duration
		isAbortExpected bool
	}{{1, 0, true}, {100, 0, false}, {100, 1500 * time.Millisecond, true}} {
		server, clock := startWithManualClock(t, Config{})
		const commandCount = 10_000
		sets := slices.Repeat([][]string{{"set", "key", strings.Repeat("v", test.valueSize)}}, commandCount)
		pings := slices.Repeat([][]string{{"ping"}}, initialInputSize)
		c, peer := receiveStart(t, server, "", encodeCommands(slices.Concat(pings, sets)...))
		c.rawSocket.readTime = clock.Monotonic() + test.inputTime
		clock.advance(server.getStartLimit(oldGoRedisPipelineLimit) + 1)
		server.goroutines.Go(c.serve)
		refusalCount := 0
		for range len(pings) + commandCount {
			reply := peer.readReply()
			if reply == abortLine {
				break
			}
			refusalCount += strings.Count(reply, "-ERR not applied")
		}
		peer.closeConnection()
		if test.isAbortExpected {
			require.Less(t, refusalCount, commandCount*2/3)
		} else {
			require.Equal(t, commandCount, refusalCount)
		}
	}
}

// A close of the gateway's direction would make a proxy close both, and the client's write fail.
func TestAbortedConnectionStaysOpenUntilItsClientCloses(t *testing.T) {
	runOnTransports(t, func(t *testing.T, network testTransport) {
		server, clock := startWithManualClock(t, network.addCredentials(t, Config{}))
		c := network.dialAsWriter(t, server.Address())
		c.requireReplies("CLIENT SETINFO LIB-NAME go-redis", ok)
		c.writeText(strings.Repeat("SCAN 0\r\n", 1000))
		require.Eventually(t, func() bool { return server.getExternalBytes() > 0 }, testTimeout, time.Millisecond)
		clock.advance(goRedisTimeout - abortMargin)
		require.Equal(t, abortLine, c.readReply())
		for range 32 {
			c.writeText(strings.Repeat("INCR a\r\n", 1<<17))
		}
		require.Eventually(t, func() bool { return server.budget.Used() == 0 }, testTimeout, time.Millisecond)
		require.Equal(t, 1, server.getConnectionCount())
		require.EqualValues(t, 1, testutil.ToFloat64(server.metrics.disconnects.WithLabelValues(reasonAborted)))
		require.LessOrEqual(t, testutil.ToFloat64(server.metrics.commands), 1002.0)

		isClosed := func() bool {
			clock.advance(maxPipelinePause)
			return server.getConnectionCount() == 0
		}
		require.Eventually(t, isClosed, testTimeout, pollInterval, "the client is silent")
		c.requireClosed()
	})
}

// The libraries have long timeouts, and the gateway's clock shows the time just before their default ones.
func TestLibrariesDoNotResendAnAbortedPipeline(t *testing.T) {
	clients := listPipelineClients(t)
	roundTrips := strings.Repeat("incr\ta\nscan\t0\n", 20_000)
	largeSets := strings.Repeat("set\ta\t"+strings.Repeat("v", 50_000)+"\n", 2000)
	cases := map[string]struct {
		client   []string
		input    string
		abortAge time.Duration
	}{
		"round trips of go-redis 8": {clients["go-redis 8"], roundTrips, oldGoRedisTimeout - abortMargin},
		"round trips of go-redis 9": {clients["go-redis 9"], roundTrips, goRedisTimeout - abortMargin},
		"SETs of go-redis 8":        {clients["go-redis 8"], largeSets, oldGoRedisTimeout / 3},
		"SETs of go-redis 9":        {clients["go-redis 9"], largeSets, goRedisTimeout / 3},
		"SETs of redis-py 8":        {clients["redis-py 8"], largeSets, redisPyTimeout / 3},
		"SETs of redis.asyncio":     {append(slices.Clone(clients["redis-py 8"]), "asyncio"), largeSets, redisPyTimeout / 3},
	}
	for networkName, network := range map[string]testTransport{"TCP": {}, "TLS": newTLSTransport(t)} {
		for name, test := range cases {
			t.Run(networkName+"/"+name, func(t *testing.T) {
				server, clock := startWithManualClock(t, network.addCredentials(t, Config{Timeout: maxPipelineLimit}))
				proxy := &faultProxy{bytesPerSecond: len(test.input) * 2}
				arguments := append(slices.Clone(test.client[1:]), getPort(proxy.start(t, server.Address())))
				program := exec.CommandContext(t.Context(), test.client[0], arguments...)
				if network.directory != "" {
					program.Env = append(program.Environ(), "PASSWORD="+network.readFile(t, "write.password"),
						"SSL_CERT_FILE="+filepath.Join(network.directory, security.AuthorityCertificateFile))
				}
				program.Stdin = strings.NewReader(test.input)
				var output strings.Builder
				program.Stdout = &output
				program.Stderr = &output
				require.NoError(t, program.Start())
				hasBegun := func() bool { // After a stall of the host, the pipeline has expired in the socket.
					return server.getExternalBytes() > 0 ||
						testutil.ToFloat64(server.metrics.failures.WithLabelValues(codeNotApplied)) > 0
				}
				require.Eventually(t, hasBegun, testTimeout, time.Millisecond)
				clock.advance(test.abortAge)
				require.NoError(t, program.Wait(), "%s", &output)
				require.Contains(t, output.String(), "has ended this pipeline early")
				require.EqualValues(t, 1, proxy.connectionCount.Load())
			})
		}
	}
}

// The first client has given up its pipeline, which has run for seconds.
func TestEqualPipelineOfAnotherConnectionRuns(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, NoAutoSplit: true, CapacityLimit: 100})
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	pipeline := "INCR a\r\n" + strings.Repeat("INCR b\r\nSCAN 0\r\n", 200)
	for attempt := 1; attempt <= 2; attempt++ {
		c := dial(t, server.Address())
		c.writeText(pipeline)
		require.Equal(t, fmt.Sprintf(":%d\r\n", attempt), c.readReply())
		for range 150 {
			require.NotContains(t, c.readReply(), "UNKNOWN")
		}
		c.closeConnection()
	}
}

// A pooled connection of go-redis 8 begins with any command, and the pipeline of another caller follows.
func TestOldGoRedisIsRecognizedAfterItsFirstCommand(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: time.Nanosecond})
	lowercase := encodeCommands([]string{"ping"})
	uppercase := encodeCommands([]string{"ECHO", "a"})
	for name, test := range map[string]struct {
		first, pipeline string
		isLimitExpected bool
	}{
		"Info with a section":      {encodeCommands([]string{"info", "server"}), lowercase, true},
		"Do":                       {uppercase, lowercase, true},
		"Do within the pipeline":   {uppercase, uppercase + lowercase, true},
		"uppercase client":         {uppercase, uppercase, false},
		"late in a bulk load":      {uppercase, strings.Repeat(uppercase, defaultBufferSize) + lowercase, false},
		"handshake of another":     {encodeCommands([]string{"SELECT", "0"}), lowercase, false},
		"name of another":          {encodeCommands([]string{"CLIENT", "SETNAME", "a"}), lowercase, false},
		"Do with PING":             {encodeCommands([]string{"PING"}), lowercase, true},
		"Do with CLIENT":           {encodeCommands([]string{"CLIENT", "ID"}), lowercase, true},
		"name after first command": {uppercase + "CLIENT SETINFO LIB-NAME ioredis\r\n", lowercase, false},
		"inline commands":          {uppercase, "ping\r\n", false},
	} {
		c, _ := newUnservedConnection(t, server)
		c.socket = discardingSocket{c.socket}
		runInput(t, c, test.first)
		c.backlog.checkBacklog()
		runInput(t, c, test.pipeline)
		require.Equal(t, test.isLimitExpected, c.library.pipelineLimit != 0, name)
	}
}

// discardingSocket accepts all output without blocking.
type discardingSocket struct{ net.Conn }

func (discardingSocket) Write(buffer []byte) (size int, err error) { return len(buffer), nil }

// go-redis 8 has no handshake, and its Do sends a name as the application has written it.
func TestOldGoRedisWithAnUppercaseFirstCommandHasAPipelineLimit(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c, _ := newUnservedConnection(t, server)
	runInput(t, c, encodeCommands([]string{"PING"}, []string{"PING"}))
	var violation error
	if c.library.pipelineLimit == 0 {
		violation = errors.New("the pipeline has no limit")
	}
	knownbug.ExpectFailure(t, "uppercase-go-redis-8-resends", "no limit", violation)
}

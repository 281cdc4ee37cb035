package gateway

import (
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const notApplied = "-ERR not applied: .*"

// startWithoutCluster starts a gateway whose catalog never answers.
func startWithoutCluster(t testing.TB, config Config) (*Server, func()) {
	catalog, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = catalog.Close() })
	config.Endpoints = []string{catalog.Addr().String()}
	return startServer(t, config)
}

func TestConnectionCommands(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c := dial(t, server.Address())
	c.requireReplies(
		"ping", `\+PONG`, "ECHO 'a b'", `\$3 a b`, "SELECT 0", `\+OK`, "SELECT 1", "-ERR DB index is out of range",
		"CLIENT GETNAME", `\$-1`, "HELLO 4", "-NOPROTO .*", "HELLO 3 SETNAME shop", `%7 .*proto :3 .*`, "CLIENT GETNAME",
		`\$4 shop`,
		"CLIENT SETINFO LIB-NAME x", `\+OK`, "CLIENT INFO", `=\d+ txt:id=1 .*name=shop .*resp=3`, "CLIENT KILL",
		"-ERR unknown subcommand 'KILL'. Try CLIENT HELP.",
		"CONFIG GET appendo*", `%1 \$10 appendonly \$3 yes`, "INFO persistence", `=\d+ txt:# Persistence loading:0`,
		"COMMAND INFO get nothing", `\*2 \*10 \$3 get :2 \*1 \+readonly :1 :1 :1 (\*0 ){4}_`, "COMMAND", `\*\d\d .*`,
		"HELLO 2", `\*14 .*`, "AUTH x", "-ERR AUTH <password> called without .*", "QUIT", `\+OK`,
	)
	c.requireClosed()
}

func TestUnreachableClusterGivesNotApplied(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: 30 * time.Millisecond})
	dial(t, server.Address()).requireReplies(
		"SET a 1", "-ERR not applied: timed out.*", "DEL a b", notApplied, "SCAN 0", notApplied,
		"MGET a b", notApplied, "MGET"+strings.Repeat(" a b", 1000), notApplied, "PING", `\+PONG`,
	)
	require.EqualValues(t, 5, testutil.ToFloat64(server.metrics.failures.WithLabelValues(codeNotApplied)))
}

// Each stalled batch delays the next one by a poll interval, which later commands on healthy groups
// lose from their timeout. So the batches of a new connection must grow although none has finished.
func TestBatchesGrowBehindAStall(t *testing.T) {
	registry := prometheus.NewRegistry()
	server, _ := startWithoutCluster(t, Config{Timeout: time.Second, Registerer: registry})
	// The first command grows the input buffer. After a separate one, a stall of retentionTime would shrink it again.
	script := []string{"ECHO " + strings.Repeat("x", largeValueSize), `\$\d+ x+`}
	for index := range 4 * maxValueLimit {
		script = append(script, "GET "+strconv.Itoa(index), notApplied)
	}
	dial(t, server.Address()).requireReplies(script...)

	batchCount := countBatches(t, registry)
	require.Positive(t, batchCount)
	require.LessOrEqual(t, batchCount, 7, "batches of 32, 64, 128 and then 256 gets")
}

func TestInfoNeverDescribesAnEmptyDatabase(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	const listsDatabase = `.* db0:keys=unknown.*`
	dial(t, server.Address()).requireReplies(
		"INFO keyspace", "-ERR INFO keyspace is not supported.*", "INFO server KEYSPACE", "-ERR .*",
		"INFO", listsDatabase, "INFO all", listsDatabase, "DBSIZE", "-ERR .*", "KEYS *", "-ERR .*", "RANDOMKEY", "-ERR .*",
		"SCAN 0 TYPE strings", "-ERR unknown type name 'strings'",
	)
}

func TestOversizedCommandKeepsTheConnection(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c := dial(t, server.Address())
	c.writeText(encodeCommands([]string{"SET", "a", strings.Repeat("x", 5<<20), "NX"}, make([]string, 70_000)))
	require.Regexp(t, "^-ERR not applied: the command is too large", c.readReply())
	require.Regexp(t, "^-ERR not applied: the command has too many arguments", c.readReply())
	c.requireReplies("PING", `\+PONG`)
}

func TestProtocolErrorAndHTTPRequestCloseTheConnection(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c := dial(t, server.Address())
	c.requireReplies("PING", `\+PONG`, "*1\r\n$999999999", "-ERR Protocol error: invalid bulk length.*")
	c.requireClosed()

	c = dial(t, server.Address())
	c.writeText("POST / HTTP/1.1\r\nHost: localhost\r\n\r\nPING\r\n")
	c.requireClosed()
	c = dial(t, server.Address())
	c.requireReplies("GET / HTTP/1.1\r\nHost: localhost\r\n\r\nPING", "-ERR wrong number of arguments.*")
	c.requireClosed()
}

// blockEngines keeps the operations of server from finishing, even by a timeout, until the test ends.
func blockEngines(t *testing.T, server *Server) {
	for _, backend := range server.backends {
		backend.Executor.Submit(func() { <-t.Context().Done() })
	}
}

func TestConnectionAndIdleLimits(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	server, _ := startWithoutCluster(t, Config{MaxConnections: 2, Timeout: 6 * time.Second})
	blockEngines(t, server)
	busy := dial(t, server.Address())
	idle := dial(t, server.Address())
	busy.writeText("GET a\r\n")
	waitForCommands(t, server, 1)
	idle.requireReplies("PING", `\+PONG`)
	var added *rawClient
	require.Eventually(t, func() bool {
		added = dial(t, server.Address())
		added.writeText("PING\r\n")
		return added.readReply() == "+PONG\r\n"
	}, testTimeout, 100*time.Millisecond)
	idle.requireClosed()
	added.writeText("GET a\r\n")
	areBothBusy := func() bool { return testutil.ToFloat64(server.metrics.commands) == 4 }
	require.Eventually(t, areBothBusy, testTimeout, time.Millisecond)
	require.Equal(t, "-ERR max number of clients reached\r\n", dial(t, server.Address()).readReply())

	server, _ = startWithoutCluster(t, Config{IdleTimeout: 20 * time.Millisecond})
	dial(t, server.Address()).requireClosed()
}

func TestPipelineLargerThanTheSocketBuffersDoesNotDeadlock(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c := dial(t, server.Address())
	payload := strings.Repeat("x", 10_000)
	const commandCount = 4000
	c.writeText(strings.Repeat(encodeCommands([]string{"ECHO", payload}), commandCount))
	for range commandCount {
		require.Equal(t, "$10000\r\n"+payload+"\r\n", c.readReply())
	}
	c.requireReplies("PING", `\+PONG`)
	require.Zero(t, server.stalledBytes.Load())
}

func TestStalledConnectionsAreClosedAtTheMemoryLimit(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	server, _ := startWithoutCluster(t, Config{MemoryBytes: MinMemoryBytes})
	// Without readers, the replies and the commands behind them fill the budget.
	command := encodeCommands([]string{"ECHO", strings.Repeat("x", 1<<20)})
	failures := make(chan error, 30)
	for range cap(failures) {
		stalled := dial(t, server.Address())
		go func() {
			var err error
			for err == nil {
				_, err = io.WriteString(stalled.socket, command)
			}
			failures <- err
		}()
	}
	other := dial(t, server.Address())
	for len(failures) == 0 {
		other.requireReplies("PING", `\+PONG`)
		require.LessOrEqual(t, server.budget.Used(), server.budget.Limit())
		time.Sleep(time.Millisecond)
	}
	require.NotErrorIs(t, <-failures, os.ErrDeadlineExceeded)
	require.Positive(t, testutil.ToFloat64(server.metrics.disconnects.WithLabelValues(reasonStalled)))
}

func TestIdleConnectionsReleaseTheirBuffers(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	const connectionCount = 20
	for range connectionCount {
		dial(t, server.Address()).runCommand("ECHO", strings.Repeat("x", 320_000))
	}
	isReleased := func() bool { return server.budget.Used() == connectionCount*connectionBytes }
	require.Eventually(t, isReleased, testTimeout, time.Millisecond)
}

func TestIncompleteCommandsAreDiscardedAtTheMemoryLimit(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{MemoryBytes: MinMemoryBytes, Timeout: 100 * time.Millisecond})
	command := encodeCommands([]string{"ECHO", strings.Repeat("x", 1<<20)})
	clients := make([]*rawClient, 100)
	var sending sync.WaitGroup
	for index := range clients {
		clients[index] = dial(t, server.Address())
		// With small socket buffers, the write ends only once the gateway has kept the command or begun to discard it.
		require.NoError(t, clients[index].socket.(*net.TCPConn).SetWriteBuffer(largeValueSize))
		sending.Go(func() {
			clients[index].writeText(command[:len(command)-10])
			require.LessOrEqual(t, server.budget.Used(), server.budget.Limit())
		})
	}
	sending.Wait()
	discardedCount := 0
	for _, c := range clients {
		c.writeText(command[len(command)-10:])
		if reply := c.readReply(); reply[0] == '-' {
			require.Regexp(t, "^-ERR not applied: overloaded", reply)
			discardedCount++
		}
		c.requireReplies("PING", `\+PONG`)
	}
	require.Greater(t, discardedCount, len(clients)/2)
}

// A client resends a pipeline whose connection closes, although its first commands have applied.
func TestShutdownFinishesAPipeline(t *testing.T) {
	server, shutDown := startWithoutCluster(t, Config{})
	c := dial(t, server.Address())
	c.writeText("PING\r\nPI")
	require.Equal(t, "+PONG\r\n", c.readReply())
	go shutDown()
	require.Eventually(t, server.draining.Load, testTimeout, time.Millisecond)
	time.Sleep(2 * retentionTime)
	c.requireReplies("NG", `\+PONG`)
	c.requireClosed()
}

func TestShutdownAnswersCommandsInProgress(t *testing.T) {
	server, shutDown := startWithoutCluster(t, Config{Timeout: 200 * time.Millisecond})
	idle := dial(t, server.Address())
	busy := dial(t, server.Address())
	busy.writeText("GET a\r\n")
	require.Eventually(t, func() bool { return testutil.ToFloat64(server.metrics.commands) == 1 }, testTimeout,
		time.Millisecond)
	shutDown()
	require.False(t, server.Ready())
	require.Contains(t, busy.readReply(), "ERR not applied")
	busy.requireClosed()
	idle.requireClosed()
}

func TestAuthentication(t *testing.T) {
	network := newTLSTransport(t)
	readFile := func(name string) string { return network.readFile(t, name) }
	server, _ := startWithoutCluster(t, network.addCredentials(t, Config{Timeout: 10 * time.Millisecond}))
	dialTLS := func() *rawClient { return network.dial(t, server.Address()) }
	const reachesCluster = notApplied
	dialTLS().requireReplies(
		"GET a", "-NOAUTH .*", "INFO", "-NOAUTH .*", "HELLO 3", "-NOAUTH .*", "AUTH wrong", "-WRONGPASS .*",
		"AUTH admin "+readFile("read.password"), "-WRONGPASS .*", "GET a", "-NOAUTH .*",
		"AUTH "+readFile("read.password"), `\+OK`, "GET a", reachesCluster,
		"SET a 1", "-NOPERM User read has no permissions to run the 'set' command", "GETEX a EX 1", "-NOPERM .*", "DEL a",
		"-NOPERM .*",
		`EVAL "return 1" 0`, "-NOPERM .*", "SCRIPT FLUSH", "-NOPERM .*", "IDEMPOTENT k SET a 1", "-NOPERM .*",
		"MULTI", `\+OK`, "SET a 1", "-NOPERM .*", "EXEC", "-EXECABORT .*",
		"RESET", `\+RESET`, "GET a", "-NOAUTH .*",
		"HELLO 3 AUTH default "+readFile("write.password"), "%7 .*", "SET a 1", reachesCluster,
		"AUTH admin "+readFile("admin.password"), `\+OK`, "SET a 1", reachesCluster,
	)

	c := dialTLS()
	for range maxFailedLogins {
		c.requireReplies("AUTH wrong", "-WRONGPASS .*")
	}
	c.requireClosed()
	dialTLS().requireReplies("*1\r\n$1000000\r\n"+strings.Repeat("x", 2*maxUnauthenticated),
		"-ERR Protocol error: unauthenticated .*")

	plain := dial(t, server.Address())
	plain.writeText("PING\r\n")
	reply, _ := io.ReadAll(plain.reader)
	require.NotContains(t, string(reply), "PONG")
}

// FuzzCommands checks that each command gets exactly one reply, whatever its arguments.
func FuzzCommands(f *testing.F) {
	for name := range commands {
		f.Add(name + " k 10 ex 1")
	}
	server, _ := startWithoutCluster(f, Config{Timeout: time.Nanosecond})
	f.Fuzz(func(t *testing.T, line string) {
		words := strings.Split(line, " ")
		if name := getName([]byte(words[0])); name == "quit" || name == "post" || name == "host:" {
			return
		} else if strings.HasSuffix(name, "subscribe") {
			words = words[:min(len(words), 2)] // Each channel gets a reply.
		}
		c := dial(t, server.Address())
		failedSubscriptions := server.metrics.disconnects.WithLabelValues(reasonFailedSubscription)
		previousCount := testutil.ToFloat64(failedSubscriptions)
		c.writeText(encodeCommands(words, []string{"QUIT"}))
		name := getName([]byte(words[0]))
		if len(words) == 2 && len(words[1]) <= wire.MaxKeySize && (name == "subscribe" || name == "psubscribe") {
			if _, err := c.reader.Peek(1); err != nil { // A subscription that times out closes its connection instead.
				require.ErrorIs(t, err, io.EOF)
				require.Equal(t, previousCount+1, testutil.ToFloat64(failedSubscriptions))
				return
			}
		}
		c.readReply()
		require.Equal(t, "+OK\r\n", c.readReply())
	})
}

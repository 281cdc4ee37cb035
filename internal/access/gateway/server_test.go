package gateway

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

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
		"CLIENT GETNAME", `\$-1`, "HELLO 4", "-NOPROTO .*", "HELLO 3 SETNAME shop", `%7 .*proto :3 .*`, "CLIENT GETNAME", `\$4 shop`,
		"CLIENT SETINFO LIB-NAME x", `\+OK`, "CLIENT INFO", `=\d+ txt:id=1 .*name=shop .*resp=3`, "CLIENT KILL", "-ERR unknown subcommand 'KILL'. Try CLIENT HELP.",
		"CONFIG GET appendo*", `%1 \$10 appendonly \$3 yes`, "INFO persistence", `=\d+ txt:# Persistence loading:0`,
		"COMMAND INFO get nothing", `\*2 \*10 \$3 get :2 \*1 \+readonly :1 :1 :1 (\*0 ){4}_`, "COMMAND", `\*\d\d .*`,
		"HELLO 2", `\*14 .*`, "AUTH x", "-ERR AUTH <password> called without .*", "QUIT", `\+OK`,
	)
	c.requireClosed()
}

func TestUnreachableClusterGivesTryAgain(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{Timeout: 30 * time.Millisecond})
	dial(t, server.Address()).requireReplies("SET a 1", "-TRYAGAIN not applied: timed out.*", "DEL a b", "-TRYAGAIN .*", "SCAN 0", "-TRYAGAIN .*")
	require.EqualValues(t, 3, testutil.ToFloat64(server.metrics.failures.WithLabelValues("TRYAGAIN")))
}

func TestPartialDeleteIsNeverTryAgain(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	deleted := step{operation: wire.Operation{Opcode: wire.OpDelete}, result: wire.Result{Status: wire.StatusOK, Found: true}}
	refused := step{operation: deleted.operation, err: &dispatch.Error{Cause: dispatch.ErrTimeout}}
	unknown := step{operation: deleted.operation, err: &dispatch.Error{Cause: dispatch.ErrTimeout, Unknown: true}}
	for _, steps := range [][2]*step{{&deleted, &refused}, {&refused, &deleted}, {&refused, &unknown}, {&unknown, &refused}} {
		c := &connection{server: server}
		addToTally(c, steps[0])
		replyTally(c, steps[1])
		require.Regexp(t, "^-UNKNOWN ", string(c.output.Buffer))
	}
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

func TestConnectionAndIdleLimits(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{MaxConnections: 1})
	dial(t, server.Address()).requireReplies("PING", `\+PONG`)
	require.Equal(t, "-ERR max number of clients reached\r\n", dial(t, server.Address()).readReply())

	server, _ = startWithoutCluster(t, Config{IdleTimeout: 20 * time.Millisecond})
	dial(t, server.Address()).requireClosed()
}

func TestPipelineLargerThanTheSocketBuffersDoesNotDeadlock(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	c, payload := dial(t, server.Address()), strings.Repeat("x", 10_000)
	const commandCount = 4000
	c.writeText(strings.Repeat(encodeCommands([]string{"ECHO", payload}), commandCount))
	for range commandCount {
		require.Equal(t, "$10000\r\n"+payload+"\r\n", c.readReply())
	}
	c.requireReplies("PING", `\+PONG`)
	require.Zero(t, server.stalledBytes.Load())
}

func TestStalledConnectionIsClosedAtTheMemoryLimit(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{MaxStalledBytes: 4 << 20})
	stalled, other := dial(t, server.Address()), dial(t, server.Address())
	command := encodeCommands([]string{"ECHO", strings.Repeat("x", 100_000)})
	var err error
	for sentSize := 0; err == nil; sentSize += len(command) {
		require.Less(t, sentSize, maxReadAhead)
		_, err = io.WriteString(stalled.socket, command)
		other.requireReplies("PING", `\+PONG`)
	}
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Eventually(t, func() bool { return server.getConnectionCount() == 1 }, testTimeout, time.Millisecond)
	require.Zero(t, server.stalledBytes.Load())
}

func TestShutdownAnswersCommandsInProgress(t *testing.T) {
	server, shutDown := startWithoutCluster(t, Config{Timeout: 200 * time.Millisecond})
	idle, busy := dial(t, server.Address()), dial(t, server.Address())
	busy.writeText("GET a\r\n")
	require.Eventually(t, func() bool { return testutil.ToFloat64(server.metrics.commands) == 1 }, testTimeout, time.Millisecond)
	shutDown()
	require.False(t, server.Ready())
	require.Contains(t, busy.readReply(), "TRYAGAIN")
	busy.requireClosed()
	idle.requireClosed()
}

func TestAuthentication(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, security.Create(directory, nil))
	readFile := func(name string) string {
		contents, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		return strings.TrimSpace(string(contents))
	}
	credentials, err := security.Load(filepath.Join(directory, security.GatewayFile))
	require.NoError(t, err)
	server, _ := startWithoutCluster(t, Config{Credentials: credentials, Timeout: 10 * time.Millisecond})
	authorities := x509.NewCertPool()
	require.True(t, authorities.AppendCertsFromPEM([]byte(readFile(security.AuthorityCertificateFile))))
	dialTLS := func() *rawClient {
		socket, err := tls.Dial("tcp", server.Address(), &tls.Config{RootCAs: authorities})
		require.NoError(t, err)
		return newRawClient(t, socket)
	}
	const reachesCluster = "-TRYAGAIN .*"
	dialTLS().requireReplies(
		"GET a", "-NOAUTH .*", "INFO", "-NOAUTH .*", "HELLO 3", "-NOAUTH .*", "AUTH wrong", "-WRONGPASS .*",
		"AUTH admin "+readFile("read.password"), "-WRONGPASS .*", "GET a", "-NOAUTH .*",
		"AUTH "+readFile("read.password"), `\+OK`, "GET a", reachesCluster,
		"SET a 1", "-NOPERM User read has no permissions to run the 'set' command", "GETEX a EX 1", "-NOPERM .*", "DEL a", "-NOPERM .*",
		"HELLO 3 AUTH default "+readFile("write.password"), "%7 .*", "SET a 1", reachesCluster,
		"AUTH admin "+readFile("admin.password"), `\+OK`, "SET a 1", reachesCluster,
	)

	c := dialTLS()
	for range maxFailedLogins {
		c.requireReplies("AUTH wrong", "-WRONGPASS .*")
	}
	c.requireClosed()
	dialTLS().requireReplies("*1\r\n$1000000\r\n"+strings.Repeat("x", 2*maxUnauthenticated), "-ERR Protocol error: unauthenticated .*")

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
		}
		c := dial(t, server.Address())
		c.writeText(encodeCommands(words, []string{"QUIT"}))
		c.readReply()
		require.Equal(t, "+OK\r\n", c.readReply())
	})
}

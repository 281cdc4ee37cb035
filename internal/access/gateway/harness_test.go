package gateway

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
)

const testTimeout = time.Minute

// startServer starts a gateway in this process. shutDown also runs when the test ends.
func startServer(t testing.TB, config Config) (server *Server, shutDown func()) {
	config.ListenAddress = "127.0.0.1:0"
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	server, err := Start(config)
	require.NoError(t, err)
	shutDown = sync.OnceFunc(func() {
		done := make(chan struct{})
		server.Shutdown(func() { close(done) })
		<-done
	})
	t.Cleanup(shutDown)
	return server, shutDown
}

// rawClient exchanges commands for the exact bytes of their replies.
type rawClient struct {
	t      testing.TB
	socket net.Conn
	reader *bufio.Reader
}

func newRawClient(t testing.TB, socket net.Conn) *rawClient {
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	return &rawClient{t, socket, bufio.NewReader(socket)}
}

func dial(t testing.TB, address string) *rawClient {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	return newRawClient(t, socket)
}

func encodeCommands(commands ...[]string) string {
	var output resp.Writer
	for _, command := range commands {
		output.WriteArrayHeader(len(command))
		output.WriteStrings(command...)
	}
	return string(output.Buffer)
}

// writeText starts a new timeout, so that a long test does not depend on the machine's speed.
func (c *rawClient) writeText(text string) {
	require.NoError(c.t, c.socket.SetDeadline(time.Now().Add(testTimeout)))
	_, err := io.WriteString(c.socket, text)
	require.NoError(c.t, err)
}

// readReply returns the bytes of one reply.
func readReply(reader *bufio.Reader) (reply string, err error) {
	reply, err = reader.ReadString('\n')
	if err != nil {
		return reply, err
	}
	length, _ := strconv.Atoi(strings.TrimSpace(reply[1:]))
	switch kind := reply[0]; {
	case (kind == '$' || kind == '=') && length >= 0:
		body := make([]byte, length+2)
		_, err = io.ReadFull(reader, body)
		reply += string(body)
	case kind == '%':
		length *= 2
		fallthrough
	case kind == '*' || kind == '~' || kind == '>':
		for ; length > 0 && err == nil; length-- {
			var element string
			element, err = readReply(reader)
			reply += element
		}
	}
	return reply, err
}

func (c *rawClient) readReply() string {
	reply, err := readReply(c.reader)
	require.NoError(c.t, err)
	return reply
}

func (c *rawClient) runCommand(words ...string) string {
	c.writeText(encodeCommands(words))
	return c.readReply()
}

// requireReplies sends the inline commands of script as one pipeline. Each is followed in script by a
// regular expression for its reply, in which a space stands for CRLF.
func (c *rawClient) requireReplies(script ...string) {
	c.t.Helper()
	var pipeline string
	for index := 0; index < len(script); index += 2 {
		pipeline += script[index] + "\r\n"
	}
	c.writeText(pipeline)
	for index := 0; index < len(script); index += 2 {
		reply := strings.TrimSpace(strings.ReplaceAll(c.readReply(), "\r\n", " "))
		require.Regexp(c.t, "^"+script[index+1]+"$", reply, "%.100s", script[index])
	}
}

// closeConnection takes effect at once. A mere Close sends nothing while a child process of a parallel test has a copy
// of the descriptor, between its fork and its exec.
func (c *rawClient) closeConnection() {
	socket := c.socket.(*net.TCPConn)
	require.NoError(c.t, socket.CloseRead())
	_ = socket.CloseWrite() // It fails if the kernel has already reset the connection.
	require.NoError(c.t, socket.Close())
}

func (c *rawClient) requireClosed() {
	rest, err := io.ReadAll(c.reader)
	require.NoError(c.t, err)
	require.Empty(c.t, string(rest))
}

// testTransport is plain TCP, or TLS with passwords if it has a directory of credentials.
type testTransport struct{ directory string }

func newTLSTransport(t testing.TB) testTransport {
	directory := t.TempDir()
	require.NoError(t, security.Create(directory, nil))
	return testTransport{directory}
}

// runOnTransports runs test in parallel with and without TLS.
func runOnTransports(t *testing.T, test func(t *testing.T, network testTransport)) {
	t.Parallel()
	for name, network := range map[string]testTransport{"TCP": {}, "TLS": newTLSTransport(t)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, network)
		})
	}
}

func (n testTransport) readFile(t testing.TB, name string) string {
	contents, err := os.ReadFile(filepath.Join(n.directory, name))
	require.NoError(t, err)
	return strings.TrimSpace(string(contents))
}

func (n testTransport) addCredentials(t testing.TB, config Config) Config {
	if n.directory != "" {
		var err error
		config.Credentials, err = security.Load(filepath.Join(n.directory, security.GatewayFile))
		require.NoError(t, err)
		// Tests stall operations with an unreachable catalog, and a gateway without users would refuse them instead.
		config.Users = users.NewDirectory()
		config.Users.ApplyDirective(nil)
	}
	return config
}

func (n testTransport) dial(t testing.TB, address string) *rawClient {
	if n.directory == "" {
		return dial(t, address)
	}
	authorities := x509.NewCertPool()
	require.True(t, authorities.AppendCertsFromPEM([]byte(n.readFile(t, security.AuthorityCertificateFile))))
	socket, err := tls.Dial("tcp", address, &tls.Config{RootCAs: authorities})
	require.NoError(t, err)
	return newRawClient(t, socket)
}

func (n testTransport) dialAsWriter(t testing.TB, address string) *rawClient {
	c := n.dial(t, address)
	if n.directory != "" {
		c.requireReplies("AUTH "+n.readFile(t, "write.password"), `\+OK`)
	}
	return c
}

package gateway

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

func TestLoneGets(t *testing.T) {
	t.Parallel()
	for _, isSecure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS=", isSecure), func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, localcluster.Options{Groups: 1, Secure: isSecure})
			var network testTransport
			if isSecure {
				network.directory = filepath.Dir(cluster.CredentialsFile)
			}
			config := network.addCredentials(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
			config.Users = nil
			server, _ := startServer(t, config)
			require.Eventually(t, server.Ready, testTimeout, time.Millisecond)
			for _, test := range []func(*testing.T, *rawClient, *Server){
				testLoneGetsOfAllSizes, testWriteBehindALoneGet, testLoneGetsOfAClientThatDoesNotRead, testLoneGetBeforeAClose,
			} {
				c := network.dialAsWriter(t, server.Address())
				c.requireReplies("SET key 0", ok)
				test(t, c, server)
				require.NoError(t, c.socket.Close())
				require.Eventually(t, func() bool { return server.budget.Used() == 0 }, testTimeout, time.Millisecond)
			}
		})
	}
}

func testLoneGetsOfAllSizes(t *testing.T, c *rawClient, _ *Server) {
	for _, size := range []int{0, smallValueSize, smallValueSize + 1, 1, largeValueSize, 1 << 20, 1} {
		value := strings.Repeat("v", size)
		require.Equal(t, "+OK\r\n", c.runCommand("SET", "key", value))
		for range 3 {
			requireLargeReply(t, fmt.Sprintf("$%d\r\n%s\r\n", size, value), c.runCommand("GET", "key"))
			require.Equal(t, "$-1\r\n", c.runCommand("get", "absent"))
		}
	}
}

// The write arrives at any stage of the GET.
func testWriteBehindALoneGet(t *testing.T, c *rawClient, _ *Server) {
	for count := range 200 {
		c.writeText(encodeCommands([]string{"GET", "key"}))
		time.Sleep(time.Duration(count%20) * 20 * time.Microsecond)
		c.writeText(encodeCommands([]string{"INCR", "key"}))
		require.Regexp(t, fmt.Sprintf(`^\$\d\r\n%d\r\n$`, count), c.readReply())
		require.Equal(t, fmt.Sprintf(":%d\r\n", count+1), c.readReply())
	}
}

// Each GET follows the reply to the previous one, until those have filled the socket.
func testLoneGetsOfAClientThatDoesNotRead(t *testing.T, c *rawClient, server *Server) {
	value := strings.Repeat("v", smallValueSize)
	require.Equal(t, "+OK\r\n", c.runCommand("SET", "key", value))
	var socket *rawSocket
	var writer *replyWriter
	server.visitConnections(func(served *connection) {
		if served.rawSocket.RemoteAddr().String() == c.socket.LocalAddr().String() {
			socket = &served.rawSocket
			writer = &served.writer
		}
	})
	require.NoError(t, socket.Conn.(*net.TCPConn).SetWriteBuffer(1))
	count := 0
	for isBlocked := false; !isBlocked; count++ {
		previousTime := socket.writeEndTime.Load()
		c.writeText(encodeCommands([]string{"GET", "key"}))
		for sendTime := time.Now(); !isBlocked && socket.writeEndTime.Load() == previousTime; {
			time.Sleep(50 * time.Microsecond)
			isBlocked = time.Since(sendTime) > 2*stallDelay && writer.writeTime.Load() > previousTime
		}
	}
	for range count {
		require.Equal(t, fmt.Sprintf("$%d\r\n%s\r\n", len(value), value), c.readReply())
	}
	c.requireReplies("PING", `\+PONG`)
}

func testLoneGetBeforeAClose(t *testing.T, c *rawClient, _ *Server) {
	c.writeText(encodeCommands([]string{"GET", "key"}))
	require.NoError(t, c.socket.(interface{ CloseWrite() error }).CloseWrite())
	require.Equal(t, "$1\r\n0\r\n", c.readReply())
	c.requireClosed()
}

package gateway

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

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

// The client behaves like go-redis 8: it has no handshake, and resends a pipeline whose replies take over readTimeout.
// Valkey needs milliseconds. The capacity limit makes the gateway need 100 s on any machine.
func TestSlowPipelineAppliesOnce(t *testing.T) {
	t.Parallel()
	const (
		readTimeout = 3 * time.Second
		unitCount   = 5000
	)
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1, NoAutoSplit: true, CapacityLimit: unitCount / 100})
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: maxPipelineLimit})
	longTimeoutServer, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	observer := dial(t, longTimeoutServer.Address())
	observer.requireReplies("SET first 0", ok)
	pipeline := "incr first\r\n" + strings.Repeat("incr other\r\nscan 0\r\n", unitCount)

	c := dial(t, server.Address())
	c.writeText(pipeline)
	require.Equal(t, ":1\r\n", c.readReply())
	require.NoError(t, c.socket.SetDeadline(time.Now().Add(readTimeout)))
	var err error
	for index := 0; index < 2*unitCount && err == nil; index++ {
		_, err = readReply(c.reader)
	}
	require.NoError(t, c.socket.Close())
	if err != nil {
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		c = dial(t, server.Address())
		c.writeText(pipeline)
		c.readReply()
		require.NoError(t, c.socket.Close())
	}

	var violation error
	if reply := observer.runCommand("INCRBY", "first", "0"); reply != ":1\r\n" {
		violation = fmt.Errorf("the first INCR applied %s times", strings.Trim(reply, ":\r\n"))
	}
	knownbug.ExpectFailure(t, "slow-pipeline-applies-again", "applied 2 times", violation)
}

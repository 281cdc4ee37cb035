package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestClientBeyondTheConnectionLimitGetsTheReason(t *testing.T) {
	suite.RequireFull(t)
	runOnTransports(t, func(t *testing.T, network testTransport) {
		server, _ := startWithoutCluster(t, network.addCredentials(t, Config{MaxConnections: 1, Timeout: time.Minute}))
		blockEngines(t, server)
		busy := network.dialAsWriter(t, server.Address())
		commandCount := 1.0
		if network.directory != "" {
			commandCount++ // AUTH.
		}
		busy.writeText("GET a\r\n")
		waitForCommands(t, server, commandCount)
		refused := network.dial(t, server.Address())
		require.Equal(t, refusalReply, refused.readReply())
		refused.requireClosed()
	})
}

func TestSilentConnectionsDelayNoHandshake(t *testing.T) {
	network := newTLSTransport(t)
	server, _ := startWithoutCluster(t, network.addCredentials(t, Config{}))
	first := network.dialAsWriter(t, server.Address())
	for range 100 {
		dial(t, server.Address())
	}
	network.dialAsWriter(t, server.Address()).requireReplies("PING", `\+PONG`)
	first.requireReplies("PING", `\+PONG`)
}

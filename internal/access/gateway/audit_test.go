package gateway

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusalsAreLogged(t *testing.T) {
	t.Parallel()
	network := newTLSTransport(t)
	logFile, err := os.Create(filepath.Join(network.directory, "log"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, logFile.Close()) })
	config := Config{Logger: slog.New(slog.NewTextHandler(logFile, nil))}
	server, _ := startWithoutCluster(t, network.addCredentials(t, config))
	c := network.dial(t, server.Address())
	c.requireReplies("AUTH outdated", "-WRONGPASS .*", "AUTH "+network.readFile(t, "read.password"), `\+OK`,
		"SET secret 1", "-NOPERM .*")
	log := network.readFile(t, "log")
	peer := "peer=" + c.socket.LocalAddr().String()
	require.Contains(t, log, `"refused a Redis password" `+peer)
	require.Contains(t, log, `"refused a Redis command" command=set user=read role=read `+peer)
	require.NotRegexp(t, "outdated|secret", log)
}

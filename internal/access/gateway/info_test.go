package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

func TestInfoCountsTheCommandsOfAllConnections(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	server, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	first := dial(t, server.Address())
	first.requireReplies("SET a 1", ok, "GET a", `\$1 1`, "GET b", `\$-1`, "NOSUCH", "-ERR .*", "MGET a b c", `\*3 .*`)
	// Its bytes are counted once the write has returned, which the next command follows.
	first.requireReplies("PING", `\+PONG`)
	second := dial(t, server.Address())
	second.requireReplies("GET a", `\$1 1`)
	info := second.runCommand("INFO", "all")
	for _, field := range []string{
		"total_connections_received:2", "total_commands_processed:6", "keyspace_hits:3", "keyspace_misses:3",
		"cmdstat_get:calls=3,.*", "cmdstat_mget:calls=1,.*", "total_net_input_bytes:79",
		`total_net_output_bytes:[1-9]\d+`, `used_memory:[1-9]\d+`, `used_cpu_user:\d+\.\d+`,
	} {
		require.Regexp(t, "\n"+field+"\r\n", info)
	}
	require.NotContains(t, second.runCommand("INFO"), "cmdstat")
}

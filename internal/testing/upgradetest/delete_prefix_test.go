package upgradetest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// The second gateway cannot decode a span deletion.
func TestPrefixIsDeletedAfterAChangeToAGatewayOfThePreviousRelease(t *testing.T) {
	runForEachRelease(t, checkDeletionAfterGatewayChange)
}

func checkDeletionAfterGatewayChange(t *testing.T, from release) {
	previous := from.executable
	options := localcluster.Options{Groups: 1, NoAutoSplit: true, GatewayTimeout: waitTimeout / 4}
	c := mixedCluster{clustertest.Start(t, options), t}
	gateway, err := c.FindProcess("gateway")
	require.NoError(t, err)
	relayed := connectClient(t, client.Config{Gateway: gateway.RelayAddress})
	for _, key := range []string{"event/1", "event/2", "event0"} {
		_, err := relayed.Put(t.Context(), key, []byte("1"))
		require.NoError(t, err)
	}

	require.NoError(t, c.Kill(gateway.Name))
	restartProcess(t, c.Cluster, gateway.Name, previous)
	waitUntil(t, "the gateway to be ready", func() bool { return c.readPage(gateway.Name, "/readyz") != "" })
	require.NoError(t, relayed.DeletePrefix(t.Context(), "event/"))
	var keys []string
	for entry, err := range relayed.ScanPrefix(t.Context(), "event") {
		require.NoError(t, err)
		keys = append(keys, entry.Key)
	}
	require.Equal(t, []string{"event0"}, keys)
}

func TestPrefixIsDeletedOnNodesOfThePreviousRelease(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, from release) {
		options := localcluster.Options{Executable: from.executable, Groups: 1, NoAutoSplit: true}
		c := mixedCluster{clustertest.Start(t, options), t}
		gateway, err := c.FindProcess("gateway")
		require.NoError(t, err)
		restartProcess(t, c.Cluster, gateway.Name, clustertest.BuildExecutable(t))
		for _, config := range []client.Config{{Endpoints: c.Endpoints, Direct: true}, {Gateway: gateway.RelayAddress}} {
			connection := connectClient(t, config)
			_, err := connection.Put(t.Context(), "event/1", []byte("1"))
			require.NoError(t, err)
			require.NoError(t, connection.DeletePrefix(t.Context(), "event/"))
			require.Empty(t, readEntries(t, c.Cluster))
		}
	})
}

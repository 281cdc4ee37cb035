package upgradetest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// The client has learned of span deletions from its first gateway, and the second one cannot decode them.
func TestPrefixIsDeletedAfterAChangeToAGatewayOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	previous := buildRelease(t, previousReleaseCommit)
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

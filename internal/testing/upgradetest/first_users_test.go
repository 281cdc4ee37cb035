package upgradetest

import (
	"os/exec"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// Storage nodes of the previous release have no method that returns users, and reject the field for their versions.
func TestGatewayStartsWithoutCatalogLeaderAmongStorageNodesOfThePreviousRelease(t *testing.T) {
	previous := buildRelease(t, previousReleaseCommit)
	current := clustertest.BuildExecutable(t)
	options := localcluster.Options{Executable: previous, Secure: true, NoAutoSplit: true, GatewayTimeout: waitTimeout / 4}
	c := mixedCluster{clustertest.Start(t, options), t}
	waitUntilSafeToStop := func(name string) {
		waitUntil(t, "the permission to stop "+name, func() bool {
			return exec.Command(c.Executable, "node", "safe-to-stop", name, "--dir", c.Directory()).Run() == nil
		})
	}
	require.NoError(t, c.Kill("gateway"))
	waitUntilSafeToStop("catalog-1")
	restartProcess(t, c.Cluster, "catalog-1", current)
	waitUntil(t, "catalog-1 to have the routes", func() bool {
		return exec.Command(c.Executable, "put", "a", "0", "--endpoints", c.Endpoints[0], "--credentials",
			c.CredentialsFile).Run() == nil
	})
	waitUntilSafeToStop("catalog-2")
	require.NoError(t, c.Kill("catalog-2"))
	require.NoError(t, c.Kill("catalog-3"))
	require.NoError(t, c.Restart("gateway"))

	tlsConfig, password, err := c.ReadPasswordAccess()
	require.NoError(t, err)
	gateway := redis.NewClient(&redis.Options{
		Addr: c.RedisAddress, TLSConfig: tlsConfig, Password: password, ReadTimeout: waitTimeout, DisableIdentity: true,
	})
	defer func() { _ = gateway.Close() }()
	waitUntil(t, "a write through the gateway", func() bool { return gateway.Set(t.Context(), "a", "1", 0).Err() == nil })
	require.Equal(t, "1", gateway.Get(t.Context(), "a").Val())
}

// Storage nodes of the latest release have users, and reject the field for their versions.
func TestUnconfirmedGatewayServesAmongStorageNodesOfTheLatestRelease(t *testing.T) {
	options := localcluster.Options{
		Executable: buildRelease(t, latestReleaseCommit), Secure: true, NoAutoSplit: true, GatewayTimeout: waitTimeout / 4,
	}
	c := mixedCluster{clustertest.Start(t, options), t}
	waitUntil(t, "a change of the users", func() bool {
		return exec.Command(c.Executable, "user", "update", "read", "--rate", "7", "--dir", c.Directory()).Run() == nil
	})
	restartProcess(t, c.Cluster, "gateway", clustertest.BuildExecutable(t))
	tlsConfig, password, err := c.ReadPasswordAccess()
	require.NoError(t, err)
	gateway := redis.NewClient(&redis.Options{
		Addr: c.RedisAddress, TLSConfig: tlsConfig, Password: password, ReadTimeout: waitTimeout, DisableIdentity: true,
	})
	defer func() { _ = gateway.Close() }()
	waitUntil(t, "a write through the gateway", func() bool { return gateway.Set(t.Context(), "a", "1", 0).Err() == nil })

	for _, name := range []string{"catalog-1", "catalog-2", "catalog-3"} {
		require.NoError(t, c.Kill(name))
	}
	time.Sleep(users.ConfirmationDuration) // A longer delay changes nothing.
	waitUntil(t, "a write without the catalog", func() bool { return gateway.Set(t.Context(), "a", "2", 0).Err() == nil })
}

package controller

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestClusterOfMixedBuildsStartsAtTheLowerVersion(t *testing.T) {
	t.Parallel()
	c := newEmptyCluster(t, replication.Limits{})
	oldName := catalogNames[2]
	c.configure = func(config *serverconfig.Config) { config.MaxClusterVersion = version.MinCluster }
	c.restart(oldName)
	bootstrap := c.newBootstrap(nil)
	bootstrap.Initialize.Settings.ClusterVersion = 0
	require.NoError(t, c.bootstrap(catalogNames[0], bootstrap))
	require.Equal(t, version.MinCluster, c.waitUntilHealthy().ClusterVersion)
	require.NotEqual(t, oldName, c.getLeader(keyspace.CatalogGroup))

	c.configure = nil
	c.restart(oldName)
	c.waitForStatus(func(status documents.Status) bool { return status.ClusterVersion == version.MaxCluster })
}

func TestStatusNamesANodeThatCannotStoreTheClusterVersion(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	next := version.MaxCluster + 1
	isDiskFull := false
	c.configure = func(config *serverconfig.Config) {
		config.MaxClusterVersion = next
		if config.Name == "n1a" {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isDiskFull && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "identity") {
					return syscall.ENOSPC
				}
				return nil
			}))
		}
	}
	c.restart("n1a", "n1b", "n1c")
	c.waitUntilHealthy()
	isDiskFull = true
	c.restart(catalogNames...)
	c.RunFor(4 * timing.MaxHeartbeatAge)
	warnings := c.getStatus().ListWarnings(time.Now())
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], "until n1a has stored the next one")

	isDiskFull = false
	status := c.waitForStatus(func(status documents.Status) bool { return status.ClusterVersion == next })
	require.Empty(t, status.ListWarnings(time.Now()))
}

// startClusterOfVersion4 returns a cluster whose last catalog node and storage nodes support no later version.
func startClusterOfVersion4(t *testing.T) *testCluster {
	return startClusterOfVersion4WithLimits(t, replication.Limits{})
}

func startClusterOfVersion4WithLimits(t *testing.T, logLimits replication.Limits) *testCluster {
	c := newEmptyCluster(t, logLimits)
	c.configure = func(config *serverconfig.Config) { config.MaxClusterVersion = version.Cluster4 }
	c.restart(catalogNames[2])
	c.initializeGroups(1, &pb.ClusterSettings{ClusterVersion: version.Cluster4})
	return c
}

// finishUpgrade runs c until it has cluster version 5, and returns the end of the last lease of version 4.
func finishUpgrade(c *testCluster) (leaseEnd time.Duration) {
	c.configure = nil
	c.restart(catalogNames[2], "n1a", "n1b", "n1c")
	for deadline := c.Now() + time.Minute; ; c.RunFor(timing.GatewayHeartbeatInterval / 10) {
		require.Less(c.t, c.Now(), deadline)
		requestTime := c.Now()
		recordLease := func(list *pb.GatewayList, _ error) {
			if list.GetClusterVersion() != version.Cluster5 && list.GetIsFromLeader() && !list.GetIsVersionStepDue() {
				leaseEnd = max(leaseEnd, requestTime+timing.VersionLease)
			}
		}
		var leaderVersion uint32
		for _, name := range catalogNames {
			if controller := c.processes[name].controller; controller.IsLeader() {
				controller.registerGateway(&pb.RegisterGatewayRequest{Name: "gateway"}, recordLease)
				controller.listGateways(&pb.ListGatewaysRequest{},
					func(list *pb.GatewayList, _ error) { leaderVersion = list.GetClusterVersion() })
			}
		}
		if leaderVersion == version.Cluster5 {
			break
		}
	}
	require.NotZero(c.t, leaseEnd)
	return leaseEnd
}

func TestClusterWithAFeedRaisesItsVersionOnlyAfterTheLeasesOfGateways(t *testing.T) {
	t.Parallel()
	c := startClusterOfVersion4(t)
	mustCall(c, api.UpdateSettings, &pb.UpdateSettingsRequest{RequestId: 1, CreateFeed: &pb.Feed{Name: "seats"}})
	leaseEnd := finishUpgrade(c)
	require.GreaterOrEqual(t, c.Now(), leaseEnd)
}

func TestFirstFeedWaitsForTheLeasesOfGateways(t *testing.T) {
	t.Parallel()
	for _, restartsLeader := range []bool{false, true} {
		c := startClusterOfVersion4(t)
		leaseEnd := finishUpgrade(c)
		require.Less(t, c.Now(), leaseEnd, "a cluster without a feed delays no step")
		if restartsLeader {
			c.restart(c.getLeader(keyspace.CatalogGroup))
		}
		mustCall(c, api.UpdateSettings, &pb.UpdateSettingsRequest{RequestId: 1, CreateFeed: &pb.Feed{Name: "seats"}})
		require.GreaterOrEqual(t, c.Now(), leaseEnd)
	}
}

// No node applies the step after its restart.
func TestFirstFeedWaitsForTheLeasesAfterARestartFromACheckpoint(t *testing.T) {
	t.Parallel()
	limits := smallLogLimits
	limits.CheckpointBytes = 1
	c := startClusterOfVersion4WithLimits(t, limits)
	leaseEnd := finishUpgrade(c)
	c.RunFor(time.Second)
	c.restart(catalogNames...)
	c.waitUntilHealthy()
	require.Less(t, c.Now(), leaseEnd)
	mustCall(c, api.UpdateSettings, &pb.UpdateSettingsRequest{RequestId: 1, CreateFeed: &pb.Feed{Name: "seats"}})
	require.GreaterOrEqual(t, c.Now(), leaseEnd)
}

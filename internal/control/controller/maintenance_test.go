package controller

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

func (c *testCluster) restart(names ...string) {
	c.kill(names...)
	c.start(names...)
}

func (c *testCluster) startOnHost(host string, names ...string) {
	c.configure = func(config *serverconfig.Config) { config.Host = host }
	c.start(names...)
	c.configure = nil
}

func (c *testCluster) waitForMembers(group uint32, expected ...string) {
	c.t.Helper()
	c.waitForStatus(func(status documents.Status) bool {
		names := listMemberNames(status, status.Groups[group-1].ID)
		return isHealthy(status) && slices.Equal(slices.Sorted(slices.Values(names)), expected)
	})
}

func TestRemovedNodeStaysOutUntilItIsAdded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, &pb.ClusterSettings{ReplacementDelayMs: 3000})
	c.start("spare-a")
	c.waitForStatus(func(status documents.Status) bool { return len(status.Spares) == 1 })
	c.kill("n1a")
	c.waitForMembers(1, "n1b", "n1c", "spare-a")
	mustCall(c, api.RemoveNode, &pb.RemoveNodeRequest{Name: "n1a"})

	c.restart(catalogNames...)
	c.start("n1a")
	c.kill("spare-a")
	c.RunFor(15 * time.Second)
	status := c.getStatus()
	require.Empty(t, status.Spares)
	require.Equal(t, []string{"n1a"}, status.RemovedNodes)
	require.Zero(t, c.describe("n1a").ReplicaId, "the node erases its old replica and receives no other")
	down, _, _ := status.FindReplica("spare-a")
	require.Contains(t, down.ReplacementError, "none of the 0 running spares")

	mustCall(c, api.RemoveNode, &pb.RemoveNodeRequest{Name: "n1a", Cancel: true})
	c.waitForMembers(1, "n1a", "n1b", "n1c")
}

func TestDrainedHostBecomesAndStaysEmpty(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, nil)
	c.start("idle-a")
	c.startOnHost("other-host", "s1a")
	c.waitForStatus(func(status documents.Status) bool { return len(status.Spares) == 2 })
	_, err := callGroup(c, c.catalog, api.DrainHost, &pb.DrainHostRequest{Host: "no-such-host"})
	require.ErrorContains(t, err, "no node has the host")

	mustCall(c, api.DrainHost, &pb.DrainHostRequest{Host: "host-a"})
	c.waitForMembers(1, "n1b", "n1c", "s1a")
	c.RunFor(5 * time.Second)
	waiting, _, found := c.getStatus().FindReplica("n2a")
	require.True(t, found, "the spares on the drained host are not used")
	require.NotEmpty(t, waiting.ReplacementError)
	_, err = callGroup(c, c.catalog, api.ReplaceNode, &pb.ReplaceNodeRequest{Name: "n2a", Spare: "n1a"})
	require.ErrorContains(t, err, "drained host")

	c.startOnHost("other-host", "s2a")
	c.waitForMembers(2, "n2b", "n2c", "s2a")
	mustCall(c, api.DrainHost, &pb.DrainHostRequest{Host: "host-a", Cancel: true})
	mustCall(c, api.ReplaceNode, &pb.ReplaceNodeRequest{Name: "s2a", Spare: "n2a"})
	c.waitForMembers(2, "n2a", "n2b", "n2c")
}

func TestPlacementViolationIsReportedAndRepaired(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, &pb.ClusterSettings{ReplacementDelayMs: time.Hour.Milliseconds()})
	c.kill("n1b")
	c.startOnHost("host-a", "n1b")
	status := c.waitForStatus(func(status documents.Status) bool {
		return isHealthy(status) && status.Groups[0].PlacementViolation != ""
	})
	require.Contains(t, status.ListWarnings(time.Now())[0], `share the host "host-a"`)

	c.start("spare-b")
	c.waitForMembers(1, "n1a", "n1c", "spare-b")
	c.RunFor(time.Second)
	require.Empty(t, c.getStatus().ListWarnings(time.Now()))
}

func TestClusterReturnsWithEveryAddressChanged(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, nil)
	c.split(2, "m")
	c.waitUntilHealthy()
	names := slices.Sorted(maps.Keys(c.processes))
	endpoints := []string{"new-catalog-a", "new-catalog-b", "new-catalog-c"}
	c.configure = func(config *serverconfig.Config) {
		config.ListenAddress = "new-" + config.Name
		config.Endpoints = endpoints
	}
	c.restart(names...)
	c.catalog = rpc.NewGroup(c.calls, endpoints, time.Second)
	hasOldAddress := func(replica documents.ReplicaStatus) bool { return replica.Address != "new-"+replica.Name }
	c.waitForStatus(func(status documents.Status) bool {
		return isHealthy(status) && !slices.ContainsFunc(status.ListAllGroups(), func(group documents.GroupStatus) bool {
			return slices.ContainsFunc(group.Replicas, hasOldAddress)
		})
	})
	c.split(1, "t")
	c.waitUntilHealthy()
}

func TestClusterVersionRisesOnceEveryMemberSupportsIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	next := version.MaxCluster + 1
	c.configure = func(config *serverconfig.Config) { config.MaxClusterVersion = next }
	for _, name := range slices.Sorted(maps.Keys(c.processes)) {
		require.Equal(t, version.MaxCluster, c.getStatus().ClusterVersion, "before the upgrade of %s", name)
		c.kill(name)
		c.RunFor(2 * timing.MaxHeartbeatAge)
		require.Equal(t, version.MaxCluster, c.getStatus().ClusterVersion, "while %s is down", name)
		c.start(name)
		c.waitUntilHealthy()
	}
	c.waitForStatus(func(status documents.Status) bool { return status.ClusterVersion == next })

	old := &pb.RegisterNodeRequest{Node: &pb.NodeRecord{Name: "old", Address: "old"}, MaxClusterVersion: next - 1}
	_, err := callGroup(c, c.catalog, api.RegisterNode, old)
	require.ErrorContains(t, err, "upgrade it")
}

// Otherwise the previous build could open a directory whose log has entries of the new version.
func TestClusterVersionRisesOnlyOnceEveryRunningNodeHasStoredIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.start("spare-a", "spare-b")
	next := version.MaxCluster + 1
	c.configure = func(config *serverconfig.Config) { config.MaxClusterVersion = next }
	upgrade := func(name string) {
		c.kill(name)
		c.start(name)
	}
	for _, name := range slices.Concat(catalogNames, []string{"n1a", "n1b", "n1c"}) {
		upgrade(name)
		c.waitUntilHealthy()
	}
	c.kill("spare-b")
	c.RunFor(2 * timing.MaxHeartbeatAge)
	require.Equal(t, version.MaxCluster, c.getStatus().ClusterVersion, "beside a running spare of the previous build")

	view := c.processes[c.getLeader(keyspace.CatalogGroup)].controller.View()
	upgrade("spare-a")
	require.True(t, c.RunUntil(func() bool { return view.Settings().GetClusterVersion() == next }, waitTimeout))
	names := slices.Sorted(maps.Keys(c.processes))
	c.kill(names...)
	c.configure = nil
	for _, name := range names {
		if name != "spare-b" {
			require.ErrorContains(t, c.startProcess(name), "supports cluster version", name)
		}
	}
}

func TestPartitionedSpareOfThePreviousBuildDelaysTheClusterVersion(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	members := slices.Sorted(maps.Keys(c.processes))
	c.start("spare-a")
	c.configure = func(config *serverconfig.Config) { config.MaxClusterVersion = version.MaxCluster + 1 }
	for _, name := range members {
		c.restart(name)
		c.waitUntilHealthy()
	}
	c.RunFor(2 * timing.MaxHeartbeatAge)
	require.Equal(t, version.MaxCluster, c.getStatus().ClusterVersion)
	for _, name := range members {
		c.SetBlocked("spare-a", name, true)
		c.SetBlocked(name, "spare-a", true)
	}
	c.RunFor(15 * time.Second)
	require.Equal(t, version.MaxCluster, c.getStatus().ClusterVersion)

	// Its silence equals that of a dead spare, which must not prevent the upgrade.
	c.RunFor(silentSpareTimeout)
	var violation error
	if c.getStatus().ClusterVersion != version.MaxCluster {
		violation = errors.New("the cluster version rose beside a running spare of the previous build")
	}
	knownbug.ExpectFailure(t, "silent-spare-ends-rollback", "the cluster version rose", violation)
}

func TestCutKeysLeaveTheHistoryAfterItsRetention(t *testing.T) {
	t.Parallel()
	const key = "buyer/alice@example.com"
	c := newCluster(t, 2, &pb.ClusterSettings{SchedulerPaused: true})
	_, err := callGroup(c, c.catalog, api.UpdateSettings, &pb.UpdateSettingsRequest{HistoryRetentionMs: new(int64(0))})
	require.ErrorContains(t, err, "outside")
	mustCall(c, api.UpdateSettings, &pb.UpdateSettingsRequest{HistoryRetentionMs: new(int64(10_000))})
	cutVersion := c.split(0, key)
	require.Len(t, mustCall(c, api.ListRoutes, &pb.ListRoutesRequest{}).Routes, 2) // The leader caches a listing.
	mustCall(c, api.ChangeManually, &pb.ManualChangeRequest{Action: &pb.ManualChangeRequest_Merge{Merge: []byte(key)}})
	isKeyStored := func() bool {
		image := c.processes[catalogNames[0]].controller.machine.state.Capture()()
		return slices.ContainsFunc(image.History, func(delta *pb.VersionDelta) bool { return len(delta.Before) == 2 }) ||
			len(image.Decisions) > 0
	}
	c.RunFor(9 * time.Second)
	require.True(t, isKeyStored())

	c.RunFor(2 * time.Second)
	require.False(t, isKeyStored())
	_, err = callGroup(c, c.catalog, api.ListRoutes, &pb.ListRoutesRequest{Version: cutVersion})
	require.ErrorContains(t, err, "not available")
	_, err = callGroup(c, c.catalog, api.ListRoutes, &pb.ListRoutesRequest{Version: cutVersion, Start: []byte("a")})
	require.ErrorContains(t, err, "not available")
	require.Len(t, mustCall(c, api.ListRoutes, &pb.ListRoutesRequest{}).Routes, 1)

	c.restart(catalogNames...)
	c.waitUntilHealthy()
	c.split(2, "m")
	c.waitUntilHealthy()
}

func TestRepeatedGroupTotalAddsNoGroup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.start("n2a", "n2b", "n2c", "n3a", "n3b", "n3c")
	c.waitForStatus(func(status documents.Status) bool { return len(status.Spares) == 6 })
	require.Equal(t, []uint32{2}, mustCall(c, api.AddGroups, &pb.AddGroupsRequest{Count: 2, IsTotal: true}).Groups)
	require.Empty(t, mustCall(c, api.AddGroups, &pb.AddGroupsRequest{Count: 2, IsTotal: true}).Groups)
}

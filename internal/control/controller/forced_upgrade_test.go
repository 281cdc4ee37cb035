package controller

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

func newClusterBelowVersion3(t *testing.T, groupCount int) *testCluster {
	c := newEmptyCluster(t, smallLogLimits)
	c.configure = func(config *serverconfig.Config) { config.MaxClusterVersion = version.MinCluster }
	c.restart(catalogNames[0])
	c.initializeGroups(groupCount, &pb.ClusterSettings{SchedulerPaused: true, ClusterVersion: version.MinCluster})
	return c
}

func (c *testCluster) upgradeToVersion3() {
	require.Less(c.t, c.getStatus().ClusterVersion, version.Cluster3)
	c.configure = nil
	for _, name := range slices.Sorted(maps.Keys(c.processes)) {
		c.restart(name)
	}
	c.waitForStatus(func(status documents.Status) bool { return status.ClusterVersion >= version.Cluster3 })
	c.RunFor(5 * time.Second)
}

// loseGroupEntries runs change while the third replica of the group with prefix is down, and then forces a recovery
// from its log.
func (c *testCluster) loseGroupEntries(prefix string, change func()) {
	c.kill(prefix + "c")
	change()
	c.kill(prefix+"a", prefix+"b")
	c.start(prefix + "c")
	c.forceRecovery(prefix + "c")
	c.start(prefix+"a", prefix+"b")
	c.RunFor(15 * time.Second)
}

func (c *testCluster) moveRange(group uint32, start string) {
	c.split(group, start)
	c.waitForStatus(func(status documents.Status) bool { return status.PendingHandoffs == 0 })
}

func (c *testCluster) getPhase(name, key string) ownership.Phase {
	return c.processes[name].node.Ownership().Find([]byte(key)).Phase
}

func TestCatalogThatWasForcedBeforeTheUpgradeDrainsNoGroupThatIsAhead(t *testing.T) {
	c := newClusterBelowVersion3(t, 2)
	c.loseGroupEntries("catalog-", func() { c.moveRange(2, "m") })
	c.upgradeToVersion3()
	_, err := callGroup(c, c.catalog, api.DrainGroup, &pb.DrainGroupRequest{Group: 2})
	require.ErrorContains(t, err, "has applied route version")
}

// Both groups of the move have had forced recoveries that lost nothing. The cuts issue the lost version again.
func TestUpgradeUndoesNoMoveThatAForcedCatalogHasLost(t *testing.T) {
	c := newClusterBelowVersion3(t, 3)
	c.moveRange(3, "x")
	c.loseGroupEntries("n1", func() {})
	c.loseGroupEntries("n2", func() {})
	c.loseGroupEntries("catalog-", func() { c.moveRange(2, "m") })
	for _, key := range []string{"y", "z", "b"} {
		c.split(0, key)
	}
	c.upgradeToVersion3()
	require.Equal(t, ownership.Owned, c.getPhase("n2c", "m"))
	require.Equal(t, ownership.Absent, c.getPhase("n1c", "m"))
}

func TestForcedGroupFollowsAMoveOfACatalogThatWasForcedBeforeTheUpgrade(t *testing.T) {
	for _, prefix := range []string{"n1", "n2"} {
		c := newClusterBelowVersion3(t, 2)
		c.moveRange(2, "m")
		c.loseGroupEntries("catalog-", func() {})
		c.upgradeToVersion3()
		c.loseGroupEntries(prefix, func() { c.moveRange(1, "t") })
		require.Equal(t, ownership.Owned, c.getPhase("n1c", "t"))
		require.Equal(t, ownership.Absent, c.getPhase("n2c", "t"))
		require.Equal(t, ownership.Owned, c.getPhase("n2c", "m"))
	}
}

// The source reports the second move as finished, because it has the generation of the lost one.
func TestMoveWithAReissuedVersionProvesNoArrival(t *testing.T) {
	c := newClusterBelowVersion3(t, 3)
	c.loseGroupEntries("n3", func() {})
	c.loseGroupEntries("catalog-", func() { c.moveRange(2, "m") })
	c.moveRange(3, "m")
	c.upgradeToVersion3()
	require.Equal(t, ownership.Owned, c.getPhase("n2c", "m"))
	require.Equal(t, ownership.Absent, c.getPhase("n3c", "m"))
}

// The cuts issue the lost version again, so group 2 is not ahead of the catalog, which knows none of its routes.
func TestDrainErasesNoRangeWhoseVersionWasIssuedAgain(t *testing.T) {
	c := newClusterBelowVersion3(t, 3)
	c.moveRange(3, "x")
	c.loseGroupEntries("catalog-", func() { c.moveRange(2, "m") })
	for _, key := range []string{"y", "z", "b"} {
		c.split(0, key)
	}
	c.upgradeToVersion3()
	_, err := callGroup(c, c.catalog, api.DrainGroup, &pb.DrainGroupRequest{Group: 2})
	require.ErrorContains(t, err, "stores a range")

	// With a known route the drain starts, but does not end. That of a group without a lost range does.
	c.moveRange(2, "zz")
	mustCall(c, api.DrainGroup, &pb.DrainGroupRequest{Group: 2})
	mustCall(c, api.DrainGroup, &pb.DrainGroupRequest{Group: 3})
	c.RunFor(time.Minute)
	_, isListed := c.getStatus().FindGroup(2)
	require.True(t, isListed)
	require.Equal(t, ownership.Owned, c.getPhase("n2c", "m"))
	_, isListed = c.getStatus().FindGroup(3)
	require.False(t, isListed)
}

func TestForcedCatalogBelowVersion3DrainsNoGroup(t *testing.T) {
	c := newClusterBelowVersion3(t, 2)
	c.loseGroupEntries("catalog-", func() { c.moveRange(2, "m") })
	_, err := callGroup(c, c.catalog, api.DrainGroup, &pb.DrainGroupRequest{Group: 2})
	require.ErrorContains(t, err, "finish the upgrade")
	c.RunFor(time.Minute)
	require.Equal(t, ownership.Owned, c.getPhase("n2c", "m"))
}

// The new group could get the ID of one that the recovery has lost.
func TestForcedCatalogAddsGroupsOnlyFromVersion3(t *testing.T) {
	c := newClusterBelowVersion3(t, 1)
	c.loseGroupEntries("catalog-", func() {})
	c.start("spare-a", "spare-b", "spare-c")
	c.RunFor(5 * time.Second)
	_, err := callGroup(c, c.catalog, api.AddGroups, &pb.AddGroupsRequest{Count: 1})
	require.ErrorContains(t, err, "finish the upgrade")
	c.upgradeToVersion3()
	require.Greater(t, mustCall(c, api.AddGroups, &pb.AddGroupsRequest{Count: 1}).Groups[0], uint32(2))
}

// The recovery may have lost the activation of group 2. Group 2 is down, so it cannot report.
func TestForcedCatalogRemovesNoGroupWhoseActivationItMayHaveLost(t *testing.T) {
	addDeadGroup := func(c *testCluster, names ...string) *pb.DrainGroupRequest {
		c.start(names...)
		c.RunFor(5 * time.Second)
		c.kill(names...)
		return &pb.DrainGroupRequest{Group: mustCall(c, api.AddGroups, &pb.AddGroupsRequest{Count: 1}).Groups[0]}
	}
	for _, isUpgraded := range []bool{false, true} {
		c := newClusterBelowVersion3(t, 1)
		if isUpgraded {
			c.upgradeToVersion3()
		}
		request := addDeadGroup(c, "n2a", "n2b", "n2c")
		c.loseGroupEntries("catalog-", func() {})
		_, err := callGroup(c, c.catalog, api.DrainGroup, request)
		require.ErrorContains(t, err, "forced recovery", "isUpgraded=%t", isUpgraded)
		if isUpgraded {
			mustCall(c, api.DrainGroup, addDeadGroup(c, "n3a", "n3b", "n3c"))
		}
	}
}

func TestForcedCatalogBelowVersion3EndsNoEarlierDrain(t *testing.T) {
	c := newClusterBelowVersion3(t, 2)
	mustCall(c, api.DrainGroup, &pb.DrainGroupRequest{Group: 2})
	c.RunFor(100 * time.Millisecond)
	c.loseGroupEntries("catalog-", func() {})
	c.RunFor(time.Minute)
	require.Len(t, c.getStatus().Groups, 2)
	require.Empty(t, mustCall(c, api.AddGroups, &pb.AddGroupsRequest{Count: 1, IsTotal: true}).Groups)
	c.upgradeToVersion3()
	c.waitForStatus(func(status documents.Status) bool { return len(status.Groups) == 1 })
}

package controller

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// newClusterWithLostGroup returns a cluster below version 3 whose catalog has lost the group of the three spares.
func newClusterWithLostGroup(t *testing.T) *testCluster {
	c := newClusterBelowVersion3(t, 1)
	c.reissueReplicaIDs(func() {
		c.start("spare-a", "spare-b", "spare-c")
		c.RunFor(4 * time.Second)
		mustCall(c, api.AddGroups, &pb.AddGroupsRequest{Count: 1})
	})
	return c
}

func TestRetirementOfAReissuedIDErasesNoVoterOfThePreviousRelease(t *testing.T) {
	c := newClusterWithLostGroup(t)
	c.replaceNode("catalog-b", "catalog-new-b")
	c.replaceNode("catalog-c", "catalog-new-c")
	c.RunFor(5 * time.Second)
	voter := c.describe("spare-a")
	request := &pb.RegisterNodeRequest{
		Node: voter.Node, ClusterId: voter.ClusterId, ReplicaId: voter.ReplicaId, Group: voter.Group, Recovered: true,
		MaxClusterVersion: version.MinCluster,
	}
	_, err := callGroup(c, c.catalog, api.RegisterNode, request)
	require.ErrorContains(t, err, "does not list replica 7")

	request.Group = 0 // Release 0.1.0 lacks the field.
	var violation error
	if assignment, _ := callGroup(c, c.catalog, api.RegisterNode, request); assignment.GetDiscard() {
		violation = errors.New("the catalog tells a voter to erase its replica")
	}
	knownbug.ExpectFailure(t, "reissued-replica-ids-erase-group", "erase its replica", violation)
}

func TestUnlistedVotersDoNotDelayTheClusterVersion(t *testing.T) {
	c := newClusterWithLostGroup(t)
	c.configure = nil
	for _, name := range slices.Sorted(maps.Keys(c.processes)) {
		c.restart(name)
	}
	c.RunFor(time.Minute)
	status := c.getStatus()
	var violation error
	if status.ClusterVersion < version.Cluster3 {
		violation = fmt.Errorf("the cluster version waits for %v", status.VersionBlockers)
	}
	knownbug.ExpectFailure(t, "unlisted-voters-block-upgrade", "waits for [spare-a spare-b spare-c]", violation)
	violation = nil
	for _, warning := range status.ListWarnings(simworld.Epoch.Add(c.Now())) {
		if strings.Contains(warning, "disk") {
			violation = errors.New(warning)
		}
	}
	knownbug.ExpectFailure(t, "unlisted-voters-block-upgrade", "stored the next one; check that its disk", violation)

	c.kill("spare-a", "spare-b", "spare-c")
	c.waitForStatus(func(status documents.Status) bool { return status.ClusterVersion >= version.Cluster3 })
}

// Group 2 loses its release of "t" after the move has left the route history.
func TestForcedGroupFollowsAnExpiredMoveOfACatalogThatWasForcedBeforeTheUpgrade(t *testing.T) {
	checkRepair := func(isCatalogForced bool) error {
		c := newClusterBelowVersion3(t, 2)
		c.moveRange(2, "m")
		if isCatalogForced {
			c.loseGroupEntries("catalog-", func() {})
		}
		c.upgradeToVersion3()
		mustCall(c, api.UpdateSettings, &pb.UpdateSettingsRequest{HistoryRetentionMs: new(int64(10_000))})
		c.loseGroupEntries("n2", func() {
			c.moveRange(1, "t")
			c.RunFor(15 * time.Second)
		})
		require.Equal(t, ownership.Owned, c.getPhase("n1c", "t"))
		if c.getPhase("n2c", "t") == ownership.Owned {
			return errors.New("two groups own the moved range")
		}
		return nil
	}
	require.NoError(t, checkRepair(false))
	knownbug.ExpectFailure(t, "unproven-move-stays-unrepaired", "two groups own", checkRepair(true))
}

// Group 2 has no routes, and has lost all its machines. Every other node is upgraded.
func TestDeadGroupWithoutRoutesDoesNotBlockTheUpgrade(t *testing.T) {
	checkUpgrade := func(isCatalogForced bool) error {
		c := newClusterBelowVersion3(t, 2)
		if isCatalogForced {
			c.loseGroupEntries("catalog-", func() {})
		}
		c.kill("n2a", "n2b", "n2c")
		c.configure = nil
		c.restart(catalogNames...)
		c.restart("n1a", "n1b", "n1c")
		c.RunFor(15 * time.Second)
		_, err := callGroup(c, c.catalog, api.DrainGroup, &pb.DrainGroupRequest{Group: 2})
		c.RunFor(time.Minute)
		if status := c.getStatus(); status.ClusterVersion < version.Cluster3 {
			return errors.Join(fmt.Errorf("the cluster version stays at %d", status.ClusterVersion), err)
		}
		return nil
	}
	require.NoError(t, checkUpgrade(false))
	knownbug.ExpectFailure(t, "dead-empty-group-blocks-upgrade", "finish the upgrade", checkUpgrade(true))
}

// newClusterWithWaitingDrain returns a cluster below version 3 whose group 2 has a route, and is draining but down.
func newClusterWithWaitingDrain(t *testing.T) *testCluster {
	c := newClusterBelowVersion3(t, 2)
	c.moveRange(2, "x")
	c.kill("n2a", "n2b", "n2c")
	c.RunFor(15 * time.Second)
	mustCall(c, api.DrainGroup, &pb.DrainGroupRequest{Group: 2})
	c.RunFor(time.Second)
	return c
}

// The forced recovery of the catalog loses splits of group 1.
func TestForcedCatalogBelowVersion3SuspendsADrainInProgress(t *testing.T) {
	c := newClusterWithWaitingDrain(t)
	var lastLostVersion uint64
	c.loseGroupEntries("catalog-", func() {
		for _, key := range []string{"b", "c", "d", "e", "f", "g"} {
			lastLostVersion = c.split(0, key)
		}
		c.RunFor(3 * time.Second)
	})
	recoveredVersion := c.getStatus().Catalog.Version
	require.Less(t, recoveredVersion, lastLostVersion)
	c.start("n2a", "n2b", "n2c")
	c.RunFor(15 * time.Second)
	var violation error
	if current := c.getStatus().Catalog.Version; current > recoveredVersion && current <= lastLostVersion {
		violation = fmt.Errorf("the drain has issued the lost route version %d again", current)
	}
	knownbug.ExpectFailure(t, "drain-in-progress-continues", "issued the lost route version", violation)
}

// The forced recovery of the catalog loses nothing, so the drain empties group 2.
func TestRefusedRemovalOfADrainedGroupIsNotLoggedRepeatedly(t *testing.T) {
	c := newClusterWithWaitingDrain(t)
	var logOutput bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&logOutput, &slog.HandlerOptions{Level: slog.LevelWarn}))
	c.configure = func(config *serverconfig.Config) {
		config.MaxClusterVersion = version.MinCluster
		config.Logger = logger
	}
	c.loseGroupEntries("catalog-", func() {})
	c.start("n2a", "n2b", "n2c")
	c.RunFor(30 * time.Second)
	var violation error
	if warningCount := strings.Count(logOutput.String(), "finish the upgrade"); warningCount > 30 {
		violation = fmt.Errorf("the leader has logged %d refusals in 30 s", warningCount)
	}
	knownbug.ExpectFailure(t, "drain-in-progress-continues", "refusals in 30 s", violation)

	c.upgradeToVersion3()
	c.waitForStatus(func(status documents.Status) bool {
		_, isListed := status.FindGroup(2)
		return !isListed
	})
}

// The recovery loses the creation of the only group, and with it the first route.
func TestForcedCatalogGivesTheFirstRouteToNoSecondGroup(t *testing.T) {
	c := newCluster(t, 0, nil)
	addGroup := func(names ...string) {
		c.start(names...)
		c.RunFor(5 * time.Second)
		mustCall(c, api.AddGroups, &pb.AddGroupsRequest{Groups: []*pb.NodeNames{{Names: names}}})
		c.RunFor(15 * time.Second)
	}
	c.loseGroupEntries("catalog-", func() { addGroup("n1a", "n1b", "n1c") })
	addGroup("n2a", "n2b", "n2c")
	require.Equal(t, ownership.Owned, c.getPhase("n1c", "m"))
	var violation error
	if c.getPhase("n2c", "m") == ownership.Owned {
		violation = errors.New("two groups own all keys")
	}
	knownbug.ExpectFailure(t, "first-route-goes-to-empty-group", "two groups own", violation)
}

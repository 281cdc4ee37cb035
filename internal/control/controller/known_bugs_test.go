package controller

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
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
	c.waitForStatus(func(status documents.Status) bool { return status.ClusterVersion == version.Cluster3 })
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

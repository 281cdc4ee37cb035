package controller

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// reissueReplicaIDs loses change, which gives ID 7 to spare-a. The catalog gives that ID to one of its own members.
func (c *testCluster) reissueReplicaIDs(change func()) {
	c.loseCatalogChanges(change)
	c.start("catalog-b", "catalog-c")
	c.RunFor(15 * time.Second)
	require.EqualValues(c.t, 7, c.describe("spare-a").ReplicaId)
	require.EqualValues(c.t, 7, min(c.describe("catalog-b").ReplicaId, c.describe("catalog-c").ReplicaId))
}

func replaceVoters(c *testCluster) {
	for _, zone := range []string{"a", "b", "c"} {
		c.replaceNode("n1"+zone, "spare-"+zone)
	}
}

func (c *testCluster) upgradeWithoutSpares() {
	c.configure = nil
	for _, name := range slices.Sorted(maps.Keys(c.processes)) {
		c.restart(name)
	}
	c.kill("spare-a", "spare-b", "spare-c") // The catalog refuses them, so they would delay the step.
	c.waitForStatus(func(status documents.Status) bool { return status.ClusterVersion >= version.Cluster3 })
	c.start("spare-a", "spare-b", "spare-c")
}

func TestRetirementOfAReissuedIDErasesNoVoter(t *testing.T) {
	addGroup := func(c *testCluster) {
		c.start("spare-a", "spare-b", "spare-c")
		c.RunFor(4 * time.Second)
		mustCall(c, api.AddGroups, &pb.AddGroupsRequest{Count: 1})
	}
	for _, change := range []func(*testCluster){addGroup, replaceVoters} {
		for _, isUpgraded := range []bool{false, true} {
			c := newClusterBelowVersion3(t, 1)
			c.reissueReplicaIDs(func() { change(c) })
			if isUpgraded {
				c.upgradeWithoutSpares()
			}
			c.replaceNode("catalog-b", "catalog-new-b")
			c.replaceNode("catalog-c", "catalog-new-c")
			c.RunFor(5 * time.Second)
			require.EqualValues(t, 7, c.describe("spare-a").ReplicaId)
			require.EqualValues(t, 8, c.describe("spare-b").ReplicaId)
		}
	}
}

func TestCatalogThatMayHaveReissuedIDsErasesFormerMembers(t *testing.T) {
	for _, isUpgraded := range []bool{false, true} {
		c := newClusterBelowVersion3(t, 2)
		c.loseGroupEntries("catalog-", func() {})
		if isUpgraded {
			c.upgradeToVersion3()
		}
		c.replaceNode("n1a", "spare-a")
		if !isUpgraded { // Such a catalog drains groups only from version 3.
			c.RunFor(time.Minute)
			require.Zero(t, c.describe("n1a").ReplicaId)
			c.upgradeToVersion3()
		}
		mustCall(c, api.DrainGroup, &pb.DrainGroupRequest{Group: 2})
		c.RunFor(time.Minute)
		require.Zero(t, c.describe("n1a").ReplicaId)
		require.Zero(t, c.describe("n2a").ReplicaId)
	}
}

func TestCatalogAdoptsVotersWhoseIDsItHasReissued(t *testing.T) {
	c := newClusterBelowVersion3(t, 1)
	c.reissueReplicaIDs(func() { replaceVoters(c) })
	c.replaceNode("catalog-b", "catalog-new-b")
	c.upgradeWithoutSpares()
	c.RunFor(30 * time.Second)
	var violation error
	if names := listMemberNames(c.getStatus(), 1); !slices.Contains(names, "spare-a") {
		violation = fmt.Errorf("the catalog lists the former members %v", names)
	}
	knownbug.ExpectFailure(t, "reissued-ids-prevent-adoption", "former members", violation)
}

func TestVersionsAreListedAcrossAForcedRecovery(t *testing.T) {
	c := newCluster(t, 1, nil)
	c.loseGroupEntries("catalog-", func() {})
	request := &pb.ListVersionsRequest{AfterVersion: c.getStatus().Catalog.Version}
	c.split(0, "m")
	_, err := callGroup(c, c.catalog, api.ListVersions, request)
	knownbug.ExpectFailure(t, "check-fails-across-version-gap", "is not available", err)
}

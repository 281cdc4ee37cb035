package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestReplicasOfALostGroupKeepTheirData(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.start("n2a", "n2b", "n2c")
	c.loseCatalogChanges(func() {
		c.RunFor(4 * time.Second)
		mustCall(c, api.AddGroups, &pb.AddGroupsRequest{Count: 1})
	})
	c.kill("n2a", "n2b", "n2c")
	c.start("n2a", "catalog-b", "catalog-c")
	c.RunFor(30 * time.Second)
	require.NotZero(t, c.describe("n2a").ReplicaId)
}

// The group is down during the replacement, so only the spare learns of it.
func TestSpareOfALostReplacementIsUsableAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.start("spare-a")
	c.loseCatalogChanges(func() {
		c.RunFor(4 * time.Second)
		c.kill("n1a", "n1b", "n1c")
		mustCall(c, api.ReplaceNode, &pb.ReplaceNodeRequest{Name: "n1a", Spare: "spare-a"})
	})
	require.NotZero(t, c.describe("spare-a").ReplicaId, "the group may list the replica")
	c.start("n1a", "n1b", "n1c", "catalog-b", "catalog-c")
	c.recoverCluster(&pb.RecoverClusterRequest{})
	c.waitUntilHealthy()
	c.RunFor(30 * time.Second)
	require.Zero(t, c.describe("spare-a").ReplicaId)
	mustCall(c, api.ReplaceNode, &pb.ReplaceNodeRequest{Name: "n1a", Spare: "spare-a"})
	require.ElementsMatch(t, []string{"spare-a", "n1b", "n1c"}, listMemberNames(c.waitUntilHealthy(), 1))
}

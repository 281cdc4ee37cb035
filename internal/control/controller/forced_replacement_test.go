package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// startReplacementWithDeadSpare forces a recovery from n1c, and replaces n1a with a spare that has just stopped.
func startReplacementWithDeadSpare(t *testing.T) *testCluster {
	c := newCluster(t, 1, nil)
	c.start("dead-a")
	c.kill("n1a", "n1b")
	c.forceRecovery("n1c")
	c.kill("dead-a")
	mustCall(c, api.ReplaceNode, &pb.ReplaceNodeRequest{Name: "n1a", Spare: "dead-a"})
	return c
}

func TestReplacementOfADeadSpareEndsAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	c := startReplacementWithDeadSpare(t)
	c.replaceNode("dead-a", "spare-a")
	replica, _, _ := c.getStatus().FindReplica("spare-a")
	require.Equal(t, documents.ReplicaVoter, replica.State)
}

func TestReplacementWaitsForItsSpareAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	c := startReplacementWithDeadSpare(t)
	c.start("n1b")
	c.RunFor(20 * time.Second)
	replica, _, _ := c.getStatus().FindReplica("n1a")
	require.True(t, replica.Departing, "the replacement has ended without its spare")
	c.start("dead-a")
	c.waitUntilHealthy()
}

// n1a reaches only the catalog, so it finds no majority that could declare it lost.
func TestStatusPrefersADeclarationToAForcedRecovery(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.kill("n1b", "n1c")
	for _, name := range []string{"n1b", "n1c"} {
		c.SetBlocked("n1a", name, true)
		c.SetBlocked(name, "n1a", true)
		c.start(name)
	}
	c.RunFor(10 * time.Second)
	group, _ := c.getStatus().FindGroup(1)
	require.Contains(t, group.WaitReason, "declare-lost n1a")
}

// After a forced recovery, three of five vote. One of them stops before the first of the other two is replaced.
func TestCatalogGrowsWithoutItsDeadMember(t *testing.T) {
	defaultNames := catalogNames
	t.Cleanup(func() { catalogNames = defaultNames }) // So this test must not be parallel.
	catalogNames = []string{"catalog-a", "catalog-b", "catalog-c", "catalog-d", "catalog-e"}
	c := newCluster(t, 1, nil)
	c.kill("catalog-c", "catalog-d", "catalog-e")
	c.start("catalog-c")
	c.forceRecovery("catalog-a")
	c.RunFor(10 * time.Second)
	require.EqualValues(t, 3, c.describe("catalog-a").VoterCount)
	c.kill("catalog-c")
	c.RunFor(10 * time.Second)
	require.EqualValues(t, 2, c.describe("catalog-a").VoterCount)

	c.replaceNode("catalog-d", "catalog-spare-d")
	c.restart("catalog-b")
	c.RunFor(5 * time.Second)
	require.NotZero(t, c.describe("catalog-b").LeaderReplicaId)
	c.start("catalog-c", "catalog-e")
	c.waitUntilHealthy()
	require.EqualValues(t, 5, c.describe("catalog-a").VoterCount)
}

package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func (c *testCluster) replaceNode(name, spare string) {
	c.t.Helper()
	c.start(spare)
	c.RunFor(4 * time.Second)
	mustCall(c, api.ReplaceNode, &pb.ReplaceNodeRequest{Name: name, Spare: spare})
	c.waitForStatus(func(status documents.Status) bool {
		_, _, found := status.FindReplica(name)
		return !found
	})
}

func TestForcedCatalogKeepsTheReplicasThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	for _, leader := range []string{"spare-a", "n1c"} {
		c := newCluster(t, 1, nil)
		var firstLostID uint64
		c.loseCatalogChanges(func() {
			c.replaceNode("n1a", "spare-a")
			c.replaceNode("n1b", "spare-b")
			c.RunFor(time.Second)
			firstLostID = c.describe("spare-a").ReplicaId
			mustCall(c, api.TransferLeadership, &pb.TransferLeadershipRequest{Group: 1, Name: leader})
		})
		c.recoverCluster(&pb.RecoverClusterRequest{})
		c.start("catalog-b", "catalog-c")
		require.ElementsMatch(t, []string{"spare-a", "spare-b", "n1c"}, listMemberNames(c.waitUntilHealthy(), 1))
		require.Equal(t, firstLostID, c.describe("spare-a").ReplicaId)
		require.Greater(t, c.describe("catalog-b").ReplicaId, c.describe("spare-b").ReplicaId)

		c.replaceNode("spare-a", "other-a")
		c.RunFor(3 * time.Second)
		require.Zero(t, c.describe("spare-a").ReplicaId, "an adopted replica retires like any other")
	}
}

func TestForcedCatalogReissuesNoGroupIDOrVersion(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.start("n2a", "n2b", "n2c", "n3a", "n3b", "n3c")
	var lostGroups []uint32
	var lostVersion uint64
	c.loseCatalogChanges(func() {
		c.RunFor(4 * time.Second)
		lostGroups = mustCall(c, api.AddGroups, &pb.AddGroupsRequest{Count: 1}).Groups
		c.kill("n1a", "n1b", "n1c")
		lostVersion = c.split(0, "m")
	})
	c.start("n1a", "n1b", "n1c", "catalog-b", "catalog-c")
	c.recoverCluster(&pb.RecoverClusterRequest{})
	require.Greater(t, c.split(0, "t"), lostVersion)
	group := mustCall(c, api.AddGroups, &pb.AddGroupsRequest{Count: 1}).Groups[0]
	require.Greater(t, group, lostGroups[0])
	c.waitUntilHealthy()
	c.split(group, "x")
	c.waitUntilHealthy()
	require.Equal(t, group, mustCall(c, api.ListRoutes, &pb.ListRoutesRequest{}).Routes[2].Group)
}

func TestMemberThatTheForcedSurvivorDoesNotKnowGetsANewID(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.kill("n1c")
	c.replaceNode("n1a", "spare-a")
	c.split(0, "m")
	c.kill("spare-a", "n1b")
	c.start("n1c")
	c.forceRecovery("n1c")
	c.start("spare-a", "n1b")
	c.waitUntilHealthy()
	require.Greater(t, c.describe("spare-a").ReplicaId, uint64(7))
}

func TestRemovedReplicaRejoinsAtANewAddress(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"n1a", "n1b", "n1c"}, catalogNames} {
		c := newCluster(t, 1, nil)
		c.kill(names[1:]...)
		c.forceRecovery(names[0])
		c.addresses = map[string]string{names[1]: "moved"}
		c.start(names[1:]...)
		c.waitUntilHealthy()
	}
}

func TestForcedCatalogResumesAfterARestartOfItsSurvivor(t *testing.T) {
	t.Parallel()
	for _, addresses := range []map[string]string{nil, {"catalog-b": "moved"}} {
		c := newCluster(t, 1, nil)
		c.kill("catalog-b", "catalog-c")
		c.forceRecovery("catalog-a")
		c.kill("catalog-a")
		c.addresses = addresses
		c.start(catalogNames...)
		c.waitUntilHealthy()
	}
}

func TestForcedCatalogTakesTheRetentionOfItsGroups(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.loseCatalogChanges(func() {
		mustCall(c, api.UpdateSettings, &pb.UpdateSettingsRequest{IdempotencyRetentionMs: new(int64(1000))})
	})
	c.recoverCluster(&pb.RecoverClusterRequest{})
	lostRevision := c.processes["catalog-b"].controller.View().Settings().GetRevision()
	settings := c.processes["catalog-a"].controller.View().Settings()
	require.Greater(t, settings.GetRevision(), lostRevision, "groups keep the lost retention until a higher revision")
	require.EqualValues(t, 1000, settings.GetIdempotencyRetentionMs(), "the groups have applied the lost change")
	require.LessOrEqual(t, settings.GetShortestIdempotencyRetentionMs(), int64(1000))

	mustCall(c, api.UpdateSettings, &pb.UpdateSettingsRequest{IdempotencyRetentionMs: new(int64(5000))})
	require.Greater(t, c.processes["catalog-a"].controller.View().Settings().GetRevision(), settings.GetRevision())
}

func TestForcedCatalogHasNoRestoreToResume(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	mustCall(c, api.UpdateSettings, &pb.UpdateSettingsRequest{BeginRestore: "hash"})
	c.RunFor(time.Second)
	c.loseCatalogChanges(func() { mustCall(c, api.UpdateSettings, &pb.UpdateSettingsRequest{FinishRestore: "hash"}) })
	require.Empty(t, c.getStatus().RestoringBackup)
}

func TestForcedCatalogNoticesItsRecoveryBeforeItsFirstCall(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, pausedSettings)
	c.kill("catalog-a")
	c.split(2, "m")
	c.RunFor(3 * time.Second)
	c.kill("catalog-b", "catalog-c")
	c.start("catalog-a")
	c.RunFor(3 * time.Second)
	c.catalog = c.dial("catalog-a")
	mustCall(c, api.ForceReplica, &pb.ForceReplicaRequest{})
	require.True(t, c.RunUntil(func() bool { return c.processes["catalog-a"].controller.leader != nil }, waitTimeout))
	status := c.getStatus() // It arrives before the leader's first tick.
	require.Contains(t, status.RecoveryWait, "has been forced")
	require.NotZero(t, status.RestoreEpoch)
}

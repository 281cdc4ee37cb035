package controller

import (
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/process/lifecycle"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

var pausedSettings = &pb.ClusterSettings{SchedulerPaused: true}

func TestForcedCatalogHasNoAuthorityUntilItsPlan(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, pausedSettings)
	c.loseCatalogChanges(func() { c.moveRange(2, "m") })
	split := &pb.ManualChangeRequest_Split{Split: &pb.SplitRoutes{Cuts: []*pb.RouteCut{{Key: []byte("t")}}}}
	_, splitError := callGroup(c, c.catalog, api.ChangeManually, &pb.ManualChangeRequest{Action: split})
	_, drainError := callGroup(c, c.catalog, api.DrainGroup, &pb.DrainGroupRequest{Group: 2})
	_, settingsError := callGroup(c, c.catalog, api.UpdateSettings, &pb.UpdateSettingsRequest{BeginRestore: "hash"})
	_, importError := callGroup(c, c.catalog, api.IssueImportEpoch, &pb.AdminQuery{})
	for _, err := range []error{splitError, drainError, settingsError, importError} {
		require.ErrorContains(t, err, "awaits the end of a forced recovery")
	}
	require.Contains(t, c.getStatus().RecoveryWait, "force-recover catalog")
	require.NoError(t, c.newWriter()("y"), "the groups serve meanwhile")

	response := c.recoverCluster(&pb.RecoverClusterRequest{})
	require.Empty(t, response.LossySpans)
	require.Equal(t, []uint32{0}, response.ForcedGroups)
	require.Equal(t, []string{":1", "m:2"}, c.listRouteGroups())
	require.False(t, c.getStatus().NeedsRecovery())
	require.True(t, c.requestRecovery(&pb.RecoverClusterRequest{}).IsUnneeded)

	mustCall(c, api.DrainGroup, &pb.DrainGroupRequest{Group: 2})
	c.waitForStatus(func(status documents.Status) bool { return len(status.Groups) == 1 })
	c.RunFor(3 * time.Second)
	require.Zero(t, c.describe("n2a").ReplicaId)
	require.True(t, c.hasKey("y"))
}

func TestForcedCatalogFindsTheGroupOfTheFirstRoute(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0, nil)
	c.loseCatalogChanges(func() {
		c.addGroup("n1a", "n1b", "n1c")
		require.NoError(t, c.newWriter()("m"))
	})
	c.start("n2a", "n2b", "n2c")
	c.RunFor(5 * time.Second)
	_, err := callGroup(c, c.catalog, api.AddGroups, &pb.AddGroupsRequest{Count: 1})
	require.ErrorContains(t, err, "awaits the end")
	c.recoverCluster(&pb.RecoverClusterRequest{})
	c.addGroup("n3a", "n3b", "n3c")
	require.Equal(t, ownership.Absent, c.getPhase("n3c", "m"))
	require.True(t, c.hasKey("m"))
}

func TestForcedCatalogWithoutGroupsCreatesTheFirstRoute(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0, nil)
	c.loseCatalogChanges(func() {})
	require.Contains(t, c.requestRecovery(&pb.RecoverClusterRequest{AcceptsDataLoss: true}).Refusal, "--group-count")
	c.recoverCluster(&pb.RecoverClusterRequest{AcceptsDataLoss: true, GroupCount: new(uint32(0))})
	c.addGroup("n1a", "n1b", "n1c")
	require.NoError(t, c.newWriter()("m"))
}

// The catalog has lost the creation of group 2 and a move to it, and that group is down.
func TestLossyPlanOfAForcedCatalogNeedsTheGroupCount(t *testing.T) {
	t.Parallel()
	for _, isLost := range []bool{false, true} {
		c := newCluster(t, 1, pausedSettings)
		secondNames := []string{"n2a", "n2b", "n2c"}
		c.loseCatalogChanges(func() {
			c.moveRange(c.addGroup(secondNames...), "m")
			require.NoError(t, c.newWriter()("y"))
			c.kill(secondNames...)
		})
		require.Contains(t, c.requestRecovery(&pb.RecoverClusterRequest{}).Refusal, "--accept-data-loss")
		response := c.requestRecovery(&pb.RecoverClusterRequest{AcceptsDataLoss: true})
		require.Contains(t, response.Refusal, "--group-count")
		require.Equal(t, []string{"m-:no_copy"}, listLosses(response))
		request := &pb.RecoverClusterRequest{AcceptsDataLoss: true, GroupCount: new(uint32(2))}
		require.Contains(t, c.requestRecovery(request).Refusal, "--lost-group")
		if !isLost {
			c.start(secondNames...)
			c.RunFor(5 * time.Second)
			require.Empty(t, c.recoverCluster(request).LossySpans)
			require.True(t, c.hasKey("y"))
			continue
		}
		request.LostGroups = []uint32{2}
		require.Equal(t, []string{"m-:no_copy"}, listLosses(c.recoverCluster(request)))
		require.False(t, c.hasKey("y"))
		c.start(secondNames...)
		c.requireStopped(secondNames...)
	}
}

// requireStopped checks that the nodes keep their replicas without running them, also after a restart of all.
func (c *testCluster) requireStopped(names ...string) {
	c.t.Helper()
	c.RunFor(30 * time.Second)
	require.Equal(c.t, names, c.getStatus().StoppedNodes)
	_, err := callGroup(c, c.catalog, api.AddGroups, &pb.AddGroupsRequest{Groups: []*pb.NodeNames{{Names: names}}})
	require.ErrorContains(c.t, err, "empty its directory")
	c.kill(catalogNames...)
	c.restart(names...)
	c.RunFor(5 * time.Second)
	for _, name := range names {
		require.NotZero(c.t, c.describe(name).ReplicaId)
		require.Nil(c.t, c.processes[name].node.Ownership())
	}
	c.start(catalogNames...)
}

func TestLostGroupIsStoppedAndNeverErased(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, pausedSettings)
	c.moveRange(2, "m")
	names := []string{"n2a", "n2b", "n2c"}
	request := &pb.RecoverClusterRequest{AcceptsDataLoss: true, LostGroups: []uint32{2}}
	require.Contains(t, c.requestRecovery(request).Refusal, "has a leader")
	require.Contains(t, c.requestRecovery(&pb.RecoverClusterRequest{LostGroups: []uint32{9}}).Refusal, "does not exist")
	c.kill(names...)
	require.Equal(t, []uint32{2}, c.requestRecovery(&pb.RecoverClusterRequest{AcceptsDataLoss: true}).AwaitedGroups)
	c.split(0, "b") // Nothing is sealed while the recovery waits.
	require.Equal(t, []string{"m-:no_copy"}, listLosses(c.recoverCluster(request)))
	require.Equal(t, []string{":1", "b:1", "m:1"}, c.listRouteGroups())
	c.start(names...)
	c.requireStopped(names...)

	for _, name := range names {
		c.wipe(name)
	}
	c.moveRange(c.addGroup(names...), "m")
}

func TestPreviewNamesTheSpansOfALeaderlessGroup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, pausedSettings)
	c.moveRange(2, "m")
	c.kill("n2a", "n2b")
	c.RunFor(5 * time.Second)
	version := c.getStatus().Catalog.Version
	response := c.callRecovery(&pb.RecoverClusterRequest{DryRun: true})
	require.Equal(t, []string{"m-:no_leader"}, listLosses(response))
	require.Equal(t, []uint32{2}, response.AwaitedGroups)
	require.Equal(t, version, c.getStatus().Catalog.Version)

	c.forceLog("n2c")
	require.True(t, c.getStatus().NeedsRecovery())
	require.Equal(t, []string{"m-:forced"}, listLosses(c.recoverCluster(&pb.RecoverClusterRequest{AcceptsDataLoss: true})))
}

// The source has lost the whole move, so it still stores the range.
func TestOldCopyStaysUntilItIsDiscarded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, pausedSettings)
	c.loseEntries("n1c", []string{"n1a", "n1b"}, func() { c.moveRange(2, "m") })
	c.start("n1a", "n1b")
	require.EqualValues(t, 1, c.recoverCluster(&pb.RecoverClusterRequest{AcceptsDataLoss: true}).OldCopyCount)
	c.waitUntilHealthy()
	mustCall(c, api.DrainGroup, &pb.DrainGroupRequest{Group: 1})
	c.restart(catalogNames...)
	c.RunFor(30 * time.Second)
	require.Equal(t, []keyspace.GroupID{1}, c.getStatus().OldCopyGroups)
	require.Equal(t, ownership.Released, c.getPhase("n1c", "m"))

	mustCall(c, api.DiscardOldCopies, &pb.DiscardOldCopies{})
	c.waitForStatus(func(status documents.Status) bool { return len(status.Groups) == 1 && status.PendingHandoffs == 0 })
}

// The leader dies after the start or after an Install, and nobody repeats the request.
func TestRecoveryEndsWithoutItsCallerAndItsLeader(t *testing.T) {
	t.Parallel()
	for _, awaitsInstall := range []bool{false, true} {
		c := newCluster(t, 2, pausedSettings)
		c.moveRange(2, "m")
		c.loseEntries("n2c", []string{"n2a", "n2b"}, func() {})
		leaderName := c.getStatus().Catalog.Leader
		view := c.processes[leaderName].controller.View()
		request := &pb.RecoverClusterRequest{RequestId: 1, AcceptsDataLoss: true}
		rpc.Call(c.calls, leaderName, api.RecoverCluster, request, waitTimeout, func(*pb.RecoverClusterResponse, error) {})
		require.True(t, c.RunUntil(func() bool {
			isInstalled := uint64(c.processes["n2c"].node.Ownership().RouteVersion()) > view.Version()
			return view.GetRecoveryAttempt() != nil && (isInstalled || !awaitsInstall)
		}, waitTimeout))
		c.kill(leaderName)
		c.RunFor(20 * time.Second)
		require.False(t, c.getStatus().NeedsRecovery())
		response := c.callRecovery(request)
		require.True(t, response.IsDone)
		require.Equal(t, []string{"m-:forced"}, listLosses(response), "a partial Install hides no loss")
		require.NoError(t, c.newWriter()("y"))
	}
}

// The two former members reach each other and the storage nodes, but not the survivor.
func TestFormerCatalogDirectsNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, pausedSettings)
	c.loseCatalogChanges(func() {})
	c.recoverCluster(&pb.RecoverClusterRequest{})
	c.moveRange(2, "m")
	c.RunFor(3 * time.Second)
	c.kill("catalog-a")
	c.start("catalog-b", "catalog-c")
	c.RunFor(10 * time.Second)
	for _, name := range catalogNames[1:] {
		_, _ = callGroup(c, c.dial(name), api.DeclareLost, &pb.DeclareLostRequest{Names: []string{"catalog-a"}})
	}
	c.RunFor(10 * time.Second)
	require.Contains(t, c.getStatus().RecoveryWait, "lacks changes")
	_, err := callGroup(c, c.catalog, api.DrainGroup, &pb.DrainGroupRequest{Group: 2})
	require.ErrorContains(t, err, "awaits the end")

	// If the survivor is gone for good, the operator can continue with these.
	c.recoverCluster(&pb.RecoverClusterRequest{})
	require.Equal(t, []string{":1", "m:2"}, c.listRouteGroups())
	c.moveRange(1, "t")
}

// Neither the catalog nor the group knows the two other members any more.
func TestGroupThatLacksMembersGetsSpares(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, pausedSettings)
	c.loseCatalogChanges(func() {
		c.addGroup("n2a", "n2b", "n2c")
		c.kill("n2a", "n2b")
	})
	c.forceRecovery("n2c")
	c.RunFor(time.Second)
	require.Contains(t, c.getStatus().Groups[1].PlacementViolation, "1 of 3 members")
	c.start("n2a", "spare-b", "catalog-b", "catalog-c")
	c.RunFor(10 * time.Second)
	require.ElementsMatch(t, []string{"n2a", "spare-b", "n2c"}, listMemberNames(c.waitUntilHealthy(), 2))
}

// newClusterOfVersion3 returns a cluster whose nodes offer no later version until they restart.
func newClusterOfVersion3(t *testing.T, groupCount int) *testCluster {
	c := newEmptyCluster(t, smallLogLimits)
	c.configure = func(config *serverconfig.Config) { config.MaxClusterVersion = version.Cluster3 }
	c.restart(catalogNames...)
	return c.initializeGroups(groupCount, &pb.ClusterSettings{SchedulerPaused: true, ClusterVersion: version.Cluster3})
}

func TestCatalogThatWasForcedBeforeTheUpgradeRecoversByItself(t *testing.T) {
	t.Parallel()
	c := newClusterOfVersion3(t, 2)
	c.loseCatalogChanges(func() { c.moveRange(2, "m") })
	c.start("catalog-b", "catalog-c")
	require.True(t, c.requestRecovery(&pb.RecoverClusterRequest{}).NeedsUpgrade)
	c.RunFor(10 * time.Second)
	c.configure = nil
	for _, name := range slices.Sorted(maps.Keys(c.processes)) {
		c.restart(name)
	}
	c.waitForStatus(func(status documents.Status) bool { return !status.NeedsRecovery() })
	require.Equal(t, []string{":1", "m:2"}, c.listRouteGroups())
}

func TestImportEpochsRiseAcrossTwoForcedCatalogs(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.kill("catalog-a")
	oldDisk := c.processes["catalog-a"].disk.CrashClone(vfs.CrashCloneCfg{})
	c.kill("catalog-b", "catalog-c")
	var lastEpoch uint64
	for range 2 { // Both start from one disk, so their terms repeat.
		c.kill("catalog-a")
		c.processes["catalog-a"].disk = oldDisk
		c.start("catalog-a")
		c.forceRecovery("catalog-a")
		epoch := queryDocument[uint64](c, api.IssueImportEpoch, &pb.AdminQuery{})
		require.Greater(t, epoch, lastEpoch)
		lastEpoch = epoch
	}
}

func TestLargePlanKeepsPinsAndManualCuts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, pausedSettings)
	var keys []string
	for _, key := range formatKeys(400) {
		keys = append(keys, key+strings.Repeat("x", 3000))
	}
	c.split(0, keys...)
	c.RunFor(5 * time.Second)
	before, _ := c.processes["catalog-a"].controller.View().FindRoute([]byte(keys[7]))
	c.loseCatalogChanges(func() {})
	c.recoverCluster(&pb.RecoverClusterRequest{})
	c.start("catalog-b", "catalog-c")
	require.Equal(t, len(keys)+1, c.waitUntilHealthy().RouteCount)
	after, _ := c.processes["catalog-b"].controller.View().FindRoute([]byte(keys[7]))
	require.True(t, after.ManualStart)
	require.Equal(t, before.PinnedUntilMs, after.PinnedUntilMs)
	require.Greater(t, after.Generation, before.Generation)
}

func TestCatalogWhoseDisksAreAllOldCopiesCountsAsForced(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*testCluster){
		"move": func(c *testCluster) { c.moveRange(2, "m") },
		"replacements": func(c *testCluster) {
			c.replaceNode("n1a", "spare-a")
			c.replaceNode("n1b", "spare-b")
		},
	} {
		c := newCluster(t, 2, pausedSettings)
		require.NoError(t, c.newWriter()("y"))
		oldDisks := map[string]*vfs.MemFS{}
		for _, name := range catalogNames {
			oldDisks[name] = c.processes[name].disk.CrashClone(vfs.CrashCloneCfg{})
		}
		change(c)
		expectedRoutes := c.listRouteGroups()
		expectedMembers := listMemberNames(c.getStatus(), 1)
		c.kill(catalogNames...)
		for name, disk := range oldDisks {
			c.processes[name].disk = disk
		}
		c.start(catalogNames...)
		c.RunFor(10 * time.Second)
		require.Contains(t, c.getStatus().RecoveryWait, "lacks changes", name)
		require.Empty(t, c.recoverCluster(&pb.RecoverClusterRequest{}).LossySpans)
		require.ElementsMatch(t, expectedMembers, listMemberNames(c.waitUntilHealthy(), 1))
		require.Equal(t, expectedRoutes, c.listRouteGroups())
		require.True(t, c.hasKey("y"))
	}
}

// The group is down, so nothing but its term tells the catalog that the cluster is not new.
func TestCatalogThatHasLostItsWholeLogCountsAsForced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	require.NoError(t, c.newWriter()("m"))
	c.kill(catalogNames...)
	c.kill("n1a", "n1b", "n1c")
	survivor := c.processes["catalog-a"]
	survivor.disk = survivor.disk.CrashClone(vfs.CrashCloneCfg{})
	for _, name := range []string{lifecycle.LogDirectory, stateDirectory} {
		require.NoError(t, survivor.disk.RemoveAll(path.Join(dataDirectory, name)))
	}
	require.NoError(t, durable.SyncDirectory(survivor.disk, dataDirectory))
	c.start("catalog-a")
	c.forceLog("catalog-a")
	require.Zero(t, c.getStatus().RouteCount)
	require.True(t, c.getStatus().NeedsRecovery())

	c.start("n1a", "n1b", "n1c")
	c.RunFor(5 * time.Second)
	require.Empty(t, c.recoverCluster(&pb.RecoverClusterRequest{}).LossySpans)
	require.True(t, c.hasKey("m"))
}

func TestOldCopyOnlyKeepsItsRangeFromReturning(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, pausedSettings)
	require.NoError(t, c.newWriter()("y"))
	c.RunFor(time.Second)
	c.loseEntries("n1c", []string{"n1a", "n1b"}, func() { c.moveRange(2, "m") })
	c.start("n1a", "n1b")
	c.recoverCluster(&pb.RecoverClusterRequest{AcceptsDataLoss: true})
	c.waitUntilHealthy()
	back := &pb.ManualChangeRequest_Split{Split: &pb.SplitRoutes{Cuts: []*pb.RouteCut{{Key: []byte("m"), Group: 1}}}}
	_, err := callGroup(c, c.catalog, api.ChangeManually, &pb.ManualChangeRequest{Action: back})
	require.ErrorContains(t, err, "discard-old-copies")
	c.split(0, "t")
	mustCall(c, api.DrainGroup, &pb.DrainGroupRequest{Group: 2})
	c.RunFor(30 * time.Second)
	require.Equal(t, []string{":1", "m:3", "t:3"}, c.listRouteGroups())
	for _, decision := range mustCall(c, api.ListDecisions, &pb.ListDecisionsRequest{}).Decisions {
		require.NotEqual(t, catalog.ReasonRejected, decision.Reason, "the drain has selected the group with the copy")
	}
	require.Equal(t, ownership.Released, c.getPhase("n1c", "y"))

	mustCall(c, api.DiscardOldCopies, &pb.DiscardOldCopies{})
	c.waitForStatus(func(status documents.Status) bool { return len(status.Groups) == 2 && status.PendingHandoffs == 0 })
	c.moveRange(1, "t")
	require.True(t, c.hasKey("y"))
}

package controller

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog/catalogtest"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestOnlyTheInitializedIncarnationsCreateTheCatalog(t *testing.T) {
	t.Parallel()
	c := newEmptyCluster(t, replication.Limits{})
	_, err := callGroup(c, c.catalog, api.GetStatus, &pb.AdminQuery{})
	require.ErrorContains(t, err, "hollowbrook init")

	bootstrap := c.newBootstrap(&pb.ClusterSettings{SchedulerPaused: true})
	require.NoError(t, c.bootstrap("catalog-a", bootstrap))
	require.True(t, c.waitUntilHealthy().SchedulerPaused, "one delivery of the request creates the whole group")
	require.NoError(t, c.bootstrap("catalog-b", bootstrap), "a repeat is harmless")

	bootstrap.Initialize.ClusterId++
	require.ErrorContains(t, c.bootstrap("catalog-b", bootstrap), "already belongs to cluster")
	bootstrap.Initialize.ClusterId--

	for _, name := range catalogNames {
		c.wipe(name)
	}
	c.start(catalogNames...)
	require.ErrorContains(t, c.bootstrap("catalog-a", bootstrap), "restarted during init")
	c.RunFor(5 * time.Second)
	require.Zero(t, c.describe("catalog-a").ClusterId)
}

func TestInitRefusesCatalogNodesOnOneHost(t *testing.T) {
	t.Parallel()
	c := newEmptyCluster(t, replication.Limits{})
	bootstrap := c.newBootstrap(nil)
	bootstrap.Initialize.Nodes[1].Host = "catalog-a"
	require.ErrorContains(t, c.bootstrap("catalog-a", bootstrap), "--allow-shared-hosts")
}

// newCheckpointedCluster returns a cluster whose catalog nodes have truncated their logs.
func newCheckpointedCluster(t *testing.T) (c *testCluster, version uint64) {
	c = newCluster(t, 1, &pb.ClusterSettings{SchedulerPaused: true})
	for keys := range slices.Chunk(formatKeys(3000), 100) {
		version = c.split(0, keys...)
	}
	c.RunFor(3 * time.Second)
	require.Greater(t, c.processes["catalog-a"].controller.process.GetOpenedReplica().Status().FirstIndex, uint64(2))
	return c, version
}

// rewriteCheckpoint changes the checkpoint file of a stopped process.
func (c *testCluster) rewriteCheckpoint(name string, change func(contents []byte)) {
	disk := c.processes[name].disk
	path := dataDirectory + "/" + stateDirectory + "/" + checkpointFile
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(c.t, err)
	contents, err := io.ReadAll(file)
	require.NoError(c.t, err)
	change(contents)
	_, err = file.WriteAt(contents, 0)
	require.NoError(c.t, err)
	require.NoError(c.t, file.Sync())
}

func TestCatalogNodeRecoversFromDiskLoss(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*testCluster){
		"empty disk": func(c *testCluster) { c.wipe("catalog-a") },
		"damaged checkpoint": func(c *testCluster) {
			c.rewriteCheckpoint("catalog-a", func(contents []byte) { contents[100] ^= 1 })
		},
	} {
		t.Run(name+" during a power loss", func(t *testing.T) {
			c, version := newCheckpointedCluster(t)
			c.kill(catalogNames...)
			damage(c)
			c.start("catalog-a")
			_, err := callGroup(c, c.dial("catalog-a"), api.LookupRoutes, &pb.LookupRoutesRequest{})
			require.ErrorContains(t, err, "is recovering")

			c.start(catalogNames[1:]...)
			require.Equal(t, version, c.waitUntilHealthy().Catalog.Version)
			recovered := c.processes["catalog-a"].controller
			require.Equal(t, 3001, recovered.View().Routes().Len())
			require.Positive(t, recovered.process.GetOpenedReplica().Status().InstalledSnapshotCount)
			require.True(t, recovered.Ready())
		})
	}
}

func TestCheckpointOfAnotherFormatIsRefused(t *testing.T) {
	t.Parallel()
	c, _ := newCheckpointedCluster(t)
	c.kill("catalog-a")
	c.rewriteCheckpoint("catalog-a", func(contents []byte) {
		contents[4] = checkpointFormatVersion + 1
		binary.LittleEndian.PutUint32(contents, crc32.ChecksumIEEE(contents[4:]))
	})
	require.ErrorContains(t, c.startProcess("catalog-a"), "format version 2, but this build reads version 1")
}

func FuzzDecodeCheckpoint(f *testing.F) {
	state, err := catalogtest.NewState(1, time.Time{})
	require.NoError(f, err)
	for _, seed := range []*catalog.State{catalog.NewState(), state} {
		encoded, err := encodeCheckpoint(statemachine.Position{Index: 1}, seed.Capture()())
		require.NoError(f, err)
		f.Add(encoded[4:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		decoded, _, err := decodeCheckpoint(append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...))
		if err == nil && decoded.Version() > 0 {
			require.NoError(t, keyspace.CheckCoverage(decoded.Routes().All()))
		}
	})
}

func TestDownReplicaIsReplacedInItsZoneDespiteLeaderChurn(t *testing.T) {
	t.Parallel()
	const delay = 20 * time.Second
	c := newCluster(t, 1, &pb.ClusterSettings{ReplacementDelayMs: delay.Milliseconds()})
	c.start("spare-a", "spare-b")
	c.kill("n1b")
	killedAt := c.Now()
	for slices.Contains(listMemberNames(c.getStatus(), 1), "n1b") {
		require.Less(t, c.Now()-killedAt, 2*delay)
		c.RunFor(4 * time.Second)
		mustCall(c, api.TransferLeadership, &pb.TransferLeadershipRequest{})
	}
	require.Greater(t, c.Now()-killedAt, delay)
	require.ElementsMatch(t, []string{"n1a", "spare-b", "n1c"}, listMemberNames(c.waitUntilHealthy(), 1))

	c.start("n1b")
	c.RunFor(2 * time.Second)
	require.Zero(t, c.describe("n1b").ReplicaId, "the replaced node erases its replica")
}

func TestLossAndReturnOfAZoneTakeFewCommits(t *testing.T) {
	t.Parallel()
	const groupCount = 12
	c := newCluster(t, groupCount, &pb.ClusterSettings{})
	leader := c.processes[c.getStatus().Catalog.Leader].controller
	var names []string
	for group := 1; group <= groupCount; group++ {
		names = append(names, fmt.Sprint("n", group, "b"))
	}
	for index, change := range []func(...string){c.kill, c.start} {
		commitIndex := leader.process.GetOpenedReplica().Status().CommitIndex
		change(names...)
		c.RunFor(5 * time.Second)
		for _, name := range names {
			require.Equal(t, index == 0, leader.View().GetNode(name).DownSinceMs != 0, name)
		}
		require.LessOrEqual(t, leader.process.GetOpenedReplica().Status().CommitIndex-commitIndex, uint64(3))
	}
}

func TestReplicaCutOffOnlyFromTheCatalogIsNotReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, &pb.ClusterSettings{ReplacementDelayMs: 1000})
	c.start("spare-a", "spare-b", "spare-c")
	follower := map[bool]string{true: "n1b", false: "n1a"}[c.getLeader(1) == "n1a"]
	for _, name := range catalogNames {
		c.SetBlocked(follower, name, true)
	}
	c.RunFor(15 * time.Second)
	require.Equal(t, []string{"n1a", "n1b", "n1c"}, listMemberNames(c.getStatus(), 1))
}

func TestReplacementThatDiesIsReplacedToo(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, &pb.ClusterSettings{ReplacementDelayMs: 5000})
	c.start("first-a")
	c.RunFor(time.Second)
	c.kill("first-a")
	mustCall(c, api.ReplaceNode, &pb.ReplaceNodeRequest{Name: "n1a"})
	c.start("second-a")
	require.Equal(t, []string{"second-a", "n1b", "n1c"}, listMemberNames(c.waitUntilHealthy(), 1))
}

func TestCatalogLeaderIsReplacedAndBecomesASpare(t *testing.T) {
	t.Parallel()
	c, version := newCheckpointedCluster(t)
	old := c.getLeader(keyspace.CatalogGroup)
	replacement := "catalog-new-" + old[len(old)-1:]
	c.start(replacement)
	c.RunFor(time.Second)
	mustCall(c, api.ReplaceNode, &pb.ReplaceNodeRequest{Name: old})
	status := c.waitUntilHealthy()
	require.Contains(t, listMemberNames(status, keyspace.CatalogGroup), replacement)
	require.Equal(t, version, c.processes[replacement].controller.View().Version())
	c.RunFor(3 * time.Second)
	hasReplica := func() bool { return c.processes[old].controller.View() != nil }
	require.False(t, c.RunUntil(hasReplica, 3*time.Second), "the node must not create or join the group again")
	require.Equal(t, old, status.Spares[0].Name)
}

func TestForcedRecoveryRestoresThreeVoters(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{catalogNames, {"n1a", "n1b", "n1c"}} {
		c := newCluster(t, 1, nil)
		version := c.split(0, "m")
		c.RunFor(time.Second)
		c.kill(names[1:]...)
		c.RunFor(3 * time.Second)
		report, err := callGroup(c, c.dial(names[0]), api.ForceReplica, &pb.ForceReplicaRequest{})
		require.NoError(t, err)
		require.Len(t, report.Removed, 2)
		c.recoverCluster(&pb.RecoverClusterRequest{AcceptsDataLoss: true})
		c.start(names[1:]...)
		c.RunFor(5 * time.Second)
		status := c.waitUntilHealthy()
		require.Greater(t, status.Catalog.Version, version)
		require.Equal(t, 2, status.RouteCount)
		require.Greater(t, c.describe(names[1]).ReplicaId, uint64(6), "a removed node rejoins under a new replica ID")
	}
}

func TestStorageNodeReturnsAtAnotherAddress(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.kill("n1b")
	c.addresses = map[string]string{"n1b": "moved"}
	c.start("n1b")
	c.RunFor(2 * timing.MaxHeartbeatAge)
	c.waitUntilHealthy()
	require.ElementsMatch(t, []string{"n1a", "moved", "n1c"},
		mustCall(c, api.LookupRoutes, &pb.LookupRoutesRequest{}).Routes.Groups[0].Addresses)
}

func TestRegistrationRefusesAnImpostor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	for expected, request := range map[string]*pb.RegisterNodeRequest{
		"may still run at n1a": {Node: &pb.NodeRecord{Name: "n1a", Address: "elsewhere"}},
		"but this is cluster":  {Node: &pb.NodeRecord{Name: "x", Address: "x"}, ClusterId: 7},
	} {
		request.MaxClusterVersion = version.MaxCluster
		_, err := callGroup(c, c.catalog, api.RegisterNode, request)
		require.ErrorContains(t, err, expected)
		require.Equal(t, rpc.CodeConflict, rpc.GetCode(err))
	}
	renamed := &pb.RegisterNodeRequest{
		Node: &pb.NodeRecord{Name: "x", Address: "x"}, ReplicaId: 4, Group: 1, MaxClusterVersion: version.MaxCluster,
	}
	require.True(t, mustCall(c, api.RegisterNode, renamed).Stop)
	wiped := &pb.RegisterNodeRequest{Node: c.describe("n1a").Node, MaxClusterVersion: version.MaxCluster}
	assignment := mustCall(c, api.RegisterNode, wiped)
	require.EqualValues(t, 4, assignment.ReplicaId)
	require.False(t, assignment.Create, "a wiped member of an active group must not create it again")
}

// The erased node still runs as a spare, and an old copy of its directory starts elsewhere.
func TestCopyOfAReplacedNodeIsErasedAtAnotherAddress(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.start("spare")
	c.waitForStatus(func(status documents.Status) bool { return len(status.Spares) == 1 })
	mustCall(c, api.ReplaceNode, &pb.ReplaceNodeRequest{RequestId: 1000, Name: "n1a"})
	c.RunFor(5 * time.Second)
	require.NotContains(t, listMemberNames(c.waitUntilHealthy(), 1), "n1a")
	request := &pb.RegisterNodeRequest{
		Node: &pb.NodeRecord{Name: "n1a", Address: "elsewhere"}, ReplicaId: 4, MaxClusterVersion: version.MaxCluster,
	}
	require.True(t, mustCall(c, api.RegisterNode, request).Discard)

	request.ClusterId = 7
	_, err := callGroup(c, c.catalog, api.RegisterNode, request)
	require.ErrorContains(t, err, "but this is cluster")

	request.ClusterId = 0
	request.ReplicaId = 0
	_, err = callGroup(c, c.catalog, api.RegisterNode, request)
	require.ErrorContains(t, err, "may still run at n1a")
}

func TestDeposedLeaderDoesNotTellANodeToCreateItsGroup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.start("n2a", "n2b", "n2c")
	c.waitForStatus(func(status documents.Status) bool { return len(status.Spares) == 3 })
	request := &pb.RegisterNodeRequest{Node: c.describe("n2a").Node}
	deposed := c.getLeader(keyspace.CatalogGroup)
	mustCall(c, api.AddGroups, &pb.AddGroupsRequest{Count: 1})
	for _, name := range catalogNames {
		c.SetBlocked(name, deposed, name != deposed)
	}
	require.True(t, c.processes[deposed].controller.IsLeader())
	var err error
	rpc.Call(c.calls, deposed, api.RegisterNode, request, 5*time.Second, func(_ *pb.NodeAssignment, callError error) {
		err = callError
	})
	c.RunFor(6 * time.Second)
	require.Error(t, err)
}

func TestRestoreBoundsOfAnotherGroupAreRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	_, err := callGroup(c, c.dial(c.getLeader(1)), api.RaiseRevision, &pb.RaiseRevisionRequest{Group: 2, Revision: 9})
	require.ErrorContains(t, err, "not to group 2")
}

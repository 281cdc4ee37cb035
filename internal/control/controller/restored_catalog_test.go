package controller

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// The catalog repeats a replacement that it has lost, while every node that knows of the first one is down.
func TestRestoredCatalogIssuesNoReplicaIDAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, pausedSettings)
	require.NoError(t, c.newWriter()("y"))
	oldDisks := map[string]*vfs.MemFS{}
	for _, name := range catalogNames {
		oldDisks[name] = c.processes[name].disk.CrashClone(vfs.CrashCloneCfg{})
	}
	c.replaceNode("n1a", "spare-a")
	lostID := c.describe("spare-a").ReplicaId
	members := []string{"spare-a", "n1b", "n1c"}
	c.kill(catalogNames...)
	c.kill(members...)
	c.kill("n1a")
	for name, disk := range oldDisks {
		c.processes[name].disk = disk
	}
	c.start(catalogNames...)
	c.start("other-a")
	c.RunFor(4 * time.Second)
	mustCall(c, api.ReplaceNode, &pb.ReplaceNodeRequest{Name: "n1a", Spare: "other-a"})
	c.RunFor(time.Second)
	require.Greater(t, c.describe("other-a").ReplicaId, lostID)

	c.start(members...)
	c.RunFor(10 * time.Second)
	require.Contains(t, c.getStatus().RecoveryWait, "lacks changes")
	require.Empty(t, c.recoverCluster(&pb.RecoverClusterRequest{}).LossySpans)
	require.ElementsMatch(t, members, listMemberNames(c.waitUntilHealthy(), 1))
	require.True(t, c.hasKey("y"))
}

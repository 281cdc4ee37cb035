package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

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

// The recovery may have lost the activation of group 2. Group 2 is down, so it cannot report.
func TestForcedCatalogRemovesNoGroupWhoseActivationItMayHaveLost(t *testing.T) {
	c := newCluster(t, 1, &pb.ClusterSettings{SchedulerPaused: true})
	addDeadGroup := func(names ...string) *pb.DrainGroupRequest {
		c.start(names...)
		c.RunFor(5 * time.Second)
		c.kill(names...)
		return &pb.DrainGroupRequest{Group: mustCall(c, api.AddGroups, &pb.AddGroupsRequest{Count: 1}).Groups[0]}
	}
	request := addDeadGroup("n2a", "n2b", "n2c")
	c.loseGroupEntries("catalog-", func() {})
	_, err := callGroup(c, c.catalog, api.DrainGroup, request)
	require.ErrorContains(t, err, "forced recovery")
	mustCall(c, api.DrainGroup, addDeadGroup("n3a", "n3b", "n3c"))
}

//go:build !race

package faulttest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/node"
)

// restartWithoutCatalog powers off all machines outside sourceGroup, and then restarts its members in turn.
func (c *cluster) restartWithoutCatalog() {
	c.t.Helper()
	members := c.groups[sourceGroup]
	forEach(slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return slices.Contains(members, m) }),
		(*machine).powerOff)
	for _, m := range members {
		m.powerOff()
		m.start()
		c.waitUntil("the recovery of "+m.name, m.isReady)
		c.runFor(time.Second)
	}
	c.waitForLeader(sourceGroup)
}

// rebootWithoutCatalog powers off all machines, starts the members of sourceGroup, and waives their confirmations. So
// they have only what they had stored.
func (c *cluster) rebootWithoutCatalog() {
	c.t.Helper()
	forEach(c.machines, (*machine).powerOff)
	forEach(c.groups[sourceGroup], (*machine).start)
	c.waiveConfirmations(c.groups[sourceGroup])
	c.waitForLeader(sourceGroup)
}

// runWithEachRestart runs test with restartWithoutCatalog, and with rebootWithoutCatalog.
func runWithEachRestart(t *testing.T, test func(t *testing.T, restart func(*cluster))) {
	t.Run("in turn", func(t *testing.T) { test(t, (*cluster).restartWithoutCatalog) })
	t.Run("together", func(t *testing.T) { test(t, (*cluster).rebootWithoutCatalog) })
}

// requireNoLeader requires that none of machines, which all run, leads for 10 s, and returns the first one's reason.
func (c *cluster) requireNoLeader(machines []*machine) (waitReason string) {
	c.t.Helper()
	isLeader := func(m *machine) bool { return m.server.IsLeader() }
	hasLeader := func() bool { return slices.ContainsFunc(machines, isLeader) }
	require.False(c.t, c.world.RunUntil(hasLeader, 10*time.Second), "%v elected a leader", getNames(machines))
	return machines[0].server.(*node.Node).GetLogStatus().Wait.Reason
}

// waiveConfirmations sends machines the request of a forced catalog's survey.
func (c *cluster) waiveConfirmations(machines []*machine) {
	process := c.world.NewProcess("survey", transport.RoleNode)
	calls := rpc.NewClient(process, process, process.NewExecutor("survey"))
	for _, m := range machines {
		request := &pb.DescribeGroupRequest{Group: uint32(m.group), WaivesConfirmation: true}
		invoke(c, rpc.NewGroup(calls, []string{m.name}, time.Second), api.DescribeGroup, request)
	}
}

// restartAndWaiveConfirmations restarts all members of group together, and lets them vote without the catalog.
func (c *cluster) restartAndWaiveConfirmations(group keyspace.GroupID) {
	forEach(c.groups[group], (*machine).kill)
	forEach(c.groups[group], (*machine).start)
	c.waiveConfirmations(c.groups[group])
}

func TestGroupServesAfterRestartsInTurnWithoutTheCatalog(t *testing.T) {
	c, client := startWithValue(t, "sold")
	c.restartWithoutCatalog()
	client.requireValue(movedKey, "sold")
}

// Only one current member has an old disk, and no member has heard of the replacement.
func TestWholeOldConfigurationElectsNoLeaderWithoutTheCatalog(t *testing.T) {
	c, client := startWithValue(t, "old")
	c.enableBootIDs()
	old := slices.Clone(c.groups[sourceGroup])
	replaced := old[0]
	kept := old[1]
	old[2].kill()
	replacedDisk := replaced.copyDisk(true)
	keptDisk := kept.copyDisk(true)
	c.runFor(demotionTime)
	spare := c.operator.startReplacement(replaced)
	c.waitUntil("the replacement", func() bool {
		member, _ := c.findView().FindReplica(replaced.name)
		return member == nil
	})
	client.execute(newPut(movedKey, "new"))

	spare.kill()
	forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	replaced.replaceDisk(replacedDisk)
	kept.replaceDisk(keptDisk)
	forEach(old, (*machine).start)
	require.Contains(t, c.requireNoLeader(old), "wait for the catalog's leader")

	spare.start()
	forEach(c.groups[keyspace.CatalogGroup], (*machine).start)
	client.requireValue(movedKey, "new")
}

func TestLostGroupServesNothingWithoutTheCatalog(t *testing.T) {
	c, client := startWithValue(t, "old")
	c.enableBootIDs()
	client.requireValue(movedKey, "old")
	lost := c.groups[sourceGroup]
	forEach(lost, (*machine).kill)
	c.runFor(5 * time.Second)
	request := c.newRecoveryRequest()
	request.LostGroups = []uint32{uint32(sourceGroup)}
	c.runRecovery(request)
	c.newClient().execute(newPut(movedKey, "new"))

	forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	forEach(lost, (*machine).start)
	c.requireNoRead(client, movedKey)
	c.requireNoLeader(lost)
}

func TestDeclarationEndsTheWaitForASuccessor(t *testing.T) {
	c, client := startWithValue(t, "sold")
	members := slices.Clone(c.groups[sourceGroup])
	spare := c.operator.startReplacement(members[0])
	spare.kill()
	forEach(members, (*machine).powerOff)
	forEach(members, (*machine).start)
	require.Contains(t, c.requireNoLeader(members), "hollowbrook node declare-lost "+spare.name)

	c.operator.declareLost(members, &pb.DeclareLostRequest{Names: []string{spare.name}})
	client.requireValue(movedKey, "sold")
}

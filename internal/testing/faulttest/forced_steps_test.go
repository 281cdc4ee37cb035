//go:build !race

package faulttest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// isCaseSelected selects every case in the full suite, and a spread of them in the quick one.
func isCaseSelected(index int) bool { return index%suite.Select(7, 1) == 0 }

// The forced logs either end at the step, or have lost everything up to it.
func TestForcedLogsAtEveryHandoffStep(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	index := 0
	for _, forced := range [][]keyspace.GroupID{
		{sourceGroup}, {targetGroup}, {sourceGroup, targetGroup}, {keyspace.CatalogGroup, sourceGroup},
		{keyspace.CatalogGroup, targetGroup}, {keyspace.CatalogGroup, sourceGroup, targetGroup},
	} {
		for _, step := range steps {
			for _, endsAtStep := range []bool{false, true} {
				index++
				if !isCaseSelected(index) {
					continue
				}
				seed := uint64(index)
				t.Run(fmt.Sprintf("groups %v, %s, ends there %t", forced, step.name, endsAtStep), func(t *testing.T) {
					t.Parallel()
					checkForcedLogsAtStep(startCluster(t, clusterOptions{seed: seed}), forced, step, endsAtStep)
				})
			}
		}
	}
}

func checkForcedLogsAtStep(c *cluster, forced []keyspace.GroupID, step step, endsAtStep bool) {
	c.loadBulkData(stepKeyCount, 24<<10)
	staleClient := c.newClient()
	staleClient.execute(newPut("a", "unmoved"))
	staleClient.execute(newPut(movedKey, "free"))
	c.runFor(time.Second)
	var survivors []*machine
	if !endsAtStep {
		survivors = c.stopFollowers(forced...)
	}
	c.runMoveToStep(step)
	if endsAtStep {
		survivors = c.stopFollowers(forced...)
		c.waitUntil("the cut", c.hasCutAtMovedKey)
		c.waitUntilSettled()
	} else {
		c.killGroupsOf(survivors)
	}
	write := c.newClient().submit(newPut(movedKey, "sold"), time.Second, nil)
	c.runFor(2 * time.Second)
	c.forceLogs(survivors...)
	c.endFaults()
	response := c.recoverCluster()

	require.Equal(c.t, slices.Contains(forced, sourceGroup), findLossCause(response, "a") != "")
	staleClient.requireValue("a", "unmoved")
	value := string(staleClient.execute(newGet(movedKey)).Value)
	isWriteDurable := write.err == nil && (!endsAtStep || !slices.Contains(forced, targetGroup))
	switch cause := findLossCause(response, movedKey); {
	case isWriteDurable || write.err == nil && cause == "":
		require.Equal(c.t, "sold", value)
	case value == "":
		require.Contains(c.t, forced, targetGroup, "only a target that has lost its import can lose the key")
		require.NotEmpty(c.t, cause)
	default:
		require.Contains(c.t, []string{"free", "sold"}, value)
	}
	c.discardOldCopies()
	require.Equal(c.t, value, c.waitForBackup(c.startBackup(nil)).values[movedKey])
	c.operator.finishChange(newSplit(newCut(movedKey+"0", targetGroup)))
	c.operator.finishChange(newMove(movedKey, sourceGroup))
	staleClient.requireValue(movedKey, value)
}

// The groups have lost nothing, so the clients' whole history is linearizable.
func TestForcedCatalogAtEveryHandoffStepLosesNoWrite(t *testing.T) {
	t.Parallel()
	for index, step := range steps {
		if !isCaseSelected(index + 2) {
			continue
		}
		t.Run(step.name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{seed: uint64(index)})
			c.loadBulkData(stepKeyCount, 24<<10)
			client := c.newClient()
			client.startWorkers(4, 50*time.Millisecond, waitTimeout/2, c.newMixedOperations(stepKeyCount))
			c.runFor(time.Second)
			survivors := c.stopFollowers(keyspace.CatalogGroup)
			c.runMoveToStep(step)
			c.setSweepsStalled(true)
			c.forceLogs(survivors...)
			response := c.runRecovery(&pb.RecoverClusterRequest{RequestId: 1})
			require.Empty(t, response.GetLossySpans())
			require.Zero(t, response.GetOldCopyCount())
			c.runFor(time.Second)
			c.setSweepsStalled(false)
			c.verify()
			require.Empty(t, client.failures)
		})
	}
}

func (c *cluster) countGroups(matches func(*ownership.State) bool) (count int) {
	isMatch := func(m *machine) bool { return m.getOwnership() != nil && matches(m.getOwnership()) }
	for _, members := range c.groups[sourceGroup:] {
		if slices.ContainsFunc(members, isMatch) {
			count++
		}
	}
	return count
}

func hasInstalled(state *ownership.State) bool { return state.Incarnation() > 0 }

// recoverySteps drop the calls of one method to some groups, and end once the other groups have applied them.
var recoverySteps = []struct {
	name, method string
	// passedCount is the number of groups that get the call.
	passedCount int
	hasApplied  func(*ownership.State) bool
}{
	{"before Seal", api.SealGroup.Name, 0, (*ownership.State).IsSealed},
	{"after one Seal", api.SealGroup.Name, 1, (*ownership.State).IsSealed},
	{"before Install", api.InstallPlan.Name, 0, hasInstalled},
	{"after one Install", api.InstallPlan.Name, 1, hasInstalled},
	{"after the last Install", api.InstallPlan.Name, 2, hasInstalled},
}

// The source has lost its Release, and the target still imports from it. The operator's call is never repeated.
func TestFaultAtEveryStepOfARecovery(t *testing.T) {
	t.Parallel()
	index := 0
	for _, step := range recoverySteps {
		for _, fault := range []string{"none", "catalog restarts", "power loss", "catalog forced", "source forced"} {
			for _, first := range []keyspace.GroupID{sourceGroup, targetGroup} {
				index++
				if step.passedCount != 1 && first == targetGroup || !isCaseSelected(index) {
					continue
				}
				t.Run(fmt.Sprintf("%s of group %d, %s", step.name, first, fault), func(t *testing.T) {
					c, staleClient := startWithValue(t, "free")
					staleClient.execute(newPut("z", "not imported"))
					c.loseRelease(func() {})
					c.runFor(5 * time.Second)
					isSent := false
					c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
						isCall := matchCall(step.method)(c, frame)
						isSent = isSent || isCall
						passes := step.passedCount == 2 || step.passedCount == 1 && c.isMember(frame.To, first)
						return simworld.Fate{Drop: isCall && !passes || matchCall(api.ExportSpan.Name)(c, frame)}
					}
					rpc.CallGroup(c.operator.catalog, api.RecoverCluster, c.newRecoveryRequest(), waitTimeout/2,
						func(*pb.RecoverClusterResponse, error) {})
					c.waitUntil(step.name, func() bool { return isSent && c.countGroups(step.hasApplied) == step.passedCount })
					c.interruptRecovery(fault)
					staleClient.requireValue(movedKey, "sold")
					staleClient.requireValue("z", "not imported")
					c.discardOldCopies()
					c.verify()
				})
			}
		}
	}
}

// interruptRecovery returns once a recovery has ended. Only a forced log needs the operator for that.
func (c *cluster) interruptRecovery(fault string) {
	switch fault {
	case "catalog restarts":
		forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	case "power loss":
		forEach(c.machines, (*machine).powerOff)
	case "catalog forced":
		c.forceLogs(c.getFollowers(keyspace.CatalogGroup)[0])
	case "source forced":
		c.forceLogs(c.waitForLeader(sourceGroup))
	}
	c.endFaults()
	if fault == "catalog forced" || fault == "source forced" {
		c.recoverCluster()
	}
	c.waitUntil("the end of the recovery", func() bool {
		return c.findView() != nil && c.findView().Version() > 1<<32 && c.countGroups((*ownership.State).IsSealed) == 0
	})
}

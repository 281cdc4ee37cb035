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
	"github.com/hollowbrook/hollowbrook/internal/storage/node"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// waitForThreeVoters waits until the catalog and the group agree on three ready voters, and forgets the other machines.
func (c *cluster) waitForThreeVoters(group keyspace.GroupID) {
	var names []string
	c.pollUntil(func() string {
		if c.findView() == nil {
			return "the catalog has no leader"
		}
		record := c.findView().GetGroup(group)
		names = nil
		for _, m := range c.groups[group] {
			isVoter := func(member *pb.Member) bool { return member.GetName() == m.name && !member.GetLearner() }
			if m.isReady() && slices.ContainsFunc(record.GetMembers(), isVoter) {
				names = append(names, m.name)
			}
		}
		if len(names) != 3 || len(record.GetMembers()) != 3 || len(record.GetDeparting()) > 0 {
			return fmt.Sprintf("the ready voters are %v of %v", names, record)
		}
		return ""
	})
	for _, m := range slices.Clone(c.groups[group]) {
		if !slices.Contains(names, m.name) {
			c.removeMachine(m)
		}
	}
}

// The forced log has lost the start of a replacement, and the rest of the cluster is at any later step of it.
func TestForcedLogDuringAReplacementKeepsThreeVoters(t *testing.T) {
	t.Parallel()
	index := 0
	for _, forced := range []keyspace.GroupID{keyspace.CatalogGroup, sourceGroup} {
		for _, delay := range []time.Duration{0, 20, 60, 150, 300, 600, 1200, 3000} {
			for _, isSpareSlow := range []bool{false, true} {
				index++
				if !isCaseSelected(index) {
					continue
				}
				t.Run(fmt.Sprintf("group %d after %d ms, slow spare %t", forced, delay, isSpareSlow), func(t *testing.T) {
					c, client := startWithValue(t, "value")
					c.runFor(time.Second)
					survivors := c.stopFollowers(forced)
					replaced := c.getFollowers(sourceGroup)[1]
					spare := c.operator.startReplacement(replaced)
					c.runFor(delay * time.Millisecond)
					spare.setPaused(isSpareSlow)
					c.forceLogs(survivors...)
					c.recoverCluster()
					c.endFaults()
					c.runFor(5 * time.Second)
					c.waitForThreeVoters(sourceGroup)
					for _, m := range c.groups[sourceGroup] { // Each majority has the data.
						m.kill()
						client.requireValue(movedKey, "value")
						m.start()
						c.waitUntilSettled()
					}
					c.verify()
				})
			}
		}
	}
}

// The two members that the forced catalog has removed are a majority of the old one. They have either kept their leader
// behind a partition, or have restarted.
func TestOldCatalogChangesNothingAfterARecovery(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"partitioned": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			c, client := startWithValue(t, "free")
			c.runFor(time.Second)
			survivor := c.stopFollowers(keyspace.CatalogGroup)[0]
			oldMembers := c.listPeers(survivor)
			c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
			c.runFor(5 * time.Second)
			forEach(oldMembers, func(m *machine) { m.setPaused(true) })
			c.disconnect(getNames(oldMembers), []string{survivor.name})
			survivor.start()
			c.runFor(4 * time.Second)
			survivor.forceLog()
			c.recoverCluster()
			c.operator.finishChange(newMove(movedKey, sourceGroup))
			replaced := c.getFollowers(sourceGroup)[0]
			c.operator.finishReplacement(replaced, c.operator.startReplacement(replaced))
			client.execute(newPut(movedKey, "sold"))
			route, _ := c.findView().FindRoute([]byte(movedKey))

			survivor.setPaused(true)
			for _, m := range oldMembers {
				m.setPaused(false)
				if restarts {
					m.kill()
					m.start()
				}
			}
			c.requestChangesFrom(oldMembers, func() { client.requireValue(movedKey, "sold") })
			require.True(t, restarts || c.findLeader(keyspace.CatalogGroup) != nil, "the old catalog has no leader")
			for _, m := range slices.Concat(c.groups[sourceGroup], c.groups[targetGroup]) {
				require.True(t, m.isReady(), m.name)
			}
			owned := c.waitForLeader(sourceGroup).getOwnership().Find([]byte(movedKey))
			require.Equal(t, route.String(), owned.String())

			c.endFaults()
			c.runFor(15 * time.Second)
			c.operator.finishChange(newMove(movedKey, targetGroup))
			c.newClient().requireValue(movedKey, "sold")
		})
	}
}

// requestChangesFrom asks members for a move, a drain and a replacement each second, and runs check after each.
func (c *cluster) requestChangesFrom(members []*machine, check func()) {
	caller := rpc.NewGroup(c.operator.calls, getNames(members), operatorAttemptTimeout)
	ignoreResult := func(*pb.CommandResult, error) {}
	replacement := &pb.ReplaceNodeRequest{Name: c.groups[targetGroup][0].name}
	for range 20 {
		rpc.CallGroup(caller, api.ChangeManually, newMove("a", targetGroup), time.Second,
			func(*pb.ManualChangeResponse, error) {})
		rpc.CallGroup(caller, api.DrainGroup, &pb.DrainGroupRequest{Group: uint32(sourceGroup)}, time.Second, ignoreResult)
		rpc.CallGroup(caller, api.ReplaceNode, replacement, time.Second, ignoreResult)
		c.runFor(time.Second)
		check()
	}
}

func TestLostGroupIsStoppedAndNeverReadmitted(t *testing.T) {
	c, staleClient := startWithValue(t, "free")
	staleClient.execute(newPut("a", "unmoved"))
	c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
	lost := slices.Clone(c.groups[targetGroup])
	forEach(lost, c.removeMachine)
	c.runFor(5 * time.Second)
	request := c.newRecoveryRequest()
	request.LostGroups = []uint32{uint32(targetGroup)}
	response := c.runRecovery(request)
	require.Equal(t, "no_copy", findLossCause(response, movedKey))
	require.Empty(t, findLossCause(response, "a"))
	staleClient.execute(newPut(movedKey, "new"))

	// The next forced catalog knows nothing of the loss. The lost group's nodes cannot reach it in time to be stopped.
	c.loseLogEntries(keyspace.CatalogGroup, func() {})
	forEach(lost, (*machine).start)
	c.runFor(5 * time.Second)
	c.finishRecovery()
	c.runFor(15 * time.Second)
	c.newClient().requireValue(movedKey, "new")
	for _, m := range lost {
		require.Nil(t, m.getOwnership(), "%s runs its replica", m.name)
		require.Positive(t, m.countFileBytes("/data/log"), "the log of %s", m.name)
	}
}

// A forced catalog without routes must not give the first route to another group.
func TestCatalogThatHasLostTheFirstRouteFindsItsOwner(t *testing.T) {
	t.Parallel()
	var survivors []*machine
	c := startCluster(t, clusterOptions{seed: 1, beforeFirstGroup: func(c *cluster) {
		c.runFor(time.Second)
		survivors = c.stopFollowers(keyspace.CatalogGroup)
	}})
	c.newClient().execute(newPut(movedKey, "sold"))
	forEach(c.groups[sourceGroup], (*machine).kill)
	c.forceLogs(survivors...)
	c.runFor(15 * time.Second)
	require.Contains(t, c.pollRecovery(c.newRecoveryRequest()).GetRefusal(), "--group-count")
	c.requireNoRead(c.newClient(), movedKey)

	c.endFaults()
	c.runFor(5 * time.Second)
	require.Empty(t, c.finishRecovery().GetLossySpans())
	c.newClient().requireValue(movedKey, "sold")
}

// Clients of the other groups see no failure, and an incomplete span answers from its origin while it is sealed.
func TestSealedGroupsServe(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 3})
	c.loadBulkData(stepKeyCount, 24<<10)
	c.setSweepsStalled(true)
	c.operator.commitChange(newSplit(newCut(movedKey, targetGroup)))
	c.waitForAcquire(targetGroup)
	c.loseLogEntries(targetGroup+1, func() {})
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		return simworld.Fate{Drop: matchCall(api.InstallPlan.Name)(c, frame)}
	}
	request := c.newRecoveryRequest()
	c.pollUntil(func() string {
		if response := c.requestRecovery(request); !c.waitForLeader(targetGroup).getOwnership().IsSealed() {
			return response.String()
		}
		return ""
	})
	client := c.newClient()
	for index := range stepKeyCount {
		client.execute(newGet(formatKey(index)))
		client.execute(newIncrement(formatKey(index)))
	}
	c.endFaults()
	require.Empty(t, c.runRecovery(request).GetLossySpans())
	c.setSweepsStalled(false)
	c.verify()
}

// The only voter cannot know whether its disk is an old copy, so it needs another force. The recovery then continues.
func TestOnlyVoterRestartsBetweenSealAndInstall(t *testing.T) {
	c, client := startWithValue(t, "free")
	c.runFor(time.Second)
	survivor := c.stopFollowers(sourceGroup)[0]
	c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
	client.execute(newPut(movedKey, "sold"))
	c.forceLogs(survivor)
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		return simworld.Fate{Drop: matchCall(api.InstallPlan.Name)(c, frame) && frame.To == survivor.name}
	}
	request := c.newRecoveryRequest()
	c.pollUntil(func() string {
		if response := c.requestRecovery(request); c.countGroups(hasInstalled) == 0 {
			return response.String()
		}
		return ""
	})
	survivor.powerOff()
	c.world.Intercept = nil
	survivor.start()
	c.runFor(30 * time.Second)
	require.Equal(t, []uint32{uint32(sourceGroup)}, c.requestRecovery(request).GetAwaitedGroups())
	client.requireValue(movedKey, "sold")

	survivor.forceLog()
	response := c.runRecovery(request)
	require.Equal(t, "forced", findLossCause(response, "a"))
	require.Empty(t, findLossCause(response, movedKey))
	c.endFaults()
	c.discardOldCopies()
	client.requireValue(movedKey, "sold")
}

// The survivor was being replaced, and the lost entries have removed it, so the missing replicas can elect a leader
// without it. The catalog still lists two of them as departing. They return before or after the end of the recovery.
func TestAbandonedLogGetsNoMembers(t *testing.T) {
	t.Parallel()
	for name, returnsEarly := range map[string]bool{"before the recovery": true, "after the recovery": false} {
		t.Run(name, func(t *testing.T) {
			c, staleClient := startWithValue(t, "free")
			c.runFor(time.Second)
			survivor := c.stopFollowers(sourceGroup)[0]
			departing := c.listPeers(survivor)
			// The catalog does not learn of the removal, and the later spares do not catch up.
			spare := c.operator.startReplacement(survivor)
			c.waitUntil("the first spare", spare.isReady)
			c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
				return simworld.Fate{Drop: matchCall(api.ReportGroup.Name)(c, frame) || matchCall(api.DirectGroup.Name)(c, frame)}
			}
			c.runFor(time.Second)
			for _, m := range departing {
				c.operator.startReplacement(m)
			}
			c.forceLogs(survivor)
			c.world.Intercept = nil
			c.runFor(5 * time.Second)
			startAbandonedLog := func() {
				// The spare's answer lets the others elect a leader, and it learns of its renewal only afterwards.
				c.block([]string{spare.name}, c.endpoints)
				forEach(append(departing, spare), (*machine).start)
				c.runFor(5 * time.Second)
			}
			if returnsEarly {
				// They vote beside the retired spare only until the catalog has answered their registrations.
				c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
					isDeparting := slices.ContainsFunc(departing, func(m *machine) bool { return m.name == frame.From })
					return simworld.Fate{Drop: isDeparting && matchCall(api.RegisterNode.Name)(c, frame)}
				}
				startAbandonedLog()
				abandoned := slices.Concat(departing, []*machine{spare})
				c.requireNoLeader(abandoned)
				c.waiveConfirmations(abandoned) // Replicas of release 0.3.0 do not wait for the catalog.
				c.runFor(5 * time.Second)
				spare.kill() // The leader must be one that reaches the catalog.
				c.world.Intercept = nil
				c.runFor(5 * time.Second)
				require.Len(t, departing[0].server.(*node.Node).GetLogStatus().Members, 3)
				require.Contains(t, c.pollRecovery(c.newRecoveryRequest()).GetRefusal(), "two sets of nodes run group 1")
				forEach(append(departing, spare), (*machine).kill)
			}
			c.recoverCluster()
			c.newClient().execute(newPut(movedKey, "sold"))
			startAbandonedLog()
			for _, m := range departing {
				require.True(t, m.getOwnership() == nil, "%s runs its replica", m.name)
			}
			c.endFaults()
			c.waitForThreeVoters(sourceGroup)
			staleClient.requireValue(movedKey, "sold")
		})
	}
}

// The survey waits for the silent replicas of the forced group, and a range moves to a new group meanwhile.
func TestRecoveryIncludesAGroupThatIsCreatedDuringItsSurvey(t *testing.T) {
	c, client := startWithValue(t, "sold")
	c.groups = append(c.groups, nil)
	for _, name := range []string{"new-a", "new-b", "new-c"} {
		c.addMachine(name, unlistedGroup).start()
	}
	c.runFor(time.Second)
	c.forceLogs(c.waitForLeader(targetGroup))
	request := c.newRecoveryRequest()
	rpc.Call(c.operator.calls, c.waitForLeader(keyspace.CatalogGroup).name, api.RecoverCluster, request, waitTimeout,
		func(*pb.RecoverClusterResponse, error) {})
	c.runFor(time.Millisecond)
	c.operator.addGroups(c.groups[unlistedGroup:])
	c.waitUntil("the new group", func() bool {
		return c.findView().GetGroup(unlistedGroup).GetState() == pb.GroupRecord_ACTIVE
	})
	c.operator.commitChange(newSplit(newCut(movedKey, unlistedGroup)))
	c.waitForPhase(pb.HandoffReport_DELETED)
	require.False(t, c.findView().AwaitsRecovery(), "the survey has ended too early")
	c.runFor(time.Second)

	require.Empty(t, c.runRecovery(request).GetLossySpans())
	c.operator.requireOwner(movedKey, unlistedGroup)
	client.requireValue(movedKey, "sold")
}

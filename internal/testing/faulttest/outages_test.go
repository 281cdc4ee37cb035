//go:build !race

package faulttest

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// demotionTime is a little more than the silence after which a voter is demoted.
const demotionTime = 5600 * time.Millisecond

func (c *cluster) listPeers(m *machine) []*machine {
	return slices.DeleteFunc(slices.Clone(c.groups[m.group]), func(other *machine) bool { return other == m })
}

// stopUntilDemoted keeps m down for long, and then restarts another member of its group, which must serve
// again at once. The next fault meets a group of two voters.
func (f *faultInjector) stopUntilDemoted(m *machine) {
	if len(f.groups[m.group]) != 3 || f.random.IntN(2) == 0 { // It takes 6 s of virtual time.
		return
	}
	f.endFaults()
	f.waitUntilSettled()
	m.powerOff()
	f.runFor(demotionTime)
	peers := f.listPeers(m)
	restarted := drawElement(f.cluster, peers)
	drawElement(f.cluster, []func(*machine){(*machine).kill, (*machine).powerOff, (*machine).terminate})(restarted)
	restarted.start()
	isServing := func() bool { return peers[0].isReady() && peers[1].isReady() }
	require.True(f.t, f.runUntil(isServing, 2*time.Second), "seed %d: %s beside %s", f.seed, restarted.name, m.name)
}

// loseMachine cuts the power of m's group, and declares m lost. Its disk is empty if it returns.
func (f *faultInjector) loseMachine(m *machine) {
	if f.random.IntN(2) == 0 { // It takes 6 s of virtual time.
		return
	}
	f.endFaults()
	f.waitUntilSettled()
	forEach(f.groups[m.group], (*machine).powerOff)
	m.replaceDisk(vfs.NewCrashableMem())
	f.damaged[m.group] = m
	forEach(f.listPeers(m), (*machine).start)
	f.requestRandomChange()
	f.operator.declareLost(f.listPeers(m), &pb.DeclareLostRequest{Names: []string{m.name}})
}

// declareLost repeats request until each of survivors is settled.
func (o *operator) declareLost(survivors []*machine, request *pb.DeclareLostRequest) {
	c := o.cluster
	c.t.Helper()
	c.pollUntil(func() (obstacle string) {
		c.runFor(50 * time.Millisecond)
		for _, m := range survivors {
			if response := invoke(c, o.newProcessCaller(m.name), api.DeclareLost, request); !response.Settled {
				obstacle = m.name + " is not settled: " + response.WaitReason
			}
		}
		return obstacle
	})
}

func TestTwoGoodReplicasServeThroughRestarts(t *testing.T) {
	c, client := startWithValue(t, "0")
	groups := []keyspace.GroupID{keyspace.CatalogGroup, sourceGroup}
	for _, group := range groups {
		c.waitForLeader(group).powerOff()
	}
	c.runFor(10 * time.Second)
	client.startWorkers(2, 20*time.Millisecond, 2*time.Second, func() wire.Operation { return newIncrement(movedKey) })
	for _, stop := range []func(*machine){(*machine).terminate, (*machine).kill, (*machine).powerOff} {
		for _, m := range c.machines[:6] {
			if m.server != nil {
				stop(m)
				m.start()
				require.True(t, c.runUntil(m.isReady, 2*time.Second), m.name)
				c.runFor(time.Second)
			}
		}
	}
	c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
	c.verify()
	require.Empty(t, client.failures)
}

func TestDeclarationOfAHostRestoresTheCatalogAndItsGroups(t *testing.T) {
	c, client := startWithValue(t, "old")
	c.runFor(2 * time.Second)
	lostCatalogNode := c.waitForLeader(keyspace.CatalogGroup)
	lostNode := c.waitForLeader(sourceGroup)
	client.execute(newPut(movedKey, "new"))
	forEach(c.machines, (*machine).powerOff)
	c.removeMachine(lostCatalogNode)
	c.removeMachine(lostNode)
	forEach(c.machines, (*machine).start)
	c.runFor(3 * time.Second)
	require.Nil(t, c.findView())
	require.Positive(t, c.logs.getCount("the group has no leader"))

	// Each machine's host has its name.
	c.operator.declareLost(c.groups[keyspace.CatalogGroup], &pb.DeclareLostRequest{Host: lostCatalogNode.name})
	c.runFor(time.Second)
	status := invoke(c, c.operator.catalog, api.GetStatus, &pb.AdminQuery{})
	require.Contains(t, string(status.Json), "hollowbrook node declare-lost "+lostNode.name)
	c.operator.declareLost(c.groups[sourceGroup], &pb.DeclareLostRequest{Names: []string{lostNode.name}})
	client.requireValue(movedKey, "new")
	c.verify()
}

func TestReplicaInARestartLoopIsReplaced(t *testing.T) {
	c, client := startWithValue(t, "0")
	invoke(c, c.operator.catalog, api.UpdateSettings, &pb.UpdateSettingsRequest{ReplacementDelayMs: new(int64(3000))})
	looping := c.getFollowers(sourceGroup)[0]
	spare := c.addMachine("spare", sourceGroup)
	spare.start()
	for range 12 {
		looping.kill()
		looping.start()
		looping.process.SetStalled("apply", true) // It never gets through its log.
		c.runFor(time.Second)
		client.execute(newIncrement(movedKey))
	}
	require.True(t, spare.isReady())
	c.operator.finishReplacement(looping, spare)
	c.verify()
}

// lowSpaceFS reports a nearly full disk while *isLow.
type lowSpaceFS struct {
	vfs.FS
	isLow *bool
}

func (f lowSpaceFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if *f.isLow {
		return vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 100 << 30}, nil
	}
	return f.FS.GetDiskUsage(path)
}

func TestLeaderThatIsShortOfSpaceHandsOver(t *testing.T) {
	c, client := startWithValue(t, "0")
	leader := c.waitForLeader(sourceGroup)
	leader.isShortOfSpace = true
	require.True(t, c.runUntil(func() bool { return !leader.server.IsLeader() }, 3*time.Second))
	client.execute(newIncrement(movedKey))
	c.runFor(15 * time.Second)
	require.False(t, leader.server.IsLeader(), "balancing must not move the leadership back")
	c.verify()
}

func TestLeaderThatIsCutOffFromClientsHandsOver(t *testing.T) {
	c, client := startWithValue(t, "0")
	leader := c.waitForLeader(sourceGroup)
	client.startWorkers(2, 50*time.Millisecond, clientTimeout, func() wire.Operation { return newIncrement(movedKey) })
	c.runFor(3 * time.Second)
	require.True(t, leader.server.IsLeader())

	c.disconnect([]string{leader.name}, []string{client.name})
	c.runFor(4 * time.Second)
	failureCount := len(client.failures)
	transferCount := c.logs.getCount("transferring leadership")
	c.runFor(15 * time.Second)
	require.Len(t, client.failures, failureCount)
	require.Equal(t, transferCount, c.logs.getCount("transferring leadership"))
	c.verify()
}

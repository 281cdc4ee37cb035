package replication

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

var seedCount = flag.Uint64("seeds", suite.Select[uint64](2, 24), "number of seeds of TestRandomFaults")

// chaos injects random faults under load. It keeps the replicas that have lost data and not caught
// up a minority, which is the limit of the guarantee.
type chaos struct {
	*testGroup
	members  []*testNode // The desired members.
	previous []*testNode // The members before the last change, until it has completed.
	backups  map[uint64]disk
	hasLoss  map[uint64]bool
	isLoaded bool
	// outageEnd is the time until which a node stays down or isolated for long.
	outageEnd time.Duration
	// declared is the node that an operator has declared lost, until the group has recovered from that.
	declared *testNode
	events   map[string]int
}

func (c *chaos) drawDelay(limit time.Duration) time.Duration {
	// Most delays are short, so that faults overlap with elections and recoveries.
	return time.Duration(c.world.Rand().Int64N(int64(limit) >> c.world.Rand().IntN(10)))
}

func (c *chaos) runLoad() {
	for _, node := range c.nodes {
		if !node.isRunning() || !node.leadership.IsLeader {
			continue
		}
		node.propose(c.world.Rand().IntN(200))
		node.read()
		node.replica.SetDesiredMembers(listMembers(c.members...))
	}
	if c.isLoaded {
		c.world.After(c.drawDelay(250*time.Millisecond), c.runLoad)
	}
}

// permitLoss records that node loses data, unless too many others have.
func (c *chaos) permitLoss(node *testNode) bool {
	if c.isDeclarationOpen() {
		return false
	}
	lossCount := 0
	for _, other := range c.nodes {
		hasRecovered := other.isRunning() && !other.replica.Status().Suspect
		isRemoved := c.previous == nil && !slices.Contains(c.members, other)
		if hasRecovered || isRemoved {
			delete(c.hasLoss, other.id)
		}
		if other == node || c.hasLoss[other.id] {
			lossCount++
		}
	}
	if 2*lossCount >= len(c.members) {
		return false
	}
	c.hasLoss[node.id] = true
	return true
}

func (c *chaos) startLater(node *testNode) {
	c.world.After(c.drawDelay(3*time.Second), func() {
		if !node.isRunning() {
			node.isDiskFull = false
			node.start()
		}
	})
}

func (c *chaos) loseData(node *testNode, change func()) {
	if c.permitLoss(node) {
		node.kill()
		change()
		c.startLater(node)
	}
}

func (c *chaos) injectTemporarily(set func(bool)) {
	set(true)
	c.world.After(c.drawDelay(4*time.Second), func() { set(false) })
}

func (c *chaos) replaceMember(node *testNode) {
	if leader := c.findLeader(); leader != nil && c.previous != nil && !membership.IsJoint(leader.replica.membership) &&
		slices.Equal(leader.replica.membership.Voters, membership.ListIDs(listMembers(c.members...))) {
		c.previous = nil
	}
	if index := slices.Index(c.members, node); c.previous == nil && index >= 0 {
		added := c.addNode()
		added.start()
		c.previous = c.members
		c.members = append(slices.Delete(slices.Clone(c.members), index, index+1), added)
	}
}

func (c *chaos) listFaults(node, other *testNode) []func() {
	process := node.process
	machine := node.machine
	backup := c.backups[node.id]
	if backup.fs == nil {
		backup = newDisk()
	}
	return []func(){
		func() { node.kill(); c.startLater(node) },
		func() { node.cutPower(); c.startLater(node) },
		func() { node.replica.Shutdown(func() { process.Kill(); c.startLater(node) }) },
		func() {
			for _, node := range c.nodes {
				node.cutPower()
				c.startLater(node)
			}
		},
		func() { c.backups[node.id] = node.clone() },
		func() { c.loseData(node, func() { node.disk = newDisk() }) },
		func() { c.loseData(node, func() { node.disk = backup.clone() }) },
		func() { c.loseData(node, func() { node.fs = backup.clone().fs }) },
		func() { c.loseData(node, func() { node.checkpoint = backup.checkpoint.clone() }) },
		func() { c.injectTemporarily(node.setIsolated) },
		func() { c.injectTemporarily(func(on bool) { c.world.SetBlocked(node.getName(), other.getName(), on) }) },
		func() { c.injectTemporarily(func(on bool) { process.SetStalled("log", on) }) },
		func() { c.injectTemporarily(func(on bool) { machine.isBusy = on }) },
		func() { c.injectTemporarily(func(on bool) { node.isDiskFull = on }) },
		func() { process.Pause(); c.world.After(c.drawDelay(4*time.Second), process.Resume) },
		func() { node.syncLatency = c.drawDelay(50 * time.Millisecond) },
		func() { process.ClockOffset = c.drawDelay(2*time.Hour) - time.Hour },
		func() { node.replica.TransferLeadership(other.id) },
		func() { machine.RequestCheckpoint() },
		func() { c.replaceMember(node) },
	}
}

func runChaos(t *testing.T, seed uint64) *chaos {
	return runChaosWith(t, seed, []int{3, 5, 3, 1}[seed%4], func(*chaos) {})
}

// runChaosWith calls injectMore before each fault.
func runChaosWith(t *testing.T, seed uint64, size int, injectMore func(*chaos)) *chaos {
	c := &chaos{
		testGroup: newGroup(t, seed, size, smallLimits), backups: map[uint64]disk{}, hasLoss: map[uint64]bool{},
		isLoaded: true, events: map[string]int{},
	}
	c.members = slices.Clone(c.nodes)
	random := c.world.Rand()
	c.world.Intercept = func(simworld.Frame) simworld.Fate {
		if random.IntN(200) > 0 {
			return simworld.Fate{}
		}
		return simworld.Fate{Reset: random.IntN(4) == 0, Delay: c.drawDelay(2 * time.Second)}
	}
	c.runLoad()
	for range 40 {
		c.world.RunFor(c.drawDelay(3 * time.Second))
		injectMore(c)
		targets := slices.Concat(c.members, c.previous)
		if leader := c.findLeader(); leader != nil {
			targets = append(targets, leader)
		}
		if node := targets[random.IntN(len(targets))]; node.isRunning() && !node.replica.shuttingDown {
			faults := c.listFaults(node, targets[random.IntN(len(targets))])
			faults[random.IntN(len(faults))]()
		}
	}
	c.world.RunFor(max(c.outageEnd-c.world.Now(), 0) + 8*time.Second) // Every fault ends.
	c.world.Intercept = nil
	c.isLoaded = false
	c.replaceMembers(c.members...)
	c.waitUntilConverged()
	return c
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			c := runChaos(t, seed)
			require.Greater(t, c.checker.acknowledgedIndex, uint64(100))
		})
	}
}

func TestSeedDeterminesExecution(t *testing.T) {
	t.Parallel()
	require.Equal(t, runChaos(t, 1).world.Fingerprint(), runChaos(t, 1).world.Fingerprint())
}

package replication

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// isDeclarationOpen reports whether the declared disk still counts as the group's one faulty disk.
func (c *chaos) isDeclarationOpen() bool {
	if c.declared == nil {
		return false
	}
	leader := c.findLeader()
	isRecovering := func(node *testNode) bool {
		r := node.replica
		return !node.isRunning() || r.recovery.IsSuspect() || r.recovery.HasDeclaration() ||
			r.applied.Term != leader.replica.raft.Term
	}
	if leader == nil || c.world.Now() < c.outageEnd || slices.ContainsFunc(c.members, isRecovering) {
		return true
	}
	c.declared = nil
	return false
}

// injectLastingOutage stops or isolates one member for long enough to be demoted. Meanwhile the other
// faults continue, and an operator may declare the member lost, rightly or not.
func (c *chaos) injectLastingOutage() {
	random := c.world.Rand()
	if leader := c.findLeader(); leader != nil && leader.replica.membership.DemotedId != 0 {
		c.events["faults during a demotion"]++
		if c.previous != nil {
			c.events["faults during a demotion and a replacement"]++
		}
	}
	node := c.members[random.IntN(len(c.members))]
	if c.world.Now() < c.outageEnd || !node.isRunning() || node.replica.shuttingDown || random.IntN(3) > 0 {
		return
	}
	duration := 6*time.Second + time.Duration(random.Int64N(int64(6*time.Second)))
	end := c.world.Now() + duration
	losesDisk := random.IntN(2) == 0
	isDeclared := random.IntN(2) == 0 && c.permitLoss(node)
	c.outageEnd = end
	if isDeclared {
		c.declared = node
	}
	var continueOutage func()
	continueOutage = func() {
		isOver := c.world.Now() >= end
		node.setIsolated(!isOver)
		if !isOver {
			c.world.After(min(50*time.Millisecond, end-c.world.Now()), continueOutage)
		}
		if isDeclared && !isOver {
			c.declareLost(node)
		}
	}
	continueOutage()
	if isDeclared && losesDisk {
		node.kill()
		node.disk = newDisk()
		c.startLater(node)
	}
	// The next faults come before, during or after the demotion.
	c.world.RunFor([]time.Duration{0, 4900 * time.Millisecond, 5500 * time.Millisecond}[random.IntN(3)])
}

// declareLost tells one random survivor.
func (c *chaos) declareLost(lost *testNode) {
	survivor := c.nodes[c.world.Rand().IntN(len(c.nodes))]
	if survivor == lost || !survivor.isRunning() {
		return
	}
	r := survivor.replica
	r.DeclareLost([]string{lost.getName()}, func(bool, error) {})
	if r.recovery.HasDeclaration() && r.isLeader() {
		c.events["leaders under a declaration"]++
		if !membership.IsVoter(r.reconfigurer.logged, r.id) || r.reconfigurer.logged.DemotedId != 0 {
			c.events["declarations during a demotion"]++
		}
	}
}

func TestRandomFaultsDuringLastingOutages(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	var mutex sync.Mutex
	events := map[string]int{}
	t.Run("seeds", func(t *testing.T) {
		const minSeedCount = 24 // Fewer seeds do not reach the required events.
		for seed := range max(*seedCount, minSeedCount) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				c := runChaosWith(t, seed, []int{3, 3, 3, 5}[seed%4], (*chaos).injectLastingOutage)
				mutex.Lock()
				defer mutex.Unlock()
				for event, count := range c.events {
					events[event] += count
				}
			})
		}
	})
	t.Log(events)
	for _, event := range []string{"faults during a demotion and a replacement", "leaders under a declaration"} {
		require.Positive(t, events[event], event)
	}
}

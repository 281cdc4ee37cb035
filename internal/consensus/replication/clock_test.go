package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const day = 24 * time.Hour

func (n *testNode) setClockOffset(offset time.Duration) {
	n.clockOffset = offset
	n.process.ClockOffset = offset
}

// requireEntryTime requires that a new entry has the true time plus offset.
func (g *testGroup) requireEntryTime(offset time.Duration) {
	g.t.Helper()
	entryTime := g.commit().entry.Time
	require.InDelta(g.t, simworld.Epoch.Add(g.world.Now()+offset).UnixMilli(), entryTime, 10)
}

func TestJumpOfEveryClockDoesNotAffectEntryTime(t *testing.T) {
	for _, offset := range []time.Duration{day, -day} {
		g := newGroup(t, 1, 3, Limits{})
		for _, node := range g.nodes {
			node.setClockOffset(offset)
			g.world.RunFor(3 * timing.RaftTick)
			g.requireEntryTime(0)
		}
		for _, node := range g.nodes {
			node.restart()
			g.waitUntilConverged()
			g.requireEntryTime(0)
		}
	}
}

func TestRestartOfEveryReplicaTakesTheMedianWallClock(t *testing.T) {
	for seed := range uint64(3) {
		g := newGroup(t, seed, 3, Limits{})
		for index, node := range g.nodes {
			node.kill()
			node.setClockOffset([]time.Duration{-time.Hour, day, 9 * day}[(index+int(seed))%3])
		}
		for _, node := range g.nodes {
			node.start()
		}
		g.requireEntryTime(day)
	}
}

func TestEntryTimeSlewsTowardsTheWallClocks(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	for _, node := range g.nodes {
		node.setClockOffset(-50 * time.Millisecond)
	}
	g.world.RunFor(2 * time.Minute)
	g.findLeader().kill()
	g.requireEntryTime(-50 * time.Millisecond)
}

func TestFramesDelayedByAPauseDoNotSetTheClockBack(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	leader.process.Pause()
	g.world.RunFor(2 * timing.RaftTick)
	for _, follower := range followers {
		follower.replica.recoverer.sendQuery(follower.replica.peers.find(leader.id))
		follower.process.Pause()
	}
	g.world.RunFor(1500 * time.Millisecond)
	leader.process.Resume()
	g.world.RunFor(3 * timing.RaftTick / 2)
	require.InDelta(t, simworld.Epoch.Add(g.world.Now()).UnixMilli(), leader.replica.Now(), 10)
}

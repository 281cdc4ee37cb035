package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// drawRetransmissionDelay returns how long TCP delays a frame on a link that loses lossPercent of its packets.
func (g *testGroup) drawRetransmissionDelay(lossPercent int) (delay time.Duration) {
	for timeout := 200 * time.Millisecond; g.world.Rand().IntN(100) < lossPercent; timeout *= 2 {
		delay += timeout
	}
	return delay
}

// delayFrames delays each frame from a node that isAffected.
func (g *testGroup) delayFrames(isAffected func(id uint64) bool, drawDelay func() time.Duration) {
	g.interceptFrames(func(f *frame) simworld.Fate {
		if isAffected(f.from) {
			return simworld.Fate{Delay: drawDelay()}
		}
		return simworld.Fate{}
	})
}

// throttle pauses and resumes the node repeatedly, as a CPU quota does.
func (n *testNode) throttle(pauseTime, runTime time.Duration) {
	n.process.Pause()
	n.group.world.After(pauseTime, n.process.Resume)
	n.group.world.After(pauseTime+runTime, func() { n.throttle(pauseTime, runTime) })
}

// runUnderLoad writes and reads on the leader for duration, while the leadership is asked back to preferred as
// balancing would. It returns the time until preferred first lost it, or 0, and how often it moved.
func (g *testGroup) runUnderLoad(duration time.Duration, preferred *testNode) (firstMove time.Duration, moveCount int) {
	start := g.world.Now()
	previous := preferred
	for ; g.world.Now() < start+duration; g.world.RunFor(50 * time.Millisecond) {
		leader := g.findLeader()
		if leader == nil {
			continue
		}
		if leader != previous {
			moveCount++
			previous = leader
		}
		if moveCount == 0 {
			firstMove = g.world.Now() - start
		}
		leader.propose(1)
		leader.read()
		if preferred.replica.Status().Impairment > leader.replica.Status().Impairment {
			leader.replica.TransferLeadership(preferred.id)
		}
	}
	return firstMove, moveCount
}

// The log of this test has the figures of journal/design/failover.md.
func TestOnlyALeaderWithWorseLinksThanItsFollowersHandsOver(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	isAny := func(uint64) bool { return true }
	constant := func(delay time.Duration) func() time.Duration { return func() time.Duration { return delay } }
	for name, test := range map[string]struct {
		injectFault       func(g *testGroup, leader *testNode, isLeader func(uint64) bool)
		expectedMoveCount int
	}{
		"leader delays 150 ms": {func(g *testGroup, _ *testNode, isLeader func(uint64) bool) {
			g.delayFrames(isLeader, constant(150*time.Millisecond))
		}, 1},
		"leader loses 20%": {func(g *testGroup, _ *testNode, isLeader func(uint64) bool) {
			g.delayFrames(isLeader, func() time.Duration { return g.drawRetransmissionDelay(20) })
		}, 1},
		"leader is starved": {func(_ *testGroup, leader *testNode, _ func(uint64) bool) {
			leader.process.TaskDelay = func(string) time.Duration { return 12 * time.Millisecond }
		}, 1},
		"leader runs for 10 of each 210 ms": {func(_ *testGroup, leader *testNode, _ func(uint64) bool) {
			leader.throttle(200*time.Millisecond, 10*time.Millisecond)
		}, 1},
		"leader pauses for 400 ms every 3 s": {func(_ *testGroup, leader *testNode, _ func(uint64) bool) {
			leader.throttle(400*time.Millisecond, 2600*time.Millisecond)
		}, 1},
		"all run for 10 of each 210 ms": {func(g *testGroup, _ *testNode, _ func(uint64) bool) {
			for _, node := range g.nodes {
				node.throttle(200*time.Millisecond, 10*time.Millisecond)
			}
		}, 0},
		"leader delays 20 ms": {func(g *testGroup, _ *testNode, isLeader func(uint64) bool) {
			g.delayFrames(isLeader, constant(20*time.Millisecond))
		}, 0},
		"all delay 60 ms": {func(g *testGroup, _ *testNode, _ func(uint64) bool) {
			g.delayFrames(isAny, constant(60*time.Millisecond))
		}, 0},
		"all lose 1%": {func(g *testGroup, _ *testNode, _ func(uint64) bool) {
			g.delayFrames(isAny, func() time.Duration { return g.drawRetransmissionDelay(1) })
		}, 0},
		"a follower delays 150 ms": {func(g *testGroup, leader *testNode, _ func(uint64) bool) {
			g.delayFrames(func(id uint64) bool { return id == leader.id%3+1 }, constant(150*time.Millisecond))
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var longest time.Duration
			for seed := range uint64(10) {
				g := newGroup(t, seed, 3, Limits{})
				leader, _ := g.getRoles()
				g.world.RunFor(time.Second)
				test.injectFault(g, leader, func(id uint64) bool { return id == leader.id })
				firstMove, moveCount := g.runUnderLoad(20*time.Second, leader)
				require.Equal(t, test.expectedMoveCount, moveCount, "seed %d", seed)
				longest = max(longest, firstMove)
			}
			if test.expectedMoveCount > 0 {
				t.Logf("the leader handed over within %s", longest)
				require.Less(t, longest, 8*time.Second)
			}
		})
	}
}

// A winner's first message arrives after the other voters' first vote timeout.
func TestElectionConvergesAlthoughEachWinnerIsSlow(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		g := newGroup(t, seed, 5, Limits{})
		g.delayFrames(func(id uint64) bool { return g.nodes[id-1].replica.isLeader() },
			func() time.Duration { return 250 * time.Millisecond })
		outage := g.measureOutage(func() {
			for _, node := range g.nodes {
				node.restart()
			}
		})
		require.Less(t, outage, 3*time.Second, "seed %d", seed)
	}
}

// Whichever replica leads is slow, as under an overload.
func TestSlownessThatFollowsTheLeadershipCausesOneTransfer(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, 5, Limits{})
	leader, _ := g.getRoles()
	g.delayFrames(func(id uint64) bool { return g.nodes[id-1].replica.isLeader() },
		func() time.Duration { return 100 * time.Millisecond })
	_, moveCount := g.runUnderLoad(minAvoidanceTicks*timing.RaftTick, leader)
	require.Equal(t, 1, moveCount)
}

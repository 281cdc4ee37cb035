//go:build !race

package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// These simulations run on one goroutine, and the race detector makes their large frames slow.

// dropLargePackets blocks each connection of a node that isAffected at its first large frame.
func (g *testGroup) dropLargePackets(isAffected func(name string) bool) {
	g.world.Intercept = func(sent simworld.Frame) simworld.Fate {
		if len(sent.Payload) > maxPacketSize && (isAffected(sent.From) || isAffected(sent.To)) {
			return simworld.Fate{Delay: time.Hour}
		}
		return simworld.Fate{}
	}
}

// limitLinks gives each node that isAffected one outgoing link of bytesPerSecond. Small frames wait at most 120 ms.
func (g *testGroup) limitLinks(isAffected func(name string) bool, bytesPerSecond int) {
	idleTimes := map[string]time.Duration{}
	g.world.Intercept = func(sent simworld.Frame) simworld.Fate {
		if !isAffected(sent.From) {
			return simworld.Fate{}
		}
		idleTimes[sent.From] = max(idleTimes[sent.From], g.world.Now()) + getTransferTime(sent, bytesPerSecond)
		delay := idleTimes[sent.From] - g.world.Now()
		if len(sent.Payload) <= maxPacketSize {
			delay = min(delay, 120*time.Millisecond)
		}
		return simworld.Fate{Delay: delay, ReportsProgress: true}
	}
}

// The fault moves to each new leader, so the third one has only successors that avoid leading.
func TestEachLeaderThatCommitsNothingIsReplaced(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		g := newGroup(t, seed, 3+2*int(seed%2), Limits{})
		for range 4 {
			leader, _ := g.getRoles()
			g.dropLargePackets(func(name string) bool { return name == leader.getName() })
			leader.propose(2 * maxPacketSize)
			require.Less(t, g.measureOutage(func() {}), 4500*time.Millisecond, "seed %d", seed)
			require.NotSame(t, leader, g.findLeader())
			g.world.Intercept = nil
			g.waitUntilConverged()
		}
	}
}

func TestLateCommitsCauseNoHandoverUnlessAFollowerWouldBeFaster(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, writeCount, size = 1_250_000, 8, 100_000
	isAny := func(string) bool { return true }
	for name, test := range map[string]struct {
		injectFault   func(g *testGroup, followers []*testNode)
		expectedCount int
	}{
		"all links are slow":           {func(g *testGroup, _ []*testNode) { g.limitLinks(isAny, bytesPerSecond) }, 0},
		"all links drop large packets": {func(g *testGroup, _ []*testNode) { g.dropLargePackets(isAny) }, 0},
		"the followers sync slowly": {func(_ *testGroup, followers []*testNode) {
			for _, follower := range followers {
				follower.syncLatency = 800 * time.Millisecond
			}
		}, 0},
		"the followers cannot reach each other": {func(g *testGroup, followers []*testNode) {
			followers[0].setDisconnected(followers[1], true)
			leaderName := g.findLeader().getName()
			g.dropLargePackets(func(name string) bool { return name == leaderName })
		}, 0},
		"the link of any leader is busy": {func(g *testGroup, _ []*testNode) {
			g.limitLinks(func(name string) bool {
				return g.findLeader() != nil && name == g.findLeader().getName()
			}, bytesPerSecond)
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 1, 3, Limits{})
			_, followers := g.getRoles()
			test.injectFault(g, followers)
			require.Equal(t, test.expectedCount, g.countLeaderChanges(20*time.Second, writeCount, size, func() {}))
		})
	}
}

// Admission keeps so little in flight that no entry waits for a tick.
func TestLeaderThatShedsBecauseOfItsSlowLinkHandsOver(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, size = 1_250_000, 14_000
	for name, test := range map[string]struct {
		isShedding, areAllLinksSlow bool
		followerSyncLatency         time.Duration
		expectedCount               int
	}{
		"its link is slow":          {isShedding: true, expectedCount: 1},
		"it sheds nothing":          {},
		"all links are slow":        {isShedding: true, areAllLinksSlow: true},
		"the followers sync slowly": {isShedding: true, followerSyncLatency: 30 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 1, 3, Limits{})
			leader, followers := g.getRoles()
			for _, follower := range followers {
				follower.syncLatency += test.followerSyncLatency
			}
			if test.followerSyncLatency == 0 {
				g.limitLinks(func(name string) bool { return test.areAllLinksSlow || name == leader.getName() }, bytesPerSecond)
			}
			require.Equal(t, test.expectedCount, g.countLeaderChanges(10*time.Second, 2, size, func() {
				if test.isShedding {
					leader.shedCount++
				}
			}))
		})
	}
}

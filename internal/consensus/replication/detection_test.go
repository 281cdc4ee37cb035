//go:build !race

package replication

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// The log of these tests has the simulated figures of journal/design/failure-detection.md.

// countSeeds returns the number of seeds of each case.
func countSeeds() uint64 { return suite.Select[uint64](1, 10) }

// startWrites proposes on the newest leader at each interval.
func (g *testGroup) startWrites(interval time.Duration) {
	if leader := g.findLeader(); leader != nil {
		leader.propose(1)
	}
	g.world.After(interval, func() { g.startWrites(interval) })
}

func (g *testGroup) countElections() (count uint64) {
	for _, node := range g.nodes {
		count += node.replica.counters.ElectionCount
	}
	return count
}

// newBusyGroup returns a group with a write each 4 ms, at a random phase of its timers.
func newBusyGroup(t *testing.T, seed uint64) *testGroup {
	g := newGroup(t, seed, 3, Limits{})
	g.startWrites(4 * time.Millisecond)
	g.world.RunFor(time.Second + g.drawDuration(100*time.Millisecond))
	return g
}

func (g *testGroup) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(g.world.Rand().Int64N(int64(limit)))
}

// stallAtRandom pauses the nodes that selectNodes returns for up to maxStall, after gaps of up to maxGap.
func (g *testGroup) stallAtRandom(selectNodes func() []*testNode, maxStall, maxGap time.Duration) {
	g.world.After(g.drawDuration(maxGap), func() {
		nodes := selectNodes()
		for _, node := range nodes {
			node.process.Pause()
		}
		g.world.After(g.drawDuration(maxStall), func() {
			for _, node := range nodes {
				node.process.Resume()
			}
			g.stallAtRandom(selectNodes, maxStall, maxGap)
		})
	})
}

func TestNoiseCausesNoSeriesOfElections(t *testing.T) {
	t.Parallel()
	const duration = 20 * time.Second
	isAny := func(uint64) bool { return true }
	stallLeader := func(g *testGroup, maxStall, maxGap time.Duration) {
		g.stallAtRandom(func() []*testNode {
			if leader := g.findLeader(); leader != nil {
				return []*testNode{leader}
			}
			return nil
		}, maxStall, maxGap)
	}
	for name, test := range map[string]struct {
		addNoise         func(g *testGroup)
		maxElectionCount uint64
	}{
		"the round trip becomes 60 ms": {func(g *testGroup) {
			g.delayFrames(isAny, func() time.Duration { return 30 * time.Millisecond })
		}, 0},
		"the round trip becomes 200 ms": {func(g *testGroup) {
			g.delayFrames(isAny, func() time.Duration { return 100 * time.Millisecond })
		}, 0},
		"each frame takes up to 80 ms": {func(g *testGroup) {
			g.delayFrames(isAny, func() time.Duration { return g.drawDuration(80 * time.Millisecond) })
		}, 0},
		"each sync takes 300 ms": {func(g *testGroup) {
			for _, node := range g.nodes {
				node.syncLatency = 300 * time.Millisecond
			}
		}, 0},
		"the host stalls for up to 2 s": {func(g *testGroup) {
			g.stallAtRandom(func() []*testNode { return g.nodes }, 2*time.Second, 300*time.Millisecond)
		}, 0},
		"each process stalls for up to 300 ms": {func(g *testGroup) {
			for _, node := range g.nodes {
				g.stallAtRandom(func() []*testNode { return []*testNode{node} }, 300*time.Millisecond, 500*time.Millisecond)
			}
		}, 3},
		"any leader stalls for up to 70 ms": {func(g *testGroup) {
			stallLeader(g, 70*time.Millisecond, 200*time.Millisecond)
		}, 0},
		"any leader stalls for up to 400 ms": {func(g *testGroup) { stallLeader(g, 400*time.Millisecond, time.Second) }, 3},
		"any leader runs a tenth of the time": {func(g *testGroup) {
			stallLeader(g, 90*time.Millisecond, 10*time.Millisecond)
		}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var counts []uint64
			for seed := range countSeeds() {
				g := newBusyGroup(t, seed)
				before := g.countElections()
				test.addNoise(g)
				g.world.RunFor(duration)
				counts = append(counts, g.countElections()-before)
			}
			t.Logf("%s: %v elections", name, counts)
			for _, count := range counts {
				require.LessOrEqual(t, count, test.maxElectionCount)
			}
		})
	}
}

// All replicas stall together, so no other one would be a better leader.
func TestHostStallsWithShortGapsCauseNoElection(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	violation := knownbug.FindViolation(0, 20, func(seed uint64) error {
		g := newBusyGroup(t, seed)
		countBefore := g.countElections()
		g.stallAtRandom(func() []*testNode { return g.nodes }, 300*time.Millisecond, 100*time.Millisecond)
		g.world.RunFor(20 * time.Second)
		if count := g.countElections() - countBefore; count > 0 {
			return fmt.Errorf("the stalls caused %d elections", count)
		}
		return nil
	})
	require.NoError(t, violation)
}

// The shorter periods are below the followers' timeout, so the leader must notice them itself.
func TestLeaderThatRunsATenthOfTheTimeHandsOver(t *testing.T) {
	t.Parallel()
	for _, period := range []time.Duration{30, 50, 80, 100, 220} {
		period *= time.Millisecond
		t.Run(fmt.Sprint(period), func(t *testing.T) {
			var longest time.Duration
			for seed := range countSeeds() {
				g := newBusyGroup(t, seed)
				leader, _ := g.getRoles()
				before := g.countElections()
				startTime := g.world.Now()
				leader.throttle(period*9/10, period/10)
				g.waitUntil("another replica leads", 500*time.Millisecond, func() bool {
					return g.findLeader() != leader && g.findLeader() != nil
				})
				longest = max(longest, g.world.Now()-startTime)
				for range 20 { // As balancing would.
					g.world.RunFor(100 * time.Millisecond)
					if g.world.Now()-startTime > time.Second {
						g.findLeader().replica.TransferLeadership(leader.id)
					}
				}
				require.Equal(t, before+1, g.countElections(), "seed %d", seed)
			}
			t.Logf("period %s: another replica led within %s", period, longest)
		})
	}
}

// causeFalseAlarm makes only follower lose leader, so that no election follows.
func (g *testGroup) causeFalseAlarm(leader, follower *testNode) {
	endTime := g.world.Now() + 200*time.Millisecond
	g.interceptFrames(func(f *frame) simworld.Fate {
		if f.from == leader.id && f.to == follower.id {
			return simworld.Fate{Delay: max(endTime-g.world.Now(), 0)}
		}
		return simworld.Fate{}
	})
	g.world.RunFor(time.Second)
	timeout := follower.replica.leaderMonitor.detector.GetResponseTimeout(follower.process.Monotonic())
	require.Equal(g.t, timing.MaxResponseTimeout, timeout)
}

func TestFalseAlarmsOfAFormerLeaderDelayNoFailover(t *testing.T) {
	t.Parallel()
	for seed := range countSeeds() {
		g := newBusyGroup(t, seed)
		first, followers := g.getRoles()
		for _, follower := range followers {
			g.causeFalseAlarm(first, follower)
		}
		first.replica.TransferLeadership(0)
		g.world.RunFor(12 * time.Second) // The slow responses have decayed.
		second := g.findLeader()
		require.NotEqual(t, first, second)
		var output strings.Builder
		for _, node := range g.nodes {
			node.replica.logger = slog.New(slog.NewTextHandler(&output, nil))
		}
		outage := g.measureOutage(second.process.Pause)
		require.Equal(t, 2, strings.Count(output.String(), "timeout=6"), output.String())
		t.Logf("seed %d: %s", seed, outage)
		require.Less(t, outage, 150*time.Millisecond)
	}
}

// The impaired voter loses the leader first, and would hand over at once if it won.
func TestHealthyVoterWinsAgainstAnEarlierImpairedOne(t *testing.T) {
	t.Parallel()
	for impairedIndex := range 2 {
		g := newBusyGroup(t, 1)
		leader, followers := g.getRoles()
		followers[impairedIndex].isDiskImpaired = true
		g.causeFalseAlarm(leader, followers[1-impairedIndex])
		before := g.countElections()
		leader.process.Pause()
		g.world.RunFor(2 * time.Second)
		require.Equal(t, followers[1-impairedIndex], g.findLeader())
		require.Equal(t, before+1, g.countElections())
	}
}

func TestLeaderLogsALateTimerOnceASecond(t *testing.T) {
	t.Parallel()
	g := newBusyGroup(t, 1)
	leader, _ := g.getRoles()
	var output strings.Builder
	leader.replica.logger = slog.New(slog.NewTextHandler(&output, nil))
	g.world.RunFor(time.Second)
	require.Empty(t, output.String())
	for range 3 {
		for _, node := range g.nodes {
			node.process.Pause()
		}
		g.world.RunFor(200 * time.Millisecond)
		for _, node := range g.nodes {
			node.process.Resume()
		}
		g.world.RunFor(50 * time.Millisecond)
	}
	require.Equal(t, 1, strings.Count(output.String(), "a timer of this leader ran late"))
}

func TestSteadyGroupSendsNoProbe(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{time.Hour, 300 * time.Millisecond, 30 * time.Millisecond, time.Millisecond} {
		g := newGroup(t, 1, 3, Limits{})
		_, followers := g.getRoles()
		g.startWrites(interval)
		g.world.RunFor(time.Second)
		before := followers[0].replica.counters.LeaderProbeCount
		g.world.RunFor(5 * time.Second)
		require.Equal(t, before, followers[0].replica.counters.LeaderProbeCount, "interval %s", interval)
	}
}

// A large entry fills the links, and the leader's other frames wait behind it.
func TestArrivingEntryIsNoSilence(t *testing.T) {
	for _, reportsProgress := range []bool{true, false} {
		g := newBusyGroup(t, 1)
		leader, _ := g.getRoles()
		before := g.countElections()
		endTime := g.world.Now() + 400*time.Millisecond
		g.interceptFrames(func(f *frame) simworld.Fate {
			if f.from != leader.id {
				return simworld.Fate{}
			}
			isAppend := f.message.GetType() == raftpb.MsgApp
			return simworld.Fate{Delay: max(endTime-g.world.Now(), 0), ReportsProgress: reportsProgress && isAppend}
		})
		g.world.RunFor(time.Second)
		require.Equal(t, reportsProgress, g.countElections() == before)
	}
}

package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// All durations in these tests are virtual time, so they do not depend on the machine.

func TestFailoverTime(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	for name, test := range map[string]struct {
		fault func(*testNode)
		limit time.Duration
	}{
		"killed leader":       {(*testNode).kill, 250 * time.Millisecond},
		"unresponsive leader": {(*testNode).cutPower, time.Second},
		"isolated leader":     {func(leader *testNode) { leader.setIsolated(true) }, time.Second},
		"leader that sends but does not receive": {func(leader *testNode) {
			for _, node := range leader.group.nodes {
				leader.group.world.SetBlocked(node.getName(), leader.getName(), true)
			}
		}, time.Second},
		"stalled disk": {func(leader *testNode) {
			leader.process.SetStalled("log", true)
		}, 1500 * time.Millisecond},
		"full disk":             {func(leader *testNode) { leader.isDiskFull = true }, 250 * time.Millisecond},
		"stalled state machine": {func(leader *testNode) { leader.machine.isBusy = true }, 6 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			var outages []time.Duration
			for seed := range uint64(50) {
				g := newGroup(t, seed, 3+2*int(seed%2), Limits{})
				leader, _ := g.getRoles()
				g.world.RunFor(time.Duration(g.world.Rand().Int64N(int64(timing.RaftTick))))
				leader.propose(1) // The followers' logs may differ.
				g.world.RunFor(500 * time.Microsecond)
				outages = append(outages, g.measureOutage(func() { test.fault(leader) }))
				require.NotEqual(t, leader, g.findLeader())
			}
			slices.Sort(outages)
			t.Logf("median %s, maximum %s", outages[len(outages)/2], slices.Max(outages))
			require.Less(t, slices.Max(outages), test.limit)
		})
	}
}

func TestVoteRequestWaitsUntilTermIsDurable(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	requestCount := 0
	g.interceptFrames(func(f *frame) simworld.Fate {
		if f.message.GetType() == raftpb.MsgVote {
			requestCount++
			state := g.nodes[f.from-1].replica.storage.log.State()
			require.Equal(t, []uint64{f.message.GetTerm(), f.from}, []uint64{state.Term, state.Vote})
		}
		return simworld.Fate{}
	})
	followers[0].syncLatency = 10 * time.Millisecond
	followers[1].syncLatency = 10 * time.Millisecond
	g.measureOutage(leader.kill)
	require.Positive(t, requestCount)
}

func TestDisturbanceCausesNoElection(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(g *testGroup, leader, follower *testNode){
		"isolated follower": func(_ *testGroup, _, follower *testNode) { follower.setIsolated(true) },
		"broken link":       func(_ *testGroup, leader, follower *testNode) { leader.setDisconnected(follower, true) },
		"paused follower":   func(_ *testGroup, _, follower *testNode) { follower.process.Pause() },
		"all paused": func(g *testGroup, _, _ *testNode) {
			for _, node := range g.nodes {
				node.process.Pause()
			}
		},
		"appends delayed by seconds": func(g *testGroup, _, _ *testNode) {
			g.interceptFrames(func(f *frame) simworld.Fate {
				if f.message.GetType() == raftpb.MsgApp {
					return simworld.Fate{Delay: 3 * time.Second}
				}
				return simworld.Fate{}
			})
		},
		"all disks stalled": func(g *testGroup, _, _ *testNode) {
			for _, node := range g.nodes {
				node.syncLatency = 3 * time.Second
			}
		},
		"starved processes": func(g *testGroup, _, _ *testNode) { g.world.MaxTaskDelay = 40 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 3, Limits{})
			leader, followers := g.getRoles()
			expected := leader.leadership
			disturb(g, leader, followers[0])
			leader.propose(1)
			g.world.RunFor(10 * time.Second)
			g.world.Heal()
			g.world.Intercept = nil
			for _, node := range g.nodes {
				node.syncLatency = 0
				node.process.Resume()
			}
			g.waitUntilConverged()
			require.Equal(t, expected, leader.leadership)
		})
	}
}

func TestElectionConvergesOnSlowDisksAndLinks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		g := newStoppedGroup(t, seed, 5, Limits{})
		g.world.MinLatency = 30 * time.Millisecond
		g.world.MaxLatency = 60 * time.Millisecond
		for _, node := range g.nodes {
			node.syncLatency = 400 * time.Millisecond
			node.start()
		}
		g.waitUntilConverged()
		leader, _ := g.getRoles()
		g.measureOutage(leader.kill)
	}
}

func TestFullDisksRefuseWritesAndRecover(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, _ := g.getRoles()
	for _, node := range g.nodes {
		node.isDiskFull = true
	}
	first := leader.propose(1)
	g.world.RunFor(time.Second)
	refused := leader.propose(1)
	read := leader.read()
	g.world.RunFor(10 * time.Millisecond)
	require.ErrorIs(t, refused.err, ErrDropped)
	require.ErrorIs(t, refused.err, ErrLogUnwritable)
	require.ErrorContains(t, leader.replica.Status().LogError, "no space left")
	require.Equal(t, testRead{isDone: true, term: leader.leadership.Term}, *read)
	for _, node := range g.nodes {
		node.isDiskFull = false
	}
	g.waitUntilConverged()
	require.True(t, first.isApplied())
}

func TestTransferHoldsProposals(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	g.world.RunFor(timing.RaftTick)

	followers[0].process.Pause() // This transfer times out.
	leader.replica.TransferLeadership(followers[0].id)
	write := leader.propose(1)
	g.world.RunFor(timing.HandoverTimeout / 2)
	require.False(t, write.isDone)
	g.waitUntil("the held proposal is applied", timing.HandoverTimeout, write.isApplied)
	followers[0].restart()
	g.world.RunFor(2 * time.Second)

	leader.replica.TransferLeadership(followers[1].id)
	write = leader.propose(1)
	g.waitUntil("the held proposal fails", 20*time.Millisecond, func() bool { return write.isDone })
	require.ErrorIs(t, write.err, ErrDropped)
	require.Equal(t, followers[1].address, leader.leadership.LeaderAddress)
}

func TestShutdownHandsOverWithDefiniteOutcomes(t *testing.T) {
	for seed := range uint64(20) {
		g := newGroup(t, seed, 3, Limits{})
		leader, _ := g.getRoles()
		g.world.RunFor(timing.RaftTick)
		var writes []*testWrite
		start := g.world.Now()
		isShutDown := false
		for !isShutDown {
			writes = append(writes, leader.propose(1))
			if len(writes) == 10 {
				leader.replica.Shutdown(func() { isShutDown = true })
			}
			g.world.RunFor(300 * time.Microsecond)
		}
		g.commit()
		require.Less(t, g.world.Now()-start, 50*time.Millisecond)
		for _, write := range writes {
			require.True(t, write.isDone)
			require.NotErrorIs(t, write.err, ErrUnknownOutcome)
		}
	}
}

package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/election"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// startReplay leaves follower with a complete log, of which it applies nothing for the rest of the test.
func (g *testGroup) startReplay(follower *testNode) {
	follower.machine.isBusy = true
	g.commitMany(2 * election.MaxApplyLag)
	g.world.RunFor(timing.RaftTick)
}

// delayPreVotes makes the pre-vote requests of two voters cross.
func (g *testGroup) delayPreVotes() {
	arrivalTime := g.world.Now() + 4*election.RankDelay
	g.interceptFrames(func(f *frame) simworld.Fate {
		if f.message.GetType() == raftpb.MsgPreVote {
			return simworld.Fate{Delay: max(arrivalTime-g.world.Now(), 0)}
		}
		return simworld.Fate{}
	})
}

func TestReplayingReplicaWithTheLongestLogHandsOver(t *testing.T) {
	for seed := range uint64(20) {
		g := newGroup(t, seed, 3, Limits{})
		leader, followers := g.getRoles()
		replaying := followers[seed%2]
		current := followers[1-seed%2]
		g.startReplay(replaying)
		g.interceptFrames(func(f *frame) simworld.Fate {
			return simworld.Fate{Drop: f.from == leader.id && f.to == current.id}
		})
		write := leader.propose(1)
		g.waitUntil("only the replaying follower has the last entry", time.Second, write.isApplied)
		electionCount := replaying.replica.counters.ElectionCount

		require.Less(t, g.measureOutage(leader.kill), 60*time.Millisecond, "seed %d", seed)
		require.Equal(t, electionCount+1, replaying.replica.counters.ElectionCount, "seed %d", seed)
		require.Equal(t, current.id, g.findLeader().id, "seed %d", seed)
		replaying.machine.isBusy = false
		g.waitUntilConverged()
	}
}

func TestReplayingReplicaThatCampaignsFirstIsNotElected(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		g := newGroup(t, seed, 3, Limits{})
		leader, followers := g.getRoles()
		replaying := followers[seed%2]
		current := followers[1-seed%2]
		g.startReplay(replaying)
		electionCount := replaying.replica.counters.ElectionCount
		current.process.Pause()
		leader.kill()
		g.waitUntil("the replaying follower campaigns", time.Second, func() bool {
			return replaying.replica.campaigner.election.RoundCount() > 0
		})

		g.measureOutage(current.process.Resume)
		require.Equal(t, electionCount, replaying.replica.counters.ElectionCount, "seed %d", seed)
	}
}

func TestCampaignDoesNotReadTheUnappliedLog(t *testing.T) {
	for name, startCampaign := range map[string]func(leader, follower *testNode){
		"election": func(leader, _ *testNode) { leader.kill() },
		"transfer": func(leader, follower *testNode) { // As a leader that must hand over, and has no other successor.
			leader.replica.submit(func() { leader.replica.raft.TransferLeadership(follower.id) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 3, Limits{CacheBytes: 1 << 10})
			leader, followers := g.getRoles()
			r := followers[0].replica
			g.startReplay(followers[0])
			require.Greater(t, r.storage.getEvictedIndex(), r.applied.Index)
			followers[1].process.Pause()
			readCount := followers[0].readCount
			startCampaign(leader, followers[0])
			g.waitUntil("the replaying follower campaigns", time.Second, func() bool {
				return r.raft.Role != raft.StateFollower
			})
			require.Equal(t, readCount, followers[0].readCount)
		})
	}
}

func TestFollowerCachesLittleOfItsApplyBacklog(t *testing.T) {
	const cacheBytes = 1 << 10
	g := newGroup(t, 1, 3, Limits{CacheBytes: cacheBytes})
	_, followers := g.getRoles()
	g.startReplay(followers[0])
	r := followers[0].replica
	require.Greater(t, r.storage.getBytesAfter(r.applied.Index), int64(8*cacheBytes))
	cachedBytes := r.storage.EndBytes(r.raft.CommitIndex) - r.storage.EndBytes(r.storage.getEvictedIndex())
	require.LessOrEqual(t, cachedBytes, int64(2*cacheBytes))
}

func TestFollowerCompletesItsLogBeforeItReplays(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	followers[0].kill()
	for range 16 * election.MaxApplyLag {
		leader.propose(16 << 10)
		g.commit()
	}
	followers[0].start()
	r := followers[0].replica
	missingIndex := leader.replica.raft.Last.Index - 2*election.MaxApplyLag
	g.waitUntil("it receives entries", time.Second, func() bool { return r.leaderCommitIndex > 0 })
	storedIndex := r.raft.Last.Index
	g.waitUntil("its log is almost complete", time.Second, func() bool { return r.raft.Last.Index > missingIndex })
	require.LessOrEqual(t, r.applied.Index, storedIndex)
	g.waitUntilConverged()
}

func TestFollowerThatCommitsWaitForHasNoCatchUpLimit(t *testing.T) {
	t.Parallel()
	const entrySize = 64 << 10
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	followers[0].kill()
	g.growLog(leader, 8*maxCatchUpBytes, entrySize)
	followers[0].syncLatency = 50 * time.Millisecond
	followers[0].start()
	r := followers[0].replica
	g.waitUntil("it receives entries", settleTimeout, func() bool { return r.raft.Last.Index > r.storage.LastIndex() })
	require.Less(t, g.measureOutage(followers[1].kill), 4*followers[0].syncLatency)
}

func TestSimultaneousCampaignsDoNotSplitTheVote(t *testing.T) {
	for seed := range uint64(20) {
		g := newGroup(t, seed, 3, Limits{})
		leader, _ := g.getRoles()
		g.world.RunFor(timing.RaftTick)
		term := leader.replica.raft.Term
		g.delayPreVotes()
		g.measureOutage(leader.kill)
		require.Equal(t, term+1, g.findLeader().leadership.Term, "seed %d", seed)
	}
}

func TestShutdownDoesNotHandOverToAReplayingReplica(t *testing.T) {
	for seed := range uint64(4) {
		g := newGroup(t, seed, 3, Limits{})
		leader, followers := g.getRoles()
		replaying := followers[seed%2]
		g.startReplay(replaying)
		electionCount := replaying.replica.counters.ElectionCount
		isShutDown := false
		leader.replica.Shutdown(func() { isShutDown = true })
		g.waitUntil("the leader has shut down", time.Second, func() bool { return isShutDown })
		g.commit()
		require.Equal(t, electionCount, replaying.replica.counters.ElectionCount, "seed %d", seed)
	}
}

// A rebuilt replica has its log, and thus its vote, before it has applied that log.
func TestRequestedTransferWaitsForTheReplayOfItsTarget(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	target := followers[0]
	g.startReplay(target)
	initial := leader.leadership
	requestTransfer := func() {
		leader.replica.TransferLeadership(target.id)
		g.commitMany(2 * election.MaxApplyLag)
		g.world.RunFor(timing.RaftTick)
	}
	g.world.RunFor(timing.RaftTick)
	for range 10 {
		requestTransfer()
	}
	require.Equal(t, initial, leader.leadership)
	target.machine.isBusy = false
	for range 3 {
		requestTransfer()
	}
	require.True(t, target.leadership.IsLeader)
	require.Equal(t, initial.Term+1, target.leadership.Term)
}

package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/protocol/bulk"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// growLog commits totalSize bytes in entries of entrySize, and then runs the group for a second.
func (g *testGroup) growLog(leader *testNode, totalSize, entrySize int) {
	for range totalSize / entrySize {
		leader.propose(entrySize)
		g.commit()
	}
	g.world.RunFor(time.Second)
}

func TestCatchUpLimitsBytesInFlightAndSurvivesTheirLoss(t *testing.T) {
	t.Parallel()
	const entrySize = 64 << 10
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	followers[0].kill()
	g.growLog(leader, 6*maxCatchUpBytes, entrySize)
	peakBytes := int64(0)
	isReset := false
	g.interceptFrames(func(f *frame) simworld.Fate {
		if f.to != followers[0].id || len(f.message.GetEntries()) == 0 {
			return simworld.Fate{}
		}
		storage := &leader.replica.storage
		size := storage.EndBytes(f.message.GetIndex()) - storage.EndBytes(followers[0].replica.raft.Last.Index)
		if size < 5*maxCatchUpBytes { // The first probe starts at the end of the log.
			peakBytes = max(peakBytes, size)
		}
		resets := !isReset && peakBytes > maxCatchUpBytes/2
		isReset = isReset || resets
		return simworld.Fate{Reset: resets}
	})
	followers[0].start()
	g.waitUntilConverged()
	require.True(t, isReset)
	require.Less(t, peakBytes, int64(maxCatchUpBytes+bulk.MaxChunkSize))
}

func TestResponseToAnEarlierTermStartsNoSnapshot(t *testing.T) {
	g := newGroup(t, 1, 3, smallLimits)
	g.commitMany(100)
	g.world.RunFor(time.Second)
	leader, followers := g.getRoles()
	r := leader.replica
	term := leader.replica.raft.Term
	r.submit(func() { r.leader.renewTerm(term + 1) })
	g.waitUntil("it leads a new term", time.Second, func() bool { return r.isLeader() && r.raft.Term > term })
	r.submit(func() {
		peer := r.peers.find(followers[0].id)
		require.Zero(t, r.raft.CollectProgress()[peer.id].Match)
		r.handleMessage(peer, &raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: &peer.id, To: &r.id, Term: new(r.raft.Term),
		})
		r.processReady()
		require.Nil(t, peer.snapshot)
	})
	g.waitUntilConverged()
}

func TestRebuiltReplicaIsSuspectUntilItHasTheRecentLog(t *testing.T) {
	t.Parallel()
	limits := smallLimits
	limits.SnapshotBytesPerSecond = 10_000
	limits.RetainedBytes = 32 << 10
	limits.SegmentBytes = 1 << 20
	g := newGroup(t, 1, 3, limits)
	leader, followers := g.getRoles()
	leader.propose(100_000)
	g.commitMany(200)
	g.world.RunFor(time.Second)
	followers[0].restartWith(newDisk())
	r := followers[0].replica
	g.waitUntil("the copy starts", time.Second, func() bool { return r.receiver.incoming != nil })
	g.commitMany(3 * maxMissingEntryCount)
	require.NotNil(t, r.receiver.incoming)
	g.interceptFrames(func(f *frame) simworld.Fate {
		return simworld.Fate{
			Reset: f.to == r.id && len(f.message.GetEntries()) > 0 && f.message.GetIndex() > maxMissingEntryCount/2,
		}
	})
	g.waitUntil("it has an entry of its term", settleTimeout, func() bool { return !r.recovery.IsSuspect() })
	g.world.RunFor(2 * timing.RaftTick)
	require.True(t, r.Status().Suspect)
	g.world.Intercept = nil
	g.waitUntilConverged()
}

func TestLeaderRestartDuringARebuildDoesNotWaitForIt(t *testing.T) {
	limits := smallLimits
	limits.SnapshotBytesPerSecond = 1000
	g := newGroup(t, 1, 3, limits)
	leader, followers := g.getRoles()
	leader.propose(100_000)
	g.commitMany(10)
	g.world.RunFor(time.Second)
	followers[0].restartWith(newDisk())
	g.world.RunFor(2 * time.Second)
	leader.kill()
	g.waitUntil("the complete follower is elected", time.Second, followers[1].replica.isLeader)
	require.Less(t, g.measureOutage(leader.start), time.Second)
	require.Zero(t, followers[0].replica.counters.InstalledSnapshotCount)
}

func TestSnapshotFollowsThePacerUnlessTheLogGrowsFaster(t *testing.T) {
	const pacedTime = 8 * bulk.MaxChunkSize * time.Second / bulk.MinRate
	measureCopy := func(logBytes int) time.Duration {
		limits := smallLimits
		limits.SnapshotBytesPerSecond = 1 << 30
		g := newGroup(t, 1, 3, limits)
		leader, followers := g.getRoles()
		leader.stateBytes = 8 * bulk.MaxChunkSize
		leader.propose(int(leader.stateBytes))
		g.commit()
		g.world.RunFor(2 * time.Second)
		leader.replica.config.Pacer.Yield(time.Minute)
		followers[0].restartWith(newDisk())
		r := followers[0].replica
		g.waitUntil("the copy starts", time.Second, func() bool { return r.receiver.incoming != nil })
		start := g.world.Now()
		leader.propose(logBytes)
		g.waitUntil("the copy ends", time.Second, func() bool { return r.counters.InstalledSnapshotCount == 1 })
		return g.world.Now() - start
	}
	// The first of the eight chunks does not wait, and the pacer permits a burst of 2 ms.
	require.Greater(t, measureCopy(0), pacedTime*7/8-2*time.Millisecond)
	require.Less(t, measureCopy(5*bulk.MaxChunkSize), pacedTime/8)
}

package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

func TestProposalIsDroppedBeforeAppend(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	onFollower := followers[0].propose(1)
	oversized := leader.propose(MaxProposalSize)
	ofOldTerm := g.newWrite(1)
	leader.replica.Propose(Proposal{Data: []byte(ofOldTerm.value), Tag: ofOldTerm, Term: leader.leadership.Term - 1})
	excess := leader.propose(MaxProposalSize)
	g.waitUntilConverged()
	for _, write := range []*testWrite{onFollower, oversized, ofOldTerm, excess} {
		require.ErrorIs(t, write.err, ErrDropped)
	}
	require.ErrorIs(t, onFollower.err, ErrNotLeader)
	require.ErrorContains(t, oversized.err, "the limit is")
	require.ErrorIs(t, excess.err, ErrOverloaded)
}

func TestDeposedLeaderReportsOutcomeOnlyWhenCertain(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	for _, node := range followers {
		g.world.SetBlocked(node.getName(), leader.getName(), true)
	}
	replicated := leader.propose(1)
	g.world.RunFor(10 * time.Millisecond)
	commitWithoutLeader := func() {
		g.interceptFrames(func(f *frame) simworld.Fate { return simworld.Fate{Drop: f.from == leader.id} })
	}
	commitWithoutLeader()
	lost := []*testWrite{leader.propose(1), leader.propose(1), leader.propose(1), leader.propose(1)}
	g.waitUntil("the leader steps down", 2*time.Second, func() bool { return !leader.leadership.IsLeader })
	require.False(t, replicated.isDone || lost[0].isDone, "stepping down proves nothing")

	g.world.Heal()
	g.world.Intercept = nil
	g.waitUntilConverged()
	require.True(t, replicated.isApplied())
	for _, write := range lost {
		require.ErrorIs(t, write.err, ErrDropped)
	}
}

func TestOutcomeIsUnknownAfterTimeoutOrSnapshot(t *testing.T) {
	for _, isolation := range []time.Duration{1500 * time.Millisecond, 5 * time.Second} {
		g := newGroup(t, 1, 3, smallLimits)
		leader, _ := g.getRoles()
		write := leader.propose(1)
		end := g.world.Now() + isolation
		g.waitUntil("the entry is sent", time.Second, func() bool { return len(leader.replica.proposals.pending) > 0 })
		leader.setIsolated(true)
		g.commitMany(100)
		g.world.RunFor(end - g.world.Now())
		require.Equal(t, isolation > outcomeTimeoutTicks*timing.RaftTick, write.isDone)
		g.world.Heal()
		g.waitUntilConverged()
		require.ErrorIs(t, write.err, ErrUnknownOutcome)
		require.Positive(t, leader.replica.counters.InstalledSnapshotCount)
	}
}

// openEntry is a ProposalSource that counts the operations of each entry.
type openEntry struct {
	group          *testGroup
	operationCount int
	writes         []*testWrite
}

func (e *openEntry) TakeProposal() (Proposal, bool) {
	if e.operationCount == 0 {
		return Proposal{}, false
	}
	write := e.group.newWrite(e.operationCount)
	e.operationCount = 0
	e.writes = append(e.writes, write)
	return Proposal{Data: []byte(write.value), Tag: write}, true
}

// startGroupWithSource returns a converged group whose replicas take their entries from one source.
func startGroupWithSource(t *testing.T) (*testGroup, *openEntry) {
	g := newStoppedGroup(t, 1, 3, Limits{})
	source := &openEntry{group: g}
	for _, node := range g.nodes {
		node.source = source
		node.start()
	}
	g.waitUntilConverged()
	return g, source
}

func TestSourceFillsEntriesWhileOthersAreInFlight(t *testing.T) {
	g, source := startGroupWithSource(t)
	leader, followers := g.getRoles()
	for range 1000 {
		source.operationCount++
		leader.replica.NotifyProposal()
		g.world.RunFor(20 * time.Microsecond)
	}
	g.waitUntil("the last entry is applied", time.Second, func() bool {
		return source.operationCount == 0 && source.writes[len(source.writes)-1].isApplied()
	})
	require.Less(t, len(source.writes), 50)

	source.operationCount++
	followers[0].replica.NotifyProposal()
	g.world.RunFor(time.Millisecond)
	require.ErrorIs(t, source.writes[len(source.writes)-1].err, ErrNotLeader)
}

func TestBackgroundProposalsShareTheRoundsOfTheSource(t *testing.T) {
	g, source := startGroupWithSource(t)
	leader, _ := g.getRoles()
	syncCount := leader.replica.counters.SyncCount
	var writes []*testWrite
	for index := range 1000 {
		source.operationCount++
		leader.replica.NotifyProposal()
		if index%10 == 9 {
			write := g.newWrite(1)
			leader.replica.Propose(Proposal{Data: []byte(write.value), Tag: write, IsBackground: true})
			writes = append(writes, write)
		}
		g.world.RunFor(20 * time.Microsecond)
	}
	g.world.RunFor(time.Second)
	for _, write := range append(writes, source.writes...) {
		require.True(t, write.isApplied(), write.value)
	}
	require.LessOrEqual(t, leader.replica.counters.SyncCount-syncCount, uint64(len(source.writes))+1)
	require.Less(t, len(source.writes), 50)
}

func TestFramesAndSyncsPerCommit(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	g.world.MinLatency = time.Millisecond
	g.world.MaxLatency = time.Millisecond
	g.world.MaxTaskDelay = time.Microsecond
	leader, followers := g.getRoles()
	g.world.RunFor(time.Second)
	frameCount := 0
	syncCount := leader.replica.counters.SyncCount
	g.interceptFrames(func(*frame) simworld.Fate { frameCount++; return simworld.Fate{} })
	g.world.RunFor(time.Second)
	require.LessOrEqual(t, frameCount, 40, "an idle group only exchanges heartbeats")
	require.Equal(t, syncCount, leader.replica.counters.SyncCount)

	frameCount = 0
	for range 100 {
		require.Less(t, g.measureOutage(func() {}), 2*time.Millisecond+leader.syncLatency*5/4,
			"one round trip and one sync")
	}
	require.LessOrEqual(t, frameCount, 420)
	require.Equal(t, syncCount+100, leader.replica.counters.SyncCount)

	frameCount = 0
	for range 50 {
		g.measureOutage(func() {})
		g.world.RunFor(16 * time.Millisecond)
	}
	require.LessOrEqual(t, frameCount, 50*4+44, "spaced commits need no frames for the commit index")
	g.world.RunFor(timing.RaftTick + 10*time.Millisecond)
	for _, follower := range followers {
		require.Equal(t, leader.replica.applied.Index, follower.replica.applied.Index)
	}
}

func TestReadBarriersShareRounds(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	first := leader.read()
	g.waitUntil("a round is in flight", time.Second, func() bool { return leader.replica.reads.inFlight != nil })
	var later []*testRead
	for range 100 {
		later = append(later, leader.read())
	}
	g.waitUntil("the first read completes", time.Second, func() bool { return first.isDone })
	require.False(t, later[0].isDone, "a read joined a round that started before it")
	onFollower := followers[0].read()
	g.world.RunFor(10 * time.Millisecond)
	require.Equal(t, testRead{isDone: true, term: leader.leadership.Term}, *later[99])
	require.Equal(t, uint64(2), leader.replica.reads.roundCount)
	require.ErrorIs(t, onFollower.err, ErrNotLeader)
}

func TestPausedLeaderServesNoStaleRead(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, _ := g.getRoles()
	g.measureOutage(leader.process.Pause)
	read := leader.read()
	leader.process.Resume()
	g.waitUntil("the read completes", time.Second, func() bool { return read.isDone })
	require.ErrorIs(t, read.err, ErrNotLeader)
}

// Raft answers a sole voter's read at once, even before its commit index has been restored.
func TestSoleVoterReadsOnlyAfterEntryOfItsTerm(t *testing.T) {
	g := newGroup(t, 1, 1, Limits{})
	node := g.nodes[0]
	node.restart()
	g.waitUntil("it leads", time.Second, func() bool { return node.replica.isLeader() })
	read := node.read() // The checker compares it with the last write.
	g.waitUntil("the read completes", time.Second, func() bool { return read.isDone })
	require.NoError(t, read.err)
}

func TestReadWaitsForStateMachine(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, _ := g.getRoles()
	leader.machine.isBusy = true
	leader.propose(1)
	g.world.RunFor(50 * time.Millisecond)
	read := leader.read()
	g.world.RunFor(time.Second)
	require.False(t, read.isDone)
	require.Greater(t, leader.replica.Status().ApplyLatency, 900*time.Millisecond)
	leader.machine.isBusy = false
	g.waitUntil("the read completes", 10*time.Millisecond, func() bool { return read.isDone })
}

func TestMemoryIsBoundedWithoutQuorum(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, 3, Limits{})
	leader, _ := g.getRoles()
	g.interceptFrames(func(f *frame) simworld.Fate { return simworld.Fate{Drop: f.message.GetType() == raftpb.MsgApp} })
	for range 24 {
		leader.propose(1 << 20)
	}
	g.world.RunFor(50 * time.Millisecond)
	require.Len(t, leader.replica.proposals.pending, maxUnappliedBytes>>20)
}

// The round leaves out the follower that is being probed, and the other one stops before it answers.
func TestReadDoesNotWaitForATickWhenItsFollowerStops(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	r := leader.replica
	g.world.RunFor(timing.RaftTick)
	tickCount := r.tickCount
	g.waitUntil("a tick", time.Second, func() bool { return r.tickCount > tickCount })
	g.world.RunFor(5 * time.Millisecond)
	r.submit(func() { r.raft.ReportUnreachable(followers[0].id) })
	followers[1].kill()
	read := leader.read()
	g.waitUntil("the read completes", timing.RaftTick/10, func() bool { return read.isDone })
	require.NoError(t, read.err)
}

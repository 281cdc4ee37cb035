package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// The leader's checkpoint predates the learner, so Raft would ignore it as a snapshot.
func TestDeadMemberIsReplacedThroughLearner(t *testing.T) {
	g := newGroup(t, 1, 3, smallLimits)
	g.commitMany(100)
	g.world.RunFor(time.Second)
	leader, followers := g.getRoles()
	crashed := followers[0]
	spare := g.addNode()
	crashed.kill()
	leader.replica.SetDesiredMembers(listMembers(leader, followers[1], spare))
	g.world.RunFor(2 * time.Second)
	members := leader.replica.Status().Members
	require.Len(t, members, 4)
	require.True(t, members[3].Member.Learner, "a learner that has not caught up was promoted")
	require.False(t, members[crashed.id-1].Reachable)
	require.Positive(t, members[crashed.id-1].Lag)

	spare.start()
	g.replaceMembers(leader, followers[1], spare)
	g.waitUntilConverged()
	require.Equal(t, uint64(1), spare.replica.counters.InstalledSnapshotCount)
	crashed.start()
	g.waitUntil("the removed replica detects its removal", time.Second, func() bool {
		return crashed.leadership.Removed
	})
	g.measureOutage(leader.kill)
}

func TestGroupGrowsShrinksAndReplacesItsLeader(t *testing.T) {
	g := newGroup(t, 1, 1, Limits{})
	for range 5 {
		g.addNode().start()
	}
	for _, members := range [][]*testNode{g.nodes[:3], g.nodes[:5], g.nodes[2:5], g.nodes[5:]} {
		g.replaceMembers(members...)
		g.waitUntilConverged()
	}
	g.world.RunFor(2 * time.Second)
	for _, node := range g.nodes[:5] {
		require.True(t, node.leadership.Removed, node.getName())
	}
}

func TestStaleDesiredMembersRemoveNobody(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	stale := listMembers(g.nodes...)
	g.addNode().start()
	g.replaceMembers(g.nodes[1:]...)
	leader, _ := g.getRoles()
	leader.replica.SetDesiredMembers(stale)
	leader.replica.SetDesiredMembers(nil)
	g.world.RunFor(2 * time.Second)
	require.Equal(t, []uint64{2, 3, 4}, membership.ListIDs(leader.replica.membership.Members))
}

func TestAllAddressesChange(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	for _, node := range g.nodes {
		node.kill()
		node.address += "-moved"
		node.start() // Knows the new addresses of the earlier nodes only.
	}
	g.waitUntilConverged()
	g.replaceMembers(g.nodes...)
}

// The new voter holds the entry that removes the old one, but only the old one knows that it is
// committed.
func TestRemainingVoterLearnsCommitFromRemovedOne(t *testing.T) {
	g := newGroup(t, 1, 1, Limits{})
	removed := g.nodes[0]
	remaining := g.addNode()
	remaining.start()
	remaining.process.TaskDelay = func(executorName string) time.Duration {
		if executorName == "log" && len(remaining.replica.membership.RemovedIds) > 0 {
			return time.Hour // The restart precedes the write of the commit index.
		}
		return 0
	}
	g.replaceMembers(remaining)
	g.world.RunFor(time.Second)
	require.True(t, removed.leadership.Removed)
	require.Less(t, remaining.replica.storage.log.State().Commit, remaining.replica.membership.Index)
	remaining.restart()
	g.waitUntilConverged()
}

// Only the leader has stored the commit. If its disk were lost in a power loss, the others would need the removed one.
func TestFormerMembersAreNeededUntilAMajorityHasStoredTheCommit(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	spare := g.addNode()
	spare.start()
	for _, node := range []*testNode{followers[1], spare} {
		node.process.TaskDelay = func(executorName string) time.Duration {
			if executorName == "log" && len(node.replica.membership.RemovedIds) > 0 {
				return 3 * time.Second
			}
			return 0
		}
	}
	leader.replica.SetDesiredMembers(listMembers(leader, followers[1], spare))
	g.waitUntil("the leader has removed the voter", time.Second, func() bool {
		return len(leader.replica.membership.RemovedIds) > 0
	})
	g.world.RunFor(2 * time.Second)
	require.True(t, leader.replica.Status().NeedsFormerMembers)
	require.Empty(t, leader.replica.Status().RemovedIDs)
	g.world.RunFor(2 * time.Second)
	require.False(t, leader.replica.Status().NeedsFormerMembers)
	require.Equal(t, []uint64{followers[0].id}, leader.replica.Status().RemovedIDs)
}

func TestReadCompletesWhileTheGroupShrinksToOneVoter(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, _ := g.getRoles()
	leader.replica.SetDesiredMembers(listMembers(leader))
	read := leader.read()
	g.waitUntil("one voter remains", settleTimeout, func() bool {
		if read.isDone {
			read = leader.read()
		}
		return len(leader.replica.membership.Members) == 1
	})
	g.waitUntil("the read completes", time.Second, func() bool { return read.isDone })
	require.NoError(t, read.err)
}

// The follower's durable log has the configuration entry that a peer reports as committed. In Raft's
// unstable log another entry has replaced it, and the full disk keeps that entry from being written.
func TestReportedConfigurationCommitsNoUnstableEntry(t *testing.T) {
	g := newGroup(t, 1, 5, Limits{})
	firstLeader, followers := g.getRoles()
	follower := followers[0]
	secondLeader := followers[1]
	var isLost func(f *frame) bool
	g.interceptFrames(func(f *frame) simworld.Fate { return simworld.Fate{Reset: isLost(f)} })

	isLost = func(f *frame) bool { return f.message.GetType() == raftpb.MsgApp && f.to != follower.id }
	index := firstLeader.replica.raft.Last.Index + 1
	g.addNode()
	firstLeader.replica.SetDesiredMembers(listMembers(g.nodes...))
	g.waitUntil("the follower has synced the entry", time.Second, func() bool {
		return follower.replica.storage.LastIndex() == index
	})
	follower.isDiskFull = true

	isLost = func(f *frame) bool {
		switch f.message.GetType() {
		case raftpb.MsgApp:
			return !isBetween(f, secondLeader, follower)
		case raftpb.MsgPreVote, raftpb.MsgVote:
			return f.from != secondLeader.id || f.to == follower.id || f.to == firstLeader.id
		default:
			return f.from == firstLeader.id || f.to == firstLeader.id
		}
	}
	g.waitUntil("the second leader has replaced the entry", settleTimeout, func() bool {
		return follower.replica.raft.Last.Term > firstLeader.replica.raft.Last.Term
	})
	secondLeader.kill()

	isLost = func(f *frame) bool { return isBetween(f, firstLeader, follower) }
	g.waitUntil("the first leader has committed the entry", settleTimeout, func() bool {
		return followers[2].replica.membership.Index == index
	})
	g.world.RunFor(3 * time.Second)
	require.Equal(t, index, follower.replica.newestMembership.Index)
	follower.isDiskFull = false
	g.world.RunFor(time.Second)
	g.world.Intercept = nil
	g.waitUntilConverged()
}

func isBetween(f *frame, first, second *testNode) bool {
	return f.from == first.id && f.to == second.id || f.from == second.id && f.to == first.id
}

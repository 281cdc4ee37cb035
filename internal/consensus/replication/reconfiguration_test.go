package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The leader's checkpoint predates the learner, so Raft would ignore it as a snapshot.
func TestDeadMemberIsReplacedThroughLearner(t *testing.T) {
	g := newGroup(t, 1, 3, smallLimits)
	g.commitMany(100)
	g.world.RunFor(time.Second)
	leader, followers := g.getRoles()
	crashed, spare := followers[0], g.addNode()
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
	g.waitUntil("the removed replica detects its removal", time.Second, func() bool { return crashed.leadership.Removed })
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
	require.Equal(t, []uint64{2, 3, 4}, listIDs(leader.replica.membership.Members))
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
	removed, remaining := g.nodes[0], g.addNode()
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

package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const demotionDelay = demotionTicks * timing.RaftTick

func (g *testGroup) waitForVoterCount(count int) {
	g.t.Helper()
	g.waitUntil(fmt.Sprintf("there are %d voters", count), 2*demotionDelay, func() bool {
		leader := g.findLeader()
		if leader == nil {
			return false
		}
		logged := leader.replica.reconfigurer.logged
		return len(logged.Voters) == count && !membership.IsJoint(logged)
	})
}

// startDemotedGroup returns a group whose third replica is down and demoted, as both others know.
func startDemotedGroup(t *testing.T, seed uint64) (g *testGroup, leader, follower, demoted *testNode) {
	g = newGroup(t, seed, 3, Limits{})
	g.nodes[seed%3].kill()
	g.waitForVoterCount(2)
	g.waitUntilConverged()
	g.world.RunFor(timing.RaftTick)
	demoted = g.nodes[seed%3]
	leader, followers := g.getRoles()
	if followers[0] == demoted {
		return g, leader, followers[1], demoted
	}
	return g, leader, followers[0], demoted
}

// shutDown stops the node as SIGTERM does.
func (n *testNode) shutDown() {
	isDone := false
	n.replica.Shutdown(func() { isDone = true })
	n.group.waitUntil("the shutdown ends", 2*shutdownTimeout, func() bool { return isDone })
	n.kill()
}

// The log of this test has the figures of journal/design/demotion.md.
func TestEitherVoterRestartsBesideADeadReplica(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*testNode){
		"kill": (*testNode).kill, "shutdown": (*testNode).shutDown, "power loss": (*testNode).cutPower,
		"empty disk": func(node *testNode) { node.kill(); node.disk = newDisk() },
	} {
		var longest time.Duration
		for seed := range uint64(12) {
			g, leader, follower, _ := startDemotedGroup(t, seed)
			for _, node := range []*testNode{leader, follower} {
				longest = max(longest, g.measureOutage(func() { stop(node); node.start() }))
				g.waitUntilConverged()
				g.world.RunFor(time.Second)
			}
		}
		t.Logf("%s: the longest outage was %s", name, longest)
		require.Less(t, longest, time.Second, name)
	}
}

// Without the catalog they wait; see TestBothVotersRestartBesideADemotedMember.
func TestTwoVotersSurviveAPowerLoss(t *testing.T) {
	g, leader, follower, _ := startDemotedGroup(t, 1)
	leader.cutPower()
	follower.cutPower()
	require.Less(t, g.measureOutage(func() {
		for _, voter := range []*testNode{leader, follower} {
			voter.start()
			voter.replica.ConfirmMembership([]uint64{leader.id, follower.id}, nil)
		}
	}), time.Second)
	g.world.RunFor(2 * demotionDelay)
	require.Len(t, g.findLeader().replica.membership.Voters, 2, "a restart does not promote the dead replica")
}

func TestDemotedReplicaVotesAgainBeforeItHasCaughtUp(t *testing.T) {
	g, leader, _, demoted := startDemotedGroup(t, 1)
	status := leader.replica.Status().Members[demoted.id-1]
	require.False(t, status.Reachable || status.Member.Learner)
	g.interceptFrames(func(f *frame) simworld.Fate {
		return simworld.Fate{Drop: f.to == demoted.id && f.message.GetType() == raftpb.MsgApp}
	})
	start := g.world.Now()
	demoted.start()
	g.waitForVoterCount(3)
	require.Less(t, g.world.Now()-start, 4*timing.RaftTick)
	g.world.Intercept = nil
	g.waitUntilConverged()
	g.measureOutage(leader.kill)
}

func TestOnlyAVoterThatNobodyHearsIsDemoted(t *testing.T) {
	for name, test := range map[string]struct {
		size        int
		injectFault func(leader *testNode, followers []*testNode)
	}{
		"the follower hears it": {3, func(leader *testNode, followers []*testNode) {
			leader.setDisconnected(followers[0], true)
		}},
		"the follower is stalled": {3, func(_ *testNode, followers []*testNode) {
			followers[0].kill()
			followers[1].replica.Disqualify()
		}},
		"a group of five": {5, func(_ *testNode, followers []*testNode) { followers[0].kill() }},
	} {
		g := newGroup(t, 1, test.size, Limits{})
		leader, followers := g.getRoles()
		test.injectFault(leader, followers)
		g.world.RunFor(3 * demotionDelay)
		require.Equal(t, uint64(1), leader.replica.membership.Index, name)
	}
}

func TestDemotedReplicaIsReplaced(t *testing.T) {
	g, leader, follower, demoted := startDemotedGroup(t, 1)
	spare := g.addNode()
	leader.replica.SetDesiredMembers(listMembers(leader, follower, spare))
	g.world.RunFor(time.Second)
	require.Len(t, leader.replica.membership.Members, 4)
	require.Less(t, g.measureOutage(follower.restart), time.Second, "the learner is not needed either")

	spare.start()
	g.waitForVoterCount(3)
	require.Equal(t, []uint64{demoted.id}, leader.replica.membership.RemovedIds)
	g.waitUntilConverged()
	g.measureOutage(leader.kill)
}

// blockLeaderAfterConfiguration lets follower receive the next configuration entry, but nothing from
// leader after it. So only leader knows that the entry is committed.
func (g *testGroup) blockLeaderAfterConfiguration(leader, follower *testNode) {
	isBlocked := false
	g.interceptFrames(func(f *frame) simworld.Fate {
		isToFollower := f.from == leader.id && f.to == follower.id
		fate := simworld.Fate{Drop: isToFollower && isBlocked}
		for _, entry := range f.message.GetEntries() {
			isBlocked = isBlocked || (isToFollower && entry.GetType() == raftpb.EntryConfChangeV2)
		}
		return fate
	})
}

// rollBackBeside restores node from backup while absent is isolated, and runs the group for a while.
func (g *testGroup) rollBackBeside(node, absent *testNode, backup disk) {
	absent.setIsolated(true)
	g.world.Intercept = nil
	node.restartWith(backup)
	g.world.RunFor(2 * time.Second)
	g.world.Heal()
	g.waitUntilConverged()
}

// Under a single entry, the leader would commit the write with the promoted replica alone. The follower
// could not tell the restored leader that it must ask that replica.
func TestRollbackDuringAPromotionLosesNoWrite(t *testing.T) {
	g, leader, follower, demoted := startDemotedGroup(t, 1)
	backup := leader.clone()
	g.blockLeaderAfterConfiguration(leader, follower)
	demoted.start()
	g.waitUntil("the leader applies the promotion", time.Second, func() bool {
		return membership.IsVoter(leader.replica.membership, demoted.id)
	})
	follower.setDisconnected(demoted, true)
	leader.propose(1)
	g.world.RunFor(2 * timing.RaftTick)
	g.rollBackBeside(leader, demoted, backup)
}

// The silent replica returns just in time to commit its own demotion and a write, which the follower
// lacks. Under a single entry, the restored leader would learn from it that its log does not matter.
func TestRollbackDuringADemotionLosesNoWrite(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	follower := followers[0]
	silent := followers[1]
	backup := leader.clone()
	silent.process.Pause()
	g.interceptFrames(func(f *frame) simworld.Fate {
		return simworld.Fate{Drop: f.to == follower.id && f.message.GetType() == raftpb.MsgApp}
	})
	write := leader.propose(1)
	g.waitUntil("the demotion is proposed", 2*demotionDelay, func() bool {
		return leader.replica.reconfigurer.proposedIndex > 0
	})
	silent.process.Resume()
	g.waitUntil("the write is applied", time.Second, write.isApplied)
	g.waitUntil("the commit is known", time.Second, func() bool { return silent.replica.membership.DemotedId != 0 })

	// The replica with the write only answers queries.
	g.interceptFrames(func(f *frame) simworld.Fate {
		return simworld.Fate{Drop: f.from == silent.id && f.frameType == frameMessage}
	})
	leader.restartWith(backup)
	g.world.RunFor(2 * time.Second)
	g.world.Intercept = nil
	g.waitUntilConverged()
}

// The restored disk names two voters. Only the follower's reply says that the third holds a write.
func TestRollbackToBeforeAPromotionLosesNoWrite(t *testing.T) {
	g, leader, follower, demoted := startDemotedGroup(t, 1)
	backup := leader.clone()
	demoted.start()
	g.waitForVoterCount(3)
	g.waitUntilConverged()
	commitWithout(g, follower)
	g.rollBackBeside(leader, demoted, backup)
}

// A rolling restart stops the next node as soon as the previous one is ready.
func TestReturnedReplicaIsSuspectUntilItsGroupCanLoseAnother(t *testing.T) {
	for seed := range uint64(6) {
		g, leader, follower, demoted := startDemotedGroup(t, seed)
		demoted.start()
		g.waitUntil("it has recovered", time.Second, func() bool { return !demoted.replica.Status().Suspect })
		require.Less(t, g.measureOutage([]*testNode{leader, follower}[seed%2].kill), time.Second)
	}
}

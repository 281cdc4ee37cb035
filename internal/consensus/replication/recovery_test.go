package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/election"
	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

func TestPowerLossOfAllReplicasLosesNothing(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		g := newGroup(t, 1, size, smallLimits)
		g.commitMany(100)
		for _, node := range g.nodes {
			node.cutPower()
		}
		for _, node := range g.nodes {
			node.start()
		}
		g.waitUntilConverged()
	}
}

func TestEmptyDirectoriesNeverCreateGroup(t *testing.T) {
	g := newStoppedGroup(t, 1, 3, Limits{})
	for _, node := range g.nodes {
		node.disk = newDisk()
		node.start()
	}
	g.requireNoLeader()
	require.Contains(t, g.nodes[0].replica.Status().Wait.Reason, "no reachable member has the group's data")
}

func TestBootstrapKeepsExistingLogAndChecksMembers(t *testing.T) {
	g := newGroup(t, 1, 1, Limits{})
	node := g.nodes[0]
	node.kill()
	require.NoError(t, Bootstrap(node.fs, logDirectory, testGroupID, node.id, listMembers(node)))
	node.start()
	g.waitUntilConverged()

	require.ErrorContains(t, Bootstrap(vfs.NewMem(), logDirectory, 1, 9, listMembers(node)), "not among the members")
	require.ErrorContains(t, Bootstrap(vfs.NewMem(), logDirectory, 1, 1, listMembers(node, node)), "not distinct")
	require.ErrorContains(t, Bootstrap(vfs.NewMem(), logDirectory, 1, 1, nil), "needs a voter")
}

func TestOpenRefusesDirectoriesOfAnotherReplica(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	g.nodes[1].disk = g.nodes[0].clone()
	_, err := Open(g.nodes[1].newConfig())
	require.ErrorContains(t, err, "belongs to replica 1 of group 7")

	g.nodes[2].machine.RequestCheckpoint()
	config := g.nodes[2].newConfig()
	config.Group++
	_, err = Open(config)
	require.ErrorContains(t, err, "state machine belongs to group 7")
}

func corruptLog(t *testing.T, fs vfs.FS) {
	names, err := fs.List(logDirectory)
	require.NoError(t, err)
	for _, name := range names {
		file, err := fs.OpenReadWrite(fs.PathJoin(logDirectory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), 70)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

func TestReplicaRecoversFromEachKindOfDataLoss(t *testing.T) {
	for name, damage := range map[string]func(current, backup disk) disk{
		"empty disk":          func(disk, disk) disk { return newDisk() },
		"old disk":            func(_, backup disk) disk { return backup },
		"old log":             func(current, backup disk) disk { return disk{backup.fs, current.checkpoint} },
		"empty log":           func(current, _ disk) disk { return disk{newDisk().fs, current.checkpoint} },
		"old state machine":   func(current, backup disk) disk { return disk{current.fs, backup.checkpoint} },
		"empty state machine": func(current, _ disk) disk { return disk{fs: current.fs} },
		"damaged log":         func(current, _ disk) disk { corruptLog(t, current.fs); return current },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 3, smallLimits)
			for _, node := range g.nodes { // One of them is the leader.
				backup := node.clone()
				g.commitMany(100)
				g.world.RunFor(time.Second)
				require.Greater(t, node.replica.Status().FirstIndex, backup.checkpoint.Position.Index+1)
				node.restartWith(damage(node.clone(), backup))
				require.True(t, node.replica.Status().Suspect)
				g.waitUntilConverged()
			}
		})
	}
}

// The commit index is not synced by itself, so a checkpoint can be ahead of the stored one.
func TestCheckpointAheadOfStoredCommitIndex(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	_, followers := g.getRoles()
	g.waitUntilConverged()
	followers[0].machine.RequestCheckpoint()
	require.Less(t, followers[0].replica.storage.log.State().Commit, followers[0].checkpoint.Position.Index)
	followers[0].restart()
	g.waitUntilConverged()
}

// commitWithout commits a write that the lagging replicas never receive.
func commitWithout(g *testGroup, lagging ...*testNode) {
	g.interceptFrames(func(f *frame) simworld.Fate {
		for _, node := range lagging {
			if f.to == node.id && f.message.GetType() == raftpb.MsgApp {
				return simworld.Fate{Drop: true}
			}
		}
		return simworld.Fate{}
	})
	g.commit()
}

// The write is on the leader and on a majority's other disks, which are then rolled back. While the
// leader is down, nobody else may win.
func TestRolledBackReplicasDoNotElectReplicaThatLacksWrite(t *testing.T) {
	for _, size := range []int{3, 5} {
		g := newGroup(t, 1, size, Limits{})
		leader, followers := g.getRoles()
		rolledBack := followers[:size/2]
		lagging := followers[size/2:]
		var backups []disk
		for _, node := range rolledBack {
			backups = append(backups, node.clone())
		}
		commitWithout(g, lagging...)
		leader.kill()
		g.world.Intercept = nil
		for index, node := range rolledBack {
			node.restartWith(backups[index])
		}
		g.requireNoLeader()
		require.Contains(t, rolledBack[0].replica.Status().Wait.Reason, "declare-lost "+leader.getName())
		leader.start()
		g.waitUntilConverged()
	}
}

// The rolled-back replica has replies from all peers, but the leader crashes before it sends the write.
func TestSuspectVotesOnlyForNewestReportedLog(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	backup := followers[0].clone()
	commitWithout(g, followers[1])
	followers[0].restartWith(backup)
	g.waitUntil("the suspect has joined", time.Second, func() bool { return followers[0].replica.raft.IsStarted() })
	leader.kill()
	g.world.Intercept = nil
	g.requireNoLeader()
	leader.start()
	g.waitUntilConverged()
}

// Among five, three trusted replies suffice to join but not to vote: the unresponsive leader may have
// committed with this replica's forgotten acknowledgement and one that arrived later.
func TestSuspectAmongFiveJoinsWithOneReplicaDown(t *testing.T) {
	g := newGroup(t, 1, 5, Limits{})
	_, followers := g.getRoles()
	followers[0].kill()
	followers[1].restartWith(newDisk())
	g.waitUntil("the suspect has joined", time.Second, func() bool { return followers[1].replica.raft.IsStarted() })
	r := followers[1].replica
	require.False(t,
		r.recovery.CanVoteFor(r.newestMembership, statemachine.EntryID{Index: maxCounter, Term: maxCounter}))
	g.waitUntilConverged()
}

func TestSuspectStaysSuspectUntilEntryOfLaterTerm(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	term := leader.leadership.Term
	followers[0].restart()
	g.waitUntil("the suspect has caught up", time.Second, func() bool { return !followers[0].replica.Status().Suspect })
	require.Greater(t, followers[0].machine.state.Position.Term, term)
}

func TestPreVoteIsGrantedOnlyWithPreviousTermOnDisk(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	leader.kill()
	followers[0].replica.submit(func() { followers[0].replica.raft.AdoptTerm(50) })
	grantCount := 0
	g.interceptFrames(func(f *frame) simworld.Fate {
		if f.message.GetType() == raftpb.MsgPreVoteResp && !f.message.GetReject() {
			grantCount++
			require.GreaterOrEqual(t, g.nodes[f.from-1].replica.storage.log.State().Term, f.message.GetTerm()-1)
		}
		return simworld.Fate{Drop: f.message.GetType() == raftpb.MsgPreVote && f.from == followers[1].id}
	})
	require.Greater(t, g.commit().entry.Term, uint64(50))
	require.Positive(t, grantCount)
}

// Its peers report an earlier term, so it starts in the term of its stored vote.
func TestReplicaRestartsInTheTermOfItsLastVote(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	_, followers := g.getRoles()
	voter := followers[0]
	candidate := followers[1]
	r := voter.replica
	term := r.raft.Term + 10
	voter.setIsolated(true)
	r.submit(func() {
		r.raft.AdoptTerm(term - 1)
		r.raft.StepPeerMessage(&raftpb.Message{
			Type: raftpb.MsgVote.Enum(), From: &candidate.id, To: &r.id, Term: &term,
			LogTerm: new(r.raft.Last.Term), Index: new(r.raft.Last.Index),
		})
	})
	g.waitUntil("the vote is stored", time.Second, func() bool { return r.storage.log.State().Vote == candidate.id })
	voter.kill()
	voter.setIsolated(false)
	voter.start()
	g.waitUntilConverged()
	require.GreaterOrEqual(t, g.commit().entry.Term, term)
}

func TestFollowerRestartKeepsLeaderAndFailsNoRequest(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	term := leader.leadership.Term
	followers[0].restart()
	for range 50 {
		write := leader.propose(1)
		read := leader.read()
		g.waitUntil("the requests complete", 15*time.Millisecond, func() bool { return write.isDone && read.isDone })
		require.NoError(t, write.err)
		require.NoError(t, read.err)
	}
	require.Equal(t, Leadership{
		Term: term + 1, IsLeader: true, LeaderID: leader.id, LeaderAddress: leader.address,
	}, leader.leadership)
	require.False(t, followers[0].replica.Status().Suspect)
}

func TestCrashLoopDoesNotStarveGroup(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	term := leader.leadership.Term
	end := g.world.Now() + 2*time.Second
	for g.world.Now() < end {
		followers[0].restart()
		for range 3 {
			require.Less(t, g.measureOutage(func() {}), 25*time.Millisecond)
		}
	}
	require.Equal(t, leader, g.findLeader())
	require.LessOrEqual(t, leader.leadership.Term-term, uint64(2*time.Second/minRenewalInterval)+1)
	g.waitUntilConverged()
}

func (n *testNode) forceRecovery(dryRun bool) (report RecoveryReport, err error) {
	isDone := false
	n.replica.ForceRecover(dryRun, func(result RecoveryReport, failure error) {
		report = result
		err = failure
		isDone = true
	})
	n.group.waitUntil("the forced recovery ends", settleTimeout, func() bool { return isDone })
	return report, err
}

func TestMajorityOfEmptyDisksWaitsForForcedRecovery(t *testing.T) {
	g := newGroup(t, 1, 3, smallLimits)
	g.commitMany(100)
	survivor, followers := g.getRoles()
	_, err := survivor.forceRecovery(false)
	require.ErrorContains(t, err, "has a leader")
	for _, node := range followers {
		node.restartWith(newDisk())
	}
	g.requireNoLeader()
	followers[0].restart() // The loss is remembered.
	g.requireNoLeader()
	require.Contains(t, followers[0].replica.Status().Wait.Reason, "lost their data")

	_, err = followers[0].forceRecovery(false)
	require.ErrorContains(t, err, survivor.getName()+" has a newer log")
	report, err := survivor.forceRecovery(true)
	require.NoError(t, err)
	require.Len(t, report.Kept, 3)
	g.requireNoLeader()

	_, err = survivor.forceRecovery(false)
	require.NoError(t, err)
	g.waitUntilConverged()
	g.waitUntil("all vote again", time.Second, func() bool {
		return len(survivor.replica.membership.Voters) == 3 && !membership.IsJoint(survivor.replica.membership)
	})
}

func TestForcedRecoveryRemovesUnresponsiveMembers(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	gone, followers := g.getRoles()
	gone.kill()
	followers[0].restart()
	g.requireNoLeader()

	report, err := followers[0].forceRecovery(false)
	require.NoError(t, err)
	require.Equal(t, []uint64{gone.id}, membership.ListIDs(report.Removed))
	require.Contains(t, report.Warning, "any later write is lost")
	g.waitUntilConverged()

	gone.start()
	g.waitUntil("the removed replica detects its removal", time.Second, func() bool { return gone.leadership.Removed })
	spare := g.addNode()
	spare.start()
	g.replaceMembers(followers[0], followers[1], spare)
	g.waitUntilConverged()
}

// The disk is copied while a forced recovery has left one voter, and restored in a partition after the
// group has three voters again.
func TestCopyOfTheSoleVoterOfAForcedRecoveryDoesNotLead(t *testing.T) {
	for name, keptCount := range map[string]int{"with a learner": 2, "as the only member": 1} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 3, Limits{})
			survivor := g.nodes[0]
			for index, node := range g.nodes {
				node.kill()
				if index < keptCount {
					node.start()
				}
			}
			_, err := survivor.forceRecovery(false)
			require.NoError(t, err)
			g.waitUntil("it leads", time.Second, func() bool { return survivor.leadership.IsLeader })
			copied := survivor.clone()
			require.Len(t, survivor.replica.membership.Voters, 1)
			members := slices.Clone(g.nodes[:keptCount])
			for len(members) < 3 {
				members = append(members, g.addNode())
				members[len(members)-1].start()
			}
			g.replaceMembers(members...)
			g.waitUntilConverged()

			survivor.setIsolated(true)
			survivor.restartWith(copied)
			g.commit()
			require.False(t, g.world.RunUntil(survivor.replica.isLeader, 5*time.Second))
			require.Contains(t, survivor.replica.Status().Wait.Reason, "force")
			survivor.setIsolated(false)
			g.waitUntilConverged()
		})
	}
}

func TestUnreadableLogStopsReplica(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{CacheBytes: 1})
	leader, followers := g.getRoles()
	corruptLog(t, leader.fs)
	path := leader.fs.PathJoin(logDirectory, "0000000000000001.log")
	file, err := leader.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, 100), 100) // The data of the first entry.
	require.NoError(t, err)
	followers[0].restartWith(newDisk())
	g.waitUntil("the leader fails", time.Second, func() bool { return leader.failure != nil })
	require.ErrorContains(t, leader.failure, "fails its checksum")
	require.False(t, leader.leadership.IsLeader)
	write := leader.propose(1)
	isShutDown := false
	leader.replica.Shutdown(func() { isShutDown = true })
	g.waitUntil("the shutdown ends", time.Second, func() bool { return isShutDown })
	require.ErrorIs(t, write.err, ErrDropped)
}

func TestReplayingReplicaDoesNotDelayFailover(t *testing.T) {
	for seed := range uint64(8) {
		g := newGroup(t, seed, 3, Limits{})
		g.commit()
		_, followers := g.getRoles()
		replaying := followers[seed%2]
		replaying.process.SetStalled("apply", true)
		g.commitMany(2 * election.MaxApplyLag)
		g.world.RunFor(200 * time.Millisecond)
		require.Less(t, g.measureOutage(g.findLeader().kill), 250*time.Millisecond, "seed %d", seed)
	}
}

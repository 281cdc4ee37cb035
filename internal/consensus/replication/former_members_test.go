package replication

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Each replaced member stops at a random moment, and keeps its directory. Later they all return, and reach only one
// current member, whose disk is an old copy.
func TestUnerasedFormerMembersFormNoGroupWithARolledBackOne(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		g := newGroup(t, seed, 3, Limits{})
		members := slices.Clone(g.nodes)
		var formerMembers []*testNode
		oldDisks := map[*testNode][]disk{}
		runAndCopyDisks := func(duration time.Duration) {
			g.world.RunFor(duration)
			for _, node := range members {
				oldDisks[node] = append(oldDisks[node], node.clone())
			}
		}
		for range 1 + seed%3 {
			runAndCopyDisks(0)
			index := random.IntN(len(members))
			replaced := members[index]
			if random.IntN(3) == 0 { // It is demoted first.
				replaced.kill()
				runAndCopyDisks(6 * time.Second)
			}
			members[index] = g.addNode()
			members[index].start()
			leader, _ := g.getRoles()
			leader.replica.SetDesiredMembers(listMembers(members...))
			for range random.IntN(8) {
				runAndCopyDisks(50 * time.Millisecond)
			}
			replaced.kill()
			formerMembers = append(formerMembers, replaced)
			g.replaceMembers(slices.SortedFunc(slices.Values(members), func(a, b *testNode) int {
				return int(a.id) - int(b.id)
			})...)
			g.waitUntilConverged()
		}
		members = slices.DeleteFunc(members, func(node *testNode) bool {
			node.kill()
			return len(oldDisks[node]) == 0
		})
		restored := members[random.IntN(len(members))]
		restored.restartWith(oldDisks[restored][random.IntN(len(oldDisks[restored]))])
		for _, node := range formerMembers {
			node.start()
		}
		require.False(t, g.world.RunUntil(func() bool { return g.findLeader() != nil }, 3*time.Second), "seed %d", seed)
	}
}

// The two have the same disks and messages as after a restart at the time of the copies, so they wait in both cases.
func TestRolledBackFormerMemberFormsNoGroupWithARolledBackOne(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	replaced := g.nodes[0]
	kept := g.nodes[1]
	demoted := g.nodes[2]
	demoted.kill()
	g.world.RunFor(7 * time.Second)
	replacedDisk := replaced.clone()
	keptDisk := kept.clone()
	demoted.start()
	spare := g.addNode()
	spare.start()
	g.replaceMembers(kept, demoted, spare)
	g.waitUntilConverged()

	demoted.kill()
	spare.kill()
	kept.kill()
	replaced.restartWith(replacedDisk)
	kept.restartWith(keptDisk)
	g.world.RunFor(time.Second)
	replaced.replica.ConfirmMembership([]uint64{replaced.id, kept.id, demoted.id}, nil) // From before its replacement.
	kept.replica.ConfirmMembership([]uint64{kept.id, demoted.id, spare.id}, []uint64{replaced.id})
	require.False(t, g.world.RunUntil(func() bool { return g.findLeader() != nil }, 10*time.Second))

	replaced.kill()
	demoted.start()
	spare.start()
	g.getRoles()
}

func TestBothVotersRestartBesideADemotedMember(t *testing.T) {
	for name, endWait := range map[string]func(voters []*testNode, demoted *testNode){
		"it returns": func(_ []*testNode, demoted *testNode) { demoted.start() },
		"it is declared lost": func(voters []*testNode, _ *testNode) {
			for _, voter := range voters {
				voter.replica.DeclareLost(voter.replica.Status().Wait.Names, func(bool, error) {})
			}
		},
		"the catalog confirms both": func(voters []*testNode, _ *testNode) {
			for _, voter := range voters {
				voter.replica.ConfirmMembership([]uint64{voters[0].id, voters[1].id}, nil)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 3, Limits{})
			voters := g.nodes[:2]
			demoted := g.nodes[2]
			demoted.kill()
			g.world.RunFor(7 * time.Second)
			for _, voter := range voters {
				voter.kill()
				voter.start()
			}
			hasLeader := func() bool { return g.findLeader() != nil }
			require.False(t, g.world.RunUntil(hasLeader, 3*time.Second))
			require.Contains(t, voters[0].replica.Status().Wait.Command, DeclareLostCommand)
			endWait(voters, demoted)
			require.True(t, g.world.RunUntil(hasLeader, 3*time.Second))
		})
	}
}

// The three have the same disks and messages as after a power loss at the time of the copies, in which they must serve.
func TestCopiesOfAllVotersServeTheirOldState(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	members := slices.Clone(g.nodes)
	var oldDisks []disk
	for _, member := range members {
		oldDisks = append(oldDisks, member.clone())
	}
	spare := g.addNode()
	spare.start()
	g.replaceMembers(members[1], members[2], spare)
	g.waitUntilConverged()

	for _, node := range g.nodes {
		node.kill()
	}
	for index, member := range members {
		member.restartWith(oldDisks[index])
	}
	require.True(t, g.world.RunUntil(func() bool { return g.findLeader() != nil }, 3*time.Second))
	require.Nil(t, membership.FindMember(g.findLeader().replica.newestMembership.Members, spare.id))
	g.checker.violations = nil // That leader's entries conflict with the committed ones.
}

// Two members return as copies from a random step of a swap, and at most one other with the disk that it had then. They
// elect a leader only with every voter of a configuration: never in the joint one, but before it without the learner.
func TestThreeMembersOfASwapNeedEveryVoterOfTheirConfiguration(t *testing.T) {
	t.Parallel()
	leaderCount := 0
	jointCount := 0
	for seed := range uint64(48) {
		random := rand.New(rand.NewPCG(seed, 0))
		g := newGroup(t, seed, 3, Limits{})
		leader, followers := g.getRoles()
		spare := g.addNode()
		spare.start()
		leader.replica.SetDesiredMembers(listMembers(leader, followers[0], spare))
		g.waitUntil("the learner", settleTimeout, func() bool { return len(leader.replica.membership.Members) == 4 })
		if seed%4 > 0 {
			g.waitUntil("the swap", settleTimeout, func() bool { return membership.IsJoint(leader.replica.membership) })
		}
		g.world.RunFor(time.Duration(random.IntN(1500)) * time.Microsecond)
		oldDisks := map[*testNode]disk{}
		for _, node := range g.nodes {
			oldDisks[node] = node.clone()
		}
		isReplaced := func(node *testNode) bool { return node == followers[1] }
		g.replaceMembers(slices.DeleteFunc(slices.Clone(g.nodes), isReplaced)...)
		g.commit()

		absent := g.nodes[seed/4%4]
		for _, node := range g.nodes {
			node.kill()
		}
		for _, node := range g.nodes {
			if node != absent {
				node.restartWith(oldDisks[node])
			}
		}
		// newest is from before the election, because the leader then commits the configurations in its log.
		var newest *pb.Membership
		hasLeader := g.world.RunUntil(func() bool {
			for _, node := range g.nodes {
				if node == absent {
					continue
				}
				if node.replica.isLeader() {
					return true
				}
				if known := node.replica.newestMembership; known.Index >= newest.GetIndex() {
					newest = known
				}
			}
			return false
		}, 3*time.Second)
		if hasLeader {
			leaderCount++
			require.NotContains(t, membership.ListFullMembers(newest), absent.id, "seed %d", seed)
		}
		if membership.IsJoint(newest) {
			jointCount++
		}
	}
	require.Positive(t, leaderCount)
	require.Positive(t, jointCount)
	t.Logf("%d histories have a leader, and %d a joint configuration", leaderCount, jointCount)
}

// This group has no witness, like the catalog's. The two have the same state and messages as after an ordinary restart
// of one voter beside a demoted member, which they must survive.
func TestDeclaredVoterThatStillRunsElectsALeaderWithACopyOfTheOther(t *testing.T) {
	g, kept, declared, demoted := startDemotedGroup(t, 1)
	keptDisk := kept.clone()
	declared.setIsolated(true)
	demoted.start()
	g.requireNoLeader()
	g.declareLostUntilSettled(declared, kept, demoted)
	spare := g.addNode()
	spare.start()
	declared.setIsolated(true)
	g.replaceMembers(slices.DeleteFunc(slices.Clone(g.nodes), func(node *testNode) bool { return node == declared })...)
	g.commit()

	for _, node := range []*testNode{kept, demoted, spare} {
		node.kill()
	}
	kept.restartWith(keptDisk)
	declared.setIsolated(false)
	require.True(t, g.world.RunUntil(func() bool { return g.findLeader() != nil }, 10*time.Second))
	require.Nil(t, membership.FindMember(g.findLeader().replica.newestMembership.Members, spare.id))
	g.checker.violations = nil // That leader's entries conflict with the committed ones.
}

// The catalog lists a later ID in place of one voter, which does not reach it.
func TestRestartedReplicasWaitIfTheCatalogHasRetiredAVoter(t *testing.T) {
	for name, endWait := range map[string]func(g *testGroup){
		"the catalog lists it as departing": func(g *testGroup) {
			for _, node := range g.nodes[1:] {
				node.replica.ConfirmMembership([]uint64{2, 3, 4}, []uint64{1})
			}
		},
		"a recovery is forced": func(g *testGroup) {
			_, err := g.nodes[1].forceRecovery(false)
			require.NoError(g.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 3, Limits{})
			g.waitUntilConverged()
			for _, node := range g.nodes {
				node.kill()
			}
			for _, node := range g.nodes[1:] {
				node.start()
				node.replica.ConfirmMembership([]uint64{2, 3, 4}, nil)
			}
			g.nodes[0].start()
			g.requireNoLeader()
			require.Contains(t, g.nodes[1].replica.Status().Wait.Reason, "precede the replacement of "+g.nodes[0].getName())
			endWait(g)
			g.commit()
		})
	}
}

package replication

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
)

// Each replaced member stops at a random moment, and keeps its directory. Later they all return, and reach only one
// current member, whose disk is an old copy.
func TestUnerasedFormerMembersFormNoGroupWithARolledBackOne(t *testing.T) {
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
	replaced.replica.ConfirmMembership([]uint64{replaced.id, kept.id, demoted.id}) // From before its replacement.
	kept.replica.ConfirmMembership([]uint64{kept.id, demoted.id, spare.id})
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
				voter.replica.ConfirmMembership([]uint64{voters[0].id, voters[1].id})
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

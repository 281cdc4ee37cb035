package replication

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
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

// The two have the same disks and messages as after a restart at the time of the copies, in which they must serve.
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
	var violation error
	if g.world.RunUntil(func() bool { return g.findLeader() != nil }, 3*time.Second) {
		violation = errors.New("two old disks elected a leader")
	}
	g.checker.violations = nil // That leader's entries conflict with the committed ones.
	knownbug.ExpectFailure(t, "rolled-back-former-member", "elected a leader", violation)
}

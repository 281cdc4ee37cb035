package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// freezeMembers repeats the call until a leader returns the members.
func (g *testGroup) freezeMembers() (frozen []*pb.Member) {
	for attempt := 0; frozen == nil; attempt++ {
		require.Less(g.t, attempt, 1000, "the members did not freeze")
		leader, _ := g.getRoles()
		leader.replica.FreezeMembers(func(members []*pb.Member) { frozen = members })
		g.world.RunFor(10 * time.Millisecond)
	}
	return frozen
}

// A recovery takes the frozen members for the group's, so a later change would leave the catalog with wrong ones.
func TestFrozenMembersStayTheSameAtEveryStepOfAReplacement(t *testing.T) {
	t.Parallel()
	outcomes := map[string]bool{}
	for delay := time.Duration(0); delay < 3*time.Second; delay += delay/2 + time.Millisecond {
		g := newGroup(t, uint64(delay), 3, Limits{})
		leader, followers := g.getRoles()
		spare := g.addNode()
		spare.start()
		leader.replica.SetDesiredMembers(listMembers(leader, followers[1], spare))
		g.world.RunFor(delay)
		frozen := membership.ListIDs(g.freezeMembers())
		outcomes[fmt.Sprint(len(frozen), frozen[len(frozen)-1])] = true

		for range 2 {
			g.world.RunFor(2 * time.Second)
			require.Equal(t, frozen, membership.ListIDs(g.freezeMembers()), "after a delay of %s", delay)
			leader, _ = g.getRoles()
			leader.restart()
		}
	}
	require.Len(t, outcomes, 3, "the freeze must occur before, during and after the replacement")
}

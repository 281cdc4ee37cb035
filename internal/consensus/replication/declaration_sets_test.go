package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Two of five are cut off, one after the other, and survivors restart before, between and after. Each survivor is
// told of any subset of the two. The operator then declares only what the replicas advise.
func TestSurvivorsWithDifferentDeclarationsLoseNoWriteAndNameTheRemedy(t *testing.T) {
	t.Parallel()
	searchSeeds(t, func(t *testing.T, seed uint64) {
		g := newGroup(t, seed, 5, Limits{})
		random := g.world.Rand()
		_, followers := g.getRoles()
		commitWithout(g, followers[:random.IntN(3)]...)
		nodes := slices.Clone(g.nodes)
		random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
		lost := nodes[:2]
		survivors := nodes[2:]
		g.dropAppendsTo(g.nodes...) // No restarted replica recovers.
		for lostCount := range len(lost) + 1 {
			g.partition(lost[:lostCount]...)
			for _, survivor := range survivors {
				if random.IntN(3) == 0 {
					survivor.restart()
				}
			}
			g.world.RunFor(3 * time.Second)
		}
		g.world.Intercept = nil
		for _, survivor := range survivors {
			for _, node := range lost {
				if random.IntN(2) == 0 {
					g.declareLostOnce(node, survivor)
				}
			}
		}
		g.tryWrite()
		if random.IntN(4) == 0 {
			g.requireNoLoss() // Both return.
			return
		}
		for range lost {
			for _, node := range lost {
				if slices.ContainsFunc(survivors, func(survivor *testNode) bool {
					return slices.Contains(survivor.replica.Status().Wait.Names, node.getName())
				}) {
					g.declareLostOnce(node, survivors...)
				}
			}
			g.tryWrite()
		}
		require.NotNil(t, g.findLeader(), survivors[0].replica.Status().Wait.Reason)
		g.requireNoLoss()
	})
}

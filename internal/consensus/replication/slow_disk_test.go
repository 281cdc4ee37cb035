package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// measureSlowWrites proposes a write every 10 ms for 10 s, and returns how many were refused or took
// over 30 ms. Before each, it sets every node's sync latency to the result of getSyncLatency.
func (g *testGroup) measureSlowWrites(
	getSyncLatency func(node *testNode, elapsed time.Duration) time.Duration,
) (slowCount int) {
	const interval, latencyLimit, duration = 10 * time.Millisecond, 30 * time.Millisecond, 10 * time.Second
	for elapsed := time.Duration(0); elapsed < duration; elapsed += interval {
		for _, node := range g.nodes {
			node.syncLatency = max(getSyncLatency(node, elapsed), 500*time.Microsecond)
		}
		write := &testWrite{}
		if leader := g.findLeader(); leader != nil {
			write = leader.propose(1)
		}
		g.world.After(latencyLimit, func() {
			if !write.isApplied() {
				slowCount++
			}
		})
		g.world.RunFor(interval)
	}
	g.world.RunFor(latencyLimit)
	return slowCount
}

// The log of this test has the figures of journal/design/failover.md.
func TestOnlyAPersistentlySlowDiskCausesATransfer(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	const slowSync = 150 * time.Millisecond
	selectLeader := func(isFirstLeader bool, _ uint64, _ time.Duration) bool { return isFirstLeader }
	for name, test := range map[string]struct {
		isSlow                func(isFirstLeader bool, nodeID uint64, elapsed time.Duration) bool
		syncLatency           time.Duration
		expectedTransferCount uint64
	}{
		"leader at 30 ms":  {selectLeader, 30 * time.Millisecond, 1},
		"leader at 5 ms":   {selectLeader, 5 * time.Millisecond, 0},
		"all at 30 ms":     {func(bool, uint64, time.Duration) bool { return true }, 30 * time.Millisecond, 0},
		"leader at 60 ms":  {selectLeader, 60 * time.Millisecond, 1},
		"leader at 150 ms": {selectLeader, slowSync, 1},
		"all at 150 ms":    {func(bool, uint64, time.Duration) bool { return true }, slowSync, 0},
		"each in turn at 150 ms for 600 ms": {func(_ bool, nodeID uint64, elapsed time.Duration) bool {
			return uint64(elapsed/(600*time.Millisecond))%4 == nodeID
		}, slowSync, 0},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(3) {
				g := newGroup(t, seed, 3, Limits{})
				leader, _ := g.getRoles()
				term := leader.leadership.Term
				slowCount := g.measureSlowWrites(func(node *testNode, elapsed time.Duration) time.Duration {
					if test.isSlow(node == leader, node.id, elapsed) {
						return test.syncLatency
					}
					return 0
				})
				lastLeader, _ := g.getRoles()
				t.Logf("seed %d: %d of 1000 writes were slow, %d transfers", seed, slowCount,
					lastLeader.leadership.Term-term)
				require.Equal(t, test.expectedTransferCount, lastLeader.leadership.Term-term, "seed %d", seed)
			}
		})
	}
}

func TestEqualDisksWithJitterCauseNoTransfer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		g := newGroup(t, seed, 3, Limits{})
		leader, _ := g.getRoles()
		term := leader.leadership.Term
		g.measureSlowWrites(func(*testNode, time.Duration) time.Duration {
			return time.Duration(5+g.world.Rand().IntN(30)) * time.Millisecond
		})
		require.Equal(t, term, g.findLeader().leadership.Term, "seed %d", seed)
	}
}

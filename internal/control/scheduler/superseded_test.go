package scheduler_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestSaleDuringAMoveIsSpreadOverGroupsWithoutAnOlderCopy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.holdHandoff = true
	c.areHandoffsAcquired = true
	c.splitManually(&pb.RouteCut{Group: 2})
	c.run(3 * time.Second)
	c.traffic = []traffic{newUniform(2, 0, 100_000)}
	c.runUntilChange(300 * time.Millisecond)
	c.run(3 * time.Second)
	loads := c.measureLoads()
	require.Zero(t, loads[0])
	require.Less(t, slices.Max(loads), 0.8)
}

// startRelief returns a cluster whose first relief is being imported, and the first key of a piece that has moved.
func startRelief(t *testing.T) (c *cluster, firstKey int) {
	c = newCluster(t, 12)
	c.holdHandoff = true
	c.areHandoffsAcquired = true
	c.traffic = []traffic{newUniform(1.5, 0, 100_000)}
	c.runUntilChange(time.Second)
	pieces := c.changes[0].Pieces
	moved := pieces[slices.IndexFunc(pieces, func(piece scheduler.Piece) bool { return piece.Group != 1 })]
	for !moved.Contains(formatKey(firstKey)) {
		firstKey++
	}
	return c, firstKey
}

func TestPieceOfAReliefIsNotCutWhileItsTargetDrains(t *testing.T) {
	t.Parallel()
	c, firstKey := startRelief(t)
	planned := c.traffic
	c.run(100 * time.Millisecond)
	c.traffic = []traffic{newUniform(6, firstKey, 1000)} // The backlog takes most of a second to serve.
	c.run(100 * time.Millisecond)
	c.traffic = planned
	c.run(2 * time.Second)
	require.Len(t, c.changes, 1)
}

func TestPieceWithItsPlannedLoadLeavesASlowTargetOnlyAfterASecond(t *testing.T) {
	t.Parallel()
	c, firstKey := startRelief(t)
	route, _ := c.catalog.Routes().Find(formatKey(firstKey))
	c.groups[route.Group-1].limit = 0.1 * capacity
	require.InDelta(t, 1.1, c.runUntilChange(2*time.Second).Seconds(), 0.2)
}

func TestPieceThatExceedsItsPlanIsCutAgainAtOnce(t *testing.T) {
	t.Parallel()
	t.Run("risen load", func(t *testing.T) {
		c, _ := startRelief(t)
		c.traffic = []traffic{newUniform(8, 0, 100_000)}
		require.LessOrEqual(t, c.runUntilChange(2*time.Second), 300*time.Millisecond)
	})
	t.Run("shifted load", func(t *testing.T) {
		c, firstKey := startRelief(t)
		c.traffic = []traffic{newUniform(1.5, firstKey, 1000)}
		require.LessOrEqual(t, c.runUntilChange(2*time.Second), 500*time.Millisecond)
	})
}

func TestFloodIsSpreadOverGroupsWithTheirLimitOfSlowMoves(t *testing.T) {
	t.Parallel()
	const groupCount = 64
	c := newCluster(t, groupCount)
	c.holdHandoff = true
	c.areHandoffsAcquired = true
	var cuts []*pb.RouteCut
	for index := range groupCount {
		for offset := range c.settings.MaxHandoffs {
			key := formatKey(index*keysPerGroup + keysPerGroup/2 + offset)
			cuts = append(cuts, &pb.RouteCut{Key: key, Group: uint32((index+1)%groupCount + 1)})
		}
	}
	c.splitManually(cuts...)
	c.run(3 * time.Second)
	c.traffic = []traffic{newUniform(3, 0, 100_000)}
	c.runUntilChange(300 * time.Millisecond)
	require.Less(t, slices.Max(c.measureLoads()), 0.8)
}

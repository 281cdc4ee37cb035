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

func TestPieceOfAReliefIsNotCutWhileItsTargetDrains(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 12)
	c.holdHandoff = true
	c.areHandoffsAcquired = true
	c.traffic = []traffic{newUniform(1.5, 0, 100_000)}
	c.runUntilChange(time.Second)
	pieces := c.changes[0].Pieces
	moved := pieces[slices.IndexFunc(pieces, func(piece scheduler.Piece) bool { return piece.Group != 1 })]
	first := 0
	for !moved.Contains(formatKey(first)) {
		first++
	}
	c.traffic = []traffic{newUniform(1.5, first, 1000)}
	require.InDelta(t, 1.1, c.runUntilChange(2*time.Second).Seconds(), 0.2)
}

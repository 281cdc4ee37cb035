package scheduler_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// findOverloadAfterStalls runs a load of 1.5 that begins on group 1 of four. All groups stall after each of its first
// stallCount reliefs, until that is undone. It returns an error if a group is overloaded 20 s after the last stall.
func findOverloadAfterStalls(t *testing.T, stallCount int) error {
	c := newCluster(t, 4)
	c.traffic = []traffic{newUniform(1.5, 0, 100_000)}
	setLimits := func(limit float64) {
		for _, group := range c.groups {
			group.limit = limit
			group.backlog = 0
		}
	}
	for range stallCount {
		c.runUntilChange(5 * time.Second)
		changeCount := len(c.changes)
		setLimits(0.01 * capacity)
		for end := c.now + 5*time.Second; !slices.ContainsFunc(c.changes[changeCount:], isUndo); {
			require.Less(t, c.now, end, "the stall has undone no relief")
			c.run(100 * time.Millisecond)
		}
		setLimits(capacity)
	}
	c.run(20 * time.Second)
	if load := slices.Max(c.measureLoads()); load > 1 {
		return fmt.Errorf("a group still has a load of %.1f; skips: %v", load, c.listSkipReasons())
	}
	return nil
}

func TestSaleIsRelievedAfterStallsHaveUndoneTwoReliefs(t *testing.T) {
	t.Parallel()
	require.NoError(t, findOverloadAfterStalls(t, 1))
	violation := findOverloadAfterStalls(t, 2)
	knownbug.ExpectFailure(t, "second-stall-bars-relief", string(scheduler.SkipUndone), violation)
}

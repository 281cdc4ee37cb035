//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// One follower of the source is paused. The connections of the exports to the other two replicas are reset briefly.
func TestMovingKeyIsReadableAfterResetsBesideAPausedSourceReplica(t *testing.T) {
	t.Parallel()
	checkRead := func(t *testing.T, isFollowerPaused, resetsExports bool) error {
		c, reader := startWithValue(t, "free")
		c.loadBulkData(randomKeyCount, 64<<10)
		c.operator.finishChange(newSplit(newCut(formatKey(12), targetGroup))) // The target connects to each replica.
		follower := c.getFollowers(sourceGroup)[0]
		c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
			isExport := matchCall(api.ExportSpan.Name)(c, frame)
			if isExport && isFollowerPaused && !follower.isPaused {
				follower.setPaused(true)
			}
			return simworld.Fate{Reset: isExport && resetsExports && frame.To != follower.name}
		}
		c.operator.commitChange(newSplit(newCut(movedKey, targetGroup)))
		for range 10 {
			reader.start(newGet(movedKey))
			c.runFor(50 * time.Millisecond)
		}
		c.world.Intercept = nil
		read := reader.submit(newGet(movedKey), 5*time.Second, nil)
		c.waitUntil("the read", func() bool { return read.isDone })
		c.runFor(5 * time.Second)
		reader.requireValue(movedKey, "free")
		return read.err
	}
	t.Run("pause", func(t *testing.T) { require.NoError(t, checkRead(t, true, false)) })
	t.Run("resets", func(t *testing.T) { require.NoError(t, checkRead(t, false, true)) })
	t.Run("both", func(t *testing.T) { require.NoError(t, checkRead(t, true, true)) })
}

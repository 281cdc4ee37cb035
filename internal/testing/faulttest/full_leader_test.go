//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func TestNoWriteFailsWhileALeaderThatIsShortOfSpaceHandsOver(t *testing.T) {
	c, client := startWithValue(t, "0")
	leader := c.waitForLeader(sourceGroup)
	client.startWorkers(2, 5*time.Millisecond, clientTimeout, func() wire.Operation { return newIncrement(movedKey) })
	leader.isShortOfSpace = true
	require.True(t, c.runUntil(func() bool { return !leader.server.IsLeader() }, 3*time.Second))
	c.runFor(100 * time.Millisecond)
	require.Empty(t, client.failures)
}

//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// Three quarters of the writers of two hot keys have deadlines of 8 to 40 ms, which pass while their prepares wait.
func TestSnapshotsSucceedBesideWritersWithShortDeadlines(t *testing.T) {
	t.Parallel()
	const writerCount, snapshotCount = 32, 4
	c, clients := startContendedCluster(t, 6)
	c.operator.createFeed(wire.MaxFeedRetention)
	c.runFor(time.Second)
	c.world.Intercept = func(simworld.Frame) simworld.Fate { return simworld.Fate{Delay: time.Millisecond} }
	hotKeys := []string{formatKey(0) + "/hot", formatKey(randomKeyCount-1) + "/hot"}
	failureCount := 0
	var repeatTransactions func(timeout time.Duration)
	repeatTransactions = func(timeout time.Duration) {
		seatKey := fmt.Sprint(formatKey(c.random.IntN(randomKeyCount)), "/seat/", c.random.IntN(500))
		transaction := coordinator.Transaction{Operations: []wire.Operation{
			newIncrement(drawElement(c, hotKeys)), newIncrement(drawElement(c, hotKeys)), newPut(seatKey, "sold"),
		}}
		drawElement(c, clients).submitUnrecorded(transaction, timeout, func(outcome *transactionOutcome) {
			if outcome.err != nil {
				failureCount++
			}
			c.world.After(time.Millisecond, func() { repeatTransactions(timeout) })
		})
	}
	for index := range writerCount {
		timeout := 2 * time.Second
		if index%4 != 0 {
			timeout = 8*time.Millisecond + c.drawDuration(32*time.Millisecond)
		}
		repeatTransactions(timeout)
	}
	c.runFor(500 * time.Millisecond)

	reader := c.newFeedClient(transport.RoleRead, "")
	reader.config.Timeout = 1500 * time.Millisecond
	for range snapshotCount {
		startTime := c.world.Now()
		reader.takeSnapshot(feedSpan)
		require.Less(t, c.world.Now()-startTime, reader.config.Timeout)
	}
	require.Greater(t, failureCount, 100, "deadlines must pass")
}

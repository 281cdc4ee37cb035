//go:build !race

package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// Each group has 30 routes of 160 MiB with 333 puts a second. From the eighth second on, two groups serve only 8,000.
func TestLargeBackgroundRoutesLeaveASlowGroupOnlyIfItStaysSlow(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	play := func(duration, slowUntil time.Duration) *result.Document {
		config := newConfig(t, fmt.Sprintf(`{duration: %s,
  datasets: [{name: users, key: "user/{i:09}", count: 240000, preload: true, presplit: true}],
  streams: [{name: background, dataset: users, operations: {put: 1}, rate: 0.8}]}`, duration), 8)
		config.RouteCount = 240
		config.GroupSpeeds = []float64{0.08, 0.08}
		config.SpeedsFrom = 8 * time.Second
		config.SpeedsUntil = slowUntil
		return run(t, config)
	}
	require.Empty(t, describeChanges(play(30*time.Second, 20*time.Second)))
	loads := play(42*time.Second, 0).GroupLoad
	require.Less(t, loads[len(loads)-1].Utilization[1], 0.08)
}

// The estimates are too high, so every other group seems to have capacity for the stock.
func TestStockThatOverloadsAnyGroupMovesOnce(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for name, sale := range map[string]string{
		"increments": "dataset: stock, operations: {increment: 1}, rate: [[2s, 0], [2s, 1.7]]",
		"checkouts": "dataset: seats, operations: {checkout: 1}, block_size: 1, stock_dataset: stock, " +
			"rate: [[2s, 0], [2s, 0.65]]",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newConfig(t, fmt.Sprintf(`{duration: 14s,
  datasets: [{name: users, key: "user/{i:09}", count: 20000, preload: true, presplit: true},
    {name: seats, key: "event/seat/{i:06}", count: 50000, value_size: 8},
    {name: stock, key: "event/stock", count: 1, counter: 1}],
  streams: [{name: background, dataset: users, operations: {put: 1}, rate: 1.6}, {name: sale, %s}]}`, sale), 8)
			config.EstimateFactor = 4
			document := run(t, config)
			moveCount := 0
			for _, change := range listChanges(document) {
				if change.Load > capacity && len(change.TargetGroups) > 0 {
					moveCount++
				}
			}
			require.LessOrEqual(t, moveCount, 1, describeChanges(document))
		})
	}
}

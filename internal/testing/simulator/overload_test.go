package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
	"github.com/hollowbrook/hollowbrook/internal/testing/simulator"
)

func countFailures(document *result.Document) (count int64) {
	for _, stream := range document.Streams {
		count += stream.Failed
	}
	return count
}

// newEvenLoad returns groups with 120 small routes each, whose even load rises to utilization.
func newEvenLoad(t *testing.T, groupCount int, utilization float64) simulator.Config {
	played, err := scenario.Parse("even.yaml", fmt.Appendf(nil, `{duration: 25s, timeout: 1s,
  datasets: [{name: users, key: "user/{i:09}", count: %d, preload: true, presplit: true}],
  streams: [{name: background, dataset: users, operations: {put: 1}, rate: [[0s, 0], [3s, %g]]}]}`,
		10_000*groupCount, utilization*float64(groupCount)), scenario.Scale{Rate: capacity})
	require.NoError(t, err)
	return simulator.Config{
		Scenario: played, GroupCount: groupCount, RouteCount: 120 * groupCount, HasNoColdBytes: true,
		GroupCapacity: capacity, Settings: scheduler.DefaultSettings(),
	}
}

// Some groups are too slow for a load that all groups have, and each handoff takes time from its source.
func TestMovesAddAtMostOneBatchToAnEvenOverload(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		speeds      []float64
		handoffCost time.Duration
		// maxFailureRatio is relative to a paused scheduler.
		maxFailureRatio float64
	}{
		{[]float64{0.2, 0.3}, 10 * time.Millisecond, 0.5},
		{[]float64{0.2, 0.3}, 100 * time.Millisecond, 1},
		{[]float64{0.3, 0.34}, 400 * time.Millisecond, 1.2}, // No move gains its cost, and one batch shows that.,
	} {
		t.Run(test.handoffCost.String(), func(t *testing.T) {
			t.Parallel()
			config := newEvenLoad(t, 6, 0.4)
			config.GroupSpeeds = test.speeds
			config.HandoffCost = test.handoffCost
			document := run(t, config)
			config.NoAutoSplit = true
			pausedCount := countFailures(run(t, config))
			require.LessOrEqual(t, float64(countFailures(document)), test.maxFailureRatio*float64(pausedCount))
		})
	}
}

// Each hot route is under 5% of its group's load. With the margin for the backlog, it fits on no target whole.
func TestFloodOnManyRoutesOfOneGroupIsRelieved(t *testing.T) {
	t.Parallel()
	const groupCount = 100
	played, err := scenario.Parse("flood.yaml", fmt.Appendf(nil, `{duration: 5s, timeout: 1s,
  datasets: [{name: seats, key: "event/{n:04}/seat/{i:04}", instances: %d, count: 1000, presplit: true}],
  streams: [{name: sale, dataset: seats, instances: [0, 29], operations: {put: 1}, rate: [[2s, 0], [2s, 0.4]]}]}`,
		30*groupCount), scenario.Scale{Rate: capacity})
	require.NoError(t, err)
	document := run(t, simulator.Config{
		Scenario: played, GroupCount: groupCount, RouteCount: 30 * groupCount, HasNoColdBytes: true,
		GroupCapacity: capacity, Settings: scheduler.DefaultSettings(),
	})
	require.Zero(t, countFailures(document), "%v", document.Describe())
}

// Each hot route has 15% of the capacity, too little to be cut, so they move in batches.
func TestFloodOnSixtySmallRoutesFailsNoOperation(t *testing.T) {
	t.Parallel()
	const groupCount = 100
	played, err := scenario.Parse("flood.yaml", fmt.Appendf(nil, `{duration: 6s, timeout: 1s,
  datasets: [{name: seats, key: "event/{n:04}/seat/{i:04}", instances: %d, count: 1000, presplit: true}],
  streams: [{name: sale, dataset: seats, instances: [0, 59], operations: {put: 1}, rate: [[2s, 0], [2s, 0.15]]}]}`,
		60*groupCount), scenario.Scale{Rate: capacity})
	require.NoError(t, err)
	document := run(t, simulator.Config{
		Scenario: played, GroupCount: groupCount, RouteCount: 60 * groupCount, HasNoColdBytes: true,
		GroupCapacity: capacity, Settings: scheduler.DefaultSettings(),
	})
	var violation error
	if count := countFailures(document); count > 0 {
		violation = fmt.Errorf("%d operations failed before the relief", count)
	}
	knownbug.ExpectFailure(t, "many-small-hot-routes-relieved-late", "failed before the relief", violation)
}

//go:build !race

package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
	"github.com/hollowbrook/hollowbrook/internal/testing/simulator"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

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
	suite.RequireFull(t)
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

// Each hot route has 15% of the capacity, too little to be cut. Batches that start at four would take too long.
func TestFloodOnSixtySmallRoutesFailsNoOperation(t *testing.T) {
	t.Parallel()
	require.Zero(t, countFailures(runFlood(t, 100, 60, 0.15, true)))
}

// The copies outlast the run, and exceed the source's ordinary limit of handoffs.
func TestFloodOnSixtyFullRoutesFailsNoOperation(t *testing.T) {
	t.Parallel()
	require.Zero(t, countFailures(runFlood(t, 100, 60, 0.15, false)))
}

func TestFloodOnHundredsOfFullRoutesIsRelievedWithinASecond(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for _, test := range []struct {
		groupCount       int
		routeCount       int
		routeUtilization float64
	}{{100, 200, 0.04}, {40, 300, 0.04}, {8, 300, 0.01}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			document := runFlood(t, test.groupCount, test.routeCount, test.routeUtilization, false)
			require.Zero(t, countFailures(document), "skips: %v", document.ControlPlane.Skips)
			require.Less(t, findLastUncleanTick(document), 30)
			require.Equal(t, document.ControlPlane.RoutesStart, document.ControlPlane.RoutesPeak)
			require.Less(t, document.ControlPlane.CatalogChanges, uint64(20))
		})
	}
}

// runFlood raises each of the routeCount routes of one group to routeUtilization of its capacity, at 2 s.
func runFlood(
	t *testing.T, groupCount, routeCount int, routeUtilization float64, hasNoColdBytes bool,
) *result.Document {
	played, err := scenario.Parse("flood.yaml", fmt.Appendf(nil, `{duration: 6s, timeout: 1s,
  datasets: [{name: seats, key: "event/{n:04}/seat/{i:04}", instances: %d, count: 1000, presplit: true}],
  streams: [{name: sale, dataset: seats, instances: [0, %d], operations: {put: 1}, rate: [[2s, 0], [2s, %g]]}]}`,
		routeCount*groupCount, routeCount-1, routeUtilization), scenario.Scale{Rate: capacity})
	require.NoError(t, err)
	return run(t, simulator.Config{
		Scenario: played, GroupCount: groupCount, RouteCount: routeCount * groupCount, HasNoColdBytes: hasNoColdBytes,
		GroupCapacity: capacity, Settings: scheduler.DefaultSettings(),
	})
}

// For its first 100 ms this step equals a burst, so a burst on two groups must cause two changes.
func TestStepOnTwoGroupsRelievesBothWithin100Ms(t *testing.T) {
	t.Parallel()
	played, err := scenario.Parse("step.yaml", []byte(`{duration: 5s, timeout: 1s,
  datasets: [{name: seats, key: "event/{n:04}/seat/{i:05}", instances: 3, count: 50000, presplit: true}],
  streams: [{name: sale, dataset: seats, instances: [0, 1], operations: {put: 1}, rate: [[3s, 0], [3s, 1.3]]}]}`),
		scenario.Scale{Rate: capacity})
	require.NoError(t, err)
	changes := listChanges(run(t, simulator.Config{
		Scenario: played, GroupCount: 3, GroupCapacity: capacity, Settings: scheduler.DefaultSettings(),
	}))
	require.GreaterOrEqual(t, len(changes), 2)
	require.NotEqual(t, changes[0].Group, changes[1].Group)
	require.LessOrEqual(t, changes[1].AtS, 3.1)
}

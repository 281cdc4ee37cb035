package simulator_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
	"github.com/hollowbrook/hollowbrook/internal/testing/simulator"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const capacity = 100_000

func loadCase(t testing.TB, name string) simulator.Config {
	played, err := scenario.Load("../../../scenarios/scheduler/"+name+".yaml", scenario.Scale{Rate: capacity})
	require.NoError(t, err)
	config := simulator.Config{
		Scenario: played, GroupCount: 6, GroupCapacity: capacity, Settings: scheduler.DefaultSettings(),
	}
	switch name {
	case "storm", "storm-no-capacity", "fleet":
		config.GroupCount = 200
		config.RouteCount = 50_000
	case "warm-routes":
		config.RouteCount = 240
	}
	return config
}

func run(t testing.TB, config simulator.Config) *result.Document {
	document, err := simulator.Run(t.Context(), config)
	require.NoError(t, err)
	for _, stream := range document.Streams {
		require.Equal(t, stream.Scheduled, stream.Succeeded+stream.Failed, stream.Name)
	}
	return document
}

func runCase(t *testing.T, name string) *result.Document {
	t.Parallel()
	return run(t, loadCase(t, name))
}

func listChanges(document *result.Document) []result.Decision {
	return slices.DeleteFunc(slices.Clone(document.Decisions), func(decision result.Decision) bool {
		return decision.IsSkip()
	})
}

// findLastUncleanSecond returns -1 if every second of the named streams, or of all, is clean.
func findLastUncleanSecond(document *result.Document, names ...string) int {
	last := -1
	for _, stream := range document.Streams {
		for _, second := range stream.Seconds {
			if !second.IsClean() && (len(names) == 0 || slices.Contains(names, stream.Name)) {
				last = max(last, second.Second)
			}
		}
	}
	return last
}

// findLastUncleanTick is findLastUncleanSecond for intervals of 100 ms.
func findLastUncleanTick(document *result.Document) int {
	last := -1
	for _, stream := range document.Streams {
		for tick, p99Ms := range stream.Ticks.P99Ms {
			if p99Ms > result.MaxCleanP99Ms || stream.Ticks.Failed[tick] > 0 {
				last = max(last, tick)
			}
		}
	}
	return last
}

func TestRampIsCleanAndMovesOnlyHotBytes(t *testing.T) {
	document := runCase(t, "ramp")
	require.Equal(t, -1, findLastUncleanSecond(document))
	require.Zero(t, document.ControlPlane.Skips[string(scheduler.SkipCooldown)], "the split by size delays the relief")
	require.Less(t, float64(document.ControlPlane.BytesMoved), 1.5*200_000*150)
}

func TestRampFailsWithoutTheScheduler(t *testing.T) {
	config := loadCase(t, "ramp")
	config.NoAutoSplit = true
	document := run(t, config)
	require.Greater(t, document.Streams[0].Failed, document.Streams[0].Scheduled/2)
	require.Positive(t, document.ControlPlane.Skips[string(scheduler.SkipPaused)])
}

func TestRampToNinetyPercentOfTheClusterIsClean(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	config := loadCase(t, "ramp")
	config.Scenario.Streams[0].Rate[1].Value = 0.9 * 6 * capacity
	require.Equal(t, -1, findLastUncleanSecond(run(t, config)))
}

func TestStepIsRelievedWithin100MsByOneChange(t *testing.T) {
	document := runCase(t, "step")
	require.LessOrEqual(t, findLastUncleanTick(document), 30)
	require.Len(t, listChanges(document), 1)
}

func TestLeaderChurnDelaysReliefByAnElectionAndHalfASecond(t *testing.T) {
	document := runCase(t, "leader-churn")
	changes := listChanges(document)
	require.Less(t, changes[0].AtS, 3.9+0.5) // The last change of leader before the relief is a transfer at 3.9 s.
	require.Positive(t, document.ControlPlane.Skips[string(scheduler.SkipTermChange)])
	for _, decision := range document.Decisions {
		require.NotEmpty(t, decision.Evidence)
		for _, window := range decision.Evidence {
			require.Equal(t, decision.Term, window.SchedulerTerm)
		}
	}
}

func TestHotKeyIsCutOnceAndItsNeighborsStayClean(t *testing.T) {
	document := runCase(t, "hot-key")
	require.Equal(t, -1, findLastUncleanSecond(document, "neighbors", "browse"))
	require.Equal(t, document.ControlPlane.RoutesStart+2, document.ControlPlane.RoutesPeak)
	for _, change := range listChanges(document)[1:] {
		require.Equal(t, "move", change.Action)
	}
	index := slices.IndexFunc(document.Decisions, func(d result.Decision) bool {
		return d.Reason == string(scheduler.SkipSingleHotKey)
	})
	require.Equal(t, "event/0001/stock/0500", document.Decisions[index].HotKey.Text)
}

func TestStormIsRelievedWorstFirstWithinTheBudgets(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	config := loadCase(t, "storm")
	config.Scenario.Duration = 6 * time.Second
	document := run(t, config)
	require.LessOrEqual(t, findLastUncleanSecond(document), 3)
	require.Zero(t, document.Streams[1].Failed+document.Streams[2].Failed)
	require.Less(t, document.ControlPlane.RoutesPeak-document.ControlPlane.RoutesStart, 300)
	require.Less(t, document.ControlPlane.CatalogChanges, uint64(20))
	require.Less(t, float64(document.ControlPlane.Redirects), 0.05*8_000_000) // Of one second's operations.
	for index, change := range listChanges(document) {
		require.True(t, index >= 10 || change.Group <= 10, "group %d is served before the worst ones", change.Group)
	}
	for _, sample := range document.GroupLoad {
		for id, utilization := range sample.Utilization {
			require.True(t, id <= 30 || utilization < 0.9, "target %d is at %g", id, utilization)
		}
	}
}

func TestStormWithoutSpareCapacityChangesNothing(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	config := loadCase(t, "storm-no-capacity")
	config.RouteCount = 4000
	config.Scenario.Duration = 4 * time.Second
	document := run(t, config)
	require.Zero(t, document.ControlPlane.CatalogChanges)
	require.Positive(t, document.ControlPlane.Skips[string(scheduler.SkipNoTarget)])
}

func TestHoveringLoadCausesNoReversal(t *testing.T) {
	suite.RequireFull(t)
	changes := listChanges(runCase(t, "hover"))
	require.Equal(t, "split", changes[0].Action)
	for _, change := range changes[1:] { // The idle flanks rejoin the pieces that stayed.
		require.Equal(t, "merge", change.Action)
	}
}

func TestBurstsCauseOneChange(t *testing.T) {
	require.Len(t, listChanges(runCase(t, "bursts")), 1)
}

func TestAppendPointIsNamedAndSeparatedFromItsNeighbors(t *testing.T) {
	document := runCase(t, "append")
	require.Positive(t, document.ControlPlane.Skips[string(scheduler.SkipMovingHotSpot)])
	require.LessOrEqual(t, document.ControlPlane.RoutesPeak, document.ControlPlane.RoutesStart+2)
	require.LessOrEqual(t, findLastUncleanSecond(document, "browse"), 4)
}

func TestDriftIsFollowedWithBoundedGrowth(t *testing.T) {
	document := runCase(t, "drift")
	require.LessOrEqual(t, findLastUncleanTick(document), 30)
	require.Less(t, document.ControlPlane.RoutesPeak, 60)
}

func TestReadsAndLargeValuesAreRelieved(t *testing.T) {
	for _, name := range []string{"read-heat", "large-values"} {
		t.Run(name, func(t *testing.T) { require.Equal(t, -1, findLastUncleanSecond(runCase(t, name))) })
	}
}

func TestSmallScansAreNamed(t *testing.T) {
	document := runCase(t, "small-scans")
	require.Zero(t, document.ControlPlane.CatalogChanges)
	require.Positive(t, document.ControlPlane.Skips[string(scheduler.SkipScansSpanCut)])
}

func TestWarmRoutesMoveWhole(t *testing.T) {
	document := runCase(t, "warm-routes")
	require.Equal(t, document.ControlPlane.RoutesStart, document.ControlPlane.RoutesPeak)
	require.Less(t, findLastUncleanSecond(document), 7)
}

func TestRoutesMergeBackAfterTheSale(t *testing.T) {
	control := runCase(t, "after-sale").ControlPlane
	require.Greater(t, control.RoutesPeak, control.RoutesStart+3)
	require.InEpsilon(t, control.RoutesStart, control.RoutesEnd, 0.25)
}

func TestEqualConfigurationsGiveEqualResults(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	config := loadCase(t, "leader-churn")
	config.GroupCount = 24
	require.Equal(t, run(t, config), run(t, config))
}

func TestBadConfigurationsAndCancellationAreErrors(t *testing.T) {
	for expected, corrupt := range map[string]func(*simulator.Config){
		"group count":       func(c *simulator.Config) { c.GroupCount = 0 },
		"route count":       func(c *simulator.Config) { c.RouteCount = simulator.MaxRouteCount + 1 },
		"empty group count": func(c *simulator.Config) { c.EmptyGroupCount = c.GroupCount },
		"group capacity":    func(c *simulator.Config) { c.GroupCapacity = -1 },
	} {
		config := loadCase(t, "step")
		corrupt(&config)
		_, err := simulator.Run(t.Context(), config)
		require.ErrorContains(t, err, expected)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := simulator.Run(ctx, loadCase(t, "step"))
	require.ErrorIs(t, err, context.Canceled)
}

// BenchmarkFleet plays ten minutes of 200 groups and 50,000 routes.
func BenchmarkFleet(b *testing.B) {
	for b.Loop() {
		require.Equal(b, -1, findLastUncleanSecond(run(b, loadCase(b, "fleet"))))
	}
}

func TestManyClientsMakeASaleNeedMoreGroups(t *testing.T) {
	t.Parallel()
	config := loadCase(t, "after-sale")
	config.GroupCount = 24
	config.GroupCapacity = 4 * capacity
	config.Scenario.Duration = 10 * time.Second
	require.Empty(t, listChanges(run(t, config)))
	config.ClientCount = 2000
	document := run(t, config)
	require.Greater(t, len(listChanges(document)[0].TargetGroups), 10)
	require.LessOrEqual(t, findLastUncleanSecond(document), 2)
}

func TestManualRouteChangesAreMade(t *testing.T) {
	t.Parallel()
	config := loadCase(t, "step")
	config.Scenario.RouteChanges = []scenario.RouteChanges{{
		Period:  scenario.Period{At: time.Second, Every: 300 * time.Millisecond, Until: 10 * time.Second},
		Dataset: config.Scenario.Datasets[1], Actions: []scenario.RouteAction{scenario.Split, scenario.Move, scenario.Merge},
	}}
	changes := listChanges(run(t, config))
	for _, action := range []string{"split", "move", "merge"} {
		require.True(t, slices.ContainsFunc(changes, func(change result.Decision) bool {
			return change.Action == action && change.Reason == "manual"
		}), action)
	}
}

func TestHandoffToAGroupWithoutAQuorumIsCancelled(t *testing.T) {
	t.Parallel()
	config := loadCase(t, "step")
	for range 2 {
		config.Scenario.Faults = append(config.Scenario.Faults, scenario.Fault{
			Action: scenario.Kill, Target: scenario.HandoffTargetLeader, Duration: 20 * time.Second,
		})
	}
	document := run(t, config)
	require.True(t, slices.ContainsFunc(document.Decisions, func(decision result.Decision) bool {
		return decision.Action == "cancel"
	}))
	require.LessOrEqual(t, findLastUncleanSecond(document, "sale"), 4)
}

// Half of the groups have three hot routes each and are slightly overloaded. Each other group has capacity for one.
func TestStormSharesScarceCapacity(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	played, err := scenario.Parse("tight.yaml", []byte(`{duration: 6s,
  datasets: [{name: users, key: "user/{i:09}", count: 40000, presplit: true},
    {name: seats, key: "event/{n:04}/{i:04}", instances: 120, count: 1000, presplit: true}],
  streams: [{name: browse, dataset: users, operations: {put: 1}, rate: 10.8},
    {name: sales, dataset: seats, instances: [0, 59], operations: {put: 1}, rate: [[3s, 0], [3s, 0.285]]}]}`),
		scenario.Scale{Rate: capacity})
	require.NoError(t, err)
	config := simulator.Config{
		Scenario: played, GroupCount: 40, RouteCount: 160, GroupCapacity: capacity, Settings: scheduler.DefaultSettings(),
	}
	require.Equal(t, -1, findLastUncleanSecond(run(t, config)))
}

func TestRampIsMetWhenTheEstimateIsThreeTimesTooHigh(t *testing.T) {
	t.Parallel()
	config := loadCase(t, "ramp")
	config.EstimateFactor = 3
	require.LessOrEqual(t, slices.Max(run(t, config).Streams[0].Ticks.P99Ms), 70.0)
}

// Half of the groups have one route above their capacity, and the route budget has under three routes for each.
func TestStormOfCutsSharesTheRouteBudget(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	played, err := scenario.Parse("wide.yaml", []byte(`{duration: 6s,
  datasets: [{name: seats, key: "event/{n:04}/{i:04}", instances: 200, count: 1000, presplit: true}],
  streams: [{name: sales, dataset: seats, instances: [0, 99], operations: {put: 1}, rate: [[3s, 0], [3s, 1.3]]}]}`),
		scenario.Scale{Rate: capacity})
	require.NoError(t, err)
	document := run(t, simulator.Config{
		Scenario: played, GroupCount: 200, GroupCapacity: capacity, Settings: scheduler.DefaultSettings(),
	})
	require.LessOrEqual(t, findLastUncleanSecond(document), 3)
	require.Zero(t, countFailures(document))
}

// The ramp overloads its group before it has lasted for TrendLength.
func TestSteepRampIsSpreadOnce(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	played, err := scenario.Parse("steep.yaml", []byte(`{duration: 13s,
  datasets: [{name: seats, key: "seat/{i:06}", count: 200000}],
  streams: [{name: sale, dataset: seats, operations: {put: 1}, rate: [[2s, 0], [12s, 20]]}]}`),
		scenario.Scale{Rate: capacity})
	require.NoError(t, err)
	require.Equal(t, 1, countReliefs(run(t, simulator.Config{
		Scenario: played, GroupCount: 60, GroupCapacity: capacity, Settings: scheduler.DefaultSettings(),
	})))
}

func countFailures(document *result.Document) (count int64) {
	for _, stream := range document.Streams {
		count += stream.Failed
	}
	return count
}

// countReliefs returns the number of changes for load.
func countReliefs(document *result.Document) (count int) {
	for _, change := range listChanges(document) {
		if change.Reason != string(scheduler.ReasonSize) && change.Reason != string(scheduler.ReasonQuiet) {
			count++
		}
	}
	return count
}

//go:build !race

package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const (
	backgroundDataset = `{name: users, key: "user/{i:09}", count: 2000000, preload: true, presplit: true}`
	backgroundStream  = `{name: background, dataset: users, operations: {get: 1, put: 1}, rate: 20}`
)

// runSales plays one sale for each of riseTimesMs on 200 groups. They open 3 s apart, rise to peakRate and go on.
func runSales(t *testing.T, peakRate float64, riseTimesMs ...int) *result.Document {
	datasets := backgroundDataset
	streams := backgroundStream
	for index, riseMs := range riseTimesMs {
		startMs := 2000 + 3000*index
		datasets += fmt.Sprintf(`, {name: sale%d, key: "user/%09d/seat/{i:07}", count: 1000000, preload: true}`,
			index, 100_000+index*170_000)
		streams += fmt.Sprintf(", {name: sale%d, dataset: sale%d, operations: {put: 1}, rate: [[%dms, 0], [%dms, %g]]}",
			index, index, startMs, startMs+riseMs, peakRate)
	}
	return run(t, newConfig(t,
		fmt.Sprintf("{duration: %ds, datasets: [%s], streams: [%s]}", 2+3*len(riseTimesMs), datasets, streams), 200))
}

// requirePromptRelief permits each stream to be unclean for 500 ms.
func requirePromptRelief(t *testing.T, document *result.Document) {
	const maxDisturbedMs = 500
	require.Zero(t, countFailures(document), "skips: %v", document.ControlPlane.Skips)
	for _, stream := range document.Streams {
		for _, episode := range stream.Episodes {
			require.LessOrEqual(t, episode.DisturbedMs, int64(maxDisturbedMs), "%s; skips: %v", stream.Name,
				document.ControlPlane.Skips)
		}
	}
}

func TestSaleThatRisesWithin500MsIsRelievedLikeAStep(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for _, sale := range []struct {
		peakRate float64
		riseMs   int
	}{{10, 0}, {17, 200}, {10, 300}, {3, 300}, {17, 500}} {
		t.Run(fmt.Sprint(sale), func(t *testing.T) {
			t.Parallel()
			document := runSales(t, sale.peakRate, sale.riseMs)
			requirePromptRelief(t, document)
			addedCount := document.ControlPlane.RoutesPeak - document.ControlPlane.RoutesStart
			require.Less(t, float64(addedCount), 10*sale.peakRate, "the later cuts take too many routes")
		})
	}
}

// requireRouteBudget checks the routes that a run of duration has added.
func requireRouteBudget(t *testing.T, document *result.Document, groupCount int, duration time.Duration) {
	settings := scheduler.DefaultSettings()
	budget := settings.RouteBurst + float64(groupCount) + settings.RoutesPerSecond*duration.Seconds()
	require.LessOrEqual(t, float64(document.ControlPlane.RoutesPeak-document.ControlPlane.RoutesStart), budget)
}

// Half of the groups rise to 1.5 times their capacity within 400 ms, on three routes each.
func TestRisingStormStaysWithinTheRouteBudget(t *testing.T) {
	t.Parallel()
	config := newConfig(t, `{duration: 4s,
  datasets: [{name: seats, key: "event/{n:04}/{i:04}", instances: 120, count: 1000, presplit: true}],
  streams: [{name: sales, dataset: seats, instances: [0, 59], operations: {put: 1}, rate: [[2s, 0], [2400ms, 0.5]]}]}`,
		40)
	config.RouteCount = 120
	document := run(t, config)
	require.Zero(t, countFailures(document), "skips: %v", document.ControlPlane.Skips)
	requireRouteBudget(t, document, config.GroupCount, config.Scenario.Duration)
}

// Without a limit, the margins of the three ramps would spend the route budget. The cluster is 40% loaded in the end.
func TestEarlierSalesLeaveRoutesForTheNextSales(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	document := runSales(t, 10, 2000, 2000, 2000, 0, 300, 2000)
	requirePromptRelief(t, document)
	requireRouteBudget(t, document, 200, 20*time.Second)
}

// Each of 36 routes has a key with 13% of a group's capacity, so all groups are at 39% when the sale opens.
func TestIsolationsOfHotKeysLeaveRoutesForASale(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	config := newConfig(t, `{duration: 10s,
  datasets: [{name: events, key: "event/{n:04}/item/{i:04}", instances: 36, count: 1000, presplit: true},
    {name: seats, key: "sale/1/seat/{i:06}", count: 200000}],
  streams: [{name: events, dataset: events, operations: {put: 1}, rate: [[2s, 0], [2s, 0.13]],
      distribution: {type: hot_keys, indexes: [500], share: 1}},
    {name: sale, dataset: seats, operations: {put: 1}, rate: [[5s, 0], [5s, 5]]}]}`, 12)
	config.RouteCount = 48
	document := run(t, config)
	require.Zero(t, document.Streams[1].Failed, "skips: %v", document.ControlPlane.Skips)
	unreservedCount := config.Settings.RouteBurst/2 + float64(config.GroupCount) + 5*config.Settings.RoutesPerSecond
	require.LessOrEqual(t, float64(document.GroupLoad[4].Routes-config.RouteCount), unreservedCount)
}

//go:build !race

package simulator_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// checkLastSaleIsRelieved runs scenarioText on 200 groups. Its last stream may be unclean for 500 ms.
func checkLastSaleIsRelieved(t *testing.T, scenarioText string) error {
	const maxDisturbedMs = 500
	document := run(t, newConfig(t, scenarioText, 200))
	for _, episode := range document.Streams[len(document.Streams)-1].Episodes {
		if episode.DisturbedMs > maxDisturbedMs || episode.Failed > 0 {
			return fmt.Errorf("the sale is not clean for %d ms, and %d writes fail; skips: %v", episode.DisturbedMs,
				episode.Failed, document.ControlPlane.Skips)
		}
	}
	return nil
}

const (
	backgroundDataset = `{name: users, key: "user/{i:09}", count: 2000000, preload: true, presplit: true}`
	backgroundStream  = `{name: background, dataset: users, operations: {get: 1, put: 1}, rate: 20}`
)

func TestSaleThatRisesWithin300MsIsRelievedLikeAStep(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	checkRise := func(riseMs int) error {
		return checkLastSaleIsRelieved(t, fmt.Sprintf(`{duration: 5s,
  datasets: [%s, {name: seats, key: "event/1/seat/{i:07}", count: 1000000, preload: true}],
  streams: [%s, {name: sale, dataset: seats, operations: {put: 1}, rate: [[2s, 0], [%dms, 10]]}]}`,
			backgroundDataset, backgroundStream, 2000+riseMs))
	}
	require.NoError(t, checkRise(0))
	knownbug.ExpectFailure(t, "first-cut-too-small", "not clean", checkRise(300))
}

// Three sales ramp for 2 s each, and the fourth is a step. The cluster is then under half loaded.
func TestEarlierSalesLeaveRoutesForTheNextSale(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	datasets := backgroundDataset
	streams := backgroundStream
	for index, riseSeconds := range []int{2, 2, 2, 0} {
		startSecond := 2 + 4*index
		datasets += fmt.Sprintf(`, {name: sale%d, key: "user/%09d/seat/{i:07}", count: 1000000, preload: true}`,
			index, 100_000+index*310_000)
		streams += fmt.Sprintf(", {name: sale%d, dataset: sale%d, operations: {put: 1}, rate: [[%ds, 0], [%ds, 10]]}",
			index, index, startSecond, startSecond+riseSeconds)
	}
	violation := checkLastSaleIsRelieved(t,
		fmt.Sprintf("{duration: 17s, datasets: [%s], streams: [%s]}", datasets, streams))
	knownbug.ExpectFailure(t, "route-budget-starves-next-sale", "route_budget", violation)
}

// Each of four groups gets 780 puts a second, so the counting error of an interval exceeds the distance to 80%.
func TestSteadyLoadBelowTheWatermarkChangesNoRoute(t *testing.T) {
	t.Parallel()
	config := newConfig(t, `{duration: 60s,
  datasets: [{name: users, key: "user/{i:06}", count: 4000, preload: true, presplit: true}],
  streams: [{name: steady, dataset: users, operations: {put: 1}, rate: 0.0312}]}`, 4)
	config.GroupCapacity = capacity / 100
	var violation error
	if changeCount := len(listChanges(run(t, config))); changeCount > 0 {
		violation = fmt.Errorf("a constant load of 78%% causes %d changes", changeCount)
	}
	knownbug.ExpectFailure(t, "steady-load-flaps", "changes", violation)
}

// Each of 36 routes has a key with 13% of a group's capacity, so all groups are at 39% when the sale opens.
func TestIsolationsOfHotKeysLeaveRoutesForASale(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	checkSale := func(distribution string) error {
		config := newConfig(t, fmt.Sprintf(`{duration: 10s,
  datasets: [{name: events, key: "event/{n:04}/item/{i:04}", instances: 36, count: 1000, presplit: true},
    {name: seats, key: "sale/1/seat/{i:06}", count: 200000}],
  streams: [{name: events, dataset: events, operations: {put: 1}, distribution: %s, rate: [[2s, 0], [2s, 0.13]]},
    {name: sale, dataset: seats, operations: {put: 1}, rate: [[5s, 0], [5s, 5]]}]}`, distribution), 12)
		config.RouteCount = 48
		document := run(t, config)
		if sale := document.Streams[1]; sale.Failed > 0 {
			return fmt.Errorf("%d of %d writes fail; skips: %v", sale.Failed, sale.Scheduled, document.ControlPlane.Skips)
		}
		return nil
	}
	require.NoError(t, checkSale("{type: uniform}"))
	violation := checkSale("{type: hot_keys, indexes: [500], share: 1}")
	knownbug.ExpectFailure(t, "hot-keys-spend-reserved-routes", "route_budget", violation)
}

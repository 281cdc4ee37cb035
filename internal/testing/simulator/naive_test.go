package simulator_test

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/simulator"
)

var compareNaive = flag.Bool("naive", false, "compare the policy with naive ones, for journal/policy.md")

func TestNaivePoliciesCostMore(t *testing.T) {
	if !*compareNaive {
		t.Skip("takes a minute; run with -naive -v")
	}
	for _, test := range []struct {
		name, scenario string
		naive          scheduler.NaivePolicy
	}{
		{"midpoint cuts", "skewed-step", scheduler.NaivePolicy{MidpointCuts: true}},
		{"halving once a round", "skewed-step", scheduler.NaivePolicy{HalveOnce: true}},
		{"no caps", "storm", scheduler.NaivePolicy{NoCaps: true}},
		{"no hysteresis", "bursts", scheduler.NaivePolicy{NoHysteresis: true}},
		{"no hysteresis", "hover", scheduler.NaivePolicy{NoHysteresis: true}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			config := loadCase(t, test.scenario)
			baseline := measureCosts(t, config)
			config.Settings.Naive = test.naive
			naive := measureCosts(t, config)
			t.Logf("%s\n  policy %+v\n  naive  %+v", test.scenario, baseline, naive)
			require.True(t, naive.disturbedMs > baseline.disturbedMs || naive.changeCount > baseline.changeCount || naive.peakChangeRate > baseline.peakChangeRate)
		})
	}
}

type costs struct {
	disturbedMs, failedCount                     int64
	changeCount, peakChangeRate, addedRouteCount int
	movedMegabytes                               uint64
}

func measureCosts(t *testing.T, config simulator.Config) costs {
	document := run(t, config)
	control, changes := document.ControlPlane, listChanges(document)
	measured := costs{changeCount: len(changes), addedRouteCount: control.RoutesPeak - control.RoutesStart, movedMegabytes: control.BytesMoved / 1e6}
	for _, stream := range document.Streams {
		measured.disturbedMs, measured.failedCount = max(measured.disturbedMs, sumDisturbance(stream)), measured.failedCount+stream.Failed
	}
	countBySecond := map[int]int{}
	for _, change := range changes {
		countBySecond[change.Second]++
		measured.peakChangeRate = max(measured.peakChangeRate, countBySecond[change.Second])
	}
	return measured
}

func sumDisturbance(stream result.Stream) (milliseconds int64) {
	for _, episode := range stream.Episodes {
		milliseconds += episode.DisturbedMs
	}
	return milliseconds
}

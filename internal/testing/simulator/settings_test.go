//go:build !race

package simulator_test

import (
	"fmt"
	"maps"
	"math"
	"reflect"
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

// settingCase is a run that meets a condition with the default of a setting, and not with disabled.
type settingCase struct {
	disabled any
	// The scenario is the file in scenarios/scheduler/ called name, or puts on one event at rate.
	name, rate string
	adjust     func(*simulator.Config)
	isMet      func(*result.Document) bool
}

func isClean(document *result.Document) bool { return findLastUncleanTick(document) == -1 }

func hasReliefs(expected int) func(*result.Document) bool {
	return func(document *result.Document) bool { return countReliefs(document) == expected }
}

func hasFewReliefs(document *result.Document) bool { return countReliefs(document) <= 12 }

func isCleanAfter(tick int) func(*result.Document) bool {
	return func(document *result.Document) bool { return findLastUncleanTick(document) <= tick }
}

func addsRoutes(limit int) func(*result.Document) bool {
	return func(document *result.Document) bool {
		return document.ControlPlane.RoutesPeak-document.ControlPlane.RoutesStart <= limit
	}
}

func setDuration(duration time.Duration) func(*simulator.Config) {
	return func(config *simulator.Config) { config.Scenario.Duration = duration }
}

func overestimate(config *simulator.Config) { config.EstimateFactor = 1.5 }

const lullRate = "[[1s, 0], [1s, 2], [8s, 2], [8s, 0], [11s, 0], [11s, 2]]"

var settingCases = map[string]settingCase{
	"HighWatermark":   {disabled: 2.0, name: "ramp", isMet: isClean},
	"MaxExcess":       {disabled: 500 * time.Millisecond, name: "step", isMet: isCleanAfter(30)},
	"TrendLength":     {disabled: 100 * time.Millisecond, name: "ramp", isMet: hasReliefs(1)},
	"MinTrendFit":     {disabled: 0.0, rate: "[[3s, 0], [3s, 0.6]]", isMet: hasReliefs(0)},
	"ReactionHorizon": {disabled: time.Duration(0), name: "ramp", adjust: overestimate, isMet: isClean},
	"SizingHorizon":   {disabled: time.Duration(0), name: "ramp", isMet: hasReliefs(1)},
	"TargetUtilization": {
		disabled: 0.0, rate: "[[3s, 0], [3s, 0.9]]",
		isMet: func(document *result.Document) bool { return len(listChanges(document)[0].TargetGroups) == 1 },
	},
	"BacklogMargin": { // The sale reaches its rate only after the decision.
		disabled: 1.0, rate: "[[3s, 0], [3s, 2], [3100ms, 2], [3100ms, 3.4]]", isMet: hasReliefs(1),
		adjust: func(config *simulator.Config) { config.GroupCount = 12 },
	},
	"MinUtilization": { // A trickle remains after the sale.
		disabled: 0.0, rate: "[[1s, 0], [1s, 2], [2s, 2], [2s, 0.16]]",
		adjust: func(config *simulator.Config) {
			config.Settings.CutRetention = 2 * time.Second
			config.Settings.QuietPeriod = 2 * time.Second
		},
		isMet: func(document *result.Document) bool { return document.ControlPlane.RoutesEnd <= 3 },
	},
	"HotKeyShare": {disabled: 1.0, name: "hot-key", adjust: setDuration(13 * time.Second), isMet: addsRoutes(2)},
	"MaxDrift":    {disabled: 1.0, name: "append", isMet: addsRoutes(2)},
	"RiseContrast": { // Every noise counts as a part in the ramp.
		disabled: 1e9, name: "after-sale", adjust: setDuration(10 * time.Second),
		isMet: func(document *result.Document) bool { return len(listChanges(document)[0].TargetGroups) == 5 },
	},
	"MoveBytesPerCost": { // A short burst on 40 full routes.
		disabled: math.Inf(1), name: "warm-routes", isMet: hasReliefs(0),
		adjust: func(config *simulator.Config) {
			peak := config.Scenario.Streams[0].Rate.Peak()
			config.Scenario.Streams[0].Rate = scenario.Rate{
				{Time: 3 * time.Second}, {Time: 3 * time.Second, Value: peak},
				{Time: 3060 * time.Millisecond, Value: peak}, {Time: 3060 * time.Millisecond},
			}
		},
	},
	"Cooldown":   {disabled: time.Duration(0), name: "drift", isMet: hasFewReliefs},
	"RouteBurst": {disabled: 0.0, name: "ramp", isMet: hasReliefs(1)},
	"RoutesPerSecond": { // The second step takes the pieces above the watermark, but saturates none.
		disabled: 0.0, rate: "[[1s, 0], [1s, 2], [9s, 2], [9s, 6.6]]",
		isMet: func(document *result.Document) bool {
			return document.ControlPlane.Skips[string(scheduler.SkipRouteBudget)] == 0
		},
		adjust: func(config *simulator.Config) {
			config.GroupCount = 12
			config.Settings.RouteBurst = 0
		},
	},
	"MaxHandoffs": { // One target imports what one source sheds.
		disabled: 1000, name: "warm-routes", adjust: func(config *simulator.Config) {
			config.GroupCount = 2
			rate := config.Scenario.Streams[0].Rate
			rate[len(rate)-1].Value = 1.2 * capacity // A flood has a higher limit.
		},
		isMet: func(document *result.Document) bool { return countReliefs(document) <= 8 },
	},
	"CutRetention": {
		disabled: time.Duration(0), rate: lullRate, isMet: hasReliefs(1),
		adjust: func(config *simulator.Config) { config.Settings.QuietPeriod = time.Second },
	},
	"QuietPeriod": { // A new leader has not seen the sale before the lull.
		disabled: time.Duration(0), rate: lullRate, isMet: hasReliefs(1),
		adjust: func(config *simulator.Config) {
			config.Settings.CutRetention = 5 * time.Second
			config.Scenario.Faults = []scenario.Fault{{
				Period: scenario.Period{At: 8100 * time.Millisecond, Until: time.Minute},
				Action: scenario.TransferLeadership, Target: scenario.CatalogLeader,
			}}
		},
	},
	"MaxRouteBytes": {
		disabled: uint64(math.MaxInt64 / 4), name: "ramp", adjust: setDuration(2 * time.Second),
		isMet: func(document *result.Document) bool { return document.ControlPlane.RoutesEnd == 2 },
	},
}

func (c settingCase) load(t *testing.T) simulator.Config {
	config := simulator.Config{GroupCount: 6, GroupCapacity: capacity, Settings: scheduler.DefaultSettings()}
	if c.name != "" {
		config = loadCase(t, c.name)
	} else {
		var err error
		config.Scenario, err = scenario.Parse("case.yaml", fmt.Appendf(nil, `{duration: 13s,
  datasets: [{name: seats, key: "seat/{i:06}", count: 20000}],
  streams: [{name: sale, dataset: seats, operations: {put: 1}, rate: %s}]}`, c.rate), scenario.Scale{Rate: capacity})
		require.NoError(t, err)
	}
	if c.adjust != nil {
		c.adjust(&config)
	}
	return config
}

func TestEverySettingIsNeeded(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	var names []string
	for field := range reflect.TypeFor[scheduler.Settings]().Fields() {
		names = append(names, field.Name)
	}
	require.ElementsMatch(t, names, slices.Collect(maps.Keys(settingCases)))
	for name, test := range settingCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := test.load(t)
			document := run(t, config)
			require.True(t, test.isMet(document), "with the default: %v", document.Describe())
			reflect.ValueOf(&config.Settings).Elem().FieldByName(name).Set(reflect.ValueOf(test.disabled))
			document = run(t, config)
			require.False(t, test.isMet(document), "with %v: %v", test.disabled, document.Describe())
		})
	}
}

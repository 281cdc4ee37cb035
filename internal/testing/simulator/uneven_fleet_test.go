//go:build !race

package simulator_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/simulator"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// newUnevenFleet returns 200 groups like those of journal/design/uneven-machines.md, with saleStreams from 3 s on.
// The median group serves a third of its estimate, and a tenth of them about half of that.
func newUnevenFleet(t *testing.T, seed uint64, saleStreams string) simulator.Config {
	config := newConfig(t, fmt.Sprintf(`{duration: 6s, seed: %d,
  datasets: [{name: users, key: "user/{i:09}", count: 2000000, preload: true, presplit: true},
    {name: seats, key: "user/000100000/event/seat/{i:07}", count: 3000000, preload: true},
    {name: prices, key: "user/000100000/event/price/{i}", count: 4, value_size: 64, preload: true},
    {name: stock, key: "user/000100000/event/stock", count: 1, counter: 1}],
  streams: [{name: background, dataset: users, operations: {get: 1, put: 1}, rate: 50}, %s]}`, seed, saleStreams), 200)
	random := rand.New(rand.NewPCG(seed, 0))
	for range config.GroupCount {
		deviation := random.NormFloat64()
		config.GroupSpeeds = append(config.GroupSpeeds, max(0.3, math.Exp(min(0.15*deviation, 0.45*deviation))))
	}
	config.MeasuresSpeeds = true
	config.EstimateFactor = 3
	config.IntakeFactor = 5
	config.ImportSlowdown = 0.25
	return config
}

// findFirstCut returns the changes of the first round that has any after the sale of [newUnevenFleet] has opened.
func findFirstCut(document *result.Document) []result.Decision {
	changes := slices.DeleteFunc(listChanges(document), func(change result.Decision) bool { return change.AtS < 3 })
	firstAt := changes[0].AtS
	return slices.DeleteFunc(changes, func(change result.Decision) bool { return change.AtS > firstAt })
}

// The source sees a sixth of the writes. The four hot keys have more load than those, and fit on one group each.
func TestFirstCutOfAStepTakesEnoughOfTheFasterGroups(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const writes = "{name: writes, dataset: seats, operations: {put: 1}, rate: [[3s, 0], [3s, 25]]}"
	for name, streams := range map[string]string{
		"writes": writes,
		"hot reads": writes + `, {name: reads, dataset: prices, operations: {get: 1},
  rate: [[3s, 0], [3s, 60], [3040ms, 60], [3040ms, 4]]}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newUnevenFleet(t, 1, streams)
			document := run(t, config)
			var targets []uint32
			for _, change := range findFirstCut(document) {
				targets = append(targets, change.TargetGroups...)
			}
			require.Greater(t, len(targets), 60, describeChanges(document))
			for _, id := range targets {
				require.Greater(t, config.GroupSpeeds[id-1], 0.95, "group %d", id)
			}
			require.Zero(t, countFailures(document), describeChanges(document))
			require.LessOrEqual(t, countReliefs(document), 8, describeChanges(document))
			requireRouteBudget(t, document, config.GroupCount, config.Scenario.Duration)
		})
	}
}

// Each step saturates its group, so each could be a large sale. The last one is.
func TestGuessesForSmallStepsLeaveRoutesForALargeSale(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	datasets := backgroundDataset
	streams := backgroundStream
	for index, rate := range []float64{1.5, 1.5, 1.5, 1.5, 1.5, 1.5, 1.5, 1.5, 15} {
		datasets += fmt.Sprintf(`, {name: sale%d, key: "user/%09d/seat/{i:07}", count: 100000}`, index, 100_000+index*170_000)
		streams += fmt.Sprintf(", {name: sale%d, dataset: sale%[1]d, operations: {put: 1}, rate: [[%ds, 0], [%[2]ds, %g]]}",
			index, 2+index, rate)
	}
	config := newConfig(t, fmt.Sprintf("{duration: 12s, datasets: [%s], streams: [%s]}", datasets, streams), 200)
	requirePromptRelief(t, run(t, config))
}

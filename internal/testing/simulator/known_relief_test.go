//go:build !race

package simulator_test

import (
	"fmt"
	"testing"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// findFailedOperations plays scenarioText with eight seeds from firstSeed, and returns an error if an operation fails.
func findFailedOperations(t *testing.T, scenarioText string, groupCount int, firstSeed uint64) error {
	return knownbug.FindViolation(firstSeed, 8, func(seed uint64) error {
		config := newConfig(t, scenarioText, groupCount)
		config.Scenario.Seed = seed
		document := run(t, config)
		if count := countFailures(document); count > 0 {
			return fmt.Errorf("%d operations failed; skips: %v", count, document.ControlPlane.Skips)
		}
		return nil
	})
}

// The scenario is that of TestRandomTransactionsAreSpreadIfTheGroupsCanCarryThem, which plays only seed 1.
func TestRandomTransactionsAreSpreadInTimeForEverySeed(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	violation := findFailedOperations(t, fmt.Sprintf(randomTransactionsScenario, false), 8, 2)
	knownbug.ExpectFailure(t, "random-transactions-are-spread-late", "operations failed", violation)
}

// The hot spot has five times a group's capacity, and moves by its own width in 2.5 s. The other groups are idle.
func TestLargeMovingHotSpotFailsNoOperation(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	violation := findFailedOperations(t, `{duration: 12s,
  datasets: [{name: seats, key: "event/{n:04}/{i:06}", instances: 40, count: 200000, presplit: true, preload: true}],
  streams: [{name: sale, dataset: seats, instances: [0, 0], operations: {put: 1}, rate: [[2s, 0], [2s, 5]],
    distribution: {type: window, start: 0, width: 0.05, speed: 0.02}}]}`, 40, 2)
	knownbug.ExpectFailure(t, "moving-hot-spot-waits-for-import", "operations failed", violation)
}

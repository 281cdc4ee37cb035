//go:build !race

package simulator_test

import (
	"fmt"
	"testing"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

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

//go:build !race

package simulator_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// findLateRelief plays a step to 20 times a group's capacity on 100 groups, 3 s after the end of extraStreams. It
// returns an error if that sale is not clean within 500 ms. Its source reads a quarter of it.
func findLateRelief(t *testing.T, extraStreams string) error {
	const maxDisturbedMs = 500
	config := newConfig(t, fmt.Sprintf(`{duration: 7s,
  datasets: [%s, {name: seats, key: "user/001900000/seat/{i:07}", count: 1000000, preload: true}],
  streams: [{name: sale, dataset: seats, operations: {put: 1}, rate: [[5s, 0], [5s, 20]]}, %s, %s]}`,
		backgroundDataset, backgroundStream, extraStreams), 100)
	config.IntakeFactor = 5
	document := run(t, config)
	for _, episode := range document.Streams[0].Episodes {
		if episode.DisturbedMs > maxDisturbedMs {
			require.Positive(t, document.ControlPlane.Skips[string(scheduler.SkipRouteBudget)], describeChanges(document))
			return fmt.Errorf("the sale is not clean for %d ms; skips: %v", episode.DisturbedMs, document.ControlPlane.Skips)
		}
	}
	return nil
}

// The sweep reads the keys of 12 groups in key order within a second, two groups at a time.
func TestReadSweepLeavesRoutesForTheNextSale(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	require.NoError(t, findLateRelief(t, ""))
	violation := findLateRelief(t, `{name: sweep, dataset: users, operations: {get: 1},
  rate: [[1s, 0], [1s, 18], [2s, 18], [2s, 0]], distribution: {type: window, start: 0, width: 0.02, speed: 0.1}}`)
	knownbug.ExpectFailure(t, "read-sweep-spends-route-budget", "the sale is not clean", violation)
}

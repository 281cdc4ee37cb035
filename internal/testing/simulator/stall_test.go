//go:build !race

package simulator_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// findFailuresAfterStall plays a sale of three times a group's capacity on keyCount keys, from 1 s on. All six groups
// run at speed for 3 s from stallStart. It returns an error if operations still fail in the last second.
func findFailuresAfterStall(t *testing.T, keyCount int, stallStart time.Duration, speed float64) error {
	config := newConfig(t, fmt.Sprintf(`{duration: 12s,
  datasets: [{name: seats, key: "seat/{i:07}", count: %d, preload: true}],
  streams: [{name: sale, dataset: seats, operations: {put: 1}, rate: [[1s, 0], [1s, 3]]}]}`, keyCount), 6)
	config.GroupSpeeds = slices.Repeat([]float64{speed}, config.GroupCount)
	config.SpeedsFrom = stallStart
	config.SpeedsUntil = stallStart + 3*time.Second
	document := run(t, config)
	sale := document.Streams[0]
	require.Positive(t, sale.Failed, "the stall has failed no operation")
	if count := sale.Seconds[len(sale.Seconds)-1].Failed; count > 0 {
		return fmt.Errorf("%d operations fail in the last second:\n%s", count, describeChanges(document))
	}
	return nil
}

func TestStallOfAllGroupsKeepsAReliefThatHasGained(t *testing.T) {
	t.Parallel()
	require.NoError(t, findFailuresAfterStall(t, 6000, 1600*time.Millisecond, 0.01))
	require.NoError(t, findFailuresAfterStall(t, 600_000, 4*time.Second, 0.01))
}

func TestSaleRecoversFromAStallDirectlyAfterItsRelief(t *testing.T) {
	t.Parallel()
	require.NoError(t, findFailuresAfterStall(t, 6000, 1100*time.Millisecond, 0.01))
	require.NoError(t, findFailuresAfterStall(t, 6000, 1100*time.Millisecond, 0.1))
}

// The groups together serve a little less than one did before, which is too much to count as a stall.
func TestSaleRecoversFromASlowdownDirectlyAfterItsRelief(t *testing.T) {
	t.Parallel()
	violation := findFailuresAfterStall(t, 6000, 1100*time.Millisecond, 0.15)
	knownbug.ExpectFailure(t, "slowdown-undoes-new-relief", "fail in the last second", violation)
}

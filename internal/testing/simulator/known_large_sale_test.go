//go:build !race

package simulator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// findSlowRelief returns an error if the stream at streamIndex is not clean for over maxDuration.
func findSlowRelief(document *result.Document, streamIndex int, maxDuration time.Duration) error {
	stream := document.Streams[streamIndex]
	for _, episode := range stream.Episodes {
		if episode.DisturbedMs > maxDuration.Milliseconds() {
			return fmt.Errorf("%s is not clean for %d ms, and %d operations fail", stream.Name, episode.DisturbedMs,
				countFailures(document))
		}
	}
	return nil
}

// Every operation of the mix needs its record. All reads together take under half of the disks' rate.
func TestColdMixOnAnUnevenFleetIsRelievedWithin500Ms(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	config := newUnevenFleet(t, 1,
		"{name: mix, dataset: seats, operations: {hold: 4, cas: 2, delete: 1, get: 3}, ttl: 5s, rate: [[3s, 0], [3s, 25]]}")
	require.NoError(t, findSlowRelief(run(t, config), 1, 500*time.Millisecond))
	config.DiskReadRate = 60_000
	violation := findSlowRelief(run(t, config), 1, 500*time.Millisecond)
	knownbug.ExpectFailure(t, "large-sale-is-relieved-late", "is not clean", violation)
}

// The reads fall once the gateways merge them, as in TestFirstCutOfAStepTakesEnoughOfTheFasterGroups.
func TestWholeSaleOnAnUnevenFleetIsRelievedWithin500Ms(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	document := run(t, newUnevenFleet(t, 1, `
  {name: holds, dataset: seats, operations: {hold: 4, cas: 1}, ttl: 500ms, rate: [[3s, 0], [3s, 25]]},
  {name: reads, dataset: prices, operations: {get: 1}, rate: [[3s, 0], [3s, 60], [3040ms, 60], [3040ms, 2]]},
  {name: checkouts, dataset: seats, operations: {checkout: 1}, block_size: 1, stock_dataset: stock,
    rate: [[3s, 0], [3s, 0.2]]}`))
	violation := findSlowRelief(document, 1, 500*time.Millisecond)
	knownbug.ExpectFailure(t, "large-sale-is-relieved-late", "is not clean", violation)
}

// The 300 routes of one group rise to 30 times its capacity, and the 99 other groups are idle.
func TestLargeFloodOnHundredsOfRoutesIsRelievedWithinASecond(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	violation := findSlowRelief(runFlood(t, 100, 300, 0.1, false), 0, time.Second)
	knownbug.ExpectFailure(t, "large-flood-of-routes-stays-overloaded", "is not clean", violation)
}

// The limit is 1% of the estimate, as that of a link is for large values. The ramp reaches it after 3.3 s.
func TestRampBeyondAnUnknownLimitIsRelievedWithin200Ms(t *testing.T) {
	t.Parallel()
	config := newConfig(t, `{duration: 12s, datasets: [{name: seats, key: "seat/{i:07}", count: 600000}],
  streams: [{name: sale, dataset: seats, operations: {put: 1}, rate: [[2s, 0], [10s, 2.4]]}]}`, 6)
	require.NoError(t, findSlowRelief(run(t, config), 0, 200*time.Millisecond))
	config.EstimateFactor = 100
	violation := findSlowRelief(run(t, config), 0, 200*time.Millisecond)
	knownbug.ExpectFailure(t, "full-link-is-noticed-late", "is not clean", violation)
}

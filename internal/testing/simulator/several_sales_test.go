//go:build !race

package simulator_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simulator"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// Waits for locks make idle groups look congested, and their reliefs exhaust the route budget.
func TestReclaimedRouteOverloadsNoGroup(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	config := newConfig(t, `{seed: 55, duration: 14s,
  datasets: [{name: buyers, key: "buyer/{i:06}", count: 500000, counter: 0},
    {name: total, key: "total", count: 1, counter: 0},
    {name: seats0, key: "ev/0/seat/{n:02}/{i:07}", instances: 2, count: 500000, value_size: 200, presplit: true},
    {name: stock0, key: "ev/0/stock/{n:02}", instances: 2, count: 1, counter: 1},
    {name: seats1, key: "ev/1/seat/{n:02}/{i:07}", instances: 1, count: 500000, value_size: 8},
    {name: stock1, key: "ev/1/stock/{n:02}", instances: 1, count: 1, counter: 1}],
  streams: [{name: sale0, dataset: seats0, block_size: 2, idempotent: true, operations: {checkout: 1},
      stock_dataset: stock0, rate: [[576ms, 0], [2576ms, 0.05172]]},
    {name: seat_reads, dataset: seats0, block_size: 8, operations: {get_block: 1}, rate: [[576ms, 0], [576ms, 0.1]]},
    {name: sale1, dataset: seats1, block_size: 1, idempotent: true, operations: {checkout: 1}, stock_dataset: stock1,
      rate: [[3485ms, 0], [3485ms, 0.39024]]},
    {name: stock_reads, dataset: stock1, operations: {get: 1}, rate: [[3485ms, 0], [3485ms, 1]]}],
  faults: [{at: 7s, action: transfer_leadership, target: hottest_group_leader}]}`, 8)
	config.HasNoLoans = true
	document := run(t, config)
	changes := listChanges(document)
	for index, change := range changes {
		for _, earlier := range changes[:index] {
			hasReturned := earlier.Reason == string(scheduler.ReasonQuiet) && earlier.RouteID == change.RouteID &&
				slices.Contains(earlier.TargetGroups, uint32(change.Group))
			require.False(t, hasReturned && change.Reason == string(scheduler.ReasonOverload),
				"%s\nreverses %s\n\n%s", change, earlier, describeChanges(document))
		}
	}
}

// Without loans, half of the second sale contends for a lock. Its colocation overloads one group, where the reads fail.
func TestColocationInAFullClusterKeepsTheGoodput(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	config := newConfig(t, `{seed: 14, duration: 14s,
  datasets: [{name: seats0, key: "seat/0/{n:02}/{i:07}", instances: 8, count: 500000, value_size: 8, presplit: true},
    {name: stock0, key: "stock/0/{n:02}", instances: 8, count: 1, counter: 1},
    {name: seats1, key: "seat/1/{n:02}/{i:07}", instances: 1, count: 500000, value_size: 200, presplit: true},
    {name: stock1, key: "stock/1/{n:02}", instances: 1, count: 1, counter: 1}],
  streams: [{name: sale0, dataset: seats0, block_size: 2, operations: {checkout: 1}, stock_dataset: stock0,
      rate: [[3338ms, 0], [5338ms, 0.02155]]},
    {name: sale1, dataset: seats1, block_size: 1, idempotent: true, operations: {checkout: 1}, stock_dataset: stock1,
      rate: [[5370ms, 0], [5370ms, 0.53659]]},
    {name: reads, dataset: seats1, block_size: 8, operations: {get_block: 1}, rate: [[5370ms, 0], [5370ms, 0.05]]}]}`,
		2)
	measureRatio := func(config simulator.Config) float64 {
		keyCount := countServedKeys(config.Scenario, run(t, config))
		config.NoAutoSplit = true
		return keyCount / countServedKeys(config.Scenario, run(t, config))
	}
	require.GreaterOrEqual(t, measureRatio(config), minGoodputRatio)
	config.HasNoLoans = true
	var violation error
	if ratio := measureRatio(config); ratio < minGoodputRatio {
		violation = fmt.Errorf("the goodput is %.2f of that with the scheduler paused", ratio)
	}
	knownbug.ExpectFailure(t, "colocation-displaces-other-load", "with the scheduler paused", violation)
}

//go:build !race

package simulator_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// The checkouts wait for the stock's lock, while every group is mostly idle.
func TestLockWaitsLeaveTheEstimatedCapacity(t *testing.T) {
	t.Parallel()
	config := newConfig(t, `{duration: 8s,
  datasets: [{name: seats, key: "seat/{i:06}", count: 50000, value_size: 8, presplit: true},
    {name: stock, key: "stock", count: 1, counter: 1}],
  streams: [{name: sale, dataset: seats, operations: {checkout: 1}, block_size: 1, stock_dataset: stock,
    idempotent: true, rate: 0.03}]}`, 4)
	config.NoAutoSplit = true
	config.HasNoLoans = true
	document := run(t, config)
	for _, sample := range document.GroupLoad {
		for group, utilization := range sample.Utilization {
			require.Less(t, utilization, 0.3, "group %d", group)
		}
	}
	for _, decision := range document.Decisions {
		var group, percent int
		_, err := fmt.Sscanf(decision.Detail, "group %d is at %d%% of its capacity", &group, &percent)
		require.False(t, err == nil && percent > 100, "group %d counts as overloaded, at %d%%", group, percent)
	}
}

// Each transaction writes four random keys. Together they are 2.4 times one group's capacity.
const randomTransactionsScenario = `{duration: 4s,
  datasets: [{name: a, key: "a/{i:06}", count: 500000, value_size: 8, presplit: %[1]t},
    {name: b, key: "b/{i:06}", count: 500000, counter: 1, presplit: %[1]t},
    {name: c, key: "c/{i:06}", count: 500000, counter: 1, presplit: %[1]t},
    {name: d, key: "d/{i:06}", count: 500000, counter: 1, presplit: %[1]t}],
  streams: [{name: sale, dataset: a, operations: {checkout: 1}, block_size: 1, stock_dataset: b,
    counter_datasets: [c, d], rate: [[1500ms, 0], [1500ms, 0.68]]}]}`

func TestRandomTransactionsAreSpreadIfTheGroupsCanCarryThem(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	require.Zero(t, countFailures(run(t, newConfig(t, fmt.Sprintf(randomTransactionsScenario, true), 8))))
	document := run(t, newConfig(t, fmt.Sprintf(randomTransactionsScenario, false), 8))
	require.Zero(t, countFailures(document), describeChanges(document))
}

// A group's disk serves a sixth of the operations that its core would. The targets have read nothing, so their
// estimates do not show that.
func TestSaleOnDiskBoundGroupsIsSpreadByOneChange(t *testing.T) {
	t.Parallel()
	for _, rate := range []string{"[[2s, 0], [2s, 0.6]]", "[[1s, 0], [6s, 0.9]]"} {
		config := newConfig(t, fmt.Sprintf(`{duration: 7s, datasets: [{name: seats, key: "seat/{i:07}", count: 300000}],
  streams: [{name: sale, dataset: seats, operations: {get: 1, hold: 1}, rate: %s}]}`, rate), 6)
		config.DiskReadRate = 0.25 * capacity
		document := run(t, config)
		require.Zero(t, countFailures(document), describeChanges(document))
		require.LessOrEqual(t, findLastUncleanTick(document), 24, describeChanges(document))
		require.Equal(t, 1, countReliefs(document), describeChanges(document))
		config.NoAutoSplit = true
		require.Positive(t, countFailures(run(t, config)))
	}
}

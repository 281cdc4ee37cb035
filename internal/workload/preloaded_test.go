package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/checker"
	"github.com/hollowbrook/hollowbrook/internal/scenario"
)

func TestCounterCheckNoticesALostPreload(t *testing.T) {
	played, err := scenario.Parse("counters.yaml", []byte(`
name: counters
duration: 1s
datasets: [{name: stock, key: "stock/{i:05}", count: 65537, counter: 20}]
streams: [{name: takes, dataset: stock, operations: {take: 1}, distribution: {type: uniform}, rate: 1}]
`), scenario.Scale{})
	require.NoError(t, err)
	counters := make([]Counter, maxCountersPerDataset) // As read from a cluster that has lost them.
	setPreloadedValues(counters, played)
	require.Equal(t, []int64{40, 20}, []int64{counters[0].Final, counters[1].Final})
	report := checker.NewReport()
	checkCounters([]Counter{{Initial: counters[1].Final}}, report)
	require.Error(t, report.Err())
}

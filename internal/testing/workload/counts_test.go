package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// countedScenario gives each stream a dataset of its own, which it visits several times in order, so
// that the number of state changes does not depend on timing.
const countedScenario = `
duration: 500ms
timeout: 30s
datasets:
  - {name: stock, key: "stock/{i}", count: 2, counter: 5}
  - {name: visits, key: "visits/{i}", count: 2, counter: 0}
  - {name: seats, key: "seat/{i}", count: 7}
  - {name: carts, key: "cart/{i}", count: 6, preload: true}
  - {name: users, key: "user/{i}", count: 5, preload: true}
streams:
  - {name: take, dataset: stock, operations: {take: 1}, distribution: {type: sequential}, rate: 200}
  - {name: increment, dataset: visits, operations: {increment: 1}, rate: 200}
  - {name: hold, dataset: seats, operations: {hold: 1}, ttl: 1h, distribution: {type: sequential}, rate: 200}
  - {name: delete, dataset: carts, operations: {delete: 1}, distribution: {type: sequential}, rate: 200}
  - {name: put, dataset: users, operations: {put: 1}, rate: 200}
  - {name: read, dataset: users, operations: {get: 1, scan: 1}, rate: 200}
`

func TestOnlyWritesThatChangeStateAreCounted(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	target := startTarget(t, localcluster.Options{Groups: 1, NoAutoSplit: true})
	for _, stream := range runChecked(t, target, parseScenario(t, countedScenario, 0)).Streams {
		expected := map[string]int64{
			"take": 2 * 5, "hold": 7, "delete": 6, "increment": stream.Succeeded, "put": stream.Succeeded, "read": 0,
		}
		require.Greater(t, stream.Succeeded, int64(50), stream.Name)
		require.Equal(t, expected[stream.Name], stream.StateChangingWrites, stream.Name)
	}
}

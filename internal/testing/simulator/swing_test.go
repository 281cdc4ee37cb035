//go:build !race

package simulator_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
	"github.com/hollowbrook/hollowbrook/internal/testing/simulator"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// swingScenario has 50 ranges on each of the first 6 of 8 groups. Its rate is for each range.
const swingScenario = `
duration: 100s
datasets:
  - {name: seats, key: "event/{n:04}/seat/{i:06}", instances: 400, count: 1000, preload: true, presplit: true}
streams:
  - {name: sales, dataset: seats, instances: [0, 299], operations: {put: 1}, rate: [%s]}
`

// The load of 6 groups swings 20% either side of the high watermark, with a period of 20 s.
func TestManySwingingRangesCauseBoundedChanges(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	settings := scheduler.DefaultSettings()
	var points []string
	for index := range 11 {
		points = append(points, fmt.Sprintf("[%ds, %g]", 10*index, settings.HighWatermark/50*(0.8+0.4*float64(index%2))))
	}
	played, err := scenario.Parse("swing.yaml", fmt.Appendf(nil, swingScenario, strings.Join(points, ", ")),
		scenario.Scale{Rate: capacity})
	require.NoError(t, err)
	config := simulator.Config{Scenario: played, GroupCount: 8, GroupCapacity: capacity, Settings: settings}
	document := run(t, config)
	require.NotEmpty(t, listChanges(document))
	require.LessOrEqual(t, len(listChanges(document)), 3*6, "more than three changes for each loaded group")
	require.Equal(t, -1, findLastUncleanSecond(document))
}

//go:build !race

package simulator_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// steadyLoad is constant puts on one route of each group.
type steadyLoad struct {
	groupCount int
	// putCapacity is the puts a second that fill a group.
	putCapacity float64
	valueSize   int
	// firstUtilization is that of the first group.
	firstUtilization, otherUtilization float64
}

func (l steadyLoad) play(t *testing.T, seconds int) *result.Document {
	config := newConfig(t, fmt.Sprintf(`{duration: %ds,
  datasets: [{name: users, key: "user/{n:03}/{i:04}", instances: %d, count: 1000, value_size: %d, preload: true,
    presplit: true}],
  streams: [{name: first, dataset: users, instances: [0, 0], operations: {put: 1}, rate: %g},
    {name: others, dataset: users, instances: [1, %d], operations: {put: 1}, rate: %g}]}`,
		seconds, l.groupCount, l.valueSize, l.firstUtilization*l.putCapacity/capacity, l.groupCount-1,
		l.otherUtilization*l.putCapacity/capacity), l.groupCount)
	config.GroupCapacity = l.putCapacity * sampler.EstimateCost(wire.OpPut, len("user/000/0000"), l.valueSize)
	document := run(t, config)
	require.Zero(t, countFailures(document))
	return document
}

// With so few operations, the counting error of an interval exceeds the distance to the high watermark.
func TestEvenSteadyLoadChangesNoRoute(t *testing.T) {
	t.Parallel()
	for _, load := range []steadyLoad{
		{4, 1000, 128, 0.78, 0.78}, {4, 1000, 64 << 10, 0.78, 0.78}, {4, 200, 128, 0.8, 0.8}, {4, 1000, 128, 0.92, 0.92},
		{12, 1000, 128, 0.83, 0.83},
	} {
		t.Run(fmt.Sprint(load), func(t *testing.T) {
			if load.groupCount > 4 {
				suite.RequireFull(t)
			}
			t.Parallel()
			require.Empty(t, describeChanges(load.play(t, 40)))
		})
	}
}

func TestUnevenSteadyLoadIsLevelledAndThenChangesNoRoute(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for _, load := range []steadyLoad{
		{4, 1000, 128, 0.95, 0.72}, {4, 1000, 64 << 10, 1.2, 0.6}, {4, 1000, 128, 0.84, 0.3},
	} {
		t.Run(fmt.Sprint(load), func(t *testing.T) {
			t.Parallel()
			document := load.play(t, 60)
			changes := listChanges(document)
			require.NotEmpty(t, changes)
			require.Less(t, len(changes), load.groupCount, describeChanges(document))
			require.Less(t, changes[len(changes)-1].AtS, 30.0, describeChanges(document))
		})
	}
}

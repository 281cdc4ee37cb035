package workload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWatermarkPrecedesEveryUnfinishedTask(t *testing.T) {
	var tracker watermarkTracker
	first := tracker.addTask(10)
	second := tracker.addTask(20)
	tracker.removeTask(first)
	require.EqualValues(t, 10, tracker.endPeriod(30))
	third := tracker.addTask(40)
	require.EqualValues(t, 10, tracker.endPeriod(50))
	tracker.removeTask(second)
	require.EqualValues(t, 40, tracker.endPeriod(60))
	tracker.removeTask(third)
	require.EqualValues(t, 70, tracker.endPeriod(70))
	require.Empty(t, tracker.periods)
}

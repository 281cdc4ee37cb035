package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/stages"
)

func TestStagesOfASampledOperationAddUpToItsLatency(t *testing.T) {
	f := newFakeCluster(t, 1)
	f.lookupDelay = 20 * time.Millisecond
	c := f.newClient(0)
	c.stageRecorder = &stages.Recorder{}
	f.world.RunFor(time.Millisecond)
	latency := c.runIncrement("a").latency

	histograms := &c.stageRecorder.GetHistograms()[stages.Writes]
	var times stages.Times
	for stage := range times {
		times[stage] = histograms[stage].Mean()
	}
	require.Equal(t, latency, times.Sum())
	require.Greater(t, times[stages.Client], f.lookupDelay)
	require.Equal(t, fakeLogTime, times[stages.Log])
	require.Greater(t, times[stages.Network], f.world.MinLatency)
}

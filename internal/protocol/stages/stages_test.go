package stages

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const ms = time.Millisecond

func TestStagesOfTwoHopsAddUpToTheLatency(t *testing.T) {
	times := NewNodeTimes(wire.NodeStages{Admission: 1 * ms, Log: 2 * ms, Apply: 3 * ms})
	times.AddHop(Gateway, Hop{SubmitTime: 500 * ms, SendTime: 504 * ms, ReceiveTime: 515 * ms, FinishTime: 516 * ms})
	reader := wire.NewReader(times.Append(nil))
	times = ReadTimes(&reader)
	require.NoError(t, reader.Err())
	times.AddHop(Client, Hop{SubmitTime: 0, SendTime: 7 * ms, ReceiveTime: 25 * ms, FinishTime: 27 * ms})
	expected := Times{
		Client: 7 * ms, Gateway: 4 * ms, Network: 7 * ms, Admission: 1 * ms, Log: 2 * ms, Apply: 3 * ms, Return: 3 * ms,
	}
	require.Equal(t, expected, times)
	require.Equal(t, 27*ms, times.Sum())
}

func TestSelectorSamplesEveryPositionOfAPipelineAlike(t *testing.T) {
	const pipelineLength, pipelineCount = 64, 6400
	var selector Selector
	var counts [pipelineLength]int
	for index := range pipelineLength * pipelineCount {
		if selector.SelectNext() {
			counts[index%pipelineLength]++
		}
	}
	for position, count := range counts {
		require.InDelta(t, pipelineCount>>sampleRateBits, count, 10, "position %d", position)
	}
}

func TestQuantilesOfMergedHistogramsAreCloseUpperBounds(t *testing.T) {
	var first, second Recorder
	for index := range 500 {
		first.RecordTimes(true, &Times{Log: time.Duration(index+1) * ms, Apply: time.Hour})
		second.RecordTimes(true, &Times{Log: time.Duration(index+501) * ms, Apply: -1})
	}
	histograms := first.GetHistograms()
	histograms.Merge(second.GetHistograms())
	log := &histograms[Writes][Log]
	require.Equal(t, 500500*time.Microsecond, log.Mean())
	for fraction, exact := range map[float64]time.Duration{0.001: ms, 0.5: 500 * ms, 0.99: 990 * ms} {
		require.GreaterOrEqual(t, log.GetQuantile(fraction), exact)
		require.LessOrEqual(t, log.GetQuantile(fraction), exact*9/8)
	}
	require.EqualValues(t, 1000, histograms[Writes][Apply].Count(), "durations beyond the range count too")
	require.Zero(t, histograms[Reads][Log].GetQuantile(0.5))

	first.Reset()
	require.Equal(t, &Histograms{}, first.GetHistograms())
}

// BenchmarkOperation measures the mean cost for one operation, sampled or not.
func BenchmarkOperation(b *testing.B) {
	var selector Selector
	var recorder Recorder
	for b.Loop() {
		if selector.SelectNext() {
			times := NewNodeTimes(wire.NodeStages{Admission: ms, Log: ms, Apply: ms})
			times.AddHop(Client, Hop{SendTime: ms, ReceiveTime: 5 * ms, FinishTime: 6 * ms})
			recorder.RecordTimes(true, &times)
		}
	}
}

package result

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

func record(series *Series, at, latency time.Duration, outcome Outcome, count int64) {
	recorder := NewRecorder(series.Timeout)
	recorder.RecordStart(at, count)
	recorder.RecordEnd(at, latency, outcome, count)
	recorder.Flush(series)
}

func TestFailuresCountAtTheTimeoutInTheirScheduledSecond(t *testing.T) {
	series := NewSeries("sale", 2*time.Second, time.Second)
	record(series, 950*time.Millisecond, 10*time.Millisecond, Changed, 970)
	record(series, 990*time.Millisecond, time.Millisecond, Failed, 20)
	record(series, 990*time.Millisecond, 1100*time.Millisecond, Changed, 10)
	stream := series.Summarize()
	require.Equal(t, Counts{Scheduled: 1000, Succeeded: 970, Failed: 30, StateChangingWrites: 970},
		stream.Seconds[0].Counts)
	require.InDelta(t, 10, stream.P50Ms, 0.1)
	require.InDelta(t, 1000, stream.P99Ms, 0)
	require.Equal(t, Second{Second: 1}, stream.Seconds[1])
	require.EqualValues(t, 30, stream.Ticks.Failed[9])
}

func TestMergeThroughJSONEqualsRecordingTogether(t *testing.T) {
	newSeries := func() *Series { return NewSeries("sale", time.Second, time.Second) }
	whole := newSeries()
	parts := []*Series{newSeries(), newSeries()}
	for index := range 500 {
		at := time.Duration(index) * 2 * time.Millisecond
		latency := time.Duration(index*index) * time.Microsecond
		record(whole, at, latency, Succeeded, 1)
		record(parts[index%2], at, latency, Succeeded, 1)
	}
	encoded, err := json.Marshal(parts[1])
	require.NoError(t, err)
	var decoded Series
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	parts[0].Merge(&decoded)
	require.Equal(t, whole.Summarize(), parts[0].Summarize())
}

func TestReliefNeedsThreeCleanSecondsInARow(t *testing.T) {
	series := NewSeries("sale", 12*time.Second, time.Second)
	record(series, 1200*time.Millisecond, 60*time.Millisecond, Succeeded, 5)
	record(series, 4000*time.Millisecond, 0, Failed, 2)
	record(series, 6000*time.Millisecond, 49*time.Millisecond, Succeeded, 5)
	record(series, 9000*time.Millisecond, 0, Failed, 1)
	require.Equal(t, []Episode{
		{
			StartSecond: 1, TimeToReliefS: new(4), StartMs: 1200, TimeToReliefMs: new(int64(2900)), DisturbedMs: 2900, Failed: 2,
		},
		{StartSecond: 9, StartMs: 9000, DisturbedMs: 100, Failed: 1},
	}, series.Summarize().Episodes)
}

func TestRecordingDoesNotAllocate(t *testing.T) {
	recorder := NewRecorder(time.Second)
	require.Zero(t, testing.AllocsPerRun(100, func() {
		recorder.RecordStart(0, 1)
		recorder.RecordEnd(0, time.Millisecond, Changed, 1)
	}))
}

func TestLongRunsHaveTicksOfOneSecond(t *testing.T) {
	played := &scenario.Scenario{Duration: 24 * time.Hour, Timeout: time.Second, Streams: make([]*scenario.Stream, 11)}
	series := NewScenarioSeries("sale", played)
	require.Len(t, series.Ticks, 24*3600)
	record(series, 7900*time.Millisecond, 0, Failed, 3)
	require.EqualValues(t, 3, series.SummarizeSecond(7).Failed)

	played.Duration = time.Hour
	require.Equal(t, TickInterval, NewScenarioSeries("sale", played).Interval)
}

func TestRecoveriesDivideTheRunAtStepsAndFaults(t *testing.T) {
	series := NewSeries("sale", 6*time.Second, time.Second)
	record(series, 1100*time.Millisecond, 0, Failed, 2)
	record(series, 1600*time.Millisecond, 60*time.Millisecond, Succeeded, 5)
	record(series, 5200*time.Millisecond, 0, Failed, 1)
	document := Document{StepsS: []float64{1}, Faults: []Fault{{AtS: 3.05, Action: "kill"}, {AtS: 5, Action: "pause"}}}
	document.AddStream(series)
	require.Equal(t, []Recovery{
		{Event: "step", AtS: 1, TimeToCleanMs: new(int64(700)), Failed: 2},
		{Event: "kill", AtS: 3.05, TimeToCleanMs: new(int64(0))},
		{Event: "pause", AtS: 5, Failed: 1},
	}, document.Streams[0].Recoveries)
}

package stagemetrics

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/stages"
)

func TestBucketsAreCumulativeAndLabelled(t *testing.T) {
	var recorder stages.Recorder
	recorder.RecordTimes(true, &stages.Times{stages.Log: 100 * time.Microsecond})
	recorder.RecordTimes(true, &stages.Times{stages.Log: 200 * time.Microsecond})
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(NewCollector("stage_seconds", &recorder))
	families, err := registry.Gather()
	require.NoError(t, err)
	require.Len(t, families[0].GetMetric(), 1)
	metric := families[0].GetMetric()[0]
	require.Equal(t, "write", metric.GetLabel()[0].GetValue())
	require.Equal(t, "log", metric.GetLabel()[1].GetValue())
	require.InDelta(t, 0.0003, metric.GetHistogram().GetSampleSum(), 1e-9)
	for index, bucket := range metric.GetHistogram().GetBucket()[:3] {
		require.InDelta(t, 64e-6*float64(int(1)<<index), bucket.GetUpperBound(), 1e-9)
		require.EqualValues(t, index, bucket.GetCumulativeCount())
	}
}

package sampler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

// measureCoreSpeed returns the reported speed of cores whose times grow by perSample, and the samples of 10 s.
func measureCoreSpeed(config sampler.Config, perSample platform.CoreSample) (speed float32, sampleCount int) {
	// The times before the process has started must not count.
	total := platform.CoreSample{ProbeTime: perSample.ProbeTime, StolenTime: time.Hour}
	config.SampleCores = func() platform.CoreSample {
		sampleCount++
		total.BusyTime += perSample.BusyTime
		total.IdleTime += perSample.IdleTime
		total.StolenTime += perSample.StolenTime
		return total
	}
	l := newLeader(config, 1)
	for range 10 * time.Second / sampler.TickInterval {
		if window := l.tick(); window != nil {
			speed = window.CoreSpeed
		}
	}
	return speed, sampleCount
}

func TestCoreSpeedCountsTheProbeAndTheStolenTime(t *testing.T) {
	const ms = time.Millisecond
	for expected, perSample := range map[float64]platform.CoreSample{
		1000: {ProbeTime: ms, BusyTime: 500 * ms, IdleTime: 500 * ms},
		500:  {ProbeTime: 2 * ms},
		400:  {ProbeTime: ms, BusyTime: 400 * ms, StolenTime: 600 * ms},
		900:  {ProbeTime: ms, BusyTime: 10 * ms, IdleTime: 800 * ms, StolenTime: 10 * ms},
	} {
		speed, sampleCount := measureCoreSpeed(sampler.Config{}, perSample)
		require.InDelta(t, expected, speed, 0.01)
		require.Equal(t, 10, sampleCount)
	}
}

func TestCoreSpeedIsOmittedIfUnknownOrLimited(t *testing.T) {
	speed, _ := measureCoreSpeed(sampler.Config{}, platform.CoreSample{})
	require.Zero(t, speed)
	speed, _ = measureCoreSpeed(sampler.Config{CapacityLimit: 1000}, platform.CoreSample{ProbeTime: time.Millisecond})
	require.Zero(t, speed)
}

func TestFloodSampleFactorAppliesOnlyToAnOverload(t *testing.T) {
	measureDetail := func(factor, putCount int, servedShare float64) (detail *pb.RouteDetail) {
		l := newLeader(sampler.Config{CapacityLimit: 100_000}, 1)
		l.SetFloodSampleFactor(factor)
		for range 10 {
			l.tick()
		}
		for range 3 {
			l.put(putCount, 0)
			l.RecordServed(servedShare * float64(putCount))
			l.now += sampler.SurgeWindow
			detail = l.Tick(l.now).Routes[0].Detail
		}
		return detail
	}
	usual := measureDetail(0, 1500, 0.3)
	dense := measureDetail(4, 1500, 0.3)
	require.Greater(t, dense.SampleCount, 2*usual.SampleCount)
	require.Len(t, dense.KeySuffixes, 4*len(usual.KeySuffixes))
	require.Len(t, measureDetail(4, 1500, 1).KeySuffixes, len(dense.KeySuffixes))
	require.Len(t, measureDetail(4, 900, 1).KeySuffixes, len(usual.KeySuffixes))
}

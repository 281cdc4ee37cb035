package platform

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessorCountFollowsTheLoad(t *testing.T) {
	var now, cpuTime time.Duration
	var counts []int
	s := &processorScaler{
		maxCount: 4, count: 4, getCPUTime: func() time.Duration { return cpuTime },
		setProcessorCount: func(count int) { counts = append(counts, count) },
	}
	runFor := func(duration time.Duration, usedCores float64) {
		for end := now + duration; now < end; now += time.Millisecond {
			cpuTime += time.Duration(usedCores * float64(time.Millisecond))
			s.sampleLoad(now)
		}
	}
	runFor(scaleDownDelay/2, 0.1)
	require.Empty(t, counts)
	runFor(time.Second, 0.1)
	runFor(time.Second, 0.5)
	require.Equal(t, []int{1}, counts)

	runFor(2*processorSampleInterval, 1)
	require.Equal(t, []int{1, 4}, counts, "a step has all processors within two samples")
	runFor(time.Second, 0.5)
	require.Equal(t, []int{1, 4}, counts, "a load between the thresholds changes nothing")
	runFor(time.Second, 0.1)
	require.Equal(t, []int{1, 4, 1}, counts)
}

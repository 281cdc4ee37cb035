//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestBurstOfThreeTimesTheCapacityKeepsGoodputAndEnds(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for seed, roundTrip := range []time.Duration{0, 60 * time.Millisecond} {
		for _, readPercent := range []int{0, 50, 100} {
			t.Run(fmt.Sprint(roundTrip, ", ", readPercent, "% reads"), func(t *testing.T) {
				t.Parallel()
				const capacityLimit = 4000
				c := startCluster(t, clusterOptions{seed: uint64(seed), groupCount: 1, capacityLimit: capacityLimit})
				c.operator.pauseScheduler()
				c.delayNodeLinks(roundTrip, roundTrip)
				// An increment costs about 0.76, and a get 0.4.
				peakRate := int(capacityLimit / (0.76 - 0.36*float64(readPercent)/100))
				load := c.startOpenLoop(8, peakRate/2)
				load.readPercent = readPercent
				c.runFor(time.Second)
				normal := load.measure(time.Second)
				load.rate = 3 * peakRate
				for range 4 {
					require.Greater(t, load.measure(time.Second).successRate, 0.9*float64(peakRate))
				}
				load.rate = peakRate / 2
				c.runFor(time.Second)
				later := load.measure(time.Second)
				require.Zero(t, later.failureCount)
				require.Less(t, later.p99, normal.p99+10*time.Millisecond)
				load.verify()
			})
		}
	}
}

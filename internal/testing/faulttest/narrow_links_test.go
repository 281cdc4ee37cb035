//go:build !race

package faulttest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// limitNodeLinks gives each direction between two nodes one unbounded buffer, which all their connections share.
func (c *cluster) limitNodeLinks(bytesPerSecond float64, roundTrip time.Duration) {
	idleTimes := map[[2]string]time.Duration{}
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if strings.HasPrefix(frame.From, "client") || strings.HasPrefix(frame.To, "client") {
			return simworld.Fate{}
		}
		link := [2]string{frame.From, frame.To}
		transferTime := time.Duration(float64(len(frame.Payload)) / bytesPerSecond * float64(time.Second))
		idleTimes[link] = max(idleTimes[link], c.world.Now()) + transferTime
		return simworld.Fate{Delay: idleTimes[link] - c.world.Now() + roundTrip/2}
	}
}

// The leader's own entries delay its heartbeats, which it must not take for distance.
func TestSaturatedLinksKeepTheirGoodput(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, peakRate = 400_000, 24_000
	for roundTrip, minShare := range map[time.Duration]float64{0: 0.9, 40 * time.Millisecond: 0.85} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{seed: 5, groupCount: 1})
			c.operator.pauseScheduler()
			c.limitNodeLinks(bytesPerSecond, roundTrip)
			load := c.startOpenLoop(4, 500)
			load.readPercent = 0
			c.runFor(time.Second)
			load.rate = 3 * peakRate
			require.Greater(t, load.measure(6*time.Second).successRate, minShare*peakRate)
			load.rate = 500
			c.runFor(time.Second)
			require.Zero(t, load.measure(time.Second).failureCount)
			require.Less(t, load.measure(time.Second).p99, roundTrip+30*time.Millisecond)
			load.verify()
		})
	}
}

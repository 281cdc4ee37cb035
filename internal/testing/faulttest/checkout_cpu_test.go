//go:build !race

package faulttest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const (
	// frameCPUTime and requestCPUTime model a core that sustains cpuLimitedCheckoutRate.
	frameCPUTime, requestCPUTime = 200 * time.Microsecond, 200 * time.Microsecond
	cpuLimitedCheckoutRate       = 2000
)

// chargeCPUTime pauses replica for each frame of a gateway and for each request in that, whether it admits or sheds
// the request. An artificial capacity charges only for what it admits.
func (c *cluster) chargeCPUTime(replica *machine) {
	const pauseInterval = 500 * time.Microsecond
	var unchargedTime time.Duration
	intercept := c.world.Intercept
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if frame.To == replica.name && frame.Kind == transport.KindData && strings.HasPrefix(frame.From, "gateway") {
			unchargedTime += frameCPUTime
			var request wire.Request
			for payload := frame.Payload; len(payload) > 0; unchargedTime += requestCPUTime {
				size, err := request.Decode(payload)
				require.NoError(c.t, err)
				payload = payload[size:]
			}
		}
		return intercept(frame)
	}
	var pauseReplica func()
	pauseReplica = func() {
		replica.process.Pause()
		c.world.After(unchargedTime, func() {
			replica.process.Resume()
			c.world.After(pauseInterval, pauseReplica)
		})
		unchargedTime = 0
	}
	pauseReplica()
}

// measureCPULimitedGoodput returns the sales of 400 clients of 8 gateways as a share of cpuLimitedCheckoutRate, when
// they offer loadFactor times that rate.
func measureCPULimitedGoodput(t *testing.T, loadFactor float64) float64 {
	const measuredSeconds = 2
	l := startCheckoutOverload(t, checkoutOverloadOptions{
		clientCount: 400, gatewayCount: 8, seatGroupCount: 1, buyerGroupCount: 1, nodeDelay: time.Millisecond,
		hasNoCapacityLimit: true,
	})
	for _, replica := range append(l.getFollowers(1), l.waitForLeader(1)) { // A slow leader hands over.
		l.chargeCPUTime(replica)
	}
	l.offerCheckouts(cpuLimitedCheckoutRate/4, time.Second)
	l.offerCheckouts(loadFactor*cpuLimitedCheckoutRate, 2*time.Second)
	counts := l.offerCheckouts(loadFactor*cpuLimitedCheckoutRate, measuredSeconds*time.Second)
	l.waitForOutcomes()
	t.Log(counts)
	return float64(counts.soldCount) / measuredSeconds / cpuLimitedCheckoutRate
}

func TestStockWhoseCoreIsTheLimitKeepsItsPeakInAnOverload(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	require.Greater(t, measureCPULimitedGoodput(t, 0.9), 0.85, "the core does not sustain the peak")
	var violation error
	if share := measureCPULimitedGoodput(t, 3); share < 0.85 {
		violation = fmt.Errorf("the goodput is %.2f of the peak", share)
	}
	knownbug.ExpectFailure(t, "overloaded-stock-loses-goodput", "of the peak", violation)
}

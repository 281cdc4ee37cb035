//go:build !race

package faulttest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// maxLeaderFrameRate is per second. It is nearly twice the frames that direct clients send at peakCheckoutRate.
const maxLeaderFrameRate = 2500

// limitFrameRate makes receiver handle rate frames of clients and gateways a second. Those of nodes cost nothing, but
// wait in the same queue, as for a core.
func (c *cluster) limitFrameRate(receiver *machine, rate int) {
	intercept := c.world.Intercept
	var busyUntil time.Duration
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		fate := intercept(frame)
		if frame.To != receiver.name {
			return fate
		}
		busyUntil = max(busyUntil, c.world.Now())
		if strings.HasPrefix(frame.From, "client") || strings.HasPrefix(frame.From, "gateway") {
			busyUntil += time.Second / time.Duration(rate)
		}
		fate.Delay += busyUntil - c.world.Now()
		return fate
	}
}

// measureFrameLimitedGoodput returns the sales of 400 clients as a share of peakCheckoutRate, when they offer
// loadFactor times that rate. The simulation charges nothing for a frame, so the stock's leader gets a limit.
func measureFrameLimitedGoodput(t *testing.T, gatewayCount int, loadFactor float64) float64 {
	const measuredSeconds = 2
	l := startCheckoutOverload(t, checkoutOverloadOptions{
		clientCount: 400, gatewayCount: gatewayCount, seatGroupCount: 3, buyerGroupCount: 3,
		nodeDelay: 2 * time.Millisecond,
	})
	l.limitFrameRate(l.waitForLeader(1), maxLeaderFrameRate)
	l.offerCheckouts(peakCheckoutRate/2, 3*time.Second)
	l.offerCheckouts(loadFactor*peakCheckoutRate, 2*time.Second)
	counts := l.offerCheckouts(loadFactor*peakCheckoutRate, measuredSeconds*time.Second)
	l.waitForOutcomes()
	t.Log(counts)
	return float64(counts.soldCount) / measuredSeconds / peakCheckoutRate
}

func TestHundredsOfDirectClientsKeepThePeakOfCheckoutsInAnOverload(t *testing.T) {
	t.Parallel()
	var violation error
	if share := measureFrameLimitedGoodput(t, 0, 3); share < 0.85 {
		violation = fmt.Errorf("the goodput is %.2f of the peak", share)
	}
	knownbug.ExpectFailure(t, "clients-without-gateways-go-direct", "of the peak", violation)
}

func TestFrameLimitPermitsThePeakOfDirectClientsAndAnOverloadThroughAGateway(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	require.Greater(t, measureFrameLimitedGoodput(t, 0, 0.95), 0.85)
	require.Greater(t, measureFrameLimitedGoodput(t, 1, 3), 0.85)
}

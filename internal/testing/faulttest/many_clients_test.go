//go:build !race

package faulttest

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// checkoutLoad is an open loop of transactions, each from a random one of many clients.
type checkoutLoad struct {
	*cluster
	clients      []*transactionClient
	timeout      time.Duration
	drawCheckout func() coordinator.Transaction
	pendingCount int
}

// checkoutCounts describes the checkouts that have started in one interval.
type checkoutCounts struct {
	soldCount int
	// declinedCount is those with a failed step, and refusedCount those that have failed as overloaded and not applied.
	declinedCount, refusedCount int
	// timeoutCount is all other failures.
	timeoutCount int
	// maxLatency is that of the slowest outcome.
	maxLatency, totalRefusalLatency time.Duration
}

func (c *checkoutCounts) String() string {
	return fmt.Sprintf("%d sold, %d declined, %d refused after a mean of %s, %d timed out, latency up to %s", c.soldCount,
		c.declinedCount, c.refusedCount, c.totalRefusalLatency/time.Duration(max(c.refusedCount, 1)), c.timeoutCount,
		c.maxLatency)
}

// newCheckoutLoad distributes clientCount clients over gatewayCount gateways. With 0 gateways, they go directly.
func (c *cluster) newCheckoutLoad(clientCount, gatewayCount int, timeout time.Duration) *checkoutLoad {
	l := &checkoutLoad{cluster: c, timeout: timeout}
	gateways := c.startGateways(gatewayCount)
	for index := range clientCount {
		gatewayName := ""
		if gatewayCount > 0 {
			gatewayName = gateways[index%gatewayCount].name
		}
		l.clients = append(l.clients, c.newTransactionClient(gatewayName))
	}
	return l
}

// delayNodeFrames delays each frame that a node sends. That adds delay to a client's round trip, and twice as much to a
// log round.
func (c *cluster) delayNodeFrames(delay time.Duration) {
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if strings.HasPrefix(frame.From, "client") || strings.HasPrefix(frame.From, "gateway") {
			return simworld.Fate{}
		}
		return simworld.Fate{Delay: delay}
	}
}

func (l *checkoutLoad) startCheckout(counts *checkoutCounts) {
	startTime := l.world.Now()
	l.pendingCount++
	drawElement(l.cluster, l.clients).submitUnrecorded(l.drawCheckout(), l.timeout, func(outcome *transactionOutcome) {
		l.pendingCount--
		latency := l.world.Now() - startTime
		switch {
		case errors.Is(outcome.err, dispatch.ErrOverloaded) && errors.Is(outcome.err, dispatch.ErrNotApplied):
			counts.refusedCount++
			counts.totalRefusalLatency += latency
			return
		case outcome.err != nil:
			l.trace("checkout from %s: %v", startTime, outcome.err)
			counts.timeoutCount++
			return
		case outcome.Status == wire.StatusOK:
			counts.soldCount++
		default:
			require.True(l.t, outcome.Status.IsStepFailure(), "seed %d: status %s", l.seed, outcome.Status)
			counts.declinedCount++
		}
		counts.maxLatency = max(counts.maxLatency, latency)
	})
}

// offerCheckouts starts rate checkouts a second at Poisson times for duration. The counts are complete after
// waitForOutcomes.
func (l *checkoutLoad) offerCheckouts(rate float64, duration time.Duration) *checkoutCounts {
	counts := &checkoutCounts{}
	l.addCheckouts(counts, rate, duration)
	return counts
}

// addCheckouts is offerCheckouts with existing counts.
func (l *checkoutLoad) addCheckouts(counts *checkoutCounts, rate float64, duration time.Duration) {
	endTime := l.world.Now() + duration
	var scheduleNext func()
	scheduleNext = func() {
		if delay := time.Duration(l.random.ExpFloat64() / rate * float64(time.Second)); l.world.Now()+delay < endTime {
			l.world.After(delay, func() {
				l.startCheckout(counts)
				scheduleNext()
			})
		}
	}
	scheduleNext()
	l.runFor(duration)
}

func (l *checkoutLoad) waitForOutcomes() {
	l.waitUntil("all checkouts", func() bool { return l.pendingCount == 0 })
}

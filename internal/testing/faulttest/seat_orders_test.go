//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The seats' group would stay overloaded with the orders on it, and no seat is too hot for a cut.
func TestNoColocationOfOrdersDelaysTheSpreadOfTheirSeats(t *testing.T) {
	t.Parallel()
	const seatCount, capacity, rate = 2000, 10_000, 4000
	for _, orderPercent := range []int{30, 60} {
		c := startCluster(t, clusterOptions{
			seed: *firstSeed, groupCount: 6, capacityLimit: capacity, scrubInterval: time.Hour,
		})
		c.operator.finishChange(newSplit(newCut("order/", 2)))
		l := c.newCheckoutLoad(8, 0, time.Second)
		l.drawCheckout = func() (hold coordinator.Transaction) {
			first := c.random.IntN(seatCount)
			for index := range 2 + c.random.IntN(5) {
				seat := newPut(fmt.Sprintf("event/seat/%05d", first+index), "held")
				seat.Condition = wire.ConditionAbsent
				hold.Operations = append(hold.Operations, seat)
			}
			if c.random.IntN(100) < orderPercent {
				hold.Operations = append(hold.Operations, newPut(fmt.Sprint("order/", c.random.Uint64()), "paid"))
			}
			return hold
		}
		l.offerCheckouts(rate/40, 3*time.Second)
		counts := l.offerCheckouts(rate, time.Second)
		l.waitForOutcomes()
		t.Logf("%d%% with an order: %s", orderPercent, counts)
		for _, decision := range c.operator.listDecisions() {
			require.NotEqual(t, string(scheduler.ReasonColocation), decision.Reason, decision)
		}
		require.Zero(t, counts.refusedCount+counts.timeoutCount)
	}
}

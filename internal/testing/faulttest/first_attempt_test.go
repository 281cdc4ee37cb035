//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Each repeat comes from a new process whose clock has stepped back, so it states the age of a first attempt.
func TestTimeOfAFirstAttemptReachesItsGroupOnEveryPath(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	c.operator.finishChange(newSplit(newCut("z", targetGroup)))
	c.operator.setRetention(time.Second)
	for _, gatewayName := range []string{"", c.startGateways(1)[0].name} {
		c.runFor(5 * time.Second)
		order := newIncrement("single/" + gatewayName)
		order.IdempotencyKey = []byte("order")
		order.SetFirstAttempt(c.newClient().process.WallTime().UnixMilli(), 0)
		transaction := coordinator.Transaction{
			Operations:     []wire.Operation{newIncrement("a/" + gatewayName), newIncrement("z/" + gatewayName)},
			IdempotencyKey: order.IdempotencyKey,
			FirstAttempt:   coordinator.GetFirstAttempt(&order.Options),
		}
		for _, expected := range []wire.Status{wire.StatusOK, wire.StatusRetentionExceeded} {
			k := c.newTransactionClient(gatewayName)
			require.Equal(t, expected, k.execute(order).Status)
			k.waitForOutcome(k.submitUnrecorded(transaction, waitTimeout/2, func(*transactionOutcome) {}), expected)
			c.runFor(40 * time.Second)
		}
	}
}

//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// Each checkout has one hot key more than the anchor and its loans, so it locks that key.
func TestGoodputOfCheckoutsAboveTheCapacityOfALockedKey(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const sustainedRate, period, timeout = 15, 8 * time.Second, 2 * time.Second
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 3, scrubInterval: time.Hour})
	c.operator.pauseScheduler()
	prefixes := []string{"t/", "u/"}
	for index, prefix := range prefixes {
		c.operator.finishChange(newSplit(newCut(prefix, keyspace.GroupID(2+index))))
	}
	takeStock := newIncrement("stock")
	takeStock.Options = wire.Options{Delta: -1, HasLowerBound: true}
	steps := []wire.Operation{takeStock}
	owner := c.newTransactionClient("")
	owner.execute(newPut("stock", "1000000"))
	for index := range wire.MaxLoanCount + 1 {
		key := fmt.Sprint(prefixes[index%len(prefixes)], index)
		owner.execute(newPut(key, "0"))
		steps = append(steps, newIncrement(key))
	}
	l := c.newCheckoutLoad(4, 0, timeout)
	l.drawCheckout = func() coordinator.Transaction { return coordinator.Transaction{Operations: steps} }
	c.delayNodeFrames(5 * time.Millisecond)
	l.offerCheckouts(sustainedRate/3, period)
	sustained := l.offerCheckouts(sustainedRate, period)
	l.waitForOutcomes()
	l.offerCheckouts(4*sustainedRate, timeout)
	overloaded := l.offerCheckouts(4*sustainedRate, period)
	l.offerCheckouts(4*sustainedRate, timeout)
	l.waitForOutcomes()
	t.Logf("sustained: %s; overloaded: %s", sustained, overloaded)
	require.Zero(t, sustained.refusedCount+sustained.timeoutCount)
	require.GreaterOrEqual(t, float64(overloaded.soldCount), 0.85*float64(sustained.soldCount))
}

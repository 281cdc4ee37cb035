//go:build !race

package faulttest

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The load of TestPreviousReleaseSharesHotKeysWithThisOne, except that no buyer waits for a script. The transactions go
// on for longer than the timeout, so a script that they starve fails.
func TestScriptsOnTwoCountersDoNotStarveBesideTransactions(t *testing.T) {
	t.Parallel()
	const buyerCount, timeout = 40, 1500 * time.Millisecond
	const source = "return {redis.call('INCR', KEYS[1]), redis.call('INCR', KEYS[2])}"
	keys := []string{"a/counter", "z/counter"}
	for _, isOutdated := range []bool{false, true} {
		t.Run(fmt.Sprint("isOutdated=", isOutdated), func(t *testing.T) {
			t.Parallel()
			c, clients := startTwoCounterCluster(t, *firstSeed)
			c.operator.pauseScheduler()
			gateway := c.newScriptClient()
			gateway.isOutdated = isOutdated
			clients[0].readValues(keys...)
			gateway.readValues(keys...)
			c.delayNodeLinks(2*time.Millisecond, 4*time.Millisecond)
			endTime := c.world.Now() + 2*timeout
			scripts := &checkoutOutcomes{}
			transactions := &checkoutOutcomes{}
			runningCount := buyerCount
			var buyNext func(usesScripts bool)
			buyNext = func(usesScripts bool) {
				callTime := c.world.Now()
				finishOrder := func(outcomes *checkoutOutcomes, err error) {
					outcomes.add(c.world.Now()-callTime, true, err)
					c.world.After(0, func() { buyNext(usesScripts) })
				}
				switch {
				case callTime >= endTime:
					runningCount--
				case usesScripts && c.random.IntN(2) == 0:
					job := newScriptJob(source, keys)
					job.done = func(*scriptJob) { finishOrder(scripts, job.err) }
					gateway.submitJobs(timeout, job)
				default:
					order := coordinator.Transaction{Operations: []wire.Operation{newIncrement(keys[0]), newIncrement(keys[1])}}
					clients[0].submitUnrecorded(order, timeout, func(o *transactionOutcome) { finishOrder(transactions, o.err) })
				}
			}
			for index := range buyerCount {
				buyNext(index%4 == 0)
			}
			c.waitUntil("the buyers", func() bool { return runningCount == 0 })
			t.Logf("scripts: %s; transactions: %s", scripts, transactions)
			require.Zero(t, scripts.failureCount+transactions.failureCount)
			total := strconv.Itoa(scripts.soldCount + transactions.soldCount)
			require.Equal(t, []string{total, total}, clients[0].readValues(keys...))
		})
	}
}

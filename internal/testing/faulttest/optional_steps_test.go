//go:build !race

package faulttest

import (
	"errors"
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The commands of an EXEC are optional steps: one that fails leaves the others to commit.
func TestOptionalStepsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		c := startCluster(t, clusterOptions{seed: seed, groupCount: 2, logLimits: tinyLogLimits})
		c.operator.commitChange(newSplit(newCut(formatKey(randomKeyCount/2), targetGroup)))
		events := map[string]int{"failed optional steps": 0, "unknown outcomes": 0}
		countOutcome := func(submitted *transactionOutcome) {
			if errors.Is(submitted.err, dispatch.ErrUnknownOutcome) {
				events["unknown outcomes"]++
			}
			for _, result := range submitted.Results {
				if result.Status != wire.StatusOK {
					events["failed optional steps"]++
				}
			}
		}
		drawOperations := c.newMixedTransactions()
		clients := []*transactionClient{c.newTransactionClient(""), c.newTransactionClient("")}
		isStopped := false
		var submitNext func(k *transactionClient)
		submitNext = func(k *transactionClient) {
			if isStopped {
				return
			}
			operations := drawOperations()
			for index := range operations {
				if c.random.IntN(4) > 0 {
					operations[index].Flags |= wire.FlagOptional
				}
			}
			k.submitTransaction(operations, 2*time.Millisecond+c.drawDuration(time.Second), func(done *transactionOutcome) {
				countOutcome(done)
				c.world.After(c.drawDuration(40*time.Millisecond), func() { submitNext(k) })
			})
		}
		for _, k := range clients {
			submitNext(k)
		}
		c.disturbCoordinators(clients, &isStopped)
		c.injectRandomFaults(newRandom(^seed), faults)
		isStopped = true
		c.verifyTransactions()
		return events
	})
}

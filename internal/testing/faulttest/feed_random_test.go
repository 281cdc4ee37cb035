//go:build !race

package faulttest

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// runRandomFeedFaults runs one seed with a feed that has retention, and returns the counts of its events.
func runRandomFeedFaults(t *testing.T, seed uint64, retention time.Duration) map[string]int {
	random := newRandom(^seed)
	options := clusterOptions{seed: seed, groupCount: 2 + int(seed%2), scrubInterval: shortScrubInterval}
	options.cutsImportingSpans = seed%4 == 2
	if random.IntN(4) > 0 {
		options.logLimits = tinyLogLimits
	}
	c := startCluster(t, options)
	c.loadBulkData(randomKeyCount, 1<<(8+random.IntN(8)))
	c.operator.commitChange(newSplit(newCut(formatKey(1+random.IntN(randomKeyCount-1)), targetGroup)))
	gatewayName := c.startGateways(1)[0].name
	clients := []*transactionClient{c.newTransactionClient(gatewayName), c.newTransactionClient("")}
	for _, k := range clients {
		k.startTransactionWorkers(1, 100*time.Millisecond, time.Second, c.newMixedTransactions())
	}
	c.newClient().startWorkers(2, 50*time.Millisecond, 3*time.Second, c.newMixedOperations(randomKeyCount))
	c.runFor(c.drawDuration(100 * time.Millisecond))
	c.operator.createFeed(retention)
	audit := c.startFeedAudit(clients, gatewayName)
	audit.mayExpire = retention == 0
	if seed%3 == 0 { // All stamps are then a day ahead of the time, as after a leader with such a clock.
		clients[1].engine.Stamps().Observe(c.getStampAhead(24 * time.Hour))
	}
	c.disturbCoordinators(clients, &audit.isStopped)
	c.injectRandomFaults(random, faults)
	audit.isStopped = true
	c.verifyTransactions()
	audit.verify(c.newClient())

	events := c.countEvents()
	delete(events, "scheduler changes")
	maps.Copy(events, audit.counts)
	return events
}

func TestFeedInMemoryUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int { return runRandomFeedFaults(t, seed, 0) })
}

// No fault may make a reader fail, whatever the age of its cursor.
func TestDurableFeedUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		return runRandomFeedFaults(t, seed, wire.MaxFeedRetention)
	})
}

// Each checkout raises the total by one, so its events must have every value, in order.
func TestFeedHasEachWriteOfALentKeyUnderRandomFaults(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		s := startContendedSale(t, seed)
		s.operator.createFeed(wire.MaxFeedRetention)
		audit := s.startFeedAudit(nil, "")
		s.repeatBursts()
		if seed%2 == 0 {
			s.disturbCoordinators(s.clients, &s.isStopped)
		}
		s.injectRandomFaults(newRandom(^seed), faults)
		s.endFaults()
		audit.isStopped = true
		s.finish()
		s.verifyTransactions()
		audit.verify(s.newClient())
		var total int64
		overtakenCount := 0
		for _, event := range audit.history.Events {
			if string(event.Key) == s.totalKey {
				total++
				require.Equal(t, total, parseBalance(string(event.Value)), "seed %d", seed)
			}
			if event.IsOvertaken {
				overtakenCount++
			}
		}
		require.Equal(t, s.acknowledgedTotal, total, "seed %d", seed)
		return map[string]int{"overtaken events": overtakenCount}
	})
}

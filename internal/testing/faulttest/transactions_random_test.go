//go:build !race

package faulttest

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// newMixedTransactions returns a source of transactions of every kind on the keys of [cluster.newMixedOperations].
// Half of those that write also put a new key, which shows for good whether they have committed.
func (c *cluster) newMixedTransactions() func() []wire.Operation {
	drawOperation := c.newMixedOperations(randomKeyCount)
	orderCount := 0
	return func() (operations []wire.Operation) {
		isReadOnly := c.random.IntN(4) == 0
		usedKeys := map[string]bool{}
		for count := 2 + c.random.IntN(4); len(operations) < count; {
			operation := drawOperation()
			key := string(operation.Key)
			if operation.Opcode == wire.OpScan || usedKeys[key] {
				continue
			}
			usedKeys[key] = true
			if isReadOnly {
				operation = newGet(key)
			}
			if operation.Opcode == wire.OpGet && c.random.IntN(6) == 0 {
				operation.Condition = wire.ConditionRevision
				operation.ExpectedRevision = c.keys[key]
			}
			operations = append(operations, operation)
		}
		if !isReadOnly && c.random.IntN(2) == 0 {
			orderCount++
			key := fmt.Sprintf("%s/order/%x-%d", formatKey(c.random.IntN(randomKeyCount)), c.random.Uint32(), orderCount)
			operations = append(operations, newPut(key, "ordered"))
		}
		return operations
	}
}

// disturbCoordinators crashes or pauses one of clients from time to time, while it has a transaction in progress.
// A route change follows, which may move what the client has abandoned.
func (c *cluster) disturbCoordinators(clients []*transactionClient, isStopped *bool) {
	c.world.After(c.drawDuration(drawElement(c, []time.Duration{20 * time.Millisecond, time.Second})), func() {
		if *isStopped {
			return
		}
		switch k := drawElement(c, clients); {
		case len(k.pending) == 0:
		case c.random.IntN(3) == 0:
			k.process.Pause()
			c.world.After(c.drawDuration(3*timing.ResolveDelay), k.process.Resume)
		default:
			k.crash(drawElement(c, []func(*simworld.Process){(*simworld.Process).Kill, (*simworld.Process).PowerOff}))
		}
		if !c.stallsTarget() { // The catalog cancels no handoff while its target finishes others.
			(&faultInjector{cluster: c}).requestRandomChange()
		}
		c.disturbCoordinators(clients, isStopped)
	})
}

// repeatBackups checks one backup after another until the bank stops. It returns a test for the end of the last.
func (b *bank) repeatBackups() (isFinished func() bool) {
	c := b.cluster
	b.events["finished backups"] = 0
	var last *backup
	var startNext func()
	startNext = func() {
		if b.isStopped {
			return
		}
		last = c.startBackup(func(finished *backup) {
			if finished.err == nil { // The faults may destroy both pins of a group.
				require.NoError(c.t, b.checkValues(finished.values, finished.startTime), "seed %d: the backup from %s", c.seed,
					finished.startTime)
				b.events["finished backups"]++
			}
			c.world.After(c.drawDuration(api.MinLogPauseInterval), startNext)
		})
	}
	startNext()
	return func() bool { return last.isDone }
}

// runRandomTransactions runs one seed, and returns its verified cluster and the counts of its events.
func runRandomTransactions(t *testing.T, seed uint64, adjustments ...func(*clusterOptions)) (*cluster, map[string]int) {
	random := newRandom(^seed)
	options := clusterOptions{seed: seed, groupCount: 2 + int(seed%2), scrubInterval: shortScrubInterval}
	if random.IntN(4) > 0 {
		options.logLimits = tinyLogLimits
	}
	if seed%5 == 0 {
		options.capacityLimit = 400 // The scheduler acts too.
	}
	c := startCluster(t, options.adjust(adjustments))
	c.loadBulkData(randomKeyCount, 1<<(8+random.IntN(8)))
	c.operator.commitChange(newSplit(newCut(formatKey(1+random.IntN(randomKeyCount-1)), targetGroup)))

	gatewayName := ""
	if seed%4 == 3 {
		gatewayName = c.startGateways(1)[0].name
	}
	clients := []*transactionClient{
		c.newTransactionClient(gatewayName), c.newTransactionClient(""), c.newTransactionClient(""),
	}
	for _, k := range clients {
		timeout := 20*time.Millisecond + c.drawDuration(3*time.Second)
		k.startTransactionWorkers(1, 60*time.Millisecond, timeout, c.newMixedTransactions())
	}
	// The timeout of this worker ends at one of the steps of its transactions.
	shortTimeout := 2*time.Millisecond + c.drawDuration(4*time.Millisecond)
	clients[1].startTransactionWorkers(1, 600*time.Millisecond, shortTimeout, c.newMixedTransactions())
	c.newClient().startWorkers(3, 50*time.Millisecond, 3*time.Second, c.newMixedOperations(randomKeyCount))
	b := c.startBank(clients)
	c.disturbCoordinators(clients, &b.isStopped)
	areBackupsFinished := func() bool { return true }
	if seed%3 != 1 {
		areBackupsFinished = b.repeatBackups()
	}
	if seed%7 == 0 {
		c.runFor(100 * time.Millisecond)
		c.expireSessions()
	}
	c.injectRandomFaults(random, faults)
	b.verify()
	c.waitUntil("the last backup", areBackupsFinished)
	c.verifyTransactions()
	final := c.waitForBackup(c.startBackup(nil))
	require.NoError(t, b.checkValues(final.values, final.startTime), "seed %d: the final backup", seed)

	events := c.countEvents()
	delete(events, "scheduler changes") // TestHotBlocksAreSplit requires those.
	maps.Copy(events, b.events)
	events["transactions of crashed coordinators"] = 0
	events["transactions that were not applied"] = 0
	for _, k := range clients {
		events["answered transactions"] += k.successCount
		for _, err := range k.failures {
			if errors.Is(err, errCrashed) {
				events["transactions of crashed coordinators"]++
			} else if errors.Is(err, dispatch.ErrNotApplied) {
				events["transactions that were not applied"]++
			}
		}
	}
	return c, events
}

func TestTransactionsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		_, events := runRandomTransactions(t, seed)
		return events
	})
}

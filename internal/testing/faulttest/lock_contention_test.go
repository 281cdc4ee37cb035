//go:build !race

package faulttest

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/node"
)

const (
	contentionDuration = 4 * time.Second
	contentionTimeout  = 2 * contentionDuration
	// maxScriptConflictCount is that of package combiner, which needs real goroutines.
	maxScriptConflictCount = 3
)

// contention is closed loops of every kind of operation that takes or waits for locks, on a few counters.
type contention struct {
	*cluster
	keys      []string
	isStopped bool
	// runningCount counts the loops that have not ended.
	runningCount int
	// expectedValues counts the acknowledged increments of each key.
	expectedValues map[string]int
	// maxLatencies and counts are by the kind of loop.
	maxLatencies map[string]time.Duration
	counts       map[string]int
}

// contender is one loop's client.
type contender struct {
	*contention
	client *transactionClient
	caller *dispatch.Caller
}

// startLoop repeats run with random keys. run calls done once, after its operation has succeeded.
func (c *contention) startLoop(kind string, run func(k *contender, keys []string, done func())) {
	k := &contender{contention: c, client: c.newTransactionClient("")}
	k.caller = k.client.engine.NewCaller(nil)
	maxInterval := drawElement(c.cluster, []time.Duration{time.Millisecond, 5 * time.Millisecond, 20 * time.Millisecond})
	c.runningCount++
	var runNext func()
	runNext = func() {
		if c.isStopped {
			c.runningCount--
			return
		}
		var keys []string
		for _, index := range c.random.Perm(len(c.keys))[:2+c.random.IntN(min(len(c.keys)-1, 3))] {
			keys = append(keys, c.keys[index])
		}
		startTime := c.world.Now()
		run(k, keys, func() {
			c.maxLatencies[kind] = max(c.maxLatencies[kind], c.world.Now()-startTime)
			c.counts[kind]++
			c.world.After(c.drawDuration(maxInterval), runNext)
		})
	}
	runNext()
}

func (k *contender) getDeadline() time.Duration {
	return k.client.process.Monotonic() + contentionTimeout
}

func (k *contender) transact(
	operations []wire.Operation, reservation *coordinator.Reservation, done func(*coordinator.Outcome),
) {
	transaction := coordinator.Transaction{Operations: operations, Reservation: reservation}
	callback := func(_ uint64, outcome *coordinator.Outcome, err error) {
		require.NoError(k.t, err, "seed %d: transaction on %q", k.seed, listKeys(operations))
		for _, operation := range operations {
			if outcome.Status == wire.StatusOK && operation.Opcode.IsWrite() {
				k.expectedValues[string(operation.Key)]++
			}
		}
		done(outcome)
	}
	require.NoError(k.t, k.client.coordinator.SubmitAs(k.caller, &transaction, k.getDeadline(), callback, 0))
}

func newOperations(keys []string, newOperation func(key string) wire.Operation) (operations []wire.Operation) {
	for _, key := range keys {
		operations = append(operations, newOperation(key))
	}
	return operations
}

func (k *contender) incrementKeys(keys []string, done func()) {
	k.transact(newOperations(keys, newIncrement), nil, func(*coordinator.Outcome) { done() })
}

func (k *contender) readKeys(keys []string, done func()) {
	k.transact(newOperations(keys, newGet), nil, func(*coordinator.Outcome) { done() })
}

func (k *contender) incrementFirstKey(keys []string, done func()) {
	increment := newIncrement(keys[0])
	require.NoError(k.t, k.caller.Submit(&increment, k.getDeadline(), func(_ uint64, _ *wire.Result, err error) {
		require.NoError(k.t, err, "seed %d", k.seed)
		k.expectedValues[keys[0]]++
		done()
	}, 0))
}

// runScript increments keys as a gateway runs a script: it reads them, and commits on the condition that they are
// unchanged. After maxScriptConflictCount conflicts it first reserves those that have had one.
func (k *contender) runScript(keys []string, done func()) {
	var contendedKeys [][]byte
	conflictCount := 0
	var firstConflictTime time.Duration
	var reservation *coordinator.Reservation
	var startRound func()
	handleOutcome := func(outcome *coordinator.Outcome) {
		reservation.Release()
		if outcome.Status == wire.StatusOK {
			done()
			return
		}
		firstConflictTime = cmp.Or(firstConflictTime, k.world.Now())
		conflictCount++
		failedKey := []byte(keys[outcome.FailedIndex])
		if index, found := slices.BinarySearchFunc(contendedKeys, failedKey, bytes.Compare); !found {
			contendedKeys = slices.Insert(contendedKeys, index, failedKey)
		}
		keys[0], keys[outcome.FailedIndex] = keys[outcome.FailedIndex], keys[0] // The first key must be reserved.
		startRound()
	}
	commitKeys := func(read *coordinator.Outcome) {
		increments := newOperations(keys, newIncrement)
		for index := range increments {
			increments[index].Condition = wire.ConditionRevision
			increments[index].ExpectedRevision = read.Results[index].Revision
		}
		k.transact(increments, reservation, handleOutcome)
	}
	loadKeys := func() { k.transact(newOperations(keys, newGet), reservation, commitKeys) }
	startRound = func() {
		if conflictCount < maxScriptConflictCount {
			loadKeys()
			return
		}
		k.counts["reservations"]++
		conflictTime := k.world.Now() - firstConflictTime
		reservation = k.client.coordinator.Reserve(k.caller, contendedKeys, conflictTime, k.getDeadline(), loadKeys)
	}
	startRound()
}

func runContention(t *testing.T, seed uint64) map[string]int {
	base, k := startThreeGroups(t, clusterOptions{seed: seed, scrubInterval: time.Hour})
	base.operator.finishChange(newSplit(newCut("t", targetGroup)))
	c := &contention{
		cluster: base, expectedValues: map[string]int{}, maxLatencies: map[string]time.Duration{}, counts: map[string]int{},
	}
	prefixes := []string{"a", "z", "t"}[:1+seed%3]
	for index := range 3 + c.random.IntN(4) {
		key := fmt.Sprint(prefixes[index%len(prefixes)], "/", index)
		c.keys = append(c.keys, key)
		c.expectedValues[key] = 1
		k.submitUnrecorded(coordinator.Transaction{Operations: []wire.Operation{newIncrement(key)}}, contentionTimeout,
			func(*transactionOutcome) {})
	}
	c.runFor(100 * time.Millisecond)
	for range seed % 8 {
		c.startLoop("scripts", (*contender).runScript)
	}
	for range 1 + c.random.IntN(3) {
		c.startLoop("transactions", (*contender).incrementKeys)
	}
	for range 1 + c.random.IntN(2) {
		c.startLoop("reads", (*contender).readKeys)
		c.startLoop("single-key writes", (*contender).incrementFirstKey)
	}
	c.runFor(contentionDuration)
	c.isStopped = true
	c.waitUntil("the end of the loops", func() bool { return c.runningCount == 0 })
	t.Logf("seed %d: %d groups, %d keys, maximum latencies %v", seed, len(prefixes), len(c.keys), c.maxLatencies)

	for _, m := range c.machines {
		if storage, isStorage := m.server.(*node.Node); isStorage {
			require.Zero(t, storage.GetTransactionStats().ResolvedAbortCount, "seed %d: %s ended a lock", seed, m.name)
		}
	}
	// A starved operation ends only with the other loops. A script takes several rounds, and each may conflict.
	for kind, limit := range map[string]time.Duration{
		"single-key writes": timing.MaxParkTime / 2, "reads": contentionDuration / 2,
		"transactions": contentionDuration / 2, "scripts": contentionDuration * 3 / 4,
	} {
		require.Less(t, c.maxLatencies[kind], limit, "seed %d: %s", seed, kind)
	}
	reads := coordinator.Transaction{Operations: newOperations(c.keys, newGet)}
	final := k.waitForOutcome(k.submitUnrecorded(reads, contentionTimeout, func(*transactionOutcome) {}), wire.StatusOK)
	for index, key := range c.keys {
		require.Equal(t, strconv.Itoa(c.expectedValues[key]), string(final.Results[index].Value), "seed %d: %s", seed, key)
	}
	c.pollUntil(c.describeTransactionState)
	return c.counts
}

// Without faults, a cycle of waits would last until a leader's timeout ends it.
func TestContendedLocksCauseNoDeadlockOrStarvation(t *testing.T) {
	t.Parallel()
	runSeeds(t, runContention)
}

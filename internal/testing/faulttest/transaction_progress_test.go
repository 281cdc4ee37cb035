//go:build !race

package faulttest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/node"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// A commit round is a round trip from the client to a leader, and one from there to a follower.
func TestIdleTransactionTakesOneCommitRoundOnOneGroupAndTwoOnSeveral(t *testing.T) {
	const latency = 5 * time.Millisecond
	t.Parallel()
	c, k := startThreeGroups(t, clusterOptions{seed: 1, scrubInterval: time.Hour}) // A scrub round delays the next entry.
	c.world.MinLatency = latency
	c.world.MaxLatency = latency
	seats := []string{formatKey(0), formatKey(1), formatKey(2), formatKey(4)}
	for expected, keys := range [][]string{1: seats, 2: append(seats, "z/order")} {
		if keys != nil {
			c.runFor(time.Second)
			startTime := c.world.Now()
			k.waitForOutcome(k.startTransaction(newWrites(keys, "held")...), wire.StatusOK)
			require.InDelta(t, expected, float64(c.world.Now()-startTime)/float64(4*latency), 0.1)
		}
	}
}

// delayCommits makes each commit of k arrive long after its prepares, as a large one does on a slow link.
func (k *transactionClient) delayCommits(delay time.Duration) {
	k.cluster.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if frame.From != k.name || !hasOpcode(frame, wire.OpCommit) {
			return simworld.Fate{}
		}
		return simworld.Fate{Delay: delay}
	}
}

func TestTransactionCommitsAlthoughEveryAttemptIsSlow(t *testing.T) {
	c, k := startTransactionTest(t)
	k.delayCommits(time.Second)
	k.waitForOutcome(k.startTransaction(newPut(anchorKey, "new"), newPut(lockedKey, "new")), wire.StatusOK)
	c.requireBothValues("new")
	c.verifyTransactions()
}

// The lock moves before its resolve time.
func TestLocksOfASlowAttemptEndAfterACrash(t *testing.T) {
	c, k := startTransactionTest(t)
	k.delayCommits(time.Second)
	leader := c.waitForLeader(sourceGroup)
	k.startTransaction(newPut(anchorKey, "new"), newPut(lockedKey, "new"))
	c.waitUntil("the second attempt", func() bool { return leader.getTransactionStats().Prepares[wire.StatusOK] == 2 })
	k.crash((*simworld.Process).Kill)
	crashTime := c.world.Now()
	c.operator.finishChange(newSplit(newCut(lockedKey, targetGroup)))
	c.requireBothValues("old")
	require.InDelta(t, 2*time.Second, c.world.Now()-crashTime, float64(time.Second/2))
	c.verifyTransactions()
}

// Each key is the anchor of half of the transactions and locked by the others.
func TestOpposedTransactionsAndSingleKeyOperationsAllProgress(t *testing.T) {
	c, _ := startTransactionTest(t)
	keys := []string{movedKey, "z/count"}
	committedCount := 0
	for index := range 16 {
		k := c.newTransactionClient("")
		transaction := coordinator.Transaction{
			Operations: []wire.Operation{newIncrement(keys[index%2]), newIncrement(keys[1-index%2])},
		}
		var repeat func(*transactionOutcome)
		repeat = func(*transactionOutcome) {
			if !k.isStopped {
				committedCount++
				k.submitUnrecorded(transaction, 2*clientTimeout, repeat)
			}
		}
		repeat(nil)
	}
	reader := c.newTransactionClient("")
	audit := coordinator.Transaction{Operations: []wire.Operation{newGet(keys[0]), newGet(keys[1])}}
	read := func() []wire.Result {
		submitted := reader.submitUnrecorded(audit, 2*clientTimeout, func(*transactionOutcome) {})
		return reader.waitForOutcome(submitted, wire.StatusOK).Results
	}
	for range 10 {
		results := read()
		require.Equal(t, string(results[0].Value), string(results[1].Value))
		reader.wait(reader.submit(newGet(movedKey), clientTimeout, nil))
		c.runFor(100 * time.Millisecond)
	}
	for _, k := range c.clients {
		k.stopWorkers()
		require.Empty(t, k.failures, k.name)
	}
	require.Equal(t, fmt.Sprint(committedCount), string(read()[0].Value))
}

// Each transaction writes its key only if the other's is absent.
func TestOnlyOneOfTwoTransactionsThatCheckEachOthersKeyCommits(t *testing.T) {
	c, first := startTransactionTest(t)
	newClaim := func(written, checked string) []wire.Operation {
		check := newGet(checked)
		check.Condition = wire.ConditionAbsent
		return []wire.Operation{newPut(written, "claimed"), check}
	}
	held := first.runToStep(beforeCommit, newClaim("z/claim", "a/claim")...)
	second := c.newTransactionClient("")
	other := second.startTransaction(newClaim("a/claim", "z/claim")...)
	put := second.start(newPut("a/claim", "plain"))
	c.runFor(100 * time.Millisecond)
	require.False(t, other.isDone || put.isDone)
	c.endFaults()
	c.verifyTransactions()
	require.False(t, held.Status == wire.StatusOK && other.Status == wire.StatusOK)
}

func (m *machine) getTransactionStats() store.TransactionStats {
	return m.server.(*node.Node).GetTransactionStats()
}

// fillIntentTable abandons transactions of the largest size on keys with prefix, which group owns, until it refuses
// intents. Their anchor is on thirdGroup, which must be isolated.
func (c *cluster) fillIntentTable(group keyspace.GroupID, prefix string) {
	k := c.newTransactionClient("")
	k.execute(newGet(anchorKey))
	k.execute(newGet(prefix))
	c.block([]string{k.name}, getNames(c.groups[thirdGroup]))
	value := strings.Repeat("v", wire.MaxTransactionSize/wire.MaxTransactionKeyCount-32)
	for index := range 5 {
		large := coordinator.Transaction{
			Operations: []wire.Operation{newPut(anchorKey, "old")}, IdempotencyKey: fmt.Append(nil, prefix, index),
		}
		for offset := range wire.MaxTransactionKeyCount - 1 {
			large.Operations = append(large.Operations, newPut(fmt.Sprintf("%s/%d/%d", prefix, index, offset), value))
		}
		k.submitUnrecorded(large, waitTimeout/2, func(*transactionOutcome) {})
	}
	leader := c.waitForLeader(group)
	countRefusals := func() uint64 { return leader.getTransactionStats().Prepares[wire.StatusOverloaded] }
	earlierCount := countRefusals()
	c.waitUntil("a full table", func() bool { return countRefusals() > earlierCount })
	k.crash((*simworld.Process).Kill)
	c.runFor(100 * time.Millisecond)
}

// A full table must still move, reach a new replica, leave other keys usable, and empty.
func TestFullTableOfIntentsMovesAndIsResolved(t *testing.T) {
	suite.RequireFull(t)
	c, k := startTransactionTest(t)
	c.isolateThirdGroup()
	c.fillIntentTable(sourceGroup, movedKey)
	expected := c.waitForLeader(sourceGroup).getTransactionStats().IntentBytes
	c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
	rebuilt := c.getFollowers(targetGroup)[0]
	rebuilt.replaceDisk(vfs.NewCrashableMem())
	rebuilt.start()
	c.waitUntilSettled()
	require.Equal(t, expected, rebuilt.getTransactionStats().IntentBytes)
	k.execute(newPut(lockedKey, "old"))
	c.endFaults()
	c.pollUntil(c.describeTransactionState)
	c.requireBothValues("old")
}

// The start time of a transaction comes from the cluster's time, which these clients have yet to learn.
func TestClientsWithWrongClocksCommitTransactions(t *testing.T) {
	c, _ := startTransactionTest(t)
	for _, offset := range []time.Duration{-day, -299 * time.Second, 59 * time.Second, day} {
		k := &transactionClient{client: c.newClientWithClockOffset(offset)}
		k.startCoordinator()
		for range 2 {
			increments := []wire.Operation{newIncrement(movedKey), newIncrement("z/count")}
			k.waitForOutcome(k.submitTransaction(increments, clientTimeout, nil), wire.StatusOK)
		}
	}
	c.verifyTransactions()
}

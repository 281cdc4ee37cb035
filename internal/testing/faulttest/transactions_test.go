//go:build !race

package faulttest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// The anchor of a transaction on anchorKey and then lockedKey is on thirdGroup, and its intent on sourceGroup.
const anchorKey = "z/anchor"

var lockedKey = formatKey(5)

// startTransactionTest returns a cluster in which both keys have the value "old".
func startTransactionTest(t *testing.T) (*cluster, *transactionClient) {
	t.Parallel()
	c, k := startThreeGroups(t, clusterOptions{seed: 1, logLimits: tinyLogLimits, scrubInterval: shortScrubInterval})
	k.execute(newPut(anchorKey, "old"))
	k.execute(newPut(lockedKey, "old"))
	return c, k
}

func (k *transactionClient) runPutsToStep(step transactionStep) *transactionOutcome {
	return k.runToStep(step, newPut(anchorKey, "new"), newPut(lockedKey, "new"))
}

func (c *cluster) requireBothValues(expected string) {
	c.t.Helper()
	require.Equal(c.t, []string{expected, expected}, c.newTransactionClient("").readValues(anchorKey, lockedKey))
}

// isolateThirdGroup keeps the leaders of the other groups from resolving their intents.
func (c *cluster) isolateThirdGroup() {
	c.disconnect(getNames(c.groups[thirdGroup]), getNames(slices.Concat(c.groups[sourceGroup], c.groups[targetGroup])))
}

// Both keys change their groups between the commit and its resolution, as in yugabyte-db issue 30555.
func TestCommittedTransactionSurvivesSplitsBeforeItsResolution(t *testing.T) {
	c, k := startTransactionTest(t)
	k.runPutsToStep(afterCommit)
	k.crash((*simworld.Process).Kill)
	c.operator.finishChange(newSplit(newCut(lockedKey, targetGroup), newCut(anchorKey, sourceGroup)))
	require.NotEmpty(t, c.describeTransactionState(), "the moves must end before the resolution")
	c.requireBothValues("new")
	c.verifyTransactions()
}

// The coordinator asks again after the commit record has been deleted, as a feed did in cockroach issue 119270.
func TestForgottenCommitIsNeverReportedAsNotApplied(t *testing.T) {
	t.Parallel()
	for name, forgetsSession := range map[string]bool{"stored result": false, "forgotten session": true} {
		t.Run(name, func(t *testing.T) {
			c, k := startTransactionTest(t)
			submitted := k.runToStep(afterCommit, newIncrement(anchorKey+"/count"), newIncrement(movedKey))
			k.process.Pause()
			c.pollUntil(c.describeTransactionState)
			for _, group := range []keyspace.GroupID{sourceGroup, thirdGroup} {
				c.waitForLeader(group).powerOff()
			}
			if forgetsSession {
				c.setClockOffsets(c.machines, timing.SessionRetention+time.Minute)
				c.runFor(time.Second)
				c.operator.acceptClock()
				c.runFor(time.Second)
			}
			c.operator.finishChange(newSplit(newCut(anchorKey, targetGroup)))
			k.process.Resume()
			c.runFor(2 * timing.ConnectionTimeout) // The client replaces the connection that holds the reply.
			c.endFaults()
			c.waitUntil("the outcome", func() bool { return submitted.isDone })
			if forgetsSession {
				require.ErrorIs(t, submitted.err, dispatch.ErrUnknownOutcome)
			} else {
				k.waitForOutcome(submitted, wire.StatusOK)
			}
			require.Equal(t, []string{"1", "1"}, k.readValues(anchorKey+"/count", movedKey))
			c.verifyTransactions()
		})
	}
}

// Locks and decisions are replicated state, unlike the read timestamp of tikv issue 8468. They also reach a replica
// that has missed splits and merges, unlike the events of cockroach issues 43967 and 44878.
func TestIntentsAndCommitRecordsReachNewLeaders(t *testing.T) {
	t.Parallel()
	for name, changeLeader := range map[string]func(*cluster, keyspace.GroupID){
		"power loss": func(c *cluster, group keyspace.GroupID) {
			forEach(c.groups[group], (*machine).powerOff)
			forEach(c.groups[group], (*machine).start)
		},
		"rebuilt replica": func(c *cluster, group keyspace.GroupID) {
			rebuilt := c.getFollowers(group)[0]
			rebuilt.replaceDisk(vfs.NewCrashableMem())
			snapshotCount := c.logs.getCount("installed a snapshot")
			writer := c.newClient()
			prefix := map[keyspace.GroupID]string{sourceGroup: "k", thirdGroup: "zz"}[group]
			for index := range 40 { // These entries make the group truncate its log.
				writer.execute(newPut(fmt.Sprint(prefix, index), fmt.Sprintf("%4096d", index)))
			}
			c.operator.finishChange(newSplit(newCut(prefix+"1", group)))
			c.operator.finishChange(newMerge(prefix + "1"))
			rebuilt.start()
			c.waitUntil("the rebuild", rebuilt.isReady)
			require.Greater(c.t, c.logs.getCount("installed a snapshot"), snapshotCount)
			request := &pb.TransferLeadershipRequest{Group: uint32(group), Name: rebuilt.name}
			c.runFor(2 * time.Second) // The catalog learns from a heartbeat that the replica is ready.
			invoke(c, c.operator.catalog, api.TransferLeadership, request)
			c.waitUntil("the transfer", rebuilt.server.IsLeader)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, k := startTransactionTest(t)
			k.runPutsToStep(afterCommit)
			k.crash((*simworld.Process).Kill)
			c.isolateThirdGroup()
			changeLeader(c, sourceGroup)
			changeLeader(c, thirdGroup)
			reader := c.newClient()
			read := reader.start(newGet(lockedKey))
			c.runFor(2 * time.Second)
			require.False(t, read.isDone, "a read of the locked key returned %q", read.result.Value)
			c.endFaults()
			require.Equal(t, "new", string(reader.wait(read).Value))
			c.verifyTransactions()
		})
	}
}

// The commit passes the arrival check, but follows the Release of its second key in the log, as in redis issue 2515.
func TestCommitBehindTheFenceOfItsSecondKeyTakesTwoPhases(t *testing.T) {
	c, k := startTransactionTest(t)
	c.operator.finishChange(newSplit(newCut(movedKey, sourceGroup)))
	c.block(getNames(c.groups[targetGroup]), getNames(c.groups[sourceGroup]))
	c.operator.commitChange(newMove(movedKey, targetGroup))
	c.runFor(20 * time.Millisecond)
	k.readValues(formatKey(0), movedKey) // The client learns the handoff's generation.
	process := c.waitForLeader(sourceGroup).process
	process.SetStalled("apply", true)
	c.endFaults()
	c.waitUntil("the release", func() bool { return c.observer.hasReached(pb.HandoffReport_RELEASED) })
	submitted := k.startTransaction(newIncrement(formatKey(0)), newIncrement(movedKey))
	c.runFor(10 * time.Millisecond)
	process.SetStalled("apply", false)
	k.waitForOutcome(submitted, wire.StatusOK)
	c.waitUntilSettled()
	require.Equal(t, []string{"1", "1"}, k.readValues(formatKey(0), movedKey))
	c.verifyTransactions()
}

// No outcome depends on where the cuts are, unlike in cockroach issues 42833 and 103690.
func TestOutcomesAreTheSameForEveryPlacementOfTheKeys(t *testing.T) {
	t.Parallel()
	const keyCount = 4
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 3})
	k := c.newTransactionClient("")
	for placement := range 27 {
		var keys []string
		var cuts []*pb.RouteCut
		for index, digits := 0, placement; index < keyCount; index, digits = index+1, digits/3 {
			keys = append(keys, formatKey(placement*keyCount+index))
			cuts = append(cuts, newCut(keys[index], keyspace.GroupID(1+digits%3)))
		}
		c.operator.commitChange(newSplit(cuts...))
		hold := func(value string, keys ...string) (operations []wire.Operation) {
			for _, key := range keys {
				operations = append(operations, newPut(key, value))
				operations[len(operations)-1].Condition = wire.ConditionAbsent
			}
			return operations
		}
		k.waitForOutcome(k.startTransaction(hold("first", keys[2:]...)...), wire.StatusOK)
		refused := k.waitForOutcome(k.startTransaction(hold("second", keys[:3]...)...), wire.StatusConditionFailed)
		require.Equal(t, 2, refused.FailedIndex)
		require.Equal(t, "first", string(refused.Failure.Value))
		require.Equal(t, []string{"", "", "first", "first"}, k.readValues(keys...), "placement %d", placement)
	}
	c.verifyTransactions()
}

// Some transaction crosses every possible cut, which must not prevent the split, as in cockroach issue 103672.
func TestHotBlocksAreSplit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 3, capacityLimit: 200})
	c.newTransactionClient("").startTransactionWorkers(16, 100*time.Millisecond, waitTimeout/2, func() []wire.Operation {
		first := c.random.IntN(100)
		var operations []wire.Operation
		for offset := range 4 {
			operations = append(operations, newIncrement(formatKey(first+offset)))
		}
		return operations
	})
	require.True(t, c.runUntil(func() bool { return c.observer.hasReached(pb.HandoffReport_DELETED) }, 5*time.Second))
	c.runFor(500 * time.Millisecond)
	c.verifyTransactions()
	require.Empty(t, c.clients[0].failures)
}

// Routes change as fast as they can during the backups, as in yugabyte-db issue 26607.
func TestBackupsDuringASplitStormHoldWholeTransactions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 3})
	clients := []*transactionClient{c.newTransactionClient(""), c.newTransactionClient("")}
	b := c.startBank(clients)
	c.disturbCoordinators(clients, &b.isStopped)
	areBackupsFinished := b.repeatBackups()
	injector := &faultInjector{cluster: c}
	for range 200 {
		injector.requestRandomChange()
		c.runFor(25 * time.Millisecond)
	}
	b.verify()
	c.waitUntil("the last backup", areBackupsFinished)
	c.verifyTransactions()
	require.Greater(t, b.events["finished backups"], 3)
	require.Greater(t, c.observer.countHandoffs(pb.HandoffReport_DELETED), 50)
}

func TestBackupDecidesAnIntentAtEveryStep(t *testing.T) {
	t.Parallel()
	for index, step := range transactionSteps {
		t.Run(step.String(), func(t *testing.T) {
			c, k := startTransactionTest(t)
			k.runPutsToStep(step)
			c.isolateThirdGroup()
			expected := "new"
			if index < slices.Index(transactionSteps, afterCommit) {
				expected = "old"
			}
			require.Equal(t, map[string]string{anchorKey: expected, lockedKey: expected},
				c.waitForBackup(c.startBackup(nil)).values)
		})
	}
}

// The leader has discarded the intent, and the anchor has moved twice, when the commit arrives.
func TestLateCommitOfAResolvedTransactionIsRefused(t *testing.T) {
	c, k := startTransactionTest(t)
	k.runPutsToStep(beforeCommit)
	k.process.Pause()
	c.pollUntil(c.describeTransactionState)
	c.operator.finishChange(newSplit(newCut(anchorKey, targetGroup)))
	c.newClient().execute(newPut(lockedKey, "old"))
	k.process.Resume()
	c.endFaults()
	k.stopWorkers()
	c.requireBothValues("new")
	c.verifyTransactions()
}

// The commit has applied, but its reply is lost, so the coordinator must leave the intent to the leaders.
func TestCommitThatTimesOutHasAnUnknownOutcomeAndStaysWhole(t *testing.T) {
	c, k := startTransactionTest(t)
	c.block(getNames(c.groups[thirdGroup]), []string{k.name})
	puts := []wire.Operation{newPut(anchorKey, "new"), newPut(lockedKey, "new")}
	submitted := k.submitTransaction(puts, timing.ResolveDelay/2, nil)
	c.waitUntil("the timeout", func() bool { return submitted.isDone })
	require.ErrorIs(t, submitted.err, dispatch.ErrUnknownOutcome)
	c.requireBothValues("new")
	c.verifyTransactions()
}

// Both the coordinator and the anchor's leader give up their finishes, and must keep the commit record.
func TestCommitRecordOutlastsAnOutageOfItsParticipant(t *testing.T) {
	c, k := startTransactionTest(t)
	submitted := k.runPutsToStep(afterCommit)
	forEach(c.groups[sourceGroup], (*machine).kill)
	c.world.Heal()
	k.waitForOutcome(submitted, wire.StatusOK)
	c.runFor(15 * time.Second)
	c.endFaults()
	c.requireBothValues("new")
	c.verifyTransactions()
}

// An unconditional put needs no record from the source, but must still wait for the lock that has moved.
func TestBlindPutAtATargetWaitsForAMovedIntent(t *testing.T) {
	c, k := startTransactionTest(t)
	c.loadBulkData(stepKeyCount, 24<<10)
	k.runPutsToStep(beforeFinish)
	c.isolateThirdGroup()
	c.operator.commitChange(newSplit(newCut(movedKey, targetGroup)))
	c.waitForPhase(pb.HandoffReport_ACQUIRED)
	c.disconnect(getNames(c.groups[sourceGroup]), getNames(c.groups[targetGroup]))
	writer := c.newClient()
	writer.execute(newPut(formatKey(6), "not locked"))
	put := writer.start(newPut(lockedKey, "newest"))
	c.runFor(100 * time.Millisecond)
	require.False(t, put.isDone)
	c.endFaults()
	writer.wait(put)
	c.pollUntil(c.describeTransactionState)
	writer.requireValue(lockedKey, "newest")
	c.verifyTransactions()
}

// The intent is finished at the target. A copy that had stayed at the source would overwrite the later put.
func TestFinishedIntentDoesNotReturnWithItsKey(t *testing.T) {
	c, k := startTransactionTest(t)
	submitted := k.runPutsToStep(beforeFinish)
	c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
	c.endFaults()
	k.waitForOutcome(submitted, wire.StatusOK)
	k.execute(newPut(lockedKey, "newest"))
	c.operator.finishChange(newMove(movedKey, sourceGroup))
	require.Empty(t, c.describeTransactionState())
	k.requireValue(lockedKey, "newest")
	c.verifyTransactions()
}

// A transaction has found a key that then expires under its lock. Whoever sees the key absent must see the commit.
// It commits only if the anchor's time lags, and so still precedes the expiry.
func TestKeyThatExpiresUnderALockIsNotSeenAbsentBeforeTheCommit(t *testing.T) {
	t.Parallel()
	reads := map[string]wire.Operation{
		"get":  newGet(lockedKey),
		"scan": {Opcode: wire.OpScan, Key: []byte(lockedKey), Options: wire.Options{Limit: 1}},
	}
	for _, operation := range []wire.Operation{newGet(lockedKey), newPut(lockedKey, "sold")} {
		operation.Condition = wire.ConditionPresent
		for name, read := range reads {
			t.Run(fmt.Sprintf("%s under the lock of a %s", name, operation.Opcode), func(t *testing.T) {
				c, k := startTransactionTest(t)
				c.restartOnOwnClocks(thirdGroup, -20*time.Second)
				c.disconnect(c.endpoints, getNames(c.groups[thirdGroup]))
				k.waitForOutcome(k.expireUnderLock(operation, read), wire.StatusOK)
				c.verifyTransactions()
			})
			t.Run(fmt.Sprintf("%s under the lock of a late %s", name, operation.Opcode), func(t *testing.T) {
				c, k := startTransactionTest(t)
				k.waitForOutcome(k.expireUnderLock(operation, read), wire.StatusConditionFailed)
				require.Equal(t, []string{"old", ""}, k.readValues(anchorKey, lockedKey))
				c.verifyTransactions()
			})
		}
	}
}

// expireUnderLock delays the commit of operation, which is on lockedKey, until that key has expired and read has begun.
func (k *transactionClient) expireUnderLock(operation, read wire.Operation) *transactionOutcome {
	c := k.cluster
	k.putWithTTL(lockedKey, 100*time.Millisecond)
	submitted := k.runToStep(beforeCommit, newPut(anchorKey, "new"), operation)
	c.runFor(150 * time.Millisecond)
	reader := c.newTransactionClient("")
	reader.execute(newPut(formatKey(0), "advances the log time"))
	reader.submit(read, waitTimeout/2, func(*outcome) { reader.start(newGet(anchorKey)) })
	reader.startTransaction(newGet(lockedKey), newGet(anchorKey))
	c.runFor(100 * time.Millisecond)
	for _, name := range getNames(c.machines) {
		c.world.SetBlocked(k.name, name, false)
		c.world.SetBlocked(name, k.name, false)
	}
	return submitted
}

// The groups' log times differ by 20 s, and the keys of a hold must still expire at one log time.
func TestKeysOfATransactionHaveOneExpiry(t *testing.T) {
	c, k := startTransactionTest(t)
	c.restartOnOwnClocks(sourceGroup, -20*time.Second)
	holds := []wire.Operation{newPut(anchorKey, "held"), newPut(lockedKey, "held")}
	for index := range holds {
		holds[index].Expiry = time.Minute.Milliseconds()
	}
	results := k.waitForOutcome(k.startTransaction(holds...), wire.StatusOK).Results
	require.Positive(t, results[0].ExpiresAt)
	require.Equal(t, results[0].ExpiresAt, results[1].ExpiresAt)
	require.Equal(t, results[0].ExpiresAt, k.execute(newGet(lockedKey)).ExpiresAt)
	c.verifyTransactions()
}

// The repeat's own prepare fails because of the first call, and the keys have changed their groups since.
func TestRepeatWithAnIdempotencyKeyGetsTheFirstOutcomeAfterMoves(t *testing.T) {
	c, k := startTransactionTest(t)
	hold := newPut(formatKey(6), "held")
	hold.Condition = wire.ConditionAbsent
	order := coordinator.Transaction{
		Operations: []wire.Operation{newIncrement("z/count"), hold, newIncrement(formatKey(9))}, IdempotencyKey: []byte("1"),
	}
	execute := func() coordinator.Outcome {
		return k.waitForOutcome(k.submitUnrecorded(order, waitTimeout/2, func(*transactionOutcome) {}), wire.StatusOK).Outcome
	}
	first := execute()
	for _, change := range []*pb.ManualChangeRequest{
		newSplit(newCut(formatKey(7), targetGroup)), newMove("z", targetGroup), newMove(formatKey(6), targetGroup),
	} {
		c.operator.finishChange(change)
		require.Equal(t, first, execute())
	}
	c.pollUntil(c.describeTransactionState)
	require.Equal(t, []string{"1", "1"}, k.readValues("z/count", formatKey(9)))
}

// The anchor's log time lags by more than the TTL, which must not have passed at once for the other group.
func TestLaggingAnchorShortensNoTimeToLive(t *testing.T) {
	const ttl = 10 * time.Second
	c, k := startTransactionTest(t)
	c.restartOnOwnClocks(thirdGroup, -2*ttl)
	c.disconnect(c.endpoints, getNames(c.groups[thirdGroup]))
	holds := []wire.Operation{newPut(anchorKey, "held"), newPut(lockedKey, "held")}
	for index := range holds {
		holds[index].Expiry = ttl.Milliseconds()
	}
	results := k.waitForOutcome(k.startTransaction(holds...), wire.StatusOK).Results
	require.Equal(t, results[0].ExpiresAt, results[1].ExpiresAt)
	c.runFor(ttl - time.Second)
	for _, key := range []string{anchorKey, lockedKey} {
		require.Equal(t, results[0].ExpiresAt, k.execute(newGet(key)).ExpiresAt, key)
	}
	c.runFor(2 * time.Second)
	require.False(t, k.isFound(lockedKey))
}

// No leader has needed the route of the anchor before the catalog stops.
func TestAbandonedLocksEndWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	for step, expected := range map[transactionStep]string{beforeCommit: "old", afterCommit: "new"} {
		t.Run(expected, func(t *testing.T) {
			c, k := startTransactionTest(t)
			reader := c.newClient()
			reader.execute(newGet(lockedKey))
			forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
			k.runPutsToStep(step)
			k.crash((*simworld.Process).PowerOff)
			read := reader.start(newGet(lockedKey))
			c.runFor(4 * timing.ResolveDelay)
			require.True(t, read.isDone, "the key is still locked")
			require.Equal(t, expected, string(read.result.Value))
			c.pollUntil(c.describeTransactionState)
		})
	}
}

//go:build !race

package faulttest

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// sendMessage runs one message of the commit protocol, which the history does not record.
func (k *client) sendMessage(
	opcode wire.Opcode, key string, message wire.Transaction, steps ...wire.Operation,
) (header wire.TransactionResult) {
	c := k.cluster
	for _, step := range steps {
		message.Steps = step.Append(message.Steps)
	}
	isDone := false
	operation := &wire.Operation{Opcode: opcode, Key: []byte(key), Value: message.Append(nil)}
	require.NoError(c.t, k.engine.Submit(operation, k.process.Monotonic()+waitTimeout/2,
		func(_ uint64, result *wire.Result, err error) {
			require.NoError(c.t, err)
			require.Equal(c.t, wire.StatusOK, result.Status)
			_ = header.Decode(result.Value) // A finish has no value.
			isDone = true
		}, 0))
	c.waitUntil(opcode.String(), func() bool { return isDone })
	return header
}

// Each case has a committed transaction whose intents remain, and an undecided one. The span with their intents
// stalls in one phase of its move.
func TestBackupDecidesIntentsInEveryPhaseOfAMove(t *testing.T) {
	isPartlyImported := matchTargetSpanState(func(spanState *ownership.SpanState) bool {
		return len(spanState.Imported) > 0
	})
	for name, isReached := range map[string]func(*cluster) bool{
		"prepared":        func(c *cluster) bool { return c.observer.hasReached(pb.HandoffReport_PREPARED) },
		"released":        func(c *cluster) bool { return c.observer.hasReached(pb.HandoffReport_RELEASED) },
		"acquired":        func(c *cluster) bool { return c.observer.hasReached(pb.HandoffReport_ACQUIRED) },
		"partly imported": isPartlyImported,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{seed: 1})
			c.loadBulkData(randomKeyCount, 64<<10)
			c.operator.finishChange(newSplit(newCut("b", sourceGroup)))
			for _, m := range c.machines { // No leader may end the transactions before the backup.
				m.process.SetStalled("resolver", true)
			}
			writer := c.newClient()
			written := formatKey(0)
			deleted := formatKey(randomKeyCount-1) + "/bulk"
			undecided := formatKey(1) + "/bulk"
			replaced := formatKey(randomKeyCount - 2)
			committed := wire.Transaction{ID: wire.TransactionID{Birth: writer.engine.GetClusterTime()}, Anchor: []byte("a")}
			open := committed
			open.ID.Random++
			for _, step := range []wire.Operation{
				newPut(written, "new"), {Opcode: wire.OpDelete, Key: []byte(deleted)}, newPut(replaced, "new"),
			} {
				writer.sendMessage(wire.OpPrepare, string(step.Key), committed, step)
				committed.Participants = wire.AppendBytes(committed.Participants, step.Key)
			}
			writer.sendMessage(wire.OpPrepare, undecided, open, newPut(undecided, "new"))
			committed.CommitTime = writer.sendMessage(wire.OpCommit, "a", committed, newPut("a", "new")).Time

			c.operator.requestChange(newMove(written, targetGroup), time.Second)
			c.waitUntil(name, func() bool { return isReached(c) })
			c.disconnect(getNames(c.groups[sourceGroup]), getNames(c.groups[targetGroup]))
			c.runFor(100 * time.Millisecond)
			expectedReplacement := "new"
			if c.observer.hasReached(pb.HandoffReport_ACQUIRED) { // The source still has this intent.
				writer.sendMessage(wire.OpFinish, replaced, committed)
				expectedReplacement = "later"
				writer.execute(newPut(replaced, expectedReplacement))
			}
			values := c.waitForBackup(c.startBackup(nil)).values
			require.Equal(t, []string{"new", "new"}, []string{values["a"], values[written]})
			require.Equal(t, expectedReplacement, values[replaced])
			require.NotContains(t, values, deleted)
			require.Len(t, values[undecided], 64<<10)
			require.Len(t, values, randomKeyCount+2)
		})
	}
}

// bank moves amounts between accounts whose sum is 0, with coordinators that die at random.
type bank struct {
	cluster   *cluster
	isStopped bool
	// acknowledgedCount and startedCount count transfers. Each also adds 1 to one of the counters.
	acknowledgedCount, startedCount int
}

const (
	accountSuffix = "/account"
	counterSuffix = "/transfers"
)

func (b *bank) drawIncrement(suffix string, delta int64) wire.Operation {
	increment := newIncrement(formatKey(b.cluster.random.IntN(randomKeyCount)) + suffix)
	increment.Delta = delta
	return increment
}

// startTeller runs transfers in a new process, and replaces that process after a while.
func (b *bank) startTeller() {
	c := b.cluster
	teller := c.newClient()
	transactions := coordinator.New(coordinator.Config{Platform: teller.process, Submitter: teller.engine})
	isAlive := true
	var startTransfer func()
	startTransfer = func() {
		if b.isStopped || !isAlive {
			return
		}
		amount := 1 + c.random.Int64N(1000)
		transfer := &coordinator.Transaction{Operations: []wire.Operation{
			b.drawIncrement(accountSuffix, -amount), b.drawIncrement(accountSuffix, amount), b.drawIncrement(counterSuffix, 1),
		}}
		b.startedCount++
		require.NoError(c.t, transactions.Submit(transfer, teller.process.Monotonic()+3*time.Second,
			func(_ uint64, _ *coordinator.Outcome, err error) {
				if err == nil {
					b.acknowledgedCount++
				}
				c.world.After(c.drawDuration(200*time.Millisecond), startTransfer)
			}, 0))
	}
	for range 3 {
		startTransfer()
	}
	c.world.After(c.drawDuration(6*time.Second), func() {
		isAlive = false
		teller.process.Kill()
		if !b.isStopped {
			b.startTeller()
		}
	})
}

// check requires that captured has whole transfers, and at least minCount of them.
func (b *bank) check(captured *backup, minCount int) error {
	sums := map[string]int{}
	for key, value := range captured.values {
		amount, _ := strconv.Atoi(value) // The bank has written all keys.
		sums[key[len(formatKey(0)):]] += amount
	}
	if count := sums[counterSuffix]; sums[accountSuffix] != 0 || count < minCount || count > b.startedCount {
		return fmt.Errorf("the accounts sum to %d after %d transfers, expected 0 after %d to %d",
			sums[accountSuffix], count, minCount, b.startedCount)
	}
	return nil
}

func TestBackupsHaveWholeTransactionsUnderRandomFaults(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		c := startCluster(t, clusterOptions{seed: seed, groupCount: 2 + int(seed%2), logLimits: tinyLogLimits})
		c.operator.finishChange(newSplit(newCut(formatKey(randomKeyCount/2), targetGroup)))
		accounts := &bank{cluster: c}
		accounts.startTeller()
		events := map[string]int{"finished backups": 0, "transfers": 0}
		var last *backup
		var startNext func()
		startNext = func() {
			if accounts.isStopped {
				return
			}
			minCount := accounts.acknowledgedCount
			last = c.startBackup(func(b *backup) {
				if b.err == nil { // The faults may destroy both pins of a group.
					require.NoError(t, accounts.check(b, minCount), "seed %d: the backup from %s", seed, b.startTime)
					events["finished backups"]++
				}
				c.world.After(c.drawDuration(api.MinLogPauseInterval), startNext)
			})
		}
		startNext()
		c.injectRandomFaults(newRandom(^seed), faults)
		c.endFaults()
		accounts.isStopped = true
		c.waitUntil("the last backup", func() bool { return last.isDone })
		c.waitUntilSettled()
		minCount := accounts.acknowledgedCount
		require.NoError(t, accounts.check(c.waitForBackup(c.startBackup(nil)), minCount), "seed %d: the final backup", seed)
		events["transfers"] = accounts.acknowledgedCount
		return events
	})
}

//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	t.Parallel()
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
			committed := wire.Transaction{ID: wire.TransactionID{StartTime: writer.engine.GetClusterTime()}, Anchor: []byte("a")}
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

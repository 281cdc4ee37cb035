//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// The stall exceeds the stored expiry of every record.
func TestBackupHoldsIdempotencyRecordsOfAStalledMove(t *testing.T) {
	t.Parallel()
	for name, isReached := range map[string]func(*cluster) bool{
		"released":        func(c *cluster) bool { return c.observer.hasReached(pb.HandoffReport_RELEASED) },
		"partly imported": matchTargetSpanState(func(state *ownership.SpanState) bool { return len(state.Imported) > 0 }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{seed: 1})
			c.operator.setRetention(20 * time.Second)
			c.runFor(2 * time.Second)
			writer := c.newClient()
			for index := range randomKeyCount {
				order := newPut(formatKey(index), fmt.Sprintf("%*d", 64<<10, index))
				order.IdempotencyKey = []byte("order")
				writer.execute(order)
			}
			c.operator.requestChange(newMove(formatKey(0), targetGroup), time.Second)
			c.waitUntil(name, func() bool { return isReached(c) })
			c.disconnect(getNames(c.groups[sourceGroup]), getNames(c.groups[targetGroup]))
			c.runFor(70 * time.Second)
			require.Len(t, c.waitForBackup(c.startBackup(nil)).idempotencyRecords, randomKeyCount)
		})
	}
}

// The second source has imported the large values, which the target copies while the first source is down.
func TestOutageOfAFirstSourceAgesNoIdempotencyRecord(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	const keyCount = 40
	for _, hasOutage := range []bool{true, false} {
		t.Run(fmt.Sprint("outage ", hasOutage), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{seed: 1, groupCount: 3})
			c.operator.setRetention(20 * time.Second)
			c.loadBulkData(keyCount, 512<<10)
			writer := c.newClient()
			lastKey := formatKey(keyCount - 1)
			order := newIncrement(lastKey)
			order.IdempotencyKey = []byte("order")
			writer.execute(order)
			c.operator.commitChange(newSplit(newCut(formatKey(0), targetGroup)))
			c.waitUntil("the first import", func() bool {
				state := c.waitForLeader(targetGroup).getOwnership().Find([]byte(lastKey))
				return state.Imported.Contains([]byte(formatKey(keyCount / 2)))
			})
			c.setSweepsStalled(true)
			c.operator.commitChange(newSplit(newCut(formatKey(1), thirdGroup)))
			c.waitUntil("the second move", func() bool { return c.countOrigins(thirdGroup, lastKey) == 2 })
			if hasOutage {
				forEach(c.groups[sourceGroup], (*machine).kill)
			}
			describeImport := func() string {
				return fmt.Sprint(c.waitForLeader(thirdGroup).getOwnership().Find([]byte(lastKey)).Imported)
			}
			for range 7 {
				c.runFor(10 * time.Second)
				previous := describeImport()
				c.setSweepsStalled(false)
				c.waitUntil("a chunk", func() bool { return describeImport() != previous })
				c.setSweepsStalled(true)
			}
			c.setSweepsStalled(false)
			expected := "2"
			if hasOutage {
				forEach(c.groups[sourceGroup], (*machine).start)
				expected = "1"
			}
			require.Equal(t, expected, string(writer.execute(order).Value))
		})
	}
}

// The anchor's group has the record and stays up. The client repeats the transaction until it gets a result.
func TestOutageOfAParticipantAgesNoIdempotencyRecord(t *testing.T) {
	c, k := startTransactionTest(t)
	c.operator.setRetention(20 * time.Second)
	c.runFor(2 * time.Second)
	order := coordinator.Transaction{
		Operations: []wire.Operation{newIncrement("z/count"), newIncrement(formatKey(9))}, IdempotencyKey: []byte("1"),
	}
	submitOrder := func(timeout time.Duration) *transactionOutcome {
		return k.submitUnrecorded(order, timeout, func(*transactionOutcome) {})
	}
	k.waitForOutcome(submitOrder(waitTimeout/2), wire.StatusOK)
	c.pollUntil(c.describeTransactionState)
	forEach(c.groups[sourceGroup], (*machine).kill)
	hasResult := false
	for index := 0; index < 12 && !hasResult; index++ {
		repeat := submitOrder(4 * time.Second)
		c.runFor(5 * time.Second)
		hasResult = repeat.isDone && repeat.err == nil
	}
	forEach(c.groups[sourceGroup], (*machine).start)
	if !hasResult {
		k.waitForOutcome(submitOrder(waitTimeout/2), wire.StatusOK)
	}
	require.Equal(t, []string{"1", "1"}, k.readValues("z/count", formatKey(9)))

	// The lookup of a first call stores no record.
	order.IdempotencyKey = []byte("2")
	forEach(c.groups[sourceGroup], (*machine).kill)
	second := submitOrder(waitTimeout / 2)
	c.runFor(2 * time.Second)
	forEach(c.groups[sourceGroup], (*machine).start)
	k.waitForOutcome(second, wire.StatusOK)
	require.Equal(t, []string{"2", "2"}, k.readValues("z/count", formatKey(9)))
}

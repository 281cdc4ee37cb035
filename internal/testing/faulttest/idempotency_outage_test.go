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
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// The stall exceeds the stored expiry of every record.
func TestBackupHoldsIdempotencyRecordsOfAStalledMove(t *testing.T) {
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
	var violation error
	if count := k.readValues("z/count")[0]; count != "1" {
		violation = fmt.Errorf("the transaction applied %s times", count)
	}
	knownbug.ExpectFailure(t, "participant-outage-ages-record", "applied 2 times", violation)
}

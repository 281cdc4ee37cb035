package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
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

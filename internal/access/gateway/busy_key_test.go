package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// The first batch is a get on a stalled group. The second has that key again, and one of a healthy group.
func TestBusyKeyOfAStalledGroupDelaysNoOtherKey(t *testing.T) {
	t.Parallel()
	server, _ := startWithoutCluster(t, Config{Timeout: time.Hour})
	c, _ := newUnservedConnection(t, server)
	now := server.platform.Monotonic()
	c.arrivals.restart(now, now)
	stalled := c.pipeline.batch
	stalled.addOperation(&wire.Operation{Opcode: wire.OpGet, Key: []byte("stalled")}, replyNothing)
	stalled.submitTime = now
	stalled.pendingCount.Store(1)
	c.pipeline.appendToQueue(stalled)
	c.pipeline.recordBusyKeys(stalled)
	for _, key := range []string{"stalled", "healthy"} {
		c.pipeline.batch.addOperation(&wire.Operation{Opcode: wire.OpDelete, Key: []byte(key)}, replyNothing)
	}
	// Without the bug this timer is not needed, and its delay should be testTimeout.
	timer := time.AfterFunc(100*time.Millisecond, stalled.finishOperation)
	c.pipeline.startBatch()
	var violation error
	if !timer.Stop() {
		violation = errors.New("the command on the healthy key has waited for the stalled group")
	}
	knownbug.ExpectFailure(t, "stalled-group-fails-healthy-keys", "has waited", violation)
}

package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

func TestFirstAttemptJustAfterARestoreHasTheNewRetention(t *testing.T) {
	const elapsed = 5 * time.Minute
	r := newReplicaWithRetention(t, 1, time.Hour)
	r.commit(EncodeRestoreBounds(1, time.Minute, 1))
	r.advanceTime(elapsed)
	r.requireStatus(wire.StatusOK, newIdempotentIncrement(1, "later", elapsed-31*time.Second))
	var violation error
	if status := r.write(newIdempotentIncrement(1, "earlier", elapsed-15*time.Second)).Status; status != wire.StatusOK {
		violation = fmt.Errorf("the write has status %s", status)
	}
	knownbug.ExpectFailure(t, "restore-refuses-early-first-attempts", "retention_exceeded", violation)
}

package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// The first attempt is lost, and its repeat is within the new retention.
func TestRaisedRetentionCoversAFirstAttemptDirectlyAfterIt(t *testing.T) {
	r := newReplicaWithHorizon(t, 10*time.Second)
	r.requireStatus(wire.StatusOK, newTimedIncrement("earlier", r.now, 0))
	r.commit(EncodeSettings(Settings{Revision: 2, IdempotencyRetention: time.Hour}))
	r.advanceTime(5 * time.Second)
	firstAttemptTime := r.now
	r.advanceTime(50 * time.Minute)
	var violation error
	if status := r.write(newTimedIncrement("order", firstAttemptTime, 50*time.Minute)).Status; status != wire.StatusOK {
		violation = fmt.Errorf("the repeat has the status %s", status)
	}
	knownbug.ExpectFailure(t, "raised-retention-refuses-early", "retention_exceeded", violation)
}

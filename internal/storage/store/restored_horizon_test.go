package store

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// restoreRecords stores the idempotency records of source in r.
func (r *testReplica) restoreRecords(source *testReplica) {
	source.commitMarker(1)
	source.writeCheckpoint()
	r.commit(EncodeRestoreBounds(1, time.Minute, 1))
	r.commit(EncodeRestoreIdempotency(source.readPinned(1, pb.Section_SECTION_IDEMPOTENCY)))
}

func TestRecordOfAFastClockThatExpiresBeforeItsRestoreIsNeverRepeated(t *testing.T) {
	source := newReplicaWithHorizon(t, time.Minute)
	order := newTimedIncrement("order", source.now+(20*time.Minute).Milliseconds(), 0)
	source.requireStatus(wire.StatusOK, order)
	target := newReplicaWithHorizon(t, time.Minute)
	target.advanceTime(time.Hour)
	target.restoreRecords(source)
	target.requireStatus(wire.StatusRetentionExceeded, order)
}

// The source and the caller were a day ahead. The caller's clock has been corrected, so its repeat states no age.
func TestRestoreUnderAnEarlierTimeRefusesAForgottenWrite(t *testing.T) {
	source := newReplicaWithHorizon(t, time.Minute)
	source.advanceTime(24 * time.Hour)
	order := newTimedIncrement("order", source.now, 0)
	source.requireStatus(wire.StatusOK, order)
	for range 30 {
		source.advanceTime(10 * time.Second)
	}
	require.Equal(t, wire.StatusRetentionExceeded, source.write(order).Status)
	target := newReplicaWithHorizon(t, time.Minute)
	target.restoreRecords(source)
	var violation error
	if target.write(order).Status == wire.StatusOK {
		violation = errors.New("the write has applied again")
	}
	knownbug.ExpectFailure(t, "restore-omits-future-time", "applied again", violation)
}

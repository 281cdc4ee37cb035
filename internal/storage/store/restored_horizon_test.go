package store

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// restoreRecords stores the idempotency records of source in r.
func (r *testReplica) restoreRecords(source *testReplica) {
	source.commitMarker(1)
	source.writeCheckpoint()
	r.commit(EncodeRestoredHorizon(1, time.Minute, 1, false, source.now-time.Minute.Milliseconds()))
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
	target.requireStatus(wire.StatusRetentionExceeded, order)
	for name, attemptTime := range map[string]int64{
		"correct clock": target.now, "fast clock": target.now + 15_000, "clock of the source": source.now,
	} {
		target.requireStatus(wire.StatusOK, newTimedIncrement(name, attemptTime, 0))
	}

	// The release record has the encoding of a checkpoint.
	nextOwner := newTestReplica(t, 3)
	moveSpan(target, nextOwner, keyspace.Span{}, 2)
	nextOwner.requireStatus(wire.StatusRetentionExceeded, order)
	nextOwner.advanceTime(25 * time.Hour)
	require.Zero(t, nextOwner.state.horizon.restoredTime)
}

// The repeat is refused until the target's time is within maxAgeError of its first attempt.
func TestRestoredClusterRefusesAForgottenWriteAtItsStatedTime(t *testing.T) {
	source := newReplicaWithHorizon(t, time.Minute)
	source.advanceTime(time.Hour)
	attemptTime := source.now
	order := newTimedIncrement("order", attemptTime, 0)
	source.requireStatus(wire.StatusOK, order)
	for range 30 {
		source.advanceTime(10 * time.Second)
	}
	target := newReplicaWithHorizon(t, time.Minute)
	target.restoreRecords(source)
	target.advanceTime(time.Duration(attemptTime-target.now)*time.Millisecond - 2*maxAgeError)
	target.requireStatus(wire.StatusRetentionExceeded, order)
	target.advanceTime(2 * maxAgeError)
	var violation error
	if target.write(order).Status == wire.StatusOK {
		violation = errors.New("the write has applied again")
	}
	knownbug.ExpectFailure(t, "restore-omits-future-time", "applied again", violation)
}

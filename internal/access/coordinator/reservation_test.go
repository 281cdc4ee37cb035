package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func TestReadPassesTheWaitersOfItsReservationAndKeepsIt(t *testing.T) {
	s := newScript(t)
	read := newTransaction(wire.OpGet, "a b")
	read.Reservation = &Reservation{coordinator: s.coordinator, keys: []*reservedKey{{key: []byte("b")}}}
	require.NoError(t, s.submit(read))
	// Without the key's group, the read takes two phases at once.
	s.expect("multi_get a: a b")[0].answer(wire.StatusNotOwned, wire.Result{Sequence: 1, Status: wire.StatusNotOwned})
	require.True(t, s.accept("prepare b: b")[0].Flags.Has(wire.FlagReserved))
	s.accept("commit a: a")
	s.accept("discard b")
	require.NoError(t, s.err)
	require.False(t, read.Reservation.keys[0].isReleased.Load())
}

const conflictTime = 100 * time.Millisecond

func (s *script) reserveKeys(keys ...string) (reservation *Reservation, isDone *bool) {
	var encoded [][]byte
	for _, key := range keys {
		encoded = append(encoded, []byte(key))
	}
	isDone = new(false)
	return s.coordinator.Reserve(s, encoded, conflictTime, testTimeout, func() { *isDone = true }), isDone
}

func TestReservationWithALockWaitsOnlyForYoungerTransactions(t *testing.T) {
	s := newScript(t)
	_, isDone := s.reserveKeys("a", "b", "c", "d")
	first := s.accept("prepare a: a")[0]
	require.True(t, first.body.HoldsNoLock)
	require.Equal(t, s.clusterTime-(reservationAge+conflictTime).Milliseconds(), first.body.ID.StartTime)
	require.False(t, s.accept("prepare b: b")[0].body.HoldsNoLock)
	require.False(t, *isDone)
	s.expect("prepare c: c")[0].answer(wire.StatusConflict)
	require.True(t, *isDone)
	s.accept("discard a", "discard b", "discard c", "discard d")
}

func TestReadReleasesItsReservationForAnOlderTransaction(t *testing.T) {
	s := newScript(t)
	read := newGets("a1 a2")
	read.Reservation, _ = s.reserveKeys("a2")
	id := s.accept("prepare a2: a2")[0].body.ID
	require.NoError(t, s.submit(read))
	reserved := s.expect("multi_get a1: a1 a2")[0]
	require.Equal(t, id, reserved.body.ID)
	reserved.answer(wire.StatusConflict)
	require.Zero(t, s.accept("discard a2", "multi_get a1: a1 a2")[1].body.ID)
	s.requireValues("a1 a2")
}

func TestCommitReleasesItsReservationForAnOlderTransaction(t *testing.T) {
	s := newScript(t)
	write := newPuts("a1 a2")
	write.Reservation, _ = s.reserveKeys("a1")
	s.accept("prepare a1: a1")
	require.NoError(t, s.submit(write))
	s.expect("multi_get a1: a1 a2")[0].answer(wire.StatusConflict)
	s.accept("discard a1", "commit a1: a1 a2")
	s.requireValues("a1 a2")
}

package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func TestReadPassesTheWaitersOfItsReservationAndKeepsIt(t *testing.T) {
	s := newScript(t)
	read := newTransaction(wire.OpGet, "a b")
	read.Reservation = &Reservation{coordinator: s.coordinator, keys: []reservedKey{{key: []byte("b")}}}
	require.NoError(t, s.submit(read))
	// Without the key's group, the read takes two phases at once.
	s.expect("multi_get a: a b")[0].answer(wire.StatusNotOwned, wire.Result{Sequence: 1, Status: wire.StatusNotOwned})
	require.True(t, s.accept("prepare b: b")[0].IsReserved())
	s.accept("commit a: a")
	s.accept("discard b")
	require.NoError(t, s.err)
	require.False(t, read.Reservation.keys[0].isReleased.Load())
}

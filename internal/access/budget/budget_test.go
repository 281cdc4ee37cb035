package budget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservationOfAShareMustAlsoFitItsParent(t *testing.T) {
	parent := New(800, func() int { return 0 })
	share := parent.NewShare(80)
	require.False(t, share.Reserve(81, Essential))
	require.True(t, share.Reserve(30, Essential))
	share.Add(10)
	require.Equal(t, [2]int{40, 40}, [2]int{share.Used(), parent.Used()})
	parent.Add(750)
	require.False(t, share.Reserve(11, Essential))
	require.Equal(t, [2]int{40, 790}, [2]int{share.Used(), parent.Used()})
}

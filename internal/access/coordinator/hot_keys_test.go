package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func selectAnchorKey(keys *hotKeys, now time.Duration, names ...string) string {
	var steps []step
	for _, name := range names {
		steps = append(steps, step{key: []byte(name), isWrite: true})
	}
	keys.markSteps(steps, now)
	if anchor := selectHotAnchor(steps, now); anchor != nil {
		return string(anchor.key)
	}
	return ""
}

func TestHotKeyInUseOutlastsAnyNumberOfOthers(t *testing.T) {
	var keys hotKeys
	keys.addKey([]byte("stock"), 0)
	for index := range 8 * maxHotKeyCount {
		keys.addKey(fmt.Append(nil, "buyer", index), 0)
		require.Equal(t, "stock", selectAnchorKey(&keys, time.Second, "seat", "stock"))
	}
	require.LessOrEqual(t, len(keys.current)+len(keys.previous), 2*maxHotKeyCount)
	require.Empty(t, selectAnchorKey(&keys, time.Second, "buyer0"))
}

func TestRarelyUsedHotKeyIsNoAnchor(t *testing.T) {
	var keys hotKeys
	keys.addKey([]byte("stock"), 0)
	for range 2 * rareKeyFactor {
		selectAnchorKey(&keys, time.Second, "stock")
	}
	keys.addKey([]byte("buyer"), 0)
	require.Equal(t, "stock", selectAnchorKey(&keys, time.Second, "buyer", "stock"))
}

func TestLowerAnchorOutranksOtherAdviceOnlyWhileItsOwnIsCurrent(t *testing.T) {
	var keys hotKeys
	keys.addKey([]byte("a"), time.Second+preferenceDuration)
	keys.addKey([]byte("b"), time.Second+2*preferenceDuration)
	require.Equal(t, "a", selectAnchorKey(&keys, time.Second, "b", "a"))
	require.Equal(t, "b", selectAnchorKey(&keys, time.Second+preferenceDuration, "b", "a"))
	require.Equal(t, "b", selectAnchorKey(&keys, time.Hour, "b", "a"))
}

// Each lock on a stock fails its commits for three rounds, and a sale has thousands of new clients.
func TestNewCoordinatorDoesNotLockAStock(t *testing.T) {
	for _, areGroupsKnown := range []bool{true, false} {
		s := newScript(t)
		transaction := newPuts("t1 t2 stock buyer")
		transaction.Operations[2].Opcode = wire.OpIncrement
		transaction.Operations[2].Options = wire.Options{Delta: -1, HasLowerBound: true}
		if areGroupsKnown {
			s.start(transaction)
		} else {
			require.NoError(t, s.submit(transaction))
			whole := s.expect("commit t1: t1 t2 stock buyer")[0]
			whole.answer(wire.StatusNotOwned, wire.Result{Sequence: 2}, wire.Result{Sequence: 3})
		}
		s.accept("prepare t1: t1", "prepare t2: t2", "prepare buyer: buyer")
		s.accept("commit stock: stock")
		s.accept("finish t1", "finish t2", "finish buyer")
		s.accept("forget stock")
	}
}

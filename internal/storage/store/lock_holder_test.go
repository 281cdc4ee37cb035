package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func TestLockHolderReadsOnlyAKeyThatNobodyHasSeenExpired(t *testing.T) {
	r := newReplicaWithHorizon(t, time.Minute)
	r.write(withTTL(newPut("locked", "value"), 10))
	r.write(withTTL(newPut("unlocked", "value"), 10))
	r.requireStatus(wire.StatusOK, newPrepare(wire.TransactionID{StartTime: r.now, Random: 1}, newGet("locked")))
	r.advanceTime(20 * time.Millisecond)
	require.False(t, r.read(newGet("unlocked")).Found)
	for key, expected := range map[string]bool{"locked": true, "unlocked": false} {
		get := newGet(key)
		get.Flags = wire.FlagLockHolder
		require.Equal(t, expected, r.read(get).Found, key)
	}
}

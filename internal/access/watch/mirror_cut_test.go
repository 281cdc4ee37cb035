package watch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func TestCutHasAnOvertakenEventOnlyIfTheLaterOneIsDeferred(t *testing.T) {
	const cutStamp = 10
	cut := &pendingCut{goal: progress{watermark: cutStamp}, revisions: map[string]uint64{}}
	requests := cutRequests{current: cut}
	admitEvent := func(key string, stamp wire.Stamp, isOvertaken bool) bool {
		record := wire.Record{Key: []byte(key), Revision: uint64(stamp)}
		return requests.admitEvent(&wire.Event{Record: record, Stamp: stamp, IsOvertaken: isOvertaken})
	}
	require.True(t, admitEvent("applied", cutStamp, false))
	cut.deferralEndTime = UpdateInterval
	require.False(t, admitEvent("applied", cutStamp-1, true))

	require.False(t, admitEvent("deferred", cutStamp+1, false))
	require.True(t, admitEvent("deferred", cutStamp-1, true))
	require.False(t, admitEvent("deferred", cutStamp-2, true))
	require.Len(t, cut.deferred, 1)
}

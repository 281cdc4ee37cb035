package watch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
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

func TestCutFollowsItsExpiriesInBoundedUpdates(t *testing.T) {
	const cutTimeMs = 100
	m := &Mirror{config: &Config{}}
	m.discardState()
	m.reader = &reader{unlocated: []*pb.FeedPiece{{Span: &pb.Span{}, TimeMs: cutTimeMs}}}
	m.cuts = cutRequests{lastNumber: 1, current: &pendingCut{number: 1, goal: progress{timeMs: cutTimeMs}}}
	for index := range 2*maxExpiryCount + 1 {
		m.setExpiry(fmt.Sprint(index), cutTimeMs)
	}
	m.setExpiry("later", cutTimeMs+1)
	type updateSummary struct{ changeCount, cutNumber int }
	var summaries []updateSummary
	for range 3 {
		m.Next(func(update Update, err error) {
			require.NoError(t, err)
			summaries = append(summaries, updateSummary{len(update.Changes), update.CutNumber})
		})
	}
	require.Equal(t, []updateSummary{{maxExpiryCount, 0}, {maxExpiryCount, 0}, {1, 1}}, summaries)
	require.Equal(t, map[string]int64{"later": cutTimeMs + 1}, m.expiryTimes)
}

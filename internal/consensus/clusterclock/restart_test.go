package clusterclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const lastEntryTime = 1_800_000_000_000

func newCatalogClock() *Clock {
	return New(simworld.NewWorld(1).NewProcess("catalog", transport.RoleNode), Catalog)
}

func TestCatalogConfirmsOnlyAShortOrAnchoredStep(t *testing.T) {
	clock := newCatalogClock()
	clock.SetMaxUnattendedOutage(time.Minute)
	const limit = lastEntryTime + 60_000
	require.True(t, clock.ConfirmStart(limit, lastEntryTime))
	require.False(t, clock.ConfirmStart(limit+1, lastEntryTime))
	require.False(t, clock.ConfirmStart(limit, 0))

	clock.RecordEstimate("rebooted", limit+1, Reading{}, false)
	require.False(t, clock.ConfirmStart(limit+1, lastEntryTime))
	clock.RecordEstimate("anchored", limit+1, Reading{}, true)
	require.True(t, clock.ConfirmStart(limit+1, lastEntryTime))
	require.True(t, clock.ConfirmStart(limit, 0))
}

func TestStartContinuesTheLastConfirmedTime(t *testing.T) {
	clock := newCatalogClock()
	require.True(t, clock.ConfirmStart(lastEntryTime+1000, lastEntryTime))
	clock.StartConfirmed(lastEntryTime+time.Hour.Milliseconds(), lastEntryTime)
	require.EqualValues(t, lastEntryTime+1000, clock.Now())
}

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
	process := simworld.NewWorld(1).NewProcess("catalog", transport.RoleNode)
	process.MachineBootID = "current"
	return New(process, Catalog)
}

func TestCatalogConfirmsOnlyAShortOrAnchoredStep(t *testing.T) {
	clock := newCatalogClock()
	clock.RestoreAnchor(Anchor{BootID: "former"})
	require.False(t, clock.ConfirmStart(lastEntryTime, lastEntryTime))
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

func TestDirectoryWithoutTheTimeTellsARestartFromAReboot(t *testing.T) {
	stored := newCatalogClock().UpdateAnchor(Anchor{})
	restarted := newCatalogClock()
	restarted.RestoreAnchor(stored)
	require.True(t, restarted.ConfirmStart(lastEntryTime+1000, lastEntryTime))

	rebooted := newCatalogClock()
	rebooted.bootID = "next"
	rebooted.RestoreAnchor(stored)
	require.False(t, rebooted.ConfirmStart(lastEntryTime+1000, lastEntryTime))
	require.Equal(t, stored, rebooted.UpdateAnchor(stored))
}

package platform

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUptimeCountsASuspensionButNoJumpOfTheWallClock(t *testing.T) {
	bootOffset := time.Hour
	clock := &uptimeClock{
		start: time.Now(), readBootClock: func(start time.Time) time.Duration { return time.Since(start) + bootOffset },
	}
	requireUptime := func(expected, wallOffset time.Duration) {
		require.InDelta(t, expected, clock.getUptime(clock.start.Add(wallOffset), 0), float64(maxReadDuration))
	}
	requireUptime(time.Hour, 0)
	requireUptime(time.Hour, 5*time.Hour)
	bootOffset += time.Hour
	requireUptime(2*time.Hour, 6*time.Hour)
}

func TestProcessesOfOneBootShareTheUptime(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a boot ID")
	}
	first := New()
	time.Sleep(20 * maxReadDuration)
	second := New()
	require.NotEmpty(t, first.BootID())
	require.Equal(t, first.BootID(), second.BootID())
	require.LessOrEqual(t, first.Uptime(), second.Uptime()+maxReadDuration)
	require.LessOrEqual(t, second.Uptime(), first.Uptime()+maxReadDuration)
}

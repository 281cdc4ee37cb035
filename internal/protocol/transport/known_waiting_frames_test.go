package transport

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// Four frames hold the budget for a second. A client that sees no progress for timing.ResendDelay has sent a copy by
// then, through a detour or to the leader.
func TestFrameThatWaitsForTheBudgetReportsProgress(t *testing.T) {
	payload := make([]byte, MaxClientFrameSize)
	synctest.Test(t, func(t *testing.T) {
		budget := newFrameBudget()
		for range largeFrameBudget / MaxClientFrameSize {
			startPacedFrame(t, budget, payload, MaxClientFrameSize)
		}
		time.Sleep(150 * time.Millisecond)
		conn, frames := startPacedFrame(t, budget, payload, MaxClientFrameSize)
		time.Sleep(110*time.Millisecond + timing.ResendDelay)
		require.EqualValues(t, 1, budget.waiterCount.Load())
		var violation error
		if conn.CountProgress() == 0 {
			violation = errors.New("the waiting frame has reported no progress")
		}
		require.Len(t, <-frames, len(payload))
		knownbug.ExpectFailure(t, "waiting-large-writes-are-resent", "no progress", violation)
	})
}

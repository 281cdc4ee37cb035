package transport

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// findDelayOfFastFrame sends slowCount frames of 1 MiB at 40 KiB/s each, and a fast one 20 s later, when the listener
// has had the time to measure their rates. It returns an error if the fast one takes over a second.
func findDelayOfFastFrame(t *testing.T, slowCount int) (violation error) {
	const payloadSize = 1 << 20
	frame := append(appendFrameHeader(nil, KindData, payloadSize), make([]byte, payloadSize)...)
	synctest.Test(t, func(t *testing.T) {
		budget := newFrameBudget()
		for range slowCount {
			startPacedStream(t, budget, frame, 40<<10)
		}
		time.Sleep(20 * time.Second)
		startTime := time.Now()
		_, fastFrames := startPacedStream(t, budget, frame, 100<<20)
		require.Equal(t, payloadSize, len(<-fastFrames))
		if duration := time.Since(startTime); duration > time.Second {
			violation = fmt.Errorf("the fast frame has taken %v", duration)
		}
	})
	return violation
}

// A frame that waits for the slow budget keeps its first bytes in the budget of the fast frames.
func TestHundredsOfSlowFramesLeaveBudgetForAFastOne(t *testing.T) {
	require.NoError(t, findDelayOfFastFrame(t, 100))
	knownbug.ExpectFailure(t, "many-slow-senders-delay-large-writes", "has taken", findDelayOfFastFrame(t, 800))
}

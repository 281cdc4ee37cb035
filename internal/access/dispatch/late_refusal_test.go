package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// The link to the former leader advances, so nothing probes the others, but each request arrives after its timeout.
func TestRefusalOfAnExpiredCallEndsTheUseOfAFormerLeader(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	formerAddress := f.leaders[1]
	f.leaders[1] = getAddress(1, 1)
	require.NotEqual(t, formerAddress, f.leaders[1])
	f.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if frame.To != formerAddress {
			return simworld.Fate{}
		}
		return simworld.Fate{Delay: 1500 * time.Millisecond, ReportsProgress: true}
	}
	var last *outcome
	for range 15 {
		last = c.submitPut(1, time.Second)
		f.world.RunFor(200 * time.Millisecond)
	}
	c.waitForOutcomes()
	require.NoError(t, last.err)
}

package admin_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// The catalog reports no step, as it does to the repeat of an attempt whose response was lost.
func TestAcceptClockWaitsForTheAnchorsWithoutAStep(t *testing.T) {
	suite.RequireFull(t)
	client := clustertest.NewAdmin(t, clustertest.Start(t, localcluster.Options{Groups: 1, NoAutoSplit: true}))
	for range 3 {
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), timing.AnchorUpdateDelay/4)
		_, err := client.AcceptClock(ctx, admin.ClockOptions{})
		cancel()
		if err == nil { // After a stall of the host, both the timeout and the delay have passed.
			require.GreaterOrEqual(t, time.Since(startTime), timing.AnchorUpdateDelay)
		}
	}
	startTime := time.Now()
	change, err := client.AcceptClock(t.Context(), admin.ClockOptions{})
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(startTime), timing.AnchorUpdateDelay)
	require.True(t, change.Applied)
}

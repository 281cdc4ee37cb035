package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// The scheduler's decisions depend on the host's speed, so the package faulttest asserts them for these loads.
func TestOverloadsOfCheckoutsPassTheCheck(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	rates := map[string]float64{"checkout-two-counters": 900, "checkout-sections": 1600, "checkout-neighbors": 500}
	for name, rate := range rates {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			played, err := scenario.Load("../../../scenarios/transactions/"+name+".yaml",
				scenario.Scale{Rate: rate, Count: 0.02, Duration: 8 * time.Second})
			require.NoError(t, err)
			target := startTarget(t, localcluster.Options{Groups: 3, CapacityLimit: 2000})
			output, err := Run(t.Context(), target, played, Options{Check: true})
			require.NoError(t, err)
			require.NoError(t, output.Check.Err())
		})
	}
}

package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFindCapacityConvergesDespiteOneStall(t *testing.T) {
	thorough := search{trialDuration: 2 * time.Second, precision: 1.06, hold: 30 * time.Second}
	for _, capacity := range []float64{900, 70_000, 450_000, 2_000_000} {
		trialCount := 0
		found, err := thorough.findCapacity(func(rate float64, duration time.Duration) (bool, error) {
			trialCount++
			if duration < thorough.hold {
				rate /= 1.1 // Short trials overestimate.
			}
			return rate <= capacity && trialCount != 1, nil
		})
		require.NoError(t, err)
		require.LessOrEqual(t, found, capacity)
		require.Greater(t, found, 0.92*capacity)
	}
	_, err := thorough.findCapacity(func(float64, time.Duration) (bool, error) { return false, nil })
	require.ErrorContains(t, err, "no rate")
}

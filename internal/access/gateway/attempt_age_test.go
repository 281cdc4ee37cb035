package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAgeOfAFirstAttemptFollowsAStepBack(t *testing.T) {
	const now, formerTime = 10_000_000, 13_600_000
	require.Equal(t, time.Second, getAttemptAge(now-1000, formerTime, now), "from a correct clock")
	require.Equal(t, time.Second, getAttemptAge(formerTime-1000, formerTime, now), "from TIME")
	require.Equal(t, time.Hour, getAttemptAge(now, formerTime, 0), "without the catalog")
	require.Equal(t, 2*time.Second, getAttemptAge(now-1000, now+1000, now), "without a step")
}

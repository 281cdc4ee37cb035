package gateway

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRenewalsAreBoundedAndReachEveryRepeatedCommand(t *testing.T) {
	const commandCount = 3 * maxRenewalBurst
	var limiter renewalLimiter
	renewed := map[int]bool{}
	for now := time.Duration(0); now < renewalPeriod; now += time.Second {
		admittedCount := 0
		for index := range commandCount {
			if _, isAdmitted := limiter.admitRenewal([]byte("key"), []byte(strconv.Itoa(index)), now); isAdmitted {
				renewed[index] = true
				admittedCount++
			}
		}
		require.LessOrEqual(t, admittedCount, maxRenewalBurst)
	}
	require.Len(t, renewed, commandCount)
}

func TestRecordIsRenewedAgainAfterAFailureOrAPeriod(t *testing.T) {
	var limiter renewalLimiter
	isAdmittedAt := func(now time.Duration) bool {
		_, isAdmitted := limiter.admitRenewal([]byte("key"), []byte("id"), now)
		return isAdmitted
	}
	token, isAdmitted := limiter.admitRenewal([]byte("key"), []byte("id"), 0)
	require.True(t, isAdmitted)
	require.False(t, isAdmittedAt(time.Second))
	limiter.recordFailure(token)
	require.True(t, isAdmittedAt(time.Second))
	require.True(t, isAdmittedAt(renewalPeriod))
}

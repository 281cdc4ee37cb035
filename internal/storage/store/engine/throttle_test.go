package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// maxTestPressure is far beyond the pressure at which the rate reaches minThrottledRate.
const maxTestPressure = 1000

// A new expiry takes a few bytes of the log, but the next checkpoint writes the whole record.
func TestSmallEntriesThatRewriteLargeRecordsAreThrottled(t *testing.T) {
	const keyCount = 10
	r := newTestReplica(t, withLargeBudget)
	r.putInOrder(0, keyCount, newPut("", strings.Repeat("v", 100_000)))
	r.writeCheckpoint()
	r.setPressure(maxTestPressure)
	r.putInOrder(0, keyCount, withExpiry(wire.Operation{Opcode: wire.OpExpire}, time.Hour))
	require.True(t, r.IsOverloaded())
}

// The leader admits all writes that arrive before the first of them applies, so a burst is the normal case.
func TestThrottleLimitsTheRateOfBursts(t *testing.T) {
	const burstBytes, duration = 4 << 20, time.Minute
	var throttle writeThrottle
	throttle.setPressure(maxTestPressure, 1)
	var now time.Duration
	getTime := func() time.Duration { return now }
	writtenBytes := 0
	for ; now < duration; now += 5 * time.Millisecond {
		if !throttle.isExhausted(getTime) {
			throttle.chargeBytes(burstBytes, getTime)
			writtenBytes += burstBytes
		}
	}
	var violation error
	if rate := float64(writtenBytes) / duration.Seconds(); rate > 2*minThrottledRate {
		violation = fmt.Errorf("%.0f bytes/s exceed the throttled rate of %d", rate, minThrottledRate)
	}
	knownbug.ExpectFailure(t, "write-bursts-exceed-throttle", "exceed the throttled rate", violation)
}

// Only a leader calls IsOverloaded. A follower applies each entry for which the writer has capacity.
func TestBacklogOfAFollowerSlowsItsEntries(t *testing.T) {
	const entryCount = 10
	r := newTestReplica(t, withLargeBudget)
	r.setPressure(maxTestPressure)
	violation := fmt.Errorf("applied %d entries without a delay at pressure %d", entryCount, maxTestPressure)
	for index := range entryCount {
		if !r.writer.HasCapacity() {
			violation = nil
			break
		}
		r.putInOrder(index, 1, newPut("", strings.Repeat("v", 500_000)))
	}
	knownbug.ExpectFailure(t, "follower-backlog-slows-no-writes", "without a delay", violation)
}

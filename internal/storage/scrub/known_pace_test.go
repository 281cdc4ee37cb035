package scrub

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/storage/store"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// findUnfinishedPass returns an error if a pass does not overtake a writer of ascending keys within two days. Those
// keys expire, so the store keeps its size.
func findUnfinishedPass(writtenBytesPerSecond float64) error {
	const storeBytes = 10 << 30
	const expirySeconds = 60
	var passTime time.Duration
	for roundCount, unreadBytes := 0, float64(storeBytes); unreadBytes > 0; roundCount++ {
		if passTime > 48*time.Hour {
			return fmt.Errorf("the pass has not ended after %s", passTime.Round(time.Hour))
		}
		interval := shortenInterval(getRoundInterval(storeBytes), storeBytes, roundCount)
		passTime += interval
		unreadBytes -= store.ScrubBytes
		if maxLiveBytes := expirySeconds * writtenBytesPerSecond; unreadBytes < maxLiveBytes {
			unreadBytes = min(unreadBytes+interval.Seconds()*writtenBytesPerSecond, maxLiveBytes)
		}
	}
	return nil
}

func TestPassOvertakesAFastWriterOfAscendingKeys(t *testing.T) {
	require.NoError(t, findUnfinishedPass(20<<20))
	knownbug.ExpectFailure(t, "ascending-writes-hold-scrub", "has not ended", findUnfinishedPass(30<<20))
}

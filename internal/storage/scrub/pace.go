package scrub

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

const (
	// The rounds that the size of the tables predicts take passDuration, or less if they would otherwise be over
	// maxRoundInterval apart. Further rounds add at most half of that time, until they are minRoundInterval apart.
	passDuration     = 16 * time.Hour
	maxRoundInterval = 5 * time.Second
	minRoundInterval = 10 * time.Millisecond
	// minRoundsPerHalving keeps the first rounds of a small store's pass slow.
	minRoundsPerHalving = 4
)

func predictRoundCount(storeBytes uint64) int { return int(storeBytes/store.ScrubBytes) + 1 }

// getRoundInterval returns the regular time between rounds.
func getRoundInterval(storeBytes uint64) time.Duration {
	return min(passDuration/time.Duration(predictRoundCount(storeBytes)), maxRoundInterval)
}

// shortenInterval halves interval repeatedly once a pass has more rounds than predicted. That happens if rounds are
// repeated, if the tables compress common prefixes, and if keys are written just ahead of the cursor, which must
// then overtake their writer.
func shortenInterval(interval time.Duration, storeBytes uint64, passRoundCount int) time.Duration {
	predictedCount := predictRoundCount(storeBytes)
	roundsPerHalving := max(predictedCount/2, minRoundsPerHalving)
	excessCount := passRoundCount - max(predictedCount, 2*minRoundsPerHalving)
	if excessCount <= 0 {
		return interval
	}
	return max(interval>>((excessCount-1)/roundsPerHalving+1), min(minRoundInterval, interval))
}

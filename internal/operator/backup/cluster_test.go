package backup

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Batches that shared the rate would all end their waits together, and reach the cluster in one burst.
func TestLimiterReleasesBatchesOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &Cluster{Limiter: NewLimiter(16)}
		startTime := time.Now()
		delays := make([]time.Duration, lanesPerGroup)
		var lanes sync.WaitGroup
		for index := range delays {
			lanes.Go(func() {
				assert.NoError(t, cluster.waitForLimiter(t.Context(), 16<<20))
				delays[index] = time.Since(startTime).Round(time.Second)
			})
		}
		lanes.Wait()
		slices.Sort(delays)
		for index, delay := range delays {
			require.Equal(t, time.Duration(index+1)*time.Second, delay)
		}
	})
}

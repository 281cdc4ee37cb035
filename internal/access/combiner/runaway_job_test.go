package combiner

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The other jobs of the queue wait during each run.
func TestRunawayJobOnAChangingKeyGetsItsTimeLimitOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeLimit = time.Minute
		store := &memoryStore{}
		store.beforeTransaction = func(number int) error {
			store.applyOperations(*newPut("a", strconv.Itoa(number)))
			return nil
		}
		var totalRunTime time.Duration
		require.Error(t, <-newFixture(t, store).submitJob(func(view *View) {
			view.GetRecord([]byte("a"))
			view.GetRecord([]byte("b"))
			if view.Err() == nil {
				runTime := view.LimitRunTime(timeLimit)
				time.Sleep(runTime)
				totalRunTime += runTime
				view.Fail(errTestLimit)
			}
		}))
		require.GreaterOrEqual(t, totalRunTime, timeLimit)
		require.LessOrEqual(t, totalRunTime, timeLimit+maxRunTime)
	})
}

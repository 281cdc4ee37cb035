package combiner

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// The last job declares a healthy key, and writes a stalled one without reading it.
func TestLaterWriteOfAnUndeclaredStalledKeyFailsNoEarlierJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, &memoryStore{})
		store := stalledStore{f.store, f.platform, make(chan struct{})}
		newRun := func(key string) func(*View) {
			if key == "d" {
				key = "z"
			}
			return func(view *View) { view.Apply(newPut(key, "1")) }
		}
		outcomes := f.submitRequest(store, 10*time.Second, newRun, "a", "b", "c", "d")
		violation := errors.Join(<-outcomes[0], <-outcomes[1], <-outcomes[2])
		require.Error(t, <-outcomes[3])
		knownbug.ExpectFailure(t, "stalled-script-fails-earlier-ones", "timed out", violation)
	})
}

// The group of "z" never answers, but its silence is shorter than a timeout. That of "paused" ends at once.
func TestJobOnABrieflySilentGroupSucceedsAtTheStartOfAnotherOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, &memoryStore{})
		store := stalledStore{f.store, f.platform, make(chan struct{})}
		submitCheckout := func(buyer string) *testJob {
			job := newViewJob(newIncrement("hot"), "hot", buyer)
			deadline := f.platform.Monotonic() + 10*time.Second
			f.Submit(&Request{
				Jobs: []Job{job}, Store: store, Deadline: deadline, StartLimit: deadline,
				IsGroupSilent: func(key []byte) bool { return string(key) != "hot" },
				IsGroupDown:   func([]byte) bool { return false },
			})
			synctest.Wait()
			return job
		}
		stalled := submitCheckout("z")
		paused := submitCheckout("paused")
		require.Error(t, <-stalled.outcome)
		knownbug.ExpectFailure(t, "stalled-script-fails-earlier-ones", "timed out", <-paused.outcome)
	})
}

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

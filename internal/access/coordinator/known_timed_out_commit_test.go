package coordinator

import (
	"fmt"
	"testing"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

func TestALiveCoordinatorEndsTheLocksOfATimedOutCommit(t *testing.T) {
	const maxLockTime = timing.ResolveDelay / 2
	s := newScript(t)
	s.start(newPuts("a b"))
	s.accept("prepare b: b")
	s.expect("commit a: a")[0].fail(dispatch.ErrTimeout, true)
	s.requireErrors(dispatch.ErrUnknownOutcome, dispatch.ErrTimeout)
	s.world.RunFor(maxLockTime)
	var violation error
	if len(s.requests) == 0 {
		violation = fmt.Errorf("the coordinator has not asked for the outcome within %s", maxLockTime)
	}
	knownbug.ExpectFailure(t, "timed-out-checkout-stalls-sale", "has not asked for the outcome", violation)
}

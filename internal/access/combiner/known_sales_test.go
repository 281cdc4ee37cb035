package combiner

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// The job is a plain INCR in a pipeline that combines. Another gateway increments the counter before each of the first
// transactions, which an increment at its group would not notice.
func TestCombinedIncrementDoesNotConflictWithOtherIncrements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		increment := wire.Operation{Opcode: wire.OpIncrement, Key: []byte("views"), Options: wire.Options{Delta: 1}}
		f := newFixture(t, &memoryStore{})
		f.store.beforeTransaction = func(number int) error {
			if number <= 10 {
				f.store.applyOperations(increment)
			}
			return nil
		}
		require.NoError(t, <-f.submitJob(func(view *View) { view.Apply(&increment) }, "views"))
		var violation error
		if conflictCount := f.Counters.Conflicts.Load(); conflictCount > 0 {
			violation = fmt.Errorf("one increment has %d conflicts", conflictCount)
		}
		knownbug.ExpectFailure(t, "pipelined-counters-fail-across-gateways", "conflicts", violation)
	})
}

package combiner

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// The job is an EXEC of ten EXPIREs in a pipeline that combines. A transaction may change the expiry of 8 MiB.
func TestCombinedExpiriesOfLargeValuesCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, &memoryStore{})
		var keys []string
		for index := range 10 {
			keys = append(keys, fmt.Sprint("page:", index))
			f.store.applyOperations(*newPut(keys[index], strings.Repeat("v", 500_000)))
		}
		violation := <-f.submitJob(func(view *View) {
			for _, key := range keys {
				view.Apply(&wire.Operation{
					Opcode: wire.OpExpire, Flags: wire.FlagOmitValues, Key: []byte(key), Options: wire.Options{Expiry: 600_000},
				})
			}
		}, keys...)
		knownbug.ExpectFailure(t, "mixed-pipeline-refuses-exec", ErrTooLarge.Error(), violation)
	})
}

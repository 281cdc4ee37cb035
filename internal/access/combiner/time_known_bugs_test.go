package combiner

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// The cluster time has stepped back by an hour, but the catalog's last answer to the gateway precedes that step.
func TestGatewayThatMissesAStepBackDeletesNoKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clusterTime = startTime - 3_600_000
		f := newFixture(t, &memoryStore{})
		f.GetCatalogTime = func() int64 { return startTime }
		var violation error
		require.NoError(t, <-f.submitJob(func(view *View) {
			key := []byte("key")
			view.Apply(&wire.Operation{Opcode: wire.OpIncrement, Key: key})
			options := wire.Options{Expiry: clusterTime + 3_000_000}
			view.Apply(&wire.Operation{Opcode: wire.OpExpire, Flags: wire.FlagAbsoluteExpiry, Key: key, Options: options})
			violation = nil
			if !view.GetRecord(key).Present {
				violation = errors.New("an expiry after the cluster time deleted the key")
			}
		}))
		knownbug.ExpectFailure(t, "gateway-misses-step-back", "deleted the key", violation)
	})
}

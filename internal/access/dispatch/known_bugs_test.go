package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

func TestClosedLoopRecoversFromOneFailure(t *testing.T) {
	// At 100 operations/s, each of the calls waits for 64% of its timeout.
	const inFlightCount, serviceMilliseconds, stallMilliseconds = 64, 10, 1200
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	tokenCount := 0
	f.refuse = func(keyspace.GroupID, *wire.Operation) wire.Status {
		if tokenCount == 0 {
			return wire.StatusOverloaded
		}
		tokenCount--
		return 0
	}
	for millisecond := range 20_000 {
		if millisecond%serviceMilliseconds == 0 && millisecond >= stallMilliseconds {
			tokenCount = min(tokenCount+1, 3)
		}
		for c.pendingCount < inFlightCount {
			c.submitIncrement("hot")
		}
		f.world.RunFor(time.Millisecond)
	}
	var violation error
	for _, o := range c.outcomes {
		if o.err != nil && o.startTime > 15*time.Second {
			violation = fmt.Errorf("a call fails long after the stall: %w", o.err)
		}
	}
	knownbug.ExpectFailure(t, "closed-loop-keeps-failing", "overloaded", violation)
}

func TestEngineFindsAClusterWhoseAddressesAllChange(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.catalog.Kill()
	for _, replica := range f.replicas {
		replica.Kill()
	}
	f.startCatalog("new-catalog")
	f.leaders[1] = "new-node"
	f.startReplica(1, "new-node")
	f.world.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "client-loses-all-addresses", "timed out", c.runIncrement("warm").err)
}

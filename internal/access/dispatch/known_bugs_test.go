package dispatch

import (
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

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

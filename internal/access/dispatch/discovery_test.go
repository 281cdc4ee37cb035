package dispatch

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

func (f *fakeCluster) killGroupTwo() {
	for replica := range 3 {
		f.replicas[getAddress(2, replica)].Kill()
	}
}

func TestAllRoutesOfAVanishedGroupAreRefreshedAtOnce(t *testing.T) {
	routes := newAdjacentRoutes(600)
	f := newFakeCluster(t, 1, routes...)
	c := f.newClient(0)
	for _, route := range routes {
		c.submitIncrement(string(route.Start))
	}
	c.waitForOutcomes()
	f.world.RunFor(time.Second)
	for _, route := range routes {
		f.routes = f.routes.Replace(newRoute(string(route.Start), string(route.End), 3, 3))
	}
	f.catalogRoutes = f.routes
	f.killGroupTwo()

	require.NoError(t, c.runIncrement("0300").err)
	f.world.RunFor(100 * time.Millisecond)
	for _, route := range routes {
		o := c.runIncrement(string(route.Start))
		require.NoError(t, o.err)
		require.Less(t, o.latency, 20*time.Millisecond, "key %s", route.Start)
	}
}

func TestGroupWithoutLeaderCausesFewLookups(t *testing.T) {
	f := newFakeCluster(t, 1, newAdjacentRoutes(200)...)
	c := f.newClient(0)
	require.NoError(t, c.runIncrement("0000").err)
	f.killGroupTwo()
	for range 5 {
		require.Error(t, c.runIncrement("0000").err)
	}
	require.LessOrEqual(t, c.Counters().Lookups, uint64(2+f.world.Now()/refreshInterval))
}

func TestIdleEngineFollowsTheCatalogToNewAddresses(t *testing.T) {
	f := newFakeCluster(t, 1, newRoute("x", "y", 2, 2))
	c := f.newConnectedClient()
	f.startCatalog("new-catalog")
	f.world.RunFor(catalogRefreshInterval + time.Second)
	f.catalog.Kill()
	require.NoError(t, c.runIncrement("x").err)
}

// No node that the client knows could name the new addresses, and its endpoint does not follow.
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

// staleNetwork resolves some addresses to others.
type staleNetwork struct {
	transport.Network
	staleAddresses map[string]string
}

func (n staleNetwork) Dial(address string, handler transport.Handler) transport.Conn {
	return n.Network.Dial(cmp.Or(n.staleAddresses[address], address), handler)
}

func TestConnectionThatAStaleNameMisdirectedIsReplaced(t *testing.T) {
	for _, wrongAddress := range []string{getAddress(1, 1), getAddress(2, 0)} {
		f := newFakeCluster(t, 1)
		c := f.newClient(0)
		staleAddresses := map[string]string{f.leaders[1]: wrongAddress}
		c.replicas = directDialer{staleNetwork{c.network, staleAddresses}}
		f.world.After(100*time.Millisecond, func() { clear(staleAddresses) })
		require.NoError(t, c.runIncrement("a").err, "the leader's name resolved to %s", wrongAddress)
	}
}

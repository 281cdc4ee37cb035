package controller

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// staleResolver dials staleAddresses[address] instead of address, if that is set.
type staleResolver struct {
	transport.Network
	staleAddresses map[string]string
}

func (r staleResolver) Dial(address string, handler transport.Handler) transport.Conn {
	return r.DialNode(address, "", handler)
}

func (r staleResolver) DialNode(address, name string, handler transport.Handler) transport.Conn {
	return r.Network.DialNode(cmp.Or(r.staleAddresses[address], address), name, handler)
}

func (c *testCluster) startCatalogWithResolver(staleAddresses map[string]string) {
	c.configure = func(config *serverconfig.Config) { config.Network = staleResolver{config.Network, staleAddresses} }
	c.start(catalogNames...)
}

func TestEmptyCatalogNodeFindsAPeerWhoseAddressResolvedToAnotherNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.kill("catalog-b", "catalog-c")
	c.wipe("catalog-a")
	staleAddresses := map[string]string{"catalog-b": "n1a"}
	c.startCatalogWithResolver(staleAddresses)
	c.RunFor(time.Second)
	clear(staleAddresses)
	c.RunFor(30 * time.Second)
	c.waitUntilHealthy()
}

func TestStopCheckFindsAMemberWhoseAddressResolvedToAnotherNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, nil)
	c.kill(catalogNames...)
	staleAddresses := map[string]string{"n1b": "n2a"}
	c.startCatalogWithResolver(staleAddresses)
	c.waitUntilHealthy()
	listReasons := func() []string {
		c.RunFor(time.Second)
		return queryDocument[documents.StopCheck](c, api.CheckSafeToStop, &pb.AdminQuery{Names: []string{"n1a"}}).Reasons
	}
	require.NotEmpty(t, listReasons())
	clear(staleAddresses)
	for range 5 {
		listReasons()
	}
	require.Empty(t, listReasons())
}

package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestReplicaThatStoresNothingIsReplaced(t *testing.T) {
	c := newCluster(t, 1, &pb.ClusterSettings{ReplacementDelayMs: 5000})
	c.start("spare-b")
	c.processes["n1b"].SetStalled("log", true)
	c.split(0, "m")
	c.RunFor(20 * time.Second)
	require.Equal(t, []string{"n1a", "spare-b", "n1c"}, listMemberNames(c.waitUntilHealthy(), 1))
}

func TestSpareThatAcceptsNoConnectionIsReplaced(t *testing.T) {
	c := newCluster(t, 1, &pb.ClusterSettings{ReplacementDelayMs: 5000})
	c.start("second-b")
	c.configure = func(config *serverconfig.Config) { config.AdvertiseAddress = "wrong" }
	c.start("first-b")
	c.kill("n1b")
	c.RunFor(30 * time.Second)
	require.Equal(t, []string{"n1a", "second-b", "n1c"}, listMemberNames(c.waitUntilHealthy(), 1))
}

func TestEmptyCatalogVoterWithOutdatedEndpointsRejoins(t *testing.T) {
	c := newCluster(t, 1, nil)
	c.kill("catalog-c")
	c.RunFor(8 * time.Second)
	c.wipe("catalog-b")
	c.configure = func(config *serverconfig.Config) { config.Endpoints = []string{"catalog-c"} }
	c.start("catalog-b")
	require.Positive(t, c.split(0, "m"))
}

package gateway

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

func testRegistration(t *testing.T, cluster *localcluster.Cluster) {
	observer, _ := startServer(t, Config{Endpoints: cluster.Endpoints[:1]})
	added, shutDown := startServer(t, Config{Endpoints: cluster.Endpoints[1:2], RelayAddress: "127.0.0.1:0"})
	require.Eventually(t, added.Ready, testTimeout, time.Millisecond)
	process, err := cluster.FindProcess("gateway")
	require.NoError(t, err)
	waitForGateways := func(expected ...string) {
		slices.Sort(expected)
		isListed := func() bool { return slices.Equal(expected, observer.ListGateways()) }
		require.Eventually(t, isListed, testTimeout, time.Millisecond)
	}
	waitForGateways(process.RelayAddress, added.RelayAddress())
	shutDown()
	waitForGateways(process.RelayAddress)
}

func TestGatewayWithoutACatalogIsNotReady(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	require.Never(t, server.Ready, 4*firstHeartbeatInterval, time.Millisecond)
}

func TestSelectAdvertisedAddress(t *testing.T) {
	for _, test := range []struct{ advertise, bound, endpoint, expected string }{
		{"", "127.0.0.1", "127.0.0.1:7000", "127.0.0.1:7400"},
		{"", "127.0.0.1", "catalog.test:7000", ""},
		{"", "0.0.0.0", "127.0.0.1:7000", "127.0.0.1:7400"},
		{"", "192.0.2.1", "catalog.test:7000", "192.0.2.1:7400"},
		{"gateway.test", "0.0.0.0", "catalog.test:7000", "gateway.test:7400"},
		{"gateway.test:1", "0.0.0.0", "catalog.test:7000", "gateway.test:1"},
	} {
		bound := &net.TCPAddr{IP: net.ParseIP(test.bound), Port: 7400}
		address, err := selectAdvertisedAddress(test.advertise, bound, []string{test.endpoint})
		require.NoError(t, err)
		require.Equal(t, test.expected, address, "%+v", test)
	}
}

package gateway

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

func testRegistration(t *testing.T, cluster *localcluster.Cluster) {
	observer, _ := startServer(t, Config{Endpoints: cluster.Endpoints[:1]})
	added, shutDown := startServer(t, Config{Endpoints: cluster.Endpoints[1:2], RelayAddress: "127.0.0.1:0"})
	require.Eventually(t, added.Ready, testTimeout, time.Millisecond)
	lookupCount := added.sumCounters(func(c dispatch.Counters) uint64 { return c.Lookups })
	require.GreaterOrEqual(t, lookupCount, uint64(len(added.backends)), "each engine has routes before any command")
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

func testShutdownUnderGoClients(t *testing.T, cluster *localcluster.Cluster) {
	server, shutDown := startServer(t, Config{Endpoints: cluster.Endpoints, RelayAddress: "127.0.0.1:0"})
	require.Eventually(t, server.Ready, testTimeout, time.Millisecond)
	config := client.Config{Endpoints: cluster.Endpoints, Gateway: server.RelayAddress(), Timeout: testTimeout}
	store, err := client.New(config)
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	var incrementCount atomic.Int64
	var isStopped atomic.Bool
	var writers errgroup.Group
	for range 64 {
		writers.Go(func() (err error) {
			for ; err == nil && !isStopped.Load(); incrementCount.Add(1) {
				_, err = store.Increment(t.Context(), "shutdown", 1)
			}
			return err
		})
	}
	require.Eventually(t, func() bool { return server.relay.CountOperations() > 500 }, testTimeout, time.Millisecond)
	shutDown()
	isStopped.Store(true)
	require.NoError(t, writers.Wait())
	result, err := store.Increment(t.Context(), "shutdown", 0)
	require.NoError(t, err)
	require.Equal(t, incrementCount.Load(), result.Counter)
}

func TestGatewayWithoutACatalogIsNotReady(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	require.Never(t, server.Ready, 10*loadPollInterval, time.Millisecond)
}

func TestEachEngineLearnsTheClusterVersionFromAHeartbeat(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	r := server.registration
	done := make(chan struct{})
	r.executor.Submit(func() {
		defer close(done)
		for _, reported := range []uint32{version.Cluster4, version.Cluster5, version.Cluster4, 0} {
			r.recordReply("catalog", &pb.GatewayList{ClusterId: r.network.ClusterID(), ClusterVersion: reported}, 0)
		}
	})
	<-done
	for _, backend := range server.backends {
		require.Equal(t, version.Cluster5, backend.Engine.GetClusterVersion())
	}
}

func TestGatewayOfClusterVersion4MergesWritesOnlyUnderALease(t *testing.T) {
	for name, test := range map[string]struct {
		reply    *pb.GatewayList
		age      time.Duration
		expected uint32
	}{
		"leader":         {&pb.GatewayList{ClusterVersion: version.Cluster4, IsFromLeader: true}, 0, version.Cluster4},
		"previous build": {&pb.GatewayList{}, 0, version.Cluster4},
		"old heartbeat":  {&pb.GatewayList{ClusterVersion: version.Cluster4, IsFromLeader: true}, 2 * time.Hour, 0},
		"follower":       {&pb.GatewayList{ClusterVersion: version.Cluster4}, 0, 0},
		"due step": {
			&pb.GatewayList{ClusterVersion: version.Cluster4, IsFromLeader: true, IsVersionStepDue: true}, 0, 0,
		},
		"after the step": {&pb.GatewayList{ClusterVersion: version.Cluster5}, 2 * time.Hour, version.Cluster5},
	} {
		server, _ := startWithoutCluster(t, Config{})
		r := server.registration
		server.backends[0].Engine.RaiseClusterVersion(version.Cluster4)
		done := make(chan struct{})
		r.executor.Submit(func() {
			defer close(done)
			// A request time in the future keeps a stall of the host from ending the lease.
			r.recordReply("catalog", test.reply, r.platform.Monotonic()+time.Hour-test.age)
		})
		<-done
		require.Equal(t, test.expected, server.scripts.combiner.GetClusterVersion(), name)
	}
}

func TestGatewayOfClusterVersion3MergesWritesOnlyUnderALease(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	r := server.registration
	require.Zero(t, r.getMergeVersion(version.Cluster3))
	r.versionLeaseEnd.Store(int64(r.platform.Monotonic() + time.Hour))
	require.EqualValues(t, version.Cluster3, r.getMergeVersion(version.Cluster3))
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

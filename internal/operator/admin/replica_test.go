package admin

import (
	"bytes"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// startReplica starts a replica that any declaration settles. isDeclared is set once it has received one.
func (c *fakeCluster) startReplica(
	name string, group uint32, leaderID uint64,
) (address string, isDeclared *atomic.Bool) {
	isDeclared = &atomic.Bool{}
	server, address := c.startProcess(&pb.ProcessDescription{
		Node: &pb.NodeRecord{Name: name}, Group: group, ReplicaId: 1, LeaderReplicaId: leaderID,
	})
	rpc.Handle(server, api.DeclareLost, c.executor,
		func(_ *pb.DeclareLostRequest, reply func(*pb.DeclareLostResponse, error)) {
			isDeclared.Store(true)
			reply(&pb.DeclareLostResponse{HasLeader: true, Settled: true}, nil)
		})
	return address, isDeclared
}

func TestDeclarationRestoresTheCatalogIfAStorageNodeHasAnEndpoint(t *testing.T) {
	for _, storageLeaderID := range []uint64{1, 0} {
		c := newFakeCluster(t)
		reusedAddress, isStorageDeclared := c.startReplica("storage", 2, storageLeaderID)
		survivorAddress, isCatalogDeclared := c.startReplica("catalog", 0, 0)
		client, ctx := c.newClient(reusedAddress, survivorAddress)
		for !isCatalogDeclared.Load() && ctx.Err() == nil { // It sends nothing if no endpoint answers within probeTimeout.
			require.NoError(t, client.restoreCatalog(ctx, &pb.DeclareLostRequest{Names: []string{"lost"}}))
		}
		require.True(t, isCatalogDeclared.Load())
		require.False(t, isStorageDeclared.Load())
	}
}

func TestDeclarationSkipsAGatewayAtAnEndpoint(t *testing.T) {
	c := newFakeCluster(t)
	survivorAddress, _ := c.startReplica("catalog", 0, 0)
	gatewayAddress := c.startListener(transport.NewTCP(transport.RoleWrite, nil), &transport.Mux{})
	client, ctx := c.newClient(gatewayAddress, survivorAddress)
	require.NoError(t, client.restoreCatalog(ctx, &pb.DeclareLostRequest{Names: []string{"lost"}}))
}

// The catalog's first status has the former addresses of the survivors, at which nodes of group 2 now listen.
func TestDeclarationFollowsSurvivorsWhoseAddressesAnotherGroupHas(t *testing.T) {
	c := newFakeCluster(t)
	_, spareAddress := c.startProcess(&pb.ProcessDescription{})
	former := []documents.ReplicaStatus{{Node: documents.Node{Name: "lost", Address: spareAddress}}}
	current := slices.Clone(former)
	var otherFlags, survivorFlags []*atomic.Bool
	for _, name := range []string{"first", "second"} {
		address, isDeclared := c.startReplica("other-"+name, 2, 1)
		former = append(former, documents.ReplicaStatus{Node: documents.Node{Name: name, Address: address}})
		otherFlags = append(otherFlags, isDeclared)
		address, isDeclared = c.startReplica(name, 1, 0)
		current = append(current, documents.ReplicaStatus{Node: documents.Node{Name: name, Address: address}})
		survivorFlags = append(survivorFlags, isDeclared)
	}
	_, endpoint := c.startProcess(&pb.ProcessDescription{LeaderReplicaId: 1})
	c.runTask(func() {
		c.status.Groups = []documents.GroupStatus{{ID: 1, Replicas: former}}
		c.afterStatus = func() { c.status.Groups[0].Replicas = current }
	})
	client, ctx := c.newClient(endpoint)
	_, err := client.DeclareLost(ctx, []string{"lost"}, "")
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(survivorFlags, (*atomic.Bool).Load))
	require.False(t, slices.ContainsFunc(otherFlags, (*atomic.Bool).Load))
}

// sequentialResolver resolves each dialed address to the next of addresses, cyclically.
type sequentialResolver struct {
	transport.Network
	addresses []string
	dialCount atomic.Int64
}

func (r *sequentialResolver) Dial(address string, handler transport.Handler) transport.Conn {
	return r.DialNode(address, "", handler)
}

func (r *sequentialResolver) DialNode(_, name string, handler transport.Handler) transport.Conn {
	return r.Network.DialNode(r.addresses[int(r.dialCount.Add(1)-1)%len(r.addresses)], name, handler)
}

// connectionCloser closes the connection of the first call of ForceReplica, as a restart does.
type connectionCloser struct {
	transport.Handler
	hasClosed atomic.Bool
}

func (h *connectionCloser) HandleFrame(conn transport.Conn, kind transport.Kind, payload []byte) error {
	if bytes.Contains(payload, []byte(api.ForceReplica.Name)) && !h.hasClosed.Swap(true) {
		return io.EOF
	}
	return h.Handler.HandleFrame(conn, kind, payload)
}

func TestRepeatedCallForcesOnlyTheNodeThatWasChecked(t *testing.T) {
	c := newFakeCluster(t)
	network := &sequentialResolver{Network: transport.NewTCP(transport.RoleAdmin, nil)}
	for group, name := range []string{"catalog", "storage"} {
		mux := &transport.Mux{}
		description := &pb.ProcessDescription{Node: &pb.NodeRecord{Name: name}, Group: uint32(group), ReplicaId: 1}
		rpc.Handle(c.newServer(mux, description), api.ForceReplica, c.executor,
			func(_ *pb.ForceReplicaRequest, reply func(*pb.ForceReplicaResponse, error)) {
				reply(&pb.ForceReplicaResponse{Kept: []*pb.Member{{Name: name}}}, nil)
			})
		listening := transport.NewTCP(transport.RoleNode, nil)
		listening.SetName(name)
		closer := &connectionCloser{Handler: mux}
		closer.hasClosed.Store(name == "storage")
		network.addresses = append(network.addresses, c.startListener(listening, closer))
	}
	client := New(Config{Endpoints: network.addresses[:1], Network: network})
	defer client.Close()
	var recovery Recovery
	require.Eventually(t, func() bool { // The command fails if a description takes longer than attemptTimeout.
		var err error
		recovery, err = client.ForceRecover(t.Context(), keyspace.CatalogGroup, RecoveryOptions{})
		return err == nil
	}, time.Minute, minPollInterval)
	require.Equal(t, []string{"catalog"}, recovery.Kept)
}

func TestDeclarationFollowsASurvivorWhoseAddressTheOtherHas(t *testing.T) {
	c := newFakeCluster(t)
	_, spareAddress := c.startProcess(&pb.ProcessDescription{})
	newAddress, isDeclared := c.startReplica("first", 1, 0)
	server, reusedAddress := c.startProcess(&pb.ProcessDescription{
		Node: &pb.NodeRecord{Name: "second"}, Group: 1, ReplicaId: 2,
	})
	rpc.Handle(server, api.DeclareLost, c.executor,
		func(_ *pb.DeclareLostRequest, reply func(*pb.DeclareLostResponse, error)) {
			reply(&pb.DeclareLostResponse{HasLeader: isDeclared.Load(), Settled: isDeclared.Load()}, nil)
		})
	former := []documents.ReplicaStatus{
		{Node: documents.Node{Name: "first", Address: reusedAddress}},
		{Node: documents.Node{Name: "second", Address: reusedAddress}},
		{Node: documents.Node{Name: "lost", Address: spareAddress}},
	}
	current := slices.Clone(former)
	current[0].Address = newAddress
	_, endpoint := c.startProcess(&pb.ProcessDescription{LeaderReplicaId: 1})
	c.runTask(func() {
		c.status.Groups = []documents.GroupStatus{{ID: 1, Replicas: former}}
		c.afterStatus = func() { c.status.Groups[0].Replicas = current }
	})
	client, ctx := c.newClient(endpoint)
	_, err := client.DeclareLost(ctx, []string{"lost"}, "")
	require.NoError(t, err)
}

func TestCatalogRecoveryRefusesEndpointsOfTwoClusters(t *testing.T) {
	c := newFakeCluster(t)
	var endpoints []string
	var callCount atomic.Int64
	for index, name := range []string{"foreign", "survivor"} {
		mux := &transport.Mux{}
		server := c.newServer(mux, &pb.ProcessDescription{
			Node: &pb.NodeRecord{Name: name}, ClusterId: uint64(index + 1), ReplicaId: 1,
		})
		rpc.Handle(server, api.ForceReplica, c.executor,
			func(_ *pb.ForceReplicaRequest, reply func(*pb.ForceReplicaResponse, error)) {
				callCount.Add(1)
				reply(&pb.ForceReplicaResponse{}, nil)
			})
		rpc.Handle(server, api.DeclareLost, c.executor,
			func(_ *pb.DeclareLostRequest, reply func(*pb.DeclareLostResponse, error)) {
				callCount.Add(1)
				reply(&pb.DeclareLostResponse{HasLeader: true, Settled: true}, nil)
			})
		network := transport.NewTCP(transport.RoleNode, nil)
		network.SetName(name)
		network.SetClusterID(uint64(index + 1))
		endpoints = append(endpoints, c.startListener(network, mux))
	}
	require.EventuallyWithT(t, func(attempt *assert.CollectT) { // An endpoint may not answer within probeTimeout.
		callCount.Store(0)
		client, ctx := c.newClient(endpoints...)
		_, err := client.ForceRecover(ctx, keyspace.CatalogGroup, RecoveryOptions{AcceptsDataLoss: true})
		assert.ErrorContains(attempt, err, "different clusters")
		client, ctx = c.newClient(endpoints...)
		err = client.restoreCatalog(ctx, &pb.DeclareLostRequest{Host: "lost"})
		assert.ErrorContains(attempt, err, "different clusters")
		assert.Zero(attempt, callCount.Load())

		client, ctx = c.newClient(endpoints...)
		client.config.Network.SetClusterID(2) // As --dir does.
		recovery, err := client.ForceRecover(ctx, keyspace.CatalogGroup, RecoveryOptions{AcceptsDataLoss: true})
		assert.NoError(attempt, err)
		assert.Equal(attempt, endpoints[1], recovery.Source)
	}, time.Minute, minPollInterval)
}

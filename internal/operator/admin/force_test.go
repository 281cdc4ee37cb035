package admin

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestCatalogRecoveryForcesNoOtherClusterWhileTheSurvivorIsPaused(t *testing.T) {
	t.Parallel()
	c := newFakeCluster(t)
	mux := &transport.Mux{}
	server := c.newServer(mux, &pb.ProcessDescription{Node: &pb.NodeRecord{Name: "foreign"}, ClusterId: 1, ReplicaId: 1})
	var isForced atomic.Bool
	rpc.Handle(server, api.ForceReplica, c.executor,
		func(request *pb.ForceReplicaRequest, reply func(*pb.ForceReplicaResponse, error)) {
			if !request.DryRun {
				isForced.Store(true)
			}
			reply(&pb.ForceReplicaResponse{}, nil)
		})
	network := transport.NewTCP(transport.RoleNode, nil)
	network.SetName("foreign")
	network.SetClusterID(1)
	// As for a paused process, the kernel accepts connections, and nothing answers.
	survivor, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, survivor.Close()) })

	endpoints := []string{c.startListener(network, mux), survivor.Addr().String()}
	for clusterID, expected := range map[uint64]string{0: "needs --cluster-id", 2: "belongs to cluster"} {
		client, ctx := c.newClient(endpoints...)
		client.config.Network.SetClusterID(clusterID)
		_, err = client.ForceRecover(ctx, keyspace.CatalogGroup, RecoveryOptions{AcceptsDataLoss: true})
		require.ErrorContains(t, err, expected)
		require.False(t, isForced.Load())
	}
}

// The other endpoint refuses connections. Only a catalog that knows it is the one that the operator means.
func TestEndpointsIdentifyTheCatalogOnlyIfItKnowsThem(t *testing.T) {
	t.Parallel()
	stopped, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	stoppedAddress := stopped.Addr().String()
	require.NoError(t, stopped.Close())
	members := []*pb.Member{{Address: "other:1"}, {Address: "other:2"}}
	for _, test := range []struct {
		endpoints, knownEndpoints []string
		expected                  string
	}{
		{[]string{"survivor", stoppedAddress}, []string{stoppedAddress}, ""},
		{[]string{"survivor", stoppedAddress}, nil, "the catalog that answers does not know " + stoppedAddress},
		{[]string{"survivor"}, nil, "one endpoint does not identify a cluster"},
	} {
		client, _ := newFakeCluster(t).newClient(test.endpoints...)
		descriptions := []*pb.ProcessDescription{{Members: members, Endpoints: test.knownEndpoints}, nil}
		require.Equal(t, test.expected, (&forcedRecovery{Client: client}).findAmbiguousEndpoint(descriptions))
	}
}

// The oldest replica does not know the one that has replaced it, so both accept a force.
func TestForceRecoverContinuesTheNewestLog(t *testing.T) {
	t.Parallel()
	c := newFakeCluster(t)
	group := documents.GroupStatus{ID: 1}
	var forcedIndexes []int
	for index, last := range []*pb.ForceReplicaResponse{
		{LastTerm: 3, LastIndex: 90}, {LastTerm: 4, LastIndex: 80}, {LastTerm: 4, LastIndex: 70},
	} {
		server, address := c.startProcess(&pb.ProcessDescription{ClusterId: 7, Group: 1, ReplicaId: uint64(index + 1)})
		rpc.Handle(server, api.ForceReplica, c.executor,
			func(request *pb.ForceReplicaRequest, reply func(*pb.ForceReplicaResponse, error)) {
				if !request.DryRun {
					forcedIndexes = append(forcedIndexes, index)
				}
				reply(last, nil)
			})
		group.Replicas = append(group.Replicas, documents.ReplicaStatus{Node: documents.Node{Address: address}})
	}
	c.runTask(func() {
		c.status = documents.Status{ClusterID: "0000000000000007", Groups: []documents.GroupStatus{group}}
	})
	client, ctx := c.newClient(group.ListAddresses()...)
	recovery, err := client.ForceRecover(ctx, 1, RecoveryOptions{AcceptsDataLoss: true})
	require.NoError(t, err)
	require.Equal(t, group.ListAddresses()[1], recovery.Source)
	c.runTask(func() {})
	require.Equal(t, []int{1}, forcedIndexes)
}

// The catalog applies the second and last batch, but then has no leader for longer than the call timeout.
func TestDiscardOldCopiesOutlastsACatalogOutage(t *testing.T) {
	t.Parallel()
	c := newFakeCluster(t)
	c.status = documents.Status{OldCopyGroups: []keyspace.GroupID{1}}
	server, address := c.startProcess(&pb.ProcessDescription{})
	var requestIDs []uint64
	rpc.Handle(server, api.DiscardOldCopies, c.executor,
		func(request *pb.DiscardOldCopies, reply func(*pb.CommandResult, error)) {
			requestIDs = slices.Compact(append(requestIDs, request.RequestId))
			switch len(requestIDs) {
			case 1:
				reply(&pb.CommandResult{}, nil)
			case 2:
				reply(nil, rpc.Errorf(rpc.CodeUnavailable, "the leader has changed"))
			default:
				reply(nil, rpc.Errorf(rpc.CodeNotFound, "no group retains an old copy"))
			}
		})
	client, ctx := c.newClient(address)
	client.config.CallTimeout = 2 * time.Second
	require.NoError(t, client.DiscardOldCopies(ctx))
	require.ErrorContains(t, client.DiscardOldCopies(ctx), "no group retains an old copy")
}

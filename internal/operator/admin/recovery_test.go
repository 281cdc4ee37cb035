package admin

import (
	"context"
	"encoding/json"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// fakeCluster is a set of fake processes on loopback. executor runs all their handlers, and owns status.
type fakeCluster struct {
	t        *testing.T
	executor platform.Executor
	status   documents.Status
	// afterStatus, if set, runs after each answer to GetStatus.
	afterStatus func()
}

func newFakeCluster(t *testing.T) *fakeCluster {
	c := &fakeCluster{t: t, executor: platform.New().NewExecutor("handlers")}
	t.Cleanup(c.executor.Close)
	return c
}

// startProcess returns a server that answers with description and with the cluster's status.
func (c *fakeCluster) startProcess(description *pb.ProcessDescription) (server *rpc.Server, address string) {
	mux := &transport.Mux{}
	server = c.newServer(mux, description)
	network := transport.NewTCP(transport.RoleNode, nil)
	network.SetName(description.GetNode().GetName())
	return server, c.startListener(network, mux)
}

func (c *fakeCluster) newServer(mux *transport.Mux, description *pb.ProcessDescription) *rpc.Server {
	description.MaxClusterVersion = version.MaxCluster
	server := rpc.NewServer(mux)
	rpc.Handle(server, api.DescribeProcess, c.executor,
		func(_ *pb.DescribeProcessRequest, reply func(*pb.ProcessDescription, error)) { reply(description, nil) })
	rpc.Handle(server, api.GetStatus, c.executor, func(_ *pb.AdminQuery, reply func(*pb.AdminDocument, error)) {
		encoded, err := json.Marshal(c.status)
		reply(&pb.AdminDocument{Json: encoded}, err)
		if c.afterStatus != nil {
			c.afterStatus()
		}
	})
	rpc.Handle(server, api.RecoverCluster, c.executor,
		func(request *pb.RecoverClusterRequest, reply func(*pb.RecoverClusterResponse, error)) {
			response := &pb.RecoverClusterResponse{IsDone: !request.DryRun}
			response.ClusterId, _ = strconv.ParseUint(c.status.ClusterID, 16, 64)
			for _, group := range c.status.Groups {
				response.Groups = append(response.Groups, &pb.SurveyedGroup{Id: uint32(group.ID), Addresses: group.ListAddresses()})
			}
			reply(response, nil)
		})
	return server
}

func (c *fakeCluster) startListener(network transport.Network, handler transport.Handler) (address string) {
	listener, err := network.Listen("127.0.0.1:0", handler)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, listener.Close()) })
	return listener.(interface{ Addr() net.Addr }).Addr().String()
}

// runTask runs task on the executor, and waits for it.
func (c *fakeCluster) runTask(task func()) {
	done := make(chan struct{})
	c.executor.Submit(func() {
		defer close(done)
		task()
	})
	<-done
}

func (c *fakeCluster) newClient(endpoints ...string) (*Client, context.Context) {
	network := transport.NewTCP(transport.RoleAdmin, nil)
	client := New(Config{Endpoints: endpoints, Network: network, CallTimeout: time.Minute})
	c.t.Cleanup(client.Close)
	ctx, cancel := context.WithTimeout(c.t.Context(), 30*time.Second)
	c.t.Cleanup(cancel)
	return client, ctx
}

func TestInitRefusesOneEndpointOfSeveral(t *testing.T) {
	c := newFakeCluster(t)
	_, address := c.startProcess(&pb.ProcessDescription{
		Node: &pb.NodeRecord{Name: "a", Catalog: true}, Endpoints: []string{"a:1", "b:1", "c:1"},
	})
	client, ctx := c.newClient(address)
	require.ErrorContains(t, client.Init(ctx, InitOptions{}), "--endpoints a:1,b:1,c:1")
}

// A node keeps the first cluster ID that it gets, so simultaneous commands must all begin with the same node.
func TestInitBootstrapsInTheSameOrderForAnyOrderOfEndpoints(t *testing.T) {
	c := newFakeCluster(t)
	var endpoints, bootstrapped []string
	for _, name := range []string{"c", "a", "b"} {
		server, address := c.startProcess(&pb.ProcessDescription{Node: &pb.NodeRecord{Name: name, Catalog: true}})
		rpc.Handle(server, api.BootstrapCatalog, c.executor,
			func(_ *pb.CatalogBootstrap, reply func(*pb.BootstrapCatalogResponse, error)) {
				bootstrapped = append(bootstrapped, name)
				reply(&pb.BootstrapCatalogResponse{}, nil)
			})
		endpoints = append(endpoints, address)
	}
	for first := range endpoints {
		client, ctx := c.newClient(slices.Concat(endpoints[first:], endpoints[:first])...)
		require.NoError(t, client.Init(ctx, InitOptions{}))
	}
	c.runTask(func() {})
	require.Equal(t, slices.Repeat([]string{"a", "b", "c"}, len(endpoints)), bootstrapped)
}

// The catalog lists "replaced" as departing and "spare" as a learner. The group has a leader only once both of
// voters have the declaration.
func testDeclarationDuringAReplacement(t *testing.T, lostNames, voters []string) {
	c := newFakeCluster(t)
	_, endpoint := c.startProcess(&pb.ProcessDescription{LeaderReplicaId: 1})
	group := documents.GroupStatus{ID: 1}
	isDeclared := map[string]bool{}
	for _, name := range []string{"first", "second", "spare", "replaced"} {
		description := &pb.ProcessDescription{Group: 1, ReplicaId: 1}
		if !slices.Contains(lostNames, name) { // A lost node must not answer with its name.
			description.Node = &pb.NodeRecord{Name: name}
		}
		server, address := c.startProcess(description)
		rpc.Handle(server, api.DeclareLost, c.executor,
			func(_ *pb.DeclareLostRequest, reply func(*pb.DeclareLostResponse, error)) {
				isDeclared[name] = true
				hasLeader := isDeclared[voters[0]] && isDeclared[voters[1]]
				reply(&pb.DeclareLostResponse{HasLeader: hasLeader, Settled: hasLeader}, nil)
			})
		replica := documents.ReplicaStatus{
			Node: documents.Node{Name: name, Address: address}, State: documents.ReplicaRecovering,
			Departing: name == "replaced",
		}
		if name == "spare" {
			replica.State = documents.ReplicaLearner
		}
		group.Replicas = append(group.Replicas, replica)
	}
	c.runTask(func() { c.status.Groups = []documents.GroupStatus{group} })
	client, ctx := c.newClient(endpoint)
	declaration, err := client.DeclareLost(ctx, lostNames, "")
	require.NoError(t, err)
	require.Equal(t, Declaration{Nodes: lostNames, Groups: []keyspace.GroupID{1}}, declaration)
}

func TestDeclarationReachesAVoterThatTheCatalogListsAsALearner(t *testing.T) {
	testDeclarationDuringAReplacement(t, []string{"second"}, []string{"first", "spare"})
}

func TestLostLearnerIsNoLostVoter(t *testing.T) {
	testDeclarationDuringAReplacement(t, []string{"spare", "replaced"}, []string{"first", "second"})
}

// The reply to the first request is lost after the leadership has changed.
func TestResentTransferChangesTheLeaderOnce(t *testing.T) {
	c := newFakeCluster(t)
	names := []string{"a", "b", "c"}
	c.status.Catalog.Leader = names[0]
	for _, name := range names {
		c.status.Catalog.Replicas = append(c.status.Catalog.Replicas,
			documents.ReplicaStatus{Node: documents.Node{Name: name}, State: documents.ReplicaVoter})
	}
	server, endpoint := c.startProcess(&pb.ProcessDescription{})
	requestCount := 0
	rpc.Handle(server, api.TransferLeadership, c.executor,
		func(request *pb.TransferLeadershipRequest, reply func(*pb.TransferLeadershipResponse, error)) {
			leader := &c.status.Catalog.Leader
			if request.Name == "" {
				request.Name = names[(slices.Index(names, *leader)+1)%len(names)]
			}
			*leader = request.Name
			requestCount++
			if requestCount == 1 {
				reply(nil, rpc.Errorf(rpc.CodeUnavailable, "the reply was lost"))
				return
			}
			reply(&pb.TransferLeadershipResponse{Name: request.Name}, nil)
		})
	client, ctx := c.newClient(endpoint)
	leader, err := client.TransferLeadership(ctx, keyspace.CatalogGroup, "")
	require.NoError(t, err)
	require.Equal(t, names[1], leader)
}

func TestTransferSkipsAnUnhealthyVoter(t *testing.T) {
	for _, isLagging := range []bool{true, false} {
		c := newFakeCluster(t)
		c.status.Catalog.Leader = "a"
		for _, name := range []string{"a", "b", "c"} {
			c.status.Catalog.Replicas = append(c.status.Catalog.Replicas,
				documents.ReplicaStatus{Node: documents.Node{Name: name}, State: documents.ReplicaVoter})
		}
		if !isLagging {
			c.status.Catalog.Replicas[1].DiskTotalBytes = 1 << 30 // None of it is free.
		}
		server, endpoint := c.startProcess(&pb.ProcessDescription{})
		rpc.Handle(server, api.TransferLeadership, c.executor,
			func(request *pb.TransferLeadershipRequest, reply func(*pb.TransferLeadershipResponse, error)) {
				if isLagging && request.Name == "b" {
					reply(&pb.TransferLeadershipResponse{}, nil)
					return
				}
				c.status.Catalog.Leader = request.Name
				reply(&pb.TransferLeadershipResponse{Name: request.Name}, nil)
			})
		client, ctx := c.newClient(endpoint)
		leader, err := client.TransferLeadership(ctx, keyspace.CatalogGroup, "")
		require.NoError(t, err)
		require.Equal(t, "c", leader)
	}
}

func TestForceRecoverSkipsOtherReplicasAtReusedAddresses(t *testing.T) {
	c := newFakeCluster(t)
	var addresses []string
	group := documents.GroupStatus{ID: 1}
	for _, description := range []*pb.ProcessDescription{
		{ClusterId: 7, Group: 2, ReplicaId: 1}, {ClusterId: 8, Group: 1, ReplicaId: 2},
		{ClusterId: 7, Group: 1, ReplicaId: 3}, {ClusterId: 7, ReplicaId: 4},
	} {
		server, address := c.startProcess(description)
		rpc.Handle(server, api.ForceReplica, c.executor,
			func(_ *pb.ForceReplicaRequest, reply func(*pb.ForceReplicaResponse, error)) {
				reply(&pb.ForceReplicaResponse{}, nil)
			})
		addresses = append(addresses, address)
		group.Replicas = append(group.Replicas, documents.ReplicaStatus{Node: documents.Node{Address: address}})
	}
	c.runTask(func() {
		c.status = documents.Status{ClusterID: "0000000000000007", Groups: []documents.GroupStatus{group}}
	})
	client, ctx := c.newClient(addresses...)
	client.config.Network.SetClusterID(7)
	for id, expected := range map[keyspace.GroupID]string{1: addresses[2], keyspace.CatalogGroup: addresses[3]} {
		recovery, err := client.ForceRecover(ctx, id, RecoveryOptions{AcceptsDataLoss: true})
		require.NoError(t, err)
		require.Equal(t, expected, recovery.Source)
	}
}

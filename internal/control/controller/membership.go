package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/process/identity"
	"github.com/hollowbrook/hollowbrook/internal/process/lifecycle"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	stateDirectory = "state"
	callTimeout    = 500 * time.Millisecond
)

func listAddresses(members []*pb.Member) []string {
	addresses := make([]string, len(members))
	for index, member := range members {
		addresses[index] = member.Address
	}
	return addresses
}

func findMember(members []*pb.Member, name string) *pb.Member {
	for _, member := range members {
		if member.Name == name {
			return member
		}
	}
	return nil
}

func (c *Controller) bootstrapCatalog(request *pb.CatalogBootstrap, reply func(*pb.BootstrapCatalogResponse, error)) {
	var err error
	switch clusterID := c.process.Directory.Identity().ClusterID; {
	case clusterID != 0 && clusterID == request.GetInitialize().GetClusterId():
	case clusterID != 0:
		err = rpc.Errorf(rpc.CodeConflict, "%s already belongs to cluster %016x", c.config.Name, clusterID)
	default:
		err = c.createGroup(request)
	}
	reply(&pb.BootstrapCatalogResponse{}, convertError(err))
}

func (c *Controller) createGroup(bootstrap *pb.CatalogBootstrap) error {
	command := bootstrap.GetInitialize()
	members, err := catalog.ListInitialMembers(command)
	if err != nil {
		return err
	}
	index := slices.Index(bootstrap.Incarnations, c.incarnation)
	if index < 0 || index >= len(members) || members[index].Name != c.config.Name {
		return rpc.Errorf(rpc.CodeConflict, "%s restarted during init; run init again", c.config.Name)
	}
	if err := planning.NewPlacement(command.Settings, command.Nodes).CheckGroup(command.Nodes); err != nil {
		return err
	}
	c.bootstrap = bootstrap
	return c.process.JoinGroup(&pb.NodeAssignment{
		ClusterId: command.ClusterId, ReplicaId: members[index].ReplicaId, Members: members, Create: true,
	})
}

func (c *Controller) openReplica(stored identity.Identity) (*replication.Replica, error) {
	machine, err := openStateMachine(c, c.process.Directory.Join(stateDirectory))
	if err != nil {
		return nil, err
	}
	replica, err := replication.Open(replication.Config{
		Platform: c.config.Platform, Network: c.config.Network, Mux: c.process.Mux, FS: c.config.FS,
		Directory: c.process.Directory.Join(lifecycle.LogDirectory),
		Group:     uint32(keyspace.CatalogGroup), ReplicaID: stored.ReplicaID, Address: c.config.AdvertiseAddress,
		Members:      stored.Members,
		StateMachine: machine, ApplyExecutor: c.executor, Observer: observer{c}, Logger: c.config.Logger,
		Limits: c.config.LogLimits,
		Clock:  c.clock, Holders: c.process.NewHolderStore(),
		CanProbeLinks: func() bool {
			snapshot := c.routes.Load()
			return snapshot != nil && version.LinkProbes.IsEnabled(snapshot.clusterVersion)
		},
	})
	if err != nil {
		return nil, err
	}
	c.machine = machine
	return replica, nil
}

func (c *Controller) startReplica(replica *replication.Replica) {
	c.publishCheckpoint()
	replica.Start()
}

func (c *Controller) stopReplica(replica *replication.Replica, done func()) {
	finish := func() {
		c.leader = nil
		c.machine = nil
		c.routes.Store(nil)
		done()
	}
	replica.Shutdown(func() { c.disk.Submit(func() { c.executor.Submit(finish) }) })
}

func (c *Controller) describeProcess(request *pb.DescribeProcessRequest, reply func(*pb.ProcessDescription, error)) {
	c.callerAddress = cmp.Or(request.MemberAddress, c.callerAddress)
	description := c.process.Describe()
	description.Incarnation = c.incarnation
	if c.process.Directory.Identity().RetiredReplicaID == 0 {
		description.Bootstrap = c.bootstrap
	}
	reply(description, nil)
}

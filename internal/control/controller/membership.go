package controller

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/process/identity"
	"github.com/hollowbrook/hollowbrook/internal/process/lifecycle"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	stateDirectory = "state"
	callTimeout    = 500 * time.Millisecond
)

// listMembers returns the replicas of the catalog group, as far as this node knows them.
func (c *Controller) listMembers() []*pb.Member {
	if view := c.View(); view != nil && view.ClusterID() != 0 {
		return catalog.ListReplicas(view.GetGroup(keyspace.CatalogGroup))
	}
	return c.process.Directory.Identity().Members
}

func listAddresses(members []*pb.Member) []string {
	addresses := make([]string, len(members))
	for index, member := range members {
		addresses[index] = member.Address
	}
	return addresses
}

// discoverPeers covers the cases in which a registration cannot help, because the catalog has no leader.
func (c *Controller) discoverPeers() {
	if c.process.Directory.Identity().ReplicaID == 0 {
		c.discoverGroup()
	} else if replica := c.process.GetLog(); replica != nil && replica.Status().LeaderID == 0 {
		c.discoverAddresses(replica)
	}
}

// discoverGroup asks the other catalog nodes whether this one is a member. It needs no leader,
// because after a power loss the group may elect none until this replica runs.
func (c *Controller) discoverGroup() {
	joinPeer := func(peer *pb.ProcessDescription, err error) {
		if err != nil || !peer.GetNode().GetCatalog() {
			return
		}
		isNew := c.process.Directory.Identity().ClusterID == 0
		member := findMember(peer.Members, c.config.Name)
		if isNew && slices.Contains(peer.GetBootstrap().GetIncarnations(), c.incarnation) {
			err = c.createGroup(peer.Bootstrap)
		} else if member.GetAddress() == c.config.AdvertiseAddress {
			assignment := &pb.NodeAssignment{ClusterId: peer.ClusterId, ReplicaId: member.ReplicaId, Members: peer.Members}
			err = c.process.JoinGroup(assignment)
		}
		if err != nil {
			c.config.Logger.Error("cannot join the catalog group", "error", err)
		}
	}
	c.describePeers(joinPeer)
}

func (c *Controller) describePeers(handleReply func(*pb.ProcessDescription, error)) {
	for _, address := range c.process.ListCatalogAddresses() {
		rpc.Call(c.calls, address, api.DescribeProcess, &pb.DescribeProcessRequest{}, callTimeout, handleReply)
	}
}

// discoverAddresses asks the processes at the known addresses which replica they run. If every catalog
// node has a new address, the stored ones are useless, and no leader can pass the new ones on.
func (c *Controller) discoverAddresses(replica *replication.Replica) {
	updateAddress := func(peer *pb.ProcessDescription, err error) {
		member := findMember(c.listMembers(), peer.GetNode().GetName())
		isMember := member != nil && member.ReplicaId == peer.GetReplicaId()
		if err == nil && isMember && peer.ClusterId == c.process.Directory.Identity().ClusterID {
			replica.UpdateAddresses([]*pb.Member{{ReplicaId: member.ReplicaId, Name: member.Name, Address: peer.Node.Address}})
		}
	}
	c.describePeers(updateAddress)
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
		Clock:  c.clock,
	})
	if err != nil {
		return nil, err
	}
	c.machine = machine
	return replica, nil
}

func (c *Controller) startReplica(replica *replication.Replica) {
	c.publishRoutes(true)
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

func (c *Controller) describeProcess(_ *pb.DescribeProcessRequest, reply func(*pb.ProcessDescription, error)) {
	description := c.process.Describe()
	description.Incarnation = c.incarnation
	if !c.process.HasErasedReplica() {
		description.Bootstrap = c.bootstrap
	}
	if replica := c.process.GetLog(); replica != nil {
		applied := c.listMembers()
		description.Members = append(listUnappliedMembers(replica.Status(), applied), applied...)
	}
	reply(description, nil)
}

// listUnappliedMembers returns the members in the log that are newer than those in applied. After a restart
// the log's tail is applied only under a leader, whose election may wait for such a member to learn its ID.
func listUnappliedMembers(status *replication.Status, applied []*pb.Member) (unapplied []*pb.Member) {
	for _, logged := range status.Members {
		isAsNew := func(member *pb.Member) bool { return member.ReplicaId >= logged.Member.ReplicaId }
		if !slices.ContainsFunc(applied, isAsNew) {
			unapplied = append(unapplied, logged.Member)
		}
	}
	return unapplied
}

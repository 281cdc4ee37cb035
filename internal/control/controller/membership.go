package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	logDirectory   = "log"
	stateDirectory = "state"

	heartbeatInterval = timing.HeartbeatInterval
	callTimeout       = 500 * time.Millisecond
)

// listMembers returns the replicas of the catalog group, as far as this node knows them.
func (c *Controller) listMembers() []*pb.Member {
	if view := c.View(); view != nil && view.ClusterID() != 0 {
		return catalog.ListReplicas(view.GetGroup(keyspace.CatalogGroup))
	}
	return c.directory.Identity().Members
}

func (c *Controller) listPeerAddresses() []string {
	addresses := slices.Concat(c.config.Endpoints, listAddresses(c.directory.Identity().Members))
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func listAddresses(members []*pb.Member) []string {
	addresses := make([]string, len(members))
	for index, member := range members {
		addresses[index] = member.Address
	}
	return addresses
}

// sendHeartbeat registers this node with the leader, again and again.
func (c *Controller) sendHeartbeat() {
	replica := c.replica.Load()
	request := c.config.NewRegistration(c.directory.Identity(), replica)
	if replica == nil {
		c.discoverGroup()
	} else if replica.Status().LeaderID == 0 {
		c.discoverAddresses(replica)
	}
	rpc.CallGroup(c.catalog, api.RegisterNode, request, tickInterval, func(assignment *pb.NodeAssignment, err error) {
		if err == nil && request.ReplicaId == c.directory.Identity().ReplicaID {
			c.isRegistered.Store(true)
			c.followAssignment(assignment)
		} else if code := rpc.GetCode(err); code == rpc.CodeConflict || code == rpc.CodePermissionDenied {
			c.config.Logger.Error("the catalog refused this node", "error", err)
			c.executor.After(heartbeatInterval, c.sendHeartbeat)
			return
		}
		if err == nil && request.Recovered {
			c.executor.After(heartbeatInterval, c.sendHeartbeat)
		} else {
			c.executor.After(tickInterval, c.sendHeartbeat)
		}
	})
}

// discoverGroup asks the other catalog nodes whether this one is a member. It needs no leader,
// because after a power loss the group may elect none until this replica runs.
func (c *Controller) discoverGroup() {
	for _, address := range c.listPeerAddresses() {
		rpc.Call(c.calls, address, api.DescribeProcess, &pb.DescribeProcessRequest{}, callTimeout, func(peer *pb.ProcessDescription, err error) {
			if err != nil || !peer.GetNode().GetCatalog() || c.replica.Load() != nil {
				return
			}
			if c.directory.Identity().ClusterID == 0 && slices.Contains(peer.GetBootstrap().GetIncarnations(), c.incarnation) {
				err = c.createGroup(peer.Bootstrap)
			} else if member := findMember(peer.Members, c.config.Name); member.GetAddress() == c.config.AdvertiseAddress && member.ReplicaId > c.retiredReplicaID {
				err = c.joinGroup(peer.ClusterId, member.ReplicaId, peer.Members, false)
			}
			if err != nil {
				c.fail(err)
			}
		})
	}
}

// discoverAddresses asks the processes at the known addresses which replica they run. If every catalog
// node has a new address, the stored ones are useless, and no leader can pass the new ones on.
func (c *Controller) discoverAddresses(replica *replication.Replica) {
	updateAddress := func(peer *pb.ProcessDescription, err error) {
		member := findMember(c.listMembers(), peer.GetNode().GetName())
		isMember := member != nil && member.ReplicaId == peer.GetReplicaId()
		if err == nil && isMember && peer.ClusterId == c.directory.Identity().ClusterID {
			replica.UpdateAddresses([]*pb.Member{{ReplicaId: member.ReplicaId, Name: member.Name, Address: peer.Node.Address}})
		}
	}
	for _, address := range c.listPeerAddresses() {
		rpc.Call(c.calls, address, api.DescribeProcess, &pb.DescribeProcessRequest{}, callTimeout, updateAddress)
	}
}

func findMember(members []*pb.Member, name string) *pb.Member {
	for _, member := range members {
		if member.Name == name {
			return member
		}
	}
	return nil
}

func (c *Controller) followAssignment(assignment *pb.NodeAssignment) {
	var err error
	switch stored := c.directory.Identity(); {
	case c.isLeaving || c.isStopping.Load():
	case assignment.Discard:
		c.leaveGroup()
	case assignment.ReplicaId != 0 && stored.ReplicaID == 0:
		err = c.joinGroup(assignment.ClusterId, assignment.ReplicaId, assignment.Members, false)
	case assignment.ReplicaId != 0:
		stored.Members = assignment.Members
		if err := c.directory.Save(stored); err != nil {
			c.config.Logger.Warn("cannot store the catalog's members", "error", err)
		}
		c.catalog.SetAddresses(c.listPeerAddresses())
	}
	if err != nil {
		c.fail(err)
	}
}

func (c *Controller) bootstrapCatalog(request *pb.CatalogBootstrap, reply func(*pb.BootstrapCatalogResponse, error)) {
	var err error
	switch clusterID := c.directory.Identity().ClusterID; {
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
	return c.joinGroup(command.ClusterId, members[index].ReplicaId, members, true)
}

// joinGroup starts a replica in an emptied directory. The identity is saved last, so a crash on the
// way leaves a node without a replica.
func (c *Controller) joinGroup(clusterID, replicaID uint64, members []*pb.Member, create bool) error {
	if c.isStopping.Load() {
		return nil
	}
	c.config.Logger.Info("joining the catalog group", "cluster", fmt.Sprintf("%016x", clusterID), "replica", replicaID, "create", create)
	if err := c.directory.Erase(logDirectory, stateDirectory); err != nil {
		return err
	}
	if create {
		if err := replication.Bootstrap(c.config.FS, c.directory.Join(logDirectory), uint32(keyspace.CatalogGroup), replicaID, members); err != nil {
			return err
		}
	}
	stored := c.directory.Identity()
	stored.ClusterID, stored.ReplicaID, stored.Members = clusterID, replicaID, members
	if err := c.directory.Save(stored); err != nil {
		return err
	}
	c.config.Network.SetClusterID(clusterID)
	c.catalog.SetAddresses(c.listPeerAddresses())
	replica, err := c.openReplica()
	if err == nil {
		replica.Start()
	}
	return err
}

func (c *Controller) openReplica() (*replication.Replica, error) {
	machine, err := openStateMachine(c, c.directory.Join(stateDirectory))
	if err != nil {
		return nil, err
	}
	stored := c.directory.Identity()
	replica, err := replication.Open(replication.Config{
		Platform: c.config.Platform, Network: c.config.Network, Mux: &c.mux, FS: c.config.FS, Directory: c.directory.Join(logDirectory),
		Group: uint32(keyspace.CatalogGroup), ReplicaID: stored.ReplicaID, Address: c.config.AdvertiseAddress, Members: stored.Members,
		StateMachine: machine, ApplyExecutor: c.executor, Observer: observer{c}, Logger: c.config.Logger, Limits: c.config.LogLimits,
		Clock: c.clock,
	})
	if err != nil {
		return nil, err
	}
	c.machine = machine
	c.replica.Store(replica)
	c.publishRoutes(true)
	return replica, nil
}

// leaveGroup erases a replica that has been replaced. The node becomes a spare.
func (c *Controller) leaveGroup() {
	stored := c.directory.Identity()
	c.config.Logger.Info("this replica was replaced; erasing it", "replica", stored.ReplicaID)
	c.isLeaving, c.retiredReplicaID, c.bootstrap = true, stored.ReplicaID, nil
	c.stopReplica(func() {
		c.isLeaving, stored.ReplicaID = false, 0
		err := c.directory.Save(stored)
		if err == nil {
			err = c.directory.Erase(logDirectory, stateDirectory)
		}
		if err != nil {
			c.fail(err)
		}
	})
}

func (c *Controller) describeProcess(_ *pb.DescribeProcessRequest, reply func(*pb.ProcessDescription, error)) {
	stored := c.directory.Identity()
	description := &pb.ProcessDescription{
		Node: c.config.NewNodeRecord(stored.Kind), ClusterId: stored.ClusterID, ReplicaId: stored.ReplicaID, Incarnation: c.incarnation, Bootstrap: c.bootstrap,
	}
	if replica := c.replica.Load(); replica != nil {
		status := replica.Status()
		description.Term, description.LastIndex, description.LeaderReplicaId = status.Term, status.LastIndex, status.LeaderID
		description.Suspect, description.Members = status.Suspect, c.listMembers()
	}
	reply(description, nil)
}

func (c *Controller) forceReplica(request *pb.ForceReplicaRequest, reply func(*pb.ForceReplicaResponse, error)) {
	c.config.ForceReplica(c.replica.Load(), request, reply)
}

package controller

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// discoverPeers covers the cases in which a registration cannot help, because the catalog has no leader.
func (c *Controller) discoverPeers() {
	switch replica := c.process.GetLog(); {
	case c.process.Directory.Identity().ReplicaID == 0:
		c.discoverGroup()
	case replica != nil && replica.Status().Removed:
		c.discoverRenewal(replica)
	case replica != nil && replica.Status().LeaderID == 0:
		c.discoverAddresses(replica)
	}
}

// describePeers calls handleReply for each catalog node that answers.
func (c *Controller) describePeers(handleReply func(*pb.ProcessDescription)) {
	for _, address := range c.process.ListCatalogAddresses() {
		c.describePeer(address, handleReply)
	}
}

func (c *Controller) describePeer(address string, handleReply func(*pb.ProcessDescription)) {
	request := &pb.DescribeProcessRequest{}
	if c.process.GetLog() != nil {
		request.MemberAddress = c.config.AdvertiseAddress
	}
	rpc.Call(c.calls, address, api.DescribeProcess, request, callTimeout,
		func(peer *pb.ProcessDescription, err error) {
			if err == nil && peer.GetNode().GetCatalog() {
				handleReply(peer)
			}
		})
}

// discoverGroup asks the other catalog nodes, and the members that they name, whether this one is a member.
// It needs no leader, because after a power loss the group may elect none until this replica runs.
func (c *Controller) discoverGroup() {
	askedAddresses := c.process.ListCatalogAddresses()
	var peers []*pb.ProcessDescription
	var handleReply func(peer *pb.ProcessDescription)
	handleReply = func(peer *pb.ProcessDescription) {
		for _, member := range peer.Members {
			if !slices.Contains(askedAddresses, member.Address) {
				askedAddresses = append(askedAddresses, member.Address)
				c.describePeer(member.Address, handleReply)
			}
		}
		peers = append(peers, peer)
		if err := c.joinPeers(peers); err != nil {
			c.config.Logger.Error("cannot join the catalog group", "error", err)
		}
	}
	c.describePeers(handleReply)
	if c.callerAddress != "" && !slices.Contains(askedAddresses, c.callerAddress) {
		askedAddresses = append(askedAddresses, c.callerAddress)
		c.describePeer(c.callerAddress, handleReply)
	}
	c.callerAddress = ""
}

func (c *Controller) joinPeers(peers []*pb.ProcessDescription) error {
	clusterID := c.process.Directory.Identity().ClusterID
	for _, peer := range peers {
		if clusterID == 0 && slices.Contains(peer.GetBootstrap().GetIncarnations(), c.incarnation) {
			return c.createGroup(peer.Bootstrap)
		}
		member := findMember(peer.Members, c.config.Name)
		// A node that has erased an earlier replica of its name may have returned at another address.
		isRenewed := member.GetLearner() && c.process.Directory.Identity().RetiredReplicaID != 0
		isOwnMember := member.GetAddress() == c.config.AdvertiseAddress || isRenewed
		isListed := isOwnMember && (clusterID == 0 || clusterID == peer.ClusterId)
		if isListed && isMemberConfirmed(member, peer, peers) {
			return c.process.JoinGroup(&pb.NodeAssignment{
				ClusterId: peer.ClusterId, ClusterVersion: peer.ClusterVersion, ReplicaId: member.ReplicaId, Members: peer.Members,
			})
		}
	}
	return nil
}

// isMemberConfirmed reports whether member, which source lists, is current although source may have an old
// disk. That needs a majority of the group, or a recovered one of two voters, which is part of every commit.
func isMemberConfirmed(member *pb.Member, source *pb.ProcessDescription, peers []*pb.ProcessDescription) bool {
	fullMembers := slices.DeleteFunc(slices.Clone(source.Members), (*pb.Member).GetLearner)
	if !source.Suspect && source.VoterCount == 2 && findReplicaID(fullMembers, source.ReplicaId) >= 0 {
		return true
	}
	confirmationCount := 0
	for _, other := range fullMembers {
		if slices.ContainsFunc(peers, func(peer *pb.ProcessDescription) bool {
			isOther := peer.ClusterId == source.ClusterId && peer.ReplicaId == other.ReplicaId
			return isOther && findReplicaID(peer.Members, member.ReplicaId) >= 0
		}) {
			confirmationCount++
		}
	}
	return 2*confirmationCount > len(fullMembers)
}

// discoverRenewal erases a replica that a forced recovery has removed, once the group lists this node under a
// new ID. The survivor may elect itself only after that ID has answered it.
func (c *Controller) discoverRenewal(replica *replication.Replica) {
	c.describePeers(func(peer *pb.ProcessDescription) {
		stored := c.process.Directory.Identity()
		isRenewed := findMember(peer.Members, c.config.Name).GetReplicaId() > stored.ReplicaID
		if isRenewed && peer.ClusterId == stored.ClusterID && c.process.GetLog() == replica {
			c.process.DiscardReplica()
		}
	})
}

// discoverAddresses asks the processes at the known addresses which replica they run. If every catalog
// node has a new address, the stored ones are useless, and no leader can pass the new ones on.
func (c *Controller) discoverAddresses(replica *replication.Replica) {
	c.describePeers(func(peer *pb.ProcessDescription) {
		if peer.ReplicaId != 0 && peer.ClusterId == c.process.Directory.Identity().ClusterID {
			replica.UpdateAddresses([]*pb.Member{{ReplicaId: peer.ReplicaId, Address: peer.Node.Address}})
		}
	})
}

package node

import (
	"errors"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

// registerRecoveryMethods serves the group's side of a recovery.
func (n *Node) registerRecoveryMethods() {
	rpc.Handle(n.process.Server, api.DescribeGroup, n.process.Executor, n.describeGroup)
	rpc.Handle(n.process.Server, api.SealGroup, n.process.Executor, n.sealGroup)
	rpc.Handle(n.process.Server, api.InstallPlan, n.process.Executor, n.installPlan)
}

// getGroupReplica returns the node's replica of group. The caller's addresses may be stale.
func (n *Node) getGroupReplica(group uint32) (*replica, error) {
	r := n.process.GetRunningReplica()
	if r == nil || r.group != keyspace.GroupID(group) {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "node %s runs no replica of group %d", n.config.Name, group)
	}
	return r, nil
}

// getGroupLeader is getGroupReplica for a call that needs the leader of the log, even if it serves nothing.
func (n *Node) getGroupLeader(group uint32) (*replica, error) {
	r, err := n.getGroupReplica(group)
	if err != nil {
		return nil, err
	}
	if status := r.log.Status(); !status.IsLeader {
		return nil, rpc.NewNotLeaderError(status.LeaderAddress)
	}
	return r, nil
}

func (n *Node) describeGroup(request *pb.DescribeGroupRequest, reply func(*pb.GroupInventory, error)) {
	r, err := n.getGroupReplica(request.GetGroup())
	if err != nil {
		reply(nil, err)
		return
	}
	if request.GetWaivesConfirmation() {
		r.log.WaiveConfirmation()
	}
	var members []*pb.Member
	for _, status := range r.log.Status().Members {
		members = append(members, status.Member)
	}
	reply(r.describeInventory(members, request.GetStartKey()), nil)
}

func (r *replica) describeInventory(members []*pb.Member, startKey []byte) *pb.GroupInventory {
	inventory := r.store.Describe(r.getTerm(), startKey)
	inventory.IsLeader = r.log.Status().IsLeader
	inventory.Members = members
	inventory.RemovedReplicaIds = r.log.Status().RemovedIDs
	return inventory
}

// getTerm returns the latest term that the log has published.
func (r *replica) getTerm() uint64 { return max(r.leadership.Load().Term, r.log.Status().Term) }

// sealGroup commits a Seal for each call, which proves that this replica leads.
func (n *Node) sealGroup(request *pb.SealGroupRequest, reply func(*pb.GroupInventory, error)) {
	r, err := n.getGroupLeader(request.GetGroup())
	// From the stored version on, the node has no connection to a replica that could not apply the entry.
	if stored := n.process.Directory.Identity().ClusterVersion; err == nil && !version.PlannedRecovery.IsEnabled(stored) {
		err = rpc.Errorf(rpc.CodeUnavailable, "node %s has cluster version %d, and a recovery needs %d", n.config.Name,
			stored, version.PlannedRecovery)
	}
	var entry []byte
	if err == nil {
		entry, err = store.EncodeSeal(request)
	}
	if err != nil {
		reply(nil, err)
		return
	}
	r.proposeRecoveryStep(entry, func(err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		r.publishLeadership() // The entry may have raised the cluster version.
		// Each directive that the reporter handles from here on finds the group sealed.
		r.reporter.executor.Submit(func() {
			r.log.FreezeMembers(func(members []*pb.Member) { reply(r.describeSealedGroup(request, members)) })
		})
	})
}

func (r *replica) describeSealedGroup(request *pb.SealGroupRequest, members []*pb.Member) (*pb.GroupInventory, error) {
	inventory := r.describeInventory(members, nil)
	incarnation := request.GetIncarnation()
	switch {
	case inventory.SealedIncarnation != incarnation || inventory.Installed.GetIncarnation() == incarnation:
		return nil, rpc.Errorf(rpc.CodeConflict, "group %d has left the Seal of incarnation %d", r.group, incarnation)
	case len(members) == 0 || !inventory.IsLeader:
		return nil, rpc.Errorf(rpc.CodeUnavailable, "group %d is changing its leader or its members", r.group)
	}
	return inventory, nil
}

func (n *Node) installPlan(request *pb.InstallPlanRequest, reply func(*pb.InstallPlanResponse, error)) {
	r, err := n.getGroupLeader(request.GetGroup())
	// Only a Seal proves that every replica can apply the entry.
	if err == nil && !version.PlannedRecovery.IsEnabled(r.store.Settings().ClusterVersion) {
		err = rpc.Errorf(rpc.CodeConflict, "group %d is not sealed", r.group)
	}
	var entry []byte
	if err == nil {
		entry, err = store.EncodeInstall(request)
	}
	if err != nil {
		reply(nil, err)
		return
	}
	r.proposeRecoveryStep(entry, func(err error) {
		if err == nil && !request.GetHasMoreSpans() {
			n.config.Logger.Info("installed the plan of a recovery", "group", r.group,
				"incarnation", request.GetRecord().GetIncarnation())
			r.reporter.requestReport()
		}
		reply(&pb.InstallPlanResponse{}, err)
	})
}

// proposeRecoveryStep runs done on the apply executor, with an error whose code tells the caller whether to retry.
func (r *replica) proposeRecoveryStep(entry []byte, done func(error)) {
	r.log.Propose(replication.Proposal{Data: entry, Tag: completion(func(_ []byte, err error) {
		code := rpc.CodeUnavailable
		switch {
		case err == nil:
			done(nil)
			return
		case errors.Is(err, ownership.ErrOutdatedRecovery):
			code = rpc.CodeConflict
		case errors.Is(err, wire.ErrMalformed):
			code = rpc.CodeInvalidArgument
		}
		done(rpc.Errorf(code, "node %s: %v", r.node.config.Name, err))
	})})
}

package node

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users/usertable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

// registerMethods serves the calls that outlive a replica.
func (n *Node) registerMethods() {
	rpc.Handle(n.process.Server, api.DescribeProcess, n.process.Executor, n.describeProcess)
	rpc.Handle(n.process.Server, api.DirectGroup, n.process.Executor, n.directGroup)
	rpc.Handle(n.process.Server, api.RaiseRevision, n.process.Executor, n.raiseRevision)
	rpc.Handle(n.process.Server, api.LookupRoutes, n.process.Executor,
		func(_ *pb.LookupRoutesRequest, reply func(*pb.LookupRoutesResponse, error)) {
			reply(nil, n.referToCatalog())
		})
	rpc.Handle(n.process.Server, api.LocateFeed, n.process.Executor,
		func(_ *pb.LocateFeedRequest, reply func(*pb.LocateFeedResponse, error)) {
			reply(nil, n.referToCatalog())
		})
	rpc.Handle(n.process.Server, api.ReadUsers, n.process.Executor, n.readUsers)
}

// readUsers serves [api.ReadUsers].
func (n *Node) readUsers(request *pb.ReadUsersRequest, reply func(*pb.UserDirective, error)) {
	if !n.config.Users.IsLoaded() {
		reply(nil, rpc.Errorf(rpc.CodeUnavailable, "node %s has no users yet", n.config.Name))
		return
	}
	reply(usertable.NewDirective(n.config.Users.GetTable(), request.GetKnownVersion()), nil)
}

// referToCatalog names the catalog node that answers this node, for a client that has lost the catalog.
func (n *Node) referToCatalog() error { return rpc.NewNotLeaderError(n.process.Catalog.Preferred()) }

// getLeadingReplica returns the node's replica, or the error for a caller that needs the leader.
func (n *Node) getLeadingReplica() (*replica, error) {
	r := n.process.GetRunningReplica()
	if r == nil {
		return nil, rpc.NewNotLeaderError("")
	}
	if isLeader, address := r.GetLeader(); !isLeader {
		return nil, rpc.NewNotLeaderError(address)
	}
	return r, nil
}

func (n *Node) describeProcess(_ *pb.DescribeProcessRequest, reply func(*pb.ProcessDescription, error)) {
	reply(n.process.Describe(), nil)
}

func (n *Node) directGroup(directive *pb.GroupDirective, reply func(*pb.DirectGroupResponse, error)) {
	r, err := n.getLeadingReplica()
	if err == nil && keyspace.GroupID(directive.GetGroup()) != r.group {
		err = rpc.Errorf(rpc.CodeConflict, "the directive is for group %d, node %s is in group %d", directive.GetGroup(),
			n.config.Name, r.group)
	}
	if err == nil {
		r.reporter.executor.Submit(func() { r.reporter.applyDirective(directive) })
	}
	reply(&pb.DirectGroupResponse{}, err)
}

func (n *Node) raiseRevision(request *pb.RaiseRevisionRequest, reply func(*pb.RaiseRevisionResponse, error)) {
	r, err := n.getLeadingReplica()
	if group := request.GetGroup(); err == nil && group != 0 && group != uint32(r.group) {
		err = rpc.Errorf(rpc.CodeUnavailable, "this replica belongs to group %d, not to group %d", r.group, group)
	}
	if err == nil && request.GetRevision() > store.MaxRaisedRevision {
		err = rpc.Errorf(rpc.CodeInvalidArgument, "revision %d exceeds the limit of %d", request.GetRevision(),
			uint64(store.MaxRaisedRevision))
	}
	entry := store.EncodeRaiseRevision(request.GetRevision())
	retention := time.Duration(request.GetMaxIdempotencyRetentionMs()) * time.Millisecond
	if epoch := request.GetRestoreEpoch(); err == nil && (retention > 0 || epoch > 0) {
		entry = store.EncodeRestoreBounds(request.GetRevision(), retention, epoch)
		if request.GetIsExclusive() {
			entry = store.EncodeExclusiveRestoreBounds(request.GetRevision(), retention, epoch)
		}
		forgottenTime := request.GetForgottenAttemptTimeMs()
		if forgottenTime > 0 && version.RestoredHorizon.IsEnabled(r.store.Settings().ClusterVersion) {
			entry = store.EncodeRestoredHorizon(request.GetRevision(), retention, epoch, request.GetIsExclusive(), forgottenTime)
		}
	}
	if err == nil && request.GetIsExclusive() && !version.Archives.IsEnabled(r.store.Settings().ClusterVersion) {
		err = rpc.Errorf(rpc.CodeUnavailable, "group %d has not applied cluster version %d", r.group, version.Archives)
	}
	if err != nil {
		reply(nil, err)
		return
	}
	r.log.Propose(replication.Proposal{Data: entry,
		Tag: completion(func(_ []byte, err error) {
			if err != nil {
				err = rpc.Errorf(rpc.CodeUnavailable, "raise the revision of group %d: %v", r.group, err)
			}
			reply(&pb.RaiseRevisionResponse{}, err)
		})})
}

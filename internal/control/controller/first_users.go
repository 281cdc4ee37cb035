package controller

import (
	"maps"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxQueriedGroupCount bounds the storage groups that send their users for one heartbeat of a starting gateway.
const maxQueriedGroupCount = 4

// findCurrentUsers calls done with the users for the gateway of request, or with nil if they are unknown. isConfirmed
// is set if the leader has read them. The state of this node alone may lack a removal, even if it believes that it
// leads. The caller has loaded a route snapshot.
func (c *Controller) findCurrentUsers(
	request *pb.RegisterGatewayRequest, done func(current *pb.UserDirective, isConfirmed bool),
) {
	read := &pb.ReadUsersRequest{KnownVersion: request.GetUsers().GetVersion()}
	rpc.CallGroupHedged(c.process.Catalog, api.ReadUsers, read, callTimeout,
		func(current *pb.UserDirective, err error) {
			switch {
			case err == nil:
				done(current, true)
			case request.HasUnconfirmedUsers:
				done(nil, false)
			default:
				c.collectStoredUsers(func(stored *pb.UserDirective) { done(stored, false) })
			}
		})
}

// collectStoredUsers calls done with the newest users of this node and of some storage groups, or with nil unless a
// majority of one group has answered. Those nodes enforce no newer table, and at least one has no old disk.
func (c *Controller) collectStoredUsers(done func(*pb.UserDirective)) {
	snapshot := c.routes.Load()
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(snapshot.addresses)), func(id keyspace.GroupID) bool {
		return id == keyspace.CatalogGroup
	})
	newest := &pb.UserDirective{Version: snapshot.users.GetVersion(), Table: snapshot.users}
	// A node of release 0.3.0 lacks the method, but may have a table.
	hasOnlyBuiltInUsers := !version.NamedUsers.IsEnabled(snapshot.clusterVersion)
	hasMajority := false
	pendingCount := 1 // For the loop below.
	finishCall := func() {
		pendingCount--
		if pendingCount == 0 && hasMajority {
			done(newest)
		} else if pendingCount == 0 {
			done(nil)
		}
	}
	offset := c.config.Platform.Random() >> 1
	for index := range min(len(ids), maxQueriedGroupCount) {
		addresses := snapshot.addresses[ids[(offset+uint64(index))%uint64(len(ids))]].GetAddresses()
		answerCount := 0
		pendingCount += len(addresses)
		for _, address := range addresses {
			rpc.Call(c.calls, address, api.ReadUsers, &pb.ReadUsersRequest{}, callTimeout,
				func(stored *pb.UserDirective, err error) {
					if err == nil || rpc.IsUnknownMethod(err) && hasOnlyBuiltInUsers {
						answerCount++
						hasMajority = hasMajority || 2*answerCount > len(addresses)
						if stored.GetVersion() > newest.Version {
							newest = stored
						}
					}
					finishCall()
				})
		}
	}
	finishCall()
}

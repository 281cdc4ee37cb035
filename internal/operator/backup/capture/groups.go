package capture

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// refreshInterval is the period at which an attempt that reads its pins asks the catalog for the replicas.
const refreshInterval = 5 * time.Second

// ErrPinsErased reports that a replacement or a drain has erased a group's pins. A capture of a later instant can
// succeed.
var ErrPinsErased = errors.New("the replicas that had its pins have been removed")

// group is one storage group within an attempt.
type group struct {
	id        keyspace.GroupID
	addresses []string
	// members is the catalog's list at the start of the attempt.
	members []documents.ReplicaStatus
	// leader calls the leader, and replicas any replica that has the pin.
	leader, replicas *rpc.Group
	pin              *pb.PinName
	// last is the entry that the leader reported, and description the state at the marker after it.
	last        *pb.LogPosition
	description *pb.PinDescription
	// pendingRecords is the idempotency records that the finishes of committed transactions store, in key order.
	pendingRecords []wire.Record
	// committed is what the intents of committed transactions write, in key order.
	committed []wire.Record

	// queue is the streams that no lane has begun.
	queue []stream
	lanes []*lane
	// delegationTime is the monotonic time from which the group's nodes are asked again to write parts.
	delegationTime time.Duration

	// pendingReadCount is the unanswered reads of pages. isStalled is set if none has ended since the last refresh.
	pendingReadCount int
	isStalled        bool
	// hasLostMember is set once one of members has left the group.
	hasLostMember bool
}

func (c *Capture) newGroup(id keyspace.GroupID, addresses []string, pinID uint64) *group {
	return &group{
		id:        id,
		addresses: addresses,
		pin:       &pb.PinName{Group: uint32(id), Id: pinID, MaxClusterVersion: version.MaxCluster},
		leader:    rpc.NewGroup(c.calls, addresses, attemptTimeout),
		replicas:  rpc.NewGroup(c.calls, addresses, pageAttemptTimeout),
	}
}

// openLanes divides the lanes among the followers of the marker.
func (g *group) openLanes(calls *rpc.Client) {
	followers := slices.DeleteFunc(slices.Clone(g.addresses), func(address string) bool {
		return address == g.leader.Preferred() && len(g.addresses) > 1
	})
	for _, address := range slices.Repeat(followers, lanesPerFollower) {
		opened := &lane{Group: rpc.NewGroup(calls, g.addresses, pageAttemptTimeout), follower: address}
		opened.Prefer(address)
		g.lanes = append(g.lanes, opened)
	}
}

// lane copies one stream at a time, from its follower if that can.
type lane struct {
	*rpc.Group
	follower string
	// hasFollower is set from a successful probe until the next part.
	isProbing, hasFollower bool
}

// probeFollower precedes each part. It returns a lane to its follower once that has the pin, which it may make later
// than the other.
func (l *lane) probeFollower(calls *rpc.Client, pin *pb.PinName) {
	if l.hasFollower {
		l.hasFollower = false
		l.Prefer(l.follower)
	}
	if l.isProbing || l.Preferred() == l.follower {
		return
	}
	l.isProbing = true
	rpc.Call(calls, l.follower, api.DescribePin, pin, pageAttemptTimeout, func(_ *pb.PinDescription, err error) {
		l.isProbing = false
		l.hasFollower = err == nil
	})
}

// listLeaderFirst returns the addresses of described.
func listLeaderFirst(described documents.GroupStatus) (addresses []string) {
	for _, replica := range described.Replicas {
		if replica.Name == described.Leader {
			addresses = slices.Insert(addresses, 0, replica.Address)
		} else {
			addresses = append(addresses, replica.Address)
		}
	}
	return addresses
}

// refreshGroups follows the replicas to new addresses, and ends the capture if a pin that it needs is gone.
func (a *attempt) refreshGroups() {
	c := a.capture
	c.readStatus(searchTimeout, func(status documents.Status, err error) {
		if !a.isCurrent() {
			return
		}
		for _, g := range a.groups {
			if err == nil {
				described, _ := status.FindGroup(g.id)
				if hasFollower := g.updateMembers(described); g.isStalled && g.hasLostMember && !hasFollower {
					c.finish(Result{}, g.newErasedError())
					return
				}
			}
			g.isStalled = g.pendingReadCount > 0
		}
		c.executor.After(refreshInterval, a.refreshGroups)
	})
}

// updateMembers takes the addresses of described, and reports whether it still has a follower of the marker.
func (g *group) updateMembers(described documents.GroupStatus) (hasFollower bool) {
	if len(described.Replicas) > 0 {
		g.addresses = listLeaderFirst(described)
		g.replicas.SetAddresses(g.addresses)
		for _, lane := range g.lanes {
			lane.SetAddresses(g.addresses)
		}
	}
	for _, member := range g.members {
		isMember := slices.ContainsFunc(described.Replicas, func(replica documents.ReplicaStatus) bool {
			return replica.ReplicaID == member.ReplicaID
		})
		g.hasLostMember = g.hasLostMember || !isMember
		hasFollower = hasFollower || isMember && member.Address != g.leader.Preferred()
	}
	return hasFollower
}

func (g *group) newErasedError() error { return fmt.Errorf("group %d: %w", g.id, ErrPinsErased) }

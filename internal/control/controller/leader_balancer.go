package controller

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// minLeaderAge is how long a leader keeps its role before it is moved for balance.
const minLeaderAge = 10 * time.Second

// leaderBalancer moves the groups' leaders into the leader zones, and spreads them over hosts and zones.
type leaderBalancer struct {
	*catalogTerm
	losses   *lossMonitor
	groups   *groupMonitor
	nodes    *nodeMonitor
	director *director

	lost lostLeaders
}

// balanceLeaders moves one leader to a host or zone that leads fewer groups.
func (b *leaderBalancer) balanceLeaders() {
	b.observeLeaders()
	if b.view.Settings().GetSchedulerPaused() || b.losses.awaitsRecovery() {
		return
	}
	avoidedHosts := b.findAvoidedHosts()
	var locations []planning.LeaderLocation
	for _, record := range b.view.ListGroups() {
		id := keyspace.GroupID(record.Id)
		current := b.groups.findLeader(record)
		group := b.groups.getGroup(id)
		if b.now() < group.preferredUntil && group.report.GetGroupTerm() == group.preferredTerm {
			return // The counts are about to change.
		}
		if current == nil {
			continue
		}
		location := planning.LeaderLocation{Group: id, Leader: b.view.GetNode(current.Name)}
		if b.isLeaderMovable(record) {
			location.Alternatives = slices.DeleteFunc(b.listMemberNodes(record), func(node *pb.NodeRecord) bool {
				return !b.isInLeaderZone(node) || avoidedHosts[node.Host]
			})
		}
		locations = append(locations, location)
	}
	if _, target := planning.SelectLeaderTransfer(locations); target != nil {
		member, record := b.view.FindReplica(target.Name)
		b.director.requestTransfer(record, member, minLeaderAge)
	}
}

func (b *leaderBalancer) isLeaderMovable(record *pb.GroupRecord) bool {
	isDegraded, _ := b.nodes.checkHealth(record)
	return !isDegraded && b.isLeaderSettled(keyspace.GroupID(record.Id))
}

// isLeaderSettled reports whether the leader of a group without handoffs is neither new nor an operator's choice.
func (b *leaderBalancer) isLeaderSettled(id keyspace.GroupID) bool {
	group := b.groups.getGroup(id)
	return b.view.CountGroupHandoffs(id) == 0 && b.now() >= max(group.ledSince+minLeaderAge, group.leaderFixedUntil)
}

package controller

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxZoneTransferCount bounds the transfers into the leader zones in one maintenance round.
const maxZoneTransferCount = 8

func (b *leaderBalancer) isInLeaderZone(node *pb.NodeRecord) bool {
	zones := b.view.Settings().GetLeaderZones()
	return len(zones) == 0 || slices.Contains(zones, node.GetZone())
}

// moveLeadersIntoZones asks the leaders outside the leader zones to hand over. Unlike balancing, it also runs while
// the scheduler is paused, or another replica of the group is down.
func (b *leaderBalancer) moveLeadersIntoZones() {
	if len(b.view.Settings().GetLeaderZones()) == 0 || b.losses.awaitsRecovery() {
		return
	}
	transferCount := 0
	// The catalog is last, because its transfer ends this term.
	for _, record := range append(slices.Clone(b.view.ListGroups()), b.view.GetGroup(keyspace.CatalogGroup)) {
		id := keyspace.GroupID(record.Id)
		current := b.groups.findLeader(record)
		isDue := current != nil && !b.isInLeaderZone(b.view.GetNode(current.Name)) && b.isLeaderSettled(id)
		if !isDue || transferCount == maxZoneTransferCount || id == keyspace.CatalogGroup && transferCount > 0 {
			continue
		}
		if target := b.selectZoneLeader(record); target != nil {
			b.director.requestTransfer(record, target, minLeaderAge)
			transferCount++
		}
	}
}

// selectZoneLeader returns the healthy member in a leader zone whose host leads the fewest groups, or nil.
func (b *leaderBalancer) selectZoneLeader(record *pb.GroupRecord) (best *pb.Member) {
	var bestCount uint32
	for _, member := range record.Members {
		node := b.view.GetNode(member.Name)
		count := b.director.hostLeaderCounts[node.GetHost()]
		if b.isInLeaderZone(node) && b.nodes.isReplicaHealthy(record, member) && (best == nil || count < bestCount) {
			best = member
			bestCount = count
		}
	}
	return best
}

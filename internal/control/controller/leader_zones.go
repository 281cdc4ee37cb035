package controller

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxZoneTransferCount bounds the transfers into the leader zones in one maintenance round.
const maxZoneTransferCount = 8

// checkLeaderZones returns an error unless the cluster can take zones, which may be nil, as its leader zones.
func (s *operatorService) checkLeaderZones(zones *pb.ZoneList) error {
	if zones == nil {
		return nil
	}
	if !version.LeaderZones.IsEnabled(s.view.Settings().GetClusterVersion()) {
		return catalog.Errorf(catalog.ErrConflict, "leader zones need cluster version %d; finish the upgrade",
			version.LeaderZones)
	}
	knownZones := map[string]bool{}
	for _, node := range s.view.ListNodes() {
		knownZones[node.Zone] = node.Zone != ""
	}
	for _, zone := range zones.Names {
		if !knownZones[zone] {
			return catalog.Errorf(catalog.ErrInvalid, "no node is in zone %.64q; \"hollowbrook status\" lists the zones", zone)
		}
	}
	return nil
}

func (m *maintainer) isInLeaderZone(node *pb.NodeRecord) bool {
	zones := m.view.Settings().GetLeaderZones()
	return len(zones) == 0 || slices.Contains(zones, node.GetZone())
}

// moveLeadersIntoZones asks the leaders outside the leader zones to hand over. Unlike balancing, it also runs while
// the scheduler is paused, or another replica of the group is down.
func (m *maintainer) moveLeadersIntoZones() {
	if len(m.view.Settings().GetLeaderZones()) == 0 || m.recoverer.isAwaited() {
		return
	}
	transferCount := 0
	// The catalog is last, because its transfer ends this term.
	for _, record := range append(slices.Clone(m.view.ListGroups()), m.view.GetGroup(keyspace.CatalogGroup)) {
		id := keyspace.GroupID(record.Id)
		current := m.groups.findLeader(record)
		isDue := current != nil && !m.isInLeaderZone(m.view.GetNode(current.Name)) && m.isLeaderSettled(id)
		if !isDue || transferCount == maxZoneTransferCount || id == keyspace.CatalogGroup && transferCount > 0 {
			continue
		}
		if target := m.selectZoneLeader(record); target != nil {
			m.director.requestTransfer(record, target, minLeaderAge)
			transferCount++
		}
	}
}

// selectZoneLeader returns the healthy member in a leader zone whose host leads the fewest groups, or nil.
func (m *maintainer) selectZoneLeader(record *pb.GroupRecord) (best *pb.Member) {
	var bestCount uint32
	for _, member := range record.Members {
		node := m.view.GetNode(member.Name)
		count := m.director.hostLeaderCounts[node.GetHost()]
		if m.isInLeaderZone(node) && m.nodes.isReplicaHealthy(record, member) && (best == nil || count < bestCount) {
			best = member
			bestCount = count
		}
	}
	return best
}

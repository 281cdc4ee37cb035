package planning

import (
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// minZoneCount is the number of zones from which every group must survive the loss of one.
const minZoneCount = 3

// Placement decides which nodes may form a group. Replicas never share a host, and with three or
// more zones no zone holds more than a third of them, rounded up.
type Placement struct {
	allowSharedHosts bool
	zoneCount        int
}

// NewPlacement returns the rules for a cluster of nodes. A zone counts while any node in it is
// registered, also one that is down.
func NewPlacement(settings *pb.ClusterSettings, nodes []*pb.NodeRecord) Placement {
	zones := map[string]bool{}
	for _, node := range nodes {
		zones[node.Zone] = true
	}
	delete(zones, "")
	return Placement{allowSharedHosts: settings.GetAllowSharedHosts(), zoneCount: len(zones)}
}

// CheckGroup returns an error unless nodes may form a group.
func (p Placement) CheckGroup(nodes []*pb.NodeRecord) error {
	for index, node := range nodes {
		if err := p.checkCandidate(node, nodes[:index], len(nodes)); err != nil {
			return err
		}
	}
	return nil
}

// checkCandidate returns an error unless candidate may join others in a group of groupSize.
func (p Placement) checkCandidate(candidate *pb.NodeRecord, others []*pb.NodeRecord, groupSize int) error {
	if p.allowSharedHosts {
		return nil
	}
	for _, other := range others {
		if other.Host == candidate.Host {
			return catalog.Errorf(catalog.ErrConflict,
				"nodes %q and %q share the host %q; a cluster on one machine needs \"hollowbrook init --allow-shared-hosts\"",
				other.Name, candidate.Name, candidate.Host)
		}
	}
	if _, zoneCount := countNeighbors(candidate, others); p.zoneCount >= minZoneCount &&
		zoneCount*minZoneCount >= groupSize {
		return catalog.Errorf(catalog.ErrConflict, "node %q would put %d of a group's %d replicas in zone %q",
			candidate.Name, zoneCount+1, groupSize, candidate.Zone)
	}
	return nil
}

// countNeighbors returns how many of others share the host and the zone of node.
func countNeighbors(node *pb.NodeRecord, others []*pb.NodeRecord) (hostCount, zoneCount int) {
	for _, other := range others {
		if other.Host == node.Host {
			hostCount++
		}
		if other.Zone == node.Zone {
			zoneCount++
		}
	}
	return hostCount, zoneCount
}

// selectSpare returns the index of the best of spares to join others, or -1. It avoids the failure
// domains of others, then takes from the zone and host with the most spares, so that the rest can
// still form groups.
func (p Placement) selectSpare(spares, others []*pb.NodeRecord, groupSize int) int {
	hostSpares := map[string]int{}
	zoneSpares := map[string]int{}
	for _, spare := range spares {
		hostSpares[spare.Host]++
		zoneSpares[spare.Zone]++
	}
	best := -1
	bestRank := [4]int{}
	for index, spare := range spares {
		hostCount, zoneCount := countNeighbors(spare, others)
		rank := [4]int{hostCount, zoneCount, -zoneSpares[spare.Zone], -hostSpares[spare.Host]}
		if (best < 0 || slices.Compare(rank[:], bestRank[:]) < 0) && p.checkCandidate(spare, others, groupSize) == nil {
			best = index
			bestRank = rank
		}
	}
	return best
}

// SelectGroups forms up to count storage groups from spares.
func (p Placement) SelectGroups(spares []*pb.NodeRecord, count int) []*pb.NodeNames {
	spares = slices.Clone(spares)
	var groups []*pb.NodeNames
	for len(groups) < count {
		var members []*pb.NodeRecord
		names := &pb.NodeNames{}
		for range catalog.GroupSize {
			index := p.selectSpare(spares, members, catalog.GroupSize)
			if index < 0 {
				return groups
			}
			members = append(members, spares[index])
			names.Names = append(names.Names, spares[index].Name)
			spares = slices.Delete(spares, index, index+1)
		}
		groups = append(groups, names)
	}
	return groups
}

// PlanReplacement selects one of spares to replace the member on the named node.
func (p Placement) PlanReplacement(
	view *catalog.View, name string, spares []*pb.NodeRecord,
) (*pb.CatalogCommand, error) {
	_, record := view.FindReplica(name)
	var others []*pb.NodeRecord
	for _, member := range record.GetMembers() {
		if member.Name != name {
			others = append(others, view.GetNode(member.Name))
		}
	}
	if index := p.selectSpare(spares, others, len(record.GetMembers())); index >= 0 {
		return NewReplaceCommand(name, spares[index].Name), nil
	}
	if len(spares) == 1 {
		return nil, p.checkCandidate(spares[0], others, len(record.GetMembers()))
	}
	return nil, catalog.Errorf(catalog.ErrConflict, "none of the %d running spares can replace %q; start %s",
		len(spares), name, describeRequiredSpare(keyspace.GroupID(record.GetId()), view.GetNode(name).GetZone()))
}

// PlanAddition returns the command that adds one of spares to a storage group with too few members, or nil.
func (p Placement) PlanAddition(group uint32, members, spares []*pb.NodeRecord) *pb.CatalogCommand {
	index := p.selectSpare(spares, members, catalog.GroupSize)
	if index < 0 {
		return nil
	}
	addition := &pb.ReplaceMember{Spare: spares[index].Name, VacantGroup: group}
	return &pb.CatalogCommand{Action: &pb.CatalogCommand_ReplaceMember{ReplaceMember: addition}}
}

// describeRequiredSpare describes the process that can replace a member of group in zone, which may be empty.
func describeRequiredSpare(group keyspace.GroupID, zone string) string {
	location := "on a host"
	if zone != "" {
		location = fmt.Sprintf("in zone %q on a host", zone)
	}
	if group == keyspace.CatalogGroup {
		return fmt.Sprintf("an empty catalog node %s that the catalog does not use", location)
	}
	return fmt.Sprintf("an empty node %s that group %d does not use", location, group)
}

// NewReplaceCommand returns the command that replaces the member on the named node with spare.
func NewReplaceCommand(name, spare string) *pb.CatalogCommand {
	return &pb.CatalogCommand{
		Action: &pb.CatalogCommand_ReplaceMember{ReplaceMember: &pb.ReplaceMember{Name: name, Spare: spare}},
	}
}

// NewGroupStateCommand returns the command that changes a group's state.
func NewGroupStateCommand(id keyspace.GroupID, state pb.GroupRecord_State) *pb.CatalogCommand {
	return &pb.CatalogCommand{
		Action: &pb.CatalogCommand_SetGroupState{SetGroupState: &pb.SetGroupState{Group: uint32(id), State: state}},
	}
}

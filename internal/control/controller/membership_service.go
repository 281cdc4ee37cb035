package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// manualLeaderPeriod is how long balancing leaves an operator's choice of leader alone.
const manualLeaderPeriod = 10 * time.Minute

// membershipService serves the operators' commands on nodes, and on the members and leaders of groups.
type membershipService struct {
	*catalogTerm
	groups    *groupMonitor
	nodes     *nodeMonitor
	director  *director
	registrar *registrar
}

func (s *membershipService) planGroups(request *pb.AddGroupsRequest) (*pb.CatalogCommand, error) {
	groups := request.Groups
	placement := s.newPlacement()
	if len(groups) == 0 {
		count := int(request.Count)
		if request.IsTotal {
			count -= len(slices.DeleteFunc(s.view.ListGroups(), isDraining))
		}
		spares := s.registrar.listSpares(false)
		groups = placement.SelectGroups(spares, count)
		if len(groups) < count {
			return nil, catalog.Errorf(catalog.ErrConflict, "the %d running spares form %d of the %d groups; "+
				"each group needs %d nodes on different hosts, and in different zones where there are three",
				len(spares), len(groups), count, catalog.GroupSize)
		}
	}
	for _, group := range groups {
		var nodes []*pb.NodeRecord
		for _, name := range group.GetNames() {
			node, err := s.getRunningSpare(name)
			if err != nil {
				return nil, err
			}
			nodes = append(nodes, node)
		}
		if err := placement.CheckGroup(nodes); err != nil {
			return nil, err
		}
	}
	return &pb.CatalogCommand{Action: &pb.CatalogCommand_CreateGroups{CreateGroups: &pb.CreateGroups{Groups: groups}}}, nil
}

func isDraining(record *pb.GroupRecord) bool { return record.State == pb.GroupRecord_DRAINING }

func (s *membershipService) getRunningSpare(name string) (*pb.NodeRecord, error) {
	node, err := s.view.GetSpare(name)
	if err == nil && s.nodes.isNodeUnresponsive(name) {
		return nil, catalog.Errorf(catalog.ErrConflict, "spare %q is down; start it first", name)
	}
	if err == nil && s.registrar.keepsUnlistedReplica(name) {
		return nil, catalog.Errorf(catalog.ErrConflict, "node %q keeps a replica's data; empty its directory first", name)
	}
	return node, err
}

func (s *membershipService) planReplacement(request *pb.ReplaceNodeRequest) (*pb.CatalogCommand, error) {
	node, err := s.view.GetRegisteredNode(request.Name)
	if err != nil {
		return nil, err
	}
	_, record := s.view.FindReplica(node.Name)
	if findMember(record.GetMembers(), node.Name) == nil {
		return nil, catalog.Errorf(catalog.ErrConflict, "node %q is a spare or is already being replaced", node.Name)
	}
	spares := s.registrar.listSpares(node.Catalog)
	if request.Spare != "" {
		spare, err := s.getRunningSpare(request.Spare)
		if err != nil {
			return nil, err
		}
		spares = []*pb.NodeRecord{spare}
	}
	return s.newPlacement().PlanReplacement(s.view, node.Name, spares)
}

func (s *membershipService) planRemoval(request *pb.RemoveNodeRequest) (*pb.CatalogCommand, error) {
	removal := &pb.SetNodeRemoved{Name: request.Name, Removed: !request.Cancel}
	return &pb.CatalogCommand{Action: &pb.CatalogCommand_SetNodeRemoved{SetNodeRemoved: removal}}, nil
}

func (s *membershipService) planHostDrain(request *pb.DrainHostRequest) (*pb.CatalogCommand, error) {
	drain := &pb.SetHostDrained{Host: request.Host, Drained: !request.Cancel}
	return &pb.CatalogCommand{Action: &pb.CatalogCommand_SetHostDrained{SetHostDrained: drain}}, nil
}

func (s *membershipService) transferLeadership(
	request *pb.TransferLeadershipRequest, reply func(*pb.TransferLeadershipResponse, error),
) {
	s.director.reportCatalogGroup()
	record := s.view.GetGroup(keyspace.GroupID(request.Group))
	if record == nil || request.Name != "" && findMember(record.Members, request.Name) == nil {
		reply(nil, catalog.Errorf(catalog.ErrNotFound,
			"group %d does not exist or has no member %q; \"hollowbrook status\" lists them", request.Group, request.Name))
		return
	}
	current := s.groups.findLeader(record)
	if current != nil && current.Name == request.Name {
		reply(&pb.TransferLeadershipResponse{Name: current.Name}, nil)
		return
	}
	// Starting after the leader makes repeated transfers visit every member.
	start := slices.Index(record.Members, current) + 1
	for _, member := range slices.Concat(record.Members[start:], record.Members[:start]) {
		if member != current && cmp.Or(request.Name, member.Name) == member.Name && s.nodes.isReplicaHealthy(record, member) {
			s.director.requestTransfer(record, member, manualLeaderPeriod)
			reply(&pb.TransferLeadershipResponse{Name: member.Name}, nil)
			return
		}
	}
	reply(&pb.TransferLeadershipResponse{}, nil)
}

func describeGroup(record *pb.GroupRecord) string {
	if keyspace.GroupID(record.Id) == keyspace.CatalogGroup {
		return "the catalog"
	}
	return fmt.Sprintf("group %d", record.Id)
}

package catalog

import (
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// GroupSize is the number of voters of a storage group.
	GroupSize = 3
	// MaxNodeCount bounds the registered nodes.
	MaxNodeCount = 10_000
	// maxLabelSize bounds a node's name, address, host and zone.
	maxLabelSize = 300
)

// FormatGroupState returns the lower-case name of state.
func FormatGroupState(state pb.GroupRecord_State) string { return strings.ToLower(state.String()) }

// ListReplicas returns the members of record, followed by its departing members.
func ListReplicas(record *pb.GroupRecord) []*pb.Member {
	return slices.Concat(record.GetMembers(), record.GetDeparting())
}

// FindReplica returns the replica on the named node and its group, or nil for a spare.
func (v *View) FindReplica(name string) (*pb.Member, *pb.GroupRecord) {
	id, found := v.nodeGroups[name]
	if !found {
		return nil, nil
	}
	replicas := ListReplicas(v.GetGroup(id))
	return replicas[findMember(replicas, name)], v.GetGroup(id)
}

// IsReplicaRetired reports whether replicaID has belonged to a group and never will again. A true
// result is also correct in every later state.
func (v *View) IsReplicaRetired(replicaID uint64) bool {
	for _, existing := range v.groups {
		if slices.ContainsFunc(ListReplicas(existing.record), func(member *pb.Member) bool {
			return member.ReplicaId == replicaID
		}) {
			return false
		}
	}
	return replicaID != 0 && replicaID <= v.lastReplicaID && !v.IsReplicaSkipped(replicaID) &&
		!v.isReplicaUnissued(replicaID)
}

func findMember(members []*pb.Member, name string) int {
	return slices.IndexFunc(members, func(member *pb.Member) bool { return member.Name == name })
}

// CheckNode returns an error unless node has a name and an address, and all its labels are printable.
func CheckNode(node *pb.NodeRecord) error {
	if node.GetName() == "" || node.GetAddress() == "" {
		return Errorf(ErrInvalid, "a node needs a name and an address")
	}
	for _, label := range []string{node.Name, node.Address, node.Host, node.Zone} {
		if len(label) > maxLabelSize || !utf8.ValidString(label) ||
			strings.ContainsFunc(label, func(r rune) bool { return !unicode.IsPrint(r) }) {
			return Errorf(ErrInvalid,
				"the name, address, host and zone of a node must be printable text of at most %d bytes, unlike %.64q",
				maxLabelSize, label)
		}
	}
	return nil
}

// ListInitialMembers returns the first members of the catalog group, or an error if command is invalid.
func ListInitialMembers(command *pb.InitializeCatalog) ([]*pb.Member, error) {
	if count := len(command.GetNodes()); count != 1 && count != 3 && count != 5 {
		return nil, Errorf(ErrInvalid, "the catalog needs 3 or 5 nodes (or 1, without fault tolerance), not %d", count)
	}
	if command.ClusterId == 0 {
		return nil, Errorf(ErrInvalid, "the cluster ID is 0")
	}
	var members []*pb.Member
	for index, node := range command.Nodes {
		if err := CheckNode(node); err != nil {
			return nil, err
		}
		if findMember(members, node.Name) >= 0 {
			return nil, Errorf(ErrInvalid, "two catalog nodes have the name %q", node.Name)
		}
		members = append(members, &pb.Member{ReplicaId: uint64(index + 1), Name: node.Name, Address: node.Address})
	}
	return members, nil
}

func (s *State) initialize(command *pb.InitializeCatalog) error {
	if s.clusterID != 0 {
		return Errorf(ErrConflict, "the catalog of cluster %016x is already initialized", s.clusterID)
	}
	members, err := ListInitialMembers(command)
	if err != nil {
		return err
	}
	s.clusterID = command.ClusterId
	s.settings = addDefaults(command.Settings)
	s.lastReplicaID = uint64(len(members))
	for _, node := range command.Nodes {
		s.nodes[node.Name] = node
	}
	s.storeGroup(&pb.GroupRecord{State: pb.GroupRecord_ACTIVE, Members: members, MembershipVersion: 1})
	return nil
}

func (s *State) registerNode(node *pb.NodeRecord) error {
	if err := CheckNode(node); err != nil {
		return err
	}
	if err := s.CheckNotRemoved(node.Name); err != nil {
		return err
	}
	previous := s.nodes[node.Name]
	if previous == nil && len(s.nodes) >= MaxNodeCount {
		return Errorf(ErrConflict, "the cluster has the maximum of %d nodes", MaxNodeCount)
	}
	if member, record := s.FindReplica(node.Name); member != nil {
		if previous.Catalog != node.Catalog {
			return Errorf(ErrConflict, "the name %q belongs to a member of group %d, which has another role", node.Name,
				record.Id)
		}
		if member.Address != node.Address {
			record = proto.CloneOf(record)
			replicas := ListReplicas(record)
			replicas[findMember(replicas, node.Name)].Address = node.Address
			record.MembershipVersion++
			s.storeGroup(record)
		}
	}
	s.nodes[node.Name] = node
	return nil
}

func (s *State) setDownSince(names []string, timeMs int64) {
	for _, name := range names {
		if node := proto.CloneOf(s.nodes[name]); node != nil {
			node.DownSinceMs = timeMs
			s.nodes[name] = node
		}
	}
}

func (s *State) removeNode(name string) error {
	if _, err := s.GetSpare(name); err != nil {
		return err
	}
	delete(s.nodes, name)
	return nil
}

// GetRegisteredNode returns the record of a node, or an error that matches [ErrNotFound].
func (v *View) GetRegisteredNode(name string) (*pb.NodeRecord, error) {
	if node := v.nodes[name]; node != nil {
		return node, nil
	}
	return nil, Errorf(ErrNotFound, "no node is named %q; \"hollowbrook status\" lists the nodes", name)
}

// GetSpare returns the record of a node that belongs to no group.
func (v *View) GetSpare(name string) (*pb.NodeRecord, error) {
	if id, found := v.nodeGroups[name]; found {
		return nil, Errorf(ErrConflict, "node %q is no spare: it belongs to group %d", name, id)
	}
	return v.GetRegisteredNode(name)
}

// checkSpare returns an error unless the node is a spare that may join the catalog or a storage group.
func (s *State) checkSpare(name string, forCatalog bool) error {
	node, err := s.GetSpare(name)
	if err == nil && node.Catalog != forCatalog {
		return Errorf(ErrConflict, "node %q has the wrong role: catalog nodes and storage nodes cannot replace each other",
			name)
	}
	if err == nil && s.drainedHosts[node.Host] {
		return Errorf(ErrConflict, "node %q is on the drained host %q; \"hollowbrook host drain --cancel\" ends that",
			name, node.Host)
	}
	return err
}

func (s *State) createGroups(groups []*pb.NodeNames) ([]uint32, error) {
	used := map[string]bool{}
	for _, names := range groups {
		if len(names.GetNames()) != GroupSize {
			return nil, Errorf(ErrInvalid, "a group needs %d nodes, not %d", GroupSize, len(names.GetNames()))
		}
		for _, name := range names.Names {
			if err := s.checkSpare(name, false); err != nil {
				return nil, err
			}
			if used[name] {
				return nil, Errorf(ErrInvalid, "node %q is named twice", name)
			}
			used[name] = true
		}
	}
	var ids []uint32
	for _, names := range groups {
		s.lastGroupID++
		record := &pb.GroupRecord{Id: uint32(s.lastGroupID), State: pb.GroupRecord_CREATING, MembershipVersion: 1}
		for _, name := range names.Names {
			record.Members = append(record.Members, s.newMember(name))
		}
		s.storeGroup(record)
		ids = append(ids, record.Id)
	}
	return ids, nil
}

func (s *State) newMember(name string) *pb.Member {
	s.lastReplicaID++
	return &pb.Member{ReplicaId: s.lastReplicaID, Name: name, Address: s.nodes[name].Address}
}

func (s *State) setGroupState(id keyspace.GroupID, state pb.GroupRecord_State) error {
	record := s.GetGroup(id)
	if record == nil || id == keyspace.CatalogGroup {
		return s.CheckTarget(id)
	}
	isOtherActive := func(other *pb.GroupRecord) bool { return other != record && other.State == pb.GroupRecord_ACTIVE }
	switch {
	case state == pb.GroupRecord_REMOVED:
		if record.State == pb.GroupRecord_ACTIVE || s.groups[id].routes.Len()+s.CountGroupHandoffs(id) > 0 ||
			s.HasOldCopies(id) {
			return Errorf(ErrConflict, "group %d is active, or still has routes or old copies", id)
		}
		s.forgetMembers(record)
		delete(s.groups, id)
		s.groupIDs = slices.Sorted(maps.Keys(s.groups))
	case state == pb.GroupRecord_DRAINING && !slices.ContainsFunc(s.ListGroups(), isOtherActive):
		return Errorf(ErrConflict, "group %d is the only active group; add another with \"hollowbrook group add\" first", id)
	case state == pb.GroupRecord_ACTIVE, state == pb.GroupRecord_DRAINING && record.State != pb.GroupRecord_CREATING:
		record = proto.CloneOf(record)
		record.State = state
		s.storeGroup(record)
	default:
		return Errorf(ErrConflict, "group %d cannot change from %s to %s", id, FormatGroupState(record.State),
			FormatGroupState(state))
	}
	s.createFirstRoute()
	return nil
}

// createFirstRoute gives all keys to the storage group with the lowest ID, once it is active.
func (s *State) createFirstRoute() {
	if groups := s.ListGroups(); s.version == 0 && len(groups) > 0 && groups[0].State == pb.GroupRecord_ACTIVE {
		route := keyspace.Route{Generation: keyspace.Generation(s.getNextVersion()), Group: keyspace.GroupID(groups[0].Id)}
		first := &RouteInfo{Route: route, ChangedAtMs: s.timeMs}
		s.commitVersion(draft{added: []*RouteInfo{first}})
	}
}

func (s *State) replaceMember(name, spare string) error {
	member, record := s.FindReplica(name)
	index := findMember(record.GetMembers(), name)
	switch {
	case index < 0:
		return Errorf(ErrConflict, "node %q is a spare or is already being replaced", name)
	case record.State == pb.GroupRecord_CREATING:
		return Errorf(ErrConflict,
			"group %d has not been created yet; start %q, or remove the group with \"hollowbrook group drain\"", record.Id, name)
	}
	record = proto.CloneOf(record)
	if spare != name {
		if err := s.checkSpare(spare, s.nodes[name].Catalog); err != nil {
			return err
		}
		record.Departing = append(record.Departing, member)
		if s.settings.GetClusterVersion() >= version.Cluster3 {
			record.SpareNames = append(record.SpareNames, spare)
		}
	}
	record.Members[index] = s.newMember(spare)
	record.Members[index].Learner = true
	record.MembershipVersion++
	s.storeGroup(record)
	return nil
}

func (s *State) addMember(id keyspace.GroupID, spare string) error {
	record := proto.CloneOf(s.GetGroup(id))
	if record == nil || len(record.Members) >= GroupSize {
		return Errorf(ErrConflict, "group %d lacks no member", id)
	}
	if err := s.checkSpare(spare, false); err != nil {
		return err
	}
	member := s.newMember(spare)
	member.Learner = true
	record.Members = append(record.Members, member)
	record.MembershipVersion++
	s.storeGroup(record)
	return nil
}

func (s *State) finishReplacement(command *pb.FinishReplacement) error {
	record := s.GetGroup(keyspace.GroupID(command.GetGroup()))
	if record == nil || record.MembershipVersion != command.GetMembershipVersion() {
		return Errorf(ErrConflict, "group %d does not have membership version %d", command.GetGroup(),
			command.GetMembershipVersion())
	}
	record = proto.CloneOf(record)
	record.Departing = nil
	record.SpareNames = nil
	for _, member := range record.Members {
		member.Learner = slices.Contains(command.GetLearnerIds(), member.ReplicaId)
	}
	record.MembershipVersion++
	s.storeGroup(record)
	return nil
}

func (s *State) storeGroup(record *pb.GroupRecord) {
	id := keyspace.GroupID(record.Id)
	if s.groups[id] == nil {
		s.groups[id] = &group{}
		s.groupIDs = slices.Sorted(maps.Keys(s.groups))
	}
	s.forgetMembers(s.groups[id].record)
	s.groups[id].record = record
	for _, member := range ListReplicas(record) {
		s.nodeGroups[member.Name] = id
	}
}

func (s *State) forgetMembers(record *pb.GroupRecord) {
	for _, member := range ListReplicas(record) {
		delete(s.nodeGroups, member.Name)
	}
}

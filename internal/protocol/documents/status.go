package documents

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// FindGroup returns the status of a group. For [keyspace.CatalogGroup] it describes the catalog.
func (s Status) FindGroup(id keyspace.GroupID) (GroupStatus, bool) {
	for _, group := range s.ListAllGroups() {
		if group.ID == id {
			return group, true
		}
	}
	return GroupStatus{}, false
}

// ListAllGroups returns the catalog's group followed by the storage groups.
func (s Status) ListAllGroups() []GroupStatus {
	catalog := GroupStatus{
		ID: keyspace.CatalogGroup, State: GroupActive, Leader: s.Catalog.Leader, Term: s.Catalog.Term,
		Replicas: s.Catalog.Replicas, PlacementViolation: s.Catalog.PlacementViolation,
	}
	return append([]GroupStatus{catalog}, s.Groups...)
}

// FindReplica returns the replica on the named node, and its group.
func (s Status) FindReplica(name string) (ReplicaStatus, keyspace.GroupID, bool) {
	for _, group := range s.ListAllGroups() {
		for _, replica := range group.Replicas {
			if replica.Name == name {
				return replica, group.ID, true
			}
		}
	}
	return ReplicaStatus{}, 0, false
}

// HasNode reports whether a replica or a spare has name.
func (s Status) HasNode(name string) bool {
	_, _, found := s.FindReplica(name)
	return found || slices.ContainsFunc(s.Spares, func(spare SpareStatus) bool { return spare.Name == name })
}

// ListAddresses returns the addresses of the group's replicas.
func (g GroupStatus) ListAddresses() (addresses []string) {
	for _, replica := range g.Replicas {
		addresses = append(addresses, replica.Address)
	}
	return addresses
}

// MayStoreKeys reports whether group owns a route, or may be the source of a handoff.
func (s Status) MayStoreKeys(group GroupStatus) bool {
	return group.State != GroupCreating && (group.RouteCount > 0 || s.PendingHandoffs > 0)
}

// CountServingGroups returns the number of active groups that have a leader.
func (s Status) CountServingGroups() (count int) {
	for _, group := range s.Groups {
		if group.State == GroupActive && group.Leader != "" {
			count++
		}
	}
	return count
}

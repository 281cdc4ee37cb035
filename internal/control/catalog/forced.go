package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// revisionTimeShift puts a time in milliseconds above the revisions that derive from a term.
const revisionTimeShift = 20

func (v *View) detectsForcedRecovery() bool {
	return v.settings.GetClusterVersion() >= version.Cluster3
}

// HasUnrecordedRecovery reports whether a forced recovery lies between the last command and term. The next command
// records it.
func (s *State) HasUnrecordedRecovery(term uint64) bool {
	return s.detectsForcedRecovery() && s.term != 0 && term >= s.term+statemachine.ForcedTermGap
}

// recordEarlierRecovery records, at the step to cluster version 3, the forced recovery that the term shows.
func (s *State) recordEarlierRecovery() {
	if s.term >= statemachine.ForcedTermGap {
		s.skipLostIDs()
		s.settings.MayHaveReissuedVersions = true // skipLostIDs has cloned the settings.
	}
}

// skipLostIDs raises every counter above all that the entries which a forced recovery has lost can have
// issued. The bounds follow the time, which grows faster than any counter. A fixed step would give two recoveries
// from equally old disks the same IDs.
func (s *State) skipLostIDs() {
	timeMs := uint64(s.timeMs)
	skipped := &pb.ReplicaIDRange{First: s.lastReplicaID + 1, Last: max(s.lastReplicaID, timeMs)}
	s.skippedReplicaIDs = append(slices.Clone(s.skippedReplicaIDs), skipped)
	s.lastReplicaID = skipped.Last
	s.lastGroupID = max(s.lastGroupID, keyspace.GroupID(timeMs/1000))
	s.lastRouteID = max(s.lastRouteID, keyspace.RouteID(timeMs*1000))
	if s.version > 0 { // The first version is the same in every history.
		s.minNextVersion = timeMs
	}
	// Groups may have lost settings, such as a shorter retention, which only a higher revision replaces.
	s.settings = proto.CloneOf(s.settings)
	s.settings.Revision = max(s.settings.Revision+1, timeMs<<revisionTimeShift)
	s.settings.RestoreEpoch = max(s.settings.RestoreEpoch, timeMs)
	s.settings.RestoringBackup = "" // It may have finished, and a resumption would then bring back deleted keys.
	s.settings.Standby = nil
	s.settings.ShortestIdempotencyRetentionMs = wire.MinIdempotencyRetention.Milliseconds()
	for _, record := range s.ListAllGroups() {
		record = proto.CloneOf(record)
		record.MembershipVersion = max(record.MembershipVersion, timeMs)
		s.storeGroup(record)
	}
}

func (v *View) getNextVersion() uint64 { return max(v.version+1, v.minNextVersion) }

// LastReplicaID returns the highest replica ID that may have been issued.
func (v *View) LastReplicaID() uint64 { return v.lastReplicaID }

// IsReplicaSkipped reports whether only an entry that a forced recovery has lost can have issued replicaID.
func (v *View) IsReplicaSkipped(replicaID uint64) bool { return v.findSkippedRange(replicaID) >= 0 }

func (v *View) findSkippedRange(replicaID uint64) int {
	return slices.IndexFunc(v.skippedReplicaIDs, func(skipped *pb.ReplicaIDRange) bool {
		return skipped.First <= replicaID && replicaID <= skipped.Last
	})
}

// checkAdoption returns an error unless command names a whole storage group, on nodes of no other group.
func (v *View) checkAdoption(command *pb.AdoptMembers) error {
	id := keyspace.GroupID(command.GetGroup())
	if id == keyspace.CatalogGroup || v.GetGroup(id) == nil || len(command.Members) != GroupSize {
		return Errorf(ErrInvalid, "group %d cannot adopt %d members", id, len(command.GetMembers()))
	}
	for index, member := range command.Members {
		if err := CheckNode(&pb.NodeRecord{Name: member.Name, Address: member.Address}); err != nil {
			return err
		}
		if other, found := v.nodeGroups[member.Name]; found && other != id ||
			findMember(command.Members, member.Name) < index {
			return Errorf(ErrConflict, "node %q already has a replica", member.Name)
		}
	}
	return nil
}

// adoptMembers replays an entry of cluster version 3.
func (s *State) adoptMembers(command *pb.AdoptMembers) error {
	if err := s.checkAdoption(command); err != nil {
		return err
	}
	record := proto.CloneOf(s.GetGroup(keyspace.GroupID(command.Group)))
	record.Members = command.Members
	record.Departing = nil
	record.SpareNames = nil
	record.MembershipVersion++
	for _, member := range record.Members {
		if s.nodes[member.Name] == nil {
			s.nodes[member.Name] = &pb.NodeRecord{Name: member.Name, Address: member.Address}
		}
		member.Address = s.nodes[member.Name].Address
		if index := s.findSkippedRange(member.ReplicaId); index >= 0 {
			skipped := s.skippedReplicaIDs[index]
			s.skippedReplicaIDs = slices.Replace(slices.Clone(s.skippedReplicaIDs), index, index+1,
				&pb.ReplicaIDRange{First: skipped.First, Last: member.ReplicaId - 1},
				&pb.ReplicaIDRange{First: member.ReplicaId + 1, Last: skipped.Last})
		}
	}
	s.storeGroup(record)
	return nil
}

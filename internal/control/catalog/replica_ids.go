package catalog

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// reserveEarlierReplicaIDs makes a new term issue its replica IDs from the log time on. The log may have been restored
// from copies on all members, and the entries that it lacks have issued only lower IDs. See
// journal/bugs/forced-recovery/restored-catalog-reissues-replica-id.md.
func (s *State) reserveEarlierReplicaIDs() {
	if !version.UniqueReplicaIDs.IsEnabled(s.settings.GetClusterVersion()) || uint64(s.timeMs) <= s.lastReplicaID {
		return
	}
	unissued := &pb.ReplicaIDRange{First: s.lastReplicaID + 1, Last: uint64(s.timeMs)}
	earlier := s.unissuedReplicaIDs
	if last := len(earlier) - 1; last >= 0 && earlier[last].Last == s.lastReplicaID { // The last term has issued no ID.
		unissued.First = earlier[last].First
		earlier = earlier[:last]
	}
	s.unissuedReplicaIDs = append(slices.Clone(earlier), unissued)
	s.lastReplicaID = unissued.Last
}

func (v *View) isReplicaUnissued(replicaID uint64) bool {
	return slices.ContainsFunc(v.unissuedReplicaIDs, func(unissued *pb.ReplicaIDRange) bool {
		return unissued.First <= replicaID && replicaID <= unissued.Last
	})
}

// LacksReplicaID reports whether neither this log has issued replicaID, nor a recovery has accounted for it. A replica
// with that ID shows that the log lacks entries.
func (v *View) LacksReplicaID(replicaID uint64) bool {
	return replicaID > v.lastReplicaID ||
		replicaID > v.recovery.result.GetLastUnknownReplicaId() && v.isReplicaUnissued(replicaID)
}

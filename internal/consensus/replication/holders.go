package replication

import (
	"maps"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/recovery"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// holderSaveTimeout is how long a peer that has moved waits for this replica's disk.
const holderSaveTimeout = time.Second

// HolderStore keeps, across restarts, which process runs each other replica ID of the group.
type HolderStore struct {
	// DirectoryID identifies this replica's data directory.
	DirectoryID uint64
	// Saved is the argument of the last call of Save.
	Saved map[uint64]recovery.Holder
	// Save stores holders durably. It must not block, and calls done on any goroutine.
	Save func(holders map[uint64]recovery.Holder, done func(error))
}

// holderRegistry admits one process for each replica ID. A process joins Raft only with the replies of the
// other voters, so one that they refuse never votes or acknowledges.
type holderRegistry struct {
	*core
	// recorded and saved are immutable maps by replica ID.
	recorded, saved map[uint64]recovery.Holder
	isSaving        bool
}

// classifySender decides whether the sender of a query or reply runs the replica ID of peer, and records it if so.
func (h *holderRegistry) classifySender(peer *peer, f *frame) pb.PeerReport_Admission {
	claim := recovery.Claim{
		Holder:    recovery.Holder{Address: f.report.Address, DirectoryID: f.report.DirectoryId},
		HasJoined: f.report.Joined, LastTerm: f.report.LastTerm,
	}
	switch recorded := h.recorded[peer.id]; {
	case claim.Holder == recorded:
	case !claim.Replaces(recorded):
		if !h.recovery.IsOutdatedBy(claim, h.raft.Term) {
			return pb.PeerReport_REFUSED
		}
	case claim.DirectoryID != 0 && f.sender.echoTime < peer.holderChangeTime:
		// The frame may be a late one of an earlier holder. The sender's next one shows that it still runs.
		peer.state.sendTime = f.sender.sendTime
		return pb.PeerReport_PENDING
	default:
		h.recordHolder(peer, claim.Holder)
	}
	return pb.PeerReport_ADMITTED
}

func (h *holderRegistry) recordHolder(peer *peer, holder recovery.Holder) {
	next := map[uint64]recovery.Holder{peer.id: holder}
	for id, previous := range h.recorded {
		if id == peer.id {
			peer.holderChangeTime = h.now()
		} else if !h.isRemoved(id) {
			next[id] = previous
		}
	}
	h.recorded = next
	h.saveChanges()
}

// getAdmission admits the recorded holder of peer once no restart of this replica could restore an earlier one.
func (h *holderRegistry) getAdmission(peer *peer) pb.PeerReport_Admission {
	switch saved := h.saved[peer.id]; {
	case saved.DirectoryID == 0 || saved == h.recorded[peer.id]:
		return pb.PeerReport_ADMITTED
	case h.now()-peer.holderChangeTime < holderSaveTimeout:
		return pb.PeerReport_PENDING
	}
	return pb.PeerReport_UNSTORED
}

// isAdmittedBy reports whether reply counts. If its sender cannot store this process's address, the voters that
// have stored it must be a quorum.
func (s *peerSet) isAdmittedBy(reply *pb.PeerReport) bool {
	if reply.Admission != pb.PeerReport_UNSTORED {
		return reply.Admission == pb.PeerReport_ADMITTED
	}
	return membership.IsQuorum(s.newestMembership, func(id uint64) bool {
		peer := s.find(id)
		if peer == nil || peer.lastReply == nil {
			return id == s.id
		}
		isStored := peer.lastReply.Admission == pb.PeerReport_ADMITTED
		return isStored && recovery.CoversUnstoredAdmission(peer.lastReply.Term, reply.Term)
	})
}

// saveChanges also runs at each tick, which repeats a failed write.
func (h *holderRegistry) saveChanges() {
	if h.isSaving || h.config.Holders.Save == nil || maps.Equal(h.recorded, h.saved) {
		return
	}
	h.isSaving = true
	holders := h.recorded
	h.config.Holders.Save(holders, func(err error) {
		h.submit(func() {
			h.isSaving = false
			if err == nil {
				h.saved = holders
				h.saveChanges()
			}
		})
	})
}

// isSuperseded reports whether a member refuses this replica, because another directory runs its ID.
func (s *peerSet) isSuperseded() bool {
	for _, peer := range s.all {
		if peer.hasRefused && !s.raft.IsStarted() {
			return true
		}
	}
	return false
}

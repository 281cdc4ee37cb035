package node

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

// proposeSettings copies the catalog's settings into the group's log, so that every replica applies
// them from the same index. Each directive repeats them, which covers a lost proposal.
func (r *replica) proposeSettings(cluster *pb.ClusterSettings) {
	applied := r.store.Settings()
	desired := store.Settings{
		Revision: cluster.GetRevision(), ClusterVersion: max(cluster.GetClusterVersion(), applied.ClusterVersion),
		IdempotencyRetention: time.Duration(cluster.GetIdempotencyRetentionMs()) * time.Millisecond,
	}
	if desired.Revision > applied.Revision {
		r.log.Propose(replication.Proposal{Data: store.EncodeSettings(desired), Tag: completion(func([]byte, error) {})})
	}
}

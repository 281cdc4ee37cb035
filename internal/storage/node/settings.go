package node

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/feed"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

// runAfterSettings copies the catalog's settings into the group's log, and runs task, on any executor, once they
// have applied. A group thus gains no key under older settings. Each directive repeats them, which covers a lost
// proposal.
func (r *replica) runAfterSettings(cluster *pb.ClusterSettings, task func()) {
	applied := r.store.Settings()
	desired := store.Settings{
		Revision: cluster.GetRevision(), ClusterVersion: max(cluster.GetClusterVersion(), applied.ClusterVersion),
		IdempotencyRetention: time.Duration(cluster.GetIdempotencyRetentionMs()) * time.Millisecond,
		Feeds:                feed.NewDefinitions(cluster.GetFeeds()),
	}
	if desired.Revision <= applied.Revision {
		task()
		return
	}
	r.log.Propose(replication.Proposal{Data: store.EncodeSettings(desired), Tag: completion(func(_ []byte, err error) {
		if err != nil {
			return
		}
		if applied.ClusterVersion < version.MinCluster {
			r.publishLeadership()
		}
		task()
	})})
}

package archive

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/operator/backup"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// replayedShardCount is the shards whose windows a replay holds in memory at once.
	replayedShardCount = 16
	// revisionHeadroom is the writes of the source after which a replay raises the revisions again.
	revisionHeadroom = 1 << 40
	restoreIDFormat  = documents.ArchiveRestorePrefix + "%s %s %d %d"
)

// restoreID names a restore from an archive in the catalog of its target.
type restoreID struct {
	clusterID, baseID string
	// stamp and timeMs are those of the restored cut, or 0 for a standby.
	stamp  wire.Stamp
	timeMs int64
}

func (id restoreID) String() string {
	return fmt.Sprintf(restoreIDFormat, id.clusterID, id.baseID, id.stamp, id.timeMs)
}

// findRestore returns the ID of the unfinished restore of status, which must be one from a.
func (a *Archive) findRestore(status documents.Status) (restoreID, error) {
	var id restoreID
	_, err := fmt.Sscanf(status.RestoringBackup, restoreIDFormat, &id.clusterID, &id.baseID, &id.stamp, &id.timeMs)
	if err != nil || id.clusterID != a.ClusterID {
		return restoreID{}, fmt.Errorf("the cluster has no unfinished restore of the archive in %s, and is no standby of it",
			a.store.Locate(""))
	}
	return id, nil
}

// findRestoreToContinue is findRestore for the repeat of a command, which may have been killed after the catalog had
// ended its restore. A forced catalog may have lost the record of an unfinished one, so writes stay refused then.
func (a *Archive) findRestoreToContinue(
	ctx context.Context, cluster *backup.Cluster, status documents.Status,
) (restoreID, error) {
	id, err := a.findRestore(status)
	if status.RestoringBackup != "" || status.RestoreEpoch == 0 || status.Catalog.Term >= wire.ForcedTermGap {
		return id, err
	}
	if err := cluster.Admin.AnnounceRestoreEnd(ctx, status); err != nil {
		return restoreID{}, err
	}
	return id, fmt.Errorf("%w; its last restore has ended, and all groups now accept writes", err)
}

// replay writes the changes of an archive to a cluster that has their base, as the runs of one restore.
type replay struct {
	*Archive
	cluster *backup.Cluster
	id      restoreID
	// epoch is that of the current run. retention is the shortest idempotency retention of the restored writes.
	epoch     uint64
	retention time.Duration
	// maxSourceRevision is the highest revision of the source that the cluster's are known to have passed.
	maxSourceRevision uint64
	// isEpochUncertain is set if the next run may have begun in a call that has failed.
	isEpochUncertain bool
}

// beginRestore begins a run of id, and returns it with the restore of its base. With resume that keeps the existing
// keys, which is right because the replay of all changes follows. A standby must apply the restrictions itself.
func (a *Archive) beginRestore(
	ctx context.Context, cluster *backup.Cluster, id restoreID, resume bool,
) (*replay, *backup.RestoreRun, error) {
	if err := cluster.Admin.CheckArchiveSupport(ctx); err != nil {
		return nil, nil, err
	}
	restrictions, _, err := a.readRestrictions(ctx, "")
	if err != nil {
		return nil, nil, err
	}
	options := backup.RestoreOptions{
		ID: id.String(), Resume: resume, IsExclusive: true, Restrictions: restrictions, DefersRestrictions: id.stamp == 0,
	}
	run, err := cluster.BeginRestore(ctx, a.getBaseStore(id.baseID), options)
	if err != nil {
		return nil, nil, err
	}
	status, err := cluster.Admin.GetStatus(ctx)
	r := a.newReplay(cluster, id, status)
	r.epoch = run.Token.Epoch
	return r, run, err
}

// newReplay returns the replay of the last run that status has.
func (a *Archive) newReplay(cluster *backup.Cluster, id restoreID, status documents.Status) *replay {
	return &replay{
		Archive: a, cluster: cluster, id: id, epoch: status.RestoreEpoch, retention: status.GetShortestRetention(),
	}
}

// beginRun makes every group refuse the writes of earlier runs. It fails with [wire.ErrFenced] if another command has
// begun or finished a run since r's.
func (r *replay) beginRun(ctx context.Context) error {
	status, err := r.cluster.Admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	isOwn := status.RestoreEpoch == r.epoch || r.isEpochUncertain && status.RestoreEpoch == r.epoch+1
	if !isOwn || status.RestoringBackup != r.id.String() {
		return wire.ErrFenced
	}
	r.epoch = status.RestoreEpoch
	r.isEpochUncertain = true
	epoch, err := r.cluster.Admin.BeginRestore(ctx, r.id.String(), r.epoch, r.retention)
	if err != nil {
		return err
	}
	r.epoch = epoch
	r.isEpochUncertain = false
	bounds := admin.RestoreBounds{Retention: r.retention, Epoch: r.epoch, IsExclusive: true}
	return r.cluster.Admin.SetRestoreBounds(ctx, bounds)
}

// applyChains writes the windows of each shard in order. After a failure, beginRun must precede the next call: a write
// with an unknown outcome could otherwise replace a later one.
func (r *replay) applyChains(ctx context.Context, chains []chain) error {
	token := wire.FencingToken{Job: wire.RestoreJob, Epoch: r.epoch}
	knownRetention := r.retention
	var mutex sync.Mutex
	err := r.visitShards(ctx, replayedShardCount, func(ctx context.Context, shard int) error {
		return r.visitWindows(ctx, chains[shard], func(w *window) error {
			mutex.Lock()
			err := r.accountForWindow(ctx, w)
			mutex.Unlock()
			if err != nil {
				return err
			}
			if c := chains[shard]; w.end < c.end {
				r.cluster.Progress(fmt.Sprintf("Replaying shard %d: %d%%", shard+1, 100*(w.start-c.start)/(c.end-c.start)))
			}
			return r.cluster.ApplyEvents(ctx, token, w.events)
		})
	})
	if err == nil && r.retention < knownRetention {
		err = r.beginRun(ctx) // The catalog must keep the shorter retention for later runs and backups.
	}
	return err
}

// accountForWindow notes the retentions of w, and raises the cluster's revisions above those of w. The base does not
// bound them: a restore into the source may have followed it.
func (r *replay) accountForWindow(ctx context.Context, w *window) error {
	var maxRevision uint64
	for index := range w.events {
		if event := &w.events[index]; event.IsIdempotencyRecord {
			r.retention = min(r.retention, time.Duration(event.Revision)*time.Millisecond)
		} else {
			maxRevision = max(maxRevision, event.Revision)
		}
	}
	if maxRevision <= r.maxSourceRevision {
		return nil
	}
	maxRevision += revisionHeadroom
	err := r.cluster.Admin.SetRestoreBounds(ctx, admin.RestoreBounds{Revision: backup.SelectRestoredRevision(maxRevision)})
	if err == nil {
		r.maxSourceRevision = maxRevision
	}
	return err
}

// finishRestore ends the restore. The source has had writes since the run began, and some of their records have
// expired, so the groups account for those again.
func (r *replay) finishRestore(ctx context.Context) error {
	bounds := admin.RestoreBounds{Retention: r.retention, Epoch: r.epoch, IsExclusive: true}
	return r.cluster.Admin.FinishRestoreWithBounds(ctx, r.id.String(), bounds)
}

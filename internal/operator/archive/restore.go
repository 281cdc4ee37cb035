package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/operator/backup"
)

// Result describes a restored state.
type Result struct {
	// Time is the cluster time of the state.
	Time time.Time `json:"time"`
}

func newResult(timeMs int64) Result { return Result{Time: time.UnixMilli(timeMs).UTC()} }

// Restore writes the state of target to an empty cluster.
func (a *Archive) Restore(ctx context.Context, cluster *backup.Cluster, target Target) (Result, error) {
	x, err := a.readIndex(ctx)
	if err != nil {
		return Result{}, err
	}
	planned, err := x.planTarget(target)
	if err != nil {
		return Result{}, err
	}
	status, err := cluster.Admin.GetStatus(ctx)
	if err != nil {
		return Result{}, err
	}
	if status.RestoringBackup != "" {
		return Result{}, errors.New("the cluster has an unfinished restore, or is a standby; continue that with " +
			"--resume, --follow or --promote, or restore into a new cluster")
	}
	return a.restorePlan(ctx, cluster, planned, false)
}

// Resume continues the cluster's interrupted [Archive.Restore].
func (a *Archive) Resume(ctx context.Context, cluster *backup.Cluster) (Result, error) {
	status, err := cluster.Admin.GetStatus(ctx)
	if err != nil {
		return Result{}, err
	}
	id, err := a.findRestoreToContinue(ctx, cluster, status)
	if err != nil {
		return Result{}, err
	}
	if id.stamp == 0 {
		return Result{}, errors.New("the cluster is a standby; continue with --follow or --promote")
	}
	x, err := a.readIndex(ctx)
	if err != nil {
		return Result{}, err
	}
	if index := slices.IndexFunc(x.bases, func(b base) bool { return b.ID == id.baseID }); index >= 0 {
		if planned, isComplete := x.planFrom(x.bases[index], id.stamp, id.timeMs); isComplete {
			return a.restorePlan(ctx, cluster, planned, true)
		}
	}
	return Result{}, fmt.Errorf("%w %s any longer; restore another time into a new cluster", ErrNotCovered,
		formatTime(id.timeMs))
}

func (a *Archive) restorePlan(ctx context.Context, cluster *backup.Cluster, planned plan, resume bool) (Result, error) {
	cluster.Progress("Restoring the state of " + formatTime(planned.timeMs))
	id := restoreID{clusterID: a.ClusterID, baseID: planned.base.ID, stamp: planned.stamp, timeMs: planned.timeMs}
	r, baseRun, err := a.beginRestore(ctx, cluster, id, resume)
	if err != nil {
		return Result{}, err
	}
	err = baseRun.WriteBackup(ctx)
	if err == nil {
		err = r.applyChains(ctx, planned.chains)
	}
	if err == nil {
		err = r.finishRestore(ctx)
	}
	if err != nil {
		return Result{}, backup.ExplainRestoreFailure(err)
	}
	return newResult(planned.timeMs), nil
}

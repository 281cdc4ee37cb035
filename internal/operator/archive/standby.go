package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/operator/backup"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// pollInterval separates the listings of a standby that has caught up, and standbyRetryDelay follows a failure.
	pollInterval      = 250 * time.Millisecond
	standbyRetryDelay = time.Second
)

// ErrGap reports a standby whose archive continues only after a gap.
var ErrGap = errors.New("the archive has a gap")

// standby is a replay whose end moves with the archive.
//
// The catalog has its progress. Invariant: each key has its state in a cut between the applied stamp and the goal
// stamp. So any run that replays from the first up to the second, or further, ends with one cut.
type standby struct {
	*replay
	progress *pb.StandbyProgress
	// starts has the stamp of each shard from which the next replay begins.
	starts []wire.Stamp
	// needsRun is set while a write of the current run may have an unknown outcome.
	needsRun bool
	// restrictionsName is the object that applyNewRestrictions has last applied.
	restrictionsName string
}

// Follow makes an empty cluster a standby of a, or continues one, until ctx ends or another command takes over. It
// reports temporary failures to the cluster's Progress.
func (a *Archive) Follow(ctx context.Context, cluster *backup.Cluster) error {
	status, err := cluster.Admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	if status.Standby != nil && status.Standby.IsPromoting {
		return errors.New("the promotion of this standby has begun; if it was interrupted, run restore --promote again")
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { cluster.Admin.FollowCatalog(ctx) })
	s, err := a.openStandby(ctx, cluster, status, false)
	if err != nil {
		return err
	}
	cluster.Progress("Following " + a.store.Locate(""))
	for ctx.Err() == nil {
		startTime := time.Now()
		delay := pollInterval
		err := s.catchUp(ctx)
		if !errors.Is(err, wire.ErrFenced) {
			err = cmp.Or(err, s.applyNewRestrictions(ctx))
		}
		switch {
		case errors.Is(err, wire.ErrFenced):
			return s.explainTakeover(ctx)
		case errors.Is(err, ErrGap):
			return fmt.Errorf("%w; promote this standby at that time, or start another in a new cluster", err)
		case err != nil && ctx.Err() == nil:
			cluster.Progress(fmt.Sprintf("Failed to follow the archive, trying again: %v", err))
			delay = standbyRetryDelay + time.Since(startTime)
		}
		waitFor(ctx, delay-time.Since(startTime))
	}
	return nil
}

// explainTakeover returns nil if a promotion has fenced s.
func (s *standby) explainTakeover(ctx context.Context) error {
	status, err := s.cluster.Admin.GetStatus(ctx)
	if err == nil && (status.RestoringBackup == "" || status.Standby != nil && status.Standby.IsPromoting) {
		s.cluster.Progress("The cluster is no longer a standby")
		return nil
	}
	return fmt.Errorf("the standby has stopped: %w", wire.ErrFenced)
}

// Promote fences the commands that follow a, applies all that a has, and ends the restore.
func (a *Archive) Promote(ctx context.Context, cluster *backup.Cluster) (Result, error) {
	status, err := cluster.Admin.GetStatus(ctx)
	if err == nil {
		_, err = a.findRestoreToContinue(ctx, cluster, status)
	}
	if err == nil && status.Standby != nil { // A follower must find the reason as soon as it is fenced.
		err = cluster.Admin.ReportStandbyProgress(ctx, &pb.StandbyProgress{IsPromoting: true}, status.RestoreEpoch)
	}
	if err != nil {
		return Result{}, err
	}
	s, err := a.openStandby(ctx, cluster, status, true)
	if err != nil {
		return Result{}, err
	}
	err = s.catchUp(ctx)
	if errors.Is(err, ErrGap) && s.progress.AppliedStamp == s.progress.GoalStamp {
		cluster.Progress(fmt.Sprintf("Promoting an old state: %v", err))
		err = nil
	}
	if err == nil && s.progress.AppliedStamp != s.progress.GoalStamp {
		err = errors.New("the archive lacks changes that the standby has applied in part")
	}
	if err == nil {
		err = s.applyNewRestrictions(ctx)
	}
	if err == nil {
		err = s.finishRestore(ctx)
	}
	if err != nil {
		return Result{}, fmt.Errorf("the promotion is incomplete; run it again: %w", err)
	}
	return newResult(s.progress.AppliedTimeMs), nil
}

// openStandby writes the base, unless an earlier run has passed it.
func (a *Archive) openStandby(
	ctx context.Context, cluster *backup.Cluster, status documents.Status, isPromoting bool,
) (*standby, error) {
	resume := status.RestoringBackup != ""
	id, err := a.findRestore(status)
	switch {
	case resume && err != nil:
		return nil, err
	case id.stamp != 0:
		return nil, errors.New("the cluster has an unfinished restore of one time; continue that with --resume")
	case status.Standby != nil && status.Standby.AppliedStamp != 0:
		recorded := status.Standby
		return &standby{
			replay:   a.newReplay(cluster, id, status),
			starts:   slices.Repeat([]wire.Stamp{wire.Stamp(recorded.AppliedStamp)}, len(a.ShardStarts)),
			needsRun: true,
			progress: &pb.StandbyProgress{
				FeedId: recorded.FeedID, AppliedStamp: recorded.AppliedStamp, GoalStamp: recorded.GoalStamp,
				AppliedTimeMs: recorded.AppliedTime.UnixMilli(), IsPromoting: isPromoting, UsersVersion: recorded.UsersVersion,
				OwnRestrictions: recorded.OwnRestrictions,
			},
		}, nil
	}
	b, err := a.selectStandbyBase(ctx, id.baseID)
	if err != nil {
		return nil, err
	}
	s := &standby{starts: b.Starts}
	s.progress = &pb.StandbyProgress{FeedId: b.FeedID, GoalStamp: uint64(b.End), AppliedTimeMs: b.EndTimeMs}
	s.progress.IsPromoting = isPromoting
	if err := a.beginRestrictions(ctx, status, s.progress); err != nil {
		return nil, err
	}
	var baseRun *backup.RestoreRun
	s.replay, baseRun, err = a.beginRestore(ctx, cluster, restoreID{clusterID: a.ClusterID, baseID: b.ID}, resume)
	if err == nil {
		err = s.adoptProgress(ctx) // The fenced run may have passed the base meanwhile, which this report revokes.
	}
	if err == nil {
		err = s.applyFirstRestrictions(ctx, baseRun.Restrictions)
	}
	if err == nil {
		err = baseRun.WriteBackup(ctx)
	}
	return s, err
}

// selectStandbyBase returns the base with id, or the newest for an empty one.
func (a *Archive) selectStandbyBase(ctx context.Context, id string) (base, error) {
	bases, _, err := a.listBases(ctx)
	for _, b := range slices.Backward(bases) {
		if id == "" || b.ID == id {
			return b, nil
		}
	}
	switch {
	case err != nil:
		return base{}, err
	case id == "":
		return base{}, fmt.Errorf("%w any time: it has no base backup yet", ErrNotCovered)
	default:
		return base{}, errors.New("the archive has deleted the base backup of this standby; start another in a new cluster")
	}
}

// catchUp applies the latest cut that all shards have reached. It fails with [ErrGap] if no later one can follow.
func (s *standby) catchUp(ctx context.Context) error {
	if s.needsRun {
		if err := s.beginRun(ctx); err != nil {
			return err
		}
		if err := s.adoptProgress(ctx); err != nil {
			return err
		}
		s.needsRun = false
	}
	listed, err := s.listTail(ctx, s.progress.FeedId, s.starts)
	if err != nil {
		return err
	}
	stamp, completeMs := listed.findCut()
	completeMs = cmp.Or(completeMs, s.progress.AppliedTimeMs) // The cluster time can step back.
	isReached := uint64(stamp) >= s.progress.GoalStamp
	if isReached && (uint64(stamp) > s.progress.AppliedStamp || completeMs != s.progress.AppliedTimeMs) {
		chains := listed.findChains(stamp)
		if err := s.verifyChains(ctx, chains); err != nil { // No promotion is possible below a recorded goal.
			return err
		}
		s.progress.GoalStamp = uint64(stamp)
		if err := s.reportProgress(ctx); err != nil {
			return err
		}
		s.needsRun = true
		if err := s.applyChains(ctx, chains); err != nil {
			return err
		}
		s.needsRun = false
		s.starts = slices.Repeat([]wire.Stamp{stamp}, len(s.starts))
		s.progress.AppliedStamp = uint64(stamp)
		s.progress.AppliedTimeMs = completeMs
		if err := s.reportProgress(ctx); err != nil {
			return err
		}
	}
	for shard, end := range listed.ends {
		if listed.gaps[shard] && end == slices.Min(listed.ends) {
			return fmt.Errorf("%w after %s", ErrGap, formatTime(s.progress.AppliedTimeMs))
		}
	}
	return nil
}

// verifyChains reads all segments of chains.
func (s *standby) verifyChains(ctx context.Context, chains []chain) error {
	return s.visitShards(ctx, replayedShardCount, func(ctx context.Context, shard int) error {
		for _, segment := range chains[shard].segments {
			if err := s.visitEvents(ctx, segment, func(*wire.Event) {}); err != nil {
				return err
			}
		}
		return nil
	})
}

// adoptProgress follows the start of a run. The fenced one may have raised the goal since s has read it.
func (s *standby) adoptProgress(ctx context.Context) error {
	status, err := s.cluster.Admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	if recorded := status.Standby; recorded != nil {
		if recorded.IsPromoting && !s.progress.IsPromoting {
			return wire.ErrFenced
		}
		s.progress.GoalStamp = max(s.progress.GoalStamp, recorded.GoalStamp)
		s.progress.OwnRestrictions = recorded.OwnRestrictions
	}
	return s.reportProgress(ctx)
}

func (s *standby) reportProgress(ctx context.Context) error {
	return s.cluster.Admin.ReportStandbyProgress(ctx, s.progress, s.epoch)
}

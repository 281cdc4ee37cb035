package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// revisionGap separates a restored cluster's revisions from those that the original cluster issued
	// after the backup: it lasts 9 years at a million writes a second. A random part of the same size
	// separates two restores of one backup.
	revisionGap = 1 << 48
	// restoredFileCount is the number of files that a restore holds in memory and writes at once.
	restoredFileCount = 8
)

var errNotEmpty = errors.New("the cluster is not empty, and has no interrupted restore; restore into a new cluster")

// RestoreOptions describes a restore.
type RestoreOptions struct {
	// ID, if set, names the restore in the catalog in place of the hash of its manifest.
	ID string
	// Resume continues an unfinished restore of the same backup with the absent keys.
	Resume bool
	// IsExclusive makes the groups refuse other writes until they learn of a later epoch.
	IsExclusive bool
	// Restrictions replace those of the backup if they are newer.
	Restrictions Restrictions
	// DefersRestrictions leaves it to the caller to apply [RestoreRun.Restrictions] before it writes a key.
	DefersRestrictions bool
}

// RestoreRun is one run of a restore, which the catalog records until it has finished.
type RestoreRun struct {
	// Token fences the earlier runs.
	Token wire.FencingToken
	// Totals is the contents of the backup.
	Totals Totals
	// Restrictions are the newer of the backup's and those of the options.
	Restrictions Restrictions

	cluster *Cluster
	options RestoreOptions
	source  *verifiedBackup
	status  documents.Status
}

// Restore writes the backup at store to an empty cluster, after verifying all of it. With resume, it writes every key
// again unless that exists, which fences the earlier runs wherever they could write.
func (c *Cluster) Restore(ctx context.Context, store objectstore.Store, resume bool) (Totals, error) {
	run, err := c.BeginRestore(ctx, store, RestoreOptions{Resume: resume})
	if err != nil {
		return Totals{}, err
	}
	err = run.WriteBackup(ctx)
	if err == nil {
		err = run.Finish(ctx)
	}
	if err != nil {
		return Totals{}, ExplainRestoreFailure(err)
	}
	return run.Totals, nil
}

// ExplainRestoreFailure adds to an error of a [RestoreRun] how to continue.
func ExplainRestoreFailure(cause error) error {
	if errors.Is(cause, wire.ErrFenced) {
		return fmt.Errorf("the restore has stopped: %w", wire.ErrFenced)
	}
	return fmt.Errorf("the restore is incomplete; run it again with --resume: %w", cause)
}

// BeginRestore verifies the backup at store and the cluster, applies the restrictions, and records a run in the
// catalog.
func (c *Cluster) BeginRestore(
	ctx context.Context, store objectstore.Store, options RestoreOptions,
) (*RestoreRun, error) {
	source, err := openBackup(ctx, store)
	if err != nil {
		return nil, err
	}
	options.ID = cmp.Or(options.ID, source.Hash)
	run := &RestoreRun{Token: wire.FencingToken{Job: wire.RestoreJob}, Totals: source.Totals, cluster: c, options: options}
	if err := run.checkCluster(ctx, source.ClusterID); err != nil {
		return nil, err
	}
	run.source, err = c.verifyBackup(ctx, source, run.status)
	if err != nil {
		return nil, err
	}
	// The verification may have taken hours. An abandon or another run during that time takes precedence.
	initialEpoch := run.status.RestoreEpoch
	if err := run.checkCluster(ctx, source.ClusterID); err != nil {
		return nil, err
	}
	if run.status.RestoringBackup == "" {
		if err := c.checkHasNoRecords(ctx); err != nil {
			return nil, err
		}
	}
	run.Restrictions = source.Restrictions
	if options.Restrictions.UsersVersion > source.Restrictions.UsersVersion {
		run.Restrictions = options.Restrictions
	}
	if !options.DefersRestrictions {
		if err := c.ApplyRestrictions(ctx, run.Restrictions, nil); err != nil {
			return nil, err
		}
	}
	run.Token.Epoch, err = c.Admin.BeginRestore(ctx, options.ID, initialEpoch, run.getRetention())
	if err != nil {
		return nil, err
	}
	return run, nil
}

func (r *RestoreRun) getRetention() time.Duration {
	return time.Duration(r.source.IdempotencyRetentionSeconds * float64(time.Second)).Round(time.Millisecond)
}

// SelectRestoredRevision returns the revision from which a cluster continues data whose highest is maxRevision.
func SelectRestoredRevision(maxRevision uint64) uint64 {
	return maxRevision + revisionGap + rand.Uint64N(revisionGap)
}

// WriteBackup raises the revisions, pre-splits, and stores the contents of the backup.
func (r *RestoreRun) WriteBackup(ctx context.Context) error {
	// Without retention, a repeat whose record has expired would count as a first attempt, and apply again.
	bounds := admin.RestoreBounds{
		Revision: SelectRestoredRevision(r.source.MaxRevision), Retention: r.getRetention(), Epoch: r.Token.Epoch,
		IsExclusive: r.options.IsExclusive,
		// A record lives for the retention after its first attempt. The zero Instant of format 1 gives a negative time.
		ForgottenAttemptTimeMs: max(r.source.Instant.Add(-r.getRetention()).UnixMilli(), r.source.RestoredAttemptTimeMs),
	}
	if err := r.cluster.Admin.SetRestoreBounds(ctx, bounds); err != nil {
		return err
	}
	if err := r.cluster.presplit(ctx, r.source.distribution); err != nil {
		return err
	}
	return r.writeFiles(ctx)
}

// Finish removes the restore from the catalog.
func (r *RestoreRun) Finish(ctx context.Context) error {
	return r.cluster.Admin.FinishRestore(ctx, r.options.ID, r.Token.Epoch)
}

// AbandonRestore ends the cluster's unfinished restore without its backup, and fences its runs. The keys stay.
func AbandonRestore(ctx context.Context, client *admin.Client) error {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	// A forced recovery of the catalog clears the record of a restore and raises the epoch, but tells no group. That of
	// a group may lose the entry that has ended one.
	if err := client.AnnounceRestoreEnd(ctx, status); err != nil {
		return err
	}
	if status.RestoringBackup == "" && status.Catalog.Term >= wire.ForcedTermGap && status.RestoreEpoch > 0 {
		return nil
	}
	if err := checkAbandonable(status); err != nil {
		return err
	}
	epoch, err := client.BeginRestore(ctx, status.RestoringBackup, status.RestoreEpoch, 0)
	if err != nil {
		return err
	}
	var retention time.Duration
	if status.Standby != nil {
		// The fenced run may have begun another window meanwhile. The source has had writes since the last run began.
		status, err = client.GetStatus(ctx)
		if err != nil {
			return err
		}
		if err := checkAbandonable(status); err != nil {
			return err
		}
		retention = status.GetShortestRetention()
	}
	bounds := admin.RestoreBounds{Retention: retention, Epoch: epoch, IsExclusive: status.Standby != nil}
	return client.FinishRestoreWithBounds(ctx, status.RestoringBackup, bounds)
}

func checkAbandonable(status documents.Status) error {
	if status.RestoringBackup == "" {
		return errors.New("the cluster has no unfinished restore")
	}
	isOneCut := status.Standby != nil && status.Standby.AppliedStamp == status.Standby.GoalStamp
	if strings.HasPrefix(status.RestoringBackup, documents.ArchiveRestorePrefix) && !isOneCut {
		return errors.New("the cluster has the changes of an archive only in part, and so no state that ever existed; " +
			"finish with --resume or --promote, or restore into a new cluster")
	}
	if !status.RestoreHasPlaceholders {
		return errors.New("the restore began before the upgrade to release 0.3.0, so a restored key may lack its " +
			"idempotency records, and a repeated write could apply twice; pass --resume, or restore into a new cluster")
	}
	return nil
}

// checkCluster also updates r.status.
func (r *RestoreRun) checkCluster(ctx context.Context, sourceClusterID string) (err error) {
	r.status, err = r.cluster.Admin.GetStatus(ctx)
	switch restoring := r.status.RestoringBackup; {
	case err != nil:
		return err
	case r.status.ClusterID == sourceClusterID:
		return errors.New("the backup is of this cluster, whose clients would not notice the restore; " +
			"restore into a new cluster")
	case restoring == r.options.ID && r.options.Resume:
		return nil
	case restoring == r.options.ID:
		return errors.New("a restore of this backup has not finished; if it was interrupted, pass --resume")
	case strings.HasPrefix(restoring, documents.ArchiveRestorePrefix):
		return errors.New("the cluster has an unfinished restore of an archive, or is a standby; restore into a new cluster")
	case restoring != "":
		return fmt.Errorf("the cluster holds an unfinished restore of another backup, whose manifest has the sha256 %s; "+
			"resume that one, or restore into a new cluster", restoring)
	}
	isEmpty, err := r.cluster.isEmpty(ctx, keyspace.Span{})
	if err == nil && !isEmpty {
		return errNotEmpty
	}
	return err
}

// checkHasNoRecords also finds the idempotency records of absent keys, which no scan shows. They would answer
// writes that the restored data does not have.
func (c *Cluster) checkHasNoRecords(ctx context.Context) error {
	_, err := c.captureInstant(ctx, nil, func(_ context.Context, found section) error {
		if found.tag == pb.Section_SECTION_DATA {
			return errNotEmpty
		}
		return errors.New("the cluster is not empty: it has idempotency records of earlier writes; " +
			"wait until their retention has passed, or restore into a new cluster")
	})
	return err
}

// writeFiles stores a placeholder for each idempotency record, then the keys, and then the records. Wherever it
// stops, no repeat applies again to a restored key, and no record acknowledges a write whose effect is absent. Each
// pass covers all files, because the record of a transaction covers keys of any file.
func (r *RestoreRun) writeFiles(ctx context.Context) error {
	c := r.cluster
	hasRecords := r.source.hasRecords
	restoreRecords := func(asPlaceholders bool, progressFormat string) error {
		var writtenCount atomic.Int64
		return visitFiles(ctx, len(hasRecords), restoredFileCount, func(ctx context.Context, index int) error {
			if !hasRecords[index] {
				return nil
			}
			sections, err := r.source.readFile(ctx, index)
			if err != nil {
				return err
			}
			for _, restored := range sections {
				if restored.tag != pb.Section_SECTION_IDEMPOTENCY {
					continue
				}
				recordCount, err := c.restoreIdempotencyRecords(ctx, restored.records, r.Token.Epoch, asPlaceholders)
				if err != nil {
					return err
				}
				c.reportProgress(progressFormat, writtenCount.Add(recordCount))
			}
			return nil
		})
	}
	if err := restoreRecords(true, "Stored placeholders for %d idempotency records"); err != nil {
		return err
	}
	if err := r.writeKeys(ctx); err != nil {
		return err
	}
	return restoreRecords(false, "Restored %d idempotency records")
}

// visitFiles calls visit concurrently with each index below fileCount, until a call fails.
func visitFiles(
	ctx context.Context, fileCount, concurrency int, visit func(ctx context.Context, index int) error,
) error {
	calls, callContext := errgroup.WithContext(ctx)
	calls.SetLimit(concurrency)
	// Neighboring files may go to one group, so a random order keeps all groups busy.
	for _, index := range rand.Perm(fileCount) {
		if callContext.Err() != nil {
			break
		}
		calls.Go(func() error { return visit(callContext, index) })
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// idempotencyPageBytes is the size of keys and values from which idempotency records are sent. A group accepts 4 MiB
// in one request, which leaves space for their encoding and for a last record of about 1 MiB.
const idempotencyPageBytes = 1 << 20

// restoreIdempotencyRecords accepts encoded records of any size.
func (c *Cluster) restoreIdempotencyRecords(
	ctx context.Context, encoded []byte, epoch uint64, asPlaceholders bool,
) (recordCount int64, _ error) {
	var page []wire.Record
	pageBytes := 0
	for record, err := range wire.DecodeRecords(encoded) {
		if err == nil && asPlaceholders {
			record, err = wire.NewPlaceholder(record)
		}
		if err == nil {
			err = c.waitForLimiter(ctx, len(record.Key)+len(record.Value))
		}
		if err != nil {
			return 0, err
		}
		recordCount++
		page = append(page, record)
		pageBytes += len(record.Key) + len(record.Value)
		if pageBytes >= idempotencyPageBytes {
			if err := c.Admin.RestoreIdempotency(ctx, page, epoch); err != nil {
				return 0, err
			}
			page = page[:0]
			pageBytes = 0
		}
	}
	return recordCount, c.Admin.RestoreIdempotency(ctx, page, epoch)
}

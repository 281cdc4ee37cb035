package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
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

// Restore writes the backup in directory to an empty cluster, after verifying all of it. The catalog
// records an unfinished restore. With resume, one of the same backup continues with the absent keys.
// It puts every key again, which fences the earlier runs wherever they could write.
func (c *Cluster) Restore(ctx context.Context, directory string, resume bool) (Totals, error) {
	contents, err := readManifest(directory)
	if err != nil {
		return Totals{}, err
	}
	status, err := c.Admin.GetStatus(ctx)
	if err != nil {
		return Totals{}, err
	}
	if err := c.checkRestorable(ctx, contents, status, resume); err != nil {
		return Totals{}, err
	}
	sample, hasRecords, err := c.verifyBackup(ctx, directory, contents)
	if err != nil {
		return Totals{}, err
	}
	// The verification may have taken hours. An abandon or another run during that time takes precedence.
	initialEpoch := status.RestoreEpoch
	status, err = c.Admin.GetStatus(ctx)
	if err != nil {
		return Totals{}, err
	}
	if err := c.checkRestorable(ctx, contents, status, resume); err != nil {
		return Totals{}, err
	}
	if status.RestoringBackup == "" {
		if err := c.checkHasNoRecords(ctx); err != nil {
			return Totals{}, err
		}
	}
	retention := time.Duration(contents.IdempotencyRetentionSeconds * float64(time.Second)).Round(time.Millisecond)
	token := wire.FencingToken{Job: wire.RestoreJob}
	token.Epoch, err = c.Admin.BeginRestore(ctx, contents.Hash, initialEpoch, retention)
	if err != nil {
		return Totals{}, err
	}
	// Without retention, a repeat whose record has expired would count as a first attempt, and apply again.
	err = c.Admin.SetRestoreBounds(ctx, contents.MaxRevision+revisionGap+rand.Uint64N(revisionGap), retention, token.Epoch)
	if err == nil {
		err = c.presplit(ctx, sample, status)
	}
	if err == nil {
		err = c.restoreFiles(ctx, directory, contents, hasRecords, token, resume)
	}
	if err == nil {
		err = c.Admin.FinishRestore(ctx, contents.Hash, token.Epoch)
	}
	if errors.Is(err, wire.ErrFenced) {
		return Totals{}, fmt.Errorf("the restore has stopped: %w", wire.ErrFenced)
	}
	if err != nil {
		return Totals{}, fmt.Errorf("the restore is incomplete; run it again with --resume: %w", err)
	}
	return contents.Totals, nil
}

// AbandonRestore ends the cluster's unfinished restore without its backup, and fences its runs. The keys stay.
func AbandonRestore(ctx context.Context, client *admin.Client) error {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	// A forced recovery of the catalog clears the record of a restore and raises the epoch, but tells no group.
	if status.RestoringBackup == "" && status.Catalog.Term >= wire.ForcedTermGap && status.RestoreEpoch > 0 {
		return client.SetRestoreBounds(ctx, 0, 0, status.RestoreEpoch)
	}
	if err := checkAbandonable(status); err != nil {
		return err
	}
	epoch, err := client.BeginRestore(ctx, status.RestoringBackup, status.RestoreEpoch, 0)
	if err != nil {
		return err
	}
	if err := client.SetRestoreBounds(ctx, 0, 0, epoch); err != nil {
		return err
	}
	return client.FinishRestore(ctx, status.RestoringBackup, epoch)
}

func checkAbandonable(status documents.Status) error {
	if status.RestoringBackup == "" {
		return errors.New("the cluster has no unfinished restore")
	}
	if !status.RestoreHasPlaceholders {
		return errors.New("the restore began before the upgrade to release 0.3.0, so a restored key may lack its " +
			"idempotency records, and a repeated write could apply twice; pass --resume, or restore into a new cluster")
	}
	return nil
}

func (c *Cluster) checkRestorable(ctx context.Context, contents manifest, status documents.Status, resume bool) error {
	switch {
	case status.ClusterID == contents.ClusterID:
		return errors.New("the backup is of this cluster, whose clients would not notice the restore; " +
			"restore into a new cluster")
	case status.RestoringBackup == contents.Hash && resume:
		return nil
	case status.RestoringBackup == contents.Hash:
		return errors.New("a restore of this backup has not finished; if it was interrupted, pass --resume")
	case status.RestoringBackup != "":
		return fmt.Errorf("the cluster holds an unfinished restore of another backup, whose manifest has the sha256 %s; "+
			"resume that one, or restore into a new cluster", status.RestoringBackup)
	}
	isEmpty, err := c.isEmpty(ctx, keyspace.Span{})
	if err == nil && !isEmpty {
		return errNotEmpty
	}
	return err
}

// checkHasNoRecords also finds the idempotency records of absent keys, which no scan shows. They would answer
// writes that the restored data does not have.
func (c *Cluster) checkHasNoRecords(ctx context.Context) error {
	_, err := c.captureInstant(ctx, func(_ context.Context, found section) error {
		if found.tag == pb.Section_SECTION_DATA {
			return errNotEmpty
		}
		return errors.New("the cluster is not empty: it has idempotency records of earlier writes; " +
			"wait until their retention has passed, or restore into a new cluster")
	})
	return err
}

// verifyBackup also returns, for each file, whether it has idempotency records.
func (c *Cluster) verifyBackup(ctx context.Context, directory string, contents manifest) (*keySample, []bool, error) {
	sample := &keySample{}
	hasRecords := make([]bool, len(contents.FileHashes))
	for index := range contents.FileHashes {
		sections, err := contents.readDataFile(directory, index)
		err = errors.Join(err, ctx.Err())
		if err != nil {
			return nil, nil, err
		}
		for _, verified := range sections {
			hasRecords[index] = hasRecords[index] || verified.tag == pb.Section_SECTION_IDEMPOTENCY
			for record, err := range wire.DecodeRecords(verified.records) {
				if err != nil {
					return nil, nil, fmt.Errorf("%s is damaged: %w", getDataPath(directory, index), err)
				}
				if verified.tag == pb.Section_SECTION_DATA {
					sample.addRecord(&record)
				}
			}
		}
		c.reportProgress("Verified %d of %d files", index+1, len(contents.FileHashes))
	}
	if sample.KeyCount != contents.KeyCount {
		return nil, nil, fmt.Errorf("the backup is damaged: it has %d keys, and its manifest states %d",
			sample.KeyCount, contents.KeyCount)
	}
	return sample, hasRecords, nil
}

// restoreFiles stores a placeholder for each idempotency record, then the keys, and then the records. Wherever it
// stops, no repeat applies again to a restored key, and no record acknowledges a write whose effect is absent. Each
// pass covers all files, because the record of a transaction covers keys of any file.
func (c *Cluster) restoreFiles(
	ctx context.Context, directory string, contents manifest, hasRecords []bool, token wire.FencingToken,
	onlyIfAbsent bool,
) error {
	restoreRecords := func(asPlaceholders bool, progressFormat string) error {
		var writtenCount atomic.Int64
		return visitFiles(ctx, len(hasRecords), func(ctx context.Context, index int) error {
			if !hasRecords[index] {
				return nil
			}
			sections, err := contents.readDataFile(directory, index)
			if err != nil {
				return err
			}
			for _, restored := range sections {
				if restored.tag != pb.Section_SECTION_IDEMPOTENCY {
					continue
				}
				recordCount, err := c.restoreIdempotencyRecords(ctx, restored.records, token.Epoch, asPlaceholders)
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
	var writtenCount atomic.Int64
	err := visitFiles(ctx, len(hasRecords), func(ctx context.Context, index int) error {
		sections, err := contents.readDataFile(directory, index)
		if err != nil {
			return err
		}
		writer := c.newRecordWriter(token, onlyIfAbsent)
		for _, restored := range sections {
			if restored.tag == pb.Section_SECTION_IDEMPOTENCY {
				continue
			}
			keyCount, err := restoreKeys(ctx, writer, restored.records)
			if err != nil {
				return err
			}
			c.reportProgress("Restored %d of %d keys", writtenCount.Add(keyCount), contents.KeyCount)
		}
		return writer.flush(ctx)
	})
	if err != nil {
		return err
	}
	return restoreRecords(false, "Restored %d idempotency records")
}

// visitFiles calls visit concurrently with each index below fileCount, until a call fails.
func visitFiles(ctx context.Context, fileCount int, visit func(ctx context.Context, index int) error) error {
	calls, callContext := errgroup.WithContext(ctx)
	calls.SetLimit(restoredFileCount)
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

func restoreKeys(ctx context.Context, writer *recordWriter, encoded []byte) (keyCount int64, err error) {
	for record, err := range wire.DecodeRecords(encoded) {
		if err == nil {
			err = writer.put(ctx, record)
		}
		if err != nil {
			return 0, err
		}
		keyCount++
	}
	return keyCount, nil
}

func (c *Cluster) restoreIdempotencyRecords(
	ctx context.Context, encoded []byte, epoch uint64, asPlaceholders bool,
) (int64, error) {
	var records []wire.Record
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
		records = append(records, record)
	}
	return int64(len(records)), c.Admin.RestoreIdempotency(ctx, records, epoch)
}

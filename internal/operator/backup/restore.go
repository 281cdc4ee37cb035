package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// revisionGap separates a restored cluster's revisions from those that the original cluster issued
// after the backup: it lasts 9 years at a million writes a second. A random part of the same size
// separates two restores of one backup.
const revisionGap = 1 << 48

// Restore writes the backup in directory to an empty cluster, after verifying all of it. With
// resume the cluster may hold data, and only absent keys are written.
func (c *Cluster) Restore(ctx context.Context, directory string, resume bool) (Totals, error) {
	contents, err := readManifest(directory)
	if err != nil {
		return Totals{}, err
	}
	status, err := c.Admin.GetStatus(ctx)
	if err != nil {
		return Totals{}, err
	}
	empty, err := c.isEmpty(ctx, keyspace.Span{})
	switch {
	case err != nil:
		return Totals{}, err
	case status.ClusterID == contents.ClusterID:
		return Totals{}, errors.New("the backup is of this cluster, whose clients would not notice the restore; restore into a new cluster")
	case !empty && !resume:
		return Totals{}, errors.New("the cluster is not empty; restore into a new cluster, or pass --resume to continue an interrupted restore")
	}
	sample, err := c.verifyBackup(ctx, directory, contents)
	if err != nil {
		return Totals{}, err
	}
	if err := c.Admin.RaiseRevisions(ctx, contents.MaxRevision+revisionGap+rand.Uint64N(revisionGap)); err != nil {
		return Totals{}, err
	}
	if err := c.presplit(ctx, sample, status); err != nil {
		return Totals{}, err
	}
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(parallelism)
	var writtenCount atomic.Int64
	// Neighbouring files go to one group, so a random order keeps all groups busy.
	for _, index := range rand.Perm(len(contents.FileHashes)) {
		if ctx.Err() != nil {
			break
		}
		writes.Go(func() error {
			records, err := contents.readDataFile(directory, index)
			if err == nil {
				err = c.writeRecords(ctx, records, resume)
				c.reportProgress("Restored %d of %d keys", writtenCount.Add(int64(len(records))), contents.KeyCount)
			}
			return err
		})
	}
	if err := writes.Wait(); err != nil || writtenCount.Load() != contents.KeyCount {
		return Totals{}, fmt.Errorf("the restore is incomplete; run it again with --resume: %w", context.Cause(ctx))
	}
	return contents.Totals, nil
}

func (c *Cluster) verifyBackup(ctx context.Context, directory string, contents manifest) (*keySample, error) {
	sample := &keySample{}
	for index := range contents.FileHashes {
		records, err := contents.readDataFile(directory, index)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		for _, record := range records {
			sample.addRecord(&record)
		}
		c.reportProgress("Verified %d of %d files", index+1, len(contents.FileHashes))
	}
	return sample, nil
}

package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/backuppart"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// maxImportedGroupCount bounds the groups for which an import holds batches.
	maxImportedGroupCount = 16
	// Each of [maxWriterCount] writers puts at most this many keys, and about this many bytes, between two saves of the
	// progress. After the retention of their idempotency records, nothing tells whether an absent one was deleted.
	putBatchKeyCount, putBatchBytes = 4 << 10, 1 << 20
)

// importWriter stores the sorted records that no earlier run has.
//
// A later run must not store a record again, over the write of a client that has seen it. So the progress has each
// load of tables before its commit, and that run asks the group for the outcome. It has the revisions of the keys
// before their puts, and that run keeps each key that has another one. The idempotency record of a put tells it
// whether an absent key was stored and then deleted.
type importWriter struct {
	*loader
	input *inputSorter
	// storedCount is the keys that this run has stored.
	storedCount atomic.Int64
	// usesIdempotencyKeys is set if the cluster accepts them in fenced puts.
	usesIdempotencyKeys bool
	// unknownLines has the records whose keys are absent, and which an earlier run may have stored.
	unknownLines []byte
	unknownCount int64
}

// settleLoads learns the outcomes of the loads of earlier runs. groups are those of the cluster.
func (w *importWriter) settleLoads(ctx context.Context, groups []documents.GroupStatus) error {
	progress := w.tracker.getProgress()
	for _, started := range progress.Loads {
		index := slices.IndexFunc(groups, func(group documents.GroupStatus) bool { return group.ID == started.Group })
		if index < 0 {
			w.tracker.forgetLoad(started.Group)
			continue
		}
		var addresses []string
		for _, replica := range groups[index].Replicas {
			addresses = append(addresses, replica.Address)
		}
		isApplied, err := w.settleLoad(ctx, w.getGroup(started.Group, addresses), &pb.TableLoad{
			Span: pb.NewSpan(started.Span.decode()), Revision: started.Revision, Job: progress.Job, Epoch: started.Epoch,
		})
		switch {
		case err == nil:
			w.tracker.endLoad(started.Group, isApplied)
		case errors.Is(err, errOutcomeEvicted), rpc.GetCode(err) == rpc.CodePermissionDenied:
			w.tracker.forgetLoad(started.Group)
		default:
			return err
		}
	}
	return nil
}

func (w *importWriter) newSelection(maxBytes int) batchSelection {
	return batchSelection{
		skippedLineCount: w.tracker.getProgress().LineCount, keepsFirst: w.onlyIfAbsent, maxBytes: maxBytes,
	}
}

// resumePuts finishes the puts that earlier runs have begun, which also fences those. A batch with unknown lines stays
// in the progress.
func (w *importWriter) resumePuts(ctx context.Context) error {
	for _, started := range w.tracker.getProgress().Puts {
		err := w.input.visitBatches(started.Span.decode(), w.newSelection(math.MaxInt), func(batch recordBatch) error {
			revisions, err := decodeRevisions(started.Revisions, batch.keyCount)
			if err != nil {
				return err
			}
			progress := w.tracker.getProgress()
			unstored := progress.getStoredKeys().FindGaps(batch.span)
			earlierUnknownCount := w.unknownCount
			err = w.writeRecords(ctx, batch.records, unstored, func(index int) Change {
				change := Change{
					IfAbsent: revisions[index] == 0, IfRevision: revisions[index], PermitsAbsent: true,
					idempotencyKey: started.IdempotencyKey, firstAttemptTime: started.StartTime, reportUnknown: w.addUnknownLine,
				}
				if started.IdempotencyKey == "" {
					return change.removeIdempotencyKey()
				}
				return change
			})
			if err != nil || w.unknownCount > earlierUnknownCount {
				return err
			}
			return w.finishBatch(batch)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *importWriter) addUnknownLine(record wire.Record) {
	w.unknownLines = appendLine(w.unknownLines, record)
	w.unknownCount++
}

// writeRemainder follows settleLoads.
func (w *importWriter) writeRemainder(ctx context.Context) error {
	if err := w.resumePuts(ctx); err != nil {
		return err
	}
	progress := w.tracker.getProgress()
	stored := progress.getStoredKeys()
	for _, started := range progress.Puts { // Only their unknown lines remain.
		stored = stored.Add(started.Span.decode())
	}
	selection := w.newSelection(cmp.Or(w.cluster.partBytes, backuppart.TargetSize))
	concurrency := min(2*runtime.GOMAXPROCS(0), maxImportedGroupCount)
	visitGroup := func(ctx context.Context, spans keyspace.Intervals, lanes *errgroup.Group) error {
		for _, span := range spans {
			if !span.Overlaps(w.input.sample.getSpan()) {
				continue
			}
			for _, gap := range stored.FindGaps(span) {
				err := w.input.visitBatches(gap, selection, func(batch recordBatch) error {
					lanes.Go(func() error { return w.writeBatch(ctx, batch) })
					return context.Cause(ctx)
				})
				if err != nil {
					return err
				}
			}
		}
		return nil
	}
	return w.visitGroups(ctx, concurrency, visitGroup)
}

func (w *importWriter) writeBatch(ctx context.Context, batch recordBatch) error {
	remaining, err := w.loadTables(ctx, batch.keys, &tableSource{
		byteCount: batch.byteCount, useRecords: func(use func([]byte) error) error { return use(batch.records) },
	})
	if err == nil && len(remaining) == 0 {
		return w.finishBatch(batch)
	}
	for len(batch.records) > 0 && err == nil {
		err = w.putBatch(ctx, batch.takePrefix(putBatchKeyCount, putBatchBytes), remaining)
	}
	return err
}

// putBatch puts the records of batch within spans. It counts as a writer until the progress has them, so for the rest
// of the run if it fails.
func (w *importWriter) putBatch(ctx context.Context, batch recordBatch, spans keyspace.Intervals) error {
	if err := w.writers.Acquire(ctx, 1); err != nil {
		return err
	}
	started := startedPuts{Span: newHexSpan(batch.span)}
	if !w.onlyIfAbsent {
		var keys [][]byte
		for record, err := range wire.DecodeRecords(batch.records) {
			if err != nil {
				return err
			}
			keys = append(keys, record.Key)
		}
		revisions, err := w.keys.readRevisions(ctx, keys)
		if err != nil {
			return err
		}
		started.Revisions = encodeRevisions(revisions)
	}
	if w.usesIdempotencyKeys {
		started.IdempotencyKey = rand.Text()
		started.StartTime = time.Now()
	}
	if err := w.tracker.beginPuts(started); err != nil {
		return err
	}
	err := w.writeRecords(ctx, batch.records, spans, func(int) Change {
		return Change{IfAbsent: w.onlyIfAbsent, idempotencyKey: started.IdempotencyKey, firstAttemptTime: started.StartTime}
	})
	if err != nil {
		return err
	}
	if err := w.finishBatch(batch); err != nil {
		return err
	}
	w.writers.Release(1)
	return nil
}

func (w *importWriter) finishBatch(batch recordBatch) error {
	w.skippedCount.Add(batch.repeatCount)
	storedCount := w.storedCount.Add(batch.keyCount)
	err := w.tracker.finishSpan(batch.span)
	w.cluster.reportProgress("Stored %d keys", storedCount)
	return err
}

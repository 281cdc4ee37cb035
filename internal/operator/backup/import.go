package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A batch ends at either of these.
const maxBatchKeys, maxBatchBytes = 32 << 10, 8 << 20

// ImportOptions describes an import.
type ImportOptions struct {
	// ProgressFile records the position. It is removed at the end.
	ProgressFile string
	// IfAbsent leaves existing keys as they are, so the first line of a key wins. Otherwise the last does.
	IfAbsent bool
}

// Import writes the records of the JSON Lines file at path, after validating all of them. It resumes
// from the progress file if the input, the cluster and the options are the same.
func (c *Cluster) Import(ctx context.Context, path string, options ImportOptions) (Totals, error) {
	status, err := c.Admin.GetStatus(ctx)
	if err != nil {
		return Totals{}, err
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return Totals{}, fmt.Errorf("an import reads its input twice, so %s must be a regular file", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return Totals{}, err
	}
	defer func() { _ = file.Close() }()
	importer := &importer{cluster: c, options: options, path: path, input: newVerifiedInput(file)}
	unlock, err := lockProgress(options.ProgressFile)
	if err != nil {
		return Totals{}, err
	}
	defer unlock()
	importer.lockInfo, err = os.Stat(options.ProgressFile + lockSuffix)
	if err != nil {
		return Totals{}, err
	}
	sample, fileHash, err := importer.validateFile(ctx)
	if err != nil {
		return Totals{}, err
	}
	if err := importer.loadProgress(ctx, status, fileHash); err != nil {
		return Totals{}, err
	}
	if err := c.presplit(ctx, sample, status); err != nil {
		return Totals{}, err
	}
	if err := importer.writeFile(ctx); err != nil {
		return Totals{}, importer.reportFailure(err)
	}
	totals := sample.Totals
	totals.SkippedCount = importer.writer.skippedCount
	if !isFileAtPath(importer.lockInfo, options.ProgressFile+lockSuffix) {
		return totals, nil // The progress file may belong to another run by now.
	}
	return totals, os.Remove(options.ProgressFile)
}

type importer struct {
	cluster  *Cluster
	options  ImportOptions
	path     string
	input    *verifiedInput
	writer   *recordWriter
	progress importProgress
	lockInfo os.FileInfo
}

// validateFile parses and hashes the input, and leaves it at its start.
func (i *importer) validateFile(ctx context.Context) (sample *keySample, fileHash string, err error) {
	sample = &keySample{}
	hash := sha256.New()
	err = readLines(io.TeeReader(i.input, hash), i.path, 0, func(_ int64, record wire.Record) error {
		sample.addRecord(&record)
		if sample.KeyCount%maxBatchKeys != 0 {
			return nil
		}
		i.cluster.reportProgress("Validated %s", sample.Totals)
		return ctx.Err()
	})
	if err == nil {
		err = i.input.startSecondPass()
	}
	return sample, hex.EncodeToString(hash.Sum(nil)), err
}

// loadProgress begins a run. That repeats every put that an earlier one may have left unfinished, and so fences it.
func (i *importer) loadProgress(ctx context.Context, status documents.Status, fileHash string) error {
	minEpoch, err := i.cluster.Admin.IssueImportEpoch(ctx)
	if err != nil {
		return err
	}
	// A run that still has its lock has received its epoch before any later run.
	if err := i.checkLock(); err != nil {
		return err
	}
	progress, isResumed, err := beginRun(i.options.ProgressFile, importIdentity{
		FormatVersion: progressVersion, ClusterID: status.ClusterID, FileHash: fileHash, IfAbsent: i.options.IfAbsent,
	}, minEpoch)
	if err != nil {
		return err
	}
	if isResumed {
		i.cluster.Progress(fmt.Sprintf("Resuming after line %d", progress.LineCount))
	}
	token := wire.FencingToken{Job: progress.Job, Epoch: progress.Epoch}
	i.progress = progress
	i.writer = i.cluster.newRecordWriter(token, i.options.IfAbsent)
	return nil
}

// checkLock fails if the run's lock no longer covers the path of the progress file, which another run may then use.
func (i *importer) checkLock() error {
	lockPath := i.options.ProgressFile + lockSuffix
	if !isFileAtPath(i.lockInfo, lockPath) {
		return fmt.Errorf("the lock file %s has been removed or replaced", lockPath)
	}
	return nil
}

func (i *importer) saveProgress() error {
	if err := i.checkLock(); err != nil {
		return err
	}
	return writeJSON(i.options.ProgressFile, i.progress)
}

// reportFailure adds to cause, which has stopped the writes, how to continue.
func (i *importer) reportFailure(cause error) error {
	advice := "run it again to resume"
	switch {
	case errors.Is(cause, errInputChanged):
		advice = fmt.Sprintf("remove %s to import the new contents of %s", i.options.ProgressFile, i.path)
	case errors.Is(cause, wire.ErrFenced):
		// Forced recoveries of the catalog can repeat a term. The epoch of the next run must exceed the group's.
		i.progress.Epoch = max(i.progress.Epoch, i.writer.fencingEpoch)
		cause = errors.Join(cause, i.saveProgress())
		advice = "unless it has been resumed elsewhere, " + advice
	}
	return fmt.Errorf("the import stopped after line %d; %s: %w", i.progress.LineCount, advice, cause)
}

// importBatch is the records of consecutive lines. Concurrent puts have no order, so it holds each key once.
type importBatch struct {
	records  []wire.Record
	lastLine int64
	// repeatCount is the lines that were skipped, because an earlier line of the batch has their key.
	repeatCount int64
}

// writeFile parses the next batch while it writes one.
func (i *importer) writeFile(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	batches := make(chan importBatch)
	skippedLines := i.progress.LineCount
	tasks.Go(func() error {
		defer close(batches)
		return i.readBatches(skippedLines, func(batch importBatch) error {
			select {
			case batches <- batch:
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	})
	tasks.Go(func() error {
		for batch := range batches {
			if err := i.writeBatch(ctx, batch); err != nil {
				return err
			}
		}
		return nil
	})
	return tasks.Wait()
}

func (i *importer) readBatches(skippedLines int64, emit func(importBatch) error) error {
	var batch importBatch
	var memory []byte
	indexByKey := map[string]int{}
	err := readLines(i.input, i.path, skippedLines, func(lineNumber int64, record wire.Record) error {
		keyStart := len(memory)
		valueStart := len(memory) + len(record.Key)
		memory = append(append(memory, record.Key...), record.Value...)
		record.Key = memory[keyStart:valueStart]
		record.Value = memory[valueStart:]
		batch.lastLine = lineNumber
		if index, isRepeat := indexByKey[string(record.Key)]; !isRepeat {
			indexByKey[string(record.Key)] = len(batch.records)
			batch.records = append(batch.records, record)
		} else if i.options.IfAbsent {
			batch.repeatCount++
		} else {
			batch.records[index] = record
		}
		if len(memory) < maxBatchBytes && len(batch.records) < maxBatchKeys {
			return nil
		}
		full := batch
		batch = importBatch{records: make([]wire.Record, 0, len(full.records))}
		memory = make([]byte, 0, cap(memory))
		clear(indexByKey)
		return emit(full)
	})
	if err != nil || len(batch.records) == 0 {
		return err
	}
	return emit(batch)
}

func (i *importer) writeBatch(ctx context.Context, batch importBatch) error {
	for _, record := range batch.records {
		if err := i.writer.put(ctx, record); err != nil {
			return err
		}
	}
	if err := i.writer.flush(ctx); err != nil {
		return err
	}
	i.writer.skippedCount += batch.repeatCount
	i.progress.LineCount = batch.lastLine
	i.cluster.reportProgress("Stored up to line %d", batch.lastLine)
	return i.saveProgress()
}

package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/base/inputfile"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// A batch ends at either of these.
	maxBatchKeys, maxBatchBytes = 32 << 10, 8 << 20
	progressVersion             = 1
	maxProgressSize             = 4 << 10
)

// ImportOptions describes an import.
type ImportOptions struct {
	// ProgressFile records the position. It is removed at the end.
	ProgressFile string
	// IfAbsent leaves existing keys as they are, so the first line of a key wins. Otherwise the last does.
	IfAbsent bool
}

// importProgress is the contents of an import's progress file.
type importProgress struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	FileHash      string `json:"file_sha256"`
	IfAbsent      bool   `json:"if_absent,omitempty"`
	// LineCount is the number of leading lines that are stored.
	LineCount int64 `json:"line_count"`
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
	sample, fileHash, err := c.validateFile(ctx, file)
	if err != nil {
		return Totals{}, err
	}
	importer := &importer{cluster: c, options: options, writer: c.newRecordWriter(options.IfAbsent)}
	importer.progress = importProgress{
		FormatVersion: progressVersion, ClusterID: status.ClusterID, FileHash: fileHash, IfAbsent: options.IfAbsent,
	}
	if err := importer.loadProgress(); err != nil {
		return Totals{}, err
	}
	if err := c.presplit(ctx, sample, status); err != nil {
		return Totals{}, err
	}
	if err := importer.writeFile(ctx, file); err != nil {
		lineCount := importer.progress.LineCount
		return Totals{}, fmt.Errorf("the import stopped after line %d; run it again to resume: %w", lineCount, err)
	}
	totals := sample.Totals
	totals.SkippedCount = importer.writer.skippedCount
	return totals, os.Remove(options.ProgressFile)
}

// validateFile parses and hashes file, and leaves it at its start.
func (c *Cluster) validateFile(ctx context.Context, file *os.File) (sample *keySample, fileHash string, err error) {
	sample = &keySample{}
	hash := sha256.New()
	err = readLines(io.TeeReader(file, hash), file.Name(), 0, func(_ int64, record wire.Record) error {
		sample.addRecord(&record)
		if sample.KeyCount%maxBatchKeys != 0 {
			return nil
		}
		c.reportProgress("Validated %s", sample.Totals)
		return ctx.Err()
	})
	if err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	return sample, hex.EncodeToString(hash.Sum(nil)), err
}

type importer struct {
	cluster  *Cluster
	options  ImportOptions
	writer   *recordWriter
	progress importProgress
}

func (i *importer) loadProgress() error {
	path := i.options.ProgressFile
	contents, err := inputfile.Read(path, maxProgressSize)
	if errors.Is(err, fs.ErrNotExist) {
		return writeJSON(path, i.progress)
	}
	if err != nil {
		return err
	}
	var stored importProgress
	err = json.Unmarshal(contents, &stored)
	i.progress.LineCount = stored.LineCount
	if err != nil || stored != i.progress {
		return fmt.Errorf("%s is not the progress of this file and cluster with these flags; "+
			"remove it to start from the first line", path)
	}
	i.cluster.Progress(fmt.Sprintf("Resuming after line %d", stored.LineCount))
	return nil
}

// importBatch is the records of consecutive lines. Concurrent puts have no order, so it holds each key once.
type importBatch struct {
	records  []wire.Record
	lastLine int64
	// repeatCount is the lines that were skipped, because an earlier line of the batch has their key.
	repeatCount int64
}

// writeFile parses the next batch while it writes one.
func (i *importer) writeFile(ctx context.Context, file *os.File) error {
	tasks, ctx := errgroup.WithContext(ctx)
	batches := make(chan importBatch)
	skippedLines := i.progress.LineCount
	tasks.Go(func() error {
		defer close(batches)
		return readBatches(file, skippedLines, i.options.IfAbsent, func(batch importBatch) error {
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

func readBatches(file *os.File, skippedLines int64, keepsFirst bool, emit func(importBatch) error) error {
	var batch importBatch
	var memory []byte
	indexByKey := map[string]int{}
	err := readLines(file, file.Name(), skippedLines, func(lineNumber int64, record wire.Record) error {
		keyStart := len(memory)
		valueStart := len(memory) + len(record.Key)
		memory = append(append(memory, record.Key...), record.Value...)
		record.Key = memory[keyStart:valueStart]
		record.Value = memory[valueStart:]
		batch.lastLine = lineNumber
		if index, isRepeat := indexByKey[string(record.Key)]; !isRepeat {
			indexByKey[string(record.Key)] = len(batch.records)
			batch.records = append(batch.records, record)
		} else if keepsFirst {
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
	return writeJSON(i.options.ProgressFile, i.progress)
}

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

	"github.com/hollowbrook/hollowbrook/internal/base/inputfile"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// A batch ends at either of these.
	maxBatchKeys, maxBatchBytes = 32 << 10, 4 << 20
	progressVersion             = 1
	maxProgressSize             = 4 << 10
)

// importProgress is the contents of an import's progress file.
type importProgress struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	FileHash      string `json:"file_sha256"`
	// LineCount is the number of leading lines that are stored.
	LineCount int64 `json:"line_count"`
}

// Import writes the records of the JSON Lines file at path, after validating all of them. The last
// line of a key wins. It records its position in progressPath, resumes from there if the file and
// the cluster are the same, and removes progressPath at the end.
func (c *Cluster) Import(ctx context.Context, path, progressPath string) (Totals, error) {
	status, err := c.Admin.GetStatus(ctx)
	if err != nil {
		return Totals{}, err
	}
	file, err := os.Open(path)
	if err != nil {
		return Totals{}, err
	}
	defer func() { _ = file.Close() }()
	sample, hash := &keySample{}, sha256.New()
	err = readLines(io.TeeReader(file, hash), path, 0, func(lineNumber int64, record wire.Record) error {
		if sample.addRecord(&record); lineNumber%maxBatchKeys == 0 {
			c.reportProgress("Validated %s", sample.Totals)
		}
		return ctx.Err()
	})
	if err != nil {
		return Totals{}, err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return Totals{}, fmt.Errorf("an import reads its input twice, so it must be a regular file: %w", err)
	}
	writer := &importWriter{cluster: c, progressPath: progressPath, indexByKey: map[string]int{}}
	writer.progress = importProgress{FormatVersion: progressVersion, ClusterID: status.ClusterID, FileHash: hex.EncodeToString(hash.Sum(nil))}
	if err := writer.loadProgress(); err != nil {
		return Totals{}, err
	}
	if err := c.presplit(ctx, sample, status); err != nil {
		return Totals{}, err
	}
	if err := writer.writeLines(ctx, file, path); err != nil {
		return Totals{}, fmt.Errorf("the import stopped after line %d; run it again to resume: %w", writer.progress.LineCount, err)
	}
	return sample.Totals, os.Remove(progressPath)
}

type importWriter struct {
	cluster      *Cluster
	progressPath string
	progress     importProgress

	batch      []wire.Record
	batchBytes int
	indexByKey map[string]int // Concurrent puts have no order, so batch holds each key once.
}

func (w *importWriter) loadProgress() error {
	contents, err := inputfile.Read(w.progressPath, maxProgressSize)
	if errors.Is(err, fs.ErrNotExist) {
		return writeJSON(w.progressPath, w.progress)
	}
	if err != nil {
		return err
	}
	var stored importProgress
	err = json.Unmarshal(contents, &stored)
	if w.progress.LineCount = stored.LineCount; err != nil || stored != w.progress {
		return fmt.Errorf("%s is not the progress of this file and cluster; remove it to start from the first line", w.progressPath)
	}
	w.cluster.Progress(fmt.Sprintf("Resuming after line %d", stored.LineCount))
	return nil
}

func (w *importWriter) writeLines(ctx context.Context, input io.Reader, path string) error {
	lastLine := w.progress.LineCount
	err := readLines(input, path, lastLine, func(lineNumber int64, record wire.Record) error {
		if index, found := w.indexByKey[string(record.Key)]; found {
			w.batch[index] = record
		} else {
			w.indexByKey[string(record.Key)], w.batch = len(w.batch), append(w.batch, record)
		}
		lastLine, w.batchBytes = lineNumber, w.batchBytes+len(record.Key)+len(record.Value)
		if w.batchBytes < maxBatchBytes && len(w.batch) < maxBatchKeys {
			return nil
		}
		return w.writeBatch(ctx, lastLine)
	})
	if err != nil {
		return err
	}
	return w.writeBatch(ctx, lastLine)
}

func (w *importWriter) writeBatch(ctx context.Context, lastLine int64) error {
	writer := w.cluster.newRecordWriter(false)
	for _, record := range w.batch {
		if err := writer.put(ctx, record); err != nil {
			return err
		}
	}
	if err := writer.flush(ctx); err != nil {
		return err
	}
	w.batch, w.batchBytes, w.progress.LineCount = w.batch[:0], 0, lastLine
	clear(w.indexByKey)
	w.cluster.reportProgress("Stored %d lines", lastLine)
	return writeJSON(w.progressPath, w.progress)
}

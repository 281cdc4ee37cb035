package backup

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// CreateBackup writes all keys to directory, which must be empty or absent.
func (c *Cluster) CreateBackup(ctx context.Context, directory string) (Totals, error) {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return Totals{}, fmt.Errorf("%s is not empty; name an empty or new directory", directory)
	}
	status, err := c.Admin.GetStatus(ctx)
	if err != nil {
		return Totals{}, err
	}
	// The routes only divide the work: a scan follows the splits and moves within its span.
	routes, _, err := c.Admin.ListRoutes(ctx, 0)
	if err != nil {
		return Totals{}, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return Totals{}, err
	}
	writer := &backupWriter{cluster: c, directory: directory}
	writer.manifest = manifest{FormatVersion: formatVersion, ClusterID: status.ClusterID, StartedAt: time.Now().UTC()}
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(parallelism)
	for _, route := range routes {
		scans.Go(func() error { return writer.copySpan(ctx, route.Span) })
	}
	if err := scans.Wait(); err != nil {
		return Totals{}, fmt.Errorf("the backup in %s is incomplete: %w", directory, err)
	}
	writer.manifest.FinishedAt = time.Now().UTC()
	writer.manifest.Hash = writer.manifest.computeHash()
	return writer.manifest.Totals, writeJSON(filepath.Join(directory, manifestFile), writer.manifest)
}

type backupWriter struct {
	cluster   *Cluster
	directory string

	mutex    sync.Mutex
	manifest manifest
}

// dataFile is a data file in memory.
type dataFile struct {
	Totals
	contents    []byte
	maxRevision uint64
}

func (w *backupWriter) copySpan(ctx context.Context, span keyspace.Span) error {
	var file dataFile
	for entry, err := range w.cluster.Data.Scan(ctx, string(span.Start), string(span.End)) {
		if err != nil {
			return fmt.Errorf("scan %s: %w", span, err)
		}
		record := wire.Record{Key: []byte(entry.Key), Value: entry.Value, Revision: entry.Revision, ExpiresAt: max(entry.ExpiresAt.UnixMilli(), 0)}
		file.addRecord(&record)
		file.contents, file.maxRevision = record.Append(file.contents), max(file.maxRevision, record.Revision)
		if err = w.cluster.waitForLimiter(ctx, &record); err == nil && len(file.contents) >= batchSize {
			err = w.writeFile(file)
			file = dataFile{contents: file.contents[:0]}
		}
		if err != nil {
			return err
		}
	}
	return w.writeFile(file)
}

func (w *backupWriter) writeFile(file dataFile) error {
	if file.KeyCount == 0 {
		return nil
	}
	hash := computeHash(file.contents)
	w.mutex.Lock()
	path := getDataPath(w.directory, len(w.manifest.FileHashes))
	w.manifest.FileHashes = append(w.manifest.FileHashes, hash)
	w.manifest.KeyCount += file.KeyCount
	w.manifest.ByteCount += file.ByteCount
	w.manifest.MaxRevision = max(w.manifest.MaxRevision, file.maxRevision)
	w.cluster.reportProgress("Copied %s", w.manifest.Totals)
	w.mutex.Unlock()
	return renameio.WriteFile(path, file.contents, 0o600, renameio.WithTempDir(w.directory))
}

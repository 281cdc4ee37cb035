package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/operator/backup/capture"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// CreateBackup writes one instant of the cluster to directory, which must be empty or absent.
func (c *Cluster) CreateBackup(ctx context.Context, directory string) (Totals, error) {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return Totals{}, newNotEmptyError(directory)
	}
	// This call reports an unreachable catalog in seconds, whereas a capture would retry for minutes.
	status, err := c.Admin.GetStatus(ctx)
	if err != nil {
		return Totals{}, err
	}
	if status.RestoringBackup != "" {
		return Totals{}, capture.ErrRestoring
	}
	unlock, err := lockDirectory(directory)
	if err != nil {
		return Totals{}, err
	}
	defer unlock()
	writer := &backupWriter{cluster: c, directory: directory}
	writer.manifest = manifest{FormatVersion: formatVersion, StartedAt: time.Now().UTC()}
	result, err := c.captureInstant(ctx, writer.addSection)
	for errors.Is(err, capture.ErrPinsErased) {
		c.Progress(fmt.Sprintf("Starting again at a new instant: %v", err))
		err = writer.discardFiles()
		if err == nil {
			result, err = c.captureInstant(ctx, writer.addSection)
		}
	}
	if err == nil {
		err = writer.writeFile(writer.openFile)
	}
	if err != nil {
		return Totals{}, fmt.Errorf("the backup in %s is incomplete: %w", directory, err)
	}
	contents := writer.manifest
	contents.ClusterID = result.ClusterID
	contents.Instant = result.LogTime
	contents.MaxRevision = result.MaxRevision
	contents.IdempotencyRetentionSeconds = result.ShortestRetentionSeconds
	contents.FinishedAt = time.Now().UTC()
	contents.Hash = contents.computeHash()
	return contents.Totals, writeJSON(filepath.Join(directory, manifestFile), contents)
}

func newNotEmptyError(directory string) error {
	return fmt.Errorf("%s is not empty; name an empty or new directory", directory)
}

// lockDirectory makes the caller the only writer of directory, which must be empty or absent.
func lockDirectory(directory string) (unlock func(), err error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, "backup.lock")
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if os.IsExist(err) {
		return nil, newNotEmptyError(directory)
	}
	if err != nil {
		return nil, err
	}
	_ = file.Close()                        // Nothing was written.
	unlock = func() { _ = os.Remove(path) } // A restore ignores the file.
	entries, err := os.ReadDir(directory)
	if len(entries) > 1 {
		err = newNotEmptyError(directory)
	}
	if err != nil {
		unlock()
		return nil, err
	}
	return unlock, nil
}

// captureInstant passes all records of one instant to visit, concurrently.
func (c *Cluster) captureInstant(
	ctx context.Context, visit func(context.Context, section) error,
) (result capture.Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	config := capture.Config{
		Platform:  platform.New(),
		WritePage: func(tag pb.Section, records []byte) error { return visit(ctx, section{tag, records}) },
		OnRetry:   func(cause error) { c.Progress(fmt.Sprintf("Repeating the attempt: %v", cause)) },
	}
	config.Network, config.Endpoints = c.Admin.GetConnection()
	finished := make(chan error, 1)
	running := capture.Start(config, func(captured capture.Result, err error) {
		result = captured
		finished <- err
	})
	context.AfterFunc(ctx, func() { running.Cancel(context.Cause(ctx)) })
	err = <-finished
	return result, err
}

// backupWriter collects the pages of all groups into data files.
type backupWriter struct {
	cluster   *Cluster
	directory string

	mutex    sync.Mutex
	manifest manifest
	openFile []byte
}

// discardFiles forgets all sections. No capture may be running.
func (w *backupWriter) discardFiles() (err error) {
	for index := range w.manifest.FileHashes {
		err = errors.Join(err, os.Remove(getDataPath(w.directory, index)))
	}
	w.manifest.FileHashes = nil
	w.manifest.Totals = Totals{}
	w.openFile = nil
	return err
}

func (w *backupWriter) addSection(ctx context.Context, added section) error {
	totals, err := added.count()
	if err == nil {
		err = w.cluster.waitForLimiter(ctx, len(added.records))
	}
	if err != nil {
		return err
	}
	var fullFile []byte
	w.mutex.Lock()
	w.manifest.add(totals)
	w.cluster.reportProgress("Copied %s", w.manifest.Totals)
	w.openFile = added.append(w.openFile)
	if len(w.openFile) >= targetFileSize {
		fullFile = w.openFile
		w.openFile = make([]byte, 0, cap(fullFile))
	}
	w.mutex.Unlock()
	return w.writeFile(fullFile)
}

func (w *backupWriter) writeFile(contents []byte) error {
	if len(contents) == 0 {
		return nil
	}
	hash := computeHash(contents)
	w.mutex.Lock()
	path := getDataPath(w.directory, len(w.manifest.FileHashes))
	w.manifest.FileHashes = append(w.manifest.FileHashes, hash)
	w.mutex.Unlock()
	return writePrivateFile(path, contents)
}

package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// StandardInput is the path of an import that reads that.
const StandardInput = "-"

// unknownLinesSuffix follows the path of the progress file in that of the lines whose outcome is unknown.
const unknownLinesSuffix = ".unknown.jsonl"

var (
	errInputChanged = errors.New("the file has changed while it was read")
	errUnknownLines = errors.New("no record tells whether an earlier run stored them and a client deleted them")
)

// ImportOptions describes an import.
type ImportOptions struct {
	// ProgressFile records the stored keys, and is removed at the end. Its directory gets the sorted records too.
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
	file := os.Stdin
	if path != StandardInput {
		file, err = os.Open(path)
		if err != nil {
			return Totals{}, err
		}
		defer func() { _ = file.Close() }() // Nothing was written.
	}
	importer := &importer{cluster: c, options: options}
	unlock, err := lockProgress(options.ProgressFile)
	if err != nil {
		return Totals{}, err
	}
	defer unlock()
	importer.lockInfo, err = os.Stat(options.ProgressFile + lockSuffix)
	if err != nil {
		return Totals{}, err
	}
	importer.input = &inputSorter{
		path: path, directory: filepath.Dir(options.ProgressFile), runBytes: cmp.Or(c.partBytes, defaultRunBytes),
		reportProgress: func(totals Totals) { c.reportProgress("Validated %s", totals) },
	}
	defer importer.input.close()
	if err := importer.sortFile(ctx, file); err != nil {
		return Totals{}, err
	}
	if err := importer.loadProgress(ctx, status, importer.input.hash); err != nil {
		return Totals{}, err
	}
	if err := c.presplit(ctx, &importer.input.sample); err != nil {
		return Totals{}, err
	}
	if err := importer.writeRecords(ctx); err != nil {
		return Totals{}, importer.reportFailure(err)
	}
	if importer.writer.unknownCount > 0 {
		return Totals{}, importer.reportUnknownLines()
	}
	totals := importer.input.sample.Totals
	if options.IfAbsent {
		totals.SkippedCount = importer.writer.skippedCount.Load()
	}
	if !isFileAtPath(importer.lockInfo, options.ProgressFile+lockSuffix) {
		return totals, nil // The progress file may belong to another run by now.
	}
	return totals, os.Remove(options.ProgressFile)
}

type importer struct {
	cluster  *Cluster
	options  ImportOptions
	input    *inputSorter
	writer   *importWriter
	lockInfo os.FileInfo
}

// sortFile fails if another process has written to file meanwhile, because it may then have read a part of it.
func (i *importer) sortFile(ctx context.Context, file *os.File) error {
	before, err := file.Stat()
	if err != nil {
		return err
	}
	sortErr := i.input.sortInput(ctx, file)
	after, err := file.Stat()
	if err == nil && after.Mode().IsRegular() && (after.Size() != before.Size() || after.ModTime() != before.ModTime()) {
		return fmt.Errorf("%s: %w", i.input.path, errInputChanged)
	}
	return cmp.Or(sortErr, err)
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
		i.cluster.Progress("Resuming from " + i.options.ProgressFile)
	}
	token := wire.FencingToken{Job: progress.Job, Epoch: progress.Epoch}
	i.writer = &importWriter{loader: i.cluster.newLoader(token, i.options.IfAbsent, status), input: i.input}
	i.writer.usesIdempotencyKeys = version.FencedIdempotentWrites.IsEnabled(status.ClusterVersion)
	i.writer.tracker = &progressTracker{progress: progress, writeProgress: i.writeProgress}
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

func (i *importer) writeProgress(progress importProgress) error {
	if err := i.checkLock(); err != nil {
		return err
	}
	return writeJSON(i.options.ProgressFile, progress)
}

// reportFailure adds to cause, which has stopped the writes, how to continue.
func (i *importer) reportFailure(cause error) error {
	advice := "run it again to resume"
	if errors.Is(cause, wire.ErrFenced) {
		// Forced recoveries of the catalog can repeat a term. The epoch of the next run must exceed the group's.
		i.writer.tracker.update(func(p *importProgress) { p.Epoch = max(p.Epoch, i.writer.fencingEpoch.Load()) })
		cause = errors.Join(cause, i.writer.tracker.save())
		advice = "unless it has been resumed elsewhere, " + advice
	}
	return fmt.Errorf("the import stopped after %d keys; %s: %w", i.writer.storedCount.Load(), advice, cause)
}

// reportUnknownLines saves the lines that only the operator can decide on, and returns the error that names them.
func (i *importer) reportUnknownLines() error {
	path := i.options.ProgressFile + unknownLinesSuffix
	cause := fmt.Errorf("the import is complete except for %d absent keys: %w", i.writer.unknownCount, errUnknownLines)
	err := renameio.WriteFile(path, i.writer.unknownLines, 0o600, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return fmt.Errorf("%w; save their lines: %w", cause, err)
	}
	return fmt.Errorf("%w. Their lines are in %s; import those that should exist with --if-absent, and remove %s",
		cause, path, i.options.ProgressFile)
}

// writeRecords stores the keys that no earlier run has.
func (i *importer) writeRecords(ctx context.Context) error {
	if len(i.writer.tracker.getProgress().Loads) > 0 {
		status, err := i.cluster.Admin.GetStatus(ctx) // The validation may have taken hours.
		if err == nil {
			err = i.writer.settleLoads(ctx, status.Groups)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errUnsettled, err)
		}
	}
	return i.writer.writeRemainder(ctx)
}

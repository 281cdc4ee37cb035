package backup

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/inputfile"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	progressVersion = 1
	maxProgressSize = 4 << 10
)

// importIdentity is what the runs of one import share.
type importIdentity struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	FileHash      string `json:"file_sha256"`
	IfAbsent      bool   `json:"if_absent,omitempty"`
}

// importProgress is the contents of an import's progress file.
type importProgress struct {
	importIdentity
	// LineCount is the number of leading lines that are stored.
	LineCount int64 `json:"line_count"`
	// Job and Epoch are the [wire.FencingToken] of the latest run.
	Job   uint64 `json:"job,string"`
	Epoch uint64 `json:"epoch"`
}

// beginRun returns the progress at path, or that of a new import, after it has stored a later epoch there.
func beginRun(
	path string, identity importIdentity, minEpoch uint64,
) (progress importProgress, isResumed bool, err error) {
	contents, err := inputfile.Read(path, maxProgressSize)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		progress.importIdentity = identity
	case err != nil:
		return progress, false, err
	case json.Unmarshal(contents, &progress) != nil || progress.importIdentity != identity:
		return progress, false, fmt.Errorf("%s is not the progress of this file and cluster with these flags; "+
			"remove it to start from the first line", path)
	default:
		isResumed = true
	}
	job, err := deriveJob(path)
	if err != nil {
		return progress, false, err
	}
	progress.Job = cmp.Or(progress.Job, job)
	progress.Epoch = max(progress.Epoch+1, minEpoch)
	return progress, isResumed, writeJSON(path, progress)
}

// deriveJob identifies the location of a progress file. An import that starts again from its first line thus fences
// the earlier runs too.
func deriveJob(path string) (uint64, error) {
	host, err := os.Hostname()
	if err != nil {
		return 0, err
	}
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return 0, err
	}
	location := fmt.Sprintf("%q %q", host, absolutePath)
	return max(xxhash.Sum64String(location), wire.RestoreJob+1), nil
}

const lockSuffix = ".lock"

func isFileAtPath(info os.FileInfo, path string) bool {
	current, err := os.Stat(path)
	return err == nil && os.SameFile(info, current)
}

// lockProgress makes the caller the only user of the progress file at path, until unlock or the end of the process.
func lockProgress(path string) (unlock func(), err error) {
	lockPath := path + lockSuffix
	for {
		file, err := os.OpenFile(lockPath, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return nil, err
		}
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = fmt.Errorf("a running or suspended import uses %s; wait for it, or end it", path)
		}
		locked, statErr := file.Stat()
		if err != nil || statErr != nil {
			return nil, errors.Join(err, statErr, file.Close())
		}
		if isFileAtPath(locked, lockPath) {
			return func() {
				if isFileAtPath(locked, lockPath) {
					_ = os.Remove(lockPath) // A file without a lock blocks nothing.
				}
				_ = file.Close() // Nothing was written.
			}, nil
		}
		_ = file.Close() // The previous holder has removed it meanwhile.
	}
}

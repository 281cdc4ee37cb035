package backup

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/base/inputfile"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	progressVersion = 1
	maxProgressSize = 256 << 20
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
	// LineCount is the number of leading lines that a run of release 0.2.0 has stored.
	LineCount int64 `json:"line_count"`
	// Stored is the ascending starts and ends of the spans whose keys are stored.
	Stored []hexSpan `json:"stored_hex,omitempty"`
	// Loads and Puts may have applied. Loads has at most one of each group.
	Loads []startedLoad `json:"loads,omitempty"`
	Puts  []startedPuts `json:"puts,omitempty"`
	// Job and Epoch are the [wire.FencingToken] of the latest run.
	Job   uint64 `json:"job,string"`
	Epoch uint64 `json:"epoch"`
}

// hexSpan is a start and an end.
type hexSpan [2]hexBytes

func newHexSpan(span keyspace.Span) hexSpan { return hexSpan{span.Start, span.End} }

func (s hexSpan) decode() keyspace.Span { return keyspace.Span{Start: s[0], End: s[1]} }

// startedLoad identifies a load of tables.
type startedLoad struct {
	Span     hexSpan          `json:"span_hex"`
	Group    keyspace.GroupID `json:"group"`
	Epoch    uint64           `json:"epoch,string"`
	Revision uint64           `json:"revision,string"`
}

// startedPuts is the puts of the input's keys within a span.
type startedPuts struct {
	Span hexSpan `json:"span_hex"`
	// Revisions is those of the keys before the puts, from encodeRevisions.
	Revisions []byte `json:"revisions,omitempty"`
	// IdempotencyKey is that of each put, or empty if they have none. StartTime precedes them.
	IdempotencyKey string    `json:"idempotency_key,omitempty"`
	StartTime      time.Time `json:"start_time,omitzero"`
}

func (p *importProgress) getStoredKeys() (stored keyspace.Intervals) {
	for _, span := range p.Stored {
		stored = append(stored, span.decode())
	}
	return stored
}

func (p *importProgress) addStoredKeys(added keyspace.Span) {
	stored := p.getStoredKeys().Add(added)
	p.Stored = nil
	for _, span := range stored {
		p.Stored = append(p.Stored, newHexSpan(span))
	}
}

// removeLoad returns the load of group, which p must have.
func (p *importProgress) removeLoad(group keyspace.GroupID) startedLoad {
	index := slices.IndexFunc(p.Loads, func(load startedLoad) bool { return load.Group == group })
	removed := p.Loads[index]
	p.Loads = slices.Concat(p.Loads[:index], p.Loads[index+1:])
	return removed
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

// writeJSON replaces path atomically and durably with a file that only its owner can read.
func writeJSON(path string, document any) error {
	contents, err := json.MarshalIndent(document, "", "  ")
	if err != nil {
		return err
	}
	err = renameio.WriteFile(path, append(contents, '\n'), 0o600, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(path))
}

// Package backup copies data out of and into a running cluster: backup, restore and import.
//
// A backup is not a snapshot. It holds every key that existed throughout the backup exactly once,
// each with a value that the key had at some instant between the backup's start and end.
//
// A backup directory holds data files, each a sequence of [wire.Record] values, and manifest.json,
// which is written last and holds their SHA-256 hashes and its own.
package backup

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	manifestFile  = "manifest.json"
	formatVersion = 1
	// batchSize is the size at which a data file, or a batch of an import, ends.
	batchSize = 4 << 20
)

// Totals is the amount of data that a command copied.
type Totals struct {
	KeyCount  int64 `json:"key_count"`
	ByteCount int64 `json:"byte_count"`
}

func (t *Totals) addRecord(record *wire.Record) {
	t.KeyCount++
	t.ByteCount += int64(len(record.Key) + len(record.Value))
}

func (t Totals) String() string {
	return fmt.Sprintf("%d keys, %.1f MiB", t.KeyCount, float64(t.ByteCount)/(1<<20))
}

type manifest struct {
	FormatVersion int       `json:"format_version"`
	ClusterID     string    `json:"cluster_id"`
	StartedAt     time.Time `json:"started_at"`
	FinishedAt    time.Time `json:"finished_at"`
	Totals
	MaxRevision uint64 `json:"max_revision"`
	// FileHashes holds the SHA-256 hash of each data file, by its index.
	FileHashes []string `json:"file_sha256"`
	// Hash is the SHA-256 hash of the compact JSON encoding with an empty Hash.
	Hash string `json:"sha256"`
}

func computeHash(contents []byte) string {
	hash := sha256.Sum256(contents)
	return hex.EncodeToString(hash[:])
}

func (m manifest) computeHash() string {
	m.Hash = ""
	contents, _ := json.Marshal(m) // No field can fail to encode.
	return computeHash(contents)
}

func getDataPath(directory string, index int) string {
	return filepath.Join(directory, fmt.Sprintf("%08d.records", index))
}

// writeJSON replaces path atomically, and makes it and the other entries of its directory durable.
func writeJSON(path string, document any) error {
	contents, err := json.MarshalIndent(document, "", "  ")
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(path, append(contents, '\n'), 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(path))
}

func readManifest(directory string) (contents manifest, err error) {
	path := filepath.Join(directory, manifestFile)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return contents, fmt.Errorf("%s is missing: the directory is not a backup, or the backup did not finish", path)
	}
	if err != nil {
		return contents, err
	}
	err = json.Unmarshal(encoded, &contents)
	switch {
	case err != nil:
		return contents, fmt.Errorf("%s is damaged: %w", path, err)
	case contents.FormatVersion != formatVersion:
		return contents, fmt.Errorf("%s has format version %d, but this build supports version %d", path, contents.FormatVersion, formatVersion)
	case contents.Hash != contents.computeHash():
		return contents, fmt.Errorf("%s is damaged: its checksum does not match", path)
	}
	return contents, nil
}

// readDataFile returns the records of the data file at index, after checking its hash.
func (m manifest) readDataFile(directory string, index int) (records []wire.Record, err error) {
	path := getDataPath(directory, index)
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("the backup is damaged: %w", err)
	}
	if computeHash(contents) != m.FileHashes[index] {
		return nil, fmt.Errorf("%s is damaged: its checksum does not match the manifest", path)
	}
	for len(contents) > 0 {
		var record wire.Record
		size, err := record.Decode(contents)
		if err != nil {
			return nil, fmt.Errorf("%s is damaged: %w", path, err)
		}
		records, contents = append(records, record), contents[size:]
	}
	return records, nil
}

// Package backup copies data out of and into a running cluster: backup, restore and import.
//
// A backup is one instant of the whole cluster: see package capture.
//
// A backup directory holds data files, and manifest.json, which is written last and holds their
// SHA-256 hashes and its own. A data file is a sequence of sections: a [pb.Section] as a varint, and
// encoded [wire.Record] values with their length. A file of version 1 is the records of one data
// section, without tag and length.
package backup

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/google/renameio/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/base/inputfile"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	manifestFile  = "manifest.json"
	formatVersion = 2
	// A data file ends with the section that takes it to targetFileSize.
	targetFileSize, maxFileSize = 16 << 20, 32 << 20
	// maxManifestSize holds the hashes of 3.7 million files, which are 56 TiB.
	maxManifestSize = 256 << 20
)

// Totals is the amount of data that a command copied.
type Totals struct {
	KeyCount  int64 `json:"key_count"`
	ByteCount int64 `json:"byte_count"`
	// IdempotencyRecordCount is not part of the other two.
	IdempotencyRecordCount int64 `json:"idempotency_record_count,omitempty"`
	// SkippedCount is the part of KeyCount that an import left as it was.
	SkippedCount int64 `json:"skipped_count,omitempty"`
}

func (t *Totals) addRecord(record *wire.Record) {
	t.KeyCount++
	t.ByteCount += int64(len(record.Key) + len(record.Value))
}

func (t *Totals) add(other Totals) {
	t.KeyCount += other.KeyCount
	t.ByteCount += other.ByteCount
	t.IdempotencyRecordCount += other.IdempotencyRecordCount
}

func (t Totals) String() string {
	text := english.Plural(int(t.KeyCount), "key", "") + ", " + humanize.IBytes(uint64(t.ByteCount))
	if t.IdempotencyRecordCount > 0 {
		text += ", " + english.Plural(int(t.IdempotencyRecordCount), "idempotency record", "")
	}
	if t.SkippedCount > 0 {
		text += fmt.Sprintf("; skipped %s that existed", humanize.Comma(t.SkippedCount))
	}
	return text
}

// manifest describes a backup. A field that version 1 lacks is omitted when it is zero, so that the
// hash of such a manifest stays valid.
type manifest struct {
	FormatVersion int       `json:"format_version"`
	ClusterID     string    `json:"cluster_id"`
	StartedAt     time.Time `json:"started_at"`
	FinishedAt    time.Time `json:"finished_at"`
	// Instant is the cluster's time of the state that the backup holds.
	Instant time.Time `json:"instant,omitzero"`
	Totals
	MaxRevision uint64 `json:"max_revision"`
	// IdempotencyRetentionSeconds is the shortest retention that the cluster had used at the start of the backup.
	IdempotencyRetentionSeconds float64 `json:"idempotency_retention_seconds,omitzero"`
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

// writePrivateFile replaces path atomically with a file that only its owner can read.
func writePrivateFile(path string, contents []byte) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // It has no effect after the replacement.
	if _, err := file.Write(contents); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

// writeJSON replaces path atomically, and makes it and the other entries of its directory durable.
func writeJSON(path string, document any) error {
	contents, err := json.MarshalIndent(document, "", "  ")
	if err != nil {
		return err
	}
	if err := writePrivateFile(path, append(contents, '\n')); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(path))
}

func readManifest(directory string) (contents manifest, err error) {
	path := filepath.Join(directory, manifestFile)
	encoded, err := inputfile.Read(path, maxManifestSize)
	if errors.Is(err, fs.ErrNotExist) {
		return contents, fmt.Errorf("%s is missing: the directory is not a backup, or the backup did not finish", path)
	}
	if err != nil {
		return contents, err
	}
	err = json.Unmarshal(encoded, &contents)
	switch {
	case err != nil:
		return contents, fmt.Errorf("%s is damaged: %.200s", path, err.Error())
	case contents.FormatVersion < 1 || contents.FormatVersion > formatVersion:
		return contents, fmt.Errorf("%s has format version %d, but this build reads versions 1 to %d",
			path, contents.FormatVersion, formatVersion)
	case contents.Hash != contents.computeHash():
		return contents, fmt.Errorf("%s is damaged: its checksum does not match", path)
	}
	return contents, nil
}

// section is encoded records of one kind.
type section struct {
	tag     pb.Section
	records []byte
}

func (s section) append(buffer []byte) []byte {
	return wire.AppendBytes(binary.AppendUvarint(buffer, uint64(s.tag)), s.records)
}

// count returns the totals of s, or an error if a record is malformed.
func (s section) count() (totals Totals, err error) {
	for record, err := range wire.DecodeRecords(s.records) {
		switch {
		case err != nil:
			return Totals{}, err
		case s.tag == pb.Section_SECTION_DATA:
			totals.addRecord(&record)
		default:
			totals.IdempotencyRecordCount++
		}
	}
	return totals, nil
}

// decodeSections refuses a section that it does not know, because a restore must omit nothing.
func decodeSections(contents []byte, version int) (sections []section, err error) {
	if version == 1 {
		return []section{{pb.Section_SECTION_DATA, contents}}, nil
	}
	for reader := wire.NewReader(contents); len(reader.Rest()) > 0; {
		tag := reader.Uvarint()
		records := reader.Bytes()
		if err := reader.Err(); err != nil {
			return nil, err
		}
		if tag != uint64(pb.Section_SECTION_DATA) && tag != uint64(pb.Section_SECTION_IDEMPOTENCY) {
			return nil, fmt.Errorf("it has a section with the unknown tag %d", tag)
		}
		sections = append(sections, section{pb.Section(tag), records})
	}
	return sections, nil
}

// readDataFile returns the sections of the data file at index, after checking its hash.
func (m manifest) readDataFile(directory string, index int) ([]section, error) {
	path := getDataPath(directory, index)
	contents, err := inputfile.Read(path, maxFileSize)
	if err != nil {
		return nil, fmt.Errorf("the backup is damaged: %w", err)
	}
	if computeHash(contents) != m.FileHashes[index] {
		return nil, fmt.Errorf("%s is damaged: its checksum does not match the manifest", path)
	}
	sections, err := decodeSections(contents, m.FormatVersion)
	if err != nil {
		return nil, fmt.Errorf("%s cannot be read: %w", path, err)
	}
	return sections, nil
}

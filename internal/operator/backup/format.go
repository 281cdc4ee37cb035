// Package backup copies data out of and into a running cluster: backup, restore, import and export.
//
// A backup is one instant of the whole cluster: see package capture.
//
// A backup is data files, and manifest.json, which is written last and holds their SHA-256 hashes and its own. A data
// file of version 3 is a part: see package backuppart. One of version 2 is a sequence of sections: a [pb.Section] as a
// varint, and encoded [wire.Record] values with their length. One of version 1 is the records of one data section.
package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/protocol/backuppart"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	manifestFile  = "manifest.json"
	formatVersion = 3
	// firstPartVersion is the first format whose data files are parts.
	firstPartVersion = 3
	// maxManifestSize holds 2.5 million parts, which are 38 TiB.
	maxManifestSize = 512 << 20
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
	// RestoredAttemptTimeMs is set if the cluster was itself restored from a backup whose time is still ahead.
	RestoredAttemptTimeMs int64 `json:"restored_attempt_time_ms,omitzero"`
	// Restrictions are those at the end of the backup.
	Restrictions Restrictions `json:"restrictions,omitzero"`
	// FileHashes holds the SHA-256 hash of each data file of versions 1 and 2, by its index.
	FileHashes []string `json:"file_sha256"`
	// Parts has those of the data section first, in key order.
	Parts []manifestPart `json:"parts,omitempty"`
	// Hash is the SHA-256 hash of the compact JSON encoding with an empty Hash.
	Hash string `json:"sha256"`
}

type manifestPart struct {
	Section pb.Section `json:"section"`
	// Start is at most the first key of a data part, and exceeds all keys of the previous one.
	Start       hexBytes `json:"start_hex,omitempty"`
	Hash        hexBytes `json:"sha256"`
	Size        int64    `json:"size"`
	RecordCount int64    `json:"record_count"`
	ByteCount   int64    `json:"byte_count"`
}

// hexBytes is hexadecimal in JSON.
type hexBytes []byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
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

func getDataFileName(index int) string { return fmt.Sprintf("%08d.records", index) }

// storedBackup is a finished backup.
type storedBackup struct {
	manifest
	store objectstore.Store
}

func openBackup(ctx context.Context, store objectstore.Store) (*storedBackup, error) {
	path := store.Locate(manifestFile)
	encoded, err := objectstore.Read(ctx, store, manifestFile, maxManifestSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is missing: the location is not a backup, or the backup did not finish", path)
	}
	if err != nil {
		return nil, err
	}
	opened := &storedBackup{store: store}
	err = json.Unmarshal(bytes.TrimPrefix(encoded, []byte(byteOrderMark)), &opened.manifest)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s is damaged: %.200s", path, err.Error())
	case opened.FormatVersion < 1 || opened.FormatVersion > formatVersion:
		return nil, fmt.Errorf("%s has format version %d, but this build reads versions 1 to %d",
			path, opened.FormatVersion, formatVersion)
	case opened.Hash != opened.computeHash():
		return nil, fmt.Errorf("%s is damaged: its checksum does not match", path)
	}
	for _, part := range opened.Parts {
		if err := checkSection(uint64(part.Section)); err != nil {
			return nil, fmt.Errorf("%s cannot be read: %w", path, err)
		}
	}
	return opened, nil
}

func (m manifest) countFiles() int { return len(m.FileHashes) + len(m.Parts) }

// getDataSpan returns a span with the keys of the data section of the file at index, and whether it may have one.
func (m manifest) getDataSpan(index int) (span keyspace.Span, hasData bool) {
	if m.FormatVersion < firstPartVersion {
		return span, true
	}
	span.Start = m.Parts[index].Start
	if index+1 < len(m.Parts) {
		span.End = m.Parts[index+1].Start
	}
	return span, m.Parts[index].Section == pb.Section_SECTION_DATA
}

// section is encoded records of one kind.
type section struct {
	tag     pb.Section
	records []byte
}

// checkSection refuses a section that this build does not know, because a restore must omit nothing.
func checkSection(tag uint64) error {
	if tag != uint64(pb.Section_SECTION_DATA) && tag != uint64(pb.Section_SECTION_IDEMPOTENCY) {
		return fmt.Errorf("it has a section with the unknown tag %d", tag)
	}
	return nil
}

// decodeSections reads a data file of version 1 or 2.
func decodeSections(contents []byte, version int) (sections []section, err error) {
	if version == 1 {
		return []section{{pb.Section_SECTION_DATA, contents}}, nil
	}
	for reader := wire.NewReader(contents); len(reader.Rest()) > 0; {
		tag := reader.Uvarint()
		records := reader.Bytes()
		if err := cmp.Or(reader.Err(), checkSection(tag)); err != nil {
			return nil, err
		}
		sections = append(sections, section{pb.Section(tag), records})
	}
	return sections, nil
}

// readFile returns the sections of the data file at index, after checking its hash.
func (b *storedBackup) readFile(ctx context.Context, index int) ([]section, error) {
	if b.FormatVersion >= firstPartVersion {
		records, err := backuppart.Read(ctx, b.store, b.Parts[index].Hash)
		return []section{{b.Parts[index].Section, records}}, explainMissingFile(err)
	}
	name := getDataFileName(index)
	contents, err := objectstore.Read(ctx, b.store, name, backuppart.MaxSize)
	if err != nil {
		return nil, explainMissingFile(err)
	}
	if computeHash(contents) != b.FileHashes[index] {
		return nil, fmt.Errorf("%s is damaged: its checksum does not match the manifest", b.store.Locate(name))
	}
	sections, err := decodeSections(contents, b.FormatVersion)
	if err != nil {
		return nil, fmt.Errorf("%s cannot be read: %w", b.store.Locate(name), err)
	}
	return sections, nil
}

func explainMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the backup is damaged: %w", err)
	}
	return err
}

// visitRecords calls visit for the records of the file at index.
func (b *storedBackup) visitRecords(
	ctx context.Context, index int, visit func(tag pb.Section, record wire.Record) error,
) error {
	sections, err := b.readFile(ctx, index)
	if err != nil {
		return err
	}
	for _, visited := range sections {
		for record, err := range wire.DecodeRecords(visited.records) {
			if err != nil {
				return fmt.Errorf("data file %d of %s is damaged: %w", index, b.store.Locate(""), err)
			}
			if err := visit(visited.tag, record); err != nil {
				return err
			}
		}
	}
	return nil
}

// VisitBackup calls visit for each key of span in the backup at store, in any order. It verifies each file that it
// reads before the first call for that file. The records stay valid.
func VisitBackup(
	ctx context.Context, store objectstore.Store, span keyspace.Span, visit func(wire.Record) error,
) error {
	source, err := openBackup(ctx, store)
	if err != nil {
		return err
	}
	for index := range source.countFiles() {
		if fileSpan, hasData := source.getDataSpan(index); !hasData || !fileSpan.Overlaps(span) {
			continue
		}
		err := source.visitRecords(ctx, index, func(tag pb.Section, record wire.Record) error {
			if tag != pb.Section_SECTION_DATA || !span.Contains(record.Key) {
				return nil
			}
			return visit(record)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

package lsm

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
)

const (
	manifestPrefix = "MANIFEST-"
	// The name of an empty marker file selects the manifest. Of several, the one with the highest number counts.
	manifestMarkerPrefix = "marker.manifest."
	formatMarkerPrefix   = "marker.format-version."
	// formatMarker names the format that Pebble needs for cut tables.
	formatMarker = formatMarkerPrefix + "000001.018"
	// A manifest is replaced once its edits exceed its first record and minEditBytes. That much space is allocated in
	// advance, so that a merge can free a full disk.
	minEditBytes = 1 << 20
)

// manifest is an open manifest that the marker selects.
type manifest struct {
	name    string
	file    vfs.File
	records *record.Writer
	maxSize int64
}

// writeManifest writes a manifest of tables, which no marker selects yet.
func writeManifest(fs vfs.FS, directory string, number uint64, tables []*Table, c counters) (*manifest, error) {
	name := fmt.Sprintf("%s%06d", manifestPrefix, number)
	path := fs.PathJoin(directory, name)
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	edit := encodeEdit(nil, tables, c)
	m := &manifest{name: name, file: file, records: record.NewWriter(file), maxSize: 2*int64(len(edit)) + minEditBytes}
	if err := errors.Join(m.appendEdit(edit), durable.SyncDirectory(fs, directory)); err != nil {
		return nil, errors.Join(err, file.Close(), fs.Remove(path))
	}
	return m, nil
}

func (m *manifest) appendEdit(edit []byte) error {
	if _, err := m.records.WriteRecord(edit); err != nil {
		return err
	}
	return m.file.Sync()
}

func (m *manifest) isFull() bool { return m.records.Size() >= m.maxSize }

// selectManifest durably makes name the manifest of directory, and removes the others. Its number, which exceeds those
// of all earlier markers, also numbers the marker.
func selectManifest(fs vfs.FS, directory, name string) error {
	names, err := fs.List(directory)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, formatMarkerPrefix) }) {
		if err := createMarker(fs, directory, formatMarker); err != nil {
			return err
		}
	}
	marker := manifestMarkerPrefix + strings.TrimPrefix(name, manifestPrefix) + "." + name
	if err := createMarker(fs, directory, marker); err != nil {
		return err
	}
	for _, other := range names {
		if isManifestOrMarker(other) && !strings.HasSuffix(other, name) {
			_ = fs.Remove(fs.PathJoin(directory, other)) // The next manifest repeats it.
		}
	}
	return nil
}

func isManifestOrMarker(name string) bool {
	return strings.HasPrefix(name, manifestPrefix) || strings.HasPrefix(name, manifestMarkerPrefix)
}

func createMarker(fs vfs.FS, directory, name string) error {
	file, err := fs.Create(fs.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), durable.SyncDirectory(fs, directory))
}

// storedState is what a directory holds.
type storedState struct {
	counters
	tables []*Table
	// names is all files. manifestName is empty if no marker selects one.
	names        []string
	manifestName string
	// isTorn is set if the manifest ends with something other than a whole record.
	isTorn bool
}

// readDirectory reads the manifest of directory, and verifies that its files exist.
func readDirectory(fs vfs.FS, directory string) (state storedState, err error) {
	state.names, err = fs.List(directory)
	if err != nil {
		return state, err
	}
	state.manifestName, err = atomicfs.ReadMarker(fs, directory, "manifest")
	if err != nil || state.manifestName == "" {
		return state, err
	}
	decoder := newEditDecoder(fs, directory)
	state.isTorn, err = readEdits(fs.PathJoin(directory, state.manifestName), decoder)
	if err != nil {
		return state, err
	}
	if decoder.nextFileNumber == 0 {
		return state, fmt.Errorf("%w: %s has no intact record", ErrCorrupt, state.manifestName)
	}
	state.counters = decoder.counters
	state.tables = decoder.listTables()
	slices.Sort(state.names)
	for _, t := range state.tables {
		if _, exists := slices.BinarySearch(state.names, t.File.Name()); !exists {
			return state, fmt.Errorf("%w: %s is missing", ErrCorrupt, t.File.path)
		}
	}
	return state, nil
}

func readEdits(path string, decoder *editDecoder) (isTorn bool, err error) {
	file, err := decoder.fs.Open(path)
	if err != nil {
		return false, classifyReadError(path, err)
	}
	defer func() { _ = file.Close() }() // It was only read.
	data, err := io.ReadAll(file)
	if err != nil {
		return false, err
	}
	for records := record.NewReader(bytes.NewReader(data), 0); ; {
		var edit []byte
		intactSize := int(records.Offset())
		contents, err := records.Next()
		if err == nil {
			edit, err = io.ReadAll(contents)
		}
		switch {
		case errors.Is(err, io.EOF):
			return false, nil
		case err != nil && hasLaterRecord(data, intactSize):
			return false, fmt.Errorf("%w: %s has an invalid record at offset %d, before its last", ErrCorrupt, path, intactSize)
		case err != nil:
			return true, nil
		}
		if err := decoder.applyEdit(edit); err != nil {
			return false, fmt.Errorf("%w: %s: %w", ErrCorrupt, path, err)
		}
	}
}

// classifyReadError wraps [ErrCorrupt] around the errors of a missing or truncated file.
func classifyReadError(path string, err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %s: %w", ErrCorrupt, path, err)
	}
	return err
}

// Link creates directory as a durable copy of the version, with hard links where the file system has them.
func (v *Version) Link(fs vfs.FS, directory string) error {
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for _, file := range v.listFiles() {
		if err := vfs.LinkOrCopy(fs, file.path, fs.PathJoin(directory, file.Name())); err != nil {
			return err
		}
	}
	c := counters{nextFileNumber: 1, lastSequence: minSequence}
	for _, t := range v.tables {
		c.nextFileNumber = max(c.nextFileNumber, t.Number+1)
		c.lastSequence = max(c.lastSequence, t.lastSequence)
	}
	c.nextFileNumber++
	m, err := writeManifest(fs, directory, c.nextFileNumber-1, v.tables, c)
	if err != nil {
		return err
	}
	return errors.Join(m.file.Close(), selectManifest(fs, directory, m.name))
}

// Load returns the version of a directory that nothing changes, such as one of [Version.Link]. It needs no release.
func Load(fs vfs.FS, directory string) (*Version, error) {
	state, err := readDirectory(fs, directory)
	if err != nil {
		return nil, err
	}
	if state.manifestName == "" || state.isTorn {
		return nil, fmt.Errorf("%w: %s has no whole manifest", ErrCorrupt, directory)
	}
	return newVersion(nil, state.tables), nil
}

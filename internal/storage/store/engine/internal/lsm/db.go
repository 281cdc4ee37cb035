package lsm

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// DB is the tables of one directory. It is safe for concurrent use, but the calls that change it must not overlap.
type DB struct {
	fs             vfs.FS
	directory      string
	nextFileNumber atomic.Uint64
	// diskBytes is the size of the files that a change has added, until their removal.
	diskBytes atomic.Int64

	// These belong to the call that changes the tables.
	lastSequence uint64
	// manifest is nil if the next change needs a new one.
	manifest *manifest
	// undecidedFiles is those of failed changes, which the manifest on the disk may list until it is replaced.
	undecidedFiles []*File

	// mutex guards the fields below.
	mutex         sync.RWMutex
	current       *Version
	obsoleteFiles []*File
	// pending is the tables of [DB.AddPending] that no manifest lists. withPending is nil without any.
	pending     []*Table
	withPending *Version
}

// Open opens or creates the tables of directory, and removes the files of unfinished changes. It needs no free space
// for an existing directory.
func Open(fs vfs.FS, directory string) (*DB, error) {
	if err := errors.Join(fs.MkdirAll(directory, 0o700), durable.SyncDirectory(fs, fs.PathDir(directory))); err != nil {
		return nil, err
	}
	state, err := readDirectory(fs, directory)
	if err != nil {
		return nil, err
	}
	d := &DB{fs: fs, directory: directory, lastSequence: max(state.lastSequence, minSequence)}
	d.current = newVersion(d, state.tables)
	_, size := d.current.MeasureFiles()
	d.diskBytes.Store(size)
	if err := d.removeUnlistedFiles(state); err != nil {
		return nil, err
	}
	if err := d.replaceManifest(); err != nil && (state.manifestName == "" || !durable.IsOutOfSpace(err)) {
		return nil, err
	}
	return d, nil
}

// removeUnlistedFiles also sets nextFileNumber.
func (d *DB) removeUnlistedFiles(state storedState) error {
	if state.manifestName != "" {
		if err := d.syncManifest(state.manifestName); err != nil {
			return err
		}
	}
	var listedNames []string
	for _, file := range d.current.listFiles() {
		listedNames = append(listedNames, file.Name())
	}
	nextNumber := max(state.nextFileNumber, 2) // Pebble takes a lower one for damage.
	for _, name := range subtract(state.names, listedNames) {
		digits, isTable := strings.CutSuffix(strings.TrimPrefix(name, manifestPrefix), ".sst")
		number, err := strconv.ParseUint(digits, 10, 64)
		if err != nil {
			continue
		}
		if isTable && state.manifestName == "" {
			return fmt.Errorf("%w: %s has tables, but no marker of a manifest", ErrCorrupt, d.directory)
		}
		nextNumber = max(nextNumber, number+1)
		if name != state.manifestName {
			// A file with a damaged inode cannot be removed. Its number is not used again.
			if err := d.fs.Remove(d.fs.PathJoin(d.directory, name)); err != nil && !durable.IsDamaged(err) {
				return err
			}
		}
	}
	d.nextFileNumber.Store(nextNumber)
	return nil
}

// syncManifest makes durable what a crashed process has left in the page cache.
func (d *DB) syncManifest(name string) error {
	file, err := d.fs.Open(d.fs.PathJoin(d.directory, name))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), durable.SyncDirectory(d.fs, d.directory))
}

// Close closes the manifest. The next [Open] removes the obsolete files.
func (d *DB) Close() {
	if d.manifest != nil {
		_ = d.manifest.file.Close() // Each record has been synced, or has been reported as failed.
		d.manifest = nil
	}
}

// Acquire returns the current version, which the caller releases.
func (d *DB) Acquire() *Version {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	d.current.referenceCount.Add(1)
	return d.current
}

// NewFile names a file for the caller to write. It is the caller's to remove until it is passed to a change.
func (d *DB) NewFile() *File { return newFile(d.fs, d.directory, d.takeNumber(), 0) }

func (d *DB) takeNumber() uint64 { return d.nextFileNumber.Add(1) - 1 }

// GetDiskBytes returns the size of the current files, and of the earlier ones that have yet to be removed.
func (d *DB) GetDiskBytes() int64 { return d.diskBytes.Load() }

// Ingest deletes the pairs of deletedSpans, and then adds tables, which do not overlap, as the newest. Like every
// change, it takes over their files even if it fails.
func (d *DB) Ingest(tables []*Table, deletedSpans []keyspace.Span) error {
	return d.IngestWithPending(nil, tables, deletedSpans)
}

// IngestWithPending is [DB.Ingest] that first makes some pending tables durable. After an error they stay pending.
func (d *DB) IngestWithPending(pending, tables []*Table, deletedSpans []keyspace.Span) error {
	next := slices.Concat(d.current.tables, pending)
	for _, span := range deletedSpans {
		next = d.cutTables(next, span, func(*Table) bool { return true })
	}
	d.lastSequence++
	for _, t := range tables {
		next = append(next, t.withAge(0, d.lastSequence))
	}
	return d.commit(next, tables, pending...)
}

// Replace replaces the inputs of m, up to end, by outputs, which lie within that span and do not overlap.
func (d *DB) Replace(m *Merge, end []byte, outputs []*Table) error {
	span := keyspace.Span{Start: m.Span.Start, End: end}
	isInput := map[*Table]bool{}
	for _, t := range slices.Concat(m.runs...) {
		isInput[t] = true
	}
	if len(subtract(slices.Concat(m.runs...), d.current.tables)) > 0 {
		d.discardFiles(outputs)
		return ErrSuperseded
	}
	next := d.cutTables(d.current.tables, span, func(t *Table) bool { return isInput[t] })
	for _, t := range outputs {
		if m.IsBottom {
			next = append(next, t.withAge(bottomLevel, 0))
		} else {
			next = append(next, t.withAge(0, m.sequence))
		}
	}
	return d.commit(next, outputs)
}

// SinkTables moves the tables of level 0 that overlap no older one to the bottom, where no tiered merge rewrites them.
// It must not be called while a [Merge] is open.
func (d *DB) SinkTables() (hasMoved bool, err error) {
	isSinking := map[*Table]bool{}
	for index, run := range d.current.runs {
		for _, t := range run {
			overlapsOlder := func(older Run) bool { return older.overlaps(t.Span) }
			if t.level == 0 && !slices.ContainsFunc(d.current.runs[index+1:], overlapsOlder) {
				isSinking[t] = true
			}
		}
	}
	if len(isSinking) == 0 {
		return false, nil
	}
	next := slices.Clone(d.current.tables)
	for index, t := range next {
		if isSinking[t] {
			moved := *t
			moved.level = bottomLevel
			next[index] = &moved
		}
	}
	return true, d.commit(next, nil)
}

// cutTables returns a copy of tables in which the selected ones lack span.
func (d *DB) cutTables(tables []*Table, span keyspace.Span, isSelected func(*Table) bool) (remaining []*Table) {
	for _, t := range tables {
		if !t.Span.Overlaps(span) || !isSelected(t) {
			remaining = append(remaining, t)
			continue
		}
		if bytes.Compare(t.Span.Start, span.Start) < 0 {
			remaining = append(remaining, d.newPart(t, keyspace.Span{Start: t.Span.Start, End: bytes.Clone(span.Start)}))
		}
		if keyspace.CompareEnds(span.End, t.Span.End) < 0 {
			remaining = append(remaining, d.newPart(t, keyspace.Span{Start: bytes.Clone(span.End), End: t.Span.End}))
		}
	}
	return remaining
}

func (d *DB) newPart(t *Table, span keyspace.Span) *Table {
	part := *t
	part.Number = d.takeNumber()
	part.Span = span
	if size, err := t.estimateSize(span); err == nil { // Damage is reported by the read that needs the pairs.
		part.Size = max(size, 1)
	}
	return &part
}

// commit makes next the tables. added is those whose files are new, and pending those that cease to be pending.
func (d *DB) commit(next, added []*Table, pending ...*Table) error {
	err := d.prepareManifest()
	if err == nil && len(added)+len(pending) > 0 {
		err = durable.SyncDirectory(d.fs, d.directory)
	}
	if err != nil {
		d.discardFiles(added)
		return err
	}
	for _, t := range added {
		d.diskBytes.Add(t.File.Size)
	}
	if err := d.manifest.appendEdit(encodeEdit(d.current.tables, next, d.getCounters())); err != nil {
		d.Close()
		for _, t := range added {
			d.undecidedFiles = append(d.undecidedFiles, t.File)
		}
		return errors.Join(err, d.replaceManifest())
	}
	d.publish(newVersion(d, next), func(all []*Table) []*Table { return subtract(all, pending) })
	return nil
}

func (d *DB) getCounters() counters {
	return counters{nextFileNumber: d.nextFileNumber.Load(), lastSequence: d.lastSequence}
}

// prepareManifest continues with a full manifest if the disk has no space for another.
func (d *DB) prepareManifest() error {
	if d.manifest != nil && !d.manifest.isFull() {
		return nil
	}
	if err := d.replaceManifest(); d.manifest == nil {
		return err
	}
	return nil
}

// replaceManifest starts a manifest of the current version.
func (d *DB) replaceManifest() error {
	number := d.takeNumber()
	m, err := writeManifest(d.fs, d.directory, number, d.current.tables, d.getCounters())
	if err != nil {
		return err
	}
	d.Close() // From here on, a crash may leave either one selected.
	if err := selectManifest(d.fs, d.directory, m.name); err != nil {
		return errors.Join(err, m.file.Close())
	}
	_ = m.file.Preallocate(0, m.maxSize) // Without it, only a full disk fails a change.
	d.manifest = m
	for _, file := range d.undecidedFiles {
		d.addObsoleteFile(file)
	}
	d.undecidedFiles = nil
	return nil
}

// discardFiles removes the files of tables, which no manifest lists.
func (d *DB) discardFiles(tables []*Table) {
	for _, t := range tables {
		_ = d.fs.Remove(t.File.path) // The next start removes what remains.
	}
}

func (d *DB) addObsoleteFile(file *File) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.obsoleteFiles = append(d.obsoleteFiles, file)
}

// HasObsoleteFiles reports whether [DB.RemoveObsoleteFile] has work.
func (d *DB) HasObsoleteFiles() bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return len(d.obsoleteFiles) > 0
}

// RemoveObsoleteFile removes one file that no version has any more, and reports whether it has.
func (d *DB) RemoveObsoleteFile() bool {
	d.mutex.Lock()
	if len(d.obsoleteFiles) == 0 {
		d.mutex.Unlock()
		return false
	}
	file := d.obsoleteFiles[0]
	d.obsoleteFiles = d.obsoleteFiles[1:]
	d.mutex.Unlock()
	if err := d.fs.Remove(file.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.addObsoleteFile(file)
		return false
	}
	d.diskBytes.Add(-file.Size)
	return true
}

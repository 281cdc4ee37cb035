package engine

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

const (
	// Iterators get the inverse of iteratorDescriptorDivisor of the tables' descriptors, and the lookup index the rest.
	iteratorDescriptorDivisor = 8
	maxTableDescriptorCount   = 16 << 10
)

// database is the tables and their index in memory. Its durable tables are the state at one log index, and the
// engine's diskMutex is held to change them. Point readers also see the tables that entries have added since.
type database struct {
	*lsm.DB
	lookupIndex *lookup.Index
	// listMutex keeps lookupIndex from returning to an earlier version. It comes after the engine's locks.
	listMutex sync.Mutex
	// ingestedBytes is what checkpoints and snapshots have added, and compactedBytes what merges have.
	ingestedBytes, compactedBytes atomic.Uint64
}

func getTableDescriptorCount() int { return platform.TableDescriptors.Limit(maxTableDescriptorCount) }

// getStagingDirectory names what a start removes: the ballast, erased tables, or unfinished ones of release 0.2.0.
func (c Config) getStagingDirectory() string { return c.FS.PathJoin(c.Directory, "staging") }

func (e *Engine) openDatabase() (*database, error) {
	config := e.config
	if err := config.FS.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	if err := durable.SyncDirectory(config.FS, config.FS.PathDir(config.Directory)); err != nil {
		return nil, err
	}
	for _, path := range []string{config.getStagingDirectory(), config.FS.PathJoin(config.Directory, "spare-manifest")} {
		if err := durable.RemoveDirectory(config.FS, path); err != nil {
			return nil, err
		}
	}
	fs := verifiedFS{FS: config.FS, reportCorruption: e.reportCorruption}
	opened, err := lsm.Open(fs, config.getDatabaseDirectory())
	if err != nil {
		return nil, classifyError(err)
	}
	createSpareMarkers(config)
	d := &database{DB: opened}
	d.lookupIndex = lookup.New(lookup.Config{
		FS:           fs,
		Budget:       getMaxIndexSize(config.MemoryBudget),
		MaxFileCount: getTableDescriptorCount() - getTableDescriptorCount()/iteratorDescriptorDivisor,
		WrapFile:     e.wrapTable,
	})
	return d, nil
}

// Close closes the files.
func (d *database) Close() {
	d.lookupIndex.Close()
	d.DB.Close()
}

// refreshIndex follows each change. summary may be nil, or has all keys that the change has added.
func (d *database) refreshIndex(summary *lookup.Summary) {
	d.listTables(summary)
	d.lookupIndex.LoadNewFiles()
}

// listTables is refreshIndex without reads of the disk.
func (d *database) listTables(summary *lookup.Summary) {
	d.listMutex.Lock()
	defer d.listMutex.Unlock()
	version := d.AcquireWithPending()
	defer version.Release()
	d.lookupIndex.Refresh(version, summary)
}

// ingest keeps pending, deletes deletedSpans and then adds tables, atomically and durably. summary may be nil, or has
// all keys of tables.
func (d *database) ingest(
	tables []*lsm.Table, deletedSpans []keyspace.Span, summary *lookup.Summary, pending ...*lsm.Table,
) error {
	if err := d.IngestWithPending(pending, tables, deletedSpans); err != nil {
		return err
	}
	d.ingestedBytes.Add(sumSizes(tables))
	d.refreshIndex(summary)
	return nil
}

// replace replaces the inputs of merge, up to end, by outputs, atomically and durably.
func (d *database) replace(merge *lsm.Merge, end []byte, outputs []*lsm.Table) error {
	if err := d.Replace(merge, end, outputs); err != nil {
		return err
	}
	d.compactedBytes.Add(sumSizes(outputs))
	d.refreshIndex(nil)
	return nil
}

func sumSizes(tables []*lsm.Table) (size uint64) {
	for _, table := range tables {
		size += uint64(table.Size)
	}
	return size
}

// classifyError wraps [ErrCorrupt] around the errors that mean damaged or missing files.
func classifyError(err error) error {
	if err != nil && errors.Is(err, lsm.ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// diskReader reads one version of the database.
type diskReader struct {
	*lsm.Iterator
	// lookups may be nil. Its version can differ from the iterator's by a merge, or by a checkpoint that is being
	// ingested, whose keys are all still cached.
	lookups *lookup.Reader
}

// newReader returns a reader of the checkpoint within span, whose slices it keeps. It never blocks.
func (d *database) newReader(span keyspace.Span) diskReader {
	version := d.Acquire()
	defer version.Release()
	return diskReader{Iterator: version.NewIterator(span)}
}

// newPointReader returns a reader of all keys, pending tables included, whose getRecord is faster.
func (d *database) newPointReader() diskReader {
	version := d.AcquireWithPending()
	defer version.Release()
	return diskReader{Iterator: version.NewIterator(layout.AllKeys), lookups: d.lookupIndex.NewReader()}
}

// getRecord overwrites record with key's. The value is valid until the reader is used again, and
// the iterator's position is undefined.
func (r diskReader) getRecord(key []byte, record *Record) error {
	*record = Record{}
	value, result := r.lookups.Get(key)
	if invariants.Enabled && result != lookup.Unknown {
		r.checkLookup(key, value)
	}
	switch {
	case result == lookup.Found:
		return decodeRecordValue(value, record)
	case result == lookup.Absent:
		return nil
	case r.Find(key, r.lookups.ListFilesWithout(key)...):
		return decodeRecordValue(r.Value(), record)
	default:
		return classifyError(r.Error())
	}
}

// checkLookup compares the lookup index's value of key, which is nil if it is absent, with the iterator's. A
// merge may have removed an expired record between their two versions.
func (r diskReader) checkLookup(key, value []byte) {
	var expected []byte
	if r.Find(key) {
		expected = r.Value()
	}
	canExpire := value == nil && getStoredExpiry(key, expected) != 0 || expected == nil && getStoredExpiry(key, value) != 0
	if r.Error() == nil && !canExpire && !bytes.Equal(value, expected) {
		invariants.Fail("key %q has value %.64q in the lookup index, and %.64q in the tables", key, value, expected)
	}
}

// close releases the reader, if it is open, and returns the error that stopped it.
func (r *diskReader) close() error {
	if r.Iterator == nil {
		return nil
	}
	err := r.Close()
	r.lookups.Close()
	*r = diskReader{}
	return classifyError(err)
}

// readMetadata returns the metadata of the checkpoint that r reads, or nil. It is valid until r is used again.
func (r diskReader) readMetadata() ([]byte, error) {
	if !r.Find(layout.MetadataKey) {
		return nil, classifyError(r.Error())
	}
	return r.Value(), nil
}

package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

const (
	// maxFilteredSizeRatio is the size of the last level, in block caches, up to which its filters are
	// used. Those of 150-byte records then take a quarter of the cache.
	maxFilteredSizeRatio = 32
	// Pebble gets the inverse of pebbleDescriptorDivisor of the tables' descriptors, and the lookup index the rest.
	pebbleDescriptorDivisor = 4
	maxTableDescriptorCount = 16 << 10
	// Level 0 is compacted at about baseLevelBudgetRatio memory budgets. A larger base level costs more to merge into.
	baseLevelBudgetRatio = 4
	maxBaseLevelBytes    = 1 << 30
	// diskFullBackoff delays a write that found the disk full. Pebble retries a failed compaction
	// at once, which would otherwise occupy a core.
	diskFullBackoff = 100 * time.Millisecond
)

// database is Pebble, written only by ingesting sstables. Its memtable stays empty, so what can be
// read is durable, and is the state at one log index.
type database struct {
	*pebble.DB
	fs           vfs.FS
	manifests    *manifestSpace
	lookupIndex  *lookup.Index
	compactions  compactionGate
	tableOptions sstable.WriterOptions
	// ingestionMutex keeps new snapshots out of an ingestion. Pebble starts compactions before it publishes
	// the ingested tables, and those would replace the records of a snapshot that began in between.
	ingestionMutex sync.Mutex
	// excisionCount counts the calls of replaceSpan, each of which removes data from Pebble's open snapshots.
	// ingestionMutex guards it.
	excisionCount uint64
	snapshotCount atomic.Int32
	// beforeExcision is not nil during replaceSpan, and new readers are its clones. Pebble removes the span's
	// tables before it makes the new ones visible, so an iterator that began in between would see neither.
	beforeExcision *pebble.Iterator
	// readerMutex is shared to open a reader, and held exclusively to change beforeExcision.
	readerMutex sync.RWMutex
	// stagingDirectory holds sstables until they are ingested.
	stagingDirectory string
	// skipsLastFilters is true if the last level's bloom filters do not fit the block cache. A filter
	// that misses the cache costs far more to load than the two blocks that it may save.
	skipsLastFilters atomic.Bool
}

func getTableDescriptorCount() int { return platform.TableDescriptors.Limit(maxTableDescriptorCount) }

// newPebbleOptions returns the options of a database whose damage goes to reportCorruption.
func (e *Engine) newPebbleOptions(reportCorruption func(error)) *pebble.Options {
	config := e.config
	coreCount := config.Platform.CoreCount()
	readFS := verifiedFS{FS: config.FS, reportCorruption: reportCorruption, readsBlocks: true}
	options := &pebble.Options{
		FS:                 vfs.OnDiskFull(databaseFS{readFS, e}, func() { time.Sleep(diskFullBackoff) }),
		Logger:             pebbleLogger{config.Logger},
		FormatMajorVersion: pebble.FormatFlushableIngestExcises,
		DisableWAL:         true,
		CacheSize:          GetBlockCacheSize(config.MemoryBudget),
		// Memtables are charged to the block cache, and nothing is written to them.
		MemTableSize:          64 << 10,
		MaxManifestFileSize:   maxManifestSize,
		MaxOpenFiles:          getTableDescriptorCount() / pebbleDescriptorDivisor,
		L0CompactionThreshold: 2 * compactionSublevels, // Pebble counts a sublevel twice.
		L0StopWritesThreshold: 1 << 20,                 // Ingestion ignores it; see Engine.IsOverloaded.
		LBaseMaxBytes:         min(baseLevelBudgetRatio*config.MemoryBudget, maxBaseLevelBytes),
		FlushSplitBytes:       maxTableSize,
		CompactionConcurrencyRange: func() (lower, upper int) {
			return max(1, coreCount/2), max(1, coreCount-1)
		},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !errors.Is(err, ErrClosed) { // Close cancels the running compactions.
					config.Logger.Warn("background work of the database failed", "error", err)
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) { reportCorruption(info.Details) },
		},
	}
	options.TargetFileSizes[0] = maxTableSize
	options.Levels[0] = pebble.LevelOptions{
		BlockSize:      4 << 10,
		IndexBlockSize: 4 << 10, // A cold read of a large store misses its index block too.
		FilterPolicy:   lookup.FilterPolicy{},
		Compression:    func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	// An ingestion that is queued behind a memtable is lost in a crash when the WAL is off.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.EnsureDefaults()
	return options
}

func (c Config) getStagingDirectory() string { return c.FS.PathJoin(c.Directory, "staging") }

func (e *Engine) openDatabase() (*database, error) {
	config := e.config
	// The tables of an interrupted snapshot or checkpoint may hold the space that the start needs.
	if err := config.FS.RemoveAll(config.getStagingDirectory()); err != nil {
		return nil, err
	}
	if err := e.manifests.checkStart(); err != nil {
		return nil, err
	}
	d := &database{fs: config.FS, manifests: &e.manifests}
	d.stagingDirectory = config.getStagingDirectory()
	options := e.newPebbleOptions(e.reportCorruption)
	d.lookupIndex = lookup.New(lookup.Config{
		FS:             verifiedFS{FS: config.FS, reportCorruption: e.reportCorruption},
		Directory:      config.getDatabaseDirectory(),
		Budget:         getMaxIndexSize(config.MemoryBudget),
		MaxFileCount:   getTableDescriptorCount() - getTableDescriptorCount()/pebbleDescriptorDivisor,
		WrapFile:       e.wrapTable,
		RetainedBudget: getRetainedIndexSize(config.MemoryBudget),
	})
	d.compactions.canStart = e.canStartCompaction
	options.Experimental.CompactionScheduler = &d.compactions
	options.EventListener.CompactionEnd = func(pebble.CompactionInfo) { d.lookupIndex.NoteCompaction() }
	err := removeOptionsFiles(config)
	if err != nil {
		return nil, err
	}
	d.DB, err = pebble.Open(config.getDatabaseDirectory(), options)
	if err != nil {
		return nil, classifyError(err)
	}
	d.lookupIndex.Refresh(d.DB)
	d.tableOptions = options.MakeWriterOptions(0, d.TableFormat())
	if err := d.fs.MkdirAll(d.stagingDirectory, 0o700); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// removeOptionsFiles removes Pebble's record of its previous options. The file has no checksum, Pebble refuses
// to open if it cannot parse it, and the options are the same at each start.
func removeOptionsFiles(config Config) error {
	names, err := config.FS.List(config.getDatabaseDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			err = errors.Join(err, config.FS.Remove(config.FS.PathJoin(config.getDatabaseDirectory(), name)))
		}
	}
	return err
}

// Close closes the files.
func (d *database) Close() error {
	d.lookupIndex.Close()
	return d.DB.Close()
}

// ingest adds the tables at paths atomically and durably. summary may be nil, or has all their keys.
func (d *database) ingest(paths []string, summary *lookup.Summary) error {
	d.ingestionMutex.Lock()
	defer d.ingestionMutex.Unlock()
	if err := d.manifests.reserve(len(paths)); err != nil {
		return err
	}
	return d.lookupIndex.Change(d.DB, summary, func() error { return d.Ingest(context.Background(), paths) })
}

// replaceSpan replaces the contents of span with the tables at paths, atomically and durably.
func (d *database) replaceSpan(span keyspace.Span, paths []string) error {
	d.ingestionMutex.Lock()
	defer d.ingestionMutex.Unlock()
	if err := d.manifests.reserve(len(paths)); err != nil {
		return err
	}
	d.excisionCount++
	previous, err := d.NewIter(nil)
	if err != nil {
		return err
	}
	d.setBeforeExcision(previous)
	defer func() {
		d.setBeforeExcision(nil)
		_ = previous.Close() // It has read nothing.
	}()
	return d.lookupIndex.Change(d.DB, nil, func() error {
		_, err := d.IngestAndExcise(context.Background(), paths, nil, nil, pebble.KeyRange{Start: span.Start, End: span.End})
		return err
	})
}

func (d *database) setBeforeExcision(iterator *pebble.Iterator) {
	d.readerMutex.Lock()
	defer d.readerMutex.Unlock()
	d.beforeExcision = iterator
}

// classifyError wraps [ErrCorrupt] around the errors that mean damaged or missing files.
func classifyError(err error) error {
	if err == nil {
		return nil
	}
	// Pebble marks neither a lost format marker nor a truncated sstable as corruption.
	if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) ||
		errors.Is(err, pebble.ErrDBNotPristine) || strings.Contains(err.Error(), "object size mismatch") {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// diskReader reads one version of the database.
type diskReader struct {
	*pebble.Iterator
	// lookups may be nil. Its version can differ from the iterator's by a checkpoint that is being
	// ingested, whose keys are all still cached.
	lookups *lookup.Reader
}

// newReader returns a reader of span, whose slices it keeps. Unlike DB.Get, it may use the bloom
// filters of the last level, where a new key would otherwise cost a block read.
func (d *database) newReader(span keyspace.Span) (reader diskReader, err error) {
	options := pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End, UseL6Filters: !d.skipsLastFilters.Load()}
	d.readerMutex.RLock()
	defer d.readerMutex.RUnlock()
	if d.beforeExcision != nil {
		reader.Iterator, err = d.beforeExcision.Clone(pebble.CloneOptions{IterOptions: new(options)})
	} else {
		reader.Iterator, err = d.NewIter(&options)
	}
	return reader, classifyError(err)
}

// newPointReader returns a reader of all keys whose getRecord is faster.
func (d *database) newPointReader() (diskReader, error) {
	reader, err := d.newReader(layout.AllKeys)
	if err == nil {
		reader.lookups = d.lookupIndex.NewReader()
	}
	return reader, err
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
	case r.SeekPrefixGE(key):
		return r.readRecord(record)
	default:
		return classifyError(r.Error())
	}
}

// checkLookup compares the lookup index's value of key, which is nil if it is absent, with Pebble's. The
// reclaimer may have removed an expired record between their two versions.
func (r diskReader) checkLookup(key, value []byte) {
	var expected []byte
	if r.SeekPrefixGE(key) {
		expected = r.Value()
	}
	canExpire := value == nil && getStoredExpiry(key, expected) != 0 || expected == nil && getStoredExpiry(key, value) != 0
	if r.Error() == nil && !canExpire && !bytes.Equal(value, expected) {
		invariants.Fail("key %q has value %.64q in the lookup index, and %.64q in Pebble", key, value, expected)
	}
}

// readRecord overwrites record with the one at the reader's position.
func (r diskReader) readRecord(record *Record) error {
	value, err := r.ValueAndErr()
	if err != nil {
		return classifyError(err)
	}
	return decodeRecordValue(value, record)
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
	if !r.SeekPrefixGE(layout.MetadataKey) {
		return nil, classifyError(r.Error())
	}
	value, err := r.ValueAndErr()
	return value, classifyError(err)
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, values ...any) {
	l.logger.Debug("pebble", "message", fmt.Sprintf(format, values...))
}

func (l pebbleLogger) Errorf(format string, values ...any) {
	l.logger.Warn("pebble", "message", fmt.Sprintf(format, values...))
}

// Fatalf must not return: Pebble no longer knows what is on the disk.
func (l pebbleLogger) Fatalf(format string, values ...any) {
	panic("pebble: " + fmt.Sprintf(format, values...))
}

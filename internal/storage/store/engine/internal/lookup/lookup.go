// Package lookup reads keys and short ranges from the sstables of a Pebble database with one read
// system call per table.
//
// It keeps the filter and the block index of each table that is in use in memory, stops at the newest
// table that has the key, and bypasses the block cache, whose upkeep costs more than the read. It only
// saves time: whatever it cannot answer, because of its budget, a range deletion or any error, the
// caller asks Pebble.
//
// The database must use the default comparer, row-oriented uncompressed blocks and no memtable.
package lookup

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// evictionDivisor is the inverse of the part of the budget that one call of Maintain frees. It bounds
	// the time spent on loading while the tables in use exceed the budget.
	evictionDivisor = 64
	// maxIdleTicks is the calls of Maintain after which an unused table is unloaded, above the retained budget.
	maxIdleTicks = 120
)

// Result is the outcome of [Reader.Get], or of a move of an [Iterator].
type Result uint8

// The results.
const (
	Unknown Result = iota // The caller must ask Pebble.
	Found
	Absent
	Deleted // An iterator is at a key whose newest version is a deletion.
)

// Config describes the files and the memory of an index.
type Config struct {
	FS        vfs.FS
	Directory string
	// Budget bounds the memory of the loaded tables, in bytes. Up to RetainedBudget, unused ones stay loaded.
	Budget, RetainedBudget int64
	// MaxFileCount bounds the loaded files, each of which is open.
	MaxFileCount int
	// WrapFile, unless it is nil, wraps the handle through which lookups and iterators read the table at path.
	WrapFile func(path string, handle vfs.File) vfs.File
}

// Stats describes an index.
type Stats struct {
	MemoryBytes int64
	// TableCount counts the tables of the database, and UnloadedCount the loads that the budget has refused.
	TableCount    int
	UnloadedCount uint64
}

// Index tracks the tables of one database. It is safe for concurrent use.
type Index struct {
	config  Config
	readers sync.Pool
	// version is nil if the database could not be listed.
	version       atomic.Pointer[version]
	isStale       atomic.Bool
	usedBytes     atomic.Int64
	tableCount    atomic.Int64
	loadedCount   atomic.Int64
	unloadedCount atomic.Uint64
	// tick counts the calls of Maintain.
	tick atomic.Uint32

	// mutex is held to list the tables. No reader takes it.
	mutex        sync.Mutex
	versionCount uint64
	tables       map[uint64]*table // By table number.
	files        map[uint64]*file  // By file number.
	// obsolete is closed by Maintain, because closing a deleted file takes milliseconds.
	obsolete []*file
	// maintainedUnloadedCount is unloadedCount at the last call of Maintain.
	maintainedUnloadedCount uint64
	// maxSequence is the highest sequence number of any listed table. Each ingestion gets higher ones.
	maxSequence  pebble.SeqNum
	summaryBytes int64

	// summaryMutex guards openSummary, to which the next ingestion adds its keys.
	summaryMutex sync.Mutex
	openSummary  *Summary
}

// New returns an index that knows no key until Refresh.
func New(config Config) *Index {
	return &Index{config: config, readers: sync.Pool{New: func() any { return &Reader{} }}}
}

// Change runs change, which must be every call that changes the contents of db, and lists the tables again.
// summary, unless it is nil, has all keys of the tables that change ingests. Those have no range deletion.
func (x *Index) Change(db *pebble.DB, summary *Summary, change func() error) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.version.Load() == nil {
		summary = nil // maxSequence is not current.
	}
	err := change()
	x.listTables(db, summary)
	return err
}

// Refresh lists the tables of db.
func (x *Index) Refresh(db *pebble.DB) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.listTables(db, nil)
}

// listTables publishes a new version. summary covers the keys that were ingested since the last call.
func (x *Index) listTables(db *pebble.DB, summary *Summary) {
	x.isStale.Store(false)
	levels, err := db.SSTables()
	if err != nil {
		x.version.Store(nil)
		return
	}
	slices.Reverse(levels[0]) // Pebble lists the oldest first.
	previousTables := x.tables
	previousFiles := x.files
	previousSequence := x.maxSequence
	x.tables = make(map[uint64]*table, len(previousTables))
	x.files = make(map[uint64]*file, len(previousFiles))
	var runs []run
	for level, infos := range levels {
		for index := range infos {
			info := &infos[index]
			t := x.addTable(info, previousTables, previousFiles)
			runs = addToRuns(runs, t)
			x.maxSequence = max(x.maxSequence, info.LargestSeqNum)
			f := t.file
			if info.SmallestSeqNum > previousSequence {
				f.summary = summary
				f.hasNewKeys.Store(summary.takeNewKeyTable(t.start))
			}
			f.isInLevel0 = level == 0
			if level > 0 {
				f.summary = nil
				f.hasNewKeys.Store(false)
			}
		}
	}
	summaries := selectSummaries(slices.Concat(runs...))
	for number, f := range previousFiles {
		if x.files[number] == nil {
			x.obsolete = append(x.obsolete, f)
		}
	}
	x.tableCount.Store(int64(len(x.tables)))
	x.setSummaryBytes(summaries)
	x.versionCount++
	x.version.Store(newVersion(x.versionCount, runs, summaries))
}

// addTable adds the table of info and its file, and keeps those that were listed before.
func (x *Index) addTable(
	info *pebble.SSTableInfo, previousTables map[uint64]*table, previousFiles map[uint64]*file,
) *table {
	fileNumber := uint64(info.BackingSSTNum)
	tableNumber := uint64(info.FileNum)
	f := cmp.Or(x.files[fileNumber], previousFiles[fileNumber])
	if f == nil {
		f = &file{index: x, name: info.BackingSSTNum.String() + ".sst"}
	}
	t := previousTables[tableNumber]
	if t == nil {
		t = newTable(f, info)
	}
	x.files[fileNumber] = f
	x.tables[tableNumber] = t
	return t
}

func (x *Index) setSummaryBytes(summaries []*Summary) {
	var size int64
	for _, summary := range summaries {
		size += int64(8 * len(summary.words))
	}
	x.usedBytes.Add(size - x.summaryBytes)
	x.summaryBytes = size
}

// NoteCompaction makes the next Maintain list the tables. It never blocks.
func (x *Index) NoteCompaction() { x.isStale.Store(true) }

// Maintain closes deleted tables, and unloads the least recently used ones if others need their memory.
// It should be called about twice a second.
func (x *Index) Maintain(db *pebble.DB) {
	if x.isStale.Load() {
		x.Refresh(db)
	}
	x.CloseObsoleteFiles()
	x.mutex.Lock()
	isStarved := x.unloadedCount.Load() > x.maintainedUnloadedCount
	x.maintainedUnloadedCount = x.unloadedCount.Load()
	files := slices.Collect(maps.Values(x.files))
	x.mutex.Unlock()
	x.resizeFilters(files)
	x.evictFiles(files, isStarved)
	x.tick.Add(1)
}

// CloseObsoleteFiles closes the files that no listed table uses. A deleted file keeps its disk space until then.
func (x *Index) CloseObsoleteFiles() {
	x.mutex.Lock()
	obsolete := x.obsolete
	x.obsolete = nil
	x.mutex.Unlock()
	for _, f := range obsolete {
		f.close()
	}
}

func (x *Index) evictFiles(files []*file, isStarved bool) {
	if !isStarved && x.usedBytes.Load() <= x.config.RetainedBudget {
		return
	}
	type candidate struct {
		file      *file
		idleTicks uint32
	}
	var candidates []candidate
	for _, f := range files {
		idleTicks := x.tick.Load() - f.lastUse.Load()
		if f.metadata.Load() != nil && (isStarved || idleTicks > maxIdleTicks) {
			candidates = append(candidates, candidate{f, idleTicks})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.idleTicks, a.idleTicks) })
	targetBytes := x.config.RetainedBudget
	targetCount := x.config.MaxFileCount
	if isStarved {
		targetBytes = x.config.Budget - x.config.Budget/evictionDivisor
		targetCount -= targetCount / evictionDivisor
	}
	for index := 0; index < len(candidates) && !x.isBelow(targetBytes, targetCount); index++ {
		candidates[index].file.unload()
	}
}

// isBelow reports whether the loaded files take less than byteCount and are fewer than fileCount.
func (x *Index) isBelow(byteCount int64, fileCount int) bool {
	return x.usedBytes.Load() < byteCount && x.loadedCount.Load() < int64(fileCount)
}

// GetStats never blocks.
func (x *Index) GetStats() Stats {
	return Stats{
		MemoryBytes:   x.usedBytes.Load(),
		TableCount:    int(x.tableCount.Load()),
		UnloadedCount: x.unloadedCount.Load(),
	}
}

// Close closes the files. The index must not be in use.
func (x *Index) Close() {
	x.setSummaryBytes(nil)
	for _, f := range slices.AppendSeq(x.obsolete, maps.Values(x.files)) {
		f.close()
	}
}

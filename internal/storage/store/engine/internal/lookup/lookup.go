// Package lookup reads keys and short ranges from the tables of package lsm with one read
// system call per table.
//
// It keeps the filter and the block index of each table in memory, or of those in use if not all fit, and stops at the
// newest table that has the key. It only saves time: whatever it cannot answer, because of its budget, a range deletion
// or any error, the caller reads with an [lsm.Iterator].
package lookup

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
)

const (
	// evictionDivisor is the inverse of the part of the budget that one call of Maintain frees. It bounds
	// the time spent on loading while the tables in use exceed the budget.
	evictionDivisor = 64
)

// Result is the outcome of [Reader.Get], or of a move of an [Iterator].
type Result uint8

// The results.
const (
	Unknown Result = iota // The caller must read the tables itself.
	Found
	Absent
	Deleted // An iterator is at a key whose newest version is a deletion.
)

// Config describes the files and the memory of an index.
type Config struct {
	FS vfs.FS
	// Budget bounds the memory of the loaded tables, in bytes.
	Budget int64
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
	// version is nil before the first Refresh.
	version       atomic.Pointer[version]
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
	// newFiles is those that the last Refresh has added, until LoadNewFiles.
	newFiles []*file
	// maintainedUnloadedCount is unloadedCount at the last call of Maintain.
	maintainedUnloadedCount uint64
	summaryBytes            int64

	// summaryMutex guards openSummary, to which the next ingestion adds its keys.
	summaryMutex sync.Mutex
	openSummary  *Summary
}

// New returns an index that knows no key until Refresh.
func New(config Config) *Index {
	return &Index{config: config, readers: sync.Pool{New: func() any { return &Reader{} }}}
}

// Refresh lists the tables of current. It follows each change of those. summary, unless it is nil, has all keys of the
// files that the change has added.
func (x *Index) Refresh(current *lsm.Version, summary *Summary) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.newFiles = nil
	previousTables := x.tables
	previousFiles := x.files
	x.tables = make(map[uint64]*table, len(previousTables))
	x.files = make(map[uint64]*file, len(previousFiles))
	runs := make([]run, len(current.Runs()))
	for runIndex, tables := range current.Runs() {
		for _, listed := range tables {
			t := x.addTable(listed, previousTables, previousFiles)
			runs[runIndex] = append(runs[runIndex], t)
			t.source.Store(listed)
			if !listed.IsInLevel0() {
				t.file.summary = nil
			} else if previousFiles[listed.File.Number] == nil {
				t.file.summary = summary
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

// addTable adds listed and its file, and keeps those that were listed before.
func (x *Index) addTable(listed *lsm.Table, previousTables map[uint64]*table, previousFiles map[uint64]*file) *table {
	f := cmp.Or(x.files[listed.File.Number], previousFiles[listed.File.Number])
	if f == nil {
		f = &file{index: x, source: listed.File}
		x.newFiles = append(x.newFiles, f)
	}
	t := previousTables[listed.Number]
	if t == nil {
		t = &table{
			file:  f,
			start: listed.Span.Start,
			end:   listed.Span.End,
			size:  uint64(listed.Size),
		}
	}
	x.files[listed.File.Number] = f
	x.tables[listed.Number] = t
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

// Maintain closes deleted tables, and unloads the least recently used ones if others need their memory.
// It should be called about twice a second.
func (x *Index) Maintain() {
	x.CloseObsoleteFiles()
	x.mutex.Lock()
	isStarved := x.unloadedCount.Load() > x.maintainedUnloadedCount
	x.maintainedUnloadedCount = x.unloadedCount.Load()
	files := slices.Collect(maps.Values(x.files))
	x.mutex.Unlock()
	x.resizeFilters(files)
	if isStarved {
		x.evictFiles(files)
	}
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

func (x *Index) evictFiles(files []*file) {
	type candidate struct {
		file      *file
		idleTicks uint32
	}
	var candidates []candidate
	for _, f := range files {
		idleTicks := x.tick.Load() - f.lastUse.Load()
		if f.metadata.Load() != nil {
			candidates = append(candidates, candidate{f, idleTicks})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.idleTicks, a.idleTicks) })
	targetBytes := x.config.Budget - x.config.Budget/evictionDivisor
	targetCount := x.config.MaxFileCount - x.config.MaxFileCount/evictionDivisor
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

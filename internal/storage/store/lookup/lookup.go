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
}

// New returns an index that knows no key until Refresh.
func New(config Config) *Index {
	return &Index{config: config, readers: sync.Pool{New: func() any { return &Reader{} }}}
}

// Refresh lists the tables of db. It must be called after each change of db's contents.
func (x *Index) Refresh(db *pebble.DB) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.isStale.Store(false)
	levels, err := db.SSTables()
	if err != nil {
		x.version.Store(nil)
		return
	}
	slices.Reverse(levels[0]) // Pebble lists the oldest first.
	tables := make(map[uint64]*table, len(x.tables))
	files := make(map[uint64]*file, len(x.files))
	var runs []run
	for _, infos := range levels {
		for index := range infos {
			info := &infos[index]
			f := cmp.Or(files[uint64(info.BackingSSTNum)], x.files[uint64(info.BackingSSTNum)])
			if f == nil {
				f = &file{index: x, name: info.BackingSSTNum.String() + ".sst"}
			}
			files[uint64(info.BackingSSTNum)] = f
			t := x.tables[uint64(info.FileNum)]
			if t == nil {
				t = newTable(f, info)
			}
			tables[uint64(info.FileNum)] = t
			runs = addToRuns(runs, t)
		}
	}
	for number, f := range x.files {
		if files[number] == nil {
			x.obsolete = append(x.obsolete, f)
		}
	}
	x.tables = tables
	x.files = files
	x.tableCount.Store(int64(len(tables)))
	x.versionCount++
	x.version.Store(newVersion(x.versionCount, runs))
}

// NoteCompaction makes the next Maintain list the tables. It never blocks.
func (x *Index) NoteCompaction() { x.isStale.Store(true) }

// Maintain closes deleted tables, and unloads the least recently used ones if others need their memory.
// It should be called about twice a second.
func (x *Index) Maintain(db *pebble.DB) {
	if x.isStale.Load() {
		x.Refresh(db)
	}
	x.mutex.Lock()
	obsolete := x.obsolete
	x.obsolete = nil
	isStarved := x.unloadedCount.Load() > x.maintainedUnloadedCount
	x.maintainedUnloadedCount = x.unloadedCount.Load()
	files := slices.Collect(maps.Values(x.files))
	x.mutex.Unlock()
	for _, f := range obsolete {
		f.close()
	}
	x.evictFiles(files, isStarved)
	x.tick.Add(1)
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
	if isStarved {
		targetBytes = x.config.Budget - x.config.Budget/evictionDivisor - 1
	}
	for index := 0; index < len(candidates) && x.usedBytes.Load() > targetBytes; index++ {
		candidates[index].file.unload()
	}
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
	for _, f := range slices.AppendSeq(x.obsolete, maps.Values(x.files)) {
		f.close()
	}
}

// Package lookup reads keys and short ranges from the sstables of a Pebble database with one read
// system call per table.
//
// It keeps the filter and the block index of each table in memory, stops at the newest table that
// has the key, and bypasses the block cache, whose upkeep costs more than the read. It only saves
// time: whatever it cannot answer, because of its budget, a range deletion or any error, the caller
// asks Pebble. See journal/cold-reads.md.
//
// The database must use the default comparer, row-oriented uncompressed blocks and no memtable.
package lookup

import (
	"bytes"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxDiskRatio is the size of the database, in budgets, above which the index is off. The tables of
// 128-byte values need about a seventieth of their size.
const maxDiskRatio = 96

// Result is the outcome of [Reader.Get], or of a move of an [Iterator].
type Result uint8

// The results.
const (
	Unknown Result = iota // The caller must ask Pebble.
	Found
	Absent
)

// Config describes the files and the memory of an index.
type Config struct {
	FS        vfs.FS
	Directory string
	// Budget bounds the memory of the loaded tables, in bytes. They take it from BlockCache.
	Budget     int64
	BlockCache *pebble.Cache
}

// Index tracks the tables of one database. It is safe for concurrent use.
type Index struct {
	config    Config
	isCurrent atomic.Bool
	usedBytes atomic.Int64
	readers   sync.Pool

	mutex      sync.Mutex
	isTooLarge bool
	tables     map[uint64]*table // By file number.
	// obsolete is closed by Maintain, because closing a deleted file takes milliseconds.
	obsolete []*table
	// runs is newest first, and immutable. The tables of a run are ordered and disjoint.
	runs [][]*table
	// isListed is false if runs does not describe the database.
	isListed bool
}

// New returns an index without tables.
func New(config Config) *Index {
	return &Index{config: config, readers: sync.Pool{New: func() any { return &Reader{} }}}
}

// Invalidate must be called after each change of the database's contents, and should be called
// after a table was deleted. It never blocks.
func (x *Index) Invalidate() { x.isCurrent.Store(false) }

// Maintain closes deleted tables, and turns the index off while diskBytes is far above its budget.
func (x *Index) Maintain(db *pebble.DB, diskBytes uint64) {
	x.mutex.Lock()
	if isTooLarge := diskBytes > uint64(x.config.Budget)*maxDiskRatio; isTooLarge != x.isTooLarge {
		x.isTooLarge = isTooLarge
		x.Invalidate()
	}
	if len(x.tables) > 0 {
		x.listTables(db)
	}
	obsolete := x.obsolete
	x.obsolete = nil
	x.mutex.Unlock()
	for _, t := range obsolete {
		t.close()
	}
}

// Close closes the files. The index must not be in use.
func (x *Index) Close() {
	for _, t := range slices.AppendSeq(x.obsolete, maps.Values(x.tables)) {
		t.close()
	}
}

// listTables brings runs up to date. The caller holds the mutex.
func (x *Index) listTables(db *pebble.DB) {
	if x.isCurrent.Swap(true) {
		return
	}
	var levels [][]pebble.SSTableInfo
	if !x.isTooLarge {
		levels, _ = db.SSTables() // After an error there are no levels, and Pebble answers.
	}
	previous := x.tables
	x.tables, x.runs, x.isListed = map[uint64]*table{}, nil, len(levels) > 0
	for level, infos := range levels {
		if level == 0 {
			slices.Reverse(infos) // Pebble lists the oldest first.
		}
		for index := range infos {
			number := uint64(infos[index].FileNum)
			t := previous[number]
			if t == nil {
				t = newTable(x, &infos[index])
			}
			delete(previous, number)
			x.tables[number], x.runs = t, addToRuns(x.runs, t)
		}
	}
	x.obsolete = slices.AppendSeq(x.obsolete, maps.Values(previous))
}

// searchRun returns the index of the first table of run that does not end before key.
func searchRun(run []*table, key []byte) int {
	return sort.Search(len(run), func(index int) bool { return bytes.Compare(run[index].largest, key) >= 0 })
}

// findTable returns the table of run whose bounds contain key, or nil.
func findTable(run []*table, key []byte) *table {
	if index := searchRun(run, key); index < len(run) && bytes.Compare(run[index].smallest, key) <= 0 {
		return run[index]
	}
	return nil
}

// addToRuns adds t, which is older than every table that it overlaps, to the first run that follows
// all those tables.
func addToRuns(runs [][]*table, t *table) [][]*table {
	target := len(runs)
	for ; target > 0; target-- {
		run := runs[target-1]
		if index := searchRun(run, t.smallest); index < len(run) && bytes.Compare(run[index].smallest, t.largest) <= 0 {
			break
		}
	}
	if target == len(runs) {
		return append(runs, []*table{t})
	}
	runs[target] = slices.Insert(runs[target], searchRun(runs[target], t.smallest), t)
	return runs
}

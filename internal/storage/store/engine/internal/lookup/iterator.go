package lookup

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/blockio"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
)

// maxReadAheadSize bounds one read of several blocks, and the buffer that an idle cursor keeps.
const maxReadAheadSize = 64 << 10

// Extent is an amount of consecutive records. It ends at the first bound that is reached.
type Extent struct{ RecordCount, ByteCount int }

// EstimateEnd appends to buffer a key before which the tables are likely to hold extent after start.
// It appends nothing if no loaded table holds that much. It never blocks.
func (r *Reader) EstimateEnd(buffer, start []byte, extent Extent) []byte {
	if r == nil {
		return buffer
	}
	offset := len(buffer)
	for _, run := range r.version.runs {
		index := run.search(start)
		if index == len(run) {
			continue
		}
		if loaded := run[index].file.metadata.Load(); loaded != nil {
			r.estimate = loaded.blocks.estimateEnd(r.estimate[:0], maxKey(start, run[index].start), extent)
			if keyspace.CompareEnds(r.estimate, buffer[offset:]) < 0 {
				buffer = append(buffer[:offset], r.estimate...)
			}
		}
	}
	return buffer
}

func maxKey(a, b []byte) []byte {
	if bytes.Compare(a, b) < 0 {
		return b
	}
	return a
}

// Iterator yields the keys of one version of the database in ascending order, deleted ones included, so
// that each step takes a bounded time. It reads the adjacent blocks of a table with one system call.
type Iterator struct {
	reader *Reader
	runs   []run
	end    []byte
	extent Extent
	// position is the least key that has been neither yielded nor skipped.
	position []byte
	// readAheadEnd is the estimated end of extent, or empty.
	readAheadEnd []byte
	// unknownStart is the start of the first range deletion in the opened tables, or nil.
	unknownStart []byte
	cursors      []cursor // By run.
	// order is the cursors that are not exhausted, by key and then newest first.
	order []orderedCursor
	// prefix begins every key from the last seek up to end.
	prefix []byte
	// The abbreviations of position and end spare most comparisons with those.
	positionAbbreviation, endAbbreviation uint64
	// current is the cursor of the last key that was yielded, or nil.
	current *cursor
	// openedCount is the tables that the iterator has read.
	openedCount int
}

// orderedCursor is a cursor with the abbreviation of its key after the iterator's prefix, so that most
// comparisons read no key.
type orderedCursor struct {
	abbreviation uint64
	// age is the index of the cursor. A pointer would make each move of order a write barrier.
	age int
}

// cursor is a position in one run.
type cursor struct {
	tables []*table // The current table and its successors.
	// blocks is nil while tables[0] is closed. key is then the least key that the cursor may have.
	blocks     *blockIndex
	key, value []byte
	kind       pebble.InternalKeyKind
	// buffer holds the blocks from blockIndex up to bufferedEnd. It starts at bufferOffset of the file.
	blockIndex, bufferedEnd int
	// lastBlockIndex is the block in which tables[0] ends.
	lastBlockIndex int
	buffer         []byte
	bufferOffset   uint64
	pairs          rowblk.Iter
	// preloaded is the extent of preloadedFile that buffer has before its first use, unless that file is nil.
	preloaded     block.Handle
	preloadedFile *file
	// isReopened is set if the cursor has given up its buffer within tables[0]; see detachBuffer.
	isReopened bool
	// copies, unless empty, replaces pairs. It is the rest of a result of [lsm.CopySmallPairs].
	copies []lsm.Pair
}

// NewIterator returns the reader's only iterator, for the keys before end. The caller expects to
// read extent. The iterator keeps end, and is valid until the reader is closed.
func (r *Reader) NewIterator(end []byte, extent Extent) *Iterator {
	i := &r.iterator
	i.reader = r
	i.runs = r.version.runs
	i.end = end
	i.extent = extent
	i.openedCount = 0
	if len(i.cursors) < len(r.version.runs) {
		i.cursors = make([]cursor, len(r.version.runs))
	}
	return i
}

// release drops the references to tables, and large buffers.
func (i *Iterator) release() {
	if i.reader == nil {
		return
	}
	for index := range i.reader.version.runs {
		c := &i.cursors[index]
		c.tables = nil
		c.blocks = nil
		c.preloadedFile = nil
		c.copies = nil
		if c.hasLargeBuffer() {
			*c = cursor{}
		}
	}
	i.reader = nil
	i.runs = nil
	i.end = nil
	i.prefix = nil
}

// SeekGE moves to the first key that is not below key. It returns [Absent] if there is none. After
// [Unknown], the caller continues with an [lsm.Iterator] from [Iterator.Position].
func (i *Iterator) SeekGE(key []byte) Result {
	i.position = append(i.position[:0], key...)
	i.unknownStart = nil
	i.order = i.order[:0]
	i.readAheadEnd = i.reader.EstimateEnd(i.readAheadEnd[:0], i.position, i.extent)
	i.prefix = i.end[:keyspace.MeasureCommonPrefix(key, i.end)]
	i.positionAbbreviation = i.abbreviate(key)
	i.endAbbreviation = i.abbreviate(i.end)
	i.current = nil
	for age, run := range i.runs {
		c := &i.cursors[age]
		c.setTables(run[run.search(i.position):])
		i.order = slices.Insert(i.order, 0, orderedCursor{age: age})
		i.restoreOrder()
	}
	i.preloadTables()
	return i.Next()
}

// preloadTables reads the first extent of each table that contains position, with the disk reads in flight at the same
// time. After any failure, the cursor's own read decides.
func (i *Iterator) preloadTables() {
	if len(i.order) < 2 || len(i.order) > blockio.MaxBatchCount || !keyspace.IsBeforeEnd(i.position, i.end) {
		return
	}
	batch := &i.reader.batch
	var memory [blockio.MaxBatchCount]*cursor
	queued := memory[:0]
	for _, ordered := range i.order {
		c := &i.cursors[ordered.age]
		c.preloadedFile = nil
		t := c.tables[0]
		if bytes.Compare(t.start, i.position) > 0 {
			continue
		}
		loaded := t.file.getMetadata()
		if loaded == nil {
			continue
		}
		first := loaded.blocks.findBlock(i.position)
		c.preloaded = loaded.blocks.getExtent(first, i.selectExtentEnd(loaded.blocks, first, loaded.blocks.findBlock(t.end)))
		if c.preloaded.Length > maxReadAheadSize {
			continue
		}
		switch t.file.readInto(resizeBuffer(&c.buffer, c.preloaded), int64(c.preloaded.Offset), batch) {
		case readFromMemory:
			c.preloadedFile = t.file
		case readQueued:
			queued = append(queued, c)
		}
	}
	batch.Wait()
	for index, c := range queued {
		data, isFromDisk := batch.GetResult(index)
		if isFromDisk {
			i.reader.cost.DiskReadCount++
		}
		if copy(c.buffer, data) == len(c.buffer) {
			c.preloadedFile = c.tables[0].file
		}
	}
	batch.Reset()
}

// Next moves to the next key. Its results are those of [Iterator.SeekGE].
func (i *Iterator) Next() Result {
	for len(i.order) > 0 {
		c := &i.cursors[i.order[0].age]
		abbreviation := i.order[0].abbreviation
		isBeforeEnd := abbreviation < i.endAbbreviation || keyspace.IsBeforeEnd(c.key, i.end)
		isPassed := c == i.current || abbreviation <= i.positionAbbreviation && bytes.Compare(c.key, i.position) < 0
		if isPassed || c.blocks == nil && isBeforeEnd {
			i.current = nil
			if !i.advanceCursor(c) {
				return Unknown
			}
			i.restoreOrder()
			continue
		}
		if !isBeforeEnd {
			break
		}
		result := classifyKind(c.kind)
		if result == Unknown || !keyspace.IsBeforeEnd(c.key, i.unknownStart) {
			return Unknown
		}
		// The older versions of the key now precede position.
		i.position = append(append(i.position[:0], c.key...), 0)
		i.positionAbbreviation = abbreviation
		i.current = c
		return result
	}
	return Absent
}

// Key returns the current key, which is valid until the iterator moves.
func (i *Iterator) Key() []byte { return i.current.key }

// Value returns the current value, which is valid until the iterator moves.
func (i *Iterator) Value() []byte { return i.current.value }

// OpenedCount returns the number of tables that the iterator has read.
func (i *Iterator) OpenedCount() int { return i.openedCount }

// Position returns the least key that the iterator has not passed.
func (i *Iterator) Position() []byte { return i.position }

// restoreOrder moves the first cursor to its index in order, or removes it if it is exhausted.
func (i *Iterator) restoreOrder() {
	moved := i.order[0]
	others := i.order[1:]
	c := &i.cursors[moved.age]
	if len(c.tables) == 0 {
		i.order = slices.Delete(i.order, 0, 1)
		return
	}
	moved.abbreviation = i.abbreviate(c.key)
	index := 0
	for size := len(others); size > 0; size /= 2 { // A branch in this search would be mispredicted.
		_, isBelow := bits.Sub64(others[index+size/2].abbreviation, moved.abbreviation, 0)
		index += (size - size/2) & -int(isBelow)
	}
	for ; index < len(others) && others[index].abbreviation == moved.abbreviation; index++ {
		if age := others[index].age; cmp.Or(bytes.Compare(c.key, i.cursors[age].key), moved.age-age) < 0 {
			break
		}
	}
	copy(i.order, others[:index])
	i.order[index] = moved
}

// abbreviate returns an integer that does not decrease with key.
func (i *Iterator) abbreviate(key []byte) uint64 {
	if suffix, hasPrefix := bytes.CutPrefix(key, i.prefix); hasPrefix {
		return keyspace.Abbreviate(suffix)
	}
	return uint64(max(bytes.Compare(key, i.prefix), 0)) * math.MaxUint64
}

func (c *cursor) setTables(tables []*table) {
	c.tables = tables
	c.blocks = nil
	c.isReopened = false
	c.copies = nil
	if len(tables) > 0 {
		c.key = tables[0].start
	}
}

// setPair moves c to a pair of its file, or to the next table if the pair lies beyond the current one.
func (c *cursor) setPair(key pebble.InternalKey, value []byte) {
	if c.blockIndex >= c.lastBlockIndex && bytes.Compare(key.UserKey, c.tables[0].end) >= 0 {
		c.setTables(c.tables[1:])
		return
	}
	c.key = key.UserKey
	c.kind = key.Kind()
	c.value = value
}

// advanceCursor moves c towards position. It returns false if only an [lsm.Iterator] can read c's table.
func (i *Iterator) advanceCursor(c *cursor) bool {
	start := i.position
	if len(c.copies) > 0 {
		c.takeCopy()
		return true
	} else if c.blocks == nil {
		start = maxKey(start, c.key)
		if !i.openTable(c, start) {
			return false
		}
	} else if pair := c.pairs.Next(); pair != nil {
		c.setPair(pair.K, pair.InPlaceValue())
		return true
	} else {
		c.blockIndex++
	}
	for ; c.blockIndex <= c.lastBlockIndex; c.blockIndex++ {
		if c.blockIndex >= c.bufferedEnd && !i.readAhead(c) {
			return false
		}
		handle := c.blocks.getHandle(c.blockIndex)
		if initPairs(&c.pairs, c.buffer[handle.Offset-c.bufferOffset:], handle) != nil {
			return false
		}
		if pair := c.pairs.SeekGE(start, 0); pair != nil {
			c.setPair(pair.K, pair.InPlaceValue())
			return true
		}
	}
	c.setTables(c.tables[1:])
	return true
}

// openTable selects the block of start in c's table, and notes the table's range deletions.
func (i *Iterator) openTable(c *cursor, start []byte) bool {
	t := c.tables[0]
	loaded := t.file.getMetadata()
	if loaded == nil {
		return false
	}
	spans := loaded.deletedSpans
	index := sort.Search(len(spans), func(index int) bool { return bytes.Compare(start, spans[index].End) < 0 })
	if index < len(spans) && bytes.Compare(spans[index].Start, t.end) < 0 {
		if deletedStart := maxKey(spans[index].Start, t.start); keyspace.IsBeforeEnd(deletedStart, i.unknownStart) {
			i.unknownStart = deletedStart
		}
	}
	c.blocks = loaded.blocks
	c.blockIndex = loaded.blocks.findBlock(start)
	c.lastBlockIndex = loaded.blocks.findBlock(t.end)
	c.bufferedEnd = 0
	if !c.isReopened {
		i.openedCount++
	}
	return true
}

// readAhead reads c's block, and its successors up to readAheadEnd.
func (i *Iterator) readAhead(c *cursor) bool {
	if !keyspace.IsBeforeEnd(i.position, i.readAheadEnd) {
		i.readAheadEnd = i.reader.EstimateEnd(i.readAheadEnd[:0], i.position, i.extent)
	}
	c.bufferedEnd = i.selectExtentEnd(c.blocks, c.blockIndex, c.lastBlockIndex)
	extent := c.blocks.getExtent(c.blockIndex, c.bufferedEnd)
	c.bufferOffset = extent.Offset
	isPreloaded := c.preloadedFile == c.tables[0].file && c.preloaded == extent
	c.preloadedFile = nil
	if extent.Length > maxReadAheadSize {
		i.limitLargeBuffers(c, int(extent.Length)+block.TrailerLen)
	}
	return isPreloaded || i.reader.readBlocks(c.tables[0].file, extent, &c.buffer)
}

// selectExtentEnd returns the index of the block after those that one read takes, from first up to last.
func (i *Iterator) selectExtentEnd(blocks *blockIndex, first, last int) int {
	end := i.end
	if keyspace.CompareEnds(i.readAheadEnd, end) < 0 {
		end = i.readAheadEnd
	}
	if len(end) > 0 {
		last = min(last, blocks.findBlock(end))
	}
	next := first + 1
	for next <= last && blocks.getExtent(first, next+1).Length <= maxReadAheadSize {
		next++
	}
	return next
}

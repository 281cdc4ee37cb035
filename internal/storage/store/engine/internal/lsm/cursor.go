package lsm

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/blockio"
)

// A cursor first reads one block. Each further read takes readAheadFactor times as much, up to maxReadAheadSize.
const (
	readAheadFactor  = 4
	maxReadAheadSize = blockio.MaxExtentSize
	// prefetchDistance is how far the kernel is then asked to read beyond that.
	prefetchDistance = 4 * maxReadAheadSize
)

// cursor is a position in one run.
type cursor struct {
	// tables is the current table and its successors. It is empty once the cursor is exhausted.
	tables Run
	// age is the index of the run.
	age int
	// key is the least key that the cursor may have, if file is closed. Otherwise the other fields describe its pair.
	key, value []byte
	trailer    pebble.InternalKeyTrailer
	// abbreviation is that of key after the prefix of the iterator.
	abbreviation uint64
	// end is where the current table ends for the iterator.
	end []byte

	file openFile
	// partitions is those that follow the one of blocks.
	partitions []indexEntry
	// blocks is the data blocks after the one of pairs. If hasLastBlock, the last of them may reach end.
	blocks, blockBuffer []block.Handle
	hasLastBlock        bool
	readAheadSize       uint64
	// prefetchEnd is the offset up to which the kernel has been asked to read.
	prefetchEnd uint64
	pairs       rowblk.Iter
	// sequence is open while a merge reads a table that the page cache lacks.
	sequence blockio.Sequence
	// hasLargeBuffer is set if the memory of file has held a large block.
	hasLargeBuffer bool
	// isReopened is set once the cursor has given up a buffer, and so may open a table twice.
	isReopened bool
	// copies, unless empty, replaces pairs. It is the rest of a result of [CopySmallPairs].
	copies []Pair
}

func (c *cursor) isOpen() bool { return c.file.handle != nil }

func (c *cursor) close() {
	c.copies = nil
	c.sequence.Close()
	c.file.close()
}

// reset moves c before the first key of tables from start on.
func (c *cursor) reset(tables Run, start []byte) {
	c.close()
	c.tables = tables[tables.search(start):]
	c.key = start
	if len(c.tables) > 0 && bytes.Compare(start, c.tables[0].Span.Start) < 0 {
		c.key = c.tables[0].Span.Start
	}
}

func (c *cursor) finishTable() { c.reset(c.tables, c.tables[0].Span.End) }

// openTable moves c to the first pair of its table from key up to end, or before the next table. It returns the
// range deletions of the table's file. usage is nil, unless the iterator is that of a merge and so reads up to end.
func (c *cursor) openTable(end []byte, usage *pageCacheUsage) ([]rangeDeletion, error) {
	t := c.tables[0]
	if err := c.file.open(t.File); err != nil {
		return nil, err
	}
	x, err := c.file.getIndex()
	if err != nil {
		return nil, err
	}
	c.end = t.Span.Intersect(keyspace.Span{End: end}).End
	c.partitions = x.partitions[x.findPartition(c.key):]
	c.blocks = nil
	c.prefetchEnd = 0
	c.hasLastBlock = false
	if usage != nil {
		if err := c.planReads(usage); err != nil {
			return nil, err
		}
	}
	return x.rangeDeletions, c.loadNextBlock(c.key)
}

// pageCacheUsage is the bytes of a merge's inputs that the page cache seems to have, and to lack.
type pageCacheUsage struct{ cachedBytes, coldBytes uint64 }

// planReads lists all blocks up to end with one read of the index, and selects how to read them.
func (c *cursor) planReads(usage *pageCacheUsage) error {
	last := 0
	for last+1 < len(c.partitions) && bytes.Compare(c.partitions[last].separator, c.end) < 0 {
		last++
	}
	err := c.file.fillBuffer(c.partitions[0].handle.Offset, getBlockEnd(c.partitions[last].handle))
	for err == nil && len(c.partitions) > 0 && !c.hasLastBlock {
		err = c.loadPartition(c.key)
	}
	if err != nil || len(c.blocks) == 0 {
		return err
	}
	size := getBlockEnd(c.blocks[len(c.blocks)-1]) - c.blocks[0].Offset
	if blockio.IsCold(c.file.handle, int64(c.blocks[len(c.blocks)/2].Offset)) {
		usage.coldBytes += size
		c.sequence.Open(c.file.handle)
	} else {
		usage.cachedBytes += size
	}
	return nil
}

// advance moves an open cursor to its next pair, or before the next table.
func (c *cursor) advance() error {
	if len(c.copies) > 0 {
		c.takeCopy()
		return nil
	}
	pair := c.pairs.Next()
	if pair == nil {
		return c.loadNextBlock(nil)
	}
	c.setPair(pair.K, pair.InPlaceValue())
	return nil
}

func (c *cursor) setPair(key pebble.InternalKey, value []byte) {
	if c.hasLastBlock && len(c.blocks) == 0 && bytes.Compare(key.UserKey, c.end) >= 0 {
		c.finishTable()
		return
	}
	c.key = key.UserKey
	c.trailer = key.Trailer
	c.value = value
}

// loadNextBlock moves c to the first pair from start on in the remaining blocks, or before the next table.
func (c *cursor) loadNextBlock(start []byte) error {
	for len(c.blocks) > 0 || len(c.partitions) > 0 && !c.hasLastBlock {
		if len(c.blocks) == 0 {
			if err := c.loadPartition(start); err != nil {
				return err
			}
			continue
		}
		if err := c.readAhead(); err != nil {
			return err
		}
		if err := c.file.initPairs(&c.pairs, c.blocks[0]); err != nil {
			return err
		}
		c.hasLargeBuffer = c.hasLargeBuffer || c.blocks[0].Length > largeBlockSize
		c.blocks = c.blocks[1:]
		c.pairs.SetHasValuePrefix(true)
		pair := c.pairs.First()
		if pair != nil && start != nil {
			pair = c.pairs.SeekGE(start, 0)
		}
		if pair != nil {
			c.setPair(pair.K, pair.InPlaceValue())
			return nil
		}
	}
	c.finishTable()
	return nil
}

// loadPartition extends blocks by those of the next partition that may have keys from start up to end.
func (c *cursor) loadPartition(start []byte) error {
	handle := c.partitions[0].handle
	c.partitions = c.partitions[1:]
	c.blockBuffer = c.blockBuffer[:len(c.blocks)]
	err := c.file.visitIndexBlock(handle, start, func(separator []byte, handle block.Handle) bool {
		c.blockBuffer = append(c.blockBuffer, handle)
		c.hasLastBlock = bytes.Compare(separator, c.end) >= 0
		return !c.hasLastBlock
	})
	c.blocks = c.blockBuffer
	return err
}

// readAhead buffers the first of blocks, and some of the following.
func (c *cursor) readAhead() error {
	if c.file.isBuffered(c.blocks[0]) {
		return nil
	}
	start, end, count := selectExtent(c.blocks, c.readAheadSize)
	if c.sequence.IsOpen() {
		c.file.buffer = c.sequence.Read(int64(start), int(end-start))
		c.file.bufferOffset = start
		if count < len(c.blocks) {
			nextStart, nextEnd, _ := selectExtent(c.blocks[count:], c.readAheadSize)
			c.sequence.StartRead(int64(nextStart), int(nextEnd-nextStart))
		}
		if c.file.buffer != nil {
			return nil
		}
	}
	if c.readAheadSize == maxReadAheadSize && !c.hasLastBlock && !c.sequence.IsOpen() {
		// The disk then works while the buffer is read.
		for c.prefetchEnd = max(c.prefetchEnd, end); c.prefetchEnd < end+prefetchDistance; {
			_ = c.file.handle.Prefetch(int64(c.prefetchEnd), maxReadAheadSize)
			c.prefetchEnd += maxReadAheadSize
		}
	}
	c.readAheadSize = min(max(readAheadFactor*(end-start), c.readAheadSize), maxReadAheadSize)
	return c.file.fillBuffer(start, end)
}

// selectExtent returns the bytes of the first count of blocks. That is one block, or else at most maxSize.
func selectExtent(blocks []block.Handle, maxSize uint64) (start, end uint64, count int) {
	start = blocks[0].Offset
	count = 1
	for count < len(blocks) && getBlockEnd(blocks[count])-start <= maxSize {
		count++
	}
	return start, getBlockEnd(blocks[count-1]), count
}

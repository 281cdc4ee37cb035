package lsm

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// A cursor first reads one block. Each further read takes readAheadFactor times as much, up to maxReadAheadSize.
const (
	readAheadFactor  = 4
	maxReadAheadSize = 256 << 10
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
}

func (c *cursor) isOpen() bool { return c.file.handle != nil }

// reset moves c before the first key of tables from start on.
func (c *cursor) reset(tables Run, start []byte) {
	c.file.close()
	c.tables = tables[tables.search(start):]
	c.key = start
	if len(c.tables) > 0 && bytes.Compare(start, c.tables[0].Span.Start) < 0 {
		c.key = c.tables[0].Span.Start
	}
}

func (c *cursor) finishTable() { c.reset(c.tables, c.tables[0].Span.End) }

// openTable moves c to the first pair of its table from key up to end, or before the next table. It returns the
// range deletions of the table's file.
func (c *cursor) openTable(end []byte) ([]rangeDeletion, error) {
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
	return x.rangeDeletions, c.loadNextBlock(c.key)
}

// advance moves an open cursor to its next pair, or before the next table.
func (c *cursor) advance() error {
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

// loadPartition sets blocks to those of the next partition that may have keys from start up to end.
func (c *cursor) loadPartition(start []byte) error {
	handle := c.partitions[0].handle
	c.partitions = c.partitions[1:]
	c.blockBuffer = c.blockBuffer[:0]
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
	start := c.blocks[0].Offset
	last := 0
	for last+1 < len(c.blocks) && getBlockEnd(c.blocks[last+1])-start <= c.readAheadSize {
		last++
	}
	end := getBlockEnd(c.blocks[last])
	if c.readAheadSize == maxReadAheadSize && !c.hasLastBlock { // The disk then works while the buffer is merged.
		for c.prefetchEnd = max(c.prefetchEnd, end); c.prefetchEnd < end+prefetchDistance; {
			_ = c.file.handle.Prefetch(int64(c.prefetchEnd), maxReadAheadSize)
			c.prefetchEnd += maxReadAheadSize
		}
	}
	c.readAheadSize = min(max(readAheadFactor*(end-start), c.readAheadSize), maxReadAheadSize)
	return c.file.fillBuffer(start, end)
}

package lookup

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
)

func (c *cursor) hasLargeBuffer() bool { return cap(c.buffer) > 2*maxReadAheadSize }

// limitLargeBuffers precedes a read of size bytes by reader, the first cursor. It takes the buffers of the cursors that
// will need them last, and reader reuses one.
func (i *Iterator) limitLargeBuffers(reader *cursor, size int) {
	for {
		totalSize := max(size, cap(reader.buffer))
		var last *cursor
		for index := range i.runs {
			if c := &i.cursors[index]; c != reader && c.hasLargeBuffer() {
				totalSize += cap(c.buffer)
				if last == nil || !c.usesBuffer() || last.usesBuffer() && bytes.Compare(c.key, last.key) > 0 {
					last = c
				}
			}
		}
		if last == nil || totalSize <= lsm.MaxLargeBufferBytes {
			return
		}
		if buffer := last.detachBuffer(); cap(buffer) > cap(reader.buffer) {
			reader.buffer = buffer
		}
	}
}

func (c *cursor) usesBuffer() bool { return c.blocks != nil && len(c.copies) == 0 }

// detachBuffer returns c's buffer, which c no longer uses. It does not change c's key, so the cursors stay in order.
func (c *cursor) detachBuffer() []byte {
	if c.usesBuffer() {
		current := lsm.Pair{Key: c.key, Value: c.value, Trailer: pebble.MakeInternalKeyTrailer(0, c.kind)}
		c.copies = lsm.CopySmallPairs(current, &c.pairs, c.tables[0].end)
		c.isReopened = true
		c.takeCopy()
	}
	buffer := c.buffer
	c.buffer = nil
	c.pairs = rowblk.Iter{}
	c.preloadedFile = nil
	return buffer
}

// takeCopy moves c to the first of its copies. After the last, c's table is closed.
func (c *cursor) takeCopy() {
	next := c.copies[0]
	c.copies = c.copies[1:]
	c.key = next.Key
	c.value = next.Value
	c.kind = next.Trailer.Kind()
	if len(c.copies) == 0 {
		c.blocks = nil
	}
}

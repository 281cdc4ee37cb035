package lsm

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// MaxLargeBufferBytes bounds the buffers in which an iterator keeps large blocks, unless one block exceeds it. A
	// block holds a whole value, dozens of tables may overlap, and dozens of scans run at once. So a buffer for each
	// table would exceed the node's memory budget.
	MaxLargeBufferBytes = 1 << 20
	largeBlockSize      = 64 << 10
	// maxCopiedBytes bounds the small pairs that a cursor keeps of a large block. Without them, two tables whose keys
	// alternate would read their blocks again for each key.
	maxCopiedBytes = 8 << 10
)

// Pair is an entry of a data block.
type Pair struct {
	Key, Value []byte
	Trailer    pebble.InternalKeyTrailer
}

// CopySmallPairs returns copies of current and of the next of pairs, up to end or to a large value. Its last element
// has only a key, from which the table has the remaining pairs.
func CopySmallPairs(current Pair, pairs *rowblk.Iter, end []byte) (copies []Pair) {
	for size := 0; ; {
		size += len(current.Key) + len(current.Value)
		if size > maxCopiedBytes {
			return append(copies, Pair{Key: bytes.Clone(current.Key)})
		}
		copied := Pair{Key: bytes.Clone(current.Key), Value: bytes.Clone(current.Value), Trailer: current.Trailer}
		copies = append(copies, copied)
		next := pairs.Next()
		if next == nil || !keyspace.IsBeforeEnd(next.K.UserKey, end) {
			return append(copies, Pair{Key: keyspace.NextKey(copied.Key)})
		}
		current = Pair{Key: next.K.UserKey, Value: next.InPlaceValue(), Trailer: next.K.Trailer}
	}
}

// limitLargeBuffers takes the buffers of the cursors that will need them last. It leaves that of the first cursor.
func (i *Iterator) limitLargeBuffers() {
	for len(i.heap) > 0 {
		totalSize := 0
		var last *cursor
		for index := range i.cursors {
			c := &i.cursors[index]
			if !c.hasLargeBuffer {
				continue
			}
			totalSize += cap(c.file.memory)
			if c != i.heap[0] && (last == nil || !c.isOpen() || last.isOpen() && last.isBeforeInTie(c)) {
				last = c
			}
		}
		if last == nil || totalSize <= MaxLargeBufferBytes {
			return
		}
		i.spareMemory = last.detachBuffer()
	}
}

// detachBuffer returns c's memory, which c no longer uses. It does not change c's key, so the heap stays in order.
func (c *cursor) detachBuffer() (memory []byte) {
	if c.isOpen() {
		c.copies = CopySmallPairs(Pair{Key: c.key, Value: c.value, Trailer: c.trailer}, &c.pairs, c.end)
		c.isReopened = true
		c.takeCopy()
	} else {
		c.value = nil
	}
	memory = c.file.memory
	c.file.memory = nil
	c.file.buffer = nil
	c.pairs = rowblk.Iter{}
	c.hasLargeBuffer = false
	return memory
}

// takeCopy moves c to the first of its copies. At the last, it closes c's table.
func (c *cursor) takeCopy() {
	next := c.copies[0]
	c.copies = c.copies[1:]
	c.key = next.Key
	c.value = next.Value
	c.trailer = next.Trailer
	if len(c.copies) == 0 {
		c.reset(c.tables, next.Key)
	}
}

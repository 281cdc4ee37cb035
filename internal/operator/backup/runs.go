package backup

import (
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A merge holds one block of each run.
const runBlockSize = 32 << 10

// sortedRun is encoded records in the order of their keys, and then of their lines. The revision of each is its line.
type sortedRun struct {
	contents io.ReaderAt
	blocks   []runBlock
}

type runBlock struct {
	firstKey []byte
	offset   int64
	size     int
	hash     uint64
}

// runBuilder collects the records of one run.
type runBuilder struct {
	records []byte
	entries []sortEntry
}

type sortEntry struct {
	// abbreviation is the first bytes of the key after those that all keys share.
	abbreviation uint64
	offset, size uint32
}

func (b *runBuilder) add(lineNumber int64, record wire.Record) {
	record.Revision = uint64(lineNumber)
	offset := len(b.records)
	b.records = record.Append(b.records)
	b.entries = append(b.entries, sortEntry{offset: uint32(offset), size: uint32(len(b.records) - offset)})
}

func (b *runBuilder) getKey(entry sortEntry) []byte {
	keySize, headerSize := binary.Uvarint(b.records[entry.offset:])
	return b.records[int(entry.offset)+headerSize:][:keySize]
}

// sort requires that the records were added in the order of their lines.
func (b *runBuilder) sort() {
	shared := b.getKey(b.entries[0])
	for _, entry := range b.entries {
		if key := b.getKey(entry); !bytes.HasPrefix(key, shared) {
			shared = shared[:keyspace.MeasureCommonPrefix(shared, key)]
		}
	}
	for index, entry := range b.entries {
		var padded [8]byte
		copy(padded[:], b.getKey(entry)[len(shared):])
		b.entries[index].abbreviation = binary.BigEndian.Uint64(padded[:])
	}
	slices.SortFunc(b.entries, func(first, second sortEntry) int {
		if first.abbreviation != second.abbreviation {
			return cmp.Compare(first.abbreviation, second.abbreviation)
		}
		return cmp.Or(bytes.Compare(b.getKey(first), b.getKey(second)), cmp.Compare(first.offset, second.offset))
	})
}

// writeRun sorts the records, writes them in blocks, and empties b. The blocks have offsets from 0 on.
func (b *runBuilder) writeRun(output io.Writer) (blocks []runBlock, err error) {
	b.sort()
	var block []byte
	var offset int64
	for rest := b.entries; len(rest) > 0 && err == nil; offset += int64(len(block)) {
		firstKey := bytes.Clone(b.getKey(rest[0]))
		for block = block[:0]; len(rest) > 0 && len(block) < runBlockSize; rest = rest[1:] {
			block = append(block, b.records[rest[0].offset:][:rest[0].size]...)
		}
		blocks = append(blocks, runBlock{firstKey, offset, len(block), xxhash.Sum64(block)})
		_, err = output.Write(block)
	}
	*b = runBuilder{b.records[:0], b.entries[:0]}
	return blocks, err
}

// runCursor reads the records of one run within a span.
type runCursor struct {
	contents io.ReaderAt
	// blocks and unread, which is in buffer, follow record.
	blocks         []runBlock
	unread, buffer []byte
	record         wire.Record
}

// advance reports whether the run has another record.
func (c *runCursor) advance() (bool, error) {
	if len(c.unread) == 0 {
		if len(c.blocks) == 0 {
			return false, nil
		}
		block := c.blocks[0]
		c.blocks = c.blocks[1:]
		c.buffer = slices.Grow(c.buffer[:0], block.size)[:block.size]
		if _, err := c.contents.ReadAt(c.buffer, block.offset); err != nil {
			return false, fmt.Errorf("read the sorted records: %w", err)
		}
		if xxhash.Sum64(c.buffer) != block.hash {
			return false, errors.New("the temporary file of the sorted records is damaged")
		}
		c.unread = c.buffer
	}
	size, err := c.record.Decode(c.unread)
	c.unread = c.unread[size:]
	return err == nil, err
}

// seek returns a cursor at the first record from start on, or nil.
func (r sortedRun) seek(start []byte) (*runCursor, error) {
	index := sort.Search(len(r.blocks), func(index int) bool {
		return bytes.Compare(r.blocks[index].firstKey, start) >= 0
	})
	cursor := &runCursor{contents: r.contents, blocks: r.blocks[max(index-1, 0):]}
	for {
		if hasRecord, err := cursor.advance(); !hasRecord {
			return nil, err
		}
		if bytes.Compare(cursor.record.Key, start) >= 0 {
			return cursor, nil
		}
	}
}

// cursorHeap has the lowest key first, and of that the lowest line.
type cursorHeap []*runCursor

func (h cursorHeap) Len() int      { return len(h) }
func (h cursorHeap) Swap(a, b int) { h[a], h[b] = h[b], h[a] }
func (h *cursorHeap) Push(any)     { panic("a merge adds no cursor") }

func (h cursorHeap) Less(a, b int) bool {
	if order := bytes.Compare(h[a].record.Key, h[b].record.Key); order != 0 {
		return order < 0
	}
	return h[a].record.Revision < h[b].record.Revision
}

func (h *cursorHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// mergeRuns yields the records of span in the order of a run. Each is valid until the next.
func mergeRuns(runs []sortedRun, span keyspace.Span) iter.Seq2[*wire.Record, error] {
	return func(yield func(*wire.Record, error) bool) {
		var cursors cursorHeap
		for _, run := range runs {
			cursor, err := run.seek(span.Start)
			if err != nil {
				yield(nil, err)
				return
			}
			if cursor != nil {
				cursors = append(cursors, cursor)
			}
		}
		heap.Init(&cursors)
		for len(cursors) > 0 && keyspace.IsBeforeEnd(cursors[0].record.Key, span.End) && yield(&cursors[0].record, nil) {
			switch hasRecord, err := cursors[0].advance(); {
			case err != nil:
				yield(nil, err)
				return
			case hasRecord:
				heap.Fix(&cursors, 0)
			default:
				heap.Pop(&cursors)
			}
		}
	}
}

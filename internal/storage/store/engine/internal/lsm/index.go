package lsm

import (
	"bytes"
	"encoding/binary"
	"math"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// The footer is a checksum type, the handles of the metaindex and the index, a version and a magic number.
	footerSize = 53
	// tailSize is what one read takes of a file's end. It mostly has the footer, the metaindex, the properties and the
	// top of the index.
	tailSize = 12 << 10

	propertiesBlockName     = "rocksdb.properties"
	rangeDeletionsBlockName = "rocksdb.range_del2"
	indexTypeProperty       = "rocksdb.block.based.table.index.type"
	twoLevelIndexType       = 2
	dataSizeProperty        = "rocksdb.data.size"
	pairCountProperty       = "rocksdb.num.entries"
)

// fileIndex is the few kilobytes of a file that stay in memory. It is immutable.
type fileIndex struct {
	// partitions is the blocks that index the data blocks. The last has no separator.
	partitions  []indexEntry
	namedBlocks map[string]block.Handle
	// footerBlocks is the metaindex and the top of the index.
	footerBlocks [2]block.Handle
	// rangeDeletions is only in the files that Pebble's database has held.
	rangeDeletions      []rangeDeletion
	dataSize, pairCount uint64
	// lastExpiry is the file's [lastExpiryProperty].
	lastExpiry int64
}

// indexEntry is a block whose keys do not exceed separator.
type indexEntry struct {
	separator []byte
	handle    block.Handle
}

// rangeDeletion hides the pairs of older tables in span, and those of its own file with a lower sequence number.
type rangeDeletion struct {
	span     keyspace.Span
	sequence pebble.SeqNum
}

// findPartition returns the first partition that may have a key from key on.
func (x *fileIndex) findPartition(key []byte) int {
	return sort.Search(len(x.partitions)-1, func(index int) bool {
		return bytes.Compare(x.partitions[index].separator, key) >= 0
	})
}

func (f *openFile) getIndex() (*fileIndex, error) {
	if x := f.index.Load(); x != nil {
		return x, nil
	}
	x, err := f.readIndex()
	if err == nil {
		f.index.Store(x)
	}
	return x, err
}

func (f *openFile) readIndex() (*fileIndex, error) {
	if f.Size < footerSize {
		return nil, f.newDamageError("%d bytes hold no footer", f.Size)
	}
	if err := f.fillBuffer(uint64(max(f.Size-tailSize, 0)), uint64(f.Size)); err != nil {
		return nil, err
	}
	handles := f.buffer[len(f.buffer)-footerSize+1:]
	metaindexHandle, size := block.DecodeHandle(handles)
	indexHandle, _ := block.DecodeHandle(handles[size:])
	metaindex, err := f.readMap(metaindexHandle)
	if err != nil {
		return nil, err
	}
	x := &fileIndex{
		partitions:   []indexEntry{{handle: indexHandle}},
		namedBlocks:  map[string]block.Handle{},
		footerBlocks: [...]block.Handle{metaindexHandle, indexHandle},
		lastExpiry:   math.MaxInt64,
	}
	for name, encoded := range metaindex {
		x.namedBlocks[name], _ = block.DecodeHandle(encoded)
	}
	properties, err := f.readMap(x.namedBlocks[propertiesBlockName])
	if err != nil {
		return nil, err
	}
	x.dataSize, _ = binary.Uvarint(properties[dataSizeProperty])
	x.pairCount, _ = binary.Uvarint(properties[pairCountProperty])
	if encoded := properties[lastExpiryProperty]; len(encoded) == collectorIDSize+8 {
		x.lastExpiry = int64(binary.BigEndian.Uint64(encoded[collectorIDSize:]))
	}
	if bytes.HasPrefix(properties[indexTypeProperty], []byte{twoLevelIndexType}) {
		x.partitions = nil
		err = f.visitIndexBlock(indexHandle, nil, func(separator []byte, handle block.Handle) bool {
			x.partitions = append(x.partitions, indexEntry{separator: bytes.Clone(separator), handle: handle})
			return true
		})
	}
	if handle, exists := x.namedBlocks[rangeDeletionsBlockName]; exists && err == nil {
		x.rangeDeletions, err = f.readRangeDeletions(handle)
	}
	return x, err
}

// readMap returns a copy of a block whose keys are names.
func (f *openFile) readMap(handle block.Handle) (map[string][]byte, error) {
	data, err := f.readBlock(handle)
	if err != nil {
		return nil, err
	}
	iterator, err := rowblk.NewRawIter(bytes.Compare, data)
	if err != nil {
		return nil, f.newDamageError("block at offset %d: %v", handle.Offset, err)
	}
	values := map[string][]byte{}
	for name, value := range iterator.All() {
		values[string(name)] = bytes.Clone(value)
	}
	return values, nil
}

// visitIndexBlock calls visit for the entries of an index block whose separators are not below start, until it returns
// false. visit must not read f.
func (f *openFile) visitIndexBlock(
	handle block.Handle, start []byte, visit func(separator []byte, handle block.Handle) bool,
) error {
	var entries rowblk.Iter
	if err := f.initPairs(&entries, handle); err != nil {
		return err
	}
	for entry := entries.SeekGE(start, 0); entry != nil; entry = entries.Next() {
		indexed, _ := block.DecodeHandle(entry.InPlaceValue())
		if !visit(entry.K.UserKey, indexed) {
			break
		}
	}
	return nil
}

// visitDataBlocks is visitIndexBlock for all data blocks of the file.
func (f *openFile) visitDataBlocks(start []byte, visit func(separator []byte, handle block.Handle) bool) error {
	x, err := f.getIndex()
	if err != nil {
		return err
	}
	continues := true
	for index := x.findPartition(start); index < len(x.partitions) && continues && err == nil; index++ {
		err = f.visitIndexBlock(x.partitions[index].handle, start, func(separator []byte, handle block.Handle) bool {
			continues = visit(separator, handle)
			return continues
		})
	}
	return err
}

func (f *openFile) readRangeDeletions(handle block.Handle) (deletions []rangeDeletion, err error) {
	var pairs rowblk.Iter
	if err := f.initPairs(&pairs, handle); err != nil {
		return nil, err
	}
	for pair := pairs.First(); pair != nil; pair = pairs.Next() {
		span := keyspace.Span{Start: bytes.Clone(pair.K.UserKey), End: bytes.Clone(pair.InPlaceValue())}
		deletions = append(deletions, rangeDeletion{span: span, sequence: pair.SeqNum()})
	}
	return deletions, nil
}

// initPairs makes pairs the iterator of a block, until the next read.
func (f *openFile) initPairs(pairs *rowblk.Iter, handle block.Handle) error {
	data, err := f.readBlock(handle)
	if err != nil {
		return err
	}
	comparer := pebble.DefaultComparer
	err = pairs.Init(comparer.Compare, comparer.ComparePointSuffixes, comparer.Split, data, block.NoTransforms)
	if err != nil {
		return f.newDamageError("block at offset %d: %v", handle.Offset, err)
	}
	return nil
}

// use calls read with the open file and its index.
func (f *File) use(read func(*openFile, *fileIndex) error) error {
	var opened openFile
	if err := opened.open(f); err != nil {
		return err
	}
	defer opened.close()
	x, err := opened.getIndex()
	if err != nil {
		return err
	}
	return read(&opened, x)
}

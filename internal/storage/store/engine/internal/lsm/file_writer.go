package lsm

import (
	"bytes"
	"encoding/binary"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// TableFormat is that of all files. Its footer has no checksum, and ends with a version and a magic number.
const TableFormat = sstable.TableFormatPebblev4

// minBlockFillPercent is how full a data block must be to end before a pair that would exceed its size.
const minBlockFillPercent = 90

// NamedBlock is a block of a file other than its data and its index. Pebble ignores the names that it does not know.
type NamedBlock struct {
	Name     string
	Contents []byte
}

// FileWriter encodes one sstable at a time. Pebble's writer, whose files it imitates, takes twice as long for a pair,
// and can add no block. See journal/design/merge-cost.md.
//
// A file is Reset, at least one Set or Delete with ascending keys, EndData and Finish. After an error of the output it
// writes nothing more, and Err and Finish return that.
type FileWriter struct {
	output                    io.Writer
	blockSize, indexBlockSize int
	size                      uint64
	err                       error

	builder blockBuilder
	lastKey []byte
	// layout has the finished data blocks.
	layout                            Layout
	deletionCount, keySize, valueSize int
	lastExpiry                        int64
}

// Reset begins a file, and keeps the memory of the previous one.
func (w *FileWriter) Reset(output io.Writer, blockSize, indexBlockSize int) {
	w.builder.finish()
	w.layout.reset()
	*w = FileWriter{
		output: output, blockSize: blockSize, indexBlockSize: indexBlockSize,
		builder: w.builder, lastKey: w.lastKey[:0], layout: w.layout,
	}
}

// Set adds a pair, which expires at expiresAt, or never if that is 0.
func (w *FileWriter) Set(key, value []byte, expiresAt int64) {
	if expiresAt == 0 {
		expiresAt = math.MaxInt64
	}
	w.lastExpiry = max(w.lastExpiry, expiresAt)
	w.addPair(key, pebble.InternalKeyKindSet, value)
}

// Delete adds a deletion of key.
func (w *FileWriter) Delete(key []byte) {
	w.lastExpiry = math.MaxInt64
	w.deletionCount++
	w.addPair(key, pebble.InternalKeyKindDelete, nil)
}

// Err returns the first error of the output.
func (w *FileWriter) Err() error { return w.err }

func (w *FileWriter) addPair(key []byte, kind pebble.InternalKeyKind, value []byte) {
	size := w.builder.getSize()
	if size+len(key)+len(value)+trailerSize > w.blockSize && 100*size >= minBlockFillPercent*w.blockSize {
		w.endDataBlock(pebble.DefaultComparer.Separator(w.layout.separators, w.lastKey, key))
	}
	w.builder.addPair(w.lastKey, key, kind, value)
	w.lastKey = append(w.lastKey[:0], key...)
	w.layout.PairCount++
	w.keySize += len(key) + trailerSize
	w.valueSize += len(value)
}

// endDataBlock takes the layout's separators, to which the caller has appended that of the block.
func (w *FileWriter) endDataBlock(separators []byte) {
	w.layout.addDataBlock(separators, w.writeBuiltBlock())
}

// EndData writes the last data block, and returns the layout of all, which is valid until Reset.
func (w *FileWriter) EndData() *Layout {
	w.endDataBlock(append(w.layout.separators, w.lastKey...))
	return &w.layout
}

func (w *FileWriter) writeBuiltBlock() block.Handle {
	w.builder.buffer = slices.Grow(w.builder.buffer, 4*len(w.builder.restarts)+4+block.TrailerLen)
	return w.writeBlock(w.builder.finish())
}

// writeBlock may append to contents.
func (w *FileWriter) writeBlock(contents []byte) block.Handle {
	handle := block.Handle{Offset: w.size, Length: uint64(len(contents))}
	contents = append(contents, byte(block.NoCompressionIndicator))
	w.writeBytes(binary.LittleEndian.AppendUint32(contents, computeChecksum(contents)))
	return handle
}

func (w *FileWriter) writeBytes(data []byte) {
	w.size += uint64(len(data))
	if w.err == nil {
		_, w.err = w.output.Write(data)
	}
}

func appendHandle(buffer []byte, handle block.Handle) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, handle.Offset), handle.Length)
}

// Finish writes namedBlocks, which become adjacent, and the rest of the file. It returns the file's size.
func (w *FileWriter) Finish(namedBlocks ...NamedBlock) (size int64, err error) {
	properties := w.listProperties()
	metaindex := map[string][]byte{}
	for _, named := range namedBlocks {
		metaindex[named.Name] = appendHandle(nil, w.writeBlock(named.Contents))
	}
	indexHandle := w.writeIndex(properties)
	metaindex[propertiesBlockName] = appendHandle(nil, w.writeMap(properties))
	footer := appendHandle(appendHandle([]byte{byte(block.ChecksumTypeCRC32c)}, w.writeMap(metaindex)), indexHandle)
	magic, version := TableFormat.AsTuple()
	footer = append(footer, bytes.Repeat([]byte{0}, footerSize-len(footer)-4-len(magic))...)
	w.writeBytes(append(binary.LittleEndian.AppendUint32(footer, version), magic...))
	return int64(w.size), w.err
}

// listProperties follows EndData. It has those that this package reads, and those by which Pebble plans compactions.
func (w *FileWriter) listProperties() map[string][]byte {
	encode := func(number int) []byte { return binary.AppendUvarint(nil, uint64(number)) }
	return map[string][]byte{
		dataSizeProperty:          encode(int(w.size)),
		pairCountProperty:         encode(w.layout.PairCount),
		indexTypeProperty:         binary.LittleEndian.AppendUint32(nil, 0),
		lastExpiryProperty:        binary.BigEndian.AppendUint64(make([]byte, collectorIDSize), uint64(w.lastExpiry)),
		"rocksdb.comparator":      []byte(pebble.DefaultComparer.Name),
		"rocksdb.deleted.keys":    encode(w.deletionCount),
		"rocksdb.num.data.blocks": encode(len(w.layout.DataBlocks)),
		"rocksdb.raw.key.size":    encode(w.keySize),
		"rocksdb.raw.value.size":  encode(w.valueSize),
	}
}

// writeIndex writes the partitions, and their own index if there are several. It returns the last of those blocks.
func (w *FileWriter) writeIndex(properties map[string][]byte) block.Handle {
	var partitions []indexEntry
	var encoded []byte
	for index, handle := range w.layout.DataBlocks {
		separator := w.layout.GetSeparator(index)
		encoded = appendHandle(encoded[:0], handle)
		w.builder.addSeparator(separator, encoded)
		if w.builder.getSize() >= w.indexBlockSize || index == len(w.layout.DataBlocks)-1 {
			partitions = append(partitions, indexEntry{separator: separator, handle: w.writeBuiltBlock()})
		}
	}
	if len(partitions) == 1 {
		return partitions[0].handle
	}
	properties[indexTypeProperty][0] = twoLevelIndexType
	properties["rocksdb.index.partitions"] = binary.AppendUvarint(nil, uint64(len(partitions)))
	for _, partition := range partitions {
		w.builder.addSeparator(partition.separator, appendHandle(encoded[:0], partition.handle))
	}
	return w.writeBuiltBlock()
}

func (w *FileWriter) writeMap(values map[string][]byte) block.Handle {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		w.builder.addName(name, values[name])
	}
	return w.writeBuiltBlock()
}

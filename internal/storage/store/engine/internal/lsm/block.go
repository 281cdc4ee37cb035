package lsm

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/blockio"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 {
	const maskDelta = 0xa282ead8
	return bits.RotateLeft32(crc32.Checksum(data, castagnoliTable), -15) + maskDelta
}

// HasValidChecksum reports whether data is an intact block with its trailer. Unlike Pebble's function, it is
// as fast for a damaged block.
func HasValidChecksum(data []byte) bool {
	size := len(data) - crc32.Size
	return computeChecksum(data[:size]) == binary.LittleEndian.Uint32(data[size:])
}

// openFile is a file with a descriptor, and the last bytes that were read from it.
type openFile struct {
	*File
	handle vfs.File
	// buffer starts at bufferOffset of the file. It is in memory, unless a direct read has filled it.
	buffer       []byte
	bufferOffset uint64
	memory       []byte
}

// open keeps the memory of the previous file, which has been closed.
func (f *openFile) open(file *File) (err error) {
	f.File = file
	f.buffer = nil
	f.handle, err = file.fs.Open(file.path, vfs.RandomReadsOption) // The kernel's own read-ahead would take megabytes.
	if err != nil {
		f.handle = nil
	}
	return classifyReadError(file.path, err)
}

func (f *openFile) close() {
	if f.handle != nil {
		_ = f.handle.Close() // It was only read.
		f.handle = nil
	}
	f.File = nil
}

// fillBuffer reads the bytes from start up to end.
func (f *openFile) fillBuffer(start, end uint64) error {
	f.buffer = nil
	if start > end || end > uint64(f.Size) {
		return f.newDamageError("bytes %d to %d lie beyond its size of %d", start, end, f.Size)
	}
	f.memory = slices.Grow(f.memory[:0], int(end-start))
	buffer := f.memory[:end-start]
	if count, err := f.handle.ReadAt(buffer, int64(start)); count < len(buffer) {
		return classifyReadError(f.path, err)
	}
	f.buffer = buffer
	f.bufferOffset = start
	return nil
}

// loadExtent is fillBuffer through stream, whose file is f.
func (f *openFile) loadExtent(stream *blockio.Stream, start, end uint64) (err error) {
	f.buffer, err = stream.ReadExtent(int64(start), int(end-start))
	f.bufferOffset = start
	return classifyReadError(f.path, err)
}

func getBlockEnd(handle block.Handle) uint64 { return handle.Offset + handle.Length + block.TrailerLen }

func (f *openFile) isBuffered(handle block.Handle) bool {
	return handle.Offset >= f.bufferOffset && getBlockEnd(handle) <= f.bufferOffset+uint64(len(f.buffer))
}

// readBlock returns the verified contents of a block, which are valid until the next read.
func (f *openFile) readBlock(handle block.Handle) ([]byte, error) {
	if max(handle.Offset, handle.Length) > uint64(f.Size) {
		return nil, f.newDamageError("block of %d bytes at offset %d lies beyond its size", handle.Length, handle.Offset)
	}
	if !f.isBuffered(handle) {
		if err := f.fillBuffer(handle.Offset, getBlockEnd(handle)); err != nil {
			return nil, err
		}
	}
	data := f.buffer[handle.Offset-f.bufferOffset:][:handle.Length+block.TrailerLen]
	if !HasValidChecksum(data) || block.CompressionIndicator(data[handle.Length]) != block.NoCompressionIndicator {
		return nil, f.newDamageError("block of %d bytes at offset %d fails its checksum", handle.Length, handle.Offset)
	}
	return data[:handle.Length], nil
}

func (f *File) newDamageError(format string, values ...any) error {
	return fmt.Errorf("%w: %s: %s", ErrCorrupt, f.path, fmt.Sprintf(format, values...))
}

package lsm

import (
	"cmp"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/blockio"
)

// extentSize is what a [FileReader] reads at a time, apart from a larger block.
const extentSize = 1 << 20

// FileReader reads a whole sstable past the page cache, and returns no block before it has verified its checksum. So a
// copy is intact, or the error wraps [ErrCorrupt].
type FileReader struct {
	file   openFile
	stream blockio.Stream
	// blocks is those from offset on, in order. unread is verified, and ends at offset.
	blocks []block.Handle
	offset uint64
	unread []byte
}

// OpenFileReader opens the sstable at path, which has size bytes.
func OpenFileReader(fs vfs.FS, path string, size int64) (*FileReader, error) {
	r := &FileReader{}
	if err := r.open(&File{Size: size, fs: fs, path: path}); err != nil {
		return nil, err
	}
	return r, nil
}

// open keeps the buffers of the previous file, which has been closed. After an error, r is closed.
func (r *FileReader) open(file *File) error {
	if err := r.file.open(file); err != nil {
		r.file.close()
		return err
	}
	r.stream.SetFile(r.file.handle)
	r.offset = 0
	r.unread = nil
	err := r.listBlocks()
	if err != nil {
		_ = r.Close() // Never fails.
	}
	return err
}

// listBlocks reads the index from the file, because the one in memory would hide damage.
func (r *FileReader) listBlocks() error {
	f := &r.file
	x, err := f.readIndex()
	if err != nil {
		return err
	}
	r.blocks = slices.AppendSeq(append(r.blocks[:0], x.footerBlocks[:]...), maps.Values(x.namedBlocks))
	if len(x.partitions) > 1 { // The partitions end the file, so one read replaces one for each.
		start := min(x.partitions[0].handle.Offset, uint64(f.Size))
		if err := f.loadExtent(&r.stream, start, uint64(f.Size)); err != nil {
			return err
		}
	}
	for _, partition := range x.partitions {
		r.blocks = append(r.blocks, partition.handle)
		err := f.visitIndexBlock(partition.handle, nil, func(_ []byte, handle block.Handle) bool {
			r.blocks = append(r.blocks, handle)
			return true
		})
		if err != nil {
			return err
		}
	}
	slices.SortFunc(r.blocks, func(a, b block.Handle) int { return cmp.Compare(a.Offset, b.Offset) })
	r.blocks = slices.Compact(r.blocks)
	return nil
}

// Read implements [io.Reader]. No call may follow an error.
func (r *FileReader) Read(output []byte) (int, error) {
	if len(r.unread) == 0 {
		if err := r.readBlocks(); err != nil {
			return 0, err
		}
	}
	count := copy(output, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// readBlocks fills unread with the next blocks. The footer comes with the last one.
func (r *FileReader) readBlocks() error {
	f := &r.file
	if len(r.blocks) == 0 {
		return io.EOF
	}
	count, end := r.selectNextExtent()
	if err := f.loadExtent(&r.stream, r.offset, end); err != nil {
		return err
	}
	for _, handle := range r.blocks[:count] {
		if !f.isBuffered(handle) {
			return f.newDamageError("block of %d bytes at offset %d overlaps another or the end", handle.Length, handle.Offset)
		}
		if _, err := f.readBlock(handle); err != nil {
			return err
		}
	}
	r.blocks = r.blocks[count:]
	r.offset = end
	r.unread = f.buffer
	if len(r.blocks) > 0 {
		_, nextEnd := r.selectNextExtent()
		r.stream.StartRead(int64(end), int(nextEnd-end))
	}
	return nil
}

// selectNextExtent returns the number of the blocks that are read next, and the end of that read.
func (r *FileReader) selectNextExtent() (count int, end uint64) {
	count = 1
	for count < len(r.blocks) && getBlockEnd(r.blocks[count]) <= r.offset+extentSize {
		count++
	}
	end = uint64(r.file.Size)
	if count < len(r.blocks) {
		end = min(r.blocks[count].Offset, end)
	}
	return count, end
}

// Close implements [io.Closer]. It never fails.
func (r *FileReader) Close() error {
	r.stream.SetFile(nil)
	r.file.close()
	return nil
}

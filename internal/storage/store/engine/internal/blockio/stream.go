package blockio

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Stream reads large extents of files that are read once. Where the system permits direct reads, it leaves the page
// cache as it is. The zero value has no file. It is not safe for concurrent use.
type Stream struct {
	file   vfs.File
	direct *directFile
	batch  Batch
	// next is the extent of StartRead, at nextOffset.
	next       transfer
	nextOffset int64
}

// SetFile ends the reads of the previous file, which the caller closes. file is nil after the last one.
func (s *Stream) SetFile(file vfs.File) {
	if s.direct != nil {
		s.next.wait()
		s.direct.close()
	}
	s.file = file
	s.direct = nil
	if file != nil && file.Fd() != vfs.InvalidFd {
		s.direct = openDirectFile(file.Fd())
	}
}

// StartRead lets the disk read the extent of the next ReadExtent, while the caller uses the last result.
func (s *Stream) StartRead(offset int64, size int) {
	direct := s.direct
	if direct == nil || direct.hasFailed.Load() {
		return
	}
	s.next.wait()
	padding := int(offset % int64(direct.alignment))
	size = alignUp(padding+size, direct.alignment)
	if size > len(s.next.buffer) {
		s.next = transfer{buffer: allocateAligned(size + size/4), outcome: make(chan int, 1)}
	}
	s.nextOffset = offset
	buffer := s.next.buffer[:size]
	s.next.start(func() int { return direct.readAt(buffer, offset-int64(padding)) })
}

// ReadExtent returns size bytes at offset, which are valid until the next call.
func (s *Stream) ReadExtent(offset int64, size int) ([]byte, error) {
	r := read{offset: offset, size: size, end: size}
	if s.direct != nil && !s.direct.hasFailed.Load() {
		r.direct = s.direct
		r.dataStart = int(offset % int64(r.direct.alignment))
		r.end = alignUp(r.dataStart+size, r.direct.alignment)
	}
	b := &s.batch
	if s.next.wait() >= r.dataStart+size && s.nextOffset == offset && r.direct != nil {
		b.buffer, s.next.buffer = s.next.buffer, b.buffer
		return b.buffer[r.dataStart:][:size], nil
	}
	b.reads = append(b.reads[:0], r)
	b.growBuffer()
	readDirectly(b.reads, b.buffer)
	data := b.buffer[r.dataStart:][:size]
	if b.reads[0].isDone {
		return data, nil
	}
	count, err := s.file.ReadAt(data, offset)
	if count == size {
		return data, nil
	} else if err == nil {
		err = io.ErrUnexpectedEOF
	}
	return nil, err
}

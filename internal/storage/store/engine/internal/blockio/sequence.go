package blockio

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MaxExtentSize is the most that a [Sequence] reads at a time.
const MaxExtentSize = 256 << 10

// IsCold reports whether the page cache is known to lack the byte of file at offset. It does not wait for the disk.
func IsCold(file vfs.File, offset int64) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	result := queryPageCache(file.Fd(), offset)
	if result == cacheUnsupported {
		result = readWithoutBlocking(file.Fd(), make([]byte, 1), offset)
	}
	return result == cacheMiss
}

// transfer is a direct read or write that runs while its caller continues. Its buffer is aligned.
type transfer struct {
	buffer []byte
	// outcome receives the bytes that were transferred, or -1, if isRunning.
	outcome   chan int
	isRunning bool
}

func newTransferPool(size int) *sync.Pool {
	return &sync.Pool{New: func() any { return &transfer{buffer: allocateAligned(size), outcome: make(chan int, 1)} }}
}

func (t *transfer) start(run func() int) {
	t.isRunning = true
	go func() { t.outcome <- run() }()
}

// wait returns the outcome, or -1 if t has not been started.
func (t *transfer) wait() int {
	if !t.isRunning {
		return -1
	}
	t.isRunning = false
	return <-t.outcome
}

var readTransfers = newTransferPool(MaxExtentSize + 2*maxAlignment)

// Sequence reads consecutive extents of a file past the page cache, each while its caller uses the previous one. That
// takes a fifth of the CPU time of ordinary reads. The zero value is closed. It is not safe for concurrent use.
type Sequence struct {
	direct *directFile
	// current has the last result, and next the extent at nextOffset with nextSize. Each is nil until it is needed.
	current, next *transfer
	nextOffset    int64
	nextSize      int
}

// Open begins the reads of file, if the system permits direct ones. s must be closed.
func (s *Sequence) Open(file vfs.File) { s.direct = openDirectFile(file.Fd()) }

// IsOpen reports whether the last Open has succeeded, and no Close has followed.
func (s *Sequence) IsOpen() bool { return s.direct != nil }

// Close invalidates the last result.
func (s *Sequence) Close() {
	if s.direct == nil {
		return
	}
	for _, t := range [...]*transfer{s.current, s.next} {
		if t != nil {
			t.wait()
			readTransfers.Put(t)
		}
	}
	s.direct.close()
	*s = Sequence{}
}

// StartRead begins to read size bytes at offset, unless those exceed [MaxExtentSize]. The last result stays valid.
func (s *Sequence) StartRead(offset int64, size int) {
	isStarted := s.next != nil && s.next.isRunning && s.nextOffset == offset && s.nextSize == size
	if size > MaxExtentSize || isStarted {
		return
	}
	if s.next == nil {
		s.next = readTransfers.Get().(*transfer)
	}
	s.next.wait()
	s.nextOffset = offset
	s.nextSize = size
	direct := s.direct
	padding := int(offset % int64(direct.alignment))
	buffer := s.next.buffer[:alignUp(padding+size, direct.alignment)]
	s.next.start(func() int { return direct.readAt(buffer, offset-int64(padding)) })
}

// Read returns size bytes at offset, which are valid until its next call. It returns nil if they exceed
// [MaxExtentSize], and after any failure. An ordinary read then decides the result.
func (s *Sequence) Read(offset int64, size int) []byte {
	if size > MaxExtentSize {
		return nil
	}
	s.StartRead(offset, size)
	padding := int(offset % int64(s.direct.alignment))
	if s.next.wait() < padding+size {
		return nil
	}
	s.current, s.next = s.next, s.current
	return s.current.buffer[padding:][:size]
}

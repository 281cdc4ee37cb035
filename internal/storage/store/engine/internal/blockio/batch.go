package blockio

import (
	"context"
	"unsafe"
)

const (
	// MaxBatchCount is the most reads that a batch queues.
	MaxBatchCount = 128
	// maxAlignment is the largest alignment that direct reads may need.
	maxAlignment = 4096
	// maxRetainedSize is the largest buffer that a batch keeps.
	maxRetainedSize = 2 << 20
)

// read is one queued read.
type read struct {
	file   *File
	offset int64
	size   int
	// direct is nil for a read through the page cache, which has missed that if isFromDisk.
	direct     *directFile
	isFromDisk bool
	// The read has the part of the batch's buffer from start up to end. Its data begins at dataStart, and the rest is
	// for alignment.
	start     int
	dataStart int
	end       int
	isDone    bool
}

// Batch is reads of the files of one [Disk] that wait at the same time. The zero value is empty. It is not safe for
// concurrent use. A round is calls of Read, then Wait, calls of GetResult, and Reset.
type Batch struct {
	reads []read
	// buffer begins at a multiple of maxAlignment.
	buffer []byte
}

// Len returns the number of queued reads.
func (b *Batch) Len() int { return len(b.reads) }

// Size returns the bytes that the queued reads take.
func (b *Batch) Size() int {
	if len(b.reads) == 0 {
		return 0
	}
	return b.reads[len(b.reads)-1].end
}

func alignUp(size, alignment int) int { return (size + alignment - 1) / alignment * alignment }

// Read fills buffer with the data at offset and returns true, if the page cache has that. Otherwise it queues a read
// of as many bytes, whose index is the previous Len, and leaves the contents of buffer undefined. The caller may
// close file afterwards.
func (b *Batch) Read(file *File, buffer []byte, offset int64) (isCached bool) {
	queued := read{file: file, offset: offset, size: len(buffer), start: b.Size()}
	alignment := 1
	if file.selectDirect(offset) {
		queued.direct = file.direct
		queued.isFromDisk = true
		alignment = file.direct.alignment
	} else {
		switch file.readCached(buffer, offset) {
		case cacheHit:
			return true
		case cacheMiss:
			queued.isFromDisk = true
		case cacheUnsupported:
			_ = file.Prefetch(offset, int64(len(buffer))) // It is only a hint.
		}
	}
	queued.start = alignUp(queued.start, alignment)
	queued.dataStart = queued.start + int(offset%int64(alignment))
	queued.end = alignUp(queued.dataStart+queued.size, alignment)
	file.referenceCount.Add(1)
	b.reads = append(b.reads, queued)
	return false
}

// Wait returns once the queued reads have finished.
func (b *Batch) Wait() {
	if len(b.reads) == 0 {
		return
	}
	b.growBuffer()
	diskReadCount := 0
	for index := range b.reads {
		if b.reads[index].isFromDisk {
			diskReadCount++
		}
	}
	if disk := b.reads[0].file.disk; diskReadCount > 0 {
		_ = disk.slots.Acquire(context.Background(), int64(diskReadCount)) // Only a context could fail it.
		defer disk.slots.Release(int64(diskReadCount))
		disk.changeDepth(diskReadCount)
		defer disk.changeDepth(-diskReadCount)
	}
	readDirectly(b.reads, b.buffer)
	for index := range b.reads {
		r := &b.reads[index]
		if r.isDone {
			r.file.observeDiskRead(r.offset, r.size)
		} else {
			var count int
			count, r.isFromDisk, _ = r.file.readBlocking(b.buffer[r.dataStart:][:r.size], r.offset, r.isFromDisk)
			r.isDone = count == r.size
		}
		_ = r.file.Close() // It was only read.
	}
}

func (b *Batch) growBuffer() {
	if size := b.Size(); size > len(b.buffer) {
		b.buffer = allocateAligned(size + size/4)
	}
}

// allocateAligned returns at least size bytes that begin at a multiple of maxAlignment.
func allocateAligned(size int) []byte {
	memory := make([]byte, size+maxAlignment)
	return memory[-uintptr(unsafe.Pointer(&memory[0]))%maxAlignment:]
}

// GetResult returns the data of the read with index, which is valid until Reset, or nil if it has failed.
func (b *Batch) GetResult(index int) (data []byte, isFromDisk bool) {
	r := &b.reads[index]
	if r.isDone {
		data = b.buffer[r.dataStart:][:r.size]
	}
	return data, r.isFromDisk
}

// Reset empties the batch, after Wait.
func (b *Batch) Reset() {
	clear(b.reads)
	b.reads = b.reads[:0]
	if len(b.buffer) > maxRetainedSize {
		b.buffer = nil
	}
}

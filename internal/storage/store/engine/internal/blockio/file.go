package blockio

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// MinDiskReadTime is over ten times a read from the page cache, and below one from a fast disk. The portable path
	// tells the two apart by it.
	MinDiskReadTime = 50 * time.Microsecond
	// A read that misses the page cache adds 1 to the file's score, and a hit takes hitScore from it. The file is read
	// directly at maxMissScore, which it keeps while under a third of its reads hit.
	maxMissScore = 8
	hitScore     = 2
	// One in probeInterval reads of such a file is still buffered, unless the page cache is known to lack it. That
	// notices when the page cache has the file. A buffered miss costs as much as ten direct reads.
	probeInterval = 64
	// One in fillInterval is buffered in any case, which slowly fills a page cache that is large enough.
	fillInterval = 16 * probeInterval
)

// cacheResult is the outcome of a read that may not block.
type cacheResult uint8

const (
	cacheHit cacheResult = iota
	// cacheMiss has started to fetch the data.
	cacheMiss
	cacheUnsupported
)

// File is an immutable file that batches can read. It is safe for concurrent use.
type File struct {
	vfs.File
	disk            *Disk
	descriptor      uintptr
	observeDiskRead func(offset int64, size int)
	// referenceCount includes the owner's reference until Close, and one for each queued read.
	referenceCount atomic.Int32
	// isPortable is set once the file is known to have no read that does not block.
	isPortable atomic.Bool
	missScore  atomic.Int32
	readCount  atomic.Uint32

	openDirect sync.Once
	// direct is nil unless the file has been opened for direct reads.
	direct *directFile
}

// NewFile takes over file. It passes each read that waits for the disk to observeDiskRead, which must not block.
func (d *Disk) NewFile(file vfs.File, observeDiskRead func(offset int64, size int)) *File {
	f := &File{File: file, disk: d, descriptor: file.Fd(), observeDiskRead: observeDiskRead}
	f.referenceCount.Store(1)
	f.isPortable.Store(d.config.IsPortable || f.isInMemory())
	return f
}

func (f *File) isInMemory() bool { return f.descriptor == vfs.InvalidFd }

// Close closes the file once its queued reads have finished. No other call may be in progress.
func (f *File) Close() error {
	if f.referenceCount.Add(-1) > 0 {
		return nil
	}
	if f.direct != nil {
		f.direct.close()
		f.disk.descriptorCount.Add(-1)
	}
	return f.File.Close()
}

// ReadAt implements [io.ReaderAt].
func (f *File) ReadAt(buffer []byte, offset int64) (int, error) {
	count, _, err := f.ReadExtent(buffer, offset)
	return count, err
}

// ReadExtent is ReadAt that also reports whether it has waited for the disk.
func (f *File) ReadExtent(buffer []byte, offset int64) (count int, isFromDisk bool, err error) {
	result := f.readCached(buffer, offset)
	if result == cacheHit {
		return len(buffer), false, nil
	}
	return f.readBlocking(buffer, offset, result == cacheMiss)
}

// readCached fills buffer if the page cache has all of it.
func (f *File) readCached(buffer []byte, offset int64) cacheResult {
	if f.isPortable.Load() || len(buffer) == 0 {
		return cacheUnsupported
	}
	result := readWithoutBlocking(f.descriptor, buffer, offset)
	switch score := f.missScore.Load(); { // A concurrent change may be lost.
	case result == cacheUnsupported:
		f.isPortable.Store(true)
	case result == cacheMiss && score < maxMissScore:
		f.missScore.Store(score + 1)
	case result == cacheHit && score > 0:
		f.missScore.Store(max(score-hitScore, 0))
	}
	return result
}

// readBlocking is an ordinary read. isMiss is true if the page cache is known to have lacked the data.
func (f *File) readBlocking(buffer []byte, offset int64, isMiss bool) (count int, isFromDisk bool, err error) {
	if f.isInMemory() {
		count, err = f.File.ReadAt(buffer, offset)
		return count, false, err
	}
	startTime := f.disk.config.GetTime()
	count, err = f.File.ReadAt(buffer, offset)
	isFromDisk = isMiss || f.disk.config.GetTime()-startTime >= MinDiskReadTime
	if isFromDisk {
		f.observeDiskRead(offset, count)
	}
	return count, isFromDisk, err
}

// selectDirect reports whether the next read, at offset, should use f.direct.
func (f *File) selectDirect(offset int64) bool {
	if f.missScore.Load() < maxMissScore {
		return false
	}
	count := f.readCount.Add(1)
	if count%fillInterval == 0 || count%probeInterval == 0 && queryPageCache(f.descriptor, offset) != cacheMiss {
		return false
	}
	f.openDirect.Do(func() {
		d := f.disk
		if d.descriptorCount.Add(1) <= int64(d.config.GetDescriptorLimit()) {
			f.direct = openDirectFile(f.descriptor)
		}
		if f.direct == nil {
			d.descriptorCount.Add(-1)
		}
	})
	return f.direct != nil && !f.direct.hasFailed.Load()
}

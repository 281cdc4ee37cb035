package engine

import (
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

const (
	// minDiskReadTime is over ten times a read from the page cache, and below one from a fast disk.
	minDiskReadTime = 50 * time.Microsecond
	// A table is read ahead after one waiting read for each bytesPerDiskRead of it within diskReadPeriod. At that
	// rate, two seconds of random reads cost as much as the whole table. The period is shorter because a follower
	// reads serially, and exports nothing until it has applied the operations before a Release.
	bytesPerDiskRead = 1 << 20
	diskReadPeriod   = 400 * time.Millisecond
	// readAheadInterval bounds the waste if the tables in use do not fit in the page cache.
	readAheadInterval = time.Minute
	// maxDemandAge is the time without a waiting read after which a queued table is passed over. The source of a
	// handoff has queued the tables of keys that it no longer serves.
	maxDemandAge = 50 * time.Millisecond
	// prefetchSize is what Linux accepts in one call by default.
	prefetchSize = 128 << 10
	// maxPendingPrefetchBytes is small enough that a sync of the log waits about a millisecond behind it.
	maxPendingPrefetchBytes = 1 << 20
	readAheadWorkerCount    = 2
)

// readAheadFS reads a whole table into the page cache while its random reads often wait for the disk.
// The keys of a sale are cold when it opens, and a disk delivers records hundreds of
// times faster in sequence.
type readAheadFS struct {
	vfs.FS
	platform platform.Platform
	workers  platform.Executor
}

func newReadAheadFS(fs vfs.FS, host platform.Platform) *readAheadFS {
	return &readAheadFS{FS: fs, platform: host, workers: host.NewPool("read-ahead", readAheadWorkerCount)}
}

func (f *readAheadFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") || file.Fd() == vfs.InvalidFd { // Such a file is in memory.
		return file, err
	}
	return &readAheadFile{File: file, fs: f, name: name}, nil
}

// loadTable reads a table into the page cache. It runs on a worker, and ignores errors: the table may have been
// deleted, and damage is reported by the read that needs the data.
func (f *readAheadFS) loadTable(name string) {
	file, err := f.FS.Open(name, vfs.RandomReadsOption) // The kernel's own read-ahead would queue megabytes.
	if err != nil {
		return
	}
	for offset := int64(0); err == nil; offset += prefetchSize {
		_ = file.Prefetch(offset, prefetchSize)
		if end := offset + prefetchSize; end%maxPendingPrefetchBytes == 0 {
			_, err = file.ReadAt(make([]byte, 1), end-1) // Waits for the disk, and fails past the table's end.
		}
	}
	_ = file.Close()
}

// readAheadFile counts the reads of a table that waited for the disk.
type readAheadFile struct {
	vfs.File
	fs   *readAheadFS
	name string

	mutex sync.Mutex
	// diskReadCount is the reads that have waited since periodStart, which is in the future after a read-ahead.
	diskReadCount int64
	periodStart   time.Duration
	size          int64 // 0 until a read has waited.
	lastWaitTime  time.Duration
	isQueued      bool
}

func (f *readAheadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	startTime := f.fs.platform.Monotonic()
	count, err := f.File.ReadAt(buffer, offset)
	if now := f.fs.platform.Monotonic(); now-startTime >= minDiskReadTime && f.recordDiskRead(now) {
		f.fs.workers.Submit(func() {
			if f.startLoad(f.fs.platform.Monotonic()) {
				f.fs.loadTable(f.name)
			}
		})
	}
	return count, err
}

// recordDiskRead reports whether the table should now be queued for a worker.
func (f *readAheadFile) recordDiskRead(now time.Duration) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.lastWaitTime = now
	if f.isQueued || now < f.periodStart {
		return false
	}
	if f.size == 0 {
		info, err := f.Stat()
		if err != nil {
			return false
		}
		f.size = info.Size()
	}
	if now-f.periodStart > diskReadPeriod {
		f.periodStart = now
		f.diskReadCount = 0
	}
	f.diskReadCount++
	f.isQueued = f.diskReadCount*bytesPerDiskRead >= f.size
	return f.isQueued
}

// startLoad reports whether the queued table is still in demand. If not, its next waiting read queues it again.
func (f *readAheadFile) startLoad(now time.Duration) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isQueued = false
	if now-f.lastWaitTime > maxDemandAge {
		f.periodStart = now
		return false
	}
	f.periodStart = now + readAheadInterval
	f.diskReadCount = 0
	return true
}

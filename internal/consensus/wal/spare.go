package wal

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
)

const (
	// spareSegmentCount files take about a second of a saturated group's log.
	spareSegmentCount = 2
	// One call of FillSpare makes up to fillSyncCount syncs of fillSyncBytes each.
	fillSyncBytes = 1 << 20
	fillSyncCount = 2
	// A log gets spares once it has written minUsedBytes, and only while it writes at most maxQuietBytes
	// between two calls of NeedsSpare.
	minUsedBytes  = 1 << 20
	maxQuietBytes = 1 << 20
)

// spareFiller writes free segments ahead of a surge. A quiet log has none to recycle, and appending to a new
// file takes several times as long as overwriting one. See journal/design/relief.md.
type spareFiller struct {
	// The writer publishes writtenBytes and freeCount, and takes filledName.
	writtenBytes atomic.Int64
	freeCount    atomic.Int32
	filledName   atomic.Pointer[string]
	// observedBytes is writtenBytes at the previous call of NeedsSpare.
	observedBytes atomic.Int64
	// isOnDisk is false for a file system in memory, where a spare saves nothing.
	isOnDisk bool

	// mutex guards the fields below. Close waits for it, because the next Open may recycle the file.
	mutex    sync.Mutex
	isClosed bool
	// name is the file that is being filled, or empty. It has size bytes.
	name string
	size int64
}

// NeedsSpare reports whether the log is in use but quiet, and lacks a spare segment. The caller asks about ten
// times a second. It does not block, and may be called concurrently with any method.
func (l *Log) NeedsSpare() bool {
	f := &l.spares
	writtenBytes := f.writtenBytes.Load()
	recentBytes := writtenBytes - f.observedBytes.Swap(writtenBytes)
	hasEnough := f.filledName.Load() != nil || f.freeCount.Load() >= spareSegmentCount
	return f.isOnDisk && writtenBytes >= minUsedBytes && recentBytes <= maxQuietBytes && !hasEnough
}

// FillSpare writes the next part of a spare segment. It may be called concurrently with any method.
func (l *Log) FillSpare() error {
	f := &l.spares
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed || f.filledName.Load() != nil {
		return nil
	}
	if f.name == "" {
		f.name = formatFileName(l.options.Random(), freeSuffix)
		f.size = 0
	}
	file, err := l.options.FS.OpenReadWrite(l.getPath(f.name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // Each write has been synced.
	zeros := make([]byte, min(fillSyncBytes, l.options.SegmentBytes))
	for range fillSyncCount {
		if err := durable.WriteAndSync(file, zeros, f.size); err != nil {
			return err
		}
		f.size += int64(len(zeros))
		if f.size >= l.options.SegmentBytes {
			f.filledName.Store(new(f.name))
			f.name = ""
			break
		}
	}
	return nil
}

// takeSpare makes a filled file the next segment. It reports whether the log should continue there at once,
// because its current segment still grows.
func (l *Log) takeSpare() (shouldSwitch bool) {
	name := l.spares.filledName.Load()
	if name == nil {
		return false
	}
	l.freeNames = append([]string{*name}, l.freeNames...)
	l.spares.freeCount.Store(int32(len(l.freeNames)))
	l.spares.filledName.Store(nil)
	return l.segments[len(l.segments)-1].fileSize < l.options.SegmentBytes/2
}

func (f *spareFiller) close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isClosed = true
}

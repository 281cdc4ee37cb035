package wal

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
)

const (
	segmentSuffix = ".log"
	freeSuffix    = ".free"
	// maxFreeSegmentCount bounds the files kept for reuse. Overwriting allocated blocks spares
	// fdatasync a file system journal commit, and works on a full disk.
	maxFreeSegmentCount = 20
	// readAttemptCount is the number of consecutive I/O errors after which data counts as damaged.
	readAttemptCount = 3
)

type segment struct {
	header segmentHeader
	file   vfs.File
	// fileSize includes padding and the previous contents of a recycled file.
	fileSize int64
}

// damageReader reports a persistent error of [durable.IsDamaged] as [ErrDamaged].
type damageReader struct{ file io.ReaderAt }

// NewDamageReader returns a reader of file that reports a persistent I/O error as [ErrDamaged].
func NewDamageReader(file io.ReaderAt) io.ReaderAt { return damageReader{file} }

func (r damageReader) ReadAt(buffer []byte, offset int64) (size int, err error) {
	for range readAttemptCount {
		size, err = r.file.ReadAt(buffer, offset)
		if !durable.IsDamaged(err) {
			return size, err
		}
	}
	return size, fmt.Errorf("%w: read %d bytes at offset %d: %w", ErrDamaged, len(buffer), offset, err)
}

// getPaddingSize returns how many zeros to write after a batch that ends at end. Small batches that
// follow then overwrite existing blocks, as in a recycled file (journal/design/log-format.md).
func (l *Log) getPaddingSize(current *segment, end int64) int64 {
	const paddingSize, smallBatchSize = 512 << 10, 64 << 10
	if end <= current.fileSize || end-l.writeEnd > smallBatchSize {
		return 0
	}
	return max(min(paddingSize, end/4, l.options.SegmentBytes-end), 0)
}

func formatFileName(sequence uint64, suffix string) string {
	return fmt.Sprintf("%016x%s", sequence, suffix)
}

func (l *Log) getPath(name string) string { return l.options.FS.PathJoin(l.options.Directory, name) }

// addSegment syncs the new header before the file gets its segment name, so that an invalid header
// under that name is always damage.
func (l *Log) addSegment() error {
	header := segmentHeader{owner: l.options.Owner, sequence: 1, salt: l.options.Random(), previousEnd: l.writeEnd}
	if len(l.segments) > 0 {
		header.sequence = l.segments[len(l.segments)-1].header.sequence + 1
	}
	if len(l.freeNames) == 0 {
		l.freeNames = append(l.freeNames, formatFileName(header.sequence, freeSuffix))
	}
	freePath := l.getPath(l.freeNames[0])
	file, err := l.options.FS.OpenReadWrite(freePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_ = file.Preallocate(0, l.options.SegmentBytes) // An optimization; a write reports a lack of space.
	info, err := file.Stat()
	if err == nil {
		err = durable.WriteAndSync(file, header.encode(), 0)
	}
	if err == nil {
		err = l.options.FS.Rename(freePath, l.getPath(formatFileName(header.sequence, segmentSuffix)))
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	// From here on a replay ends the previous segment at previousEnd, so it takes no more batches.
	l.freeNames = l.freeNames[1:]
	l.writeEnd = segmentHeaderSize
	l.directoryDirty = true
	l.mutex.Lock()
	l.segments = append(l.segments, &segment{header, file, info.Size()})
	l.mutex.Unlock()
	return l.syncDirectory()
}

// syncDirectory makes earlier renames durable.
func (l *Log) syncDirectory() error {
	if !l.directoryDirty {
		return nil
	}
	if err := l.directory.Sync(); err != nil {
		return fmt.Errorf("sync directory %s: %w", l.options.Directory, err)
	}
	l.directoryDirty = false
	return nil
}

// releaseSegments recycles or removes the segments before that of the first entry. A segment that
// cannot be released is tried again after the next batch.
func (l *Log) releaseSegments() {
	for len(l.segments) > 1 {
		oldest := l.segments[0]
		if len(l.index.extents) > 0 && l.index.getLocation(l.index.baseIndex+1).sequence == oldest.header.sequence {
			return
		}
		path := l.getPath(formatFileName(oldest.header.sequence, segmentSuffix))
		if len(l.freeNames) < maxFreeSegmentCount {
			freeName := formatFileName(oldest.header.sequence, freeSuffix)
			if l.options.FS.Rename(path, l.getPath(freeName)) != nil {
				return
			}
			l.freeNames = append(l.freeNames, freeName)
		} else if l.options.FS.Remove(path) != nil {
			return
		}
		l.directoryDirty = true
		l.mutex.Lock()
		l.segments = l.segments[1:]
		l.mutex.Unlock()
		_ = oldest.file.Close() // Its contents are no longer needed.
	}
}

// TrimFreeSegments removes the files that are kept for reuse, except that of the next segment.
func (l *Log) TrimFreeSegments() error {
	for last := len(l.freeNames) - 1; last > 0; last-- {
		if err := l.options.FS.Remove(l.getPath(l.freeNames[last])); err != nil {
			return err
		}
		l.freeNames = l.freeNames[:last]
	}
	return nil
}

package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
)

// Open verifies and opens the log in options.Directory, which it creates if needed. After an error
// that matches [ErrDamaged], the caller may [Erase] the log and open it again.
func Open(options Options) (*Log, error) {
	if err := createDirectory(options.FS, options.Directory); err != nil {
		return nil, err
	}
	directory, err := options.FS.OpenDir(options.Directory)
	if err != nil {
		return nil, err
	}
	log := &Log{options: options, directory: directory, directoryDirty: true}
	log.spares.isOnDisk = directory.Fd() != vfs.InvalidFd
	if err := log.loadSegments(); err != nil {
		return nil, errors.Join(fmt.Errorf("open log %s: %w", options.Directory, err), log.Close())
	}
	return log, nil
}

// Erase removes the log in directory. If it is interrupted, the remaining log is damaged or older.
func Erase(fs vfs.FS, directory string) error {
	if err := durable.RemoveDirectory(fs, directory); err != nil {
		return err
	}
	return createDirectory(fs, directory)
}

// createDirectory creates path and makes its entry durable, and those of the parents that it creates.
func createDirectory(fs vfs.FS, path string) error {
	parentPath := fs.PathDir(path)
	if _, err := fs.Stat(parentPath); err != nil && parentPath != path {
		if err := createDirectory(fs, parentPath); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(path, 0o750); err != nil {
		return err
	}
	return durable.SyncDirectory(fs, parentPath)
}

// listSegments fills freeNames and returns the last run of consecutive segment sequences. Segments
// before a gap were released, but their removal was not yet durable.
func (l *Log) listSegments() ([]uint64, error) {
	names, err := l.options.FS.List(l.options.Directory)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	var sequences []uint64
	for _, name := range names {
		sequence, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 16, 64)
		if err == nil && name == formatFileName(sequence, segmentSuffix) {
			sequences = append(sequences, sequence)
		} else if strings.HasSuffix(name, freeSuffix) {
			l.freeNames = append(l.freeNames, name)
		}
	}
	for index := len(sequences) - 1; index > 0; index-- {
		if sequences[index-1]+1 == sequences[index] {
			continue
		}
		for _, sequence := range sequences[:index] {
			if err := l.options.FS.Remove(l.getPath(formatFileName(sequence, segmentSuffix))); err != nil {
				return nil, err
			}
		}
		return sequences[index:], nil
	}
	return sequences, nil
}

func (l *Log) loadSegments() error {
	sequences, err := l.listSegments()
	if err != nil || len(sequences) == 0 {
		return err
	}
	for _, sequence := range sequences {
		if err := l.openSegment(sequence); err != nil {
			return fmt.Errorf("segment %d: %w", sequence, err)
		}
	}
	var contents bytes.Buffer
	var lastBatchOffset int64
	for index, segment := range l.segments {
		contents.Reset()
		if _, err := contents.ReadFrom(io.NewSectionReader(damageReader{segment.file}, 0, 1<<62)); err != nil {
			return err
		}
		lastBatchOffset, err = l.replaySegment(index, contents.Bytes())
		if err != nil {
			return fmt.Errorf("segment %d: %w", segment.header.sequence, err)
		}
	}
	if l.index.baseIndex != l.index.state.BaseIndex {
		return fmt.Errorf("%w: entries %d to %d are missing", ErrDamaged, l.index.state.BaseIndex+1, l.index.baseIndex)
	}
	// The last batch may be in the page cache only: its process was killed before the sync, or the sync
	// failed. Linux marks the pages of a failed sync clean, so only another write makes them durable.
	lastFile := l.segments[len(l.segments)-1].file
	lastBatch := contents.Bytes()[lastBatchOffset:l.writeEnd]
	return errors.Join(durable.WriteAndSync(lastFile, lastBatch, lastBatchOffset), l.syncDirectory())
}

// openFile reports a damaged inode as [ErrDamaged].
func (l *Log) openFile(name string) (file vfs.File, err error) {
	for range readAttemptCount {
		file, err = l.options.FS.OpenReadWrite(l.getPath(name), vfs.WriteCategoryUnspecified)
		if !durable.IsDamaged(err) {
			return file, err
		}
	}
	return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
}

func (l *Log) openSegment(sequence uint64) error {
	file, err := l.openFile(formatFileName(sequence, segmentSuffix))
	if err != nil {
		return err
	}
	opened := &segment{file: file}
	l.segments = append(l.segments, opened)
	encoded := make([]byte, segmentHeaderSize)
	size, err := damageReader{file}.ReadAt(encoded, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	opened.header, err = decodeSegmentHeader(encoded[:size])
	if err != nil {
		return err
	}
	if actual, expected := opened.header.owner, l.options.Owner; actual != expected {
		return fmt.Errorf("it belongs to replica %d of group %d, not to replica %d of group %d",
			actual.ReplicaID, actual.Group, expected.ReplicaID, expected.Group)
	}
	if opened.header.sequence != sequence {
		return fmt.Errorf("%w: the header has sequence %d", ErrDamaged, opened.header.sequence)
	}
	return nil
}

// replaySegment applies the batches in data, the contents of l.segments[index], and sets writeEnd.
// lastBatchOffset equals writeEnd if the segment has no batch.
func (l *Log) replaySegment(index int, data []byte) (lastBatchOffset int64, err error) {
	header := l.segments[index].header
	isLast := index == len(l.segments)-1
	l.segments[index].fileSize = int64(len(data))
	l.writeEnd = segmentHeaderSize
	lastBatchOffset = l.writeEnd
	for isLast || l.writeEnd < l.segments[index+1].header.previousEnd {
		record, end, valid := decodeBatch(data, header, l.writeEnd)
		if !valid && isLast && !hasLaterBatch(data, header.salt, l.writeEnd) {
			break
		}
		if !valid {
			return 0, fmt.Errorf("%w: invalid batch at offset %d", ErrDamaged, l.writeEnd)
		}
		l.index.applyBatch(record)
		lastBatchOffset = l.writeEnd
		l.writeEnd = end
	}
	return lastBatchOffset, nil
}

// hasLaterBatch reports whether a batch starts after offset. A batch is written only after all
// earlier ones were synced.
func hasLaterBatch(data []byte, salt uint64, offset int64) bool {
	marker := binary.LittleEndian.AppendUint64(nil, salt)
	for offset++; offset < int64(len(data)); offset++ {
		distance := bytes.Index(data[offset:], marker)
		if distance < 0 {
			return false
		}
		offset += int64(distance)
		if _, _, found := findDescriptor(data, salt, offset); found {
			return true
		}
	}
	return false
}

// Package wal stores a Raft log in checksummed, recycled segment files.
//
// [Log.Write] stores a batch atomically with one write and one fdatasync. After a crash the log
// holds every batch whose Write succeeded, and possibly the one in progress. An invalid batch that
// is followed by a later one was once synced, so [Open] reports it as damage; an invalid last batch
// is indistinguishable from an interrupted write and is discarded.
package wal

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
)

// ErrDamaged reports that synced data is missing, unreadable or fails its checksum.
var ErrDamaged = errors.New("log is damaged")

// maxRetainedBufferSize is the largest encoding buffer that is kept for the next Write.
const maxRetainedBufferSize = 16 << 20

// Owner identifies the replica that a log belongs to.
type Owner struct {
	Group     uint32
	ReplicaID uint64
}

// Options describes a log.
type Options struct {
	FS        vfs.FS
	Directory string
	Owner     Owner
	// SegmentBytes is the size at which a segment is closed. A segment holds at least one batch.
	SegmentBytes int64
	// Random returns uniformly distributed values.
	Random func() uint64
}

// State is stored with every batch.
type State struct {
	Term, Vote, Commit uint64
	// BaseIndex and BaseTerm identify the entry before the first. Raising them truncates the log.
	BaseIndex, BaseTerm uint64
	// Incomplete records that the replica lost its data and has not yet caught up.
	Incomplete bool
}

// Entry is one log entry. Type is opaque.
type Entry struct {
	Index, Term uint64
	Type        uint8
	Data        []byte
}

// EntryInfo is an entry without its index and data.
type EntryInfo struct {
	Term uint64
	Size uint32
	Type uint8
}

// Info returns the entry's description.
func (e Entry) Info() EntryInfo {
	return EntryInfo{Term: e.Term, Size: uint32(len(e.Data)), Type: e.Type}
}

// Batch is one atomic change.
type Batch struct {
	State State
	// Reset discards all existing entries.
	Reset bool
	// Entries have consecutive indexes. They replace the existing entries from their first index on.
	Entries []Entry
}

// Log is an open log. ReadEntry may be called concurrently with Write; other calls must not overlap unless
// they say so.
type Log struct {
	options   Options
	directory vfs.File
	freeNames []string // Files to recycle; len(freeNames) <= maxFreeSegmentCount.
	writeEnd  int64    // The offset after the last batch of the last segment.
	buffer    []byte
	// directoryDirty is true while a rename is not yet durable.
	directoryDirty bool
	spares         spareFiller

	mutex    sync.Mutex // Guards the writer's changes to the fields below against ReadEntry.
	segments []*segment // Consecutive sequences, oldest first.
	index    entryIndex
}

// State returns the state of the last batch.
func (l *Log) State() State { return l.index.state }

// ListEntries describes the entries from State().BaseIndex+1 on.
func (l *Log) ListEntries() []EntryInfo {
	infos := make([]EntryInfo, len(l.index.extents))
	for offset := range infos {
		infos[offset] = l.index.getLocation(l.index.baseIndex + 1 + uint64(offset)).EntryInfo
	}
	return infos
}

// Write stores and syncs batch. After an error, such as a full disk, the log is unchanged and the
// call may be repeated.
func (l *Log) Write(batch Batch) error {
	if err := l.validateBatch(batch); err != nil {
		return err
	}
	size := int64(batchPrefixSize)
	for _, entry := range batch.Entries {
		size += int64(len(entry.Data))
	}
	// A released segment is overwritten only once its rename is durable.
	if err := l.syncDirectory(); err != nil {
		return err
	}
	shouldSwitch := l.takeSpare() || l.writeEnd+size > l.options.SegmentBytes
	if len(l.segments) == 0 || l.writeEnd > segmentHeaderSize && shouldSwitch {
		if err := l.addSegment(); err != nil {
			return fmt.Errorf("add a segment to %s: %w", l.options.Directory, err)
		}
	}
	current := l.segments[len(l.segments)-1]
	encoded, record := encodeBatch(l.buffer[:0], batch, current.header, l.writeEnd)
	end := l.writeEnd + int64(len(encoded))
	encoded = append(encoded, make([]byte, l.getPaddingSize(current, end))...)
	if cap(encoded) <= maxRetainedBufferSize {
		l.buffer = encoded
	}
	if err := durable.WriteAndSync(current.file, encoded, l.writeEnd); err != nil {
		return fmt.Errorf("write segment %d of %s: %w", current.header.sequence, l.options.Directory, err)
	}
	current.fileSize = max(current.fileSize, l.writeEnd+int64(len(encoded)))
	l.writeEnd = end
	l.mutex.Lock()
	l.index.applyBatch(record)
	l.mutex.Unlock()
	l.releaseSegments()
	l.spares.writtenBytes.Add(size)
	l.spares.freeCount.Store(int32(len(l.freeNames)))
	return nil
}

func (l *Log) validateBatch(batch Batch) error {
	baseIndex := batch.State.BaseIndex
	lastIndex := l.index.getLastIndex()
	if batch.Reset {
		lastIndex = baseIndex
	} else if baseIndex < l.index.state.BaseIndex || baseIndex > lastIndex {
		return fmt.Errorf("base index %d is outside the log [%d, %d]", baseIndex, l.index.state.BaseIndex, lastIndex)
	}
	for offset, entry := range batch.Entries {
		firstIndex := batch.Entries[0].Index
		if firstIndex <= baseIndex || firstIndex > lastIndex+1 || entry.Index != firstIndex+uint64(offset) {
			return fmt.Errorf("entry %d of the batch has index %d, which does not continue the log (%d, %d]", offset,
				entry.Index, baseIndex, lastIndex)
		}
	}
	return nil
}

// ReadEntry reads and verifies one entry. A concurrent Write must not truncate or replace it.
func (l *Log) ReadEntry(index uint64) (Entry, error) {
	location, file, found := l.locateEntry(index)
	if !found {
		return Entry{}, fmt.Errorf("entry %d is not in the log %s", index, l.options.Directory)
	}
	entry := Entry{Index: index, Term: location.Term, Type: location.Type}
	if location.Size == 0 {
		return entry, nil
	}
	entry.Data = make([]byte, location.Size)
	if size, err := (damageReader{file}).ReadAt(entry.Data, location.offset); size < len(entry.Data) {
		return Entry{}, fmt.Errorf("read entry %d of %s: %w", index, l.options.Directory, err)
	}
	if computeChecksum(entry.Data) != location.checksum {
		return Entry{}, fmt.Errorf("%w: entry %d of %s fails its checksum", ErrDamaged, index, l.options.Directory)
	}
	return entry, nil
}

func (l *Log) locateEntry(index uint64) (location, vfs.File, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index <= l.index.baseIndex || index > l.index.getLastIndex() {
		return location{}, nil, false
	}
	found := l.index.getLocation(index)
	return found, l.segments[found.sequence-l.segments[0].header.sequence].file, true
}

// Close closes the files.
func (l *Log) Close() error {
	l.spares.close()
	err := l.directory.Close()
	for _, segment := range l.segments {
		err = errors.Join(err, segment.file.Close())
	}
	return err
}

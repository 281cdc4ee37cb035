package feed

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// A segment grows until it has 1/segmentDivisor of its feed's retention or, from minSegmentBytes on, of its size.
	segmentDivisor  = 64
	minSegmentBytes = 1 << 20
)

// MaxChunkStamp exceeds the Stamp of every chunk.
const MaxChunkStamp wire.Stamp = math.MaxUint64 - 1

// segment is consecutive chunks on disk, which are deleted together.
type segment struct {
	// endStamp and endTime are those of its last chunk, and startTime that of its first.
	endStamp           wire.Stamp
	startTime, endTime int64
	size               int64
}

// ChunkSequence is consecutive chunks of one feed.
type ChunkSequence struct {
	ID     uint64
	Chunks []Chunk
}

// Deletion removes the stored chunks of a feed whose Stamp is at most EndStamp.
type Deletion struct {
	ID       uint64
	EndStamp wire.Stamp
}

// GetUnfrozenBytes returns the size of the blocks that the next Freeze returns.
func (s *Set) GetUnfrozenBytes() (size int) {
	for _, log := range s.logs {
		if log.Retention > 0 {
			size += log.unfrozenBytes + len(log.open)
		}
	}
	return size
}

// Trim returns what a checkpoint at the owner's stamp deletes on disk: what has outlived its retention, and the oldest
// chunks of any feed up to excessBytes. Each replica decides that for itself.
func (s *Set) Trim(excessBytes int64) (deletions []Deletion) {
	_, logTime := s.owner.GetProgress()
	floors := make([]wire.Stamp, len(s.logs))
	for index, log := range s.logs {
		floors[index] = log.diskFloor
		for len(log.segments) > 0 && logTime-log.segments[0].endTime > log.Retention.Milliseconds() {
			excessBytes -= log.dropSegment()
		}
	}
	for oldest := s.findOldestLog(); oldest != nil && excessBytes > 0; oldest = s.findOldestLog() {
		excessBytes -= oldest.dropSegment()
	}
	for index, log := range s.logs {
		if log.diskFloor != floors[index] {
			deletions = append(deletions, Deletion{ID: log.ID, EndStamp: log.diskFloor})
		}
	}
	for _, id := range s.removedIDs {
		deletions = append(deletions, Deletion{ID: id, EndStamp: MaxChunkStamp})
	}
	s.removedIDs = nil
	return deletions
}

// Freeze returns the chunks since the last call, up to the owner's stamp. No block may be incomplete.
func (s *Set) Freeze() (added []ChunkSequence) {
	for _, log := range s.logs {
		if log.Retention > 0 && len(log.open) > 0 {
			s.sealChunk(log)
		}
		if chunks := slices.Clone(skipChunks(log.sealed, log.frozenStamp)); log.Retention > 0 && len(chunks) > 0 {
			added = append(added, ChunkSequence{ID: log.ID, Chunks: chunks})
			log.addToSegments(chunks)
			log.frozenStamp = chunks[len(chunks)-1].Stamp
			log.unfrozenBytes = 0
		}
	}
	return added
}

// MarkWritten lets the chunks of a result of Freeze leave memory. Those of all earlier results must be written too.
func (s *Set) MarkWritten(written []ChunkSequence) {
	for _, sequence := range written {
		if log := s.findLog(sequence.ID); log != nil {
			log.writtenStamp = sequence.Chunks[len(sequence.Chunks)-1].Stamp
		}
	}
	s.evictChunks(nil)
}

// findOldestLog returns the log with the oldest segment, or nil.
func (s *Set) findOldestLog() (oldest *eventLog) {
	for _, log := range s.logs {
		if len(log.segments) > 0 && (oldest == nil || log.segments[0].endTime < oldest.segments[0].endTime) {
			oldest = log
		}
	}
	return oldest
}

func (l *eventLog) dropSegment() (size int64) {
	dropped := l.segments[0]
	l.segments = l.segments[1:]
	l.diskFloor = dropped.endStamp
	l.diskBytes -= dropped.size
	return dropped.size
}

func (l *eventLog) addToSegments(chunks []Chunk) {
	for _, chunk := range chunks {
		if count := len(l.segments); count == 0 || !l.canExtend(&l.segments[count-1], chunk.LogTime) {
			l.segments = append(l.segments, segment{startTime: chunk.LogTime})
		}
		last := &l.segments[len(l.segments)-1]
		last.endStamp = chunk.Stamp
		last.endTime = chunk.LogTime
		last.size += int64(len(chunk.Blocks))
		l.diskBytes += int64(len(chunk.Blocks))
	}
}

func (l *eventLog) canExtend(last *segment, logTime int64) bool {
	return logTime-last.startTime < l.Retention.Milliseconds()/segmentDivisor &&
		last.size < max(l.diskBytes/segmentDivisor, minSegmentBytes)
}

// GetDiskBytes returns the size of the chunks that Freeze has returned, and Trim has not.
func (s *Set) GetDiskBytes() (size int64) {
	for _, log := range s.logs {
		size += log.diskBytes
	}
	return size
}

// AppendDiskState appends what the checkpoint of the last Freeze must store. That is nothing without a retention.
func (s *Set) AppendDiskState(buffer []byte) []byte {
	for _, log := range s.logs {
		if log.Retention == 0 {
			continue
		}
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, log.ID), uint64(log.diskFloor))
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(log.gapStamp)), uint64(len(log.segments)))
		for _, stored := range log.segments {
			buffer = binary.AppendVarint(binary.AppendUvarint(buffer, uint64(stored.endStamp)), stored.startTime)
			buffer = binary.AppendVarint(binary.AppendVarint(buffer, stored.endTime), stored.size)
		}
	}
	return buffer
}

// LoadDiskState takes the result of AppendDiskState, directly after the first Configure.
func (s *Set) LoadDiskState(encoded []byte) error {
	for reader := wire.NewReader(encoded); len(reader.Rest()) > 0; {
		log := s.findLog(reader.Uvarint())
		if log == nil {
			return wire.ErrMalformed
		}
		log.diskFloor = wire.Stamp(reader.Uvarint())
		log.gapStamp = wire.Stamp(reader.Uvarint())
		endStamp := log.diskFloor
		for count := reader.Uvarint(); count > 0 && reader.Err() == nil; count-- {
			stored := segment{
				endStamp:  wire.Stamp(reader.Uvarint()),
				startTime: reader.Varint(),
				endTime:   reader.Varint(),
				size:      reader.Varint(),
			}
			log.segments = append(log.segments, stored)
			log.diskBytes += stored.size
			endStamp = stored.endStamp
		}
		if err := reader.Err(); err != nil {
			return err
		}
		log.startAt(endStamp) // The checkpoint has sealed all blocks, so none lies between this and its own stamp.
	}
	return nil
}

// SkipMissingChunks follows LoadDiskState, and makes each feed begin with its first stored chunk. findStart returns the
// Start of the first one after position, or [MaxChunkStamp].
func (s *Set) SkipMissingChunks(findStart func(id uint64, position wire.Stamp) wire.Stamp) {
	for _, log := range s.logs {
		if len(log.segments) == 0 {
			continue
		}
		start := min(findStart(log.ID, log.diskFloor), log.writtenStamp)
		for len(log.segments) > 0 && log.segments[0].endStamp <= start {
			log.dropSegment()
		}
		log.diskFloor = max(log.diskFloor, start)
	}
}

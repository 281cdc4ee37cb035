package feed

import (
	"bytes"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// chunkSize is the size from which a chunk is sealed. The slack of its buffer takes the last block.
	chunkSize  = 224 << 10
	chunkSlack = 32 << 10
	// maxLogBytes bounds the memory of one feed.
	maxLogBytes = 32 << 20
)

type chunkBuffer [chunkSize + chunkSlack]byte

// chunkBuffers spares the clearing and the page faults of new memory. A write to the disk frees many buffers at once.
var chunkBuffers = sync.Pool{New: func() any { return new(chunkBuffer) }}

// Chunk is consecutive blocks of one feed. It is immutable.
type Chunk struct {
	Blocks []byte
	// Start is the Stamp of the previous chunk, or the position at which the log has begun.
	Start wire.Stamp
	// Stamp and LogTime are the group's when the chunk was sealed, and Watermark that of all its keys in the feed. A
	// chunk from the disk has no LogTime.
	Stamp, Watermark wire.Stamp
	LogTime          int64
}

// eventLog is the blocks of one feed on one replica.
type eventLog struct {
	Definition
	// floor is the position from which memory has all blocks. sealedStamp is the Start of the next chunk.
	floor, sealedStamp wire.Stamp
	sealed             []Chunk
	// gapStamp is 0, or the stamp of the last entry with a write that has no event.
	gapStamp wire.Stamp
	// sealedBytes is the memory of sealed.
	sealedBytes int
	// open is the blocks after sealed. A view may share its complete blocks.
	open []byte
	// blockStart is the offset in open of the incomplete block, if the set's activeMask has this log.
	blockStart int

	// The remaining fields need a retention. segments are the chunks from diskFloor to frozenStamp, with diskBytes. Those
	// up to writtenStamp are durable. unfrozenBytes is the later chunks.
	segments                             []segment
	diskFloor, frozenStamp, writtenStamp wire.Stamp
	diskBytes                            int64
	unfrozenBytes                        int
}

// startAt makes l, which has no blocks in memory, continue after position.
func (l *eventLog) startAt(position wire.Stamp) {
	l.floor = position
	l.sealedStamp = position
	l.frozenStamp = position
	l.writtenStamp = position
}

// Owner is the state machine whose writes a [Set] records.
type Owner interface {
	// GetProgress returns the stamp and the log time.
	GetProgress() (stamp wire.Stamp, logTime int64)
	// GetWatermark returns that of the keys of span that the group owns.
	GetWatermark(span keyspace.Span) wire.Stamp
}

// Set is the logs of all feeds on one replica. They depend on the replica's memory and restarts, so they are not
// replicated state, but each block is equal on all replicas. The caller serializes all calls.
type Set struct {
	owner        Owner
	memoryBudget int
	logs         []*eventLog
	// candidateMasks has, for the first byte of a key, a bit for each element of logs that may contain it.
	candidateMasks [256]uint64
	// archiveMask has a bit for each log with idempotency records.
	archiveMask uint64
	// activeMask has a bit for each log with an incomplete block. Those have capturedBytes together.
	activeMask    uint64
	capturedBytes int
	// openViewCount is the unread views. They may have evicted chunks, whose buffers are then not reused.
	openViewCount atomic.Int64
	// removedIDs are the feeds with a retention that have been removed since the last Trim.
	removedIDs []uint64
}

// NewSet returns a set without feeds. Its chunks take about memoryBudget bytes, unless their writes are behind.
func NewSet(owner Owner, memoryBudget int) *Set {
	return &Set{owner: owner, memoryBudget: memoryBudget}
}

// Configure starts the logs of the new ones of definitions, and drops those of all other feeds. No block may be
// incomplete.
func (s *Set) Configure(definitions Definitions) {
	stamp, _ := s.owner.GetProgress()
	var logs []*eventLog
	s.candidateMasks = [256]uint64{}
	s.archiveMask = 0
	for index, definition := range definitions.withMessages() {
		log := s.findLog(definition.ID)
		if log == nil {
			log = &eventLog{Definition: definition, diskFloor: stamp}
			log.startAt(stamp)
		}
		logs = append(logs, log)
		if definition.IsArchive {
			s.archiveMask |= 1 << index
		}
		for first := range s.candidateMasks {
			isCandidate := len(definition.Prefix) == 0 || int(definition.Prefix[0]) == first
			if isCandidate && definition.ID != wire.MessageFeedID {
				s.candidateMasks[first] |= 1 << index
			}
		}
	}
	for _, log := range s.logs {
		if log.Retention > 0 && !slices.Contains(logs, log) {
			s.removedIDs = append(s.removedIDs, log.ID)
		}
	}
	s.logs = logs
}

func (s *Set) findLog(id uint64) *eventLog {
	for _, log := range s.logs {
		if log.ID == id {
			return log
		}
	}
	return nil
}

// Selection is the feeds that contain one key. The zero value is none.
type Selection uint64

// Select returns the feeds that contain key.
func (s *Set) Select(key []byte) (selected Selection) {
	var first byte
	if len(key) > 0 {
		first = key[0]
	}
	for mask := s.candidateMasks[first]; mask != 0; mask &= mask - 1 {
		if index := bits.TrailingZeros64(mask); bytes.HasPrefix(key, s.logs[index].Prefix) {
			selected |= 1 << index
		}
	}
	return selected
}

// SelectArchives returns the feeds with idempotency records. They contain all keys.
func (s *Set) SelectArchives() Selection { return Selection(s.archiveMask) }

// SelectMessages returns the feed of [wire.OpPublish].
func (s *Set) SelectMessages() Selection { return 1 << (len(s.logs) - 1) }

// Capture appends event to the blocks with stamp, the owner's, of the selected feeds.
func (s *Set) Capture(selected Selection, event *wire.Event, stamp wire.Stamp) {
	for mask := uint64(selected); mask != 0; mask &= mask - 1 {
		index := bits.TrailingZeros64(mask)
		log := s.logs[index]
		size := len(log.open)
		if s.activeMask&(1<<index) == 0 {
			s.activeMask |= 1 << index
			log.blockStart = size
			log.open = wire.BeginBlock(log.open, stamp)
		}
		log.open = event.Append(log.open, stamp)
		s.capturedBytes += len(log.open) - size
	}
}

// RecordGap makes the selected feeds refuse the positions before the owner's stamp, because they lack an event.
func (s *Set) RecordGap(selected Selection) {
	for mask := uint64(selected); mask != 0; mask &= mask - 1 {
		s.logs[bits.TrailingZeros64(mask)].gapStamp, _ = s.owner.GetProgress()
	}
}

// GetCapturedBytes returns the size of the incomplete blocks. It is equal on all replicas.
func (s *Set) GetCapturedBytes() int { return s.capturedBytes }

// EndBlocks completes the blocks of the owner's stamp, which must rise before the next Capture.
func (s *Set) EndBlocks() {
	s.capturedBytes = 0
	for ; s.activeMask != 0; s.activeMask &= s.activeMask - 1 {
		log := s.logs[bits.TrailingZeros64(s.activeMask)]
		wire.EndBlock(log.open[log.blockStart:])
		// A block as large as this one must still fit, or the append would copy the whole chunk.
		isFull := len(log.open) >= chunkSize/2 && 2*len(log.open)-log.blockStart > cap(log.open)
		if isFull || len(log.open) >= chunkSize {
			s.sealChunk(log)
			log.open = chunkBuffers.Get().(*chunkBuffer)[:0]
		}
	}
}

func (s *Set) sealChunk(log *eventLog) {
	chunk := Chunk{Blocks: log.open, Start: log.sealedStamp}
	chunk.Stamp, chunk.LogTime = s.owner.GetProgress()
	chunk.Watermark = s.owner.GetWatermark(keyspace.PrefixSpan(log.Prefix))
	log.sealed = append(log.sealed, chunk)
	log.sealedStamp = chunk.Stamp
	log.sealedBytes += cap(chunk.Blocks)
	log.unfrozenBytes += len(chunk.Blocks)
	log.open = nil
	s.evictChunks(log)
}

// evictChunks enforces the bounds of the memory, on the largest logs first. It keeps the last chunk of latest, which no
// reader has seen yet.
func (s *Set) evictChunks(latest *eventLog) {
	for {
		var largest *eventLog
		size := 0
		for _, log := range s.logs {
			size += log.sealedBytes + cap(log.open)
			canEvict := len(log.sealed) > 1 || len(log.sealed) == 1 && log != latest
			canEvict = canEvict && (log.Retention == 0 || log.sealed[0].Stamp <= log.writtenStamp)
			if canEvict && (largest == nil || log.sealedBytes > largest.sealedBytes) {
				largest = log
			}
		}
		// The unwritten chunks beyond half of the budget have that of the write-back cache.
		size -= max(s.getUnwrittenBytes()-s.memoryBudget/2, 0)
		if largest == nil || size <= s.memoryBudget && largest.sealedBytes <= maxLogBytes {
			return
		}
		if buffer := largest.evictChunk(); cap(buffer) == len(chunkBuffer{}) && s.openViewCount.Load() == 0 {
			chunkBuffers.Put((*chunkBuffer)(buffer[:cap(buffer)]))
		}
	}
}

// getUnwrittenBytes estimates the memory of the sealed chunks that are not durable yet.
func (s *Set) getUnwrittenBytes() (size int) {
	for _, log := range s.logs {
		if log.Retention > 0 && len(log.sealed) > 0 {
			size += log.sealedBytes * len(skipChunks(log.sealed, log.writtenStamp)) / len(log.sealed)
		}
	}
	return size
}

// evictChunk drops the oldest chunk from memory, and returns its blocks.
func (l *eventLog) evictChunk() (blocks []byte) {
	blocks = l.sealed[0].Blocks
	l.floor = l.sealed[0].Stamp
	l.sealedBytes -= cap(l.sealed[0].Blocks)
	l.sealed[0] = Chunk{}
	l.sealed = l.sealed[1:]
	return blocks
}

// GetSize returns the memory of the blocks.
func (s *Set) GetSize() (size int) {
	for _, log := range s.logs {
		size += log.sealedBytes + cap(log.open)
	}
	return size
}

package feed

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

const (
	// An answer ends with the chunk at which it has maxAnswerBytes, or has searched maxSearchedBytes.
	maxAnswerBytes   = 1 << 20
	maxSearchedBytes = 8 << 20

	// openEnd is the end of a tenure that has not ended.
	openEnd wire.Stamp = math.MaxUint64
)

// ErrOutsideFeed reports a span that its feed does not contain.
var ErrOutsideFeed = errors.New("the span is not in the feed")

// Bound is how far a reader may advance in a span that the group owns, once it has all blocks.
type Bound struct {
	// Watermark is the lowest of the group's stamp and the PrepareStamp of each write intent.
	Watermark wire.Stamp
	// Time is the lowest of the log time and the PrepareTime of each write intent.
	Time int64
	// HasIntent is set if the span has a write intent.
	HasIntent bool
}

// ChunkReader calls visit for the stored chunks of a feed whose Stamp exceeds position, in order, until it returns
// false. The blocks are valid during the call.
type ChunkReader func(feedID uint64, position wire.Stamp, visit func(Chunk) bool) error

// errChunkReplaced is temporary: the next view has the new floor.
var errChunkReplaced = errors.New("a checkpoint or a snapshot has replaced the stored events during the read")

// State is what a [View] needs of the state machine.
type State struct {
	Ownership *ownership.State
	History   History
	// GetBound is called only during [Set.OpenView].
	GetBound   func(span keyspace.Span) Bound
	ReadChunks ChunkReader
}

// View answers one request from the state at one entry. It needs no lock.
type View struct {
	feed  Definition
	stamp wire.Stamp
	// The replica has the blocks after floor. Those up to memoryFloor are only on disk.
	floor, memoryFloor wire.Stamp
	readChunks         ChunkReader
	ownership          *ownership.State
	history            History
	// horizon is the stamp up to which history may lack moves of the feed.
	horizon wire.Stamp
	// openCount counts the open views of the log, whose buffers are not reused meanwhile.
	openCount *atomic.Int64
	// chunks has the sealed chunks after the lowest position of pieces, and open the blocks after those.
	chunks []Chunk
	open   []byte
	pieces []*pb.FeedPiece
	// bounds has an element for each of pieces.
	bounds []Bound
}

// OpenView returns the view for the disjoint, ordered pieces of the feed id, or nil if the set lacks that feed.
func (s *Set) OpenView(id uint64, pieces []*pb.FeedPiece, state State) *View {
	log := s.findLog(id)
	if log == nil {
		return nil
	}
	v := &View{
		feed:        log.Definition,
		floor:       log.floor,
		memoryFloor: log.floor,
		readChunks:  state.ReadChunks,
		ownership:   state.Ownership,
		history:     state.History,
		horizon:     state.History.getHorizon(id),
		openCount:   &s.openViewCount,
		open:        log.open,
		pieces:      pieces,
	}
	s.openViewCount.Add(1)
	if log.Retention > 0 {
		v.floor = min(log.floor, log.diskFloor)
	}
	v.floor = max(v.floor, log.gapStamp)
	v.stamp, _ = s.owner.GetProgress()
	lowest := v.stamp
	asksForPresent := slices.ContainsFunc(pieces, func(piece *pb.FeedPiece) bool { return piece.GetPosition() == 0 })
	for _, piece := range pieces {
		bound := state.GetBound(piece.GetSpan().Decode())
		if asksForPresent && bound.HasIntent { // Its prepare may be the last entry.
			bound.Watermark = min(bound.Watermark, v.stamp-1)
		}
		v.bounds = append(v.bounds, bound)
		lowest = min(lowest, v.getPosition(piece))
	}
	v.chunks = slices.Clone(skipChunks(log.sealed, lowest))
	return v
}

func (v *View) getPosition(piece *pb.FeedPiece) wire.Stamp {
	if piece.GetPosition() == 0 {
		return v.stamp
	}
	return wire.Stamp(piece.GetPosition())
}

// skipChunks returns those of chunks that may have a block after position.
func skipChunks(chunks []Chunk, position wire.Stamp) []Chunk {
	return chunks[sort.Search(len(chunks), func(index int) bool { return chunks[index].Stamp > position }):]
}

// Read returns the events after the pieces' positions, and their progress. The result does not alias the blocks. It
// must be called exactly once.
func (v *View) Read() (*pb.ReadChangesResponse, error) {
	defer v.openCount.Add(-1)
	var parts, served []*part
	laterMoves := v.listLaterMoves()
	for index, piece := range v.pieces {
		if span := piece.GetSpan().Decode(); !keyspace.PrefixSpan(v.feed.Prefix).Covers(span) {
			return nil, fmt.Errorf("%w: the span is %.200s, and the prefix %q", ErrOutsideFeed, span, v.feed.Prefix)
		}
		parts = v.appendParts(parts, piece, laterMoves[index], v.bounds[index])
	}
	for _, p := range parts {
		if p.isExpired {
			reason := fmt.Sprintf("group %d no longer has the events after stamp %d", v.ownership.Group(), p.position)
			return &pb.ReadChangesResponse{ExpiryReason: reason}, nil
		}
		if p.isServed {
			served = append(served, p)
		}
	}
	response := &pb.ReadChangesResponse{}
	lastChunk, err := v.copyEvents(served, response)
	if err != nil {
		return nil, err
	}
	response.IsTruncated = lastChunk != nil
	for _, p := range parts {
		if p.isServed {
			v.advancePart(p, lastChunk)
		}
		response.Pieces = appendPiece(response.Pieces, p)
	}
	return response, nil
}

// copyEvents adds the events of served to response. lastChunk is nil unless later blocks remain.
func (v *View) copyEvents(served []*part, response *pb.ReadChangesResponse) (lastChunk *Chunk, err error) {
	filter := eventFilter{parts: served, start: openEnd}
	for _, p := range served {
		filter.start = min(filter.start, p.position)
		filter.end = max(filter.end, p.end)
	}
	searchedBytes := 0
	// copyChunk reports whether the answer may have another chunk.
	copyChunk := func(chunk Chunk) bool {
		response.Blocks, err = filter.appendBlocks(response.Blocks, chunk.Blocks)
		searchedBytes += len(chunk.Blocks)
		lastChunk = &chunk
		return err == nil && chunk.Stamp < filter.end && len(response.Blocks) < maxAnswerBytes &&
			searchedBytes < maxSearchedBytes
	}
	if filter.start < v.memoryFloor {
		diskErr := v.visitStoredChunks(filter.start, copyChunk)
		return lastChunk, errors.Join(diskErr, err)
	}
	for _, chunk := range skipChunks(v.chunks, filter.start) {
		if !copyChunk(chunk) {
			return lastChunk, err
		}
	}
	response.Blocks, err = filter.appendBlocks(response.Blocks, v.open)
	return nil, err
}

// visitStoredChunks calls visit for at least one chunk after position. It holds no lock, so the disk may have changed.
func (v *View) visitStoredChunks(position wire.Stamp, visit func(Chunk) bool) error {
	end := position
	err := v.readChunks(v.feed.ID, position, func(chunk Chunk) bool {
		if chunk.Start > end || chunk.Stamp > v.stamp {
			return false
		}
		end = chunk.Stamp
		return visit(chunk)
	})
	if err == nil && end == position {
		return errChunkReplaced
	}
	return err
}

// advancePart moves p past the copied blocks.
func (v *View) advancePart(p *part, lastChunk *Chunk) {
	switch {
	case lastChunk != nil && lastChunk.Stamp < p.position: // The chunk's watermark may precede the Acquire of p.
	case lastChunk != nil && lastChunk.Stamp < p.end:
		p.position = lastChunk.Stamp
		p.watermark = max(p.watermark, lastChunk.Watermark)
	case p.end != openEnd:
		p.position = p.end
		p.watermark = max(p.watermark, p.release.Watermark)
		p.group = p.release.Peer
	default:
		p.position = max(p.position, v.stamp)
		p.watermark = max(p.watermark, p.bound.Watermark)
		p.time = max(p.time, p.bound.Time)
	}
}

// appendPiece appends the progress of p, or extends the last of pieces by it.
func appendPiece(pieces []*pb.FeedPiece, p *part) []*pb.FeedPiece {
	if len(pieces) > 0 {
		last := pieces[len(pieces)-1]
		isAlike := last.Position == uint64(p.position) && last.Group == uint32(p.group) &&
			last.IsFormerOwner == p.isFormerOwner && last.AwaitsAcquire == p.awaitsAcquire
		if isAlike && bytes.Equal(last.Span.End, p.span.Start) {
			last.Span.End = p.span.End
			last.Watermark = min(last.Watermark, uint64(p.watermark))
			last.TimeMs = min(last.TimeMs, p.time)
			return pieces
		}
	}
	return append(pieces, &pb.FeedPiece{
		Span:          pb.NewSpan(p.span),
		Position:      uint64(p.position),
		Watermark:     uint64(p.watermark),
		TimeMs:        p.time,
		Group:         uint32(p.group),
		IsFormerOwner: p.isFormerOwner,
		AwaitsAcquire: p.awaitsAcquire,
	})
}

// eventFilter selects the events of parts, which are served and in key order.
type eventFilter struct {
	parts []*part
	// start is the lowest position of parts, and end their highest end.
	start, end wire.Stamp
}

// appendBlocks appends blocks with only the selected events to buffer.
func (f *eventFilter) appendBlocks(buffer, blocks []byte) ([]byte, error) {
	var event wire.Event
	for len(blocks) > 0 {
		stamp, events, rest, err := wire.NextBlock(blocks)
		if err != nil {
			return nil, err
		}
		blocks = rest
		blockStart := len(buffer)
		for stamp > f.start && len(events) > 0 {
			size, err := event.Decode(events, stamp)
			if err != nil {
				return nil, err
			}
			if f.isSelected(event.Key, stamp) {
				if len(buffer) == blockStart {
					buffer = wire.BeginBlock(buffer, stamp)
				}
				buffer = append(buffer, events[:size]...)
			}
			events = events[size:]
		}
		if len(buffer) > blockStart {
			wire.EndBlock(buffer[blockStart:])
		}
	}
	return buffer, nil
}

func (f *eventFilter) isSelected(key []byte, blockStamp wire.Stamp) bool {
	index := sort.Search(len(f.parts), func(index int) bool { return keyspace.IsBeforeEnd(key, f.parts[index].span.End) })
	if index == len(f.parts) {
		return false
	}
	p := f.parts[index]
	return blockStamp > p.position && blockStamp <= p.end && bytes.Compare(key, p.span.Start) >= 0
}

package watch

import (
	"slices"
	"time"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// checkpointLifetime is how long an unused checkpoint stays.
	checkpointLifetime = time.Hour
	// maxCheckpointCount bounds the search at the start of each stream.
	maxCheckpointCount = 4096
	// eventShareDivisor is the ratio of the free capacity to the events that one checkpoint may keep.
	eventShareDivisor = 4
	// decodedPieceOverhead is the memory of a piece apart from its keys.
	decodedPieceOverhead = 4 * pieceOverhead
)

// Checkpoints keeps the work of streams that last for one call, so that a later call continues it. A checkpoint is only
// an optimization: no cursor depends on it, and it sends no request.
type Checkpoints struct {
	executor platform.Executor
	memory   *budget.Budget
	// checkpoints are in the order of their last uses. They take size bytes, which only the last may raise beyond maxSize.
	checkpoints   []*checkpoint
	size, maxSize int
}

// checkpoint is the state of a stream that has delivered no event after start. Without pieces, it has only a lookahead.
type checkpoint struct {
	span   keyspace.Span
	start  Cursor
	pieces []*pb.FeedPiece
	state  streamState
	size   int
	timer  platform.Timer
}

// NewCheckpoints returns an empty set for the streams of executor. It takes about maxSize bytes of memory.
func NewCheckpoints(executor platform.Executor, memory *budget.Budget, maxSize int) *Checkpoints {
	return &Checkpoints{executor: executor, memory: memory, maxSize: maxSize}
}

// StartStream is the function of that name, for a stream that ends with [Checkpoints.CloseStream].
func (c *Checkpoints) StartStream(config *Config, span keyspace.Span, cursor Cursor) *Stream {
	if saved := c.findCheckpoint(span, cursor); saved != nil {
		s := newStream(config, span)
		s.streamState = saved.state
		s.pending = slices.Clone(s.pending)
		s.reader = newLocatedReader(config, span, cursor, s)
		for _, piece := range saved.pieces {
			s.reader.addPiece(piece)
		}
		s.reached = s.reader.getProgress()
		return s
	}
	s := StartStream(config, span, cursor)
	for _, saved := range slices.Backward(c.checkpoints) {
		known := saved.state.lookahead
		isInRange := known != nil && known.start <= cursor.Stamp && cursor.Stamp < known.end
		if isInRange && saved.start.ClusterID == cursor.ClusterID && saved.start.FeedID == cursor.FeedID &&
			saved.span.Equal(span) {
			s.lookahead = known
			s.delays = known.delays
			break
		}
	}
	return s
}

func (c *Checkpoints) findCheckpoint(span keyspace.Span, start Cursor) *checkpoint {
	for _, saved := range c.checkpoints {
		if saved.start == start && saved.pieces != nil && saved.span.Equal(span) {
			return saved
		}
	}
	return nil
}

// CloseStream closes s, which has begun with cursor. mayRepeat says that its consumer may start there again.
func (c *Checkpoints) CloseStream(s *Stream, cursor Cursor, mayRepeat bool) {
	defer s.Close()
	if cursor.Stamp == 0 {
		return
	}
	if replaced := c.findCheckpoint(s.span, cursor); replaced != nil {
		c.remove(replaced)
	}
	if known := s.lookahead; known != nil {
		isKnown := func(saved *checkpoint) bool { return saved.pieces == nil && saved.state.lookahead == known }
		if index := slices.IndexFunc(c.checkpoints, isKnown); index >= 0 {
			c.remove(c.checkpoints[index])
		}
		c.add(&checkpoint{span: s.span, start: cursor, state: streamState{lookahead: known}})
	}
	if mayRepeat && s.reader.isLocated() && !s.hasDeliveredEvents {
		s.shrinkPending(max(c.maxSize-c.size, 0) / eventShareDivisor)
		pieces := slices.Collect(s.reader.iteratePieces())
		c.add(&checkpoint{span: s.span, start: cursor, pieces: pieces, state: s.streamState})
	}
}

func (c *Checkpoints) add(saved *checkpoint) {
	saved.size = int(unsafe.Sizeof(*saved)) + len(saved.span.Start) + len(saved.span.End) + saved.state.pendingBytes +
		getDecodedSize(saved.pieces)
	if known := saved.state.lookahead; known != nil {
		saved.size += int(unsafe.Sizeof(*known)) + getDecodedSize(known.pieces)
	}
	for len(c.checkpoints) > 0 && (c.size+saved.size > c.maxSize || len(c.checkpoints) == maxCheckpointCount) {
		c.remove(c.checkpoints[0])
	}
	saved.timer = c.executor.After(checkpointLifetime, func() { c.remove(saved) })
	c.checkpoints = append(c.checkpoints, saved)
	c.size += saved.size
	c.memory.Add(saved.size)
}

func (c *Checkpoints) remove(saved *checkpoint) {
	saved.timer.Stop()
	c.checkpoints = slices.DeleteFunc(c.checkpoints, func(other *checkpoint) bool { return other == saved })
	c.size -= saved.size
	c.memory.Add(-saved.size)
	*saved = checkpoint{} // The stopped timer may still refer to it.
}

func getDecodedSize(pieces []*pb.FeedPiece) (size int) {
	for _, piece := range pieces {
		size += decodedPieceOverhead + len(piece.GetSpan().GetStart()) + len(piece.GetSpan().GetEnd())
	}
	return size
}

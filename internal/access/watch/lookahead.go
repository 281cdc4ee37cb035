package watch

import (
	"math/bits"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// A chunk has the watermark of its moment. After a transaction was undecided for long, a stream must therefore read to
// that transaction's finish before it delivers anything, and it can keep only the first events. It has seen the others
// though, so it knows how far their blocks can follow their stamps. That gives it watermarks for the second reading.

// stampRange is the lowest and the highest of some stamps, or the zero value.
type stampRange struct{ lowest, highest wire.Stamp }

// blockDelays has the stamps of events, by the bit length of the difference from the stamps of their blocks.
type blockDelays [65]stampRange

// recordEvent may forget the events up to cursor.
func (d *blockDelays) recordEvent(eventStamp, blockStamp, cursor wire.Stamp) {
	stamps := &d[bits.Len64(uint64(blockStamp-eventStamp))]
	if stamps.highest <= cursor {
		stamps.lowest = eventStamp
	}
	stamps.lowest = min(stamps.lowest, eventStamp)
	stamps.highest = max(stamps.highest, eventStamp)
}

// findWatermark returns a stamp up to which no recorded event after cursor has a block after position.
func (d *blockDelays) findWatermark(position, cursor wire.Stamp) wire.Stamp {
	watermark := position
	for bitLength, stamps := range d {
		if stamps.highest > cursor {
			maxDelay := wire.Stamp(1)<<bitLength - 1
			watermark = min(watermark, max(stamps.lowest-1, position-min(maxDelay, position)))
		}
	}
	return watermark
}

// lookahead is what a stream has learned about the events that it has dropped. It is immutable, and holds for any
// stream of the same span and feed whose cursor has reached start.
type lookahead struct {
	// end is the highest watermark of pieces.
	start, end wire.Stamp
	// pieces cover the span in key order. delays has each event of a piece from start to its watermark.
	pieces []*pb.FeedPiece
	delays blockDelays
}

// newLookahead returns that of s before a rewind to its cursor. It includes s.lookahead, as s.delays does.
func newLookahead(s *Stream) *lookahead {
	l := &lookahead{start: s.cursor, delays: s.delays}
	for _, piece := range slices.SortedFunc(s.reader.iteratePieces(), comparePieces) {
		watermark := max(wire.Stamp(piece.GetWatermark()), s.lookahead.getLimit(piece))
		l.pieces = append(l.pieces, &pb.FeedPiece{Span: piece.GetSpan(), Watermark: uint64(watermark)})
		l.end = max(l.end, watermark)
	}
	return l
}

// getLimit returns the stamp up to which l, which may be nil, knows the events of the span of piece.
func (l *lookahead) getLimit(piece *pb.FeedPiece) wire.Stamp {
	if l == nil {
		return 0
	}
	return findProgress(selectOverlapping(l.pieces, piece.GetSpan().Decode())).watermark
}

// raiseWatermarks changes the pieces of an answer to a stream with cursor.
func (l *lookahead) raiseWatermarks(pieces []*pb.FeedPiece, cursor wire.Stamp) {
	for _, piece := range pieces {
		known := min(l.getLimit(piece), l.delays.findWatermark(wire.Stamp(piece.GetPosition()), cursor))
		piece.Watermark = max(piece.Watermark, uint64(known))
	}
}

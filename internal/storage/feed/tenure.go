package feed

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// part is the keys of a requested piece that have one tenure at its position, or none.
type part struct {
	span keyspace.Span
	// These have the meanings of the fields of [pb.FeedPiece].
	position, watermark wire.Stamp
	time                int64
	group               keyspace.GroupID
	isFormerOwner       bool
	awaitsAcquire       bool

	// wasSentBack is the IsFormerOwner of the request.
	wasSentBack bool

	// isServed is set if position is in a tenure of the group. That lasts until end.
	isServed bool
	end      wire.Stamp
	// release has ended the tenure. If it is nil, bound applies instead.
	release *Move
	bound   Bound
	// isExpired is set if the group may have dropped a block or a move after position.
	isExpired bool
}

// listLaterMoves returns, for each piece, the moves that overlap it and follow its position, in their order.
func (v *View) listLaterMoves() [][]*Move {
	lowest := v.stamp
	spans := make([]keyspace.Span, len(v.pieces))
	for index, piece := range v.pieces {
		lowest = min(lowest, v.getPosition(piece))
		spans[index] = piece.GetSpan().Decode()
	}
	movesByPiece := make([][]*Move, len(v.pieces))
	for _, move := range v.history.listMovesAfter(lowest) {
		for index := range iterateOverlapping(spans, move.Span) {
			if move.Stamp > v.getPosition(v.pieces[index]) {
				movesByPiece[index] = append(movesByPiece[index], &move.Move)
			}
		}
	}
	return movesByPiece
}

// iterateOverlapping yields the indexes of those of spans that overlap target. spans are disjoint and in key order.
func iterateOverlapping(spans []keyspace.Span, target keyspace.Span) iter.Seq[int] {
	return func(yield func(int) bool) {
		index := sort.Search(len(spans), func(index int) bool { return keyspace.IsBeforeEnd(target.Start, spans[index].End) })
		for index < len(spans) && keyspace.IsBeforeEnd(spans[index].Start, target.End) && yield(index) {
			index++
		}
	}
}

// appendParts divides piece at the bounds of its later moves and of the span states, and appends the parts in order.
func (v *View) appendParts(parts []*part, piece *pb.FeedPiece, moves []*Move, bound Bound) []*part {
	span := piece.GetSpan().Decode()
	cuts := [][]byte{span.Start}
	for _, move := range moves {
		cuts = append(cuts, move.Span.Start, move.Span.End)
	}
	wasAcquired := false
	for _, spanState := range v.ownership.FindOverlapping(span) {
		if !wasAcquired || !spanState.IsAcquired() {
			cuts = append(cuts, spanState.Start)
		}
		wasAcquired = spanState.IsAcquired()
	}
	cuts = slices.DeleteFunc(cuts, func(cut []byte) bool { return !span.Contains(cut) })
	slices.SortFunc(cuts, bytes.Compare)
	cuts = append(slices.CompactFunc(cuts, bytes.Equal), span.End)
	spans := make([]keyspace.Span, len(cuts)-1)
	for index := range spans {
		spans[index] = keyspace.Span{Start: cuts[index], End: cuts[index+1]}
	}
	movesByPart := make([][]*Move, len(spans))
	for _, move := range moves {
		for index := range iterateOverlapping(spans, move.Span) {
			movesByPart[index] = append(movesByPart[index], move)
		}
	}
	for index := range spans {
		p := &part{
			span:      spans[index],
			position:  wire.Stamp(piece.GetPosition()),
			watermark: wire.Stamp(piece.GetWatermark()),
			time:      piece.GetTimeMs(),
			group:     v.ownership.Group(),
			bound:     bound,

			wasSentBack: piece.GetIsFormerOwner(),
		}
		v.findTenure(p, movesByPart[index])
		parts = append(parts, p)
	}
	return parts
}

// findTenure completes p from moves, which are all that follow its position and overlap it.
func (v *View) findTenure(p *part, moves []*Move) {
	for _, move := range moves {
		switch {
		case !move.IsAcquire:
			p.release = move
			v.servePart(p, move.Stamp)
			return
		case p.position < move.Boundary:
			p.group = move.Peer
			p.isFormerOwner = true
			p.isExpired = p.position < v.horizon
			return
		default:
			// No group has an event of p between the Release and the Acquire, so the log need not reach back that far.
			p.position = move.Stamp
		}
	}
	spanState := v.ownership.Find(p.span.Start)
	if spanState.IsAcquired() {
		if p.position == 0 {
			p.position = v.stamp
		}
		v.servePart(p, openEnd)
		return
	}
	// A Release that preceded the feed is forgotten. The reader would alternate between this group and its target.
	isBeforeFeed := p.wasSentBack && p.position < v.floor
	p.isExpired = p.position != 0 && (p.position < v.horizon || isBeforeFeed)
	switch {
	case spanState.Phase == ownership.Prepared:
		p.awaitsAcquire = true
	case spanState.Group != v.ownership.Group():
		p.group = spanState.Group
	default:
		p.group = 0
	}
}

func (v *View) servePart(p *part, end wire.Stamp) {
	p.isServed = true
	p.end = end
	p.isExpired = p.position < max(v.floor, v.horizon)
}

package watch

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// spanSet is a set of keys from which each of tens of thousands of pieces can be removed in logarithmic time.
type spanSet struct {
	// spans are disjoint and not empty.
	spans *btree.BTreeG[keyspace.Span]
}

// newSpanSet returns the union of spans.
func newSpanSet(spans []keyspace.Span) spanSet {
	endsEarlier := func(a, b keyspace.Span) bool { return keyspace.CompareEnds(a.End, b.End) < 0 }
	s := spanSet{btree.NewBTreeGOptions(endsEarlier, btree.Options{NoLocks: true})}
	for _, span := range spans {
		s.remove(span)
		s.spans.Set(span)
	}
	return s
}

func (s spanSet) isEmpty() bool { return s.spans.Len() == 0 }

// findFirstOverlap returns the first of the set's spans that overlaps span.
func (s spanSet) findFirstOverlap(span keyspace.Span) (first keyspace.Span, isFound bool) {
	s.spans.Ascend(keyspace.Span{End: keyspace.NextKey(span.Start)}, func(candidate keyspace.Span) bool {
		first = candidate
		isFound = candidate.Overlaps(span)
		return false
	})
	return first, isFound
}

func (s spanSet) remove(span keyspace.Span) {
	for first, isFound := s.findFirstOverlap(span); isFound; first, isFound = s.findFirstOverlap(span) {
		s.spans.Delete(first)
		if bytes.Compare(first.Start, span.Start) < 0 {
			s.spans.Set(keyspace.Span{Start: first.Start, End: span.Start})
		}
		if keyspace.CompareEnds(span.End, first.End) < 0 {
			s.spans.Set(keyspace.Span{Start: span.End, End: first.End})
		}
	}
}

// iterateOverlapping yields, at least once, each of pieces that has a key of the set. pieces are disjoint and in key
// order. It searches the larger collection for the elements of the smaller one.
func (s spanSet) iterateOverlapping(pieces []*pb.FeedPiece) iter.Seq[*pb.FeedPiece] {
	return func(yield func(*pb.FeedPiece) bool) {
		if s.spans.Len() < len(pieces) {
			s.spans.Scan(func(span keyspace.Span) bool {
				isLast := func(piece *pb.FeedPiece) bool { return !yield(piece) }
				return !slices.ContainsFunc(selectOverlapping(pieces, span), isLast)
			})
			return
		}
		for _, piece := range pieces {
			if _, isFound := s.findFirstOverlap(piece.GetSpan().Decode()); isFound && !yield(piece) {
				return
			}
		}
	}
}

func (s spanSet) overlapsPieces(pieces []*pb.FeedPiece) bool {
	for range s.iterateOverlapping(pieces) {
		return true
	}
	return false
}

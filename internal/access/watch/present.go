package watch

import (
	"iter"
	"math"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// present is a cut that holds every write of a span that was acknowledged or read before the search for it began.
type present struct {
	cursor Cursor
	// timeMs is the earliest cluster time of the owners. It follows those reads, as far as the clocks agree.
	timeMs int64
	// acceptedMs is the [pb.ReadChangesResponse.AcceptedMs] of the answer with timeMs.
	acceptedMs int64
	// owners cover the span, each with the group that has answered for it.
	owners []*pb.FeedPiece
}

// presentSearch asks the leader of each owner of a span for its stamp. A write intent may belong to a transaction that
// another group has committed at a later stamp. So the search follows a piece with intents until those have ended.
type presentSearch struct {
	*reader
	found present
	// lockedStamp is 0, or the highest stamp at which a leader has answered for a piece with intents.
	lockedStamp uint64
	done        func(present, error)
}

// findPresent searches in the feed of cursor, or in any for the zero cursor. It calls done once, unless the result is
// closed first.
func findPresent(config *Config, span keyspace.Span, cursor Cursor, done func(present, error)) *reader {
	search := &presentSearch{found: present{timeMs: math.MaxInt64}, done: done}
	cursor.Stamp = 0
	search.reader = startReader(config, span, cursor, search)
	return search.reader
}

// findPresentAt is findPresent without the catalog. hints cover span, each with the group to ask first.
func findPresentAt(
	config *Config, span keyspace.Span, cursor Cursor, hints iter.Seq[*pb.FeedPiece], done func(present, error),
) *reader {
	search := &presentSearch{found: present{timeMs: math.MaxInt64}, done: done}
	search.reader = newReader(config, span, cursor, search)
	for hint := range hints {
		search.addPiece(&pb.FeedPiece{Span: hint.GetSpan(), Group: hint.GetGroup()})
	}
	search.resume()
	return search.reader
}

func (s *presentSearch) planRequest(request *pb.ReadChangesRequest) bool {
	if !api.NeedsLeader(request) {
		request.MinWatermark = s.lockedStamp + 1
	}
	return true
}

func (s *presentSearch) takeAnswer(request *pb.ReadChangesRequest, response *pb.ReadChangesResponse) error {
	isFromLeader := api.NeedsLeader(request)
	// The anchor of each transaction is within a span of all keys.
	hasAllAnchors := s.span.Covers(keyspace.Span{})
	response.Pieces = slices.DeleteFunc(response.Pieces, func(piece *pb.FeedPiece) bool {
		position := piece.GetPosition()
		isCurrent := isFromLeader && isOwnedPiece(request, piece) && !response.GetIsTruncated()
		isUnlocked := isCurrent && piece.GetWatermark() >= position
		switch {
		case position == 0:
			return false
		case isUnlocked || hasAllAnchors:
		case isFromLeader && hasZeroPosition(request, piece.GetSpan().Decode()):
			s.lockedStamp = max(s.lockedStamp, position)
			return false
		case piece.GetWatermark() <= s.lockedStamp:
			return false
		}
		s.found.cursor.Stamp = max(s.found.cursor.Stamp, wire.Stamp(position))
		s.found.owners = append(s.found.owners, &pb.FeedPiece{Span: piece.GetSpan(), Group: piece.GetGroup()})
		return true
	})
	if isFromLeader && response.GetNowMs() < s.found.timeMs {
		s.found.timeMs = response.GetNowMs()
		s.found.acceptedMs = response.GetAcceptedMs()
	}
	return nil
}

// hasZeroPosition reports whether request asks for the stamp of a part of span.
func hasZeroPosition(request *pb.ReadChangesRequest, span keyspace.Span) bool {
	return slices.ContainsFunc(selectOverlapping(request.Pieces, span), func(asked *pb.FeedPiece) bool {
		return asked.GetPosition() == 0
	})
}

func (s *presentSearch) handleProgress() {
	for range s.iteratePieces() {
		return
	}
	s.close()
	s.found.cursor = s.getCursor(s.found.cursor.Stamp)
	s.done(s.found, nil)
}

func (s *presentSearch) handleFailure(err error) { s.done(present{}, err) }

// PresentFinder finds the present of all keys of one feed repeatedly. It needs the catalog only the first time, and
// after the removal of a group.
type PresentFinder struct {
	config *Config
	feed   Cursor
	owners []*pb.FeedPiece
	// search is nil, or the last one.
	search *reader
}

// NewPresentFinder returns a finder for the feed of cursor.
func NewPresentFinder(config *Config, cursor Cursor) *PresentFinder {
	return &PresentFinder{config: config, feed: cursor, owners: []*pb.FeedPiece{{Span: &pb.Span{}}}}
}

// Find calls done once, unless f is closed first. The cut at stamp holds every write that was acknowledged before the
// call, or before the cluster time timeMs. acceptedMs is the time to which an operator has set the timeline of timeMs,
// or 0. The previous call must have been answered.
func (f *PresentFinder) Find(done func(stamp wire.Stamp, timeMs, acceptedMs int64, err error)) {
	f.search = findPresentAt(f.config, keyspace.Span{}, f.feed, slices.Values(f.owners), func(found present, err error) {
		if err == nil {
			f.owners = found.owners
		}
		done(found.cursor.Stamp, found.timeMs, found.acceptedMs, err)
	})
}

// Close ends a running search.
func (f *PresentFinder) Close() {
	if f.search != nil {
		f.search.close()
	}
}

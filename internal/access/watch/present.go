package watch

import (
	"math"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// present is a cut that holds every write of a span that was acknowledged or read before the search for it began.
type present struct {
	cursor Cursor
	// timeMs is the earliest cluster time of the owners. It follows those reads, as far as the clocks agree.
	timeMs int64
}

// presentSearch asks the leader of each owner of a span for its stamp.
type presentSearch struct {
	*reader
	found present
	done  func(present, error)
}

// findPresent searches in the feed of cursor, or in any for the zero cursor. It calls done once, unless the result is
// closed first.
func findPresent(config *Config, span keyspace.Span, cursor Cursor, done func(present, error)) *reader {
	search := &presentSearch{found: present{timeMs: math.MaxInt64}, done: done}
	cursor.Stamp = 0
	search.reader = startReader(config, span, cursor, search)
	return search.reader
}

func (*presentSearch) planRequest(*pb.ReadChangesRequest) bool { return true }

func (s *presentSearch) takeAnswer(_ *pb.ReadChangesRequest, response *pb.ReadChangesResponse) error {
	response.Pieces = slices.DeleteFunc(response.Pieces, func(piece *pb.FeedPiece) bool {
		s.found.cursor.Stamp = max(s.found.cursor.Stamp, wire.Stamp(piece.GetPosition()))
		return piece.GetPosition() != 0
	})
	s.found.timeMs = min(s.found.timeMs, response.GetNowMs())
	return nil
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

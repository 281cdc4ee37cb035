package feed

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// These are part of the log format.
const (
	// minMoveRetention is how long a move in a feed stays if the feed's own retention is shorter.
	minMoveRetention = time.Hour
	// messageMoveRetention applies to any other move. The readers of messages never resume.
	messageMoveRetention = time.Minute
	// maxHistoryBytes bounds the moves, which every checkpoint stores.
	maxHistoryBytes = 1 << 20
	moveOverhead    = 48
)

// Move is a Release or an Acquire of the group. A key's tenure lasts from the Boundary of an Acquire to that of the
// next Release.
type Move struct {
	Span      keyspace.Span
	IsAcquire bool
	// Peer is the source of an Acquire, or the target of a Release.
	Peer keyspace.GroupID
	// Stamp and LogTime are those of the entry.
	Stamp   wire.Stamp
	LogTime int64
	// Boundary is the stamp of the Release. It is 0 if that preceded cluster version 4, or was part of a recovery.
	Boundary wire.Stamp
	// Watermark is that of the span at a Release. The intents that have moved keep it below Boundary.
	Watermark wire.Stamp
}

// retainedMove is a move with what [History.Trim] derives from the feeds. It is immutable.
type retainedMove struct {
	Move
	retentionMs int64
	hasFeed     bool
}

// History is the recent moves of a group. It is replicated state. A copy is not affected by later changes.
type History struct {
	// moves ascend by Stamp.
	moves []*retainedMove
	// feeds are those from which the elements of moves are derived. They are not part of the replicated state.
	feeds Definitions
	// horizons has the stamp of each feed's last dropped move. It is replaced as a whole.
	horizons map[uint64]wire.Stamp
	// resetStamp is the argument of the last Reset.
	resetStamp wire.Stamp
}

// Add appends move, which is the latest.
func (h *History) Add(move Move) {
	retention, hasFeed := h.feeds.GetRetention(move.Span)
	if hasFeed {
		retention = max(retention, minMoveRetention)
	}
	retentionMs := max(retention, messageMoveRetention).Milliseconds()
	h.moves = append(h.moves, &retainedMove{Move: move, retentionMs: retentionMs, hasFeed: hasFeed})
}

// Reset forgets all moves up to stamp, the current one.
func (h *History) Reset(stamp wire.Stamp) { *h = History{resetStamp: stamp} }

// GetReleaseStamp returns the stamp of the Release of span, which must be in phase [ownership.Released], or 0.
func (h *History) GetReleaseStamp(span keyspace.Span) wire.Stamp {
	for _, move := range slices.Backward(h.moves) {
		if !move.IsAcquire && move.Span.Equal(span) {
			return move.Boundary
		}
	}
	return 0
}

// Trim drops the moves that no feed needs at logTime, and the oldest beyond maxHistoryBytes. It keeps the Release of a
// span that state still has, whose release record may be needed again.
//
// The apply loop calls it for each handoff, so a move that stays costs only a few comparisons.
func (h *History) Trim(feeds Definitions, state *ownership.State, logTime int64) {
	h.setFeeds(feeds)
	var droppedIndexes []int
	var feedBytes, messageBytes int // The moves that only messages need displace no others.
	for index, move := range slices.Backward(h.moves) {
		keptBytes := &messageBytes
		if move.hasFeed {
			keptBytes = &feedBytes
		}
		size := *keptBytes + moveOverhead + len(move.Span.Start) + len(move.Span.End)
		if logTime-move.LogTime <= move.retentionMs && size <= maxHistoryBytes || move.isPending(state) {
			*keptBytes = size
		} else {
			droppedIndexes = append(droppedIndexes, index)
		}
	}
	slices.Reverse(droppedIndexes)
	h.raiseHorizons(droppedIndexes)
	h.removeMoves(droppedIndexes)
}

func (h *History) setFeeds(feeds Definitions) {
	isUnchanged := slices.EqualFunc(h.feeds, feeds, func(a, b Definition) bool {
		return a.ID == b.ID && a.Retention == b.Retention && bytes.Equal(a.Prefix, b.Prefix)
	})
	if isUnchanged {
		return
	}
	moves := h.moves
	h.moves = nil
	h.feeds = feeds
	for _, move := range moves {
		h.Add(move.Move)
	}
}

// isPending reports whether m is the Release of a span that state still has.
func (m *Move) isPending(state *ownership.State) bool {
	if m.IsAcquire {
		return false
	}
	spanState := state.Find(m.Span.Start)
	return spanState.Phase == ownership.Released && spanState.Equal(m.Span)
}

// raiseHorizons records the loss of the moves with droppedIndexes, and forgets the horizons of removed feeds.
func (h *History) raiseHorizons(droppedIndexes []int) {
	horizons := map[uint64]wire.Stamp{}
	for _, definition := range h.feeds.withMessages() {
		span := keyspace.PrefixSpan(definition.Prefix)
		horizon := h.horizons[definition.ID]
		for _, index := range droppedIndexes {
			if move := h.moves[index]; span.Overlaps(move.Span) {
				horizon = max(horizon, move.Stamp)
			}
		}
		if horizon != 0 {
			horizons[definition.ID] = horizon
		}
	}
	h.horizons = horizons
}

// removeMoves takes ascending indexes. It copies the other moves only if one of them precedes a removed one.
func (h *History) removeMoves(indexes []int) {
	if count := len(indexes); count == 0 || indexes[count-1] == count-1 {
		h.moves = h.moves[count:]
		return
	}
	kept := make([]*retainedMove, 0, len(h.moves))
	start := 0
	for _, index := range indexes {
		kept = append(kept, h.moves[start:index]...)
		start = index + 1
	}
	h.moves = append(kept, h.moves[start:]...)
}

// getHorizon returns the stamp from which h has all moves of a feed.
func (h *History) getHorizon(feedID uint64) wire.Stamp { return max(h.resetStamp, h.horizons[feedID]) }

// HasRetainedRelease reports whether the retention of a feed still covers a Release at logTime.
func (h *History) HasRetainedRelease(feeds Definitions, logTime int64) bool {
	return slices.ContainsFunc(h.moves, func(move *retainedMove) bool {
		retention, _ := feeds.GetRetention(move.Span)
		return !move.IsAcquire && logTime-move.LogTime < retention.Milliseconds()
	})
}

// listMovesAfter returns the moves whose entries follow position.
func (h *History) listMovesAfter(position wire.Stamp) []*retainedMove {
	return h.moves[sort.Search(len(h.moves), func(index int) bool { return h.moves[index].Stamp > position }):]
}

// IsEmpty reports whether h is the zero value.
func (h *History) IsEmpty() bool {
	return len(h.moves) == 0 && len(h.horizons) == 0 && h.resetStamp == 0
}

// Append appends the encoded history to buffer.
func (h *History) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(h.resetStamp)), uint64(len(h.horizons)))
	for _, id := range slices.Sorted(maps.Keys(h.horizons)) {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, id), uint64(h.horizons[id]))
	}
	for _, move := range h.moves {
		var isAcquire byte
		if move.IsAcquire {
			isAcquire = 1
		}
		buffer = append(wire.AppendBytes(wire.AppendBytes(buffer, move.Span.Start), move.Span.End), isAcquire)
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(move.Peer)), uint64(move.Stamp))
		buffer = binary.AppendUvarint(binary.AppendVarint(buffer, move.LogTime), uint64(move.Boundary))
		buffer = binary.AppendUvarint(buffer, uint64(move.Watermark))
	}
	return buffer
}

// Decode overwrites h with the result of Append. It does not alias encoded.
func (h *History) Decode(encoded []byte) error {
	reader := wire.NewReader(encoded)
	*h = History{resetStamp: wire.Stamp(reader.Uvarint()), horizons: map[uint64]wire.Stamp{}}
	for count := reader.Uvarint(); count > 0 && reader.Err() == nil; count-- {
		id := reader.Uvarint()
		h.horizons[id] = wire.Stamp(reader.Uvarint())
	}
	for len(reader.Rest()) > 0 && reader.Err() == nil {
		h.Add(Move{
			Span:      keyspace.Span{Start: bytes.Clone(reader.Bytes()), End: bytes.Clone(reader.Bytes())},
			IsAcquire: reader.Byte() != 0,
			Peer:      keyspace.GroupID(reader.Uint32()),
			Stamp:     wire.Stamp(reader.Uvarint()),
			LogTime:   reader.Varint(),
			Boundary:  wire.Stamp(reader.Uvarint()),
			Watermark: wire.Stamp(reader.Uvarint()),
		})
	}
	return reader.Err()
}

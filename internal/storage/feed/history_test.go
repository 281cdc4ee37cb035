package feed

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// The apply loop calls Add and Trim for each handoff. The allocated bytes stand for the work, because they do not
// depend on the host's speed.
func TestCostOfAMoveIsIndependentOfTheHistory(t *testing.T) {
	const historyLength, measuredCount, maxBytesPerMove = 10_000, 50, 100 << 10
	var history History
	state := ownership.New(1)
	addMove := func(index int) {
		span := keyspace.PrefixSpan(fmt.Appendf(nil, "event/%05d/", index))
		history.Add(Move{Span: span, Peer: 2, Stamp: wire.Stamp(1 + index)})
	}
	for index := range historyLength {
		addMove(index)
	}
	history.Trim(nil, state, 0)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for index := range measuredCount {
		addMove(historyLength + index)
		history.Trim(nil, state, 0)
	}
	runtime.ReadMemStats(&after)
	require.LessOrEqual(t, (after.TotalAlloc-before.TotalAlloc)/measuredCount, uint64(maxBytesPerMove))
}

// trimAsReleased is Trim of cluster version 4, with which a replica of any build must agree.
func trimAsReleased(h *History, feeds Definitions, state *ownership.State, logTime int64) {
	horizons := map[uint64]wire.Stamp{}
	for _, definition := range feeds.withMessages() {
		horizons[definition.ID] = h.horizons[definition.ID]
	}
	var kept []*retainedMove
	sizes := map[bool]int{}
	for _, move := range slices.Backward(h.moves) {
		retention, hasFeed := feeds.GetRetention(move.Span)
		if hasFeed {
			retention = max(retention, minMoveRetention)
		}
		isRecent := logTime-move.LogTime <= max(retention, messageMoveRetention).Milliseconds()
		size := sizes[hasFeed] + moveOverhead + len(move.Span.Start) + len(move.Span.End)
		if move.isPending(state) || isRecent && size <= maxHistoryBytes {
			kept = append(kept, move)
			sizes[hasFeed] = size
			continue
		}
		for _, definition := range feeds.withMessages() {
			if keyspace.PrefixSpan(definition.Prefix).Overlaps(move.Span) {
				horizons[definition.ID] = max(horizons[definition.ID], move.Stamp)
			}
		}
	}
	slices.Reverse(kept)
	maps.DeleteFunc(horizons, func(_ uint64, horizon wire.Stamp) bool { return horizon == 0 })
	h.moves = kept
	h.horizons = horizons
}

func TestTrimAgreesWithTheReleasedBuild(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	state := ownership.New(1)
	var history, expected History
	var feeds Definitions
	var logTime int64
	for index := range 1500 {
		switch random.IntN(50) {
		case 0:
			feeds = nil
			for id := range uint64(random.IntN(4)) {
				retention := time.Duration(random.IntN(3)) * time.Hour
				feeds = append(feeds, Definition{ID: 1 + id, Prefix: []byte{byte(random.IntN(4))}, Retention: retention})
			}
		case 1:
			logTime += random.Int64N(time.Hour.Milliseconds())
		case 2:
			require.NoError(t, history.Decode(history.Append(nil)))
		}
		logTime += random.Int64N(1000)
		prefix := bytes.Repeat([]byte{byte(random.IntN(4))}, 1+random.IntN(2)*random.IntN(maxHistoryBytes/16))
		move := Move{Span: keyspace.PrefixSpan(prefix), Stamp: wire.Stamp(1 + index), LogTime: logTime}
		earlier := history
		earlierMoves := slices.Clone(earlier.moves)
		history.Add(move)
		history.Trim(feeds, state, logTime)
		expected.Add(move)
		trimAsReleased(&expected, feeds, state, logTime)
		require.Equal(t, expected.horizons, history.horizons)
		hasEqualStamps := func(a, b *retainedMove) bool { return a.Stamp == b.Stamp }
		require.True(t, slices.EqualFunc(expected.moves, history.moves, hasEqualStamps), "after move %d", index)
		require.True(t, slices.Equal(earlierMoves, earlier.moves), "a copy has changed")
	}
}

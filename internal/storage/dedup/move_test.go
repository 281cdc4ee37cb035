package dedup

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// moveSpan gives target what a handoff of span takes from source.
func moveSpan(t require.TestingT, source, target *Table, span keyspace.Span, chunkBytes int) {
	hasMore, err := target.MergeSpan(source.AppendSpan(nil, span), span)
	require.NoError(t, err)
	target.Trim(startTime)
	for cursor := []byte{}; hasMore && cursor != nil; {
		var encoded []byte
		encoded, cursor = source.AppendResults(nil, span, cursor, chunkBytes)
		require.NoError(t, target.MergeResults(encoded, span))
		target.Trim(startTime)
	}
}

// addShortSessions adds sessions that each wrote one key under prefix and never acknowledged it.
func addShortSessions(table *Table, prefix string, count int) {
	for index := range count {
		session := table.Open(wire.SessionID{StartTime: startTime, Random: uint64(index)}, 0, startTime)
		session.Record(1, fmt.Appendf(nil, "%s%06d", prefix, index), encodeResult(1, 0))
	}
}

func TestSpanTakesOnlyItsOwnSessionsAndNoValues(t *testing.T) {
	table := NewTable()
	addShortSessions(table, "user/", 10_000)
	busy := table.Open(wire.SessionID{StartTime: startTime + 1}, 0, startTime)
	for sequence := range uint64(640) {
		busy.Record(sequence, []byte("seat/1"), encodeResult(sequence, 1000))
	}
	for prefix, expectedCount := range map[string]int{"empty/": 0, "seat/": 1, "user/0001": 100, "": 10_001} {
		encoded := table.AppendSpan(nil, keyspace.Span{Start: []byte(prefix), End: []byte(prefix + "~")})
		decoded, err := Decode(encoded[1:])
		require.NoError(t, err)
		require.Equal(t, expectedCount, decoded.Len(), prefix)
		require.Less(t, len(encoded), 128+32*expectedCount, prefix)
	}
}

func TestEverySessionThatWroteToASpanIsListedOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		commonPrefix := bytes.Repeat([]byte("p"), rapid.SampledFrom([]int{0, maxPrefixSize - 2}).Draw(t, "prefix"))
		drawKey := func() []byte {
			return slices.Concat(commonPrefix, rapid.SliceOfN(rapid.ByteRange(0, 2), 0, 4).Draw(t, "key"))
		}
		span := keyspace.Span{Start: drawKey(), End: drawKey()}
		table := NewTable()
		var expected []*Session
		for sequence := range uint64(20) {
			session := table.Open(wire.SessionID{StartTime: startTime, Random: sequence % 10}, 0, startTime)
			key := drawKey()
			session.Record(sequence, key, nil)
			if span.Contains(key) {
				expected = append(expected, session)
			}
		}
		listed, _ := table.byPrefix.listSessions(span, 0)
		require.Len(t, slices.Compact(slices.Clone(listed)), len(listed))
		for _, session := range expected {
			require.True(t, slices.Contains(listed, session), "session with prefix %q", session.keyPrefix)
		}
	})
}

func TestReleaseRecordOmitsOldSessionsAndOperationsOnOtherKeys(t *testing.T) {
	source := newFleetTable()
	span := keyspace.PrefixSpan([]byte("user/017"))
	target := NewTable()
	hasMore, err := target.MergeSpan(source.AppendSpan(nil, span), span)
	require.NoError(t, err)
	require.True(t, hasMore)
	require.InDelta(t, 5000, target.Len(), 10)
	require.InDelta(t, 5000/250, target.pageCount, 1)
	for id, session := range source.sessions {
		require.Equal(t, target.sessions[id] == nil, session.MayBeDeferred(startTime))
	}
	moveSpan(t, source, target, span, 64<<10)
	require.Equal(t, source.Len(), target.Len())
	require.Equal(t, source.Len()/250, target.pageCount)
}

// Sessions of any age write to any keys, and spans move on from table to table.
func TestEveryOperationOnASpanMovesWithIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		commonPrefix := bytes.Repeat([]byte("p"), rapid.SampledFrom([]int{0, maxPagePrefixSize - 2}).Draw(t, "prefix"))
		drawKey := func() []byte {
			return slices.Concat(commonPrefix, rapid.SliceOfN(rapid.ByteRange(0, 2), 0, 4).Draw(t, "key"))
		}
		getID := func(sequence uint64) wire.SessionID {
			return wire.SessionID{StartTime: startTime - int64(sequence%5)*40_000}
		}
		table := NewTable()
		keys := map[uint64][]byte{}
		for round := range uint64(3) {
			for _, number := range rapid.SliceOfDistinct(rapid.Uint64Max(100), rapid.ID).Draw(t, "sequences") {
				sequence := 3*number + round
				keys[sequence] = drawKey()
				table.Open(getID(sequence), 0, startTime).Record(sequence, keys[sequence], encodeResult(sequence, 1))
			}
			table.Trim(startTime)
			span := keyspace.Span{Start: drawKey(), End: drawKey()}
			next := NewTable()
			moveSpan(t, table, next, span, rapid.IntRange(1, 200).Draw(t, "chunk size"))
			table = next
			maps.DeleteFunc(keys, func(_ uint64, key []byte) bool { return !span.Contains(key) })
			for sequence := range keys {
				stored, _ := table.Open(getID(sequence), 0, startTime).Lookup(sequence)
				require.Equal(t, encodeResult(sequence, 1), stored)
			}
		}
	})
}

func TestSessionThatTheSourceForgetsBeforeItsExportIsRefused(t *testing.T) {
	source := NewTable()
	id := wire.SessionID{StartTime: startTime - 2*deferredAge.Milliseconds()}
	source.Open(id, 0, startTime).Record(1, testKey, encodeResult(1, 0))
	source.Trim(startTime)
	target := NewTable()
	_, err := target.MergeSpan(source.AppendSpan(nil, keyspace.Span{}), keyspace.Span{})
	require.NoError(t, err)
	source.raiseFloor(id.StartTime)
	encoded, _ := source.AppendResults(nil, keyspace.Span{}, nil, 100)
	require.NoError(t, target.MergeResults(encoded, keyspace.Span{}))
	require.True(t, target.Open(id, 0, startTime).IsForgotten(testKey))
}

func TestMoveKeepsTheResultsOfTwoFullTables(t *testing.T) {
	const resultCount = 3500 // Of 1,000 bytes each, which is most of the limit.
	tables := [2]*Table{NewTable(), NewTable()}
	for index, table := range tables {
		session := table.Open(wire.SessionID{StartTime: startTime, Random: uint64(index)}, 0, startTime)
		for sequence := range uint64(resultCount) {
			session.Record(sequence, testKey, encodeResult(sequence, 1000))
		}
	}
	moveSpan(t, tables[0], tables[1], keyspace.Span{}, 100_000)
	for index := range tables {
		session := tables[1].Open(wire.SessionID{StartTime: startTime, Random: uint64(index)}, 0, startTime)
		for sequence := range uint64(resultCount) {
			stored, _ := session.Lookup(sequence)
			require.Equal(t, encodeResult(sequence, 1000), stored)
		}
	}
}

func TestFloorMovesWithItsSpanAlone(t *testing.T) {
	first := NewTable()
	second := NewTable()
	third := NewTable()
	first.raiseFloor(startTime)
	id := wire.SessionID{StartTime: startTime}
	span := keyspace.PrefixSpan([]byte("moved"))
	moveSpan(t, first, second, span, 1)
	restarted, err := Decode(second.Append(nil))
	require.NoError(t, err)
	require.NoError(t, restarted.DecodeMoveState(second.AppendMoveState(nil)))
	moveSpan(t, restarted, third, keyspace.PrefixSpan([]byte("other")), 1)
	moveSpan(t, restarted, third, span, 1)
	for _, table := range []*Table{second, restarted, third} {
		require.EqualValues(t, startTime, table.Floor())
		require.True(t, table.Open(id, 0, startTime).IsForgotten([]byte("moved")))
		require.False(t, table.Open(id, 0, startTime).IsForgotten([]byte("other")))
	}
}

func measureHeap() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestShortSessionsDoNotKeepTheBuffersOfABusyOne(t *testing.T) {
	const sessionCount = 20_000
	table := NewTable()
	heapBefore := measureHeap()
	for index := range uint64(sessionCount) {
		busy := table.Open(wire.SessionID{StartTime: startTime + 1}, index*64, startTime)
		short := table.Open(wire.SessionID{StartTime: startTime, Random: index}, 0, startTime)
		short.Record(1, testKey, encodeResult(1, 0))
		busy.Record(index*64, testKey, encodeResult(index*64, 3000))
	}
	require.Less(t, measureHeap()-heapBefore, 512*sessionCount)
	runtime.KeepAlive(table)
}

// BenchmarkMoveSpan releases and merges a span beside 100,000 sessions, of which none or a sixth wrote to it.
func BenchmarkMoveSpan(b *testing.B) {
	table := NewTable()
	addShortSessions(table, "user/", 100_000)
	spans := map[string]keyspace.Span{
		"none": keyspace.PrefixSpan([]byte("seat/")), "sixth": {Start: []byte("user/"), End: []byte("user/016666")},
	}
	for name, span := range spans {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := NewTable().MergeSpan(table.AppendSpan(nil, span), span)
				require.NoError(b, err)
			}
		})
	}
}

// newFleetTable returns the table of a group behind gateways: each of 20,000 sessions of the last five minutes has
// written all over the key space, and has one unanswered operation.
func newFleetTable() *Table {
	table := NewTable()
	for index := range uint64(20_000) {
		idStartTime := startTime - int64(index)*(timing.SessionRetention.Milliseconds()-1)/20_000
		session := table.Open(wire.SessionID{StartTime: idStartTime, Random: index * 0x9e3779b97f4a7c15}, 0, startTime)
		session.Record(1, []byte("user/other"), encodeResult(1, 0))
		table.Open(session.id, 30_000, startTime)
		session.Record(30_000, fmt.Appendf(nil, "user/%03d/name", index*7%250), encodeResult(30_000, 0))
	}
	table.Trim(startTime)
	return table
}

// BenchmarkMoveFleetSpan moves one of 250 routes to a group that knows the same sessions.
func BenchmarkMoveFleetSpan(b *testing.B) {
	source := newFleetTable()
	target := newFleetTable()
	span := keyspace.PrefixSpan([]byte("user/017"))
	record := source.AppendSpan(nil, span)
	b.Run("release", func(b *testing.B) {
		for b.Loop() {
			source.AppendSpan(nil, span)
		}
		b.ReportMetric(float64(len(record)), "bytes")
	})
	b.Run("acquire", func(b *testing.B) {
		for b.Loop() {
			_, _ = target.MergeSpan(record, span)
		}
	})
	b.Run("results", func(b *testing.B) {
		size := 0
		for b.Loop() {
			size = 0
			for cursor := []byte{}; cursor != nil; {
				var encoded []byte
				encoded, cursor = source.AppendResults(nil, span, cursor, 128<<10)
				size += len(encoded)
			}
		}
		b.ReportMetric(float64(size), "bytes")
	})
}

// BenchmarkReleaseSaleSpan releases one of 100 pieces of an event, for which each of 4,000 sessions has 12 unanswered
// pages. Other work empties the CPU's caches between two releases.
func BenchmarkReleaseSaleSpan(b *testing.B) {
	const sessionCount, pagesPerSession = 4000, 12
	table := NewTable()
	random := rand.New(rand.NewPCG(1, 2))
	for _, index := range random.Perm(sessionCount * pagesPerSession) {
		session := table.Open(wire.SessionID{StartTime: startTime, Random: uint64(index % sessionCount)}, 0, startTime)
		sequence := uint64(index/sessionCount) << pageShift
		session.Record(sequence, fmt.Appendf(nil, "seat/%07d", random.IntN(10_000_000)), encodeResult(sequence, 0))
	}
	table.Trim(startTime)
	otherMemory := make([]byte, 128<<20)
	for b.Loop() {
		b.StopTimer()
		for offset := 0; offset < len(otherMemory); offset += 64 {
			otherMemory[offset]++
		}
		b.StartTimer()
		table.AppendSpan(nil, keyspace.PrefixSpan([]byte("seat/42")))
	}
}

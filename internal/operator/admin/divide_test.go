package admin

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

func TestDivideSpan(t *testing.T) {
	samples := [][]byte{[]byte("a"), []byte("e/9@example.com"), []byte("e/1"), []byte("e/1"), []byte("e/2"), []byte("e/3")}
	for _, test := range []struct {
		start, end string
		samples    [][]byte
		expected   string
	}{
		{"seat/0000", "seat/8000", nil, "[seat/0000 seat/2000 seat/4000 seat/6000]"},
		{"id/00", "id/c0", nil, "[id/00 id/30 id/60 id/90]"},
		{"\x00", "\x80", nil, "[\x00   @ `]"},
		{"e/10/seat/000", "e/90/seat/500", nil, "[e/10/seat/000 e/30 e/50 e/70]"},
		{"id/0000-0000", "id/c000-ffff", nil, "[id/0000-0000 id/3000 id/6000 id/9000]"},
		{"e/", "e0", samples, "[e/ e/2 e/3 e/9]"},
	} {
		starts, err := divideSpan(keyspace.Span{Start: []byte(test.start), End: []byte(test.end)}, 4, test.samples)
		require.NoError(t, err)
		require.Equal(t, test.expected, fmt.Sprintf("%s", starts))
	}
	for start, end := range map[string]string{
		"k": "k\x00", "": "", "event/43/": "event/430", "event/43": "event/44", "e/": "e/\xff", "e/1": "",
		"event/42/": "event/43/", "event/7/1/00000": "event/7/2/50000", "user:a:": "user:b:",
	} {
		_, err := divideSpan(keyspace.Span{Start: []byte(start), End: []byte(end)}, 3, nil)
		require.ErrorIs(t, err, ErrUnknownKeys, start)
	}
	_, err := divideSpan(keyspace.Span{Start: []byte("b"), End: []byte("a")}, 2, nil)
	require.ErrorContains(t, err, "is empty")
}

func TestDivideSpanReturnsIncreasingKeysInsideTheSpan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.SliceOfN(rapid.Byte(), 0, 16)
		span := keyspace.Span{Start: keys.Draw(t, "start"), End: keys.Draw(t, "end")}
		pieceCount := rapid.IntRange(1, 20).Draw(t, "pieces")
		starts, err := divideSpan(span, pieceCount, nil)
		if err != nil {
			return
		}
		require.True(t, slices.IsSortedFunc(starts, bytes.Compare))
		require.Len(t, slices.CompactFunc(starts, bytes.Equal), pieceCount)
		require.True(t, span.Contains(starts[pieceCount-1]))
	})
}

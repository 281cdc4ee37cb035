package keyspace

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func drawKey(t *rapid.T) []byte {
	return rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 0xff}), 0, 3).Draw(t, "key")
}

func TestReplaceKeepsCoverageAndEarlierTables(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history := []Route{{ID: 1}}
		tables := []Table{NewTable(history...)}
		for range 12 {
			route := Route{Span: Span{drawKey(t), drawKey(t)}, ID: RouteID(len(history) + 1)}
			if !route.IsEmpty() {
				history = append(history, route)
				tables = append(tables, tables[len(tables)-1].Replace(route))
			}
		}
		key := drawKey(t)
		var expected RouteID
		for version, table := range tables {
			if history[version].Contains(key) {
				expected = history[version].ID
			}
			require.NoError(t, CheckCoverage(table.All()))
			found, _ := table.Find(key)
			require.Equal(t, expected, found.ID)
		}
	})
}

func TestCheckCoverageRejectsGapsAndOverlaps(t *testing.T) {
	for name, bounds := range map[string][]string{
		"no routes": {}, "gap": {"", "a", "b", ""}, "overlap": {"", "b", "a", ""},
		"no last route": {"", "a"}, "no first route": {"a", ""}, "covered twice": {"", "", "", ""},
	} {
		var routes []Route
		for pair := range slices.Chunk(bounds, 2) {
			routes = append(routes, Route{Span: Span{[]byte(pair[0]), []byte(pair[1])}})
		}
		require.Error(t, CheckCoverage(slices.Values(routes)), name)
	}
}

func TestSpanOperationsAgreeWithContains(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a := Span{drawKey(t), drawKey(t)}
		b := Span{drawKey(t), drawKey(t)}
		key := drawKey(t)
		require.Equal(t, a.Contains(key) && b.Contains(key), a.Intersect(b).Contains(key))
		require.False(t, a.Covers(b) && b.Contains(key) && !a.Contains(key))
		require.Equal(t, len(key) >= len(a.Start) && slices.Equal(key[:len(a.Start)], a.Start),
			PrefixSpan(a.Start).Contains(key))
	})
}

func TestFormatKeyIsPrintableAndReversible(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := rapid.SliceOf(rapid.Byte()).Draw(t, "key")
		require.NotRegexp(t, `[\x00-\x1f\x7f]`, FormatKey(key))
		quoted := strconv.Quote(string(key))
		require.Equal(t, strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`), FormatKey(key))
		parsed, err := ParseKey(FormatKey(key))
		require.NoError(t, err)
		require.Equal(t, string(key), string(parsed))
	})
}

func TestFormatKeyLeavesQuotesUnescaped(t *testing.T) {
	for key, expected := range map[string]string{
		`{"id": "é"}`: `{"id": "é"}`, `\"`: `\\"`, "\u200b\xff\n": `\u200b\xff\n`,
	} {
		require.Equal(t, expected, FormatKey([]byte(key)))
		parsed, err := ParseKey(expected)
		require.NoError(t, err)
		require.Equal(t, key, string(parsed))
	}
	_, err := ParseKey(`ab\xf`)
	require.ErrorContains(t, err, "invalid escape sequence at byte 2")
}

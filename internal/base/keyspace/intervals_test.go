package keyspace

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestIntervalsMatchASetOfKeys(t *testing.T) {
	bounds := rapid.SampledFrom([]string{"", "a", "b", "c", "d", "e", "f"})
	rapid.Check(t, func(t *rapid.T) {
		var set Intervals
		var spans []Span
		for range 6 {
			span := Span{Start: []byte(bounds.Draw(t, "start")), End: []byte(bounds.Draw(t, "end"))}
			if span.IsEmpty() {
				continue
			}
			gaps := set.FindGaps(span)
			for _, text := range []string{"", "a", "b", "c", "d", "e", "f"} {
				key := []byte(text)
				expected := slices.ContainsFunc(spans, func(added Span) bool { return added.Contains(key) })
				require.Equal(t, expected, set.Contains(key), "key %q in %v", key, set)
				require.Equal(t, !expected && span.Contains(key), gaps.Contains(key), "key %q in gaps %v", key, gaps)
			}
			set = set.Add(span)
			spans = append(spans, span)
			for index := 1; index < len(set); index++ {
				require.Less(t, string(set[index-1].End), string(set[index].Start))
			}
		}
	})
}

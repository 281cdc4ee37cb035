package dashboard

import (
	"slices"
	"strings"
	"unicode/utf8"

	textwidth "golang.org/x/text/width"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const ellipsis = "…"

// labelKeys returns each key as escaped text of about width columns. The label of a longer key shows
// its start, and where it differs from its neighbors in key order. It never divides a character or an escape.
func labelKeys(keys []string, width int) map[string]string {
	sorted := slices.Compact(slices.Sorted(slices.Values(keys)))
	labels := map[string]string{}
	for index, key := range sorted {
		offsets := []int{0}
		for _, neighbor := range sorted[max(index-1, 0):min(index+2, len(sorted))] {
			if neighbor != key {
				offsets = append(offsets, keyspace.MeasureCommonPrefix([]byte(key), []byte(neighbor)))
			}
		}
		labels[key] = abbreviateKey(key, offsets, width)
	}
	return labels
}

// abbreviateKey shows the characters of key that are nearest to the byte offsets.
func abbreviateKey(key string, offsets []int, width int) string {
	type character struct {
		text     string
		distance int
		isShown  bool
	}
	trailingSpaceStart := len(strings.TrimRight(key, " "))
	var characters []*character
	for start := 0; start < len(key); {
		_, size := utf8.DecodeRuneInString(key[start:])
		next := &character{text: keyspace.FormatKey([]byte(key[start : start+size])), distance: len(key)}
		if start >= trailingSpaceStart {
			next.text = `\x20`
		}
		for _, offset := range offsets {
			next.distance = min(next.distance, max(start-offset, offset-(start+size-1), 0))
		}
		characters = append(characters, next)
		start += size
	}
	for _, nearest := range slices.SortedStableFunc(slices.Values(characters), func(a, b *character) int {
		return a.distance - b.distance
	}) {
		width -= countColumns(nearest.text)
		nearest.isShown = width >= 0
	}
	var label strings.Builder
	for index, next := range characters {
		if next.isShown {
			label.WriteString(next.text)
		} else if index == 0 || characters[index-1].isShown {
			label.WriteString(ellipsis)
		}
	}
	return label.String()
}

// countColumns returns the width of text in a monospace font.
func countColumns(text string) (count int) {
	for _, character := range text {
		count++
		kind := textwidth.LookupRune(character).Kind()
		if kind == textwidth.EastAsianWide || kind == textwidth.EastAsianFullwidth {
			count++
		}
	}
	return count
}

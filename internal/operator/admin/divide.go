package admin

import (
	"bytes"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"unicode"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// ErrUnknownKeys reports a span that has too few keys to divide, and bounds that do not show the future ones.
var ErrUnknownKeys = errors.New("its keys are unknown")

// interpolationDigits is the number of positions after the bounds' common prefix that a cut uses.
const interpolationDigits = 12

// textAlphabets holds the character sets that keys commonly use, smallest first.
var textAlphabets = []string{
	"0123456789", "0123456789abcdef", "abcdefghijklmnopqrstuvwxyz", "0123456789abcdefghijklmnopqrstuvwxyz",
}

// divideSpan returns the start keys of pieceCount pieces of span.
func divideSpan(span keyspace.Span, pieceCount int, sampleKeys [][]byte) ([][]byte, error) {
	if span.IsEmpty() {
		return nil, fmt.Errorf("span %s is empty: its start must precede its end", span)
	}
	samples := slices.DeleteFunc(slices.Clone(sampleKeys), func(key []byte) bool { return !span.Contains(key) })
	slices.SortFunc(samples, bytes.Compare)
	samples = slices.CompactFunc(samples, bytes.Equal)
	if pieceCount > max(1, len(samples)) && !areBoundsKeys(span, pieceCount) {
		return nil, fmt.Errorf("%s has %d keys for %d pieces, so %w", span, len(samples), pieceCount, ErrUnknownKeys)
	}
	starts := [][]byte{span.Start}
	for index := 1; index < pieceCount; index++ {
		var start []byte
		if len(samples) >= pieceCount {
			position := index * len(samples) / pieceCount
			start = keyspace.Separate(samples[position-1], samples[position])
		} else {
			start = interpolateKey(span, index, pieceCount)
		}
		if bytes.Compare(start, starts[index-1]) <= 0 || !span.Contains(start) {
			return nil, fmt.Errorf("span %s is too narrow for %d pieces", span, pieceCount)
		}
		starts = append(starts, start)
	}
	return starts, nil
}

// splitBounds returns the common prefix of the bounds of span, and the field of each that follows it. A field of
// text ends at a separator: keys do not lie evenly on the bytes around one, so what follows it adds no cuts.
func splitBounds(span keyspace.Span) (prefix, low, high []byte) {
	prefixLength := keyspace.MeasureCommonPrefix(span.Start, span.End)
	low = span.Start[prefixLength:]
	high = span.End[prefixLength:]
	isBinary := func(character rune) bool { return character < ' ' || character > '~' }
	if !bytes.ContainsFunc(low, isBinary) && !bytes.ContainsFunc(high, isBinary) {
		low = cutAtSeparator(low)
		high = cutAtSeparator(high)
	}
	return span.Start[:prefixLength], low, high
}

func cutAtSeparator(text []byte) []byte {
	isSeparator := func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) }
	if index := bytes.IndexFunc(text, isSeparator); index >= 0 {
		return text[:index]
	}
	return text
}

// areBoundsKeys reports whether the bounds of span look like keys with at least pieceCount others of their
// length between them. The bounds of a prefix do not: cuts between those would be at bytes that no key has.
func areBoundsKeys(span keyspace.Span, pieceCount int) bool {
	_, low, high := splitBounds(span)
	if len(low) == 0 || len(high) == 0 {
		return false
	}
	alphabet := selectAlphabet(low, high)
	unusedDigits := int64(max(0, interpolationDigits-min(len(low), len(high))))
	distance := new(big.Int).Sub(parseFraction(high, alphabet), parseFraction(low, alphabet))
	distance.Div(distance, new(big.Int).Exp(big.NewInt(int64(len(alphabet))), big.NewInt(unusedDigits), nil))
	return distance.Cmp(big.NewInt(int64(pieceCount))) >= 0
}

// interpolateKey returns the key at numerator/denominator of span. It reads the bounds as fractions
// in the smallest alphabet that holds them, so decimal bounds give decimal cuts.
func interpolateKey(span keyspace.Span, numerator, denominator int) []byte {
	prefix, low, high := splitBounds(span)
	alphabet := selectAlphabet(low, high)
	base := big.NewInt(int64(len(alphabet)))
	lowValue := parseFraction(low, alphabet)
	value := parseFraction(high, alphabet)
	value.Sub(value, lowValue).Mul(value, big.NewInt(int64(numerator))).Div(value,
		big.NewInt(int64(denominator))).Add(value, lowValue)
	digits := make([]byte, interpolationDigits)
	for index, digit := interpolationDigits-1, new(big.Int); index >= 0; index-- {
		value.DivMod(value, base, digit)
		digits[index] = alphabet[digit.Int64()]
	}
	for len(digits) > max(len(low), 1) && digits[len(digits)-1] == alphabet[0] {
		digits = digits[:len(digits)-1]
	}
	return slices.Concat(prefix, digits)
}

func selectAlphabet(low, high []byte) string {
	for _, alphabet := range textAlphabets {
		if strings.Trim(string(low)+string(high), alphabet) == "" {
			return alphabet
		}
	}
	allBytes := make([]byte, 256)
	for index := range allBytes {
		allBytes[index] = byte(index)
	}
	return string(allBytes)
}

func parseFraction(digits []byte, alphabet string) *big.Int {
	value := new(big.Int)
	for index := range interpolationDigits {
		value.Mul(value, big.NewInt(int64(len(alphabet))))
		if index < len(digits) {
			value.Add(value, big.NewInt(int64(strings.IndexByte(alphabet, digits[index]))))
		}
	}
	return value
}

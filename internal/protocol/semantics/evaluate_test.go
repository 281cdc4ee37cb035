package semantics

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseCounter(f *testing.F) {
	for _, text := range []string{
		"", "0", "-0", "-", "+1", "01", " 1", "9223372036854775807", "9223372036854775808", "-9223372036854775808",
		"-9223372036854775809", "99999999999999999999",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected, err := strconv.ParseInt(text, 10, 64)
		actual, isInteger := parseCounter([]byte(text))
		require.Equal(t, err == nil && strconv.FormatInt(expected, 10) == text, isInteger)
		require.True(t, !isInteger || actual == expected)
	})
}

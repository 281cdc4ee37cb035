package wire

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanResultEqualsAResultWithAPage(t *testing.T) {
	for _, size := range []int{0, 1, 127, 128, 20_000} {
		resumeKey := bytes.Repeat([]byte("k"), size)
		parts := [][]byte{bytes.Repeat([]byte("a"), size), nil, bytes.Repeat([]byte("b"), size/2)}
		page := ScanPage{ResumeKey: resumeKey, Records: slices.Concat(parts...)}
		expected := Result{Sequence: uint64(size), Status: StatusOK, Value: page.Append(nil)}
		require.Equal(t, expected.Append([]byte("x")), AppendScanResult([]byte("x"), uint64(size), resumeKey, parts...))
	}
}

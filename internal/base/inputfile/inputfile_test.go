package inputfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadEnforcesTheLimitAndDropsTheByteOrderMark(t *testing.T) {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte("\ufefftext"), 0o600))
	contents, err := Read(path, 7)
	require.NoError(t, err)
	require.Equal(t, "text", string(contents))
	for _, oversized := range []string{path, "/dev/zero"} {
		_, err = Read(oversized, 6)
		require.ErrorContains(t, err, "exceeds the limit of 6 bytes")
	}
}

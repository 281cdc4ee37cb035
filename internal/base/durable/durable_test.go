package durable

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestWriteAndSyncWritesAtTheOffsetAndReportsErrors(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, WriteAndSync(file, []byte("abcd"), 0))
	require.NoError(t, WriteAndSync(file, []byte("XYZ"), 3))
	require.NoError(t, file.Close())
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "abcXYZ", string(contents))

	readOnly, err := vfs.Default.Open(path)
	require.NoError(t, err)
	require.ErrorIs(t, WriteAndSync(readOnly, []byte("a"), 0), syscall.EBADF)
	require.NoError(t, readOnly.Close())
}

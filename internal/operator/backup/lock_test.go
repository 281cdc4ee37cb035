package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryHasOneWriter(t *testing.T) {
	directory := t.TempDir()
	unlock, err := lockDirectory(directory)
	require.NoError(t, err)
	_, err = lockDirectory(directory)
	require.ErrorContains(t, err, "not empty")
	unlock()
	require.NoError(t, writePrivateFile(getDataPath(directory, 0), nil))
	_, err = lockDirectory(directory)
	require.ErrorContains(t, err, "not empty")
}

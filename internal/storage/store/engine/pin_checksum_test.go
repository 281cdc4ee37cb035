package engine

import (
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// newPinnedReplica returns a replica whose pin 1 has replaced a value. Release 0.1.0 writes no checksum.
func newPinnedReplica(t *testing.T, hasChecksum bool) (r *testReplica, manifestPath string) {
	r = newTestReplica(t)
	r.commit(newPut("key", "old"))
	r.writeCheckpoint()
	r.commit(newPut("key", "new"))
	r.commitMarker(1)
	r.runBackground()
	directory := r.pins.byID[1].directory
	names, err := r.disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST") {
			manifestPath = r.disk.PathJoin(directory, name)
		} else if !hasChecksum && strings.HasPrefix(name, checksumPrefix) {
			require.NoError(t, r.disk.Remove(r.disk.PathJoin(directory, name)))
		}
	}
	return r, manifestPath
}

func TestPinOfThePreviousReleaseOpens(t *testing.T) {
	r, _ := newPinnedReplica(t, false)
	require.Equal(t, map[string]string{"key": "new"}, r.readPinnedValues(1))
}

func TestDamagedPinManifestIsRefused(t *testing.T) {
	for _, hasChecksum := range []bool{true, false} {
		r, manifestPath := newPinnedReplica(t, hasChecksum)
		file, err := r.disk.OpenReadWrite(manifestPath, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		contents, err := io.ReadAll(file)
		require.NoError(t, err)
		contents[len(contents)-5] ^= 1
		_, err = file.WriteAt(contents, 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		err = r.usePin(1)
		require.ErrorIs(t, err, errWrongPinState)
	}
}

package engine

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
)

// newPinnedReplica returns a replica whose pin 1 has replaced a value. Earlier releases have made a pin with Pebble.
func newPinnedReplica(t *testing.T, usesPebble bool) (r *testReplica, manifestPath string) {
	r = newTestReplica(t)
	r.commit(newPut("key", "old"))
	r.writeCheckpoint()
	r.commit(newPut("key", "new"))
	r.commitMarker(1)
	r.runBackground()
	directory := r.pins.byID[1].directory
	if usesPebble {
		require.NoError(t, r.disk.RemoveAll(directory))
		r.changeWithPebble(func(db *pebble.DB) error {
			return errors.Join(db.Compact(t.Context(), []byte("d"), []byte("e"), false), db.Checkpoint(directory))
		})
	}
	names, err := r.disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST") {
			manifestPath = r.disk.PathJoin(directory, name)
		}
	}
	return r, manifestPath
}

func TestPinOfThePreviousReleaseOpens(t *testing.T) {
	r, _ := newPinnedReplica(t, true)
	require.Equal(t, map[string]string{"key": "new"}, r.readPinnedValues(1))
}

func TestDamagedPinManifestIsRefused(t *testing.T) {
	for _, usesPebble := range []bool{true, false} {
		r, manifestPath := newPinnedReplica(t, usesPebble)
		contents, err := r.disk.UnsafeGetFileDataBuffer(manifestPath)
		require.NoError(t, err)
		contents[len(contents)-5] ^= 1
		require.ErrorIs(t, r.usePin(1), lsm.ErrCorrupt)
		require.NoError(t, r.Err())
	}
}

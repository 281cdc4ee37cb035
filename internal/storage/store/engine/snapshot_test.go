package engine

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

func TestLongSnapshotReleasesObsoleteTablesAndStaysStable(t *testing.T) {
	const valueSize = 4 << 10
	for _, installsSnapshot := range []bool{false, true} {
		r := newTestReplica(t, func(config *Config) { config.MemoryBudget = 128 << 20 })
		writeAll := func(character string) {
			r.putKeys(5*snapshotReleaseBytes/valueSize, newPut("", strings.Repeat(character, valueSize)))
			r.writeCheckpoint()
		}
		writeAll("a")
		_, expected := r.readSnapshot()
		snapshot, err := r.OpenSnapshot()
		require.NoError(t, err)
		if installsSnapshot {
			position, data := newSnapshotSource(t).readSnapshot()
			writer, err := r.stageSnapshot(position, data, 100)
			require.NoError(t, err)
			require.NoError(t, writer.Install())
		} else {
			writeAll("b")
			r.rewriteRecords()
		}
		getRetainedBytes := func() int {
			r.runBackground()
			stats := r.GetStats()
			return int(stats.DiskBytes - stats.LiveTableBytes)
		}
		require.Greater(t, getRetainedBytes(), 4*snapshotReleaseBytes)

		var actual bytes.Buffer
		_, err = io.Copy(struct{ io.Writer }{&actual}, snapshot) // In reads of 32 KiB.
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual.Bytes()), "the snapshot has changed")
		require.Less(t, getRetainedBytes(), 2*snapshotReleaseBytes)
		require.NoError(t, snapshot.Close())
		require.Zero(t, getRetainedBytes())
	}
}

func TestSnapshotMayHaveARecordOfOver64MiB(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	writer, err := r.BeginRestore(statemachine.Position{Index: 2, Term: 1})
	require.NoError(t, err)
	defer writer.Abort()
	pair := wire.AppendBytes(wire.AppendBytes([]byte{snapshotVersion}, layout.MetadataKey), make([]byte, 65<<20))
	_, err = writer.Write(pair[:len(pair)-1])
	require.NoError(t, err)
}

package engine

import (
	"bytes"
	"context"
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
			r.putKeys(3*snapshotIteratorBytes/valueSize, newPut("", strings.Repeat(character, valueSize)))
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
			require.NoError(t, r.database.Compact(context.Background(), layout.AllKeys.Start, layout.AllKeys.End, false))
		}
		require.Positive(t, r.database.Metrics().Table.ZombieCount)

		var actual bytes.Buffer
		_, err = io.Copy(struct{ io.Writer }{&actual}, snapshot) // In reads of 32 KiB.
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual.Bytes()), "the snapshot has changed")
		require.Equal(t, installsSnapshot, r.database.Metrics().Table.ZombieCount > 0)
		require.NoError(t, snapshot.Close())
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

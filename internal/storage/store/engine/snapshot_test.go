package engine

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
	"github.com/hollowbrook/hollowbrook/internal/testing/smalldisk"
)

func TestLongSnapshotReleasesObsoleteTablesAndStaysStable(t *testing.T) {
	t.Parallel()
	const valueSize = 4 << 10
	for variant := range 2 * len(snapshotFormats) {
		format := snapshotFormats[variant/2]
		installsSnapshot := variant%2 == 1
		r := newTestReplica(t, func(config *Config) { config.MemoryBudget = 128 << 20 })
		writeAll := func(character string) {
			r.putKeys(5*snapshotReleaseBytes/valueSize, newPut("", strings.Repeat(character, valueSize)))
			r.writeCheckpoint()
		}
		writeAll("a")
		_, expected := r.readSnapshotAs(format)
		snapshot, err := r.OpenSnapshot(format)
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
	pair := wire.AppendBytes(wire.AppendBytes([]byte{byte(RecordSnapshot)}, layout.MetadataKey), make([]byte, 65<<20))
	_, err = writer.Write(pair[:len(pair)-1])
	require.NoError(t, err)
}

func TestTableSnapshotThatDoesNotFitLeavesNoFile(t *testing.T) {
	source := newTestReplica(t)
	source.putKeys(1000, newPut("", strings.Repeat("v", 1000)))
	source.writeCheckpoint()
	position, data := source.readSnapshotAs(TableSnapshot)
	require.InEpsilon(t, len(data), source.GetSnapshotSize(), 0.01)
	disk := smalldisk.New(1 << 30)
	r := newTestReplica(t, mountDisk(disk))

	disk.SetFreeBytes(int64(len(data)) / 2)
	_, err := r.stageSnapshot(position, data, 1000)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Zero(t, disk.FailureCount.Load(), "the snapshot has filled the disk")

	disk.SetFreeBytes(1 << 30)
	writer, err := r.BeginRestore(position)
	require.NoError(t, err)
	_, err = writer.Write(data[:1000])
	require.NoError(t, err)
	disk.SetFreeBytes(1000)
	_, err = writer.Write(data[1000:])
	require.ErrorIs(t, err, syscall.ENOSPC)
	writer.Abort()
	r.requireNoTables()
}

func TestLargeTableSnapshotIsInstalledOnARealDisk(t *testing.T) {
	t.Parallel()
	const memoryBudget = 4 << 20
	useRealDisk := func(config *Config) {
		config.FS = vfs.Default
		config.Directory = t.TempDir()
		config.MemoryBudget = memoryBudget
	}
	source := newTestReplica(t)
	source.putKeys(5000, newPut("", strings.Repeat("v", (maxWarmBudgetCount+1)*memoryBudget/5000)))
	source.writeCheckpoint()
	position, data := source.readSnapshotAs(TableSnapshot)
	_, expected := source.readSnapshot()

	r := newTestReplica(t, useRealDisk)
	_, err := r.stageSnapshot(position, data[:len(data)/2], 100_000)
	require.ErrorContains(t, err, "incomplete")
	writer, err := r.stageSnapshot(position, data, 100_000)
	require.NoError(t, err)
	require.NoError(t, writer.Install())
	_, actual := r.readSnapshot()
	require.True(t, bytes.Equal(expected, actual), "the records differ")
}

func TestFilesThatAreOmittedDuringAReadAreReleasedOnce(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	r.putKeys(2000, newPut("", strings.Repeat("v", 1000)))
	r.writeCheckpoint()
	for range 20 {
		snapshot, err := r.OpenSnapshot(TableSnapshot)
		require.NoError(t, err)
		encoder := snapshot.(*snapshotReader).encoder.(*tableEncoder)
		var group sync.WaitGroup
		group.Go(func() { encoder.OmitFiles([]keyspace.Span{layout.RecordKeys}) })
		_, err = io.Copy(io.Discard, snapshot)
		require.NoError(t, errors.Join(err, snapshot.Close()))
		group.Wait()
	}
	r.rewriteRecords()
	r.runBackground()
	require.Equal(t, r.GetStats().LiveTableBytes, r.GetStats().DiskBytes)
	require.Len(t, r.scanAll(), 2000)
}

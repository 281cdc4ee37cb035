package lsm

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// requireCrashKeepsContents opens the disk after several power losses, which keep different unsynced writes.
func (m *model) requireCrashKeepsContents() {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		crashed := m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 25 * int(seed%5), RNG: random})
		db, err := Open(crashed, testDirectory)
		require.NoError(m.t, err)
		require.Equal(m.t, m.expected, readContents(m.t, db.current.NewIterator(allKeys)))
	}
}

// From each write of a merge on, the disk only removes files. The process then starts again without a power loss, so
// it reads what was never synced. A power loss is tried before each of all those writes.
func TestMergeOnAFailingDiskSurvivesEachPowerLoss(t *testing.T) {
	t.Parallel()
	for firstFailure, hasFailed := 1, true; hasFailed; firstFailure++ {
		m := newModel(t, 0)
		m.expected = contents{"a": "1", "b": "2"}
		require.NoError(t, m.db.Ingest(m.writeTables(m.expected), nil))
		m.db.Close()

		var isChecking, isFailing bool
		writeCount := 0
		disk := errorfs.Wrap(m.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if !isChecking || operation.Kind.ReadOrWrite() != errorfs.OpIsWrite {
				return nil
			}
			m.requireCrashKeepsContents()
			writeCount++
			if isFailing && writeCount >= firstFailure && operation.Kind != errorfs.OpRemove {
				return syscall.EIO
			}
			return nil
		}))
		var err error
		m.db, err = Open(disk, testDirectory)
		require.NoError(t, err)
		m.db.Close() // The merge starts a manifest.
		outputs := m.writeTables(m.expected)
		isChecking = true
		isFailing = true
		hasFailed = m.db.Replace(m.db.current.NewMerge(allKeys), allKeys.End, outputs) != nil
		for m.db.RemoveObsoleteFile() {
		}
		isFailing = false
		_, err = Open(disk, testDirectory)
		require.NoError(t, err)
		m.requireCrashKeepsContents()
	}
}

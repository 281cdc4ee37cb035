package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func countRevisions(t *testing.T, cluster *Cluster) int {
	revisions := map[uint64]bool{}
	for entry, err := range cluster.Data.Scan(t.Context(), "", "", client.KeysOnly()) {
		require.NoError(t, err)
		revisions[entry.Revision] = true
	}
	return len(revisions)
}

// The batch exceeds a frame, so it reaches its node in pieces. No node has the location of the backup.
func TestLargeBatchesAreLoadedAsTablesThroughTheCommand(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	lines := appendLine(nil, wire.Record{})
	expected := map[string]string{"": ""}
	for index := range 700 {
		expected[formatKey(index)] = fmt.Sprintf("%*d", 10<<10, index)
		lines = appendLine(lines, wire.Record{Key: []byte(formatKey(index)), Value: []byte(expected[formatKey(index)])})
	}
	path := filepath.Join(t.TempDir(), "data.jsonl")
	require.NoError(t, os.WriteFile(path, lines, 0o600))
	source := startCluster(t, clustertest.BuildExecutable(t), 1)
	_, err := source.Import(t.Context(), path, ImportOptions{ProgressFile: path + ".progress"})
	require.NoError(t, err)
	store := openStore(t, t.TempDir())
	_, err = source.CreateBackup(t.Context(), store)
	require.NoError(t, err)
	target := startCluster(t, clustertest.BuildExecutable(t), 1)
	_, err = target.Restore(t.Context(), store, false)
	require.NoError(t, err)
	for _, cluster := range []*Cluster{source, target} {
		require.True(t, assert.ObjectsAreEqual(expected, readAll(t, cluster)))
		require.Equal(t, 1, countRevisions(t, cluster))
	}
}

func TestImportByTablesTreatsExistingKeysLikePuts(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for _, ifAbsent := range []bool{false, true} {
		target := startClusterWithRoot(t, "")
		existing, err := target.Data.Put(t.Context(), formatKey(20_000), []byte("existing"))
		require.NoError(t, err)
		path, expected := writeImportFile(t)
		totals, err := target.Import(t.Context(), path, ImportOptions{ProgressFile: path + ".progress", IfAbsent: ifAbsent})
		require.NoError(t, err)
		if ifAbsent {
			expected[formatKey(20_000)] = "existing"
			expected[formatKey(0)] = "0"
			require.EqualValues(t, 2, totals.SkippedCount)
		}
		require.Equal(t, expected, readAll(t, target))
		require.Less(t, countRevisions(t, target), len(expected)/10)
		loaded, err := target.Data.Get(t.Context(), formatKey(0))
		require.NoError(t, err)
		require.Greater(t, loaded.Revision, existing.Revision)
		changed, err := target.Data.Put(t.Context(), formatKey(0), nil, client.IfRevision(loaded.Revision))
		require.NoError(t, err)
		require.Greater(t, changed.Revision, loaded.Revision)
	}
}

// runBesideFaults runs command, which its limiter slows down, while leaders are killed and ranges move.
func runBesideFaults(t *testing.T, local *localcluster.Cluster, cluster *Cluster, command func() error) {
	var faults sync.WaitGroup
	cluster.Limiter = NewLimiter(0.1)
	cluster.Limiter.SetBurst(1 << 10)
	injectFaults := sync.OnceFunc(func() {
		faults.Go(func() {
			for round := range 4 {
				status, err := cluster.Admin.GetStatus(t.Context())
				assert.NoError(t, err)
				if leader := status.Groups[round%2].Leader; leader != "" {
					assert.NoError(t, local.Kill(leader))
					time.Sleep(300 * time.Millisecond)
					assert.NoError(t, local.Restart(leader))
				}
				cut := admin.Cut{Key: []byte(formatKey(round*9973 + 5000)), Group: keyspace.GroupID(round%2 + 1)}
				_, err = cluster.Admin.Split(t.Context(), []admin.Cut{cut})
				assert.NoError(t, err)
			}
		})
	})
	cluster.Progress = func(line string) {
		t.Log(line)
		if strings.HasPrefix(line, "Stored") || strings.HasPrefix(line, "Restored") {
			injectFaults()
		}
	}
	err := command()
	faults.Wait()
	require.NoError(t, err)
	cluster.Limiter = NewLimiter(0)
}

func TestLoadsSurviveFailoversMovesAndRestarts(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	root := t.TempDir()
	store := openStore(t, root)
	path, expected := writeImportFile(t)
	for _, isRestore := range []bool{false, true} {
		local := clustertest.Start(t, localcluster.Options{
			Executable: clustertest.BuildExecutable(t), Groups: 2, NoAutoSplit: true, BackupLocation: root,
		})
		cluster := connectCluster(t, local, client.Config{})
		cluster.partBytes = 4 << 10
		cluster.smallBackupBytes = 1
		runBesideFaults(t, local, cluster, func() (err error) {
			if isRestore {
				_, err = cluster.Restore(t.Context(), store, false)
			} else {
				_, err = cluster.Import(t.Context(), path, ImportOptions{ProgressFile: path + ".progress"})
			}
			return err
		})
		for _, process := range local.Processes {
			if process.Role == localcluster.RoleStorage {
				require.NoError(t, local.Kill(process.Name))
				require.NoError(t, local.Restart(process.Name))
			}
		}
		require.Equal(t, expected, readAll(t, cluster))
		require.Less(t, countRevisions(t, cluster), len(expected), "no batch was loaded as tables")
		if !isRestore {
			_, err := cluster.CreateBackup(t.Context(), store)
			require.NoError(t, err)
		}
	}
}

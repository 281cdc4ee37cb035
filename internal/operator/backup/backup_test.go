package backup

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

const keyCount = 40_000

func startCluster(t *testing.T, executable string, groups int) *Cluster {
	local := clustertest.Start(t, localcluster.Options{Executable: executable, Groups: groups, NoAutoSplit: true})
	cluster := &Cluster{Limiter: NewLimiter(0), Progress: func(string) {}}
	var err error
	cluster.Admin, err = local.NewAdminClient()
	require.NoError(t, err)
	t.Cleanup(cluster.Admin.Close)
	cluster.Data, err = client.New(client.Config{Endpoints: local.Endpoints, Timeout: OperationTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Data.Close()) })
	return cluster
}

func formatKey(index int) string { return fmt.Sprintf("key/%06d", index) }

// writeImportFile returns a file and the data that it stands for. It repeats its first key last.
func writeImportFile(t *testing.T) (string, map[string]string) {
	var lines strings.Builder
	expected := map[string]string{"\xff": "binary"}
	lines.WriteString(`{"key_hex": "ff", "value": "binary", "expires_at": "2100-01-01T00:00:00Z"}` + "\n")
	for index := range keyCount + 1 {
		expected[formatKey(index%keyCount)] = fmt.Sprint(index)
		fmt.Fprintf(&lines, "{\"key\": %q, \"value\": \"%d\"}\n", formatKey(index%keyCount), index)
	}
	path := filepath.Join(t.TempDir(), "data.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(lines.String()), 0o600))
	return path, expected
}

func readAll(t *testing.T, cluster *Cluster) map[string]string {
	data := map[string]string{}
	for entry, err := range cluster.Data.Scan(t.Context(), "", "") {
		require.NoError(t, err)
		data[entry.Key] = string(entry.Value)
	}
	return data
}

func TestImportBackupAndRestore(t *testing.T) {
	executable, directory := clustertest.BuildExecutable(t), t.TempDir()
	source, target := startCluster(t, executable, 2), startCluster(t, executable, 1)
	path, expected := writeImportFile(t)

	t.Run("an interrupted import resumes", func(t *testing.T) {
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		// The interruption follows the first batch, and the limit makes the second batch wait.
		source.Limiter = NewLimiter(0.5)
		go func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				if progress, _ := os.ReadFile(path + ".progress"); strings.Contains(string(progress), fmt.Sprint(`"line_count": `, maxBatchKeys)) {
					interrupt()
				}
			}
		}()
		source.Limiter.SetBurst(100)
		_, err := source.Import(ctx, path, path+".progress")
		require.ErrorContains(t, err, fmt.Sprint("stopped after line ", maxBatchKeys))
		_, err = target.Import(t.Context(), path, path+".progress")
		require.ErrorContains(t, err, "is not the progress of this file and cluster")

		source.Limiter = NewLimiter(0)
		_, err = source.Import(t.Context(), path, path+".progress")
		require.NoError(t, err)
		require.NoFileExists(t, path+".progress")
		require.Equal(t, expected, readAll(t, source))
		status, err := source.Admin.GetStatus(t.Context())
		require.NoError(t, err)
		require.Positive(t, status.Groups[1].RouteCount, "the import pre-splits")
	})

	t.Run("a backup misses no key while ranges move", func(t *testing.T) {
		var moves errgroup.Group
		moves.Go(func() error {
			for round := range 12 {
				cut := admin.Cut{Key: []byte(formatKey(round * 7919 % keyCount)), Group: keyspace.GroupID(round%2 + 1)}
				if _, err := source.Admin.Split(t.Context(), []admin.Cut{cut}); err != nil {
					return err
				}
			}
			return nil
		})
		source.Limiter = NewLimiter(0.3)
		source.Limiter.SetBurst(10_000)
		totals, err := source.CreateBackup(t.Context(), directory)
		require.NoError(t, err)
		require.NoError(t, moves.Wait())
		require.EqualValues(t, len(expected), totals.KeyCount)
	})

	t.Run("a damaged backup is refused", func(t *testing.T) {
		for _, damagedPath := range []string{getDataPath(directory, 1), filepath.Join(directory, manifestFile)} {
			contents, err := os.ReadFile(damagedPath)
			require.NoError(t, err)
			contents[len(contents)/2] ^= 1
			require.NoError(t, os.WriteFile(damagedPath, contents, 0o600))
			_, err = target.Restore(t.Context(), directory, false)
			require.ErrorContains(t, err, damagedPath+" is damaged")
			contents[len(contents)/2] ^= 1
			require.NoError(t, os.WriteFile(damagedPath, contents, 0o600))
		}
		require.Empty(t, readAll(t, target))
	})

	t.Run("a restore has the data and new revisions", func(t *testing.T) {
		_, err := target.Restore(t.Context(), directory, false)
		require.NoError(t, err)
		require.Equal(t, expected, readAll(t, target))
		restored, err := target.Data.Get(t.Context(), "\xff")
		require.NoError(t, err)
		require.Equal(t, 2100, restored.ExpiresAt.UTC().Year())
		require.Greater(t, restored.Revision, uint64(revisionGap))

		_, err = target.Restore(t.Context(), directory, false)
		require.ErrorContains(t, err, "not empty")
		_, err = source.Restore(t.Context(), directory, true)
		require.ErrorContains(t, err, "the backup is of this cluster")
	})
}

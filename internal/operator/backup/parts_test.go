package backup

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/protocol/backuppart"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/s3test"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// countingStore counts the parts that the command itself writes and reads.
type countingStore struct {
	objectstore.Store
	writeCount, readCount atomic.Int64
}

func (s *countingStore) Put(ctx context.Context, name string, contents io.Reader, size int64) error {
	s.writeCount.Add(1)
	return s.Store.Put(ctx, name, contents, size)
}

func (s *countingStore) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if name != manifestFile {
		s.readCount.Add(1)
	}
	return s.Store.Get(ctx, name)
}

// startClusterWithRoot returns two groups that use the backups below location, and whose backups have many parts.
func startClusterWithRoot(t *testing.T, location string) *Cluster {
	local := clustertest.Start(t, localcluster.Options{
		Executable: clustertest.BuildExecutable(t), Groups: 2, NoAutoSplit: true, BackupLocation: location,
	})
	cluster := connectCluster(t, local, client.Config{})
	cluster.partBytes = 32 << 10
	cluster.smallBackupBytes = 1
	return cluster
}

func importSeats(t *testing.T, cluster *Cluster) map[string]string {
	path, expected := writeImportFile(t)
	_, err := cluster.Import(t.Context(), path, ImportOptions{ProgressFile: path + ".progress"})
	require.NoError(t, err)
	return expected
}

func TestNodesUseADirectory(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	checkNodesUseTheirRoot(t, openStore(t, t.TempDir()))
}

func TestNodesUseABucket(t *testing.T) {
	server := s3test.Start(t)
	server.SetEnvironment(t)
	root, err := objectstore.Open(server.Location+"/backups", server.Config)
	require.NoError(t, err)
	checkNodesUseTheirRoot(t, root)
}

func checkNodesUseTheirRoot(t *testing.T, root objectstore.Store) {
	source := startClusterWithRoot(t, root.Locate(""))
	target := startClusterWithRoot(t, root.Locate(""))
	expected := importSeats(t, source)
	require.NoError(t, incrementOnce(t, source))
	expected["sold"] = "1"
	store := &countingStore{Store: root.Sub("daily/monday")}
	totals, err := source.CreateBackup(t.Context(), store)
	require.NoError(t, err)
	require.EqualValues(t, len(expected), totals.KeyCount)
	require.Zero(t, store.writeCount.Load())
	_, err = source.CreateBackup(t.Context(), store)
	require.ErrorContains(t, err, "not empty")

	stored, err := openBackup(t.Context(), store)
	require.NoError(t, err)
	require.Greater(t, len(stored.Parts), 10)
	var storedSize int64
	for _, part := range stored.Parts {
		storedSize += part.Size
	}
	require.Less(t, storedSize, totals.ByteCount*3/4, "the parts are compressed")

	visitedCount := 0
	span := keyspace.PrefixSpan([]byte("key/020"))
	require.NoError(t, VisitBackup(t.Context(), store, span, func(record wire.Record) error {
		visitedCount++
		require.Equal(t, expected[string(record.Key)], string(record.Value))
		return nil
	}))
	require.Equal(t, 1000, visitedCount)
	require.LessOrEqual(t, store.readCount.Load(), int64(3), "the span may have a cut, and a part has over 1,000 keys")

	name := backuppart.GetName(stored.Parts[3].Hash)
	contents, err := objectstore.Read(t.Context(), store, name, backuppart.MaxSize)
	require.NoError(t, err)
	require.NoError(t, store.Delete(t.Context(), name))
	_, err = target.Restore(t.Context(), store, false)
	require.ErrorContains(t, err, "the backup is damaged: open "+store.Locate(name))
	require.NoError(t, store.Put(t.Context(), name, bytes.NewReader(contents[1:]), -1))
	_, err = target.Restore(t.Context(), store, false)
	require.ErrorContains(t, err, store.Locate(name)+" is damaged")
	require.Empty(t, readAll(t, target))

	require.NoError(t, store.Put(t.Context(), name, bytes.NewReader(contents), -1))
	_, err = target.Restore(t.Context(), store, false)
	require.NoError(t, err)
	require.Less(t, countRevisions(t, target), len(expected)/10, "the keys of a load share a revision")
	require.NoError(t, incrementOnce(t, target))
	require.Equal(t, expected, readAll(t, target))
	status, err := target.Admin.GetStatus(t.Context())
	require.NoError(t, err)
	require.Positive(t, status.Groups[1].RouteCount, "the restore pre-splits")
}

// relocatedStore names another location to the nodes than its own.
type relocatedStore struct {
	objectstore.Store
	location string
}

func (s relocatedStore) Locate(string) string { return s.location }

func TestNodesWriteOnlyBesideTheLockOfTheCallerWithinTheirRoot(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	parent := t.TempDir()
	root := filepath.Join(parent, "root")
	source := startClusterWithRoot(t, root)
	expected := importSeats(t, source)
	locked := openStore(t, filepath.Join(root, "locked"))
	require.NoError(t, locked.Create(t.Context(), backuppart.LockName, []byte("other")))
	for reason, stores := range map[string][]objectstore.Store{
		"outside its --backup-location": {
			openStore(t, root+"2"), relocatedStore{openStore(t, filepath.Join(parent, "up")), root + "/../up"},
		},
		"no such file":           {relocatedStore{openStore(t, t.TempDir()), filepath.Join(root, "unshared")}},
		"lock of another backup": {relocatedStore{openStore(t, t.TempDir()), locked.Locate("")}},
	} {
		for _, store := range stores {
			var lines sync.Map
			command := &Cluster{Admin: source.Admin, Limiter: source.Limiter, Progress: func(line string) {
				lines.Store(strings.Contains(line, reason), line)
			}}
			counted := &countingStore{Store: store}
			totals, err := command.CreateBackup(t.Context(), counted)
			require.NoError(t, err)
			require.EqualValues(t, len(expected), totals.KeyCount)
			stored, err := openBackup(t.Context(), store)
			require.NoError(t, err)
			require.Len(t, stored.Parts, int(counted.writeCount.Load()))
			_, isReported := lines.Load(true)
			require.True(t, isReported, reason)
		}
	}
	paths, err := filepath.Glob(filepath.Join(root, "*", "*"))
	require.NoError(t, err)
	require.Equal(t, []string{locked.Locate(backuppart.LockName)}, paths)
}

func TestInterruptedOrDamagedBackupGetsNoManifest(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	root := t.TempDir()
	source := startClusterWithRoot(t, root)
	importSeats(t, source)
	for expected, interfere := range map[string]func(directory string, cancel func()){
		"context canceled": func(_ string, cancel func()) { cancel() },
		"has 0 bytes": func(directory string, _ func()) {
			paths, _ := filepath.Glob(filepath.Join(directory, "*.part"))
			for _, path := range paths {
				_ = os.Remove(path)
			}
		},
	} {
		store := openStore(t, root).Sub(expected)
		ctx, cancel := context.WithCancel(t.Context())
		command := &Cluster{Admin: source.Admin, Limiter: source.Limiter, partBytes: source.partBytes}
		command.Progress = func(line string) {
			if strings.HasPrefix(line, "Copied") {
				interfere(store.Locate(""), cancel)
			}
		}
		_, err := command.CreateBackup(ctx, store)
		cancel()
		require.ErrorContains(t, err, "is incomplete")
		require.ErrorContains(t, err, expected)
		_, err = source.Restore(t.Context(), store, false)
		require.ErrorContains(t, err, "the backup did not finish")
	}
}

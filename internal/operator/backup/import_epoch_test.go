package backup

import (
	"context"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/process/identity"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// The catalog's epochs are below and above the host's time in every unit. No run has a progress file.
func TestImportEpochIgnoresTheHostClock(t *testing.T) {
	executor := platform.New().NewExecutor("catalog")
	t.Cleanup(executor.Close)
	network := transport.NewTCP(transport.RoleNode, nil)
	for _, issuedEpoch := range []uint64{7, 1<<63 + 1} {
		mux := &transport.Mux{}
		rpc.Handle(rpc.NewServer(mux), api.IssueImportEpoch, executor,
			func(_ *pb.AdminQuery, reply func(*pb.AdminDocument, error)) {
				reply(&pb.AdminDocument{Json: strconv.AppendUint(nil, issuedEpoch, 10)}, nil)
			})
		listener, err := network.Listen("127.0.0.1:0", mux)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, listener.Close()) })
		address := listener.(interface{ Addr() net.Addr }).Addr().String()
		cluster := &Cluster{Admin: admin.New(admin.Config{Endpoints: []string{address}, Network: network})}
		t.Cleanup(cluster.Admin.Close)

		run := importer{cluster: cluster, options: ImportOptions{ProgressFile: filepath.Join(t.TempDir(), "progress")}}
		unlock, err := lockProgress(run.options.ProgressFile)
		require.NoError(t, err)
		t.Cleanup(unlock)
		run.lockInfo, err = os.Stat(run.options.ProgressFile + lockSuffix)
		require.NoError(t, err)
		require.NoError(t, run.loadProgress(t.Context(), documents.Status{ClusterSettings: documents.ClusterSettings{
			ClusterVersion: version.Cluster3,
		}}, ""))
		require.Equal(t, issuedEpoch, run.writer.token.Epoch)
	}
}

// restartWithClockStep restarts every process of local, with clock anchors that are step ahead of the wall clock.
func restartWithClockStep(t *testing.T, local *localcluster.Cluster, step time.Duration) {
	kinds := map[localcluster.Role]identity.Kind{
		localcluster.RoleCatalog: identity.KindCatalog, localcluster.RoleStorage: identity.KindStorage,
	}
	for _, process := range local.Processes {
		require.NoError(t, local.Kill(process.Name))
		if kind, hasAnchor := kinds[process.Role]; hasAnchor {
			directory, err := identity.Open(vfs.Default, process.DataDirectory, kind, process.Name)
			require.NoError(t, err)
			stored := directory.Identity()
			clock := clusterclock.New(platform.New(), clusterclock.Catalog)
			clock.Start(time.Now().Add(step).UnixMilli())
			stored.ClockAnchor = clock.UpdateAnchor(clusterclock.Anchor{})
			require.NoError(t, directory.Save(stored))
			require.NoError(t, directory.Close())
		}
	}
	for _, process := range local.Processes {
		require.NoError(t, local.Restart(process.Name))
	}
}

// No run has the progress file of an earlier one, and no group has seen a put of an earlier one.
func TestImportFencesEarlierRunsAfterTheClusterTimeStepsBack(t *testing.T) {
	suite.RequireFull(t)
	if platform.New().BootID() == "" {
		t.Skip("clock anchors need a boot ID")
	}
	local := clustertest.Start(t, localcluster.Options{
		Executable: clustertest.BuildExecutable(t), Groups: 1, NoAutoSplit: true,
	})
	path := filepath.Join(t.TempDir(), "data.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(`{"key": "seat", "value": "free"}`), 0o600))
	options := ImportOptions{ProgressFile: path + ".progress"}
	target := connectCluster(t, local, client.Config{})
	interruptRun := func() wire.FencingToken {
		// The limiter refuses the put at once, because its wait would exceed the deadline.
		target.Limiter = rate.NewLimiter(rate.Every(24*time.Hour), 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, err := target.Import(ctx, path, options)
		require.ErrorContains(t, err, "stopped after 0 keys")
		contents, err := os.ReadFile(options.ProgressFile)
		require.NoError(t, err)
		var run importProgress
		require.NoError(t, json.Unmarshal(contents, &run))
		require.NoError(t, os.Remove(options.ProgressFile))
		return wire.FencingToken{Job: run.Job, Epoch: run.Epoch}
	}
	first := interruptRun()
	restartWithClockStep(t, local, time.Hour)
	require.Eventually(t, func() bool {
		change, err := target.Admin.AcceptClock(t.Context(), admin.ClockOptions{DryRun: true})
		return err == nil && change.ClusterTime.Sub(change.WallTime) > 50*time.Minute
	}, time.Minute, 100*time.Millisecond)
	second := interruptRun()
	require.Greater(t, second.Epoch, first.Epoch)
	_, err := target.Admin.AcceptClock(t.Context(), admin.ClockOptions{AllowLaggingGroups: true})
	require.NoError(t, err)

	target = connectCluster(t, local, client.Config{})
	_, err = target.Import(t.Context(), path, options)
	require.NoError(t, err)
	for _, token := range []wire.FencingToken{first, second} {
		late := target.newRecordWriter(token)
		require.NoError(t, late.write(t.Context(), Change{Record: wire.Record{Key: []byte("seat"), Value: []byte("stale")}}))
		assert.ErrorIs(t, late.flush(t.Context()), wire.ErrFenced)
	}
	require.Equal(t, map[string]string{"seat": "free"}, readAll(t, target))
}

// A later import would resume from that progress, and so skip lines.
func TestImportSavesNoProgressInAReplacedDirectory(t *testing.T) {
	suite.RequireFull(t)
	target := startCluster(t, clustertest.BuildExecutable(t), 2)
	path, _ := writeImportFile(t)
	options := ImportOptions{ProgressFile: path + ".progress"}
	formerDirectory := filepath.Join(t.TempDir(), "former")
	_, err := target.withPause(func() {
		require.NoError(t, os.Rename(filepath.Dir(path), formerDirectory))
		require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
		require.NoError(t, os.Link(filepath.Join(formerDirectory, filepath.Base(path)), path))
		_, err := target.Import(t.Context(), path, options)
		require.NoError(t, err)
	}).Import(t.Context(), path, options)
	require.ErrorContains(t, err, "has been removed or replaced")
	require.NoFileExists(t, options.ProgressFile)
}

// The run resumes after the last line, so it saves no progress before its end.
func TestImportRemovesNoProgressOfAnotherRun(t *testing.T) {
	suite.RequireFull(t)
	target := startCluster(t, clustertest.BuildExecutable(t), 1)
	status, err := target.Admin.GetStatus(t.Context())
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "data.jsonl")
	line := []byte(`{"key": "seat", "value": "free"}`)
	require.NoError(t, os.WriteFile(path, line, 0o600))
	options := ImportOptions{ProgressFile: path + ".progress"}
	require.NoError(t, writeJSON(options.ProgressFile, importProgress{LineCount: 1, importIdentity: importIdentity{
		FormatVersion: progressVersion, ClusterID: status.ClusterID, FileHash: computeHash(line),
	}}))
	target.Progress = func(string) {
		require.NoError(t, os.Remove(options.ProgressFile+lockSuffix))
		unlock, err := lockProgress(options.ProgressFile)
		require.NoError(t, err)
		t.Cleanup(unlock)
	}
	_, err = target.Import(t.Context(), path, options)
	require.NoError(t, err)
	require.FileExists(t, options.ProgressFile)
}

func TestImportSuspendedDuringItsValidationOverwritesNoLaterRun(t *testing.T) {
	suite.RequireFull(t)
	target := startCluster(t, clustertest.BuildExecutable(t), 1)
	path, expected := writeImportFile(t)
	options := ImportOptions{ProgressFile: path + ".progress"}
	suspended := &Cluster{Data: target.Data, Admin: target.Admin, Limiter: target.Limiter, Progress: func(line string) {
		if !strings.HasPrefix(line, "Validated") {
			return
		}
		_, err := target.Import(t.Context(), path, options)
		assert.ErrorContains(t, err, "a running or suspended import uses")
		require.NoError(t, os.RemoveAll(options.ProgressFile+lockSuffix))
		_, err = target.Import(t.Context(), path, options)
		require.NoError(t, err)
		_, err = target.Data.Put(t.Context(), formatKey(0), []byte("sold"))
		require.NoError(t, err)
	}}
	_, err := suspended.Import(t.Context(), path, options)
	require.ErrorContains(t, err, "has been removed or replaced")
	expected[formatKey(0)] = "sold"
	require.Equal(t, expected, readAll(t, target))
	require.NoFileExists(t, options.ProgressFile)
}

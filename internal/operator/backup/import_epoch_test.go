package backup

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// The host's clock is an hour ahead of the cluster's, and then an hour behind. No run has a progress file.
func TestImportEpochIgnoresTheHostClock(t *testing.T) {
	executor := platform.New().NewExecutor("catalog")
	t.Cleanup(executor.Close)
	network := transport.NewTCP(transport.RoleNode, nil)
	for _, hostSkew := range []time.Duration{time.Hour, -time.Hour} {
		clusterTime := time.Now().Add(-hostSkew).Truncate(time.Millisecond)
		mux := &transport.Mux{}
		rpc.Handle(rpc.NewServer(mux), api.ListLoadSamples, executor,
			func(_ *pb.ListLoadSamplesRequest, reply func(*pb.ListLoadSamplesResponse, error)) {
				reply(&pb.ListLoadSamplesResponse{NowMs: clusterTime.UnixMilli()}, nil)
			})
		listener, err := network.Listen("127.0.0.1:0", mux)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, listener.Close()) })
		address := listener.(interface{ Addr() net.Addr }).Addr().String()
		cluster := &Cluster{Admin: admin.New(admin.Config{Endpoints: []string{address}, Network: network})}
		t.Cleanup(cluster.Admin.Close)

		run := importer{cluster: cluster, options: ImportOptions{ProgressFile: filepath.Join(t.TempDir(), "progress")}}
		require.NoError(t, run.loadProgress(t.Context(), documents.Status{ClusterSettings: documents.ClusterSettings{
			ClusterVersion: version.Cluster3,
		}}, ""))
		require.EqualValues(t, clusterTime.UnixMicro(), run.writer.token.Epoch)
	}
}

// A later import would resume from that progress, and so skip lines.
func TestImportSavesNoProgressInAReplacedDirectory(t *testing.T) {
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
	require.ErrorContains(t, err, "resumed elsewhere")
	require.NoFileExists(t, options.ProgressFile)
}

package localcluster_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const keyCount = 200

func newClient(t *testing.T, cluster *localcluster.Cluster) *client.Client {
	data, err := client.New(client.Config{Endpoints: cluster.Endpoints, Timeout: 6 * client.DefaultTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, data.Close()) })
	return data
}

func TestNewClusterHasOnlyVoters(t *testing.T) {
	operator, err := clustertest.Start(t, localcluster.Options{Groups: 3}).NewAdminClient()
	require.NoError(t, err)
	defer operator.Close()
	status, err := operator.GetStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, status.Groups, 3)
	for _, group := range status.Groups {
		for _, replica := range group.Replicas {
			require.Equal(t, documents.ReplicaVoter, replica.State, replica.Name)
		}
	}
}

func TestConcurrentStartsShareOneCluster(t *testing.T) {
	options := localcluster.Options{
		Directory: filepath.Join(t.TempDir(), "new"), Executable: clustertest.BuildExecutable(t), Groups: 1,
	}
	var other *localcluster.Cluster
	otherError := make(chan error, 1)
	go func() {
		var err error
		other, err = localcluster.Start(t.Context(), options)
		otherError <- err
	}()
	cluster := clustertest.Start(t, options)
	require.NoError(t, <-otherError)
	require.Equal(t, cluster.Endpoints, other.Endpoints)
	_, err := newClient(t, cluster).Put(t.Context(), "key", nil)
	require.NoError(t, err)
}

func TestStartRestoresExitedProcesses(t *testing.T) {
	suite.RequireFull(t)
	cluster := clustertest.Start(t, localcluster.Options{})
	data := newClient(t, cluster)
	expectedCounter := int64(0)
	incrementAll := func() {
		expectedCounter++
		for index := range keyCount {
			result, err := data.Increment(t.Context(), fmt.Sprint(index), 1)
			require.NoError(t, err)
			require.Equal(t, expectedCounter, result.Counter)
		}
	}
	restart := func() error {
		_, err := localcluster.Start(t.Context(), localcluster.Options{
			Directory: cluster.Directory(), Executable: cluster.Executable,
		})
		return err
	}
	node, err := cluster.FindProcess("node-1-1")
	require.NoError(t, err)
	incrementAll()

	t.Log("SIGKILL of every process")
	for _, process := range cluster.Processes {
		require.NoError(t, cluster.Kill(process.Name))
	}
	oldCopy := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(node.DataDirectory)))
	require.NoError(t, restart())
	incrementAll()

	t.Log("an old copy of one data directory, and an empty catalog directory")
	require.NoError(t, cluster.Wipe(node.Name))
	require.NoError(t, os.CopyFS(node.DataDirectory, os.DirFS(oldCopy)))
	require.NoError(t, cluster.Wipe("catalog-1"))
	require.NoError(t, restart())
	incrementAll()

	t.Log("an empty data directory")
	require.NoError(t, cluster.Wipe("node-1-2"))
	require.NoError(t, restart())
	require.NoError(t, cluster.Kill("node-1-3"))
	incrementAll()

	t.Log("a group with no data left")
	for replica := 1; replica <= 3; replica++ {
		require.NoError(t, cluster.Wipe(fmt.Sprint("node-1-", replica)))
	}
	require.ErrorContains(t, restart(), "group 1 has no data left")

	t.Log("a second start, while the catalog still names the group's last leader")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = localcluster.Start(ctx, localcluster.Options{Directory: cluster.Directory(), Executable: cluster.Executable})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestStartRestoresEmptiedNodesAfterAForcedRecovery(t *testing.T) {
	suite.RequireFull(t)
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1})
	operator, err := cluster.NewAdminClient()
	require.NoError(t, err)
	defer operator.Close()
	require.NoError(t, cluster.Wipe("node-1-1"))
	require.NoError(t, cluster.Wipe("node-1-2"))
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		recovery, err := operator.ForceRecover(t.Context(), 1, admin.RecoveryOptions{AcceptsDataLoss: true})
		require.NoError(collector, err)
		require.True(collector, recovery.Applied)
	}, 2*time.Minute, 100*time.Millisecond)
	data := newClient(t, cluster)
	_, err = data.Put(t.Context(), "key", nil)
	require.NoError(t, err)

	_, err = localcluster.Start(t.Context(), localcluster.Options{
		Directory: cluster.Directory(), Executable: cluster.Executable,
	})
	require.NoError(t, err)
	_, err = data.Get(t.Context(), "key")
	require.NoError(t, err)
}

func TestStartNamesAPortInUseAndAForeignDirectory(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	options := localcluster.Options{Directory: t.TempDir(), Groups: 1, BasePort: listener.Addr().(*net.TCPAddr).Port}
	_, err = localcluster.Start(t.Context(), options)
	require.ErrorContains(t, err, "choose another --base-port")

	options.BasePort = 0
	options.Executable = filepath.Join(options.Directory, "missing")
	_, err = localcluster.Start(t.Context(), options)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NoFileExists(t, filepath.Join(options.Directory, "cluster.json"),
		"a failed first start leaves no layout behind")

	require.NoError(t, os.WriteFile(filepath.Join(options.Directory, "notes.txt"), nil, 0o600))
	_, err = localcluster.Start(t.Context(), options)
	require.ErrorContains(t, err, "is not empty")
}

func TestParseCPUList(t *testing.T) {
	cpus, err := localcluster.ParseCPUList("0-2, 8")
	require.NoError(t, err)
	require.Equal(t, []int{0, 1, 2, 8}, cpus)
	for _, list := range []string{"3-1", "-1", "1-", "a", "1,,2", "0-99999999"} {
		_, err := localcluster.ParseCPUList(list)
		require.Error(t, err, list)
	}
}

func TestStartSavesTheRolesAfterAReplacement(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Spares: 1})
	output, err := exec.CommandContext(t.Context(), cluster.Executable, "node", "replace", "node-1-1", "--dir",
		cluster.Directory()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	_, err = localcluster.Start(t.Context(), localcluster.Options{
		Directory: cluster.Directory(), Executable: cluster.Executable,
	})
	require.NoError(t, err)

	saved, err := localcluster.Open(cluster.Directory())
	require.NoError(t, err)
	for name, expected := range map[string]string{
		"node-1-1": "spare 0", "node-1-2": "storage 1", "spare-1": "storage 1", "catalog-1": "catalog 0",
	} {
		process, err := saved.FindProcess(name)
		require.NoError(t, err)
		require.Equal(t, expected, fmt.Sprintf("%s %d", process.Role, process.Group), name)
	}
}

func TestStartReportsTheLogOfANodeThatExits(t *testing.T) {
	executable := filepath.Join(t.TempDir(), "fail-as-node")
	script := fmt.Sprintf("#!/bin/sh\n[ \"$1\" = node ] && echo 'listen: %s' && exit 1\nexec %q \"$@\"\n",
		syscall.EADDRINUSE, clustertest.BuildExecutable(t))
	require.NoError(t, os.WriteFile(executable, []byte(script), 0o700))
	options := localcluster.Options{Directory: t.TempDir(), Executable: executable, Groups: 1}
	_, err := localcluster.Start(t.Context(), options)
	require.ErrorContains(t, err, syscall.EADDRINUSE.Error())
	require.NoFileExists(t, filepath.Join(options.Directory, "cluster.json"))
}

package upgradetest

import (
	"bytes"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// The directory of such a node does not record the cluster version, so only its peers can refuse it.
func TestPreviousReleaseOnAnOldOrEmptyDiskNeverJoins(t *testing.T) {
	runForEachRelease(t, checkPreviousReleaseNeverJoins)
}

func checkPreviousReleaseNeverJoins(t *testing.T, from release) {
	previous := from.executable
	current := clustertest.BuildExecutable(t)
	cluster := clustertest.Start(t, localcluster.Options{Executable: previous})
	require.NoError(t, cluster.Stop())
	restored, err := cluster.FindProcess("node-1-1")
	require.NoError(t, err)
	emptied, err := cluster.FindProcess("catalog-1")
	require.NoError(t, err)
	oldDisk := t.TempDir()
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(restored.DataDirectory)))
	cluster = clustertest.Start(t, localcluster.Options{Executable: current, Directory: cluster.Directory()})
	waitUntil(t, "the next cluster version", func() bool { return getClusterVersion(t, cluster) == version.MaxCluster })

	for _, process := range []*localcluster.Process{restored, emptied} {
		runCommand(t, cluster, "node", "safe-to-stop", "--wait", process.Name, "--timeout", waitTimeout.String())
		require.NoError(t, cluster.Wipe(process.Name))
		require.NoError(t, os.Remove(process.LogFile))
		if process == restored {
			require.NoError(t, os.CopyFS(process.DataDirectory, os.DirFS(oldDisk)))
		}
		restartProcess(t, cluster, process.Name, previous)
		waitUntil(t, process.Name+" to be down", func() bool {
			log, err := os.ReadFile(process.LogFile)
			require.NoError(t, err)
			require.NotContains(t, string(log), "joining as a suspect", process.Name)
			replica, _, _ := getStatus(t, cluster).FindReplica(process.Name)
			return replica.State == documents.ReplicaDown && bytes.Contains(log, []byte("protocol versions"))
		})
	}
	runCommand(t, cluster, "put", "key", "value", "--timeout", waitTimeout.String())

	for _, process := range []*localcluster.Process{restored, emptied} {
		restartProcess(t, cluster, process.Name, current)
		waitUntil(t, process.Name+" to vote", func() bool {
			replica, _, _ := getStatus(t, cluster).FindReplica(process.Name)
			return replica.State == documents.ReplicaVoter
		})
	}
}

func TestUnsupportedReleaseIsRefused(t *testing.T) {
	t.Parallel()
	unsupported := buildRelease(t, unsupportedReleaseCommit)
	cluster := clustertest.Start(t, localcluster.Options{})
	output, err := exec.Command(unsupported, "put", "seat", "sold", "--dir", cluster.Directory()).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "protocol versions")
}

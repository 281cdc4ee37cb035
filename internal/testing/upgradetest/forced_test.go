package upgradetest

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// forceLog makes the named group continue from its third replica, and restarts the other two.
func (c mixedCluster) forceLog(group, prefix string) {
	for _, name := range []string{prefix + "1", prefix + "2"} {
		require.NoError(c.t, c.Kill(name))
	}
	require.NoError(c.t, c.Restart(prefix+"3"))
	waitUntil(c.t, "the forced recovery", func() bool {
		command := exec.Command(c.Executable, "node", "force-recover", group, "--accept-data-loss", "--dir", c.Directory())
		return command.Run() == nil
	})
	for _, name := range []string{prefix + "1", prefix + "2"} {
		require.NoError(c.t, c.Restart(name))
	}
	c.run("node", "safe-to-stop", "--wait", prefix+"3")
}

// The previous release cannot repair the lost move. The checked load spans the gap in the route versions.
func TestUpgradeRecoversACatalogThatThePreviousReleaseHasForced(t *testing.T) {
	t.Parallel()
	previous := buildRelease(t, previousReleaseCommit)
	current := clustertest.BuildExecutable(t)
	c := mixedCluster{clustertest.Start(t, localcluster.Options{Executable: previous, Groups: 2, NoAutoSplit: true}), t}
	c.run("put", "seat", "sold")
	require.NoError(t, c.Kill("node-2-3"))
	c.forceLog("2", "node-2-")
	c.run("get", "seat")
	require.NoError(t, c.Kill("catalog-3"))
	c.run("split", "seat", "--to-group", "2")
	c.forceLog("catalog", "catalog-")

	const scenario = `{duration: 5s,
	  datasets: [{name: items, key: "item/{i:03}", count: 200, value_size: 16, preload: true}],
	  streams: [{name: items, dataset: items, operations: {get: 2, put: 1, cas: 1}, rate: 300}]}`
	stopLoad := playCheckedLoad(t, c.Cluster, strings.ReplaceAll(scenario, "\t", ""), current)
	for _, process := range c.Processes {
		if process.Role != localcluster.RoleGateway {
			c.restart(current, c.Terminate, process.Name)
		}
	}
	waitUntil(t, "the recovery", func() bool { return getStatus(t, c.Cluster).RecoveryVersion != 0 })
	stopLoad()
	require.False(t, getStatus(t, c.Cluster).NeedsRecovery())
	c.run("group", "drain", "2")
	require.Equal(t, "sold", strings.TrimSpace(string(runCommand(t, c.Cluster, "get", "seat"))))
}

func TestRecoveryDuringAnUpgradeNeedsOnlyTheRunningNodes(t *testing.T) {
	t.Parallel()
	previous := buildRelease(t, previousReleaseCommit)
	current := clustertest.BuildExecutable(t)
	c := mixedCluster{clustertest.Start(t, localcluster.Options{Executable: previous, Groups: 1, NoAutoSplit: true}), t}
	c.run("put", "seat", "sold")
	c.restart(previous, c.Terminate, "node-1-3") // It has applied the put once it is ready.
	lostNames := []string{"node-1-1", "node-1-2"}
	for _, name := range lostNames {
		require.NoError(t, c.Kill(name))
	}
	arguments := []string{"node", "force-recover", "1", "--accept-data-loss"}
	requireRefusal := func(expected string) {
		output, err := exec.Command(current, append(arguments, "--dir", c.Directory(), "--timeout", "1m")...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expected)
	}
	requireRefusal("upgrade catalog-")
	c.restart(current, c.Terminate, "catalog-1", "catalog-2", "catalog-3")
	requireRefusal("upgrade node-1-3 first")
	restartProcess(t, c.Cluster, "node-1-3", current)
	waitUntil(t, "the registration", func() bool {
		replica, _, _ := getStatus(t, c.Cluster).FindReplica("node-1-3")
		return replica.BuildVersion == version.Number
	})
	c.run(arguments...)
	require.Equal(t, version.MaxCluster, getClusterVersion(t, c.Cluster))
	for _, name := range lostNames {
		require.NoError(t, c.Restart(name))
	}
	c.run("node", "safe-to-stop", "--wait", "node-1-3")
	require.Equal(t, "sold", strings.TrimSpace(string(runCommand(t, c.Cluster, "get", "seat"))))
}

package upgradetest

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// A replica of the previous release would keep a declaration after the declared node has returned.
func TestDeclarationReachesOnlyUpgradedSurvivors(t *testing.T) {
	previous := buildPreviousRelease(t)
	current := clustertest.BuildExecutable(t)
	c := mixedCluster{clustertest.Start(t, localcluster.Options{Executable: previous, Groups: 1, NoAutoSplit: true}), t}
	c.run("put", "seat", "sold")
	const lostName = "node-1-3"
	survivors := []string{"node-1-1", "node-1-2"}
	for _, name := range append(survivors, lostName) {
		require.NoError(t, c.Kill(name))
	}
	for _, name := range survivors {
		require.NoError(t, c.Restart(name))
	}
	output, err := exec.Command(current, "node", "declare-lost", lostName, "--dir", c.Directory()).CombinedOutput()
	require.Error(t, err, "%s", output)
	for _, name := range survivors {
		process, err := c.FindProcess(name)
		require.NoError(t, err)
		log, err := os.ReadFile(process.LogFile)
		require.NoError(t, err)
		require.NotContains(t, string(log), "declared replicas lost")
	}

	for _, name := range survivors {
		restartProcess(t, c.Cluster, name, current)
	}
	c.run("node", "declare-lost", lostName)
	require.Contains(t, string(runCommand(t, c.Cluster, "get", "seat", "--timeout", waitTimeout.String())), "sold")
}

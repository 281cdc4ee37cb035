package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestFaultIsUndoneAfterTheClustersBinaryIsDeleted(t *testing.T) {
	suite.RequireFull(t)
	cluster := clustertest.Start(t, localcluster.Options{})
	executable := filepath.Join(t.TempDir(), "hollowbrook")
	scenario := filepath.Join(t.TempDir(), "kill.yaml")
	require.NoError(t, os.Rename(cluster.Executable, executable))
	require.NoError(t, os.WriteFile(scenario,
		[]byte(`{duration: 1s, datasets: [{name: items, key: "item/{i:01}", count: 5}],
  streams: [{name: writes, dataset: items, operations: {put: 1}, rate: 10}],
  faults: [{at: 0s, action: kill, target: random_node, duration: 100ms}]}`), 0o600))

	output, err := exec.CommandContext(t.Context(), executable, "workload", "run", scenario, "--dir",
		cluster.Directory()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "Faults: kill 1")
	for _, process := range cluster.Processes {
		isRunning, err := cluster.IsRunning(process.Name)
		require.NoError(t, err)
		require.True(t, isRunning, process.Name)
	}
}

func TestSecureIsRefusedForAnExistingClusterWithoutCredentials(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	output, err := exec.CommandContext(t.Context(), cluster.Executable, "cluster", "start", "--dir", cluster.Directory(),
		"--secure").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "was created without --secure")
}

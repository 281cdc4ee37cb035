package upgradetest

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const rollingScenario = `{duration: 3s,
  datasets: [{name: items, key: "item/{i:03}", count: 200, value_size: 16, preload: true, presplit: true},
    {name: counters, key: "counter/{i:02}", count: 20, counter: 0, presplit: true}],
  streams: [{name: items, dataset: items, operations: {get: 2, put: 1, cas: 1}, rate: 300},
    {name: counters, dataset: counters, operations: {increment: 1}, idempotent: true, rate: 200}],
  route_changes: [{every: 400ms, dataset: items, actions: [split, move, merge]}]}`

// buildNextRelease builds this source tree with a further cluster version and protocol version.
func buildNextRelease(t *testing.T) string {
	directory := t.TempDir()
	replacements := map[string]string{}
	for path, constant := range map[string]struct {
		name    string
		current uint64
	}{
		"../../base/version/version.go":        {`MaxCluster uint32`, uint64(version.MaxCluster)},
		"../../protocol/transport/identity.go": {`ProtocolVersion`, transport.ProtocolVersion},
	} {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		declaration := regexp.MustCompile(`(\t` + constant.name + ` *= )\d+`)
		changed := declaration.ReplaceAll(source, []byte("${1}"+strconv.FormatUint(constant.current+1, 10)))
		require.NotEqual(t, source, changed, path)
		replacements[path] = filepath.Join(directory, filepath.Base(path))
		require.NoError(t, os.WriteFile(replacements[path], changed, 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	executable, err := clustertest.BuildExecutableIn(directory, "-overlay", overlayPath)
	require.NoError(t, err)
	return executable
}

// playCheckedLoad repeats and checks scenario with the clients of executables in turn, until stop has been called.
func playCheckedLoad(
	t *testing.T, cluster *localcluster.Cluster, scenario string, executables ...string,
) (stop func()) {
	scenarioPath := filepath.Join(t.TempDir(), "rolling.yaml")
	require.NoError(t, os.WriteFile(scenarioPath, []byte(scenario), 0o600))
	runCommand(t, cluster, "workload", "setup", scenarioPath)
	stopping := make(chan struct{})
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for round, isLast := 0, false; !isLast; round++ {
			select {
			case <-stopping:
				isLast = true
			default:
			}
			output, err := exec.Command(executables[round%len(executables)],
				"workload", "run", scenarioPath, "--dir", cluster.Directory(), "--skip-setup", "--check").CombinedOutput()
			if err != nil || !bytes.Contains(output, []byte("Check passed")) {
				t.Errorf("the checked workload failed: %v: %s", err, output)
				return
			}
		}
	}()
	stop = sync.OnceFunc(func() {
		close(stopping)
		<-stopped
	})
	t.Cleanup(stop)
	return stop
}

func TestRollingUpgradeAcrossAVersionStep(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	cluster := clustertest.Start(t, localcluster.Options{Groups: 2})
	oldExecutable := cluster.Executable
	nextExecutable := buildNextRelease(t)
	stopLoad := playCheckedLoad(t, cluster, rollingScenario, oldExecutable)
	for _, process := range cluster.Processes {
		if process.Role != localcluster.RoleGateway {
			runCommand(t, cluster, "node", "safe-to-stop", "--wait", process.Name)
			require.LessOrEqual(t, getClusterVersion(t, cluster), version.MaxCluster, "before the upgrade of %s", process.Name)
			restartProcess(t, cluster, process.Name, nextExecutable)
		}
	}
	for deadline := time.Now().Add(time.Minute); getClusterVersion(t, cluster) <= version.MaxCluster; {
		require.True(t, time.Now().Before(deadline), "the cluster version has not risen")
		time.Sleep(100 * time.Millisecond)
	}
	stopLoad()

	downgraded, err := cluster.FindProcess("node-1-1")
	require.NoError(t, err)
	restartProcess(t, cluster, downgraded.Name, oldExecutable)
	require.Eventually(t, func() bool {
		log, _ := os.ReadFile(downgraded.LogFile)
		isRunning, _ := cluster.IsRunning(downgraded.Name)
		return !isRunning && bytes.Contains(log, []byte("supports cluster version"))
	}, time.Minute, 50*time.Millisecond, "the previous build refuses the directory")
}

package upgradetest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// previousReleaseCommit is release 0.2.0, whose cluster version is 3.
const previousReleaseCommit = "7002cc0"

// latestReleaseCommit is release 0.3.0, whose cluster version is 4.
const latestReleaseCommit = "0f65ad04"

// unsupportedReleaseCommit is release 0.1.0, whose cluster version is 2.
const unsupportedReleaseCommit = "b066fc9"

const waitTimeout = 2 * time.Minute

// releaseBuilds holds a function for each commit, which builds it once and returns the path of the executable.
var releaseBuilds = map[string]func() (string, error){
	previousReleaseCommit:    sync.OnceValues(func() (string, error) { return buildCommit(previousReleaseCommit) }),
	latestReleaseCommit:      sync.OnceValues(func() (string, error) { return buildCommit(latestReleaseCommit) }),
	unsupportedReleaseCommit: sync.OnceValues(func() (string, error) { return buildCommit(unsupportedReleaseCommit) }),
}

// buildRelease returns the executable of commit, which all tests share. It skips the test in a source tree without
// that commit.
func buildRelease(t *testing.T, commit string) string {
	suite.RequireFull(t)
	if err := exec.Command("git", "cat-file", "-e", commit+"^{commit}").Run(); err != nil {
		t.Skipf("the source tree has no Git history with commit %s: %v", commit, err)
	}
	executable, err := releaseBuilds[commit]()
	require.NoError(t, err)
	return executable
}

// release is one that upgrades by rolling.
type release struct {
	executable     string
	clusterVersion uint32
}

func runForEachRelease(t *testing.T, test func(t *testing.T, previous release)) {
	t.Parallel()
	commits := map[uint32]string{version.Cluster3: previousReleaseCommit, version.Cluster4: latestReleaseCommit}
	for clusterVersion := version.MinCluster; clusterVersion < version.MaxCluster; clusterVersion++ {
		t.Run(fmt.Sprint("version", clusterVersion), func(t *testing.T) {
			t.Parallel()
			test(t, release{executable: buildRelease(t, commits[clusterVersion]), clusterVersion: clusterVersion})
		})
	}
}

func buildCommit(commit string) (executable string, err error) {
	parentDirectory, err := suite.SuperviseChildren()
	if err != nil {
		return "", err
	}
	directory := filepath.Join(parentDirectory, commit)
	archive := filepath.Join(directory, "source.tar")
	executable = filepath.Join(directory, "hollowbrook")
	if err := os.Mkdir(directory, 0o700); err != nil {
		return "", err
	}
	for _, command := range [][]string{
		{"git", "-C", "../../..", "archive", "--output", archive, commit},
		{"tar", "-xf", archive, "-C", directory},
		// With -trimpath the build cache serves every run, although directory differs.
		{"go", "build", "-C", directory, "-trimpath", "-tags=", "-buildvcs=false", "-o", executable, "./cmd/hollowbrook"},
	} {
		if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%v: %w: %s", command, err, output)
		}
	}
	return executable, nil
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting for %s", description)
	}
}

func getClusterVersion(t *testing.T, cluster *localcluster.Cluster) uint32 {
	document := runCommand(t, cluster, "settings", "--json", "--timeout", waitTimeout.String())
	return decodeJSON[documents.ClusterSettings](t, document).ClusterVersion
}

func getStatus(t *testing.T, cluster *localcluster.Cluster) documents.Status {
	return decodeJSON[documents.Status](t, runCommand(t, cluster, "status", "--json", "--timeout", waitTimeout.String()))
}

// restartProcess runs executable in place of the process called name. Later commands use executable too.
func restartProcess(t *testing.T, cluster *localcluster.Cluster, name, executable string) {
	require.NoError(t, cluster.Terminate(name))
	cluster.Executable = executable
	require.NoError(t, cluster.Restart(name))
}

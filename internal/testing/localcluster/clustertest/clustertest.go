// Package clustertest starts real local clusters for tests.
package clustertest

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const maxLoggedBytes = 3000

var buildSharedExecutable = sync.OnceValues(func() (string, error) {
	directory, err := suite.SuperviseChildren()
	if err != nil {
		return "", err
	}
	return BuildExecutableIn(directory)
})

// BuildExecutable builds the hollowbrook binary from this source tree, once for all tests of the process, and
// returns a hard link to it, which the test may remove. The binary has the race detector if the test has.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	sharedPath, err := buildSharedExecutable()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), filepath.Base(sharedPath))
	require.NoError(t, os.Link(sharedPath, path))
	return path
}

// BuildExecutableIn is [BuildExecutable] for TestMain. It writes the binary to directory.
func BuildExecutableIn(directory string, buildFlags ...string) (path string, err error) {
	if _, err := suite.SuperviseChildren(); err != nil {
		return "", err
	}
	info, _ := debug.ReadBuildInfo()
	race := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	path = filepath.Join(directory, "hollowbrook")
	arguments := append([]string{"build", "-race=" + strconv.FormatBool(race), "-ldflags=-w", "-o", path}, buildFlags...)
	arguments = append(arguments, "github.com/hollowbrook/hollowbrook/cmd/hollowbrook")
	output, err := exec.Command("go", arguments...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("go build: %w: %s", err, output)
	}
	return path, nil
}

// Start starts a cluster on free ports, with one group unless options says otherwise. When the
// test ends it kills the processes, and fails the test if one of them panicked or had a data race.
func Start(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	options.Groups = cmp.Or(options.Groups, 1)
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	if options.Executable == "" {
		options.Executable = BuildExecutable(t)
	}
	cluster, err := localcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, process := range cluster.Processes {
			if err := cluster.Kill(process.Name); err != nil {
				t.Error(err)
			}
			checkLog(t, process)
		}
	})
	return cluster
}

func checkLog(t testing.TB, process *localcluster.Process) {
	log, _ := os.ReadFile(process.LogFile)
	for _, marker := range []string{"WARNING: DATA RACE", "panic: ", "fatal error: "} {
		if start := bytes.Index(log, []byte(marker)); start >= 0 {
			t.Errorf("%s:\n%s", process.Name, log[start:min(start+2*maxLoggedBytes, len(log))])
			return
		}
	}
	if t.Failed() {
		t.Logf("end of the log of %s:\n%s", process.Name, log[max(len(log)-maxLoggedBytes, 0):])
	}
}

package main

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// loseMove returns a cluster whose only running replicas of the catalog and of group 1 lack the move of "m" to group 2.
func loseMove(t *testing.T) *localcluster.Cluster {
	cluster := clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true})
	mustRunCommand(t, cluster, "put", "a", "stays")
	mustRunCommand(t, cluster, "put", "m", "old")
	survivors := []string{"catalog-3", "node-1-3"}
	for _, name := range survivors {
		mustRunCommand(t, cluster, "node", "safe-to-stop", "--wait", name)
	}
	time.Sleep(time.Second) // The survivors apply the puts.
	for _, name := range survivors {
		require.NoError(t, cluster.Kill(name))
	}
	mustRunCommand(t, cluster, "split", "m", "--to-group", "2")
	mustRunCommand(t, cluster, "put", "m", "new")
	for _, name := range []string{"catalog-1", "catalog-2", "node-1-1", "node-1-2"} {
		require.NoError(t, cluster.Kill(name))
	}
	for _, name := range survivors {
		require.NoError(t, cluster.Restart(name))
	}
	return cluster
}

func mustRunCommand(t *testing.T, cluster *localcluster.Cluster, arguments ...string) string {
	t.Helper()
	exitCode, output := runCommand(append(arguments, "--dir", cluster.Directory(), "--timeout", "1m")...)
	require.Zero(t, exitCode, output)
	return output
}

// runUntilOutput repeats the command until its output matches expected, and kills each run later than the last.
func runUntilOutput(t *testing.T, cluster *localcluster.Cluster, expected string, arguments ...string) (output []byte) {
	t.Helper()
	pattern := regexp.MustCompile(expected)
	for timeout := 200 * time.Millisecond; !pattern.Match(output); timeout += timeout / 2 {
		require.Less(t, timeout, time.Minute, "%s", output)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		output, _ = exec.CommandContext(ctx, cluster.Executable, arguments...).CombinedOutput()
		cancel()
	}
	t.Logf("%v:\n%s", arguments, output)
	return output
}

func TestForcedRecoveryOfTheCatalogAndASourceSurvivesKills(t *testing.T) {
	suite.RequireFull(t)
	cluster := loseMove(t)
	force := func(expected string, arguments ...string) string {
		target := []string{"node", "force-recover", "--endpoints", strings.Join(cluster.Endpoints, ",")}
		return string(runUntilOutput(t, cluster, expected, append(target, arguments...)...))
	}
	clusterID := fmt.Sprintf("%016x", cluster.ReadClusterID())
	require.Contains(t, force("nothing was changed", "catalog"), clusterID)
	force("belongs to cluster", "catalog", "--accept-data-loss", "--cluster-id", "1")
	force(`the groups \[1\] have none`, "catalog", "--accept-data-loss", "--cluster-id", clusterID)
	require.Contains(t, force("nothing was changed", "1"), `["", "m"): no group with a leader`)
	require.Contains(t, force("--group-count", "1", "--accept-data-loss"), "the log of group 1 may lack")
	// A run may be killed after the recovery's last step. Every later one prints the same report.
	for range 2 {
		output := force("old copies|needs no recovery|no range", "1", "--accept-data-loss", "--group-count", "2")
		require.Contains(t, output, `["", "m"): the log of group 1 may lack`)
		require.NotContains(t, output, "earlier recovery")
	}

	for _, name := range []string{"catalog-1", "catalog-2", "node-1-1", "node-1-2"} {
		require.NoError(t, cluster.Restart(name))
	}
	mustRunCommand(t, cluster, "node", "safe-to-stop", "--wait", "catalog-3", "node-1-3")
	require.Equal(t, "stays", strings.TrimSpace(mustRunCommand(t, cluster, "get", "a")))
	require.Equal(t, "new", strings.TrimSpace(mustRunCommand(t, cluster, "get", "m")))
	require.Contains(t, mustRunCommand(t, cluster, "backup", t.TempDir()), "2 keys")
	require.Contains(t, mustRunCommand(t, cluster, "status"), "discard-old-copies")
	mustRunCommand(t, cluster, "group", "discard-old-copies")
	mustRunCommand(t, cluster, "move", "m", "--to-group", "1")
	require.Equal(t, "new", strings.TrimSpace(mustRunCommand(t, cluster, "get", "m")))
}

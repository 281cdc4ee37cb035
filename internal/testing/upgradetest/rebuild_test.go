package upgradetest

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// largeScenario loads more than the 64 MiB of log that a replica keeps, so that a rebuild needs a snapshot.
const largeScenario = `{duration: 1s,
  datasets: [{name: items, key: "item/{i:04}", count: 1400, value_size: 65536, preload: true}],
  streams: [{name: items, dataset: items, operations: {get: 1}, rate: 500}]}`

// readEntries avoids the JSON of scanAll, which takes minutes for largeScenario under the race detector.
func readEntries(t *testing.T, cluster *localcluster.Cluster) (entries []client.Entry) {
	connection := connectClient(t, client.Config{Endpoints: cluster.Endpoints, Direct: true})
	for entry, err := range connection.Scan(t.Context(), "", "") {
		require.NoError(t, err)
		entries = append(entries, entry)
	}
	return entries
}

func TestSnapshotsPassBetweenThePreviousReleaseAndThisOne(t *testing.T) {
	runForEachRelease(t, checkSnapshotsPass)
}

func checkSnapshotsPass(t *testing.T, from release) {
	previous := from.executable
	current := clustertest.BuildExecutable(t)
	c := mixedCluster{clustertest.Start(t, localcluster.Options{Executable: previous, Groups: 1, NoAutoSplit: true}), t}
	scenarioPath := filepath.Join(t.TempDir(), "large.yaml")
	require.NoError(t, os.WriteFile(scenarioPath, []byte(largeScenario), 0o600))
	runCommand(t, c.Cluster, "workload", "setup", scenarioPath)
	expected := readEntries(t, c.Cluster)
	require.GreaterOrEqual(t, len(expected), 1400)
	// rebuild repeats until the leader has truncated its log.
	rebuild := func(leader, name, executable string) {
		waitUntil(t, "a snapshot from "+leader, func() bool {
			if !c.requestLeader("1", leader) {
				return false
			}
			c.restart(executable, c.Wipe, name)
			return installedSnapshotPattern.MatchString(c.readPage(name, "/metrics"))
		})
		waitUntil(t, name+" to lead", func() bool { return c.requestLeader("1", name) })
		require.True(t, reflect.DeepEqual(expected, readEntries(t, c.Cluster)), "%s has other records", name)
	}
	rebuild("node-1-1", "node-1-2", current)
	rebuild("node-1-2", "node-1-3", previous)

	// These files are those of the previous release.
	c.restart(current, c.Terminate, "catalog-1", "catalog-2", "catalog-3", "node-1-1", "node-1-3")
	waitUntil(t, "the next cluster version", func() bool { return getClusterVersion(t, c.Cluster) == version.MaxCluster })
	rebuild("node-1-1", "node-1-2", current)
	c.requireNoMismatch()
}

var installedSnapshotPattern = regexp.MustCompile(`\nhollowbrook_node_snapshots_installed_total [1-9]`)

package upgradetest

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// mixedScenario has each kind of log entry whose rules depend on the cluster version.
const mixedScenario = `{duration: 3s,
  datasets: [{name: items, key: "item/{i:03}", count: 200, value_size: 16, preload: true, presplit: true},
    {name: counters, key: "counter/{i:02}", count: 20, counter: 0, presplit: true},
    {name: seats, key: "seat/{i:03}", count: 200, value_size: 16, presplit: true},
    {name: orders, key: "order/{u}", count: 100, value_size: 16}],
  streams: [{name: items, dataset: items, operations: {get: 4, put: 2, cas: 2, delete: 1}, rate: 200},
    {name: counters, dataset: counters, operations: {increment: 1}, idempotent: true, rate: 100},
    {name: seats, dataset: seats, operations: {hold_block: 3, order: 3, get_block: 3, hold: 1, get: 2},
      block_size: [2, 8], order_dataset: orders, ttl: 200ms, rate: 100}],
  route_changes: [{every: 700ms, dataset: items, actions: [split, move, merge]},
    {every: 900ms, dataset: counters, actions: [split, move, merge]},
    {every: 800ms, dataset: seats, actions: [split, move, merge]}]}`

// mixedCluster is a cluster of two groups and a spare that passes from the previous release to this build.
type mixedCluster struct {
	*localcluster.Cluster
	t *testing.T
}

func (c mixedCluster) run(arguments ...string) {
	c.t.Helper()
	runCommand(c.t, c.Cluster, append(arguments, "--timeout", waitTimeout.String())...)
}

// restart runs executable on the nodes called names, one at a time, after stop.
func (c mixedCluster) restart(executable string, stop func(name string) error, names ...string) {
	for _, name := range names {
		c.run("node", "safe-to-stop", "--wait", name)
		require.NoError(c.t, stop(name))
		restartProcess(c.t, c.Cluster, name, executable)
		waitUntil(c.t, name+" to be ready", func() bool { return c.readPage(name, "/readyz") != "" })
	}
}

// requestLeader reports whether name leads group. On a loaded machine a transfer may time out.
func (c mixedCluster) requestLeader(group, name string) bool {
	return exec.Command(c.Executable, "group", "transfer-leader", group, name, "--dir", c.Directory()).Run() == nil
}

// readPage returns the page at path of the process called name, or "" after an error.
func (c mixedCluster) readPage(name, path string) string {
	process, err := c.FindProcess(name)
	require.NoError(c.t, err)
	response, err := http.Get("http://" + process.HTTPAddress + path)
	if err != nil {
		return ""
	}
	defer func() { _ = response.Body.Close() }()
	if body, err := io.ReadAll(response.Body); err == nil && response.StatusCode == http.StatusOK {
		return string(body)
	}
	return ""
}

var agreedRoundsPattern = regexp.MustCompile(`\nhollowbrook_node_scrub_agreed_rounds_total (\d+)`)

func (c mixedCluster) countAgreedRounds(name string) int {
	match := agreedRoundsPattern.FindStringSubmatch(c.readPage(name, "/metrics"))
	require.NotNil(c.t, match, name)
	count, err := strconv.Atoi(match[1])
	require.NoError(c.t, err)
	return count
}

// requireEqualReplicas makes leaders lead groups 1 and 2, and waits until all members of each have agreed in a scrub
// round that began after the call. One round covers all of these small stores.
func (c mixedCluster) requireEqualReplicas(leaders ...string) {
	earlierCounts := make([]int, len(leaders))
	for index, name := range leaders {
		earlierCounts[index] = c.countAgreedRounds(name)
	}
	waitUntil(c.t, "the scrub to find the replicas equal", func() bool {
		c.requireNoMismatch()
		isAgreed := true
		for index, name := range leaders {
			if c.countAgreedRounds(name) >= earlierCounts[index]+2 {
				continue
			}
			isAgreed = false
			c.requestLeader(strconv.Itoa(index+1), name)
		}
		return isAgreed
	})
}

func (c mixedCluster) requireNoMismatch() {
	for _, process := range c.Processes {
		log, err := os.ReadFile(process.LogFile)
		require.NoError(c.t, err)
		require.Empty(c.t, string(mismatchPattern.Find(log)), process.Name)
	}
}

var mismatchPattern = regexp.MustCompile(`the replicas hold different data|differs from the others|the replica failed`)

func TestRollingUpgradeFromThePreviousReleaseKeepsReplicasEqual(t *testing.T) {
	runForEachRelease(t, checkRollingUpgrade)
}

func checkRollingUpgrade(t *testing.T, from release) {
	previous := from.executable
	current := clustertest.BuildExecutable(t)
	options := localcluster.Options{Executable: previous, Groups: 2, Spares: 1, NoAutoSplit: true}
	c := mixedCluster{clustertest.Start(t, options), t}
	stopLoad := playCheckedLoad(t, c.Cluster, mixedScenario, previous, current)

	// Each build leads one group, and rebuilds a replica of the other build.
	c.restart(current, c.Terminate, "catalog-1", "node-1-1", "node-2-1", "node-2-2")
	c.requireEqualReplicas("node-1-2", "node-2-1")
	c.restart(current, c.Wipe, "node-1-1", "catalog-1")
	c.restart(previous, c.Wipe, "node-2-3", "catalog-3")
	waitUntil(t, "catalog-1 to lead", func() bool { return c.requestLeader("catalog", "catalog-1") })
	c.run("node", "replace", "node-2-2", "--with", "spare-1")
	c.restart(previous, c.Kill, "node-2-1") // The way back is still open.
	c.restart(current, c.Kill, "node-2-1")
	c.requireEqualReplicas("node-1-1", "spare-1")

	c.restart(current, c.Terminate, "catalog-2", "catalog-3", "node-1-2", "node-1-3", "node-2-3")
	require.Equal(t, from.clusterVersion, getClusterVersion(t, c.Cluster))
	c.restart(current, c.Terminate, "spare-1")
	waitUntil(t, "the next cluster version", func() bool { return getClusterVersion(t, c.Cluster) == version.MaxCluster })
	// These replay their logs across the step.
	c.restart(current, c.Kill, "node-1-3", "node-2-3")
	c.requireEqualReplicas("node-1-2", "node-2-1")
	stopLoad()
	c.requireNoMismatch()
}

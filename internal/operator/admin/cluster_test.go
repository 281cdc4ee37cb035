package admin_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
	"github.com/hollowbrook/hollowbrook/internal/testing/workload"
)

// The timeout is long, because the test checks for refused and lost operations, not for latency.
const loadScenario = `
name: life-cycle
seed: 1
duration: 3s
timeout: 10s
datasets:
  - {name: items, key: "item/{i:04}", count: 1000, value_size: 64, preload: true}
  - {name: counters, key: "counter/%d/{i:02}", count: 10, counter: 0}
streams:
  - {name: items, dataset: items, operations: {get: 4, put: 4, cas: 2}, distribution: {type: uniform}, rate: 400}
  - {name: counters, dataset: counters, operations: {increment: 1}, distribution: {type: uniform}, rate: 200}
`

const stepTimeout = 90 * time.Second

// loadedCluster is a cluster of real processes on which steps run under checked load.
type loadedCluster struct {
	*localcluster.Cluster
	admin  *admin.Client
	target workload.Target
}

func startLoadedCluster(t *testing.T, options localcluster.Options) *loadedCluster {
	c := &loadedCluster{Cluster: clustertest.Start(t, options)}
	credentials, err := security.Load(c.CredentialsFile)
	require.NoError(t, err)
	c.target = workload.Target{Endpoints: c.Endpoints, Network: credentials.NewNetwork(transport.RoleAdmin)}
	c.admin, err = c.NewAdminClient()
	require.NoError(t, err)
	t.Cleanup(c.admin.Close)
	require.NoError(t, workload.SetUp(t.Context(), c.target, parseScenario(t, 0), func(string) {}))
	return c
}

// parseScenario gives each round its own counters, because the check expects them to start at 0.
func parseScenario(t *testing.T, round int) *scenario.Scenario {
	parsed, err := scenario.Parse("life-cycle.yaml", fmt.Appendf(nil, loadScenario, round), scenario.Scale{})
	assert.NoError(t, err)
	return parsed
}

func (c *loadedCluster) requireAllItems(t *testing.T) {
	reader, err := client.New(client.Config{
		Endpoints: c.Endpoints, CredentialsFile: c.CredentialsFile, Timeout: stepTimeout,
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, reader.Close()) }()
	itemCount := 0
	for _, err := range reader.ScanPrefix(t.Context(), "item/") {
		require.NoError(t, err)
		itemCount++
	}
	require.Equal(t, 1000, itemCount)
}

// runUnderLoad plays the scenario until steps has returned. No operation may fail or be wrong.
func (c *loadedCluster) runUnderLoad(t *testing.T, steps func(ctx context.Context)) {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	var load errgroup.Group
	started := make(chan struct{})
	markStarted := sync.OnceFunc(func() { close(started) })
	load.Go(func() error {
		defer markStarted()
		for round := 0; ctx.Err() == nil; round++ {
			output, err := workload.Run(t.Context(), c.target, parseScenario(t, round), workload.Options{
				Check: true, SkipSetUp: true, Progress: func(string) { markStarted() },
			})
			if err != nil {
				return err
			}
			for _, stream := range output.Streams {
				if stream.Failed > 0 || stream.Succeeded == 0 {
					return fmt.Errorf("stream %s: %+v, causes %v", stream.Name, stream.Counts, stream.FailureCauses)
				}
			}
			if !output.Check.Passed {
				return fmt.Errorf("violations: %+v", output.Check.Violations)
			}
		}
		return nil
	})
	defer func() {
		cancel()
		require.NoError(t, load.Wait())
	}()
	<-started
	steps(ctx)
}

func (c *loadedCluster) waitForStatus(
	ctx context.Context, t *testing.T, condition func(documents.Status) bool,
) documents.Status {
	t.Helper()
	for ; ; time.Sleep(50 * time.Millisecond) {
		status, err := c.admin.GetStatus(ctx)
		require.NoError(t, err)
		if condition(status) {
			return status
		}
	}
}

func hasThreeVoters(status documents.Status) bool {
	return !slices.ContainsFunc(status.ListAllGroups(), func(group documents.GroupStatus) bool {
		return len(group.Replicas) != 3 || slices.ContainsFunc(group.Replicas, func(replica documents.ReplicaStatus) bool {
			return replica.State != documents.ReplicaVoter
		})
	})
}

func (c *loadedCluster) startCatalogSpare(t *testing.T, name string) {
	c.Processes = append(c.Processes, &localcluster.Process{
		Name: name, Role: localcluster.RoleCatalog, Address: suite.ReserveAddress(t), HTTPAddress: suite.ReserveAddress(t),
		DataDirectory: filepath.Join(c.Directory(), "data", name), LogFile: filepath.Join(c.Directory(), "logs", name+".log"),
	})
	require.NoError(t, c.Restart(name))
}

func TestRealCluster(t *testing.T) {
	suite.RequireFull(t)
	executable := clustertest.BuildExecutable(t)
	for name, test := range map[string]struct {
		options localcluster.Options
		run     func(*testing.T, *loadedCluster)
	}{
		"rolling restart":   {localcluster.Options{Groups: 2, Secure: true}, testRollingRestart},
		"add and drain":     {localcluster.Options{Spares: 3}, testAddAndDrain},
		"replace":           {localcluster.Options{Spares: 1}, testReplace},
		"force and monitor": {localcluster.Options{}, testForceRecover},
		"declare lost":      {localcluster.Options{Groups: 2}, testDeclareLost},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test.options.Executable = executable
			cluster := startLoadedCluster(t, test.options)
			test.run(t, cluster)
			cluster.requireAllItems(t)
		})
	}
}

func testRollingRestart(t *testing.T, c *loadedCluster) {
	c.runUnderLoad(t, func(ctx context.Context) {
		_, err := c.admin.Split(ctx, []admin.Cut{{Key: []byte("item/0500"), Group: 2}})
		require.NoError(t, err)
		for _, process := range c.Processes {
			if process.Role != localcluster.RoleGateway {
				require.NoError(t, c.admin.WaitUntilSafeToStop(ctx, process.Name))
			}
			require.NoError(t, c.Terminate(process.Name))
			require.NoError(t, c.Restart(process.Name))
		}
		c.waitForStatus(ctx, t, hasThreeVoters)
	})
}

func testAddAndDrain(t *testing.T, c *loadedCluster) {
	c.runUnderLoad(t, func(ctx context.Context) {
		require.ErrorContains(t, c.admin.DrainGroup(ctx, 1), "only active group")
		_, err := c.admin.AddGroups(ctx, 2)
		require.ErrorContains(t, err, "form 1 of the 2 groups")
		ids, err := c.admin.AddGroups(ctx, 1)
		require.NoError(t, err)
		require.Equal(t, []keyspace.GroupID{2}, ids)

		span := keyspace.Span{Start: []byte("item/0000"), End: []byte("item/1000")}
		change, err := c.admin.Prepare(ctx, admin.Preparation{Span: span, GroupCount: 2, Until: time.Now().Add(time.Hour)})
		require.NoError(t, err)
		require.Equal(t, 1, change.HandoffCount)
		explanation, err := c.admin.Explain(ctx, []byte("item/0700"))
		require.NoError(t, err)
		require.Equal(t, "item/0500", explanation.Route.Start)
		require.False(t, explanation.PinnedUntil.IsZero())

		require.NoError(t, c.admin.DrainGroup(ctx, 1))
		status, err := c.admin.GetStatus(ctx)
		require.NoError(t, err)
		require.Len(t, status.Spares, 3)
		require.Equal(t, status.RouteCount, status.Groups[0].RouteCount)
		require.Greater(t, status.BytesMoved, uint64(1000*64))
	})
}

func testReplace(t *testing.T, c *loadedCluster) {
	c.startCatalogSpare(t, "catalog-4")
	c.runUnderLoad(t, func(ctx context.Context) {
		status := c.waitForStatus(ctx, t, func(status documents.Status) bool { return len(status.Spares) == 2 })
		require.NoError(t, c.admin.ReplaceNode(ctx, status.Groups[0].Leader, ""))
		require.NoError(t, c.admin.ReplaceNode(ctx, status.Catalog.Leader, "catalog-4"))
		require.ErrorContains(t, c.admin.RemoveNode(ctx, "catalog-4"), "no spare")

		require.NoError(t, c.admin.SetReplacementDelay(ctx, time.Second))
		require.NoError(t, c.admin.WaitUntilSafeToStop(ctx, "spare-1"))
		require.NoError(t, c.Kill("spare-1"))
		c.waitForStatus(ctx, t, func(status documents.Status) bool {
			_, _, isMember := status.FindReplica("spare-1")
			return !isMember && hasThreeVoters(status)
		})
		require.NoError(t, c.admin.RemoveNode(ctx, "spare-1"))
	})
}

func testForceRecover(t *testing.T, c *loadedCluster) {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	requireAlertMetricsExist(t, c.Cluster)
	require.ErrorIs(t, c.admin.Init(ctx, admin.InitOptions{}), admin.ErrAlreadyInitialized)
	status := c.waitForStatus(ctx, t, hasThreeVoters)
	for _, replica := range status.Groups[0].Replicas {
		if replica.Name != status.Groups[0].Leader {
			require.NoError(t, c.Kill(replica.Name))
			require.NoError(t, c.Wipe(replica.Name))
		}
	}
	c.waitForStatus(ctx, t, func(status documents.Status) bool { return status.Groups[0].Leader == "" })
	recovery, err := c.admin.ForceRecover(ctx, 1, admin.RecoveryOptions{AcceptsDataLoss: true})
	require.NoError(t, err)
	require.Equal(t, []string{status.Groups[0].Leader}, recovery.Kept)
	require.Contains(t, recovery.Warning, "is lost")

	c.runUnderLoad(t, func(ctx context.Context) {
		for _, name := range recovery.Removed {
			require.NoError(t, c.Restart(name))
		}
		require.NoError(t, c.admin.WaitUntilSafeToStop(ctx, status.Groups[0].Leader))
	})
}

// requireAlertMetricsExist checks that the processes export every metric that the alert rules name.
func requireAlertMetricsExist(t *testing.T, cluster *localcluster.Cluster) {
	rules, err := os.ReadFile("../../../deploy/alerts.yaml")
	require.NoError(t, err)
	var exported []byte
	for _, process := range cluster.Processes {
		response, err := http.Get("http://" + process.HTTPAddress + "/metrics")
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		exported = append(exported, body...)
	}
	selectors := regexp.MustCompile(`(hollowbrook_\w+)(?:\{(\w+="\w+")\})?`).FindAllStringSubmatch(string(rules), -1)
	require.NotEmpty(t, selectors)
	for _, selector := range selectors {
		require.True(t, regexp.MustCompile(`(?m)^`+selector[1]+`[ {].*`+selector[2]).Match(exported),
			"no process exports %s", selector[0])
	}
}

package dashboard

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const (
	// capacityLimit is low, so that a busy machine can exceed it too.
	capacityLimit                       = 1000
	routeCount, firstHotRoute, hotCount = 5000, 2000, 250
	explainedRoute                      = firstHotRoute + hotCount/2
	waitTimeout                         = time.Minute
	// minPeak is the least utilization that counts as the result of overloadBriefly, which offers 3.
	minPeak = 2
)

// realCluster is processes whose first catalog node serves the dashboard under test.
type realCluster struct {
	*localcluster.Cluster
	t     *testing.T
	store *client.Client
}

// waitForState returns the first state with a hot route's key that satisfies condition.
func (c *realCluster) waitForState(description string, condition func(state) bool) state {
	c.t.Helper()
	var current state
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		key := string(formatKey(explainedRoute))
		address := c.DashboardURL + "api/state?duration_ms=290000&action=split&key=" + key
		request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, address, nil)
		require.NoError(c.t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			continue
		}
		current = state{}
		require.NoError(c.t, json.NewDecoder(response.Body).Decode(&current))
		require.NoError(c.t, response.Body.Close())
		if condition(current) {
			return current
		}
	}
	require.FailNow(c.t, "timeout while waiting for "+description, "overloads: %v", current.Overloads.Items)
	return state{}
}

// isQuiet reports whether the last column is measured, and has little load.
func isQuiet(current state) bool {
	last := len(current.Series.Load) - 1
	return current.Series.Load[last] != nil && *current.Series.Utilization[last] < 0.1 &&
		*current.Series.ShedLoad[last] == 0
}

// overloadBriefly offers three times a group's capacity for 0.6 s, to routeCount routes from firstRoute on.
func (c *realCluster) overloadBriefly(firstRoute, routeCount int) {
	const duration, operationCount = 600 * time.Millisecond, 3 * capacityLimit * 6 / 10
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*duration)
	defer cancel()
	var futures []*client.Future
	start := time.Now()
	for index := range operationCount {
		time.Sleep(time.Until(start.Add(duration * time.Duration(index) / operationCount)))
		key := string(formatKey(firstRoute + index*7%routeCount))
		futures = append(futures, c.store.PutAsync(ctx, key, make([]byte, 128)))
	}
	for _, future := range futures {
		_, _ = future.Wait() // The group sheds some.
	}
}

func startRealCluster(t *testing.T) *realCluster {
	options := localcluster.Options{Groups: 2, NoAutoSplit: true, CapacityLimit: capacityLimit}
	c := &realCluster{Cluster: clustertest.StartInMemory(t, options), t: t}
	var cuts []admin.Cut
	for index := range routeCount {
		cuts = append(cuts, admin.Cut{Key: formatKey(index)})
	}
	cuts[routeCount-1].Group = 2
	_, err := clustertest.NewAdmin(t, c.Cluster).Split(t.Context(), cuts)
	require.NoError(t, err)
	c.store, err = client.New(client.Config{Endpoints: c.Endpoints, Timeout: waitTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.store.Close()) })
	for index := range hotCount { // The client loads the routes.
		_, err := c.store.Get(t.Context(), string(formatKey(firstHotRoute+index)))
		require.ErrorIs(t, err, client.ErrNotFound)
		time.Sleep(2 * time.Second / capacityLimit)
	}
	c.waitForState("a quiet second", isQuiet)
	return c
}

func (c *realCluster) signalProcesses(signal func(name string) error, names ...string) {
	for _, name := range names {
		require.NoError(c.t, signal(name))
	}
}

func TestDashboardOfARealCluster(t *testing.T) {
	suite.RequireFull(t)
	c := startRealCluster(t)

	// Each short overload of 250 of the 5,000 routes is a peak in the row of those routes.
	var current state
	// A stall of the host can swallow the load, and can make a group refuse work without a peak.
	var overloads []overload
	for deadline := time.Now().Add(3 * waitTimeout); len(overloads) < 4; {
		require.Less(t, time.Now(), deadline, "overloads: %v", current.Overloads.Items)
		c.overloadBriefly(firstHotRoute, hotCount)
		quietMs := time.Now().Add(time.Second).UnixMilli()
		current = c.waitForState("the end of an overload", func(s state) bool {
			return s.Period.EndMs > quietMs && isQuiet(s)
		})
		overloads = slices.DeleteFunc(slices.Clone(current.Overloads.Items), func(listed overload) bool {
			return listed.Peak < minPeak
		})
	}
	listedOverloads := current.Overloads.Items
	for _, listed := range overloads {
		var heat float64
		for timeMs := listed.StartMs; timeMs < listed.EndMs; timeMs += current.Period.StepMs {
			cells := current.Heat.Cells[(timeMs-current.Period.StartMs)/current.Period.StepMs]
			heat = max(heat, cells[current.Heat.KeyRow])
			require.Zero(t, cells[0], "the routes before the hot ones")
		}
		require.GreaterOrEqual(t, heat, 1.0, "%+v", listed)
		require.Positive(t, listed.MaxLatencyMs)
	}
	require.EqualValues(t, 1, current.Explanation.Route.Group)
	require.Positive(t, current.Decisions.Count)
	require.Greater(t, len(current.Decisions.Items[0].Pieces), 1)

	// A group without a leader is not measured, and the others are.
	c.signalProcesses(c.Pause, "node-2-1", "node-2-2")
	current = c.waitForState("a second without group 2", func(s state) bool {
		last := len(s.Series.Load) - 1
		return s.Series.Load[last] == nil && s.Series.Utilization[last] != nil && len(s.Utilizations) == 1
	})
	require.Equal(t, []int{len(current.Heat.Rows) - 1}, current.Heat.Unmeasured[len(current.Heat.Cells)-1])
	c.signalProcesses(c.Resume, "node-2-1", "node-2-2")
	c.waitForState("the return of group 2", isQuiet)

	// An outage of the catalog is a gap, and the overloads outlast the restart of every catalog node.
	c.signalProcesses(c.Kill, "catalog-2", "catalog-3")
	current = c.waitForState("a gap", func(s state) bool {
		return s.Error != "" && s.Series.Utilization[len(s.Series.Utilization)-1] == nil
	})
	gapMs := current.Period.EndMs - current.Period.StepMs
	c.signalProcesses(c.Kill, "catalog-1")
	c.signalProcesses(c.Restart, "catalog-1", "catalog-2", "catalog-3")
	current = c.waitForState("the return of the catalog", isQuiet)
	require.Nil(t, current.Series.Utilization[(gapMs-current.Period.StartMs)/current.Period.StepMs])
	isLater := func(listed overload) bool { return listed.StartMs > listedOverloads[0].StartMs }
	require.Equal(t, listedOverloads, slices.DeleteFunc(current.Overloads.Items, isLater))
}

// overloadUntilCleanup repeats overloadBriefly until the end of the test.
func (c *realCluster) overloadUntilCleanup(firstRoute, routeCount int) {
	var load sync.WaitGroup
	load.Go(func() {
		for c.t.Context().Err() == nil {
			c.overloadBriefly(firstRoute, routeCount)
		}
	})
	c.t.Cleanup(load.Wait)
}

func TestVerdictOnAHotKeyNamesTheReasonOfItsSkip(t *testing.T) {
	suite.RequireFull(t)
	c := startRealCluster(t)
	c.overloadUntilCleanup(explainedRoute, 1)
	c.waitForState("the skip of a paused scheduler", func(s state) bool {
		return s.Explanation != nil && strings.HasPrefix(s.Explanation.Verdict, "skipped (paused): ")
	})
}

// No route has 5% of the load, so each round has a skip only for the heaviest, and the others' verdicts say why.
func TestOverloadOfManyEqualRoutesHasASkipAndVerdicts(t *testing.T) {
	suite.RequireFull(t)
	c := startRealCluster(t)
	c.overloadUntilCleanup(firstHotRoute, hotCount)
	operator := clustertest.NewAdmin(t, c.Cluster)
	isSkipOfHotRoute := func(decision documents.Decision) bool {
		start := decision.Span.Decode().Start
		return decision.IsSkip() && decision.Reason == "paused" &&
			bytes.Compare(start, formatKey(firstHotRoute)) >= 0 && bytes.Compare(start, formatKey(firstHotRoute+hotCount)) < 0
	}
	c.waitForState("the skip of a hot route, and the verdict on another", func(s state) bool {
		listed, err := operator.ListDecisions(t.Context(), admin.DecisionFilter{Actions: []string{"skip"}})
		return err == nil && slices.ContainsFunc(listed.Decisions, isSkipOfHotRoute) && s.Explanation != nil &&
			strings.HasSuffix(s.Explanation.Verdict, "but the route has less than 5% of that load")
	})
}

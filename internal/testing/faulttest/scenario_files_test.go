//go:build !race

package faulttest

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// scenarioLoad offers the puts and checkouts of a scenario as the package workload does.
type scenarioLoad struct {
	*cluster
	played       *scenario.Scenario
	clients      []*transactionClient
	pendingCount int
	// startedCount is the number of operations, and failureCounts holds those that failed by the second of their start.
	startedCount  int
	failureCounts []int
}

// playScenario stores the counters of played, offers its load, and returns after the last outcome.
func (c *cluster) playScenario(played *scenario.Scenario) *scenarioLoad {
	l := &scenarioLoad{cluster: c, played: played, failureCounts: make([]int, played.Duration/time.Second)}
	for range 3 {
		l.clients = append(l.clients, c.newTransactionClient(""))
	}
	for _, dataset := range played.Datasets {
		for position := int64(0); dataset.Counter != 0 && position < dataset.KeyCount(); position++ {
			put := newPut(string(dataset.AppendKeyAt(nil, position)), strconv.FormatInt(dataset.Counter, 10))
			l.clients[0].execute(put)
		}
	}
	for _, stream := range played.Streams {
		require.EqualValues(c.t, 1, cmp.Or(stream.Weights[scenario.Put], stream.Weights[scenario.Checkout]), stream.Name)
		l.startStream(stream)
	}
	c.runFor(played.Duration)
	c.waitUntil("the outcomes of the scenario", func() bool { return l.pendingCount == 0 })
	return l
}

func (l *scenarioLoad) startStream(stream *scenario.Stream) {
	startTime := l.world.Now()
	arrivals := scenario.NewArrivals(stream.Rate, 1, l.played.Duration, l.random)
	chooser := stream.NewChooser(0, 1)
	var scheduleNext func()
	scheduleNext = func() {
		if offset := arrivals.Next(); offset != scenario.Never {
			l.world.After(startTime+offset-l.world.Now(), func() {
				l.submitDraw(stream, chooser.Next(l.random, offset), offset)
				scheduleNext()
			})
		}
	}
	scheduleNext()
}

func (l *scenarioLoad) submitDraw(stream *scenario.Stream, draw scenario.Draw, offset time.Duration) {
	l.startedCount++
	l.pendingCount++
	recordOutcome := func(err error) {
		l.pendingCount--
		if err != nil {
			l.failureCounts[offset/time.Second]++
		}
	}
	put := wire.Operation{
		Opcode: wire.OpPut, Key: stream.Dataset.AppendKey(nil, draw.Instance, draw.Index),
		Value: make([]byte, stream.Dataset.MinValueSize),
	}
	sender := drawElement(l.cluster, l.clients)
	if draw.Operation == scenario.Put {
		callback := func(_ uint64, _ *wire.Result, err error) { recordOutcome(err) }
		require.NoError(l.t, sender.submitter.Submit(&put, sender.process.Monotonic()+l.played.Timeout, callback, 0))
		return
	}
	put.Condition = wire.ConditionAbsent
	put.Expiry = stream.TTL.Milliseconds()
	checkout := coordinator.Transaction{Operations: []wire.Operation{put}}
	for position, dataset := range stream.CounterDatasets {
		instance, index := dataset.DrawCounter(l.random, draw.Instance)
		increment := newIncrement(string(dataset.AppendKey(nil, instance, index)))
		if isStock := position == 0; isStock {
			increment.Delta = -1
			increment.HasLowerBound = true
		}
		checkout.Operations = append(checkout.Operations, increment)
	}
	if stream.IsIdempotent {
		checkout.IdempotencyKey = fmt.Append(nil, l.random.Uint64())
	}
	sender.submitUnrecorded(checkout, l.played.Timeout, func(outcome *transactionOutcome) { recordOutcome(outcome.err) })
}

// runCheckoutScenario plays a file of scenarios/transactions on groups that serve 2,000 cost units a second. It passes
// the routes at the end of the load to check.
func runCheckoutScenario(t *testing.T, name string, rate float64, check func(c *cluster, routes keyspace.Table)) {
	suite.RequireFull(t)
	t.Parallel()
	played, err := scenario.Load("../../../scenarios/transactions/"+name+".yaml",
		scenario.Scale{Rate: rate, Count: 0.02, Duration: 8 * time.Second})
	require.NoError(t, err)
	for index := range max(*seedCount/8, 1) {
		t.Run(fmt.Sprint(*firstSeed+index), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t,
				clusterOptions{seed: *firstSeed + index, groupCount: 3, capacityLimit: 2000, scrubInterval: time.Hour})
			c.playScenario(played)
			check(c, keyspace.NewTable(c.operator.listRoutes(0)...))
		})
	}
}

func findKeyGroup(routes keyspace.Table, key string) keyspace.GroupID {
	route, _ := routes.Find([]byte(key))
	return route.Group
}

func TestOverloadOfCheckoutsWithTwoCountersMovesNothing(t *testing.T) {
	runCheckoutScenario(t, "checkout-two-counters", 900, func(c *cluster, routes keyspace.Table) {
		require.True(c.t, slices.ContainsFunc(c.operator.listDecisions(), func(record *pb.DecisionRecord) bool {
			return record.GetReason() == string(scheduler.SkipDividesTransactions)
		}))
		for route := range routes.All() {
			require.EqualValues(c.t, 1, route.Group)
		}
	})
}

func TestSectionsAreSpreadWithTheirStocks(t *testing.T) {
	runCheckoutScenario(t, "checkout-sections", 1600, func(c *cluster, routes keyspace.Table) {
		groups := map[keyspace.GroupID]bool{}
		for section := range 24 {
			group := findKeyGroup(routes, fmt.Sprintf("stock/%02d", section))
			require.Equal(c.t, group, findKeyGroup(routes, fmt.Sprintf("seat/%02d/0040000", section)), "section %d", section)
			groups[group] = true
		}
		require.Greater(c.t, len(groups), 1)
	})
}

func TestNeighborsOfCheckoutsMoveInstead(t *testing.T) {
	runCheckoutScenario(t, "checkout-neighbors", 500, func(c *cluster, routes keyspace.Table) {
		require.Greater(c.t, c.findView().Version(), uint64(1))
		for _, key := range []string{"seat/0001/001000000", "user/000500/tickets"} {
			require.Equal(c.t, findKeyGroup(routes, "event/0001/stock"), findKeyGroup(routes, key), key)
		}
	})
}

// The sale offers twice the artificial limit of one group.
func TestSaleFailsWithoutTheSchedulerAndIsSpreadWithIt(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: *firstSeed, groupCount: 4, capacityLimit: 500, scrubInterval: time.Hour})
	playSale := func(duration time.Duration) *scenarioLoad {
		played, err := scenario.Parse("sale.yaml", []byte(`
duration: 1s
datasets: [{name: seats, key: "seat/{i:4}", count: 5000}]
streams: [{name: sale, dataset: seats, operations: {put: 1}, rate: 1000}]`), scenario.Scale{Duration: duration})
		require.NoError(t, err)
		return c.playScenario(played)
	}
	c.operator.pauseScheduler()
	firstVersion := c.findView().Version()
	unsplit := playSale(3 * time.Second)
	failureCount := 0
	for _, count := range unsplit.failureCounts {
		failureCount += count
	}
	require.Greater(t, failureCount, unsplit.startedCount/5)
	require.Equal(t, firstVersion, c.findView().Version())

	invoke(c, c.operator.catalog, api.UpdateSettings,
		&pb.UpdateSettingsRequest{RequestId: c.random.Uint64(), SchedulerPaused: new(false)})
	split := playSale(6 * time.Second)
	require.True(t, slices.ContainsFunc(c.operator.listDecisions(), func(record *pb.DecisionRecord) bool {
		return record.GetAction() == "split" && len(record.GetEvidence()) > 0 && len(record.GetTargetGroups()) > 0
	}))
	require.Zero(t, slices.Max(split.failureCounts[1:]), "failures by second: %v", split.failureCounts)
}

package workload

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/gateway"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// mixedScenario has every operation. Its long timeout keeps a slow machine from failing any.
const mixedScenario = `
duration: 1s
timeout: 30s
datasets:
  - {name: items, key: "item/{i:3}", count: 300, value_size: [8, 64], preload: true, presplit: true}
  - {name: stock, key: "stock/{n}/{i}", instances: 2, count: 2, counter: 10}
streams:
  - {name: items, dataset: items, operations: {get: 1, put: 1, delete: 1, hold: 1, cas: 1, scan: 0.2},
     ttl: 100ms, rate: 400}
  - {name: stock, dataset: stock, operations: {take: 2, increment: 1, get: 1}, idempotent: true, rate: 100}
`

// transactionScenario has every transaction, among single-key operations and route changes.
const transactionScenario = `
duration: 1s
timeout: 30s
datasets:
  - {name: seats, key: "seat/{i:3}", count: 200, value_size: [8, 64], presplit: true}
  - {name: orders, key: "order/{u}", count: 100, value_size: 32, presplit: true}
streams:
  - {name: sale, dataset: seats, operations: {hold_block: 2, order: 2, get_block: 2, get: 1, delete: 1, scan: 0.2},
     block_size: [2, 6], order_dataset: orders, ttl: 100ms, rate: 400}
  - {name: repeatable, dataset: seats, operations: {order: 1}, order_dataset: orders, ttl: 100ms, idempotent: true,
     rate: 100}
route_changes: [{every: 200ms, dataset: seats, actions: [split, move]}]
`

func startTarget(t *testing.T, options localcluster.Options) Target {
	t.Helper()
	startCluster := clustertest.Start
	if options.CapacityLimit > 0 { // A stalled disk would hide the overload from the scheduler.
		startCluster = clustertest.StartInMemory
	}
	cluster := startCluster(t, options)
	return Target{
		Endpoints: cluster.Endpoints, Network: (*security.Credentials)(nil).NewNetwork(transport.RoleAdmin), Local: cluster,
	}
}

func parseScenario(t *testing.T, content string, duration time.Duration) *scenario.Scenario {
	t.Helper()
	played, err := scenario.Parse("test.yaml", []byte(content), scenario.Scale{Duration: duration})
	require.NoError(t, err)
	return played
}

func runChecked(t *testing.T, target Target, played *scenario.Scenario) *Output {
	t.Helper()
	output, err := Run(t.Context(), target, played, Options{Check: true, Clients: 3, Threads: 2})
	require.NoError(t, err)
	require.NoError(t, output.Check.Err())
	require.Positive(t, output.Check.OperationsChecked)
	return output
}

func TestRunOnARealCluster(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	target := startTarget(t, localcluster.Options{Groups: 2, NoAutoSplit: true})
	for _, test := range []struct {
		name string
		run  func(*testing.T, Target)
	}{
		{"every operation is counted and checked", testMixedRun},
		{"transactions are counted and checked", testTransactions},
		{"checkouts sell exactly the stock", testCheckouts},
		{"feeds and snapshots are checked", testFeeds},
		{"an outside write fails the check of a feed", testOutsideWriteInFeed},
		{"a lost order fails the check", testLostOrder},
		{"an order without its seats fails the check", testOrderWithoutSeats},
		{"datasets share some counters", testSharedCounters},
		{"shards merge", testShards},
		{"clients share a gateway", testGatewayRun},
		{"an outside write fails the check", testOutsideWrite},
		{"a lost preload fails the check", testLostPreload},
		{"an interrupted run undoes its fault", testInterruption},
		{"acknowledged data survives SIGKILL of every node", testFullCrash},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, target) })
	}
}

func testMixedRun(t *testing.T, target Target) {
	output := runChecked(t, target,
		parseScenario(t, mixedScenario+"route_changes: [{every: 200ms, dataset: items, actions: [split]}]", 0))
	for index, expected := range []float64{400, 200} {
		stream := output.Streams[index]
		require.InEpsilon(t, expected, stream.Scheduled, 0.25)
		require.Equal(t, stream.Scheduled, stream.Succeeded)
		// Whatever the timing, puts or increments (a fifth at least) change state, and gets do not.
		require.Greater(t, stream.StateChangingWrites, stream.Succeeded/10)
		require.Less(t, stream.StateChangingWrites, stream.Succeeded*9/10)
	}
	require.Equal(t, 2, output.ControlPlane.RoutesStart)
	require.EqualValues(t, 4, output.Check.CountersChecked)
	require.Positive(t, output.Check.OperationsSearched)

	client := target.newAdminClient(nil)
	defer client.Close()
	status, err := client.GetStatus(t.Context())
	require.NoError(t, err)
	require.True(t, status.SchedulerPaused, "set-up leaves the switch as it found it")
}

func testTransactions(t *testing.T, target Target) {
	for range 2 { // The second run must ignore the orders of the first.
		output := runChecked(t, target, parseScenario(t, transactionScenario, 0))
		for _, stream := range output.Streams {
			require.Equal(t, stream.Scheduled, stream.Succeeded)
		}
		require.Positive(t, output.Check.TransactionsChecked)
		require.Positive(t, output.Check.OrdersChecked)
		require.GreaterOrEqual(t, output.Check.OrdersChecked, output.Streams[1].StateChangingWrites)
	}
}

func testCheckouts(t *testing.T, target Target) {
	played := parseScenario(t, `
duration: 1s
timeout: 30s
datasets:
  - {name: seats, key: "checkout/seat/{i:6}", count: 100000, presplit: true}
  - {name: stock, key: "checkout/stock", count: 1, counter: 50}
  - {name: buyers, key: "checkout/buyer/{i:2}", count: 20, counter: 0}
streams:
  - {name: sale, dataset: seats, operations: {checkout: 1}, block_size: 1, stock_dataset: stock,
     counter_datasets: [buyers], rate: 200}
  - {name: readers, dataset: stock, operations: {get: 1}, rate: 100}
`, 0)
	output := runChecked(t, target, played)
	require.Equal(t, output.Streams[0].Scheduled, output.Streams[0].Succeeded)
	require.EqualValues(t, 50, output.Streams[0].StateChangingWrites)
	require.EqualValues(t, 21, output.Check.CountersChecked)
}

func TestOversoldCounterFailsTheCheck(t *testing.T) {
	report := checker.NewReport()
	counter := Counter{Name: "stock", Initial: 2, Final: -1, CounterTotals: checker.CounterTotals{Acknowledged: -3}}
	checkCounters([]Counter{counter}, report)
	require.ErrorContains(t, report.Err(), "oversold")
}

func testSharedCounters(t *testing.T, target Target) {
	output := runChecked(t, target, parseScenario(t, `
duration: 1s
timeout: 30s
datasets:
  - {name: all, key: "shared/{i:02}", count: 20, counter: 0}
  - {name: some, key: "shared/1{i:01}", count: 5, counter: 0}
streams:
  - {name: all, dataset: all, operations: {increment: 1}, rate: 100}
  - {name: some, dataset: some, operations: {increment: 1}, rate: 100}
`, 0))
	require.EqualValues(t, 20, output.Check.CountersChecked)
}

func testLostOrder(t *testing.T, target Target) {
	played := parseScenario(t, strings.Replace(transactionScenario, "order/{u}", "lost/{u}", 1), 0)
	pool := newClientPool(target, 1, 1)
	defer pool.close()
	deleteOrder := func(line string) {
		if line != "Checking" {
			return
		}
		var lastKey []byte
		require.NoError(t, pool.scanSpan(t.Context(), played.Streams[0].OrderDataset.NewKeySpan(), func(record *wire.Record) {
			lastKey = slices.Clone(record.Key)
		}))
		require.NoError(t, pool.runBulk(t.Context(), &bulkJob{count: 1, build: func(_ int64, operation *wire.Operation) {
			*operation = wire.Operation{Opcode: wire.OpDelete, Key: lastKey}
		}}))
	}
	output, err := Run(t.Context(), target, played, Options{Check: true, Progress: deleteOrder})
	require.NoError(t, err)
	require.ErrorContains(t, output.Check.Err(), "stored orders")
}

// The order of a transaction with an unknown outcome is stored, but its seat, which has no TTL, never was.
func testOrderWithoutSeats(t *testing.T, target Target) {
	played := parseScenario(t, strings.NewReplacer("seat/", "partial-seat/", "order/", "partial-order/").
		Replace(transactionScenario), 0)
	r := &run{scenario: played, pool: newClientPool(target, 1, 1)}
	defer r.pool.close()
	v := newVerifier(r)
	require.NoError(t, v.readSample(t.Context(), true))
	require.True(t, v.sample.isTransactional[0])

	stream := played.Streams[0]
	hold := wire.Operation{Opcode: wire.OpPut, Value: make([]byte, uniquePrefixSize)}
	hold.Value[0] = 1
	event := newEvent(&hold, stream.Dataset, r.pool.platform.Monotonic())
	seats := &checker.Transaction{Accesses: []checker.Access{{Event: event}}}
	orderKey := stream.OrderDataset.AppendNewKey(nil, 0, scenario.UUID{})
	require.NoError(t, r.pool.runBulk(t.Context(), &bulkJob{count: 1, build: func(_ int64, operation *wire.Operation) {
		*operation = wire.Operation{Opcode: wire.OpPut, Key: orderKey, Value: hold.Value}
	}}))
	buffer := v.newBuffer(0)
	unknown := checker.TransactionOutcome{Err: dispatch.ErrUnknownOutcome}
	buffer.orders.add(hashOrder(orderKey, hold.Value), string(orderKey), unknown, seats)
	buffer.addAccess(&seats.Accesses[0])
	buffer.transactions = append(buffer.transactions, seats)
	v.start(t.Context())
	buffer.flush(0)
	v.stop()

	report := checker.NewReport()
	v.finish(t.Context(), report)
	require.ErrorContains(t, report.Err(), "committed on another key")
}

func testGatewayRun(t *testing.T, target Target) {
	target.Gateway = suite.ReserveAddress(t)
	server, err := gateway.Start(gateway.Config{
		ListenAddress: "127.0.0.1:0", RelayAddress: target.Gateway, Endpoints: target.Endpoints,
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	require.Eventually(t, server.Ready, time.Minute, time.Millisecond)
	stopped := make(chan struct{})
	defer func() {
		server.Shutdown(func() { close(stopped) })
		<-stopped
	}()
	output := runChecked(t, target,
		parseScenario(t, mixedScenario+"route_changes: [{every: 200ms, dataset: items, actions: [split, move]}]", 0))
	for _, stream := range output.Streams {
		require.Positive(t, stream.StateChangingWrites)
		require.Equal(t, stream.Scheduled, stream.Succeeded)
	}
	require.Greater(t, output.Check.VersionsChecked, int64(1))
}

func testShards(t *testing.T, target Target) {
	played := parseScenario(t, mixedScenario, 0)
	directory := t.TempDir()
	require.NoError(t, SetUp(t.Context(), target, played, func(string) {}))
	// An earlier run has changed the counters.
	_, err := Run(t.Context(), target, played, Options{SkipSetUp: true})
	require.NoError(t, err)
	startAt := time.Now().Add(4 * time.Second)
	outputs := make([]*Output, 2)
	var shards errgroup.Group
	for index := range outputs {
		shards.Go(func() (err error) {
			// The shards' clocks disagree by 300 ms.
			options := Options{
				Check: true, Shard: Shard{index, 2}, StartAt: startAt.Add(time.Duration(index) * 300 * time.Millisecond),
			}
			outputs[index], err = Run(t.Context(), target, played, options)
			return err
		})
	}
	require.NoError(t, shards.Wait())
	reread := func(index int) *Output {
		content, err := json.Marshal(outputs[index])
		require.NoError(t, err)
		path := filepath.Join(directory, "shard.json")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		output, err := ReadPart(path)
		require.NoError(t, err)
		return output
	}
	merged, err := Merge([]*Output{reread(1), reread(0)})
	require.NoError(t, err)
	require.NoError(t, merged.Check.Err())
	require.Equal(t, outputs[0].Streams[0].Succeeded+outputs[1].Streams[0].Succeeded, merged.Streams[0].Succeeded)
	require.InEpsilon(t, 400, merged.Streams[0].Succeeded, 0.25)

	_, err = Merge([]*Output{reread(0), reread(0)})
	require.ErrorContains(t, err, "each shard exactly once")
	for _, change := range []func(*Part){
		func(part *Part) { part.StartAt = part.StartAt.Add(time.Minute) },
		func(part *Part) { part.PeakRates[0] *= 2 },
		func(part *Part) { part.KeyCounts[0] *= 2 },
	} {
		other := reread(1)
		change(other.Part)
		_, err = Merge([]*Output{reread(0), other})
		require.ErrorContains(t, err, "differs from shard 0")
	}
	outputs[1].Part.Counters[0].Acknowledged++
	merged, err = Merge([]*Output{reread(0), reread(1)})
	require.NoError(t, err)
	require.Equal(t, checker.CheckCounter, merged.Check.Violations[0].Check)
}

func testOutsideWrite(t *testing.T, target Target) {
	outsider := newClientPool(target, 1, 1)
	defer outsider.close()
	var writeErr error
	output, err := Run(t.Context(), target, parseScenario(t, mixedScenario, 0),
		Options{Check: true, handleSecond: func([]result.Second) {
			writeErr = outsider.runBulk(t.Context(), &bulkJob{count: 1, build: func(_ int64, operation *wire.Operation) {
				operation.Opcode = wire.OpIncrement
				operation.Key = []byte("stock/1/0")
				operation.Delta = 1
			}})
		}})
	require.NoError(t, err)
	require.NoError(t, writeErr)
	require.ErrorContains(t, output.Check.Err(), `linearizable: key "stock/1/0"`)
	require.ErrorContains(t, output.Check.Err(), `counter: counter "stock/1/0"`)
}

func testLostPreload(t *testing.T, target Target) {
	outsider := newClientPool(target, 1, 1)
	defer outsider.close()
	// The first bucket has two keys.
	played := parseScenario(t, `
duration: 100ms
timeout: 30s
datasets: [{name: tickets, key: "tickets/{i:05}", count: 65537, counter: 20}]
streams: [{name: takes, dataset: tickets, operations: {take: 1}, rate: 100}]
`, 0)
	var deleteErr error
	output, err := Run(t.Context(), target, played, Options{Check: true, Progress: func(line string) {
		if strings.HasPrefix(line, "Preloaded tickets") {
			deleteErr = outsider.runBulk(t.Context(), &bulkJob{count: 1, build: func(_ int64, operation *wire.Operation) {
				operation.Opcode = wire.OpDelete
				operation.Key = []byte("tickets/00001")
			}})
		}
	}})
	require.NoError(t, err)
	require.NoError(t, deleteErr)
	require.Len(t, output.Check.Violations, 1)
	require.ErrorContains(t, output.Check.Err(), `counter: counter "tickets/00001"`)
}

func testInterruption(t *testing.T, target Target) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	played := parseScenario(t,
		mixedScenario+"faults: [{at: 0s, action: kill, target: hottest_group_leader, duration: 1h}]", time.Hour)
	output, err := Run(ctx, target, played, Options{SkipSetUp: true, Progress: func(line string) {
		if strings.Contains(line, "kill") {
			cancel()
		}
	}})
	require.ErrorIs(t, err, context.Canceled)
	require.True(t, output.Interrupted)
	require.Len(t, output.Faults, 1)
	require.Less(t, len(output.Streams[0].Seconds), 600, "only the played seconds")
	for _, process := range target.Local.Processes {
		isRunning, err := target.Local.IsRunning(process.Name)
		require.NoError(t, err)
		require.True(t, isRunning, process.Name)
	}
}

// bindAddress listens on address, which an exiting process may still use, until the end of the test.
func bindAddress(t *testing.T, address string) (listener net.Listener) {
	require.Eventually(t, func() bool {
		var err error
		listener, err = net.Listen("tcp", address)
		return err == nil
	}, time.Minute, time.Millisecond)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func TestPortConflictThatOutlastsTheRunIsReported(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	target := startTarget(t, localcluster.Options{Groups: 1, NoAutoSplit: true})
	node, err := target.Local.FindProcess("node-1-1")
	require.NoError(t, err)
	require.NoError(t, target.Local.Kill(node.Name))
	bindAddress(t, node.HTTPAddress)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	content := strings.Replace(mixedScenario, "timeout: 30s", "timeout: 1s", 1)
	played := parseScenario(t, content+"faults: [{at: 0s, action: kill, target: all_nodes}]", time.Minute)
	output, err := Run(ctx, target, played, Options{SkipSetUp: true, Progress: func(line string) {
		if strings.Contains(line, node.HTTPAddress) {
			cancel()
		}
	}})
	require.ErrorIs(t, err, context.Canceled)
	require.Contains(t, strings.Join(output.Describe(), "\n"), "node-1-1 was not restarted and stays down")
}

// The node is down and its port is taken before the run, so the fault's restart always meets the conflict.
func TestKilledNodeRestartsAfterAPortConflict(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	target := startTarget(t, localcluster.Options{Groups: 1, NoAutoSplit: true})
	node, err := target.Local.FindProcess("node-1-1")
	require.NoError(t, err)
	require.NoError(t, target.Local.Kill(node.Name))
	listener := bindAddress(t, node.HTTPAddress)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	played := parseScenario(t, mixedScenario+"faults: [{at: 0s, action: kill, target: all_nodes}]", time.Minute)
	output, err := Run(ctx, target, played, Options{SkipSetUp: true, Progress: func(line string) {
		if strings.Contains(line, node.HTTPAddress) {
			_ = listener.Close()
		}
		if isRunning, _ := target.Local.IsRunning(node.Name); isRunning {
			cancel()
		}
	}})
	require.ErrorIs(t, err, context.Canceled, "the node was not started")
	require.Empty(t, output.Faults[0].Error)
	require.Contains(t, strings.Join(output.Notes, "\n"), node.HTTPAddress)
	require.NotContains(t, strings.Join(output.Notes, "\n"), "has exited")
}

func testFullCrash(t *testing.T, target Target) {
	// The final reads of the check verify the writes that were acknowledged just before the crash.
	content := strings.Replace(mixedScenario, "ttl: 100ms", "ttl: 1h", 1) +
		"faults: [{at: 700ms, action: kill, target: all_nodes}]"
	output := runChecked(t, target, parseScenario(t, content, 2*time.Second))
	require.Len(t, output.Faults, 1)
	require.Empty(t, output.Faults[0].Error)

	before, err := ComputeDigest(t.Context(), target)
	require.NoError(t, err)
	require.Greater(t, before.Records, int64(100))
	for _, action := range []func(string) error{target.Local.Kill, target.Local.Restart} {
		for _, process := range target.Local.Processes {
			require.NoError(t, action(process.Name))
		}
	}
	after, err := ComputeDigest(t.Context(), target)
	require.NoError(t, err)
	require.Equal(t, before, after)
}

// saleScenario offers twice the artificial limit of one group.
const (
	saleLimit    = 500
	saleScenario = `
duration: 1s
datasets: [{name: seats, key: "seat/{i:4}", count: 5000}]
streams: [{name: sale, dataset: seats, operations: {put: 1}, rate: 1000}]
`
)

// The package faulttest asserts the failures of this sale, and when they end.
func TestSaleIsSpreadOnlyWithTheScheduler(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	target := startTarget(t, localcluster.Options{Groups: 4, NoAutoSplit: true, CapacityLimit: saleLimit})
	unsplit := runChecked(t, target, parseScenario(t, saleScenario, 3*time.Second))
	require.Positive(t, unsplit.Streams[0].Failed)
	require.Zero(t, unsplit.ControlPlane.CatalogChanges)

	client := target.newAdminClient(nil)
	defer client.Close()
	require.NoError(t, client.SetSchedulerPaused(t.Context(), false))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isSplitReported atomic.Bool
	split, err := Run(ctx, target, parseScenario(t, saleScenario, 2*time.Minute), Options{
		Progress: func(line string) { isSplitReported.CompareAndSwap(false, strings.Contains(line, " s: split")) },
		handleSecond: func(seconds []result.Second) {
			if seconds[0].Failed == 0 && isSplitReported.Load() && hasSpreadRoutes(ctx, client) {
				cancel()
			}
		},
	})
	require.ErrorIs(t, err, context.Canceled, "no second without failures has followed a split")
	require.True(t, slices.ContainsFunc(split.Decisions, func(decision result.Decision) bool {
		return decision.Action == "split" && len(decision.Evidence) > 0 && len(decision.TargetGroups) > 0
	}), "decisions: %v", split.Decisions)
	require.Positive(t, split.ControlPlane.Redirects)
	runChecked(t, target, parseScenario(t, saleScenario, 3*time.Second))
	checkSaleAcrossSplit(t, target)
}

// checkSaleAcrossSplit plays checked sales, each on new keys, until one has had a split and its redirects.
func checkSaleAcrossSplit(t *testing.T, target Target) {
	deadline := time.Now().Add(2 * time.Minute)
	for saleIndex := 0; ; saleIndex++ {
		text := strings.Replace(saleScenario, "seat/", fmt.Sprintf("ticket/%d/", saleIndex), 1)
		output := runChecked(t, target, parseScenario(t, text, 3*time.Second))
		isSplit := func(decision result.Decision) bool { return decision.Action == "split" }
		if slices.ContainsFunc(output.Decisions, isSplit) && output.ControlPlane.Redirects > 0 {
			t.Logf("sale %d had a split", saleIndex)
			return
		}
		require.Less(t, time.Now(), deadline, "none of %d checked sales had a split", saleIndex+1)
	}
}

// hasSpreadRoutes reports whether a route has finished a move from the first group.
func hasSpreadRoutes(ctx context.Context, client *admin.Client) bool {
	routes, _, err := client.ListRoutes(ctx, 0)
	return err == nil && slices.ContainsFunc(routes, func(route keyspace.Route) bool {
		return route.Group != 1 && !route.IsMoving()
	})
}

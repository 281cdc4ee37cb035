package dispatch

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

func refuseAll(status wire.Status) func(keyspace.GroupID, *wire.Operation) wire.Status {
	return func(keyspace.GroupID, *wire.Operation) wire.Status { return status }
}

func TestLoneOperationTakesOneRoundTripAndLeavesNoTimer(t *testing.T) {
	f := newFakeCluster(t, 1)
	f.world.MaxTaskDelay = 0
	f.world.MinLatency = 50 * time.Microsecond
	f.world.MaxLatency = 50 * time.Microsecond
	c := f.newConnectedClient()
	for range 10 {
		require.Less(t, c.runIncrement("a").latency, 150*time.Microsecond)
	}
	f.world.RunFor(deadlineHorizon + tickInterval)
	require.Nil(t, c.timer)
	require.Zero(t, c.pendingBytes)
}

func TestConcurrentOperationsShareFrames(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	for index := range 5000 {
		c.submitIncrement(strconv.Itoa(index))
		f.world.RunFor(10 * time.Microsecond)
	}
	c.waitForOutcomes()
	require.Less(t, c.Counters().Frames, uint64(250))
	require.Zero(t, c.Counters().Retries)
}

func TestALeaderThatIsAlwaysSlowCausesNoProbes(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.world.MinLatency = 125 * time.Millisecond
	f.world.MaxLatency = 125 * time.Millisecond
	for range 3 {
		c.runIncrement("a")
	}
	frameCount := c.Counters().Frames
	for range 20 {
		require.NoError(t, c.runIncrement("a").err)
	}
	require.EqualValues(t, 20, c.Counters().Frames-frameCount)
}

func TestSlowGroupReceivesFewFramesPerRoundTrip(t *testing.T) {
	f := newFakeCluster(t, 1)
	f.world.MinLatency = 10 * time.Millisecond
	f.world.MaxLatency = 10 * time.Millisecond
	c := f.newConnectedClient()
	for index := range 1000 {
		c.submitIncrement(strconv.Itoa(index))
		f.world.RunFor(time.Millisecond)
	}
	c.waitForOutcomes()
	require.Less(t, c.Counters().Frames, uint64(250))
	for _, o := range c.outcomes[1:] {
		require.Less(t, o.latency, 30*time.Millisecond)
	}
}

func TestRequestsReportTheLongestRecentLatency(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.refuse = refuseAll(wire.StatusOverloaded)
	f.world.After(300*time.Millisecond, func() { f.refuse = nil })
	latency := c.runIncrement("a").latency
	f.world.RunFor(reportInterval)
	c.runIncrement("a")
	require.InDelta(t, latency, f.maxLatency, float64(time.Millisecond))

	f.world.RunFor(2 * maxLatencyAge)
	f.maxLatency = 0
	c.runIncrement("a")
	require.Zero(t, f.maxLatency)
}

func TestLostResponseIsResentWithoutSecondEffect(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.dropResponses = true
	chain := c.submitChain("b", 3)
	f.world.RunFor(50 * time.Millisecond)
	f.dropResponses = false
	f.routes = f.routes.Replace(newRoute("b", "c", 2, 2))
	c.waitForOutcomes()
	for index, o := range chain {
		require.NoError(t, o.err)
		require.Equal(t, strconv.Itoa(index+1), o.value)
	}
	require.EqualValues(t, 3, f.counters["b"])
}

func TestOutcomeOfFailure(t *testing.T) {
	loseFirstResponseThenRefuse := func(status wire.Status) func(*fakeCluster) {
		return func(f *fakeCluster) {
			f.dropResponses = true
			f.world.After(50*time.Millisecond, func() {
				f.dropResponses = false
				f.refuse = refuseAll(status)
			})
		}
	}
	for _, test := range []struct {
		name                           string
		injectFault                    func(*fakeCluster)
		expectedOutcome, expectedCause error
	}{
		{"shed", func(f *fakeCluster) { f.refuse = refuseAll(wire.StatusOverloaded) }, ErrNotApplied, ErrOverloaded},
		{"disk full", func(f *fakeCluster) { f.refuse = refuseAll(wire.StatusDiskFull) }, ErrNotApplied, ErrDiskFull},
		{
			"no permission", func(f *fakeCluster) { f.refuse = refuseAll(wire.StatusPermissionDenied) }, ErrNotApplied,
			ErrPermissionDenied,
		},
		{"no leader", func(f *fakeCluster) { f.leaders[1] = "" }, ErrNotApplied, ErrTimeout},
		{"leader exited earlier", func(f *fakeCluster) {
			f.replicas[f.leaders[1]].Kill()
			f.world.RunFor(10 * time.Millisecond)
		}, ErrNotApplied, ErrTimeout},
		{"unresponsive leader", func(f *fakeCluster) { f.dropResponses = true }, ErrUnknownOutcome, ErrTimeout},
		{"lost response, then shed", loseFirstResponseThenRefuse(wire.StatusOverloaded), ErrUnknownOutcome, ErrOverloaded},
		{"lost response, then disk full", loseFirstResponseThenRefuse(wire.StatusDiskFull), ErrUnknownOutcome, ErrDiskFull},
		{
			"lost response, then expired session", loseFirstResponseThenRefuse(wire.StatusSessionExpired), ErrUnknownOutcome,
			ErrResultExpired,
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFakeCluster(t, 1)
			c := f.newConnectedClient()
			test.injectFault(f)
			err := c.runIncrement("a").err
			require.ErrorIs(t, err, test.expectedOutcome)
			require.ErrorIs(t, err, test.expectedCause)
			require.Equal(t, errors.Is(err, ErrUnknownOutcome), f.counters["a"] == 1)
		})
	}
}

func TestNewLeaderIsFoundSoonAfterElection(t *testing.T) {
	for name, stopLeader := range map[string]func(*simworld.Process){
		"kill": (*simworld.Process).Kill, "pause": (*simworld.Process).Pause, "power off": (*simworld.Process).PowerOff,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFakeCluster(t, 1)
			c := f.newConnectedClient()
			stopLeader(f.replicas[f.leaders[1]])
			const electionDuration = 400 * time.Millisecond
			f.world.After(electionDuration, func() { f.leaders[1] = getAddress(1, 2) })
			o := c.runIncrement("a")
			require.NoError(t, o.err)
			require.Less(t, o.latency, electionDuration+maxProbeInterval+2*tickInterval)
		})
	}
}

func TestWrongClockAndSessionFloorCostOnlyARetry(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newClient(0)
	c.sessions.clockOffset += time.Hour
	require.Equal(t, "1", c.runIncrement("a").value)
	f.sessionFloor = simworld.Epoch.Add(f.world.Now()).UnixMilli()
	f.world.RunFor(time.Second)
	require.Equal(t, "2", c.runIncrement("a").value)
	require.EqualValues(t, 2, c.Counters().Retries)

	previous := c.sessions.sessions[0].id
	f.world.RunFor(timing.SessionLifetime)
	require.Equal(t, "3", c.runIncrement("a").value)
	require.Len(t, c.sessions.sessions, 1)
	require.Greater(t, c.sessions.sessions[0].id.StartTime, previous.StartTime)
}

func TestRedirectsAloneReachEveryPiece(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.catalog.Kill()
	for index := range 16 {
		key := string(rune('a' + index))
		f.routes = f.routes.Replace(newRoute(key, key+"z", 2, keyspace.GroupID(1+index%fakeGroupCount)))
		c.submitIncrement(key)
	}
	c.waitForOutcomes()
	for _, o := range c.outcomes {
		require.NoError(t, o.err)
	}
	require.EqualValues(t, 1, c.Counters().Lookups)
}

func TestRetryKeepsTheNewerRoute(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.routes = f.routes.Replace(newRoute("", "", 2, 2))
	f.refuse = refuseAll(wire.StatusRetry)
	f.world.After(700*time.Millisecond, func() { f.refuse = nil })
	require.NoError(t, c.runIncrement("a").err)
	require.Greater(t, c.Counters().Lookups, uint64(1), "the stale catalog was asked")
	require.EqualValues(t, 1, c.Counters().Redirects)
	require.Less(t, c.Counters().Retries, uint64(40))
}

func newAdjacentRoutes(count int) (routes []keyspace.Route) {
	for index := range count {
		routes = append(routes, newRoute(fmt.Sprintf("%04d", index), fmt.Sprintf("%04d", index+1), 2, 2))
	}
	return routes
}

func TestLookupTimeoutFollowsSlowCatalog(t *testing.T) {
	f := newFakeCluster(t, 1)
	f.lookupDelay = 3 * minLookupAttemptTimeout
	c := f.newClient(0)
	require.Error(t, c.runIncrement("a").err, "the first lookup times out")
	require.NoError(t, c.runIncrement("a").err)
}

func TestPrefetchCachesEveryRoute(t *testing.T) {
	routes := newAdjacentRoutes(9000)
	f := newFakeCluster(t, 1, routes...)
	c := f.newClient(0)
	for _, route := range routes[:prefetchThreshold+1] {
		c.submitIncrement(string(route.Start))
	}
	f.world.RunFor(time.Second)
	lookupCount := c.Counters().Lookups
	require.Less(t, lookupCount, uint64(15))
	require.NoError(t, c.runIncrement("8765").err)
	require.Equal(t, lookupCount, c.Counters().Lookups)
}

func TestLookupRateIsBounded(t *testing.T) {
	routes := newAdjacentRoutes(2000)
	f := newFakeCluster(t, 1, routes...)
	c := f.newClient(0)
	for _, route := range routes {
		c.submitIncrement(string(route.Start))
		f.world.RunFor(500 * time.Microsecond)
	}
	c.waitForOutcomes()
	require.Len(t, f.counters, len(routes))
	require.LessOrEqual(t, c.Counters().Lookups, uint64(lookupBurst+2+f.world.Now()/lookupInterval))
}

const capacityPerMillisecond = 10

// limitHotKey makes group 1 shed the operations on the key "hot" that exceed a token bucket. The result adds
// the tokens of one millisecond.
func (f *fakeCluster) limitHotKey() (refillTokens func()) {
	tokenCount := 0
	f.refuse = func(group keyspace.GroupID, operation *wire.Operation) wire.Status {
		if group == 1 && string(operation.Key) == "hot" {
			if tokenCount == 0 {
				return wire.StatusOverloaded
			}
			tokenCount--
		}
		return 0
	}
	return func() { tokenCount = min(tokenCount+capacityPerMillisecond, 25*capacityPerMillisecond) }
}

func TestOverloadedRoute(t *testing.T) {
	t.Parallel()
	const durationMilliseconds = 2000
	for name, maxPendingBytes := range map[string]int{"default memory": 0, "little memory": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			f := newFakeCluster(t, 1, newRoute("hot", "hou", 2, 1))
			c := f.newClient(maxPendingBytes)
			refillTokens := f.limitHotKey()
			var neighbors []*outcome
			for range durationMilliseconds {
				refillTokens()
				for range 5 * capacityPerMillisecond {
					c.submitIncrement("hot")
				}
				neighbors = append(neighbors, c.submitIncrement("cold"))
				f.world.RunFor(time.Millisecond)
				require.LessOrEqual(t, c.pendingBytes, c.maxPendingBytes)
			}
			const capacity = capacityPerMillisecond * durationMilliseconds
			require.InEpsilon(t, capacity, f.counters["hot"], 0.05, "goodput")
			require.Less(t, c.Counters().Shed, uint64(capacity/4))
			require.InEpsilon(t, len(c.outcomes), f.offeredCount, 0.02, "each operation counts as offered load once")

			f.routes = f.routes.Replace(newRoute("hot", "hou", 3, 2))
			require.True(t, f.world.RunUntil(func() bool { return c.pendingCount == 0 }, 30*time.Millisecond),
				"the redirect releases the backlog")
			for _, o := range neighbors {
				require.NoError(t, o.err)
				require.Less(t, o.latency, 15*time.Millisecond)
			}
			for _, o := range c.outcomes {
				require.NotErrorIs(t, o.err, ErrUnknownOutcome)
			}
		})
	}
}

func TestClosedLoopWithinTheTimeoutNeverFails(t *testing.T) {
	// At 100 operations/s, each of the calls waits for 64% of its timeout.
	const inFlightCount, serviceMilliseconds = 64, 10
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	tokenCount := 0
	f.refuse = func(keyspace.GroupID, *wire.Operation) wire.Status {
		if tokenCount == 0 {
			return wire.StatusOverloaded
		}
		tokenCount--
		return 0
	}
	for millisecond := range 5000 {
		if millisecond%serviceMilliseconds == 0 {
			tokenCount = min(tokenCount+1, 3)
		}
		for c.pendingCount < inFlightCount {
			c.submitIncrement("hot")
		}
		f.world.RunFor(time.Millisecond)
	}
	for _, o := range c.outcomes {
		require.NoError(t, o.err)
	}
	require.InEpsilon(t, 5000/serviceMilliseconds, f.counters["hot"], 0.05, "goodput")
}

func TestDeadlinesAreMetWithoutPeriodicTimer(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.dropResponses = true
	for _, timeout := range []time.Duration{25 * time.Millisecond, 70 * time.Millisecond, 430 * time.Millisecond} {
		deadline := c.process.Monotonic() + timeout
		failureTime := time.Duration(0)
		callback := func(uint64, *wire.Result, error) { failureTime = c.process.Monotonic() }
		require.NoError(t, c.Submit(&wire.Operation{Opcode: wire.OpGet, Key: []byte("a")}, deadline, callback, 0))
		f.world.RunFor(time.Second)
		require.InDelta(t, deadline+tickInterval/2, failureTime, float64(tickInterval/2+time.Millisecond))
	}
}

func TestLatencyRecoversAsSoonAsAnOverloadEnds(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	refillTokens := f.limitHotKey()
	for millisecond := range 2000 {
		refillTokens()
		operationCount := 5 * capacityPerMillisecond
		if millisecond >= 1500 {
			operationCount = capacityPerMillisecond * 7 / 10
		}
		for range operationCount {
			c.submitIncrement("hot")
		}
		f.world.RunFor(time.Millisecond)
	}
	slowCount := 0
	const sampleCount = 2000
	for _, o := range c.outcomes[len(c.outcomes)-sampleCount-200:][:sampleCount] {
		if !o.isDone || o.err != nil || o.latency > 50*time.Millisecond {
			slowCount++
		}
	}
	require.Less(t, slowCount, sampleCount/10)
}

func TestCloseFailsPendingOperations(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.dropResponses = true
	o := c.submitIncrement("a")
	f.world.RunFor(5 * time.Millisecond)
	c.Close(nil)
	c.waitForOutcomes()
	require.ErrorIs(t, o.err, ErrClosed)
	require.ErrorIs(t, o.err, ErrUnknownOutcome)
	require.ErrorIs(t, c.Submit(&wire.Operation{Opcode: wire.OpGet}, time.Hour, nil, 0), ErrClosed)
}

func TestInvalidSubmissionsAreRefused(t *testing.T) {
	c := newFakeCluster(t, 1).newClient(0)
	large := wire.Operation{Opcode: wire.OpPut, Value: make([]byte, wire.MaxValueSize)}
	for name, chain := range map[string][]wire.Operation{
		"empty":    nil,
		"long key": {{Opcode: wire.OpGet, Key: make([]byte, wire.MaxKeySize+1)}},
		"two keys": {{Opcode: wire.OpGet, Key: []byte("a")}, {Opcode: wire.OpGet, Key: []byte("b")}},
		"large":    {large, large, large, large},
	} {
		err := c.SubmitChain(chain, time.Hour, nil, 0)
		require.ErrorIs(t, err, wire.ErrInvalidOperation, name)
		require.ErrorIs(t, err, ErrNotApplied, name)
	}
}

// injectRandomFault changes a leader, a route or the servers' answers.
func (f *fakeCluster) injectRandomFault(generation keyspace.Generation) {
	random := f.world.Rand()
	group := keyspace.GroupID(1 + random.IntN(fakeGroupCount))
	address := getAddress(group, random.IntN(3))
	duration := time.Duration(random.IntN(1500)) * time.Millisecond
	switch process := f.replicas[address]; random.IntN(7) {
	case 0:
		if process.IsAlive() {
			process.Kill()
			f.world.After(duration, func() { f.startReplica(group, address) })
		}
	case 1:
		process.Pause()
		f.world.After(duration, process.Resume)
	case 2:
		f.dropResponses = true
		f.world.After(duration/8, func() { f.dropResponses = false })
	case 3:
		f.refuse = refuseAll([]wire.Status{wire.StatusRetry, wire.StatusOverloaded, wire.StatusDiskFull}[random.IntN(3)])
		f.world.After(duration/8, func() { f.refuse = nil })
	case 4:
		start := strconv.Itoa(random.IntN(10))
		f.routes = f.routes.Replace(newRoute(start, start+"z", generation, group))
	case 5:
		f.sessionFloor = simworld.Epoch.Add(f.world.Now()).UnixMilli()
	default:
		f.leaders[group] = address
	}
}

func TestOutcomesAreExactUnderRandomFaults(t *testing.T) {
	t.Parallel()
	outcomeCounts := map[error]int{}
	for seed := range uint64(30) {
		f := newFakeCluster(t, seed)
		c := f.newClient(0)
		random := f.world.Rand()
		f.world.Intercept = func(frame simworld.Frame) simworld.Fate {
			return simworld.Fate{Reset: frame.Kind == transport.KindData && random.IntN(200) == 0}
		}
		var chains [][]*outcome
		for step := range 1000 {
			if step%20 == 0 {
				f.injectRandomFault(keyspace.Generation(2 + step))
			}
			chains = append(chains, c.submitChain(fmt.Sprintf("%d/%d", random.IntN(10), step), 1+random.IntN(3)))
			f.world.RunFor(5 * time.Millisecond)
		}
		c.waitForOutcomes()
		f.world.RunFor(3 * time.Second) // Paused replicas process their late attempts.
		for _, chain := range chains {
			counter := f.counters[chain[0].key]
			for index, o := range chain {
				switch {
				case o.err == nil:
					outcomeCounts[nil]++
					require.Equal(t, strconv.Itoa(index+1), o.value, "seed %d", seed)
					require.EqualValues(t, len(chain), counter, "seed %d", seed)
				case errors.Is(o.err, ErrNotApplied):
					outcomeCounts[ErrNotApplied]++
					require.Zero(t, counter, "seed %d", seed)
				default:
					outcomeCounts[ErrUnknownOutcome]++
					require.Contains(t, []int64{0, int64(len(chain))}, counter, "seed %d", seed)
				}
			}
		}
		require.Zero(t, c.pendingBytes)
	}
	require.Len(t, outcomeCounts, 3, "every outcome occurred")
}

func TestRouteCacheKeepsTheNewestRouteOfEachKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const keyCount = 8
		var cache routeCache
		expected := map[int]keyspace.Route{}
		for range rapid.IntRange(1, 12).Draw(t, "routeCount") {
			start := rapid.IntRange(0, keyCount-1).Draw(t, "start")
			end := rapid.IntRange(start+1, keyCount).Draw(t, "end")
			route := newRoute(strconv.Itoa(start), strconv.Itoa(end),
				keyspace.Generation(rapid.IntRange(1, 4).Draw(t, "generation")), 1)
			route.SourceGroup = keyspace.GroupID(rapid.IntRange(0, 1).Draw(t, "source"))
			if end == keyCount {
				route.End = nil
			}
			cache.merge(route)
			for key := range keyCount {
				if key >= start && key < end && route.IsNewerThan(expected[key]) {
					expected[key] = route
				}
				var actual keyspace.Route
				if q := cache.find([]byte(strconv.Itoa(key))); q != nil {
					actual = q.Route
				}
				require.Equal(t, expected[key].Generation, actual.Generation)
				require.Equal(t, expected[key].SourceGroup, actual.SourceGroup)
			}
		}
	})
}

func TestCutDoesNotSendTheBacklogToTheOverloadedGroup(t *testing.T) {
	f := newFakeCluster(t, 1, newRoute("hot", "hou", 2, 1))
	c := f.newClient(0)
	refillTokens := f.limitHotKey()
	runOverload := func(milliseconds int) (shedCount uint64) {
		before := c.Counters().Shed
		for range milliseconds {
			refillTokens()
			for range 2 * capacityPerMillisecond {
				c.submitIncrement("hot")
			}
			f.world.RunFor(time.Millisecond)
		}
		return c.Counters().Shed - before
	}
	runOverload(500)
	backlog := c.pendingCount
	f.routes = f.routes.Replace(newRoute("hot", "hou", 3, 1))
	require.Less(t, runOverload(50), uint64(backlog/10))
	require.Positive(t, c.Counters().Redirects)
}

package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	stepDuration   = time.Millisecond
	stepsPerSecond = int(time.Second / stepDuration)
)

const putCost Cost = 1

// server is a FIFO server with a fixed service rate, whose answers take baseLatency to arrive.
type server struct {
	controller      *Controller
	capacityPerStep int
	baseLatency     time.Duration
	now             time.Duration
	waiting, served []admittedOperation
}

type admittedOperation struct {
	route                 keyspace.RouteID
	backlog               Cost
	admitTime, answerTime time.Duration
}

type outcome struct {
	completed, shed map[keyspace.RouteID]int
	maxLatency      time.Duration
}

// run offers ratesPerStep[i] operations on route i in each step of one second.
func (s *server) run(ratesPerStep ...int) outcome {
	result := outcome{completed: map[keyspace.RouteID]int{}, shed: map[keyspace.RouteID]int{}}
	for range stepsPerSecond {
		s.now += stepDuration
		s.controller.Advance(s.now)
		for index, rate := range ratesPerStep {
			id := keyspace.RouteID(index)
			for range rate {
				if s.controller.Admit(s.controller.GetRoute(id), Writes, putCost) {
					s.waiting = append(s.waiting, admittedOperation{
						route: id, backlog: s.controller.InFlight(Writes), admitTime: s.now,
					})
				} else {
					result.shed[id]++
				}
			}
		}
		for range min(s.capacityPerStep, len(s.waiting)) {
			s.waiting[0].answerTime = s.now + s.baseLatency
			s.served = append(s.served, s.waiting[0])
			s.waiting = s.waiting[1:]
		}
		for ; len(s.served) > 0 && s.served[0].answerTime <= s.now; s.served = s.served[1:] {
			latency := s.now - s.served[0].admitTime
			s.controller.Complete(Writes, putCost, s.served[0].backlog, latency)
			result.completed[s.served[0].route]++
			result.maxLatency = max(result.maxLatency, latency)
		}
	}
	return result
}

func newServer(capacityPerStep int, baseLatency time.Duration, config Config) *server {
	if config.MaxMemoryCost == 0 {
		config.MaxMemoryCost = 50_000
	}
	return &server{controller: New(config), capacityPerStep: capacityPerStep, baseLatency: baseLatency}
}

func TestOverloadKeepsGoodputAndBoundsDelay(t *testing.T) {
	for _, capacity := range []int{20, 100, 400} {
		server := newServer(capacity, 2*time.Millisecond, Config{})
		require.Empty(t, server.run(capacity*9/10).shed)
		for range 3 {
			server.run(5 * capacity)
		}
		result := server.run(5 * capacity)
		require.InDelta(t, capacity*stepsPerSecond, result.completed[0], float64(capacity*stepsPerSecond)/100)
		require.Less(t, result.maxLatency, 40*time.Millisecond)

		server.run(capacity / 2)
		result = server.run(capacity / 2)
		require.Empty(t, result.shed)
		require.Equal(t, server.baseLatency, result.maxLatency)
	}
}

func TestHottestRouteIsShedFirst(t *testing.T) {
	for _, config := range []Config{{}, {CapacityLimit: 50_000}} {
		server := newServer(100, 2*time.Millisecond, config)
		server.run(500, 20, 10, 1)
		result := server.run(500, 20, 10, 1)
		require.Len(t, result.shed, 1)
		require.Positive(t, result.shed[0])
		require.Positive(t, result.completed[0])
		require.Less(t, result.maxLatency, 50*time.Millisecond)
	}
}

func TestQueueIsShortUnlessSyncsAreSlow(t *testing.T) {
	server := newServer(400, 2*time.Millisecond, Config{})
	server.run(2000, 20)
	result := server.run(2000, 20)
	require.Zero(t, result.shed[1])
	require.Less(t, result.maxLatency, 15*time.Millisecond)
	require.InEpsilon(t, 400*stepsPerSecond, result.completed[0]+result.completed[1], 0.01)

	server.controller.SetSyncLatency(5 * time.Millisecond)
	server.run(2000)
	require.InDelta(t, 22*time.Millisecond, server.run(2000).maxLatency, float64(3*time.Millisecond))
}

func TestQueueIsShortBesideAFloodEvenIfSyncsAreSlow(t *testing.T) {
	server := newServer(400, 2*time.Millisecond, Config{})
	server.controller.SetSyncLatency(10 * time.Millisecond)
	server.run(2000, 20)
	result := server.run(2000, 20)
	require.Zero(t, result.shed[1])
	require.Less(t, result.maxLatency, 15*time.Millisecond)
}

func TestTwoHotRoutesAreBothShedBeforeTheirNeighbors(t *testing.T) {
	for _, config := range []Config{{}, {CapacityLimit: 50_000}} {
		server := newServer(100, 2*time.Millisecond, config)
		server.run(150, 60, 20, 5)
		result := server.run(150, 60, 20, 5)
		require.Positive(t, result.shed[0])
		require.Zero(t, result.shed[2]+result.shed[3])
	}
}

func TestBackpressureSparesOnlyMinorRoutes(t *testing.T) {
	server := newServer(100, 2*time.Millisecond, Config{})
	server.run(60, 20, 2)
	server.controller.SetBackpressure(Writes, true)
	require.Equal(t, map[keyspace.RouteID]int{0: 60 * stepsPerSecond, 1: 20 * stepsPerSecond}, server.run(60, 20, 2).shed)
	server.controller.SetBackpressure(Writes, false)
	require.Empty(t, server.run(60, 20, 2).shed)
}

func TestHeldBackLoadRanksRoute(t *testing.T) {
	controller := New(Config{MaxMemoryCost: 2000})
	require.True(t, controller.Admit(controller.GetRoute(1), Writes, 6*putCost))
	require.True(t, controller.Admit(controller.GetRoute(2), Writes, 4*putCost))
	controller.GetRoute(2).Offer(50 * putCost)
	controller.Advance(rankInterval)
	require.False(t, controller.GetRoute(1).hot)
	require.True(t, controller.GetRoute(2).hot)

	controller.Advance(time.Minute)
	require.Empty(t, controller.routes)
}

func TestLongRoundTripIsNotMistakenForQueueing(t *testing.T) {
	server := newServer(100, 80*time.Millisecond, Config{})
	require.Empty(t, server.run(1).shed)
	for range 5 {
		server.run(500)
	}
	require.Greater(t, server.run(500).completed[0], 95*stepsPerSecond)
}

func TestSuddenNetworkDelayKeepsThroughput(t *testing.T) {
	server := newServer(400, 2*time.Millisecond, Config{})
	server.run(2000)
	server.baseLatency = 62 * time.Millisecond
	server.controller.SetNetworkDelay(60 * time.Millisecond)
	require.Greater(t, server.run(2000).completed[0], 370*stepsPerSecond)
	require.Less(t, server.run(2000).maxLatency, 125*time.Millisecond)

	server.baseLatency = 2 * time.Millisecond
	server.controller.SetNetworkDelay(0)
	server.run(2000)
	require.Less(t, server.run(2000).maxLatency, 15*time.Millisecond)
}

func TestMemoryBoundsTheWorkInFlight(t *testing.T) {
	const maxMemoryCost = 1500
	controller := New(Config{MaxMemoryCost: maxMemoryCost})
	controller.SetNetworkDelay(60 * time.Millisecond)
	fillQueue := func() {
		for controller.Admit(controller.GetRoute(1), Writes, putCost) {
		}
	}
	fillQueue()
	require.InDelta(t, maxMemoryCost, controller.InFlight(Writes), 1)
	controller.SetMemoryCost(Writes, maxMemoryCost/3)
	fillQueue()
	require.InDelta(t, maxMemoryCost*5/3, controller.InFlight(Writes), 1)
}

func TestCapacityLimitBoundsRate(t *testing.T) {
	server := newServer(100, time.Millisecond, Config{CapacityLimit: 5000})
	require.Empty(t, server.run(4).shed)
	server.run(25)
	require.InDelta(t, 5000, server.run(25).completed[0], 50)
}

func TestDebtUnderACapacityLimitLastsOneSecond(t *testing.T) {
	controller := New(Config{MaxMemoryCost: 50_000, CapacityLimit: 5000})
	controller.Readmit(Reads, 60_000)
	require.False(t, controller.Admit(controller.GetRoute(0), Writes, putCost))
	controller.Advance(1100 * time.Millisecond)
	require.True(t, controller.Admit(controller.GetRoute(0), Writes, putCost))
}

func TestStalledServerHoldsAtMostMaxMemoryCost(t *testing.T) {
	server := newServer(0, 0, Config{MaxMemoryCost: 2000})
	server.run(100, 1)
	require.LessOrEqual(t, server.controller.InFlight(Writes), 2000+putCost)
	require.True(t, server.controller.Admit(server.controller.GetRoute(0), Reads, putCost), "reads have their own limit")

	server.controller.Cancel(Writes, server.controller.InFlight(Writes))
	require.True(t, server.controller.Admit(server.controller.GetRoute(0), Writes, putCost))
}

func TestSlowReadsLowerTheLimitBelowAShortBacklog(t *testing.T) {
	const backlog, cost = initialLimit / 4, 10
	controller := New(Config{MaxMemoryCost: 50_000})
	for range 20 * backlog / cost {
		for class := range classCount {
			controller.Readmit(class, cost)
			controller.Complete(class, cost, backlog, time.Second)
		}
	}
	require.Less(t, controller.Limit(Reads), Cost(backlog/4))
	require.Equal(t, Cost(initialLimit), controller.Limit(Writes), "a stall of the log is no overload")
}

func TestOperationsThatWaitedLongestAreShedLast(t *testing.T) {
	controller := New(Config{MaxMemoryCost: 50_000})
	hot := controller.GetRoute(1)
	cold := controller.GetRoute(2)
	hot.Offer(1e6)
	cold.Offer(1)
	controller.Readmit(Reads, 100)
	controller.Advance(rankInterval)
	fillQueue := func(route *Route, timeLeft time.Duration) (admittedCount int) {
		for controller.SetRequest("client", timeLeft); controller.Admit(route, Writes, putCost); {
			admittedCount++
		}
		return admittedCount
	}
	require.Equal(t, initialLimit, fillQueue(hot, time.Second))
	require.Zero(t, fillQueue(hot, time.Second))
	require.Zero(t, fillQueue(hot, time.Minute))
	require.Positive(t, fillQueue(hot, 900*time.Millisecond))
	require.Zero(t, fillQueue(hot, 950*time.Millisecond))
	require.Positive(t, fillQueue(hot, 500*time.Millisecond))
	require.Zero(t, fillQueue(hot, time.Millisecond), "urgency is bounded")
	require.Positive(t, fillQueue(cold, time.Minute), "a protected route keeps part of the reserve")
}

func TestStarvedSenderIsShedAfterAnUrgentOne(t *testing.T) {
	controller := New(Config{MaxMemoryCost: 50_000})
	hot := controller.GetRoute(1)
	fillQueue := func(sender string, timeLeft time.Duration) (admittedCount int) {
		for controller.SetRequest(sender, timeLeft); controller.Admit(hot, Writes, putCost); {
			admittedCount++
		}
		return admittedCount
	}
	hot.Offer(1e6)
	controller.Advance(rankInterval)
	fillQueue("served", time.Second)
	controller.Advance(2 * rankInterval)
	fillQueue("served", time.Millisecond)
	require.Zero(t, fillQueue("served", time.Millisecond))
	require.Positive(t, fillQueue("starved", time.Second))
	require.True(t, controller.AdmitContinuation(hot, Writes, putCost), "a later round is shed after all first rounds")

	controller.Advance(time.Minute)
	require.Empty(t, controller.senders.byKey, "idle senders are forgotten")
}

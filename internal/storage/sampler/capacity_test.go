package sampler_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

// server is a leader that serves at most limit puts per second, and sheds the rest.
type server struct {
	*leader
	limit float64
	// Each served put causes lookupsPerPut lookups.
	lookupsPerPut, lookupCount float64
	writtenCount               uint64
}

func newServer(config sampler.Config) *server {
	s := &server{limit: 1e9}
	config.CountStorageWork = func() (uint64, uint64) { return uint64(s.lookupCount), s.writtenCount }
	s.leader = newLeader(config, 1)
	return s
}

// serve offers rate for duration.
func (s *server) serve(rate float64, duration time.Duration) {
	seconds := sampler.TickInterval.Seconds()
	for end := s.now + duration; s.now < end; s.tick() {
		served := min(rate, s.limit) * seconds
		recorder := s.StartFrame()
		recorder.RecordHeldBack(&wire.HeldBack{
			Opcode: wire.OpPut, Key: formatKey(1), Size: 128, Count: uint32(rate * seconds),
		})
		recorder.RecordShed(rate*seconds - served)
		recorder.Finish()
		s.RecordServed(served)
		s.lookupCount += served * s.lookupsPerPut
	}
}

func TestLookupsLowerTheCapacityButNotTheNominalOne(t *testing.T) {
	s := newServer(sampler.Config{})
	s.lookupsPerPut = 1
	s.serve(40_000, 500*time.Millisecond)
	require.InEpsilon(t, sampler.DefaultCoreCapacity/5, s.Capacity(), 0.01)
	s.now += timing.ColdWindow
	require.EqualValues(t, sampler.DefaultCoreCapacity, s.tick().NominalCapacity)
	s.lookupsPerPut = 0
	s.serve(40_000, 3*time.Second)
	require.InEpsilon(t, sampler.DefaultCoreCapacity, s.Capacity(), 0.01)
}

func TestCheckpointsLowerTheCapacityEvenly(t *testing.T) {
	s := newServer(sampler.Config{})
	var estimates []float64
	for second := range 30 {
		if second%3 == 2 {
			s.writtenCount += 300_000
		}
		s.serve(100_000, time.Second)
		estimates = append(estimates, s.Capacity())
	}
	require.InEpsilon(t, 200_000, slices.Min(estimates), 0.1)
	require.InEpsilon(t, 200_000, slices.Max(estimates[10:]), 0.2)
}

func TestWriteBacksOfAFinishedBulkLoadDoNotLowerTheCapacity(t *testing.T) {
	s := newServer(sampler.Config{})
	s.serve(250_000, 2*time.Second)
	s.writtenCount += 500_000
	s.serve(7000, 4*time.Second)
	s.serve(300_000, 100*time.Millisecond)
	require.Greater(t, s.Capacity(), 0.7*sampler.DefaultCoreCapacity)
}

func TestCongestionRevealsABottleneckForAWhile(t *testing.T) {
	s := newServer(sampler.Config{CoreCount: 16})
	s.limit = 40_000
	s.serve(1000, 2*time.Second)
	s.serve(80_000, 2*time.Second)
	require.InEpsilon(t, 40_000, s.Capacity(), 0.05)
	s.serve(10_000, 5*time.Second)
	require.InEpsilon(t, 40_000, s.Capacity(), 0.05)
	s.serve(10_000, time.Minute)
	require.Greater(t, s.Capacity(), 500_000.0)
}

func TestRampRevealsABottleneckWithinOneAndAHalfSeconds(t *testing.T) {
	s := newServer(sampler.Config{})
	s.limit = 10_000
	for rate := 0.0; rate < 1.45*s.limit; rate += 0.03 * s.limit {
		s.serve(rate, sampler.TickInterval)
	}
	require.InEpsilon(t, s.limit, s.Capacity(), 0.05)
}

func TestCongestedGroupListsItsMainRouteAtAnyUtilization(t *testing.T) {
	s := newServer(sampler.Config{})
	s.limit = 500
	s.serve(1000, time.Second)
	s.now += timing.ColdWindow // The next tick closes the window of that load.
	s.serve(1000, sampler.TickInterval)
	recorder := s.StartFrame()
	for index := range 500 {
		recorder.RecordHeldBack(&wire.HeldBack{Opcode: wire.OpPut, Key: formatKey(index), Size: 128, Count: 1})
	}
	recorder.Finish()
	s.now += timing.ColdWindow
	window := s.tick()
	require.Len(t, window.Routes, 1)
	require.Greater(t, window.Routes[0].Detail.SampleCount, float32(100))
}

func TestStallDuringARampIsNoLossOfCapacity(t *testing.T) {
	s := newServer(sampler.Config{})
	for tick := range 60 {
		s.limit = 1e9
		if tick >= 30 && tick < 44 {
			s.limit = 2000
		}
		s.serve(float64(300*tick), sampler.TickInterval)
		require.Greater(t, s.Capacity(), 300_000.0)
	}
}

func TestStallIsNoLossOfCapacityButASlowDiskIs(t *testing.T) {
	s := newServer(sampler.Config{})
	s.serve(100_000, 3*time.Second)
	healthy := s.Capacity()
	s.limit = 5000
	s.serve(100_000, 800*time.Millisecond)
	require.Greater(t, s.Capacity(), 0.8*healthy)
	s.serve(100_000, 3*time.Second)
	require.InEpsilon(t, 5000, s.Capacity(), 0.05)
	s.limit = 1e9
	s.serve(100_000, time.Second)
	require.Greater(t, s.Capacity(), 0.8*healthy)
}

func TestCapacityIsAtLeastWhatWasSustainedAndAtMostTheLimit(t *testing.T) {
	fast := newServer(sampler.Config{})
	fast.serve(3_000_000, time.Second)
	require.Less(t, fast.Capacity(), 3_000_000.0)
	fast.serve(3_000_000, 2*time.Second)
	require.Greater(t, fast.Capacity(), 3_000_000.0)
	fast.serve(1000, time.Second)
	require.Less(t, fast.Capacity(), 1_000_000.0, "a finished bulk load says nothing about the next operations")
	limited := newServer(sampler.Config{CapacityLimit: 2000})
	require.InDelta(t, 2000, limited.Capacity(), 0)
	limited.serve(1990, 3*time.Second)
	require.InDelta(t, 2000, limited.Capacity(), 0)
}

func TestLeadersOnOneMachineShareItsCoresAndItsLink(t *testing.T) {
	estimate := func(config sampler.Config, leaderCount int) float64 {
		s := newServer(config)
		s.SetHostLeaderCount(leaderCount)
		return s.Capacity()
	}
	for _, config := range []sampler.Config{{CoreCount: 2, MachineCoreCount: 2}, {UsesNetworkLink: true}} {
		require.InEpsilon(t, estimate(config, 1)/3, estimate(config, 3), 0.01)
	}
	pinned := sampler.Config{CoreCount: 1, MachineCoreCount: 32}
	require.InEpsilon(t, estimate(pinned, 1), estimate(pinned, 6), 0.01)
}

func TestOnlyManySendersMakeFramesPartOfTheMarginalCost(t *testing.T) {
	estimate := func(senderCount uint64) float64 {
		s := newLeader(sampler.Config{}, 1)
		for range 3 {
			for index := range uint64(1000) { // 10,000 frames a second, with one put each.
				recorder := s.StartFrame()
				recorder.SetSender(1 + index%senderCount)
				recorder.RecordHeldBack(&wire.HeldBack{Opcode: wire.OpPut, Key: formatKey(1), Size: 128, Count: 1})
				recorder.Finish()
			}
			s.now += sampler.TickInterval
			s.Tick(s.now)
		}
		return s.Capacity()
	}
	require.Greater(t, estimate(8), 10*estimate(2000))
}

func TestLinkIsAssumedSlowUntilItHasCarriedMore(t *testing.T) {
	s := newServer(sampler.Config{UsesNetworkLink: true})
	s.serve(10_000, 10*time.Second)
	require.Less(t, s.Capacity(), 150_000.0)
	s.serve(150_000, 10*time.Second)
	require.Greater(t, s.Capacity(), 300_000.0)
}

func TestCongestionAfterAHandoffSetsNoCeilingForAWhile(t *testing.T) {
	s := newServer(sampler.Config{})
	s.limit = 20_000
	s.serve(1000, time.Second)
	for routeCount := 5; routeCount > 1; routeCount-- { // The group releases one route every three seconds.
		var routes []keyspace.Route
		for index := range routeCount {
			span := keyspace.Span{Start: formatKey(index), End: formatKey(index + 1)}
			routes = append(routes, keyspace.Route{Span: span, ID: keyspace.RouteID(1 + index), Generation: 1})
		}
		s.SetRoutes(keyspace.NewTable(routes...))
		s.serve(100_000, 3*time.Second)
		require.Greater(t, s.Capacity(), 300_000.0)
	}
	s.serve(100_000, 2*time.Second)
	require.InEpsilon(t, 20_000, s.Capacity(), 0.05)
}

func TestCongestionUnderAFloodKeepsTheProvenLoad(t *testing.T) {
	s := newServer(sampler.Config{})
	s.serve(10_000, 3*time.Second)
	s.limit = 2000
	s.serve(100_000, 5*time.Second)
	require.InEpsilon(t, 10_000, s.Capacity(), 0.05)
	s.serve(10_000, 3*time.Second)
	require.InEpsilon(t, 2000, s.Capacity(), 0.05)
}

func TestCapacityIsInProportionToACPUQuota(t *testing.T) {
	for quota, coreCount := range map[float64]float64{0.5: 0.5, 1: 1, 1.5: 1.5, 3: 2, math.Inf(1): 2} {
		estimate := sampler.New(sampler.Config{CoreCount: 4, CPUQuota: quota}).Capacity()
		require.InEpsilon(t, coreCount*sampler.DefaultCoreCapacity, estimate, 0.001, "quota %g", quota)
	}
}

func TestUsualLoadNeedsNoReliefOnceItIsServedAgain(t *testing.T) {
	s := newServer(sampler.Config{})
	s.serve(7000, 3*time.Second)
	s.limit = 7500
	s.serve(9000, 3*time.Second)
	require.InEpsilon(t, 7500, s.Capacity(), 0.01)
	s.serve(7000, 3*time.Second)
	require.InEpsilon(t, 0.7, 7000/s.Capacity(), 0.01)
}

// The first route's few operations are served from the disk, while the flood on the second waits.
func TestLookupsCreditNoRouteWithAnotherOnesFlood(t *testing.T) {
	l := newLeader(sampler.Config{CapacityLimit: 100_000}, 2)
	var window *pb.LoadWindow
	for range 10 {
		recorder := l.StartFrame()
		for index := range 1000 {
			l.RecordLookup(formatKey(index), 1)
			recorder.RecordHeldBack(&wire.HeldBack{Opcode: wire.OpPut, Key: formatKey(index), Size: 128, Count: 1})
			recorder.RecordHeldBack(&wire.HeldBack{Opcode: wire.OpPut, Key: formatKey(keyCount - 1), Size: 128, Count: 19})
		}
		recorder.Finish()
		l.RecordServed(1000)
		window = l.tick()
	}
	require.EqualValues(t, 2, window.Routes[0].RouteId)
	require.InEpsilon(t, 10_000, window.Routes[1].Load, 0.5)
}

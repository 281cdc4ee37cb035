package sampler_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

// server models a batching leader on one core: it spends on rounds whatever the operations leave.
type server struct {
	*leader
	secondsPerPut, secondsPerRound float64
	// diskLimit is the most puts per second that the disk takes.
	diskLimit   float64
	linkLatency time.Duration
	cpuTime     time.Duration
}

func newServer(secondsPerPut float64, config sampler.Config) *server {
	return &server{leader: newLeader(config, 1), secondsPerPut: secondsPerPut, secondsPerRound: 300e-6, diskLimit: 1e9}
}

// serve offers rate for duration.
func (s *server) serve(rate float64, duration time.Duration) {
	const seconds = 0.1
	for end := s.now + duration; s.now < end; {
		served := min(rate, 0.95/s.secondsPerPut, s.diskLimit)
		roundCount := max(1, min(served, (1-served*s.secondsPerPut)/s.secondsPerRound)*seconds)
		recorder, latency := s.StartFrame(), 2*time.Millisecond
		recorder.RecordHeldBack(&wire.HeldBack{Opcode: wire.OpPut, Key: formatKey(1), Size: 128, Count: uint32(rate * seconds)})
		if served < rate {
			recorder.RecordShed((rate - served) * seconds)
			latency = 25 * time.Millisecond
		}
		recorder.Finish()
		for range int(roundCount) {
			s.RecordServed(served*seconds/float64(int(roundCount)), latency+s.linkLatency)
		}
		s.cpuTime += time.Duration((served*seconds*s.secondsPerPut + roundCount*s.secondsPerRound) * float64(time.Second))
		s.now += sampler.TickInterval
		s.Tick(s.now, s.cpuTime)
	}
}

func TestCapacityOfABusyButUnloadedServerFollowsItsMarginalCost(t *testing.T) {
	for _, peak := range []float64{50_000, 200_000, 800_000} {
		s := newServer(1/peak, sampler.Config{})
		for share := 0.05; share < 0.4; share += 0.01 { // The core is fully used throughout.
			s.serve(share*peak, 300*time.Millisecond)
		}
		require.Greater(t, s.Capacity(), 0.45*peak)
		require.Less(t, s.Capacity(), 1.1*peak)
	}
}

func TestCongestionRevealsABottleneckOutsideTheProcessor(t *testing.T) {
	s := newServer(1e-6, sampler.Config{CoreCount: 16})
	s.diskLimit = 40_000
	s.serve(1000, 2*time.Second)
	s.serve(80_000, 500*time.Millisecond)
	require.InEpsilon(t, 40_000, s.Capacity(), 0.05)
	s.serve(10_000, 5*time.Second)
	require.InEpsilon(t, 40_000, s.Capacity(), 0.15)
}

func TestStallIsNoLossOfCapacityButASlowDiskIs(t *testing.T) {
	s := newServer(1e-6, sampler.Config{})
	s.serve(100_000, 3*time.Second)
	healthy := s.Capacity()
	s.diskLimit = 5000
	s.serve(100_000, 800*time.Millisecond)
	require.Greater(t, s.Capacity(), 0.8*healthy)
	s.serve(100_000, 3*time.Second)
	require.InEpsilon(t, 5000, s.Capacity(), 0.05)
	s.diskLimit = 1e9
	s.serve(100_000, time.Second)
	require.Greater(t, s.Capacity(), 0.8*healthy)
}

func TestLatencyWithoutSheddingDoesNotLowerTheCapacity(t *testing.T) {
	s := newServer(1e-6, sampler.Config{})
	s.linkLatency = 200 * time.Millisecond
	s.serve(10_000, 10*time.Second)
	require.Greater(t, s.Capacity(), 100_000.0)
}

func TestCapacityIsAtLeastWhatWasServedAndAtMostTheLimit(t *testing.T) {
	fast := newServer(0.1e-6, sampler.Config{})
	fast.serve(3_000_000, time.Second)
	require.Greater(t, fast.Capacity(), 3_000_000.0)
	limited := newServer(1e-6, sampler.Config{CapacityLimit: 2000})
	require.InDelta(t, 2000, limited.Capacity(), 0)
	limited.serve(1990, time.Second)
	require.InDelta(t, 2000, limited.Capacity(), 0)
}

func TestOnlyManySendersMakeFramesPartOfTheMarginalCost(t *testing.T) {
	estimate := func(senderCount uint64) float64 {
		s := newLeader(sampler.Config{}, 1)
		for range 3 {
			for index := range uint64(1000) { // 10,000 frames a second, with one put each.
				recorder := s.StartFrame()
				recorder.SetSender(index % senderCount)
				recorder.RecordHeldBack(&wire.HeldBack{Opcode: wire.OpPut, Key: formatKey(1), Size: 128, Count: 1})
				recorder.Finish()
			}
			s.now += sampler.TickInterval
			s.Tick(s.now, 0)
		}
		return s.Capacity()
	}
	require.Greater(t, estimate(8), 10*estimate(2000))
}

func TestEqualServersWithNoisyProcessorTimeGetEqualEstimates(t *testing.T) {
	var estimates []float64
	for seed := range uint64(5) {
		s, random := newServer(1.2e-6, sampler.Config{}), rand.New(rand.NewPCG(seed, 0))
		for rate := 10_000.0; rate < 200_000; rate += 10_000 {
			s.cpuTime += time.Duration(random.IntN(60)) * time.Millisecond // A checkpoint.
			s.serve(rate, 300*time.Millisecond)
		}
		estimates = append(estimates, s.Capacity())
	}
	require.InEpsilon(t, slices.Min(estimates), slices.Max(estimates), 0.01)
}

func TestLinkIsAssumedSlowUntilItHasCarriedMore(t *testing.T) {
	s := newServer(1e-6, sampler.Config{UsesNetworkLink: true})
	s.serve(10_000, 10*time.Second)
	require.Less(t, s.Capacity(), 150_000.0)
	s.serve(150_000, 10*time.Second)
	require.Greater(t, s.Capacity(), 300_000.0)
}

func TestCongestionUnderASurgeKeepsTheProvenLoad(t *testing.T) {
	s := newServer(1e-6, sampler.Config{})
	s.serve(10_000, 3*time.Second)
	s.diskLimit = 2000
	s.serve(300_000, 5*time.Second)
	require.InEpsilon(t, 10_000, s.Capacity(), 0.15)
}

func TestCongestionDuringAHandoffIsForgottenAtItsEnd(t *testing.T) {
	s := newServer(1e-6, sampler.Config{})
	route := keyspace.Route{ID: 1, Generation: 2, Group: 1, SourceGroup: 2}
	s.SetRoutes(keyspace.NewTable(route))
	s.diskLimit = 20_000
	s.serve(100_000, 2*time.Second)
	require.Greater(t, s.Capacity(), 300_000.0)
	s.serve(100_000, 2*time.Second)
	require.Less(t, s.Capacity(), 30_000.0)
	route.SourceGroup = 0
	s.SetRoutes(keyspace.NewTable(route))
	s.serve(100_000, sampler.TickInterval)
	require.Greater(t, s.Capacity(), 300_000.0)
}

package sampler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

// newDiskServer returns a server whose lookups all read a disk of maxReadRate.
func newDiskServer(maxReadRate float64) (s *server) {
	s = newServer(sampler.Config{MeasureDisk: func() (uint64, float64) { return uint64(s.lookupCount), maxReadRate }})
	s.lookupsPerPut = 1
	return s
}

func TestDiskBoundsTheCapacityBeforeAnyCongestion(t *testing.T) {
	s := newDiskServer(7000)
	s.serve(3000, 2*time.Second)
	require.InEpsilon(t, 7000, s.Capacity(), 0.01)
	s.lookupsPerPut = 0.5
	s.serve(3000, 3*time.Second)
	require.InEpsilon(t, 14_000, s.Capacity(), 0.01)
	s.lookupsPerPut = 0
	s.serve(3000, 6*time.Second)
	require.InEpsilon(t, sampler.DefaultCoreCapacity, s.Capacity(), 0.01)
}

func TestCoreBoundsTheCapacityOfAFastDisk(t *testing.T) {
	s := newDiskServer(1e6)
	s.serve(3000, 2*time.Second)
	require.InEpsilon(t, sampler.DefaultCoreCapacity/(5+sampler.DiskReadWork), s.Capacity(), 0.01)
}

func TestReplayLowersNoCapacity(t *testing.T) {
	s := newDiskServer(50_000)
	s.limit = 0
	for range 30 {
		s.lookupCount += 5000
		s.serve(3000, sampler.TickInterval)
	}
	s.limit = 2000
	s.lookupsPerPut = 0
	s.serve(3000, 2*time.Second)
	require.InEpsilon(t, sampler.DefaultCoreCapacity, s.Capacity(), 0.01)
}

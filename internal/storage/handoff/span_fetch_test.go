package handoff_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/handoff"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// smallSpanKeyCount is 16 MiB, which the paced sweep takes 8 s for.
const smallSpanKeyCount = 1024

// relief is a move for an overload, and the outcomes of its requests for fetches.
type relief struct {
	*move
	doneCount, postponedCount int
	// holdCount is that of each request.
	holdCount int
}

func newRelief(t *testing.T, keyCount int) *relief {
	r := &relief{move: newSlowMove(t, keyCount)}
	r.directive.UrgentRouteIds = []uint64{7}
	return r
}

// acquire returns at the Acquire. With isCold, the source reads its disk until then.
func (r *relief) acquire(t *testing.T, isCold bool) {
	r.sendDirective()
	require.True(t, r.world.RunUntil(func() bool {
		if isCold {
			r.source.counts.DiskReads += 100
		}
		return r.target.state.Find(nil).Phase == ownership.Importing
	}, time.Second))
}

// requestKeys requests 2,000 fetches, which take turns among keyCount absent keys.
func (r *relief) requestKeys(keyCount int) {
	for index := range 2000 {
		key := fmt.Appendf(nil, "unused%d", index%keyCount)
		r.target.services[0].Fetch(handoff.FetchRequest{
			Key: key, Generation: 2, Operations: key, OperationCount: 1, HoldCount: r.holdCount,
			Done: func(keyspace.Generation) { r.doneCount++ }, Postpone: func() { r.postponedCount++ },
		})
	}
}

func (r *relief) waitForImport(t *testing.T, timeout time.Duration) {
	require.True(t, r.world.RunUntil(func() bool { return r.target.state.Find(nil).Phase == ownership.Owned }, timeout))
	require.Len(t, r.target.parts, smallSpanKeyCount)
}

func (r *relief) stallSourcePool(name string, isStalled bool) {
	for _, process := range r.source.processes {
		process.SetStalled(name, isStalled)
	}
}

func TestDenseFetchesOfAColdSpanBecomeLargeChunksFromAllReplicas(t *testing.T) {
	r := newRelief(t, smallSpanKeyCount)
	r.acquire(t, true)
	r.requestKeys(2000)
	r.waitForImport(t, 300*time.Millisecond)
	require.Zero(t, r.source.fetchCounts)
	require.Equal(t, 2000, r.postponedCount)
	counts := r.source.chunkCounts
	require.Positive(t, slices.Min(counts[:]))
	require.LessOrEqual(t, counts[0]+counts[1]+counts[2], 20)
}

func TestDenseFetchesFromAnOverloadedSourceBecomeLargeChunks(t *testing.T) {
	r := newRelief(t, smallSpanKeyCount)
	r.acquire(t, false)
	r.stallSourcePool("fetch", true)
	r.requestKeys(2000)
	r.world.RunFor(100 * time.Millisecond)
	r.requestKeys(2000)
	r.world.RunFor(time.Millisecond)
	r.stallSourcePool("fetch", false)
	r.requestKeys(2000)
	r.waitForImport(t, 300*time.Millisecond)
}

func TestKeysAreFetchedUnlessTheSpanIsCheaper(t *testing.T) {
	for name, test := range map[string]struct {
		spanKeyCount, waitingKeyCount, holdCount int
		isWarm, isPlainMove                      bool
	}{
		"hot keys":         {spanKeyCount: smallSpanKeyCount, waitingKeyCount: 10},
		"few waiting keys": {spanKeyCount: smallSpanKeyCount, waitingKeyCount: 100},
		"holds":            {spanKeyCount: smallSpanKeyCount, waitingKeyCount: 2000, holdCount: 1},
		"large span":       {spanKeyCount: (32<<20)/valueSize + 200, waitingKeyCount: 2000},
		"fast source":      {spanKeyCount: smallSpanKeyCount, waitingKeyCount: 2000, isWarm: true},
		"no overload":      {spanKeyCount: smallSpanKeyCount, waitingKeyCount: 2000, isPlainMove: true},
	} {
		r := newRelief(t, test.spanKeyCount)
		r.holdCount = test.holdCount
		if test.isPlainMove {
			r.directive.UrgentRouteIds = nil
		}
		r.acquire(t, !test.isWarm)
		r.requestKeys(test.waitingKeyCount)
		r.world.RunFor(30 * time.Millisecond)
		require.Equal(t, 2000, r.doneCount, name)
		require.Zero(t, r.postponedCount, name)
	}
}

func TestKeysAreFetchedIfTheChunksWouldTakeManyLongRoundTrips(t *testing.T) {
	for networkDelay, expectedPostponedCount := range map[time.Duration]int{
		10 * time.Millisecond: 2000, 60 * time.Millisecond: 0,
	} {
		r := newRelief(t, smallSpanKeyCount)
		r.target.networkDelay = networkDelay
		r.acquire(t, true)
		r.requestKeys(2000)
		r.world.RunFor(30 * time.Millisecond)
		require.Equal(t, expectedPostponedCount, r.postponedCount, networkDelay)
	}
}

func TestSpanFetchPassesAFailedReplica(t *testing.T) {
	for _, fail := range []func(*simworld.Process){(*simworld.Process).Pause, (*simworld.Process).Kill} {
		for failedIndex := range 3 {
			r := newRelief(t, smallSpanKeyCount)
			r.acquire(t, true)
			fail(r.source.processes[failedIndex])
			r.requestKeys(2000)
			r.waitForImport(t, time.Second)
		}
	}
}

func TestQueuedChunksOfASpanFetchGoToOneReplicaEach(t *testing.T) {
	r := newRelief(t, smallSpanKeyCount)
	r.acquire(t, true)
	r.world.RunFor(5 * time.Millisecond)
	r.source.chunkCounts = [3]int{}
	r.requestKeys(2000)
	r.world.RunFor(5 * time.Millisecond)
	for range 30 {
		r.stallSourcePool("export", true)
		r.world.RunFor(150 * time.Millisecond)
		r.stallSourcePool("export", false)
		r.world.RunFor(10 * time.Millisecond)
	}
	r.waitForImport(t, 0)
	counts := r.source.chunkCounts
	require.LessOrEqual(t, counts[0]+counts[1]+counts[2], 20)
}

func TestKeysAreFetchedWhileASpanFetchCannotProceed(t *testing.T) {
	for name, stop := range map[string]func(*relief){
		"low disk":     func(r *relief) { r.target.diskBytes = int64(len(r.target.parts)*valueSize) - 1 },
		"slow exports": func(r *relief) { r.stallSourcePool("export", true); r.world.RunFor(6 * time.Second) },
	} {
		r := newRelief(t, smallSpanKeyCount)
		r.acquire(t, true)
		r.requestKeys(2000)
		require.True(t, r.world.RunUntil(func() bool { return r.postponedCount > 0 }, time.Second), name)
		stop(r)
		generation, _ := r.fetch(t, []byte("unused"))
		require.EqualValues(t, 2, generation, name)
	}
}

func TestResultsOfASupersededHandoffPassTheChunksInOneLargeExport(t *testing.T) {
	r := newRelief(t, smallSpanKeyCount)
	r.target.lacksResults = true
	r.stallSourcePool("export", true)
	r.acquire(t, true)
	cut := &pb.RouteSet{Routes: []*pb.Route{{Id: 8, Generation: 3, Group: 2}}}
	r.target.services[0].HandleDirective(&pb.GroupDirective{
		BaseRouteVersion: 2, RouteVersion: 3, Routes: cut, Handoffs: r.directive.GetHandoffs(), UrgentRouteIds: []uint64{7},
	})
	r.world.RunFor(20 * time.Millisecond)
	require.False(t, r.target.state.Find(nil).LacksResults)
	require.Equal(t, []int{1 << 20}, r.source.resultSizes)
}

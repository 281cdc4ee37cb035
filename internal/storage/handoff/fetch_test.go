package handoff_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/handoff"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// startPacedMove returns a move whose sweep is far from its last keys.
func startPacedMove(t *testing.T) *move {
	m := newSlowMove(t, 2048)
	m.sendDirective()
	m.world.RunFor(100 * time.Millisecond)
	return m
}

// fetch waits for the records of keys, and returns the argument of the last request's Done.
func (m *move) fetch(t *testing.T, keys ...[]byte) (generation keyspace.Generation, elapsed time.Duration) {
	startTime := m.world.Now()
	doneCount := 0
	for _, key := range keys {
		m.target.services[0].Fetch(handoff.FetchRequest{
			Key: key, Generation: 2, Operations: key, OperationCount: 1, Done: func(fetched keyspace.Generation) {
				generation = fetched
				doneCount++
			},
		})
	}
	require.True(t, m.world.RunUntil(func() bool { return doneCount == len(keys) }, time.Second))
	return generation, m.world.Now() - startTime
}

func TestFetchOvertakesTheSweepDespiteFailedReplicas(t *testing.T) {
	m := startPacedMove(t)
	m.source.processes[1].Kill()
	m.source.processes[2].Kill()
	key := formatKey(2000)
	generation, elapsed := m.fetch(t, key)
	require.EqualValues(t, 2, generation)
	require.Less(t, elapsed, 50*time.Millisecond)
	require.Contains(t, m.target.parts, string(key))
	require.False(t, m.target.state.Find(key).CanServe(key))
}

func TestFetchOfAnAbsentKeyNeedsNoCommit(t *testing.T) {
	m := startPacedMove(t)
	m.target.commitDelay = time.Minute
	generation, _ := m.fetch(t, []byte("unused"))
	require.EqualValues(t, 2, generation)
}

func TestTruncatedFetchProvesNoAbsence(t *testing.T) {
	m := startPacedMove(t)
	var keys [][]byte
	for index := range 100 { // 1.6 MiB.
		keys = append(keys, formatKey(1900+index))
	}
	generation, _ := m.fetch(t, keys...)
	require.Zero(t, generation)
}

func TestFetchWaitsForNoSlowReplica(t *testing.T) {
	for slowIndex := range 3 {
		m := startPacedMove(t)
		slow := m.source.processes[slowIndex]
		for cycle := range time.Duration(15) {
			m.world.After(cycle*220*time.Millisecond, slow.Pause)
			m.world.After((cycle*220+200)*time.Millisecond, slow.Resume)
		}
		delayedCount := 0
		for index := range 300 {
			_, elapsed := m.fetch(t, formatKey(2047-index))
			require.Less(t, elapsed, 40*time.Millisecond)
			if elapsed > 15*time.Millisecond {
				delayedCount++
			}
			m.world.RunFor(5 * time.Millisecond)
		}
		require.LessOrEqual(t, delayedCount, 3)
	}
}

func TestSweepProceedsWhileFetchesWaitForTheDisk(t *testing.T) {
	m := newMove(t, 1, 256)
	for _, process := range m.source.processes {
		process.SetStalled("fetch", true)
	}
	m.sendDirective()
	m.world.RunFor(50 * time.Millisecond)
	key := formatKey(255)
	m.target.services[0].Fetch(handoff.FetchRequest{
		Key: key, Generation: 2, Operations: key, Done: func(keyspace.Generation) { require.Fail(t, "the fetch has ended") },
	})
	m.world.RunFor(200 * time.Millisecond)
	require.Greater(t, len(m.target.parts), 200)
}

// The operations of such a request may be in several pieces, which share the new generation.
func TestFetchRequestFromBeforeACutProvesNothing(t *testing.T) {
	m := startPacedMove(t)
	key := []byte("absent")
	m.target.services[0].Fetch(handoff.FetchRequest{
		Key: key, Generation: 2, Operations: key, Done: func(keyspace.Generation) { require.Fail(t, "the fetch has ended") },
	})
	pieces := []keyspace.Route{
		{Span: keyspace.Span{End: formatKey(1000)}, ID: 8, Generation: 3, Group: 2},
		{Span: keyspace.Span{Start: formatKey(1000)}, ID: 9, Generation: 3, Group: 2},
	}
	update := &pb.RouteUpdate{Version: 3, Routes: pb.NewRoutes(pieces)}
	m.target.state, _ = m.target.state.Apply(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Update{Update: update}})
	m.waitForSourceReport(t, pb.HandoffReport_DELETED)
	require.Len(t, m.target.parts, 2048)
}

func TestFetchesOfASpanStayOnOneFollower(t *testing.T) {
	m := startPacedMove(t)
	doneCount := 0
	for index := range 100 {
		key := formatKey(2047 - index)
		m.target.services[0].Fetch(handoff.FetchRequest{
			Key: key, Generation: 2, Operations: key, OperationCount: 1, Done: func(keyspace.Generation) { doneCount++ },
		})
		m.world.RunFor(20 * time.Microsecond)
	}
	require.True(t, m.world.RunUntil(func() bool { return doneCount == 100 }, time.Second))
	require.Zero(t, m.source.fetchCounts[0]+m.source.fetchCounts[1])
	require.Greater(t, m.source.fetchCounts[2], 2)
}

// startColdMove returns a move whose source has read its disk during the Release.
func startColdMove(t *testing.T) *move {
	m := newSlowMove(t, 2048)
	for delay := range time.Duration(100) {
		m.world.After(delay*time.Millisecond, func() { m.source.counts.DiskReads += 100 })
	}
	m.sendDirective()
	m.world.RunFor(100 * time.Millisecond)
	return m
}

func TestFetchesOfAColdSpanWaitForTheDiskOfOneFollower(t *testing.T) {
	m := startColdMove(t)
	home := m.source.processes[2]
	home.SetStalled("fetch", true)
	m.world.After(100*time.Millisecond, func() { home.SetStalled("fetch", false) })
	m.fetch(t, formatKey(2047))
	require.Equal(t, [3]int{0, 0, 1}, m.source.fetchCounts)
}

func TestFetchesOfAColdSpanPassAFailedFollowerAfterOneDelay(t *testing.T) {
	for _, fail := range []func(*simworld.Process){(*simworld.Process).Pause, (*simworld.Process).Kill} {
		m := startColdMove(t)
		fail(m.source.processes[2])
		_, elapsed := m.fetch(t, formatKey(2047))
		require.Less(t, elapsed, 300*time.Millisecond)
		_, elapsed = m.fetch(t, formatKey(2046))
		require.Less(t, elapsed, 40*time.Millisecond)
	}
}

// A drain releases its pieces over seconds, and each Release begins a warm-up.
func TestLaterColdReleasesDoNotWaitForAFailedFollowerAgain(t *testing.T) {
	const pieceCount, keysPerPiece = 200, 16
	for _, fail := range []func(*simworld.Process){(*simworld.Process).Pause, (*simworld.Process).Kill} {
		m := newSlowMove(t, pieceCount*keysPerPiece)
		m.cutIntoPieces(pieceCount, keysPerPiece)
		m.source.releaseRecord = make([]byte, 1<<20)
		m.source.commitDelay = 50 * time.Millisecond
		for delay := range time.Duration(5000) {
			m.world.After(delay*time.Millisecond, func() { m.source.counts.DiskReads += 100 })
		}
		fail(m.source.processes[2])
		m.sendDirective()
		m.world.RunFor(600 * time.Millisecond)
		_, elapsed := m.fetch(t, formatKey(keysPerPiece-1))
		require.Less(t, elapsed, 50*time.Millisecond)
		require.Less(t, m.source.releaseCount, pieceCount)
	}
}

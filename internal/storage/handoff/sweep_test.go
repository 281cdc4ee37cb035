package handoff_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/handoff"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestSweepOfAnIdleTargetHasNoFixedPace(t *testing.T) {
	const keyCount = 2048 // 32 MiB.
	m := newMove(t, 1, keyCount)
	m.sendDirective()
	m.waitForSourceReport(t, pb.HandoffReport_DELETED)
	require.Len(t, m.target.parts, keyCount)
	require.Less(t, m.world.Now(), 300*time.Millisecond)
}

func TestChunksOfAnIdleTargetGrowAlthoughItsCommitTimeVaries(t *testing.T) {
	m := newMove(t, 1, 2048) // 32 MiB.
	for step := range time.Duration(5000) {
		m.world.After(step*3*time.Millisecond, func() {
			m.target.commitDelay = time.Duration(2+m.world.Rand().IntN(30)) * time.Millisecond
		})
	}
	m.sendDirective()
	m.waitForSourceReport(t, pb.HandoffReport_DELETED)
	require.Less(t, len(m.target.importedSizes), 100)
}

// offerLoad makes the target's counts grow by load each millisecond, for duration.
func (m *move) offerLoad(load handoff.OperationCounts, duration time.Duration) {
	for delay := time.Duration(0); delay < duration; delay += time.Millisecond {
		m.world.After(delay, func() {
			counts := &m.target.counts
			counts.Admitted += load.Admitted
			counts.Importing += load.Importing
			counts.Shed += load.Shed
			counts.ImportingRoute = load.ImportingRoute
		})
	}
}

// Each chunk of 1 MiB takes 10 ms.
func TestSweepFillsTheSpareCapacityUnlessARelievedSaleNeedsIt(t *testing.T) {
	suite.RequireFull(t)
	neighbors := handoff.OperationCounts{Admitted: 1}
	for name, test := range map[string]struct {
		load        handoff.OperationCounts
		utilization float64
		isUrgent    bool
		expectedMiB float64 // A second.
	}{
		"light load":       {neighbors, 0.1, false, 70},
		"half load":        {neighbors, 0.5, false, 30},
		"full load":        {neighbors, 0.8, false, 2},
		"shedding":         {handoff.OperationCounts{Admitted: 1, Shed: 1}, 0.1, false, 2},
		"relief in use":    {handoff.OperationCounts{Admitted: 1, Importing: 1, ImportingRoute: 7}, 0.1, true, 2},
		"relief after use": {neighbors, 0.1, true, 70},
	} {
		m := newMove(t, 1, 400)
		m.source.recordSize = 1 << 20
		m.target.commitDelay = 10 * time.Millisecond
		m.target.counts.Utilization = test.utilization
		if test.isUrgent {
			m.directive.UrgentRouteIds = []uint64{7}
		}
		m.offerLoad(test.load, 4*time.Second)
		m.sendDirective()
		m.world.RunFor(1500 * time.Millisecond)
		earlierCount := len(m.target.parts)
		m.world.RunFor(2 * time.Second)
		require.InEpsilon(t, test.expectedMiB, float64(len(m.target.parts)-earlierCount)/2, 0.3, name)
	}
}

func TestSweepAdaptsToTheLoadOfTheTarget(t *testing.T) {
	const always = 5 * time.Second
	neighbors := handoff.OperationCounts{Admitted: 50}
	otherMove := handoff.OperationCounts{Admitted: 50, Importing: 50, ImportingRoute: 8}
	warm := handoff.OperationCounts{Admitted: 50, Importing: 32, ImportingRoute: 7}
	hot := handoff.OperationCounts{Admitted: 100, Importing: 100, ImportingRoute: 7}
	shedding := func(load handoff.OperationCounts) handoff.OperationCounts {
		load.Shed = 1
		return load
	}
	for name, test := range map[string]struct {
		load                   handoff.OperationCounts
		duration               time.Duration
		minSeconds, maxSeconds float64
	}{
		"clients of other spans":       {neighbors, always, 3.7, 4.3},
		"clients of another move":      {otherMove, always, 3.7, 4.3},
		"overload by other spans":      {shedding(neighbors), always, 3.7, 4.3},
		"clients of the span":          {warm, always, 1.8, 2.6},
		"hot span":                     {hot, always, 1, 1.4},
		"lasting overload by the span": {shedding(hot), always, 1, 1.3},
	} {
		m := newSlowMove(t, 512) // 8 MiB.
		m.target.commitDelay = 8 * time.Millisecond
		m.offerLoad(test.load, test.duration)
		m.sendDirective()
		m.waitForSourceReport(t, pb.HandoffReport_DELETED)
		require.Greater(t, m.world.Now().Seconds(), test.minSeconds, name)
		require.Less(t, m.world.Now().Seconds(), test.maxSeconds, name)
	}
}

// veryHotLoad gives credit for the largest chunks.
var veryHotLoad = handoff.OperationCounts{Admitted: 10_000, Importing: 10_000, ImportingRoute: 7}

func TestHotSweepYieldsUntilTheBacklogHasDrained(t *testing.T) {
	const drainTime = 600 * time.Millisecond
	m := newSlowMove(t, 2048)
	m.offerLoad(handoff.OperationCounts{Shed: 1, ImportingRoute: 7}, drainTime)
	m.offerLoad(veryHotLoad, 5*time.Second)
	m.sendDirective()
	m.world.RunFor(drainTime)
	require.Less(t, slices.Max(m.target.importedSizes), 64<<10)
	m.waitForSourceReport(t, pb.HandoffReport_DELETED)
	require.Greater(t, slices.Max(m.target.importedSizes), 512<<10)
}

func TestChunksStayShortOnASlowTarget(t *testing.T) {
	m := newMove(t, 1, 1024)
	m.offerLoad(veryHotLoad, 5*time.Second)
	m.target.commitDelayPerMiB = 100 * time.Millisecond
	m.sendDirective()
	m.waitForSourceReport(t, pb.HandoffReport_DELETED)
	require.Less(t, slices.Max(m.target.importedSizes), 256<<10)
}

func TestFailedChunksReturnTheSpareCapacity(t *testing.T) {
	m := newMove(t, 1, 2048) // 32 MiB, or 16 s at the minimum pace.
	m.target.failureRate = 0.3
	m.sendDirective()
	m.waitForSourceReport(t, pb.HandoffReport_DELETED)
	require.Less(t, m.world.Now(), 3*time.Second)
}

func TestReliefKeepsTheMinimumPaceBeforeItsFirstOperation(t *testing.T) {
	m := newMove(t, 1, 2048)
	m.directive.UrgentRouteIds = []uint64{7}
	m.sendDirective()
	m.world.RunFor(500 * time.Millisecond)
	require.InDelta(t, 1<<20, len(m.target.parts)*valueSize, 256<<10)
}

package archive

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// runWrites commits writes for durationMs. No log time steps back, so none is below minLogTimeMs. Only the first
// shardCount shards have an archiver meanwhile.
func (m *timeModel) runWrites(durationMs, minLogTimeMs int64, shardCount int) {
	for elapsedMs := int64(50); elapsedMs <= durationMs; elapsedMs += 50 {
		m.nowMs += 50
		stamp := &m.stamps[m.random.IntN(len(m.stamps))]
		*stamp = max(*stamp+1, wire.GetTimeStamp(max(m.nowMs, minLogTimeMs)))
		shard := &m.shards[m.random.IntN(len(m.shards))]
		shard.pending = append(shard.pending, wire.Event{Stamp: *stamp, LeadMs: stamp.GetTime() - m.nowMs})
		m.writes = append(m.writes, modelWrite{*stamp, m.nowMs})
		for index := 0; index < shardCount && elapsedMs%1000 == 0; index++ {
			m.recordShard(index)
		}
	}
}

// runClockError puts the cluster time errorMs ahead for 10 s, and then corrects it. It returns the former time.
func runClockError(t *testing.T, errorMs int64) (m *timeModel, formerMs int64) {
	m = newTimeModel(t, 1)
	m.runWrites(10_000, 0, len(m.shards))
	m.nowMs += errorMs
	m.runWrites(10_000, 0, len(m.shards))
	formerMs = m.nowMs
	m.nowMs -= errorMs
	m.acceptedMs = m.nowMs
	return m, formerMs
}

// findMissingWrite returns an error if planned lacks a write from before its own time.
func (m *timeModel) findMissingWrite(planned plan) error {
	for _, write := range m.writes {
		if write.stamp > planned.stamp && write.timeMs < planned.timeMs {
			return fmt.Errorf("the state of %d ms lacks the write at %d ms",
				planned.timeMs-modelStartMs, write.timeMs-modelStartMs)
		}
	}
	return nil
}

func TestRestoreAfterAStepBackHasAllWritesBeforeItsStatedTime(t *testing.T) {
	t.Parallel()
	for _, errorMs := range []int64{300, 1500, 4000, 25_000, (24 * time.Hour).Milliseconds()} {
		for runningShardCount := range 3 {
			t.Run(fmt.Sprintf("error=%dms/running shards=%d", errorMs, runningShardCount), func(t *testing.T) {
				m, formerMs := runClockError(t, errorMs)
				stepMs := m.nowMs
				m.runWrites(15_000, formerMs, runningShardCount)
				lastRefusableMs := m.nowMs + 1001 // The first segment after the outage has ended.
				if runningShardCount == len(m.shards) {
					lastRefusableMs = stepMs + 1001
				}
				m.runWrites(30_000, formerMs, len(m.shards))
				x := m.getIndex()
				ranges := x.describe().Ranges
				require.Equal(t, m.nowMs, ranges[len(ranges)-1].To.UnixMilli())
				for targetMs := modelStartMs + int64(1); targetMs < m.nowMs; targetMs += 97 {
					target := Target{Time: time.UnixMilli(targetMs)}
					planned, err := x.planTarget(target)
					if err != nil && targetMs > modelStartMs+10_000 && targetMs <= lastRefusableMs {
						require.ErrorIs(t, err, ErrNotCovered)
						require.False(t, slices.ContainsFunc(ranges, func(r Range) bool { return r.contains(target.Time) }),
							"the listed time %d ms is refused", targetMs-modelStartMs)
						continue
					}
					require.NoError(t, err)
					require.NoError(t, m.findMissingWrite(planned))
					require.LessOrEqual(t, targetMs-planned.timeMs, maxTimeError.Milliseconds())
					require.False(t, slices.ContainsFunc(m.writes, func(write modelWrite) bool {
						return write.timeMs > targetMs && write.stamp <= planned.stamp && write.stamp > wire.GetTimeStamp(formerMs)
					}), "the state of %d ms has a later write", targetMs-modelStartMs)
				}
				latest, err := x.planTarget(Target{})
				require.NoError(t, err)
				require.Equal(t, m.nowMs, latest.timeMs)
			})
		}
	}
}

func TestExactCutsAndBasesStateNoTimeThatAStepBackRepeats(t *testing.T) {
	t.Parallel()
	m, formerMs := runClockError(t, 25_000)
	stepMs := m.nowMs
	beforeStep := point{feedID: timeModelFeedID, stamp: slices.Max(m.stamps[:]), completeMs: formerMs, timeMs: formerMs}
	m.runWrites(5000, formerMs, len(m.shards))
	afterStep := beforeStep
	afterStep.stamp = slices.Max(m.stamps[:])
	m.runWrites(5000, formerMs, len(m.shards))
	for cut, expectedMs := range map[point]int64{beforeStep: stepMs, afterStep: stepMs + 5000} {
		x := m.getIndex()
		cut.isExact = true
		x.points = []point{cut}
		x.correctCutTimes()
		planned, err := x.planTarget(Target{IsExact: true})
		require.NoError(t, err)
		require.Equal(t, cut.stamp, planned.stamp)
		require.Equal(t, expectedMs, planned.timeMs)
		require.NoError(t, m.findMissingWrite(planned))

		x.bases[0].End = cut.stamp
		x.bases[0].EndTimeMs = formerMs
		x.correctCutTimes()
		planned, err = x.planTarget(Target{})
		require.NoError(t, err)
		require.Equal(t, m.nowMs, planned.timeMs)
	}
}

// The archiver and a standby report this time.
func TestTailFollowsAStepBack(t *testing.T) {
	t.Parallel()
	m, formerMs := runClockError(t, 25_000)
	stepMs := m.nowMs
	starts := []wire.Stamp{m.shards[0].end, m.shards[1].end}
	findTailTime := func() int64 {
		listed, err := m.listTail(t.Context(), timeModelFeedID, starts)
		require.NoError(t, err)
		_, completeMs := listed.findCut()
		return completeMs
	}
	require.Equal(t, formerMs, findTailTime())
	m.runWrites(3000, formerMs, 1)
	require.Equal(t, stepMs, findTailTime(), "the second shard has no segment since the step")
	m.runWrites(3000, formerMs, len(m.shards))
	require.Equal(t, m.nowMs, findTailTime())
}

// The restart begins a timeline that states no step, so only the events show that the target has occurred twice.
func TestRestoreBetweenAStepBackAndARestartOfTheCluster(t *testing.T) {
	t.Parallel()
	m, formerMs := runClockError(t, 4000)
	target := Target{Time: time.UnixMilli(m.nowMs + 1500)}
	m.runWrites(2000, formerMs, 0)
	m.acceptedMs = 0
	m.runWrites(10_000, formerMs, len(m.shards))
	x := m.getIndex()
	planned, err := x.planTarget(Target{Time: time.UnixMilli(formerMs - 500)})
	require.NoError(t, err)
	require.NotEqual(t, formerMs-500, planned.timeMs, "the later segments contradict that time")
	planned, err = x.planTarget(target)
	require.NoError(t, err)
	require.NoError(t, m.findMissingWrite(planned))
}

// runUnstatedSteps steps the time back by up to 20 s, three times, after writes or after an idle period. No segment
// states a step, as after a restart of the cluster under slow clocks. Any shard's archiver may be down around each.
func (m *timeModel) runUnstatedSteps() {
	var logTimeMs int64
	runWrites := func(durationMs int64, shardCount int) {
		m.runWrites(durationMs, logTimeMs, shardCount)
		logTimeMs = max(logTimeMs, m.nowMs)
	}
	for range 3 {
		runWrites(25_000, len(m.shards))
		runningShardCount := m.random.IntN(len(m.shards) + 1)
		runWrites(m.random.Int64N(3000), runningShardCount)
		for range m.random.IntN(2) * 15 {
			m.nowMs += 1000
			for index := range runningShardCount {
				m.recordShard(index)
			}
		}
		m.nowMs -= 1 + m.random.Int64N(20_000)
		runWrites(m.random.Int64N(25_000), m.random.IntN(len(m.shards)+1))
	}
	runWrites(25_000, len(m.shards))
}

func TestRestoreAfterUnstatedStepsBackHasAllWritesBeforeItsStatedTime(t *testing.T) {
	t.Parallel()
	var refusedCount, restoredCount int
	for seed := range uint64(suite.Select(20, 200)) {
		m := newTimeModel(t, seed)
		m.runUnstatedSteps()
		x := m.getIndex()
		ranges := x.describe().Ranges
		for targetMs := modelStartMs + int64(1); targetMs < m.nowMs; targetMs += 497 {
			target := Target{Time: time.UnixMilli(targetMs)}
			planned, err := x.planTarget(target)
			if err != nil {
				require.ErrorIs(t, err, ErrNotCovered)
				require.False(t, slices.ContainsFunc(ranges, func(r Range) bool { return r.contains(target.Time) }),
					"seed %d: the listed time %d ms is refused", seed, targetMs-modelStartMs)
				refusedCount++
				continue
			}
			require.NoError(t, m.findMissingWrite(planned), "seed %d, target %d ms", seed, targetMs-modelStartMs)
			require.LessOrEqual(t, targetMs-planned.timeMs, maxTimeError.Milliseconds())
			restoredCount++
		}
	}
	require.Positive(t, refusedCount)
	require.Greater(t, restoredCount, refusedCount)
}

func TestExactCutStatesNoTimeThatAnUnstatedStepBackRepeats(t *testing.T) {
	t.Parallel()
	m := newTimeModel(t, 1)
	m.runWrites(30_000, 0, len(m.shards))
	formerMs := m.nowMs
	cut := point{feedID: timeModelFeedID, stamp: m.shards[0].end, completeMs: formerMs, timeMs: formerMs, isExact: true}
	m.nowMs -= 20_000
	firstWriteMs := m.nowMs + 50
	m.runWrites(25_000, formerMs, 0)
	m.runWrites(1000, formerMs, len(m.shards))
	checkCut := func() {
		x := m.getIndex()
		x.points = []point{cut}
		planned, err := x.planTarget(Target{IsExact: true})
		require.NoError(t, err)
		require.Equal(t, cut.stamp, planned.stamp)
		require.Equal(t, firstWriteMs, planned.timeMs)
	}
	checkCut()

	// The merged segments replace the log.
	last := point{feedID: timeModelFeedID, stamp: m.shards[0].end}
	for shard, segments := range m.getIndex().segments {
		a := &archiver{Archive: m.Archive, options: Options{Shard: shard}}
		require.NoError(t, a.mergeLog(t.Context(), segments, []point{cut, last}))
		_, err := a.deleteSegments(t.Context(), segments, func(segment) bool { return true })
		require.NoError(t, err)
	}
	checkCut()
}

// No segment states or contradicts the step, and the write after it has no lead.
func TestRestoreStatesNoTimeAfterAMissingWriteThatFollowsAnIdlePeriod(t *testing.T) {
	t.Parallel()
	for _, stepMs := range []int64{3000, 10_000} {
		m := newTimeModel(t, 1)
		m.runWrites(5000, 0, len(m.shards))
		for range 15 {
			m.nowMs += 1000
			m.recordShard(0)
			m.recordShard(1)
		}
		cut := point{feedID: timeModelFeedID, stamp: m.shards[0].end, completeMs: m.nowMs, timeMs: m.nowMs}
		m.nowMs -= stepMs
		m.stamps[0] = wire.GetTimeStamp(m.nowMs)
		m.shards[1].pending = []wire.Event{{Stamp: m.stamps[0]}}
		m.writes = append(m.writes, modelWrite{m.stamps[0], m.nowMs})
		m.nowMs += stepMs + 1000
		m.recordShard(1)
		for _, points := range [][]point{nil, {cut}} {
			x := m.getIndex()
			x.points = points
			for targetMs := cut.timeMs; targetMs > modelStartMs; targetMs -= 250 {
				planned, err := x.planTarget(Target{Time: time.UnixMilli(targetMs)})
				if err != nil && targetMs > cut.timeMs-stepMs+maxTimeError.Milliseconds() {
					require.ErrorIs(t, err, ErrNotCovered)
					continue
				}
				require.NoError(t, err)
				require.NoError(t, m.findMissingWrite(planned))
			}
		}
	}
}

func TestWindowKeepsOnlyTheTimeOfATimeMarker(t *testing.T) {
	w := window{indexes: map[string]int{}}
	w.addEvent(&wire.Event{IsIdempotencyRecord: true, Stamp: wire.GetTimeStamp(modelStartMs), LeadMs: 4000})
	require.Empty(t, w.events)
	require.EqualValues(t, modelStartMs-4000, w.earliestMs)
}

package archive

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// timeModel has groups with stamps of their own, and an archiver for each shard. A write takes no time.
type timeModel struct {
	*Archive
	t      *testing.T
	random *rand.Rand
	nowMs  int64
	// acceptedMs is the time to which nowMs was last set, or 0.
	acceptedMs int64
	// maxLeadMs bounds how far a sender raises a stamp ahead of nowMs.
	maxLeadMs int64
	stamps    [3]wire.Stamp
	shards    [2]modelShard
	// writes ascend by time.
	writes []modelWrite
}

type modelWrite struct {
	stamp  wire.Stamp
	timeMs int64
}

type modelShard struct {
	end     wire.Stamp
	pending []wire.Event
	// The archiver is down until restartMs.
	restartMs int64
}

const timeModelFeedID = 2

// writeKey commits a write in a random group. Its sender may have seen another group, or a stamp that is ahead.
func (m *timeModel) writeKey() {
	var floor wire.Stamp
	switch choice := m.random.IntN(100); {
	case choice == 0:
		floor = wire.GetTimeStamp(m.nowMs + m.random.Int64N(m.maxLeadMs+1))
	case choice < 30:
		floor = m.stamps[m.random.IntN(len(m.stamps))]
	}
	stamp := &m.stamps[m.random.IntN(len(m.stamps))]
	*stamp = max(*stamp+1, floor+1, wire.GetTimeStamp(m.nowMs))
	shard := &m.shards[m.random.IntN(len(m.shards))]
	shard.pending = append(shard.pending, wire.Event{Stamp: *stamp, LeadMs: stamp.GetTime() - m.nowMs})
	m.writes = append(m.writes, modelWrite{*stamp, m.nowMs})
}

// recordShard stores the pending events of a shard, up to the present. Only the last of its segments has a time.
func (m *timeModel) recordShard(shardIndex int) {
	present := slices.Max(m.stamps[:])
	for index := range m.stamps {
		m.stamps[index] = present
	}
	shard := &m.shards[shardIndex]
	slices.SortFunc(shard.pending, func(a, b wire.Event) int { return cmp.Compare(a.Stamp, b.Stamp) })
	for isLast := false; !isLast; {
		s := segment{shard: shardIndex, feedID: timeModelFeedID, start: shard.end, end: present}
		count := min(20+m.random.IntN(200), len(shard.pending))
		for count < len(shard.pending) && shard.pending[count].Stamp == shard.pending[count-1].Stamp {
			count++
		}
		isLast = count == len(shard.pending)
		if isLast {
			s.completeMs = m.nowMs
			s.latestMs = m.nowMs + 1
			s.acceptedMs = m.acceptedMs
		} else {
			s.end = shard.pending[count].Stamp - 1
		}
		require.NoError(m.t, m.writeSegment(m.t.Context(), s, shard.pending[:count]))
		shard.pending = shard.pending[count:]
		shard.end = s.end
	}
}

func newTimeModel(t *testing.T, seed uint64) *timeModel {
	m := &timeModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), nowMs: modelStartMs}
	m.Archive = &Archive{store: &memoryStore{objects: map[string][]byte{}}}
	m.ShardStarts = [][]byte{{}, []byte("k")}
	start := wire.GetTimeStamp(m.nowMs)
	m.stamps = [3]wire.Stamp{start, start, start}
	for index := range m.shards {
		m.shards[index].end = start
		m.recordShard(index)
	}
	return m
}

// getIndex returns the index of the segments, with a base at modelStartMs.
func (m *timeModel) getIndex() *index {
	x, err := m.readIndex(m.t.Context())
	require.NoError(m.t, err)
	start := wire.GetTimeStamp(modelStartMs)
	x.bases = []base{{FeedID: timeModelFeedID, Starts: []wire.Stamp{start, start}, End: start, EndTimeMs: modelStartMs}}
	return &x
}

// runHistory returns the index of a minute of writes. With hasOutages, each archiver is down at times.
func runHistory(t *testing.T, seed uint64, maxLeadMs int64, hasOutages bool) (*timeModel, *index) {
	m := newTimeModel(t, seed)
	m.maxLeadMs = maxLeadMs
	for m.nowMs < modelStartMs+60_000 {
		m.nowMs += 1 + m.random.Int64N(40)
		m.writeKey()
		for index := range m.shards {
			if shard := &m.shards[index]; m.nowMs >= shard.restartMs {
				m.recordShard(index)
				shard.restartMs = m.nowMs + 1000
				if hasOutages && m.random.IntN(10) == 0 {
					shard.restartMs += m.random.Int64N(30_000)
				}
			}
		}
	}
	return m, m.getIndex()
}

// checkPlan requires that planned has every write before its own time, and none from targetMs on.
func (m *timeModel) checkPlan(planned plan, targetMs int64) {
	for _, write := range m.writes {
		isRestored := write.stamp <= planned.stamp
		if isRestored && write.timeMs >= targetMs || !isRestored && write.timeMs < planned.timeMs {
			m.t.Fatalf("target %d ms, stated time %d ms: the write at %d ms has isRestored = %t", targetMs-modelStartMs,
				planned.timeMs-modelStartMs, write.timeMs-modelStartMs, isRestored)
		}
	}
}

func TestRestoreHasAllWritesBeforeItsStatedTimeAndNoneAfterItsTarget(t *testing.T) {
	t.Parallel()
	var earlierCount, refusedCount int
	for seed := range uint64(suite.Select(20, 200)) {
		maxLeadMs := []int64{0, 5, 900, 4000, 20_000}[seed%5]
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m, x := runHistory(t, seed, maxLeadMs, seed%2 == 1)
			ranges := x.describe().Ranges
			for range 300 {
				targetMs := modelStartMs + 1 + m.random.Int64N(ranges[len(ranges)-1].To.UnixMilli()-modelStartMs)
				target := Target{Time: time.UnixMilli(targetMs)}
				planned, err := x.planTarget(target)
				if err != nil {
					require.ErrorIs(t, err, ErrNotCovered)
					require.Greater(t, maxLeadMs, maxClockError.Milliseconds(), "refused %d", targetMs)
					require.False(t, slices.ContainsFunc(ranges, func(r Range) bool { return r.contains(target.Time) }),
						"the listed time %d is refused", targetMs)
					refusedCount++
					continue
				}
				m.checkPlan(planned, targetMs)
				maxErrorMs := maxTimeError.Milliseconds()
				if maxLeadMs <= maxClockError.Milliseconds() {
					maxErrorMs = maxLeadMs
				}
				require.LessOrEqual(t, planned.timeMs, targetMs)
				require.LessOrEqual(t, targetMs-planned.timeMs, maxErrorMs)
				if planned.timeMs < targetMs {
					earlierCount++
				}
			}
		})
	}
	require.Positive(t, earlierCount)
	require.Positive(t, refusedCount)
}

package archive

import (
	"context"
	"math"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// noLimit is the end of a chain that reaches as far as possible.
const noLimit wire.Stamp = math.MaxUint64

// chain is segments that have the changes of one shard in (start, end]. The first and the last may have others too.
type chain struct {
	segments   []segment
	start, end wire.Stamp
}

// findChain returns the longest chain from start that ends at limit or before. segments are those of one shard and
// feed, ordered by start. A merged segment is usable only up to its end, because it lacks the earlier states.
func findChain(segments []segment, start, limit wire.Stamp) chain {
	found := chain{start: start, end: start}
	for found.end < limit {
		var longest *segment
		for ; len(segments) > 0 && segments[0].start <= found.end; segments = segments[1:] {
			if s := &segments[0]; s.end > found.end && (!s.isMerged || s.end <= limit) &&
				(longest == nil || s.end > longest.end) {
				longest = s
			}
		}
		if longest == nil {
			break
		}
		found.segments = append(found.segments, *longest)
		found.end = min(longest.end, limit)
	}
	return found
}

// findCompleteTime returns the latest time before which the cut at stamp has all acknowledged writes, or 0.
func findCompleteTime(segments []segment, stamp wire.Stamp) (completeMs int64) {
	for _, s := range segments {
		if s.end <= stamp && s.hasTime() {
			completeMs = max(completeMs, s.completeMs)
		}
	}
	return completeMs
}

// tail is what follows a position of each shard in one feed.
type tail struct {
	// Each has an element for each shard. ends has the ends of the longest chains from starts.
	segments     [][]segment
	starts, ends []wire.Stamp
	// gaps marks the shards that continue only after a gap, or in a later feed.
	gaps []bool
}

func newTail(starts []wire.Stamp) tail {
	count := len(starts)
	return tail{segments: make([][]segment, count), starts: starts, ends: slices.Clone(starts), gaps: make([]bool, count)}
}

// setShard takes a result of listSegments.
func (t tail) setShard(shard int, feedID uint64, segments []segment) {
	own := selectFeed(segments, feedID)
	t.segments[shard] = own
	t.ends[shard] = findChain(own, t.starts[shard], noLimit).end
	t.gaps[shard] = t.ends[shard] < findEnd(own) || len(segments) > 0 && segments[len(segments)-1].feedID > feedID
}

// listTail returns the tail after starts, which has a stamp of feedID for each shard.
func (a *Archive) listTail(ctx context.Context, feedID uint64, starts []wire.Stamp) (tail, error) {
	listed := newTail(starts)
	err := a.visitShards(ctx, MaxShardCount, func(ctx context.Context, shard int) error {
		// A listing can miss a segment that is written meanwhile, and find a later one. So a second one confirms a gap.
		for previousEnd := noLimit; previousEnd != listed.ends[shard]; {
			if listed.gaps[shard] {
				previousEnd = listed.ends[shard]
			}
			segments, err := a.listSegments(ctx, shard, feedID, starts[shard])
			if err != nil {
				return err
			}
			listed.setShard(shard, feedID, segments)
			if !listed.gaps[shard] {
				break
			}
		}
		return nil
	})
	markClockSteps(listed.segments)
	return listed, err
}

// findCut returns the latest cut that all shards reach, and the time before which it is complete, or 0.
func (t tail) findCut() (stamp wire.Stamp, completeMs int64) {
	// A shard may have only merged segments around the end of another, which lowers the cut to an earlier boundary.
	stamp = slices.Min(t.ends)
	for limit := noLimit; stamp != limit; {
		limit = stamp
		for _, c := range t.findChains(limit) {
			stamp = min(stamp, c.end)
		}
	}
	for _, segments := range t.segments {
		completeMs = max(completeMs, findCompleteTime(segments, stamp), findStepTime(segments, stamp))
	}
	for _, segments := range t.segments {
		completeMs = limitToMissingEvents(segments, stamp, completeMs)
	}
	return stamp, completeMs
}

// findChains returns the longest chain of each shard up to limit.
func (t tail) findChains(limit wire.Stamp) (chains []chain) {
	for shard, segments := range t.segments {
		chains = append(chains, findChain(segments, t.starts[shard], limit))
	}
	return chains
}

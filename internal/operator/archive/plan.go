package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// maxTimeError is how far a restored state may precede the requested time if the archive has no closer cut.
	maxTimeError = 5 * time.Second
	// maxExactCutAge is that for an exact cut, of which one in each merge interval outlives the log.
	maxExactCutAge = 2 * defaultMergeInterval
	// maxClockError is how far the cluster times of two groups may differ before their log times count as wrong.
	maxClockError = time.Second
)

// ErrNotCovered reports a time whose state the archive does not have.
var ErrNotCovered = errors.New("the archive does not cover")

// Target selects a state of an archive.
type Target struct {
	// Time is a cluster time. The zero value is the latest state.
	Time time.Time
	// IsExact selects the last exact cut up to Time.
	IsExact bool
}

// plan is how a restore reaches the cut at stamp.
type plan struct {
	base  base
	stamp wire.Stamp
	// The cut has every write that was acknowledged before timeMs.
	timeMs int64
	// chains has one for each shard.
	chains []chain
}

// index is a listing of a whole archive.
type index struct {
	bases  []base
	points []point
	// segments has those of each shard.
	segments [][]segment
}

func (a *Archive) readIndex(ctx context.Context) (x index, err error) {
	x.bases, _, err = a.listBases(ctx)
	if err != nil {
		return x, err
	}
	x.points, err = a.listPoints(ctx)
	if err != nil {
		return x, err
	}
	x.segments = make([][]segment, len(a.ShardStarts))
	err = a.visitShards(ctx, MaxShardCount, func(ctx context.Context, shard int) (err error) {
		x.segments[shard], err = a.listSegments(ctx, shard, 0, 0)
		return err
	})
	if err != nil {
		return x, err
	}
	markClockSteps(x.segments)
	x.correctCutTimes()
	return x, nil
}

// planFrom returns the plan for the cut at stamp that builds on b, and whether there is one.
func (x *index) planFrom(b base, stamp wire.Stamp, timeMs int64) (_ plan, isComplete bool) {
	if stamp < b.End {
		return plan{}, false
	}
	planned := plan{base: b, stamp: stamp, timeMs: timeMs}
	for shard, segments := range x.segments {
		planned.chains = append(planned.chains, findChain(selectFeed(segments, b.FeedID), b.Starts[shard], stamp))
	}
	return planned, !slices.ContainsFunc(planned.chains, func(c chain) bool { return c.end != stamp })
}

// findTail returns what follows b.
func (x *index) findTail(b base) tail {
	found := newTail(b.Starts)
	for shard, segments := range x.segments {
		found.setShard(shard, b.FeedID, segments)
	}
	return found
}

// planTarget uses the newest base that reaches target.
func (x *index) planTarget(target Target) (plan, error) {
	for _, b := range slices.Backward(x.bases) {
		if planned, isComplete := x.planTargetFrom(b, target); isComplete {
			return planned, nil
		}
	}
	subject := "any time"
	if !target.Time.IsZero() {
		subject = formatTime(target.Time.UnixMilli())
	}
	if target.IsExact {
		subject += " with an exact cut"
	}
	return plan{}, fmt.Errorf("%w %s: %s", ErrNotCovered, subject, x.describe().describeNeighbors(target.Time))
}

func (x *index) planTargetFrom(b base, target Target) (_ plan, isComplete bool) {
	timeMs := target.Time.UnixMilli()
	var fromLog plan
	isSuitable := func(p point) bool { return p.timeMs == timeMs && (!isComplete || p.completeMs > fromLog.timeMs) }
	switch {
	case target.IsExact:
		isSuitable = func(p point) bool {
			return p.isExact && (target.Time.IsZero() || p.timeMs <= timeMs && timeMs-p.timeMs <= maxExactCutAge.Milliseconds())
		}
	case target.Time.IsZero():
		stamp, completeMs := x.findTail(b).findCut()
		return x.planFrom(b, stamp, x.limitToMissingEvents(b.FeedID, stamp, max(completeMs, b.EndTimeMs)))
	default:
		if stamp, cutTimeMs, isFound := x.findStamp(b.FeedID, timeMs); isFound {
			fromLog, isComplete = x.planFrom(b, stamp, cutTimeMs)
		}
	}
	for _, p := range slices.Backward(x.points) {
		if p.feedID == b.FeedID && isSuitable(p) {
			if planned, isComplete := x.planFrom(b, p.stamp, p.completeMs); isComplete {
				planned.timeMs = x.limitToMissingEvents(b.FeedID, p.stamp, p.completeMs)
				if !p.isExact { // The marker of an exact cut raises the stamps to its time.
					planned.timeMs = x.limitToMissingStamps(b.FeedID, p.stamp, planned.timeMs)
				}
				return planned, true
			}
		}
	}
	return fromLog, isComplete
}

// findStamp returns a cut of feedID without any write that began after timeMs, and the time before which it has all.
//
// A write's stamp is at least that of its log time, so the stamp of timeMs holds no later write. It holds all earlier
// ones but those whose stamps were ahead, which the leads of the segments bound. Only the times of the segments apply
// if a log time may have been ahead, if timeMs may have occurred twice, or if the log lacks earlier events.
func (x *index) findStamp(feedID uint64, timeMs int64) (stamp wire.Stamp, completeMs int64, isFound bool) {
	timeStamp := wire.GetTimeStamp(timeMs) - 1
	stamp = noLimit
	completeMs = timeMs
	for _, segments := range x.segments {
		var previous, next segment
		logEnd := timeStamp // The log has all events from timeStamp to logEnd.
		// The log times up to revokedEnd were ahead of a later cluster time.
		revokedEnd := noLimit
		for _, s := range selectFeed(segments, feedID) {
			if s.steps.isTimeRevoked && s.end > timeStamp {
				revokedEnd = min(revokedEnd, s.end)
			}
			if s.hasTime() && s.latestMs <= timeMs && s.end >= previous.end {
				previous = s
			}
			if s.completeMs >= timeMs && s.hasTime() && (!next.hasTime() || s.end < next.end) {
				next = s
			}
			if !s.isMerged && s.start <= logEnd {
				logEnd = max(logEnd, s.end)
			}
			completeMs = min(completeMs, s.lead.getCompleteTime(timeMs))
			if s.isFarAhead() && s.latestMs <= timeMs && s.end > timeStamp || s.mayRepeatTime(timeMs) {
				completeMs = 0
			}
		}
		if !next.hasTime() {
			return 0, 0, false
		}
		// The stamps of an idle cluster lag, so after a step back a write can follow next and still precede timeStamp.
		reachedEnd := findChain(selectFeed(segments, feedID), next.end, timeStamp).end
		stamp = min(stamp, reachedEnd, max(previous.end, timeStamp))
		if next.isFarAhead() || logEnd < next.end || revokedEnd <= next.end {
			completeMs = 0
		}
	}
	for _, segments := range x.segments {
		completeMs = max(completeMs, findCompleteTime(selectFeed(segments, feedID), stamp))
	}
	completeMs = x.limitToMissingEvents(feedID, stamp, min(completeMs, timeMs))
	completeMs = x.limitToMissingStamps(feedID, stamp, completeMs)
	return stamp, completeMs, timeMs-completeMs <= maxTimeError.Milliseconds()
}

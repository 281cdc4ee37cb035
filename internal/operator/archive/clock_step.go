package archive

import (
	"cmp"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// After a step back, the cluster times from its target on occur again. A cut from their first occurrence lacks the
// writes of the second, so the archive must not state such a time for it. See journal/design/archive.md.

// limitToMissingEvents lowers timeMs to the time of any event after the cut at stamp that segments show to be earlier.
// An event has the cluster time of its own entry, so this holds after any steps, whether or not a segment states them.
func limitToMissingEvents(segments []segment, stamp wire.Stamp, timeMs int64) int64 {
	for _, s := range segments {
		switch {
		case s.end <= stamp:
		case s.isMerged && s.start >= stamp && s.lead.firstMs != 0:
			timeMs = min(timeMs, s.lead.firstMs)
		case s.lead.maxMs > 0 && s.lead.lastMs >= (stamp+1).GetTime():
			timeMs = min(timeMs, s.lead.getEarliestTimeAfter(stamp))
		}
	}
	return timeMs
}

// limitToMissingEvents applies the function of that name to each shard of feedID.
func (x *index) limitToMissingEvents(feedID uint64, stamp wire.Stamp, timeMs int64) int64 {
	for _, segments := range x.segments {
		timeMs = limitToMissingEvents(selectFeed(segments, feedID), stamp, timeMs)
	}
	return timeMs
}

// limitToMissingStamps is limitToMissingEvents for the events without a lead. The stamps of an idle cluster lag, so
// such an event can follow the cut at stamp, and still precede its time after a step back.
func (x *index) limitToMissingStamps(feedID uint64, stamp wire.Stamp, timeMs int64) int64 {
	for _, segments := range x.segments {
		for _, s := range selectFeed(segments, feedID) {
			if s.end > stamp && s.firstStampMs != 0 {
				timeMs = min(timeMs, max(s.firstStampMs, (stamp+1).GetTime()))
			}
		}
	}
	return timeMs
}

// stepMarks is what the other segments of a feed show about the times of one.
type stepMarks struct {
	// isTimeRevoked is set if the cluster time has since stepped back to before completeMs. stepMs is then the lowest
	// target of those steps, or 0 if no segment states one.
	isTimeRevoked bool
	stepMs        int64
	// isFirstAfterStep is set in the first segment with its acceptedMs, unless no earlier one has a time.
	isFirstAfterStep bool
}

// mayRepeatTime reports whether s shows a step after which timeMs may have occurred again.
func (s segment) mayRepeatTime(timeMs int64) bool {
	return s.steps.isFirstAfterStep && s.acceptedMs < timeMs && timeMs <= s.getFormerTime()
}

// getFormerTime bounds the log times from before the step that s shows. No stamp steps back, but a group may take the
// step later than the one that has answered for s.
func (s segment) getFormerTime() int64 { return s.end.GetTime() + maxClockError.Milliseconds() }

// markClockSteps sets the steps of the segments in shards, which has a result of listSegments for each.
func markClockSteps(shards [][]segment) {
	timedByFeed := map[uint64][]*segment{}
	for _, segments := range shards {
		for index := range segments {
			if s := &segments[index]; s.hasTime() {
				timedByFeed[s.feedID] = append(timedByFeed[s.feedID], s)
			}
		}
	}
	for _, timed := range timedByFeed {
		// Segments with equal ends ascend by time, so that they do not revoke each other.
		slices.SortFunc(timed, func(a, b *segment) int {
			return cmp.Or(cmp.Compare(a.end, b.end), cmp.Compare(a.latestMs, b.latestMs))
		})
		markAcceptedSteps(timed)
		revokeContradictedTimes(timed)
	}
}

// markAcceptedSteps revokes the times after the target of each accepted step, in the segments up to its first. timed
// ascends by end. A group that has missed a step can show the former timeline again, which is no further step.
func markAcceptedSteps(timed []*segment) {
	isKnown := map[int64]bool{0: true, timed[0].acceptedMs: true}
	for _, first := range timed {
		if isKnown[first.acceptedMs] {
			continue
		}
		isKnown[first.acceptedMs] = true
		first.steps.isFirstAfterStep = true
		for _, s := range timed {
			if s.end <= first.end && s.acceptedMs != first.acceptedMs && s.completeMs > first.acceptedMs {
				s.steps.isTimeRevoked = true
				s.steps.stepMs = min(cmp.Or(s.steps.stepMs, first.acceptedMs), first.acceptedMs)
			}
		}
	}
}

// revokeContradictedTimes revokes each completeMs that is after the latestMs of a segment with a higher end. That shows
// a step back which no segment states, because the cluster has restarted since. timed ascends by end.
func revokeContradictedTimes(timed []*segment) {
	minLatestMs := timed[len(timed)-1].latestMs
	for _, s := range slices.Backward(timed) {
		s.steps.isTimeRevoked = s.steps.isTimeRevoked || s.completeMs > minLatestMs
		minLatestMs = min(minLatestMs, s.latestMs)
	}
}

// findStepTime returns the latest target of a step back before which the cut at stamp has all writes, or 0.
func findStepTime(segments []segment, stamp wire.Stamp) (stepMs int64) {
	for _, s := range segments {
		if s.end <= stamp {
			stepMs = max(stepMs, s.steps.stepMs)
		}
	}
	return stepMs
}

// correctCutTimes lowers each time of a base or a point that may have occurred twice to one that the segments prove.
func (x *index) correctCutTimes() {
	for _, segments := range x.segments {
		for _, s := range segments {
			if s.steps.isFirstAfterStep {
				x.correctCutTimesForStep(s)
			}
		}
	}
}

func (x *index) correctCutTimesForStep(first segment) {
	correctTime := func(feedID uint64, stamp wire.Stamp, timeMs int64) int64 {
		if feedID != first.feedID || !first.mayRepeatTime(timeMs) {
			return timeMs
		}
		provenMs := first.acceptedMs
		for _, segments := range x.segments {
			provenMs = max(provenMs, findCompleteTime(selectFeed(segments, feedID), stamp))
		}
		return min(timeMs, provenMs)
	}
	for index, b := range x.bases {
		x.bases[index].EndTimeMs = correctTime(b.FeedID, b.End, b.EndTimeMs)
	}
	for index, p := range x.points {
		x.points[index].completeMs = correctTime(p.feedID, p.stamp, p.completeMs)
	}
}

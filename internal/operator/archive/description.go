package archive

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Description is what an archive can restore.
type Description struct {
	ClusterID  string `json:"cluster_id"`
	ShardCount int    `json:"shard_count"`
	BaseCount  int    `json:"base_count"`
	// SegmentBytes is the size of the changes, without the bases.
	SegmentBytes int64 `json:"segment_bytes"`
	// Ranges ascend. A single point has the same From and To.
	Ranges []Range `json:"ranges"`
}

// Range is times of which each is restorable.
type Range struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

func newRange(fromMs, toMs int64) Range {
	return Range{From: time.UnixMilli(fromMs).UTC(), To: time.UnixMilli(toMs).UTC()}
}

// Describe lists the archive.
func (a *Archive) Describe(ctx context.Context) (Description, error) {
	x, err := a.readIndex(ctx)
	if err != nil {
		return Description{}, err
	}
	description := x.describe()
	description.ClusterID = a.ClusterID
	return description, nil
}

func (x *index) describe() Description {
	description := Description{ShardCount: len(x.segments), BaseCount: len(x.bases), Ranges: []Range{}}
	for _, segments := range x.segments {
		for _, s := range segments {
			description.SegmentBytes += s.size
		}
	}
	var ranges []Range
	for _, b := range x.bases {
		ranges = append(ranges, x.findRanges(b)...)
	}
	for _, p := range x.points {
		single := newRange(p.timeMs, p.timeMs)
		isCovered := slices.ContainsFunc(ranges, func(r Range) bool { return r.contains(single.From) })
		if !isCovered && slices.ContainsFunc(x.bases, func(b base) bool {
			_, isComplete := x.planFrom(b, p.stamp, 0)
			return isComplete && b.FeedID == p.feedID
		}) {
			ranges = append(ranges, single)
		}
	}
	slices.SortFunc(ranges, func(a, b Range) int { return a.From.Compare(b.From) })
	for _, next := range ranges {
		if count := len(description.Ranges); count == 0 || description.Ranges[count-1].To.Before(next.From) {
			description.Ranges = append(description.Ranges, next)
		} else if last := &description.Ranges[count-1]; last.To.Before(next.To) {
			last.To = next.To
		}
	}
	return description
}

func (r Range) contains(instant time.Time) bool {
	return !instant.Before(r.From) && !instant.After(r.To)
}

// findRanges returns the times that the log restores from b. Deletions remove only its beginning.
func (x *index) findRanges(b base) (ranges []Range) {
	reached := x.findTail(b)
	toMs := int64(math.MaxInt64)
	for shard, segments := range reached.segments {
		toMs = min(toMs, findCompleteTime(segments, reached.ends[shard]))
	}
	fromMs := b.EndTimeMs + int64(sort.Search(int(max(toMs-b.EndTimeMs+1, 0)), func(offset int) bool {
		stamp, _, _ := x.findStamp(b.FeedID, b.EndTimeMs+int64(offset))
		_, isComplete := x.planFrom(b, stamp, 0)
		return isComplete
	}))
	for _, outage := range x.findUnmappedOutages(b.FeedID) {
		if lastMs := min(outage.From.UnixMilli()-1, toMs); fromMs <= lastMs {
			ranges = append(ranges, newRange(fromMs, lastMs))
		}
		fromMs = max(fromMs, outage.To.UnixMilli()+1)
	}
	if fromMs <= toMs {
		ranges = append(ranges, newRange(fromMs, toMs))
	}
	return ranges
}

// findUnmappedOutages returns the times of feedID that may have no cut within maxTimeError, ordered by their start. A
// shard has stored no time for that long before them, or since an event, while the stamps were ahead.
func (x *index) findUnmappedOutages(feedID uint64) (unmapped []Range) {
	type interval struct{ firstMs, lastMs int64 }
	var outages, leads []interval
	maxErrorMs := maxTimeError.Milliseconds()
	timedByShard := x.selectTimedSegments(feedID)
	for _, segments := range x.segments {
		var previousMs int64
		for _, s := range selectFeed(segments, feedID) {
			if firstMs := previousMs + maxErrorMs + 1; s.hasTime() && firstMs < s.latestMs {
				outages = append(outages, interval{firstMs, s.latestMs - 1})
			}
			if s.lead.maxMs > maxErrorMs {
				leads = append(leads, interval{s.lead.firstMs + maxErrorMs + 1, s.lead.lastMs})
				unmapped = append(unmapped, findTimesRefusedByLead(timedByShard, s)...)
			}
			if s.isFarAhead() || s.steps.isTimeRevoked {
				leads = append(leads, interval{previousMs + 1, s.end.GetTime()})
			}
			if s.steps.isFirstAfterStep {
				leads = append(leads, interval{s.acceptedMs + 1, s.getFormerTime()})
			}
			if s.hasTime() {
				previousMs = max(previousMs, s.completeMs)
			}
		}
	}
	slices.SortFunc(leads, func(a, b interval) int { return cmp.Compare(a.firstMs, b.firstMs) })
	for _, outage := range outages {
		for _, lead := range leads {
			if firstMs, lastMs := max(outage.firstMs, lead.firstMs), min(outage.lastMs, lead.lastMs); firstMs <= lastMs {
				unmapped = append(unmapped, newRange(firstMs, lastMs))
				outage.firstMs = lastMs + 1
			}
		}
	}
	slices.SortFunc(unmapped, func(a, b Range) int { return a.From.Compare(b.From) })
	return unmapped
}

// selectTimedSegments returns the segments of feedID that have a time, for each shard and ordered by end.
func (x *index) selectTimedSegments(feedID uint64) (timedByShard [][]segment) {
	for _, segments := range x.segments {
		timed := slices.DeleteFunc(slices.Clone(selectFeed(segments, feedID)), func(s segment) bool { return !s.hasTime() })
		slices.SortStableFunc(timed, func(a, b segment) int { return cmp.Compare(a.end, b.end) })
		timedByShard = append(timedByShard, timed)
	}
	return timedByShard
}

// findTimesRefusedByLead returns the times whose cut may lack an event of s that is over maxTimeError earlier.
func findTimesRefusedByLead(timedByShard [][]segment, s segment) (refused []Range) {
	minDistanceMs := maxTimeError.Milliseconds() + 1
	lastMs := min(s.lead.lastMs, findPassingTime(timedByShard, s.end)-1)
	for lastMs >= s.lead.firstMs+minDistanceMs {
		cut := findPassedStamp(timedByShard, lastMs)
		limitMs := s.lead.getEarliestTimeAfter(cut)
		var cutSinceMs int64 // No earlier cut has a lower limit than lead.firstMs.
		if limitMs > s.lead.firstMs {
			cutSinceMs = min(findPassingTime(timedByShard, cut), lastMs)
		}
		if firstMs := max(cutSinceMs, limitMs+minDistanceMs); firstMs <= lastMs {
			refused = append(refused, newRange(firstMs, lastMs))
		}
		lastMs = cutSinceMs - 1
	}
	return refused
}

// findPassedStamp returns the highest stamp that each shard has reached by timeMs, or 0.
func findPassedStamp(timedByShard [][]segment, timeMs int64) wire.Stamp {
	stamp := noLimit
	for _, timed := range timedByShard {
		count := sort.Search(len(timed), func(index int) bool { return timed[index].latestMs > timeMs })
		if count == 0 {
			return 0
		}
		stamp = min(stamp, timed[count-1].end)
	}
	return stamp
}

// findPassingTime returns the first time from which each shard's segments select a cut at stamp or later.
func findPassingTime(timedByShard [][]segment, stamp wire.Stamp) (timeMs int64) {
	for _, timed := range timedByShard {
		index := sort.Search(len(timed), func(index int) bool { return timed[index].end >= stamp })
		if index == len(timed) {
			return math.MaxInt64
		}
		timeMs = max(timeMs, timed[index].latestMs)
	}
	return timeMs
}

// describeNeighbors names the restorable times that are closest to instant, which may be zero.
func (d Description) describeNeighbors(instant time.Time) string {
	if len(d.Ranges) == 0 {
		return "it has no base backup yet, or no changes that follow one"
	}
	var neighbors []string
	next := sort.Search(len(d.Ranges), func(index int) bool {
		return !instant.IsZero() && d.Ranges[index].From.After(instant)
	})
	if next > 0 {
		neighbors = append(neighbors, formatTime(d.Ranges[next-1].To.UnixMilli()))
	}
	if next < len(d.Ranges) {
		neighbors = append(neighbors, formatTime(d.Ranges[next].From.UnixMilli()))
	}
	reason := "it has a gap there, or has merged the changes of that time"
	switch {
	case instant.IsZero() || next > 0 && d.Ranges[next-1].contains(instant):
		return `it has no such cut near that time; see "hollowbrook archive status"`
	case next == 0:
		reason = "it begins later"
	case next == len(d.Ranges):
		reason = "it ends earlier"
	}
	return fmt.Sprintf("%s; the nearest that it restores is %s", reason, strings.Join(neighbors, " or "))
}

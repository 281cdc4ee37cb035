package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// addPoint stores an exact cut. If none succeeds, it stores an ordinary one, so that merges continue.
func (a *archiver) addPoint(ctx context.Context) error {
	feedID, err := a.getFeedID(ctx)
	if err != nil || feedID == 0 {
		return err
	}
	added := point{feedID: feedID, isExact: true}
	cut, cutErr := a.cluster.TakeExactCut(ctx, requestTimeout)
	added.stamp = cut.Stamp
	added.timeMs = cut.LogTime.UnixMilli()
	added.completeMs = added.timeMs
	if cutErr != nil {
		reader := openFeedReader(a.cluster.Admin, feedID)
		defer reader.close()
		found, err := reader.findPresent(ctx)
		if err != nil {
			return err
		}
		a.cluster.Progress("Stored an ordinary cut, because no exact one succeeded: " + cutErr.Error())
		added = point{feedID: feedID, stamp: found.stamp, completeMs: found.timeMs, timeMs: found.getLatestTime()}
	}
	return a.writeObject(ctx, added.getName(), nil)
}

// maintainSegments merges the shard's log segments, and deletes the segments that the retentions no longer need.
func (a *archiver) maintainSegments(ctx context.Context) error {
	points, err := a.listPoints(ctx)
	if err != nil {
		return err
	}
	bases, _, err := a.listBases(ctx)
	if err != nil {
		return err
	}
	segments, err := a.listSegments(ctx, a.options.Shard, 0, 0)
	if err != nil {
		return err
	}
	now := getRetentionTime(points)
	if len(bases) > 0 {
		oldest := bases[a.countOldBases(bases, now)]
		segments, err = a.deleteSegments(ctx, segments, func(s segment) bool {
			return s.feedID < oldest.FeedID || s.feedID == oldest.FeedID && s.end < oldest.Starts[s.shard]
		})
	}
	boundaries := selectBoundaries(points, a.options.MergeInterval)
	for len(segments) > 0 && err == nil {
		own := selectFeed(segments, segments[0].feedID)
		segments = segments[len(own):]
		// A damaged segment stops the merges, but not the deletions.
		err = errors.Join(a.deleteMergedLog(ctx, own, boundaries, now), a.mergeLog(ctx, own, boundaries))
	}
	return err
}

// getRetentionTime returns the time from which the retentions count. It stands still while the archive does, and one
// clock that is ahead cannot advance it.
func getRetentionTime(points []point) (nowMs int64) {
	if len(points) == 0 {
		return 0
	}
	return min(points[len(points)-1].timeMs, time.Now().UnixMilli())
}

// countOldBases returns how many of bases no time within the retention needs. The last one always stays.
func (a *archiver) countOldBases(bases []base, nowMs int64) (count int) {
	for count+1 < len(bases) && bases[count+1].EndTimeMs <= nowMs-a.options.Retention.Milliseconds() {
		count++
	}
	return count
}

// deleteSegments deletes those of segments for which isObsolete is true, and returns the others.
func (a *archiver) deleteSegments(
	ctx context.Context, segments []segment, isObsolete func(segment) bool,
) (remaining []segment, _ error) {
	for _, s := range segments {
		if !isObsolete(s) {
			remaining = append(remaining, s)
		} else if err := a.deleteObject(ctx, s.getName()); err != nil {
			return nil, err
		}
	}
	return remaining, nil
}

func selectKind(segments []segment, isMerged bool) []segment {
	return slices.DeleteFunc(slices.Clone(segments), func(s segment) bool { return s.isMerged != isMerged })
}

// deleteMergedLog deletes the log segments of one feed up to the last merged boundary before the log retention.
func (a *archiver) deleteMergedLog(ctx context.Context, segments []segment, boundaries []point, nowMs int64) error {
	mergedEnd := findEnd(selectKind(segments, true))
	var limit wire.Stamp
	for _, p := range boundaries {
		if p.feedID == segments[0].feedID && p.stamp <= mergedEnd && p.timeMs <= nowMs-a.options.LogRetention.Milliseconds() {
			limit = p.stamp
		}
	}
	_, err := a.deleteSegments(ctx, segments, func(s segment) bool { return !s.isMerged && s.end < limit })
	return err
}

// mergeLog continues the merged segments of one feed up to the last of boundaries that its log has reached. Up to their
// end, the merged segments so have everything that the log has had.
func (a *archiver) mergeLog(ctx context.Context, segments []segment, boundaries []point) error {
	position := findEnd(selectKind(segments, true))
	log := selectKind(segments, false)
	logEnd := findEnd(log)
	for _, p := range boundaries {
		for p.feedID == segments[0].feedID && position < p.stamp && p.stamp <= logEnd {
			next := log[slices.IndexFunc(log, func(s segment) bool { return s.end > position })]
			merged := findChain(log, max(position, next.start), p.stamp)
			if merged.end < p.stamp { // A listing can miss a segment, so only a confirmed gap may be passed.
				confirmed, err := a.listSegments(ctx, a.options.Shard, p.feedID, merged.end)
				if err != nil || findChain(selectFeed(confirmed, p.feedID), merged.end, noLimit).end > merged.end {
					return err
				}
			}
			if err := a.visitWindows(ctx, merged, func(w *window) error { return a.writeMerged(ctx, p, w) }); err != nil {
				return err
			}
			position = merged.end
		}
	}
	return nil
}

// writeMerged stores w, which ends at boundary or before.
func (a *archiver) writeMerged(ctx context.Context, boundary point, w *window) error {
	w.sortEvents()
	s := segment{shard: a.options.Shard, isMerged: true, feedID: boundary.feedID, start: w.start, end: w.end}
	s.lead.firstMs = w.earliestMs
	return a.writeSegment(ctx, s, dropExpiredRecords(w.events, min(boundary.timeMs, time.Now().UnixMilli())))
}

// dropExpiredRecords removes the idempotency records that have expired at timeMs, except for one with the shortest
// retention, which a restore must know.
func dropExpiredRecords(events []wire.Event, timeMs int64) []wire.Event {
	var shortestRetentionMs uint64
	return slices.DeleteFunc(events, func(event wire.Event) bool {
		if event.IsIdempotencyRecord && (shortestRetentionMs == 0 || event.Revision < shortestRetentionMs) {
			shortestRetentionMs = event.Revision
			return false
		}
		return event.IsIdempotencyRecord && event.ExpiresAt <= timeMs
	})
}

// deleteOldBases deletes the bases and the points that the retentions no longer need.
func (a *archiver) deleteOldBases(ctx context.Context) error {
	points, err := a.listPoints(ctx)
	if err != nil {
		return err
	}
	bases, unusableIDs, err := a.listBases(ctx)
	if err != nil || len(bases) == 0 {
		return err
	}
	now := getRetentionTime(points)
	oldCount := a.countOldBases(bases, now)
	oldest := bases[oldCount]
	obsoleteIDs := slices.DeleteFunc(unusableIDs, func(id string) bool { return id > bases[len(bases)-1].ID })
	for _, old := range bases[:oldCount] {
		obsoleteIDs = append(obsoleteIDs, old.ID)
	}
	for _, id := range obsoleteIDs {
		if err := a.deleteBase(ctx, id); err != nil {
			return err
		}
	}
	boundaries := selectBoundaries(points, a.options.MergeInterval)
	// Newest first, because the deletion of a boundary would make the next point one.
	for _, p := range slices.Backward(points) {
		precedesBases := p.feedID < oldest.FeedID || p.feedID == oldest.FeedID && p.stamp < oldest.End
		isAfterLog := p.timeMs <= now-(a.options.LogRetention+a.options.MergeInterval).Milliseconds()
		if isAfterLog && (precedesBases || !slices.Contains(boundaries, p)) {
			if err := a.deleteObject(ctx, p.getName()); err != nil {
				return err
			}
		}
	}
	return nil
}

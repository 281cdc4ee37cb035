package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// targetSegmentBytes ends a log segment before its interval has passed.
	targetSegmentBytes = 16 << 20
	// maxExpiryCount is the attempts after which a position counts as lost. A replica that has it may be restarting.
	maxExpiryCount = 3
)

// recorder copies the events of one shard from the feed to log segments.
type recorder struct {
	*archiver
	// expiryCount is the consecutive attempts that have found expiredPosition expired.
	expiredPosition watch.Cursor
	expiryCount     int
}

type pendingSegment struct {
	segment
	events    []wire.Event
	byteCount int
}

// recordEvents continues the shard's last segment, and returns only an error.
func (r *recorder) recordEvents(ctx context.Context) error {
	feedID, err := r.ensureFeed(ctx)
	if err != nil {
		return err
	}
	segments, err := r.listSegments(ctx, r.options.Shard, feedID, 0)
	if err != nil {
		return err
	}
	reader := openFeedReader(r.cluster.Admin, feedID)
	defer reader.close()
	last := watch.Cursor{FeedID: feedID, Stamp: findEnd(selectFeed(segments, feedID))}
	if last != r.expiredPosition {
		r.expiredPosition = last
		r.expiryCount = 0
	}
	position := last.Stamp
	if position == 0 || r.expiryCount >= maxExpiryCount {
		found, err := reader.findPresent(ctx)
		if err != nil {
			return err
		}
		if position != 0 {
			r.cluster.Progress(fmt.Sprintf("The archive has a gap until %s, because the feed has dropped events; "+
				"a new base backup follows", formatTime(found.timeMs)))
		}
		position = found.stamp
	}
	reader.startStream(r.getShardSpan(r.options.Shard), position)

	// One segment is uploaded while the next one fills.
	uploads := make(chan pendingSegment)
	steps, ctx := errgroup.WithContext(ctx)
	steps.Go(func() error {
		defer close(uploads)
		return r.collectSegments(ctx, reader, position, uploads)
	})
	steps.Go(func() error {
		for pending := range uploads {
			if err := r.writeSegment(ctx, pending.segment, pending.events); err != nil {
				return err
			}
		}
		return nil
	})
	err = steps.Wait()
	if errors.Is(err, watch.ErrCursorExpired) {
		r.expiryCount++
	}
	return err
}

// collectSegments finds the present in each segment interval, and ends a segment once the stream has passed it.
func (r *recorder) collectSegments(
	ctx context.Context, reader *feedReader, position wire.Stamp, uploads chan<- pendingSegment,
) error {
	open := pendingSegment{segment: segment{shard: r.options.Shard, feedID: reader.feedID, start: position}}
	endSegment := func(end wire.Stamp) {
		open.end = end
		select {
		case uploads <- open:
		case <-ctx.Done():
		}
		open = pendingSegment{segment: segment{shard: open.shard, feedID: open.feedID, start: end}}
	}
	var goal present
	timer := time.NewTimer(0)
	defer timer.Stop()
	for reader.requestBatch(); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-timer.C:
			reader.requestPresent()
		case goal = <-reader.presents:
			if goal.err != nil {
				return goal.err
			}
			reader.advanceStream(goal.stamp)
		case next := <-reader.batches:
			if next.err != nil {
				return next.err
			}
			for index := range next.Events {
				event := &next.Events[index]
				if count := len(open.events); open.byteCount >= targetSegmentBytes && open.events[count-1].Stamp < event.Stamp {
					endSegment(event.Stamp - 1)
				}
				open.events = append(open.events, *event)
				open.byteCount += getEventSize(event)
			}
			if goal.stamp != 0 && next.Cursor.Stamp >= goal.stamp {
				open.completeMs = goal.timeMs
				open.latestMs = goal.getLatestTime()
				open.acceptedMs = goal.acceptedMs
				endSegment(next.Cursor.Stamp)
				timer.Reset(r.options.SegmentInterval - time.Since(goal.requestTime))
				goal = present{}
			}
			reader.requestBatch()
		}
	}
	return context.Cause(ctx)
}

package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// baseKeeper takes a base backup whenever the newest one is too old, or no chain continues it.
type baseKeeper struct {
	tracker
	// isClean is set while no earlier attempt can have left files.
	isClean bool
}

func (k *baseKeeper) renewBase(ctx context.Context) error {
	if !k.isClean {
		if err := k.deleteUnusableBases(ctx); err != nil {
			return err
		}
		k.isClean = true
	}
	if err := k.followChains(ctx); err != nil {
		return err
	}
	if k.newest.ID != "" && !k.hasGap && k.completeMs-k.newest.EndTimeMs < k.options.BaseInterval.Milliseconds() {
		waitFor(ctx, k.options.SegmentInterval*reportIntervalFactor)
		return nil
	}
	waitFor(ctx, k.options.SegmentInterval) // Shards that have just started write their first segments.
	created, err := k.findStarts(ctx)
	if err != nil {
		return err
	}
	if shard := slices.Index(created.Starts, 0); shard >= 0 {
		return fmt.Errorf("shard %d/%d has recorded nothing of the current feed", shard+1, len(created.Starts))
	}
	k.isClean = false
	if err := k.createBase(ctx, created); err != nil {
		return err
	}
	k.isClean = true
	return nil
}

func (k *baseKeeper) deleteUnusableBases(ctx context.Context) error {
	_, unusableIDs, err := k.listBases(ctx)
	for _, id := range unusableIDs {
		err = errors.Join(err, k.deleteBase(ctx, id))
	}
	return err
}

// findStarts returns a base with the feed, and the end of each shard in it. That is 0 for a shard that has not begun.
func (k *baseKeeper) findStarts(ctx context.Context) (created base, err error) {
	created.Starts = make([]wire.Stamp, len(k.ShardStarts))
	created.FeedID, err = k.getFeedID(ctx)
	if err != nil {
		return created, err
	}
	return created, k.visitShards(ctx, MaxShardCount, func(ctx context.Context, shard int) error {
		segments, err := k.listSegments(ctx, shard, created.FeedID, 0)
		created.Starts[shard] = findEnd(selectFeed(segments, created.FeedID))
		return err
	})
}

// createBase completes and stores created. The present before the backup gives the ID, and that after it the end. The
// second search also fails if a forced recovery has restarted the feed meanwhile.
func (k *baseKeeper) createBase(ctx context.Context, created base) error {
	reader := openFeedReader(k.cluster.Admin, created.FeedID)
	defer reader.close()
	start, err := reader.findPresent(ctx)
	if err != nil {
		return err
	}
	created.ID = fmt.Sprintf("%016x-%016x-%016x", created.FeedID, uint64(start.stamp), time.Now().UnixNano())
	if err := k.writeObject(ctx, basePrefix+created.ID+startedExtension, nil); err != nil {
		return err
	}
	totals, err := k.cluster.CreateBackup(ctx, k.getBaseStore(created.ID))
	if err != nil {
		return err
	}
	end, err := reader.findPresent(ctx)
	if err != nil {
		return err
	}
	created.End = max(end.stamp, slices.Max(created.Starts))
	created.EndTimeMs = end.timeMs
	if err := k.writeObject(ctx, basePrefix+created.ID+baseExtension, encodeCheckedDocument(&created)); err != nil {
		return err
	}
	k.cluster.Progress(fmt.Sprintf("Stored a base backup of %s for the times from %s", totals, formatTime(end.timeMs)))
	return nil
}

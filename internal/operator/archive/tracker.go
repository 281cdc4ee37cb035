package archive

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// reportIntervalFactor is the segment intervals between two reports to the catalog.
const reportIntervalFactor = 5

// tracker follows the chains from the newest base, and lists only the segments that are new.
type tracker struct {
	*archiver
	// newest is the zero value while the archive has no base.
	newest base
	// positions has the end of each shard's chain from newest.
	positions []wire.Stamp
	// completeMs is the latest time that newest and its chains restore, or 0.
	completeMs int64
	hasGap     bool
}

func (t *tracker) followChains(ctx context.Context) error {
	bases, _, err := t.listBases(ctx)
	if err != nil || len(bases) == 0 {
		*t = tracker{archiver: t.archiver}
		return err
	}
	if newest := bases[len(bases)-1]; newest.ID != t.newest.ID {
		*t = tracker{archiver: t.archiver, newest: newest, positions: newest.Starts}
	}
	listed, err := t.listTail(ctx, t.newest.FeedID, t.positions)
	if err != nil {
		return err
	}
	t.positions = listed.ends
	t.hasGap = slices.Contains(listed.gaps, true)
	if stamp, completeMs := listed.findCut(); stamp >= t.newest.End {
		t.completeMs = cmp.Or(completeMs, t.completeMs) // The cluster time can step back.
	}
	return nil
}

// reportProgress tells the catalog how far the archive is restorable.
func (t *tracker) reportProgress(ctx context.Context) error {
	if err := t.followChains(ctx); err != nil || t.completeMs == 0 {
		return err
	}
	return t.cluster.Admin.ReportArchivedTime(ctx, time.UnixMilli(t.completeMs))
}

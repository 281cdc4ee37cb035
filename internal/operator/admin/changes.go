package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// cutsPerRequest keeps a request with keys of the largest size below the frame limit, and bounds the
// concurrent handoffs of a bulk split. See journal/design/catalog.md.
const cutsPerRequest = 512

// Cut is a route boundary.
type Cut struct {
	Key []byte
	// Group receives the piece that starts at Key. Zero leaves it on its current group.
	Group keyspace.GroupID
	// PinnedUntil, if set, keeps the scheduler from merging the piece before that time.
	PinnedUntil time.Time
	// IsTemporary lets the scheduler move data to remove the cut, as it does for its own and for pinned ones.
	IsTemporary bool
}

// Split makes each key a route boundary, moves the pieces that name a group, and waits for the
// handoffs. Any number of cuts is allowed; up to 512 are one catalog version. A cut at an existing
// boundary only moves or pins.
func (c *Client) Split(ctx context.Context, cuts []Cut) (documents.Change, error) {
	// In descending order each request cuts the part that stays, so no key moves twice.
	cuts = slices.Clone(cuts)
	slices.SortStableFunc(cuts, func(a, b Cut) int { return bytes.Compare(b.Key, a.Key) })
	total := documents.Change{}
	remainingCount := len(cuts)
	for batch := range slices.Chunk(cuts, cutsPerRequest) {
		split := &pb.SplitRoutes{}
		for _, cut := range batch {
			split.Cuts = append(split.Cuts, &pb.RouteCut{
				Key: cut.Key, Group: uint32(cut.Group), PinnedUntilMs: max(cut.PinnedUntil.UnixMilli(), 0),
				Temporary: cut.IsTemporary,
			})
		}
		step, err := c.applyChange(ctx, &pb.ManualChangeRequest{Action: &pb.ManualChangeRequest_Split{Split: split}})
		total.Version = max(total.Version, step.Version)
		total.HandoffCount += step.HandoffCount
		if err != nil {
			return total, err
		}
		remainingCount -= len(batch)
		if remainingCount > 0 {
			c.reportProgress(fmt.Sprintf("%d of %d cuts are done", len(cuts)-remainingCount, len(cuts)))
		}
	}
	return total, nil
}

// Move moves the route that contains key to group, and waits for the handoff.
func (c *Client) Move(ctx context.Context, key []byte, group keyspace.GroupID) (documents.Change, error) {
	move := &pb.RouteCut{Key: key, Group: uint32(group)}
	return c.applyChange(ctx, &pb.ManualChangeRequest{Action: &pb.ManualChangeRequest_Move{Move: move}})
}

// Merge removes the route boundary at key. If the two routes are on different groups, it first
// moves the smaller one.
func (c *Client) Merge(ctx context.Context, key []byte) (documents.Change, error) {
	for handoffCount := 0; ; handoffCount++ {
		step, err := c.applyChange(ctx, &pb.ManualChangeRequest{Action: &pb.ManualChangeRequest_Merge{Merge: key}})
		if err != nil || step.HandoffCount == 0 {
			return documents.Change{Version: step.Version, HandoffCount: handoffCount}, err
		}
	}
}

// applyChange repeats request while an earlier handoff blocks it, and waits for its own handoffs.
func (c *Client) applyChange(
	ctx context.Context, request *pb.ManualChangeRequest,
) (change documents.Change, err error) {
	request.RequestId = c.newRequestID()
	err = c.waitUntil(ctx, func() (string, error) {
		response, err := callCatalog(ctx, c, api.ChangeManually, request)
		change.Version = response.GetVersion()
		return response.GetBlockedBy(), err
	})
	if err != nil || change.Version == 0 {
		return change, err
	}
	query := &pb.GetChangeProgressRequest{Version: change.Version}
	var cancelled []*pb.Route
	err = c.waitUntil(ctx, func() (string, error) {
		progress, err := callCatalog(ctx, c, api.GetChangeProgress, query)
		change.HandoffCount = max(change.HandoffCount, int(progress.GetHandoffCount()))
		cancelled = append(cancelled, progress.GetCancelled()...)
		if progress.GetPendingCount() == 0 {
			return "", err
		}
		query = &pb.GetChangeProgressRequest{Version: change.Version, KnownVersion: progress.CatalogVersion}
		return fmt.Sprintf("version %d is committed; %d of its %d handoffs are in progress and have copied %d bytes",
			change.Version, progress.PendingCount, change.HandoffCount, progress.ImportedBytes), nil
	})
	if err == nil && len(cancelled) > 0 {
		route := cancelled[0].Decode()
		err = fmt.Errorf("the handoff was cancelled: %s did not move to group %d in time, so it stays on group %d; "+
			"check both groups and the target's free disk space with \"hollowbrook status\", and the source's log",
			route.Span, route.Group, route.SourceGroup)
	}
	return change, err
}

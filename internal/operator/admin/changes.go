package admin

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// cutsPerRequest keeps a request with keys of the largest size below the frame limit, and bounds the
// concurrent handoffs of a bulk split. See journal/catalog.md.
const cutsPerRequest = 512

// Cut is a route boundary.
type Cut struct {
	Key []byte
	// Group receives the piece that starts at Key. Zero leaves it on its current group.
	Group keyspace.GroupID
	// PinnedUntil, if set, keeps the scheduler from merging the piece before that time.
	PinnedUntil time.Time
}

// Split makes each key a route boundary, moves the pieces that name a group, and waits for the
// handoffs. Any number of cuts is allowed; up to 512 are one catalog version. A cut at an existing
// boundary only moves or pins.
func (c *Client) Split(ctx context.Context, cuts []Cut) (Change, error) {
	// In descending order each request cuts the part that stays, so no key moves twice.
	cuts = slices.Clone(cuts)
	slices.SortStableFunc(cuts, func(a, b Cut) int { return bytes.Compare(b.Key, a.Key) })
	total, remainingCount := Change{}, len(cuts)
	for batch := range slices.Chunk(cuts, cutsPerRequest) {
		split := &pb.SplitRoutes{}
		for _, cut := range batch {
			split.Cuts = append(split.Cuts, &pb.RouteCut{Key: cut.Key, Group: uint32(cut.Group), PinnedUntilMs: max(cut.PinnedUntil.UnixMilli(), 0)})
		}
		step, err := c.applyChange(ctx, &pb.ManualChangeRequest{Action: &pb.ManualChangeRequest_Split{Split: split}})
		total.Version, total.HandoffCount = max(total.Version, step.Version), total.HandoffCount+step.HandoffCount
		if err != nil {
			return total, err
		}
		if remainingCount -= len(batch); remainingCount > 0 {
			c.reportProgress(fmt.Sprintf("%d of %d cuts are done", len(cuts)-remainingCount, len(cuts)))
		}
	}
	return total, nil
}

// Move moves the route that contains key to group, and waits for the handoff.
func (c *Client) Move(ctx context.Context, key []byte, group keyspace.GroupID) (Change, error) {
	move := &pb.RouteCut{Key: key, Group: uint32(group)}
	return c.applyChange(ctx, &pb.ManualChangeRequest{Action: &pb.ManualChangeRequest_Move{Move: move}})
}

// Merge removes the route boundary at key. If the two routes are on different groups, it first
// moves the smaller one.
func (c *Client) Merge(ctx context.Context, key []byte) (Change, error) {
	for handoffCount := 0; ; handoffCount++ {
		step, err := c.applyChange(ctx, &pb.ManualChangeRequest{Action: &pb.ManualChangeRequest_Merge{Merge: key}})
		if err != nil || step.HandoffCount == 0 {
			return Change{Version: step.Version, HandoffCount: handoffCount}, err
		}
	}
}

// Preparation describes a span that is about to become hot.
type Preparation struct {
	Span       keyspace.Span
	GroupCount int
	Until      time.Time
	// SampleKeys holds keys that represent the expected load, such as the span's stored keys. The cuts
	// are their quantiles. With fewer than GroupCount, the cuts divide the span's bounds evenly.
	SampleKeys [][]byte
}

// Prepare cuts a span into GroupCount pieces, puts each on another of the least loaded groups, and
// pins them against merging. It waits for the handoffs.
func (c *Client) Prepare(ctx context.Context, preparation Preparation) (Change, error) {
	span := preparation.Span
	status, err := c.GetStatus(ctx)
	if err != nil {
		return Change{}, err
	}
	groups := slices.DeleteFunc(status.Groups, func(group GroupStatus) bool { return group.State != GroupActive || group.Leader == "" })
	if preparation.GroupCount < 1 || preparation.GroupCount > len(groups) {
		return Change{}, fmt.Errorf("the group count is %d, but it must be from 1 to %d, the number of active groups with a leader", preparation.GroupCount, len(groups))
	}
	starts, err := divideSpan(span, preparation.GroupCount, preparation.SampleKeys)
	if err != nil {
		return Change{}, err
	}
	slices.SortStableFunc(groups, func(a, b GroupStatus) int {
		return cmp.Or(cmp.Compare(int(a.Utilization*10), int(b.Utilization*10)), cmp.Compare(a.RouteCount, b.RouteCount))
	})
	cuts, err := c.assignPieces(ctx, span, starts, groups)
	if err != nil {
		return Change{}, err
	}
	for index := range cuts {
		cuts[index].PinnedUntil = preparation.Until
	}
	if len(span.End) > 0 {
		cuts = append(cuts, Cut{Key: span.End})
	}
	return c.Split(ctx, cuts)
}

// assignPieces returns a cut at each of starts, and at each existing boundary in span so that the
// route after it follows the piece that contains it.
func (c *Client) assignPieces(ctx context.Context, span keyspace.Span, starts [][]byte, groups []GroupStatus) ([]Cut, error) {
	routes, _, err := c.ListRoutes(ctx, 0)
	if err != nil {
		return nil, err
	}
	var cuts []Cut
	for index, start := range starts {
		cuts = append(cuts, Cut{Key: start, Group: groups[index].ID})
	}
	for _, route := range routes {
		if index, found := slices.BinarySearchFunc(starts, route.Start, bytes.Compare); !found && span.Contains(route.Start) {
			cuts = append(cuts, Cut{Key: route.Start, Group: groups[index-1].ID})
		}
	}
	return cuts, nil
}

// applyChange repeats request while an earlier handoff blocks it, and waits for its own handoffs.
func (c *Client) applyChange(ctx context.Context, request *pb.ManualChangeRequest) (change Change, err error) {
	request.RequestId = c.newRequestID()
	err = c.waitUntil(ctx, func() (string, error) {
		response, err := callCatalog(ctx, c, api.ChangeManually, request)
		change.Version = response.GetVersion()
		return response.GetBlockedBy(), err
	})
	if err != nil || change.Version == 0 {
		return change, err
	}
	var progress *pb.ChangeProgress
	err = c.waitUntil(ctx, func() (string, error) {
		progress, err = callCatalog(ctx, c, api.GetChangeProgress, &pb.GetChangeProgressRequest{Version: change.Version})
		if progress.GetPendingCount() == 0 {
			return "", err
		}
		return fmt.Sprintf("version %d is committed; %d of its %d handoffs are in progress and have copied %d bytes",
			change.Version, progress.PendingCount, progress.HandoffCount, progress.ImportedBytes), nil
	})
	change.HandoffCount = int(progress.GetHandoffCount())
	if cancelled := progress.GetCancelled(); err == nil && len(cancelled) > 0 {
		route := cancelled[0].Decode()
		err = fmt.Errorf("the handoff was cancelled: group %d did not take over %s in time, so it stays on group %d; check the group with \"hollowbrook status\"",
			route.Group, route.Span, route.SourceGroup)
	}
	return change, err
}

package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// SetRestoreBounds makes every revision that the cluster issues afterwards exceed revision, and fences the runs of a
// restore before epoch. It also tells the groups that the idempotency records of all earlier writes had only
// retention, unless that is 0. A group that is added later inherits all three with its first handoff.
func (c *Client) SetRestoreBounds(ctx context.Context, revision uint64, retention time.Duration, epoch uint64) error {
	hasBounds := map[keyspace.GroupID]bool{}
	// A group that is added meanwhile may receive keys from one that lacks the bounds.
	for previousCount := -1; len(hasBounds) > previousCount; {
		previousCount = len(hasBounds)
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, group := range status.Groups {
			if hasBounds[group.ID] {
				continue
			}
			request := &pb.RaiseRevisionRequest{
				Group: uint32(group.ID), Revision: revision, RestoreEpoch: epoch,
				MaxIdempotencyRetentionMs: retention.Milliseconds(),
			}
			if _, err := rpc.Invoke(ctx, rpc.NewGroup(c.calls, group.ListAddresses(), attemptTimeout), api.RaiseRevision,
				request, c.config.CallTimeout); err != nil {
				return fmt.Errorf("raise the revisions of group %d: %w", group.ID, err)
			}
			hasBounds[group.ID] = true
		}
	}
	return nil
}

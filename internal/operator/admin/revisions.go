package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// SetRestoreBounds makes every revision that the cluster issues afterwards exceed revision. It also tells the groups
// that the idempotency records of all earlier writes had only retention, unless that is 0. A group that is added later
// inherits both with its first handoff.
func (c *Client) SetRestoreBounds(ctx context.Context, revision uint64, retention time.Duration) error {
	status, err := c.GetStatus(ctx)
	for _, group := range status.Groups {
		request := &pb.RaiseRevisionRequest{Revision: revision, MaxIdempotencyRetentionMs: retention.Milliseconds()}
		if _, err := rpc.Invoke(ctx, rpc.NewGroup(c.calls, group.ListAddresses(), attemptTimeout), api.RaiseRevision,
			request, c.config.CallTimeout); err != nil {
			return fmt.Errorf("raise the revisions of group %d: %w", group.ID, err)
		}
	}
	return err
}

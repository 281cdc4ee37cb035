package admin

import (
	"context"
	"fmt"
	"math"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// RaiseRevisions makes every revision that the cluster issues afterwards exceed revision. A group
// that is added later inherits the bound with its first handoff.
func (c *Client) RaiseRevisions(ctx context.Context, revision uint64) error {
	status, err := c.GetStatus(ctx)
	for _, group := range status.Groups {
		// A restore may just have lowered the retention, which reaches a group only with its next report.
		retentionMs := int64(math.Ceil(status.IdempotencyRetentionSeconds * 1000))
		request := &pb.RaiseRevisionRequest{Revision: revision, MaxIdempotencyRetentionMs: retentionMs}
		if _, err := rpc.Invoke(ctx, rpc.NewGroup(c.calls, group.ListAddresses(), attemptTimeout), api.RaiseRevision,
			request, c.config.CallTimeout); err != nil {
			return fmt.Errorf("raise the revisions of group %d: %w", group.ID, err)
		}
	}
	return err
}

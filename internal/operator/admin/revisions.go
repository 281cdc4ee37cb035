package admin

import (
	"context"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// RaiseRevisions makes every revision that the cluster issues afterwards exceed revision. A group
// that is added later inherits the bound with its first handoff.
func (c *Client) RaiseRevisions(ctx context.Context, revision uint64) error {
	status, err := c.GetStatus(ctx)
	for _, group := range status.Groups {
		request := &pb.RaiseRevisionRequest{Revision: revision}
		if _, err := rpc.Invoke(ctx, rpc.NewGroup(c.calls, group.listAddresses(), attemptTimeout), api.RaiseRevision,
			request, c.config.CallTimeout); err != nil {
			return fmt.Errorf("raise the revisions of group %d: %w", group.ID, err)
		}
	}
	return err
}

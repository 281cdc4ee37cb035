package admin

import (
	"context"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// ChangeUser commits change, and sets its request ID. Servers apply it with their next heartbeat.
func (c *Client) ChangeUser(ctx context.Context, change *pb.UserChange) error {
	change.RequestId = c.newRequestID()
	_, err := callCatalog(ctx, c, api.ChangeUser, change)
	return err
}

// WaitForUsers waits until every node and gateway that reaches the catalog enforces the current users. It returns the
// servers that cannot confirm that.
func (c *Client) WaitForUsers(ctx context.Context) (silentServers []string, err error) {
	err = c.waitForStatus(ctx, func(status documents.Status) string {
		silentServers = status.SilentServers
		if len(status.OutdatedServers) == 0 {
			return ""
		}
		return fmt.Sprintf("waiting until %s enforces the change", status.OutdatedServers[0])
	})
	return silentServers, err
}

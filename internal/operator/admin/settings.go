package admin

import (
	"context"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// SetRetentions changes the retentions that are not nil: of idempotency records, and of decisions and old
// route versions.
func (c *Client) SetRetentions(ctx context.Context, idempotency, history *time.Duration) error {
	request := &pb.UpdateSettingsRequest{RequestId: c.newRequestID()}
	if idempotency != nil {
		request.IdempotencyRetentionMs = new(idempotency.Milliseconds())
	}
	if history != nil {
		request.HistoryRetentionMs = new(history.Milliseconds())
	}
	_, err := callCatalog(ctx, c, api.UpdateSettings, request)
	return err
}

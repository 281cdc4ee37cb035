package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// SetLeaderZones makes the catalog keep all leaders in zones, or in all zones if that is empty. It does not wait for
// the transfers.
func (c *Client) SetLeaderZones(ctx context.Context, zones []string) error {
	request := &pb.UpdateSettingsRequest{RequestId: c.newRequestID(), LeaderZones: &pb.ZoneList{Names: zones}}
	_, err := callCatalog(ctx, c, api.UpdateSettings, request)
	return err
}

// SetRetentions changes the retentions that are not nil: of idempotency records, and of decisions and old
// route versions. It waits until the former applies to every key.
func (c *Client) SetRetentions(ctx context.Context, idempotency, history *time.Duration) error {
	request := &pb.UpdateSettingsRequest{RequestId: c.newRequestID()}
	if idempotency != nil {
		request.IdempotencyRetentionMs = new(idempotency.Milliseconds())
	}
	if history != nil {
		request.HistoryRetentionMs = new(history.Milliseconds())
	}
	if _, err := callCatalog(ctx, c, api.UpdateSettings, request); err != nil || idempotency == nil {
		return err
	}
	// Any other group gets the settings with its first keys.
	return c.waitForStatus(ctx, func(status documents.Status) string {
		// No earlier retention is shorter than such a one, so a group that is down already keeps its records long enough.
		isShortest := status.IdempotencyRetentionSeconds <= status.ShortestIdempotencyRetentionSeconds
		for _, group := range status.Groups {
			if group.LacksSettings && status.MayStoreKeys(group) && (group.Leader != "" || !isShortest) {
				return fmt.Sprintf("the retention is stored, but group %d has not applied it", group.ID)
			}
		}
		return ""
	})
}

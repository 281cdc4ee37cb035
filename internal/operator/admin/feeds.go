package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// CreateFeed adds a feed, unless an equal one exists, and waits until every group records it. Without a retention, its
// events are only in memory.
func (c *Client) CreateFeed(ctx context.Context, name string, prefix []byte, retention time.Duration) error {
	return c.createFeed(ctx, &pb.Feed{Name: name, Prefix: prefix, RetentionMs: retention.Milliseconds()})
}

// CheckArchiveSupport returns an error below [version.Archives], where a catalog may ignore the fields of archives.
func (c *Client) CheckArchiveSupport(ctx context.Context) error {
	status, err := c.GetStatus(ctx)
	if err == nil && !version.Archives.IsEnabled(status.ClusterVersion) {
		return fmt.Errorf("archives and standbys need cluster version %d, but the cluster has version %d; "+
			"finish the upgrade", version.Archives, status.ClusterVersion)
	}
	return err
}

// CreateArchiveFeed is CreateFeed for all keys and their idempotency records.
func (c *Client) CreateArchiveFeed(ctx context.Context, name string, retention time.Duration) error {
	if err := c.CheckArchiveSupport(ctx); err != nil {
		return err
	}
	return c.createFeed(ctx, &pb.Feed{Name: name, RetentionMs: retention.Milliseconds(), IsArchive: true})
}

// ReportArchivedTime records the cluster time up to which the archive is restorable.
func (c *Client) ReportArchivedTime(ctx context.Context, archived time.Time) error {
	request := &pb.ReportProgressRequest{RequestId: c.newRequestID(), ArchivedTimeMs: archived.UnixMilli()}
	_, err := callCatalog(ctx, c, api.ReportProgress, request)
	return err
}

func (c *Client) createFeed(ctx context.Context, created *pb.Feed) error {
	name := created.Name
	request := &pb.UpdateSettingsRequest{RequestId: c.newRequestID(), CreateFeed: created}
	if _, err := callCatalog(ctx, c, api.UpdateSettings, request); err != nil {
		return err
	}
	status, err := c.GetStatus(ctx)
	if err == nil && status.FindFeed(name) == nil { // A catalog of release 0.2.0 ignores the field.
		return fmt.Errorf("the catalog has no feed %q after its creation; feeds need release 0.3.0 on all nodes", name)
	}
	return c.waitForStatus(ctx, func(status documents.Status) string {
		for _, group := range status.Groups {
			if group.LacksSettings && status.MayStoreKeys(group) {
				return fmt.Sprintf("the feed is stored, but group %d has not started it", group.ID)
			}
		}
		return ""
	})
}

// RemoveFeed removes a feed. Each group drops its events once it learns of that.
func (c *Client) RemoveFeed(ctx context.Context, name string) error {
	if name == "" {
		return fmt.Errorf("the cluster has no feed %q", name)
	}
	request := &pb.UpdateSettingsRequest{RequestId: c.newRequestID(), RemoveFeed: name}
	_, err := callCatalog(ctx, c, api.UpdateSettings, request)
	return err
}

package admin

import (
	"context"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// ClusterSettings is the document of the settings command, and a part of [Status].
type ClusterSettings struct {
	// ClusterVersion is the newest set of formats that every member supports.
	ClusterVersion              uint32  `json:"cluster_version"`
	IdempotencyRetentionSeconds float64 `json:"idempotency_retention_seconds"`
	HistoryRetentionSeconds     float64 `json:"history_retention_seconds"`
	// RestoringBackup is the manifest hash of the backup whose restore has not finished.
	RestoringBackup string `json:"restoring_backup,omitempty"`
}

// NewClusterSettings returns the JSON form of settings.
func NewClusterSettings(settings *pb.ClusterSettings) ClusterSettings {
	return ClusterSettings{
		ClusterVersion:              settings.GetClusterVersion(),
		IdempotencyRetentionSeconds: float64(settings.GetIdempotencyRetentionMs()) / 1000,
		HistoryRetentionSeconds:     float64(settings.GetHistoryRetentionMs()) / 1000,
		RestoringBackup:             settings.GetRestoringBackup(),
	}
}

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

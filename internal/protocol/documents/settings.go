package documents

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// DefaultReplacementDelay is longer than a reboot, so that one does not cause a copy of a replica.
const DefaultReplacementDelay = 5 * time.Minute

// ClusterSettings is the document of the settings command, and a part of [Status].
type ClusterSettings struct {
	// ClusterVersion is the newest set of formats that every member supports.
	ClusterVersion              uint32  `json:"cluster_version"`
	IdempotencyRetentionSeconds float64 `json:"idempotency_retention_seconds"`
	HistoryRetentionSeconds     float64 `json:"history_retention_seconds"`
	// ShortestIdempotencyRetentionSeconds is the lowest value that the idempotency retention has had.
	ShortestIdempotencyRetentionSeconds float64 `json:"shortest_idempotency_retention_seconds"`
	// RestoringBackup is the manifest hash of the backup whose restore has not finished.
	RestoringBackup string `json:"restoring_backup,omitempty"`
	// RestoreEpoch increases when a restore begins, resumes or finishes.
	RestoreEpoch uint64 `json:"restore_epoch,omitempty"`
	// RestoreHasPlaceholders is set if no key of RestoringBackup can have been stored before its placeholders.
	RestoreHasPlaceholders bool `json:"restore_has_placeholders,omitempty"`
}

// NewClusterSettings returns the JSON form of settings.
func NewClusterSettings(settings *pb.ClusterSettings) ClusterSettings {
	return ClusterSettings{
		ClusterVersion:              settings.GetClusterVersion(),
		IdempotencyRetentionSeconds: float64(settings.GetIdempotencyRetentionMs()) / 1000,
		HistoryRetentionSeconds:     float64(settings.GetHistoryRetentionMs()) / 1000,
		RestoringBackup:             settings.GetRestoringBackup(),
		RestoreEpoch:                settings.GetRestoreEpoch(),
		RestoreHasPlaceholders:      settings.GetRestoringBackup() != "" && settings.GetRestoreHasPlaceholders(),

		ShortestIdempotencyRetentionSeconds: float64(settings.GetShortestIdempotencyRetentionMs()) / 1000,
	}
}

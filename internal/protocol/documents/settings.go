package documents

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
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
	// LeaderZones should have all leaders. If it is empty, all zones have some.
	LeaderZones []string `json:"leader_zones,omitempty"`
	// ShortestIdempotencyRetentionSeconds is the lowest value that the idempotency retention has had.
	ShortestIdempotencyRetentionSeconds float64 `json:"shortest_idempotency_retention_seconds"`
	// RestoringBackup is the manifest hash of the backup whose restore has not finished.
	RestoringBackup string `json:"restoring_backup,omitempty"`
	// RestoreEpoch increases when a restore begins, resumes or finishes.
	RestoreEpoch uint64 `json:"restore_epoch,omitempty"`
	// RestoreHasPlaceholders is set if no key of RestoringBackup can have been stored before its placeholders.
	RestoreHasPlaceholders bool   `json:"restore_has_placeholders,omitempty"`
	Feeds                  []Feed `json:"feeds,omitempty"`
	// Standby is nil unless the unfinished restore follows an archive.
	Standby *Standby `json:"standby,omitempty"`
}

// Feed is one feed of the cluster.
type Feed struct {
	Name string `json:"name"`
	// Prefix has the escapes of [keyspace.FormatKey].
	Prefix string `json:"prefix"`
	// RetentionSeconds is 0 for a feed in memory.
	RetentionSeconds float64 `json:"retention_seconds"`
	// Archive is nil unless the feed is that of an archive.
	Archive *ArchiveFeed `json:"archive,omitempty"`
}

// NewFeed returns the JSON form of a feed.
func NewFeed(name string, prefix []byte, retention time.Duration) Feed {
	return Feed{Name: name, Prefix: keyspace.FormatKey(prefix), RetentionSeconds: retention.Seconds()}
}

func newFeeds(feeds []*pb.Feed) (documents []Feed) {
	for _, feed := range feeds {
		retention := time.Duration(feed.GetRetentionMs()) * time.Millisecond
		document := NewFeed(feed.GetName(), feed.GetPrefix(), retention)
		if feed.GetIsArchive() {
			document.Archive = &ArchiveFeed{ID: feed.GetId()}
		}
		if timeMs := feed.GetArchivedTimeMs(); feed.GetIsArchive() && timeMs != 0 {
			document.Archive.ArchivedTime = time.UnixMilli(timeMs).UTC()
		}
		documents = append(documents, document)
	}
	return documents
}

// GetShortestRetention returns ShortestIdempotencyRetentionSeconds as a duration.
func (s *ClusterSettings) GetShortestRetention() time.Duration {
	return time.Duration(s.ShortestIdempotencyRetentionSeconds * float64(time.Second)).Round(time.Millisecond)
}

// FindFeed returns the feed called name, or nil.
func (s *ClusterSettings) FindFeed(name string) *Feed {
	for index := range s.Feeds {
		if s.Feeds[index].Name == name {
			return &s.Feeds[index]
		}
	}
	return nil
}

// NewClusterSettings returns the JSON form of settings.
func NewClusterSettings(settings *pb.ClusterSettings) ClusterSettings {
	return ClusterSettings{
		ClusterVersion:              settings.GetClusterVersion(),
		IdempotencyRetentionSeconds: float64(settings.GetIdempotencyRetentionMs()) / 1000,
		HistoryRetentionSeconds:     float64(settings.GetHistoryRetentionMs()) / 1000,
		LeaderZones:                 settings.GetLeaderZones(),
		Standby:                     newStandby(settings.GetStandby()),
		RestoringBackup:             settings.GetRestoringBackup(),
		RestoreEpoch:                settings.GetRestoreEpoch(),
		RestoreHasPlaceholders:      settings.GetRestoringBackup() != "" && settings.GetRestoreHasPlaceholders(),
		Feeds:                       newFeeds(settings.GetFeeds()),

		ShortestIdempotencyRetentionSeconds: float64(settings.GetShortestIdempotencyRetentionMs()) / 1000,
	}
}

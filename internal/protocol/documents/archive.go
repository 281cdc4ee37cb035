package documents

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// ArchiveRestorePrefix begins the [ClusterSettings.RestoringBackup] of a restore from an archive.
const ArchiveRestorePrefix = "archive "

// The lags from which status warns. Those of deploy/alerts.yaml are the same.
const (
	maxArchiveLag = time.Minute
	maxStandbyLag = 30 * time.Second
)

// ArchiveFeed is the state of the feed of an archive.
type ArchiveFeed struct {
	// ID changes in a forced recovery.
	ID uint64 `json:"id,string"`
	// ArchivedTime is the time up to which the archive has reported that it is restorable, or zero.
	ArchivedTime time.Time `json:"archived_time,omitzero"`
	// LagSeconds is the age of ArchivedTime. Only [Status] has it.
	LagSeconds float64 `json:"lag_seconds,omitzero"`
}

// Standby is the JSON form of [pb.StandbyProgress].
type Standby struct {
	FeedID          uint64          `json:"feed_id,string"`
	AppliedStamp    uint64          `json:"applied_stamp,string"`
	GoalStamp       uint64          `json:"goal_stamp,string"`
	AppliedTime     time.Time       `json:"applied_time"`
	IsPromoting     bool            `json:"promoting"`
	UsersVersion    uint64          `json:"users_version,omitempty"`
	OwnRestrictions json.RawMessage `json:"own_restrictions,omitempty"`
	// LagSeconds is the age of AppliedTime. Only [Status] has it.
	LagSeconds float64 `json:"lag_seconds,omitzero"`
}

func newStandby(progress *pb.StandbyProgress) *Standby {
	if progress == nil {
		return nil
	}
	return &Standby{
		FeedID: progress.GetFeedId(), AppliedStamp: progress.GetAppliedStamp(), GoalStamp: progress.GetGoalStamp(),
		AppliedTime: time.UnixMilli(progress.GetAppliedTimeMs()).UTC(), IsPromoting: progress.GetIsPromoting(),
		UsersVersion: progress.GetUsersVersion(), OwnRestrictions: progress.GetOwnRestrictions(),
	}
}

// FindArchive returns the state of the archive's feed, or nil.
func (s *ClusterSettings) FindArchive() *ArchiveFeed {
	for _, feed := range s.Feeds {
		if feed.Archive != nil {
			return feed.Archive
		}
	}
	return nil
}

// SetLags sets the lags of the archive and the standby at the cluster time now.
func (s *ClusterSettings) SetLags(now time.Time) {
	if archive := s.FindArchive(); archive != nil && !archive.ArchivedTime.IsZero() {
		archive.LagSeconds = max(now.Sub(archive.ArchivedTime), 0).Seconds()
	}
	if s.Standby != nil {
		s.Standby.LagSeconds = max(now.Sub(s.Standby.AppliedTime), 0).Seconds()
	}
}

func (s *ClusterSettings) listArchiveWarnings() (warnings []string) {
	switch archive := s.FindArchive(); {
	case archive == nil:
	case archive.ArchivedTime.IsZero():
		warnings = append(warnings, `the archive restores no time yet; "hollowbrook archive run" takes its first base backup`)
	case archive.LagSeconds > maxArchiveLag.Seconds():
		warnings = append(warnings, fmt.Sprintf(`the archive ends at %s; read the output of "hollowbrook archive run" `+
			"for each shard, or remove the archive's feed", archive.ArchivedTime.Format(time.RFC3339)))
	}
	switch {
	case s.Standby == nil:
	case s.Standby.IsPromoting:
		warnings = append(warnings, "a promotion has not finished; if it was interrupted, run restore --promote again")
	case s.Standby.LagSeconds > maxStandbyLag.Seconds():
		warnings = append(warnings, fmt.Sprintf("the standby has the writes up to %s only; check restore --follow, "+
			"and the archive", s.Standby.AppliedTime.Format(time.RFC3339)))
	}
	return warnings
}

package catalog

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// DefaultHistoryRetention applies until an operator sets the history retention.
const DefaultHistoryRetention = 30 * 24 * time.Hour

// revisionTermShift is the position of the term in a revision of the settings.
const revisionTermShift = 32

// Settings returns the cluster's settings with their defaults, or nil before initialization.
func (v *View) Settings() *pb.ClusterSettings { return v.settings }

// addDefaults returns a copy of settings in which no retention and no version is zero.
func addDefaults(settings *pb.ClusterSettings) *pb.ClusterSettings {
	completed := &pb.ClusterSettings{}
	proto.Merge(completed, settings)
	completed.ClusterVersion = max(completed.ClusterVersion, 1)
	completed.HistoryRetentionMs = cmp.Or(completed.HistoryRetentionMs, DefaultHistoryRetention.Milliseconds())
	completed.IdempotencyRetentionMs = cmp.Or(completed.IdempotencyRetentionMs,
		wire.DefaultIdempotencyRetention.Milliseconds())
	completed.ShortestIdempotencyRetentionMs = cmp.Or(completed.ShortestIdempotencyRetentionMs,
		completed.IdempotencyRetentionMs)
	return completed
}

func (s *State) updateSettings(update *pb.SettingsUpdate) error {
	if expected := update.ExpectedRestoreEpoch; expected != nil && *expected != s.settings.GetRestoreEpoch() {
		return Errorf(ErrConflict, "another restore into this cluster has begun or finished meanwhile")
	}
	if err := CheckFeedUpdate(s.settings, update); err != nil {
		return err
	}
	settings := proto.CloneOf(s.settings)
	if recordProgress(settings, update) {
		s.settings = settings
		return nil
	}
	settings.Revision++
	if update.SchedulerPaused != nil {
		settings.SchedulerPaused = *update.SchedulerPaused
	}
	if update.ReplacementDelayMs != nil {
		settings.ReplacementDelayMs = *update.ReplacementDelayMs
	}
	if update.LeaderZones != nil {
		settings.LeaderZones = slices.Compact(slices.Sorted(slices.Values(update.LeaderZones.Names)))
	}
	settings.ClusterVersion = max(settings.ClusterVersion, update.GetClusterVersion())
	if settings.ClusterVersion >= version.Cluster3 {
		// Replicas that loaded different checkpoints of format 1 have different counts. The term exceeds them all.
		settings.Revision = max(settings.Revision, s.term<<revisionTermShift)
	}
	updateFeeds(settings, update, s.timeMs)
	settings.HistoryRetentionMs = cmp.Or(update.GetHistoryRetentionMs(), settings.HistoryRetentionMs)
	retentionMs := cmp.Or(update.GetIdempotencyRetentionMs(), settings.IdempotencyRetentionMs)
	settings.ShortestIdempotencyRetentionMs = min(settings.ShortestIdempotencyRetentionMs, retentionMs)
	// The update that begins a restore has the retention of the backup, which later backups must record too.
	if update.GetBeginRestore() == "" || settings.ClusterVersion < version.Cluster3 {
		settings.IdempotencyRetentionMs = retentionMs
	}
	if settings.RestoringBackup == "" && update.GetBeginRestore() != "" {
		settings.RestoreHasPlaceholders = version.RecordedPlaceholders.IsEnabled(settings.ClusterVersion)
	}
	settings.RestoringBackup = cmp.Or(settings.RestoringBackup, update.GetBeginRestore())
	if settings.RestoringBackup == update.GetFinishRestore() {
		settings.RestoringBackup = ""
		settings.Standby = nil
	}
	if settings.ClusterVersion >= version.Cluster3 && update.GetBeginRestore()+update.GetFinishRestore() != "" {
		settings.RestoreEpoch++
	}
	isStepToVersion3 := !s.detectsForcedRecovery() && settings.ClusterVersion >= version.Cluster3
	isStepToPlannedRecovery := !version.PlannedRecovery.IsEnabled(s.settings.GetClusterVersion()) &&
		version.PlannedRecovery.IsEnabled(settings.ClusterVersion)
	s.settings = settings
	if isStepToVersion3 {
		s.recordEarlierRecovery()
	}
	if isStepToPlannedRecovery {
		s.recovery.wasForcedBeforeUpgrade = s.IsForced()
	}
	return nil
}

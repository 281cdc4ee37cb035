package controller

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Both retentions have one minimum.
const (
	minRetention        = wire.MinIdempotencyRetention
	maxHistoryRetention = 10 * 365 * 24 * time.Hour
)

func newSettingsCommand(update *pb.SettingsUpdate) *pb.CatalogCommand {
	return &pb.CatalogCommand{Action: &pb.CatalogCommand_UpdateSettings{UpdateSettings: update}}
}

// newInitialSettings returns requested with a revision that groups accept. Unless it names a cluster version that
// every catalog node supports, the cluster starts at the lowest, and rises as after an upgrade.
func newInitialSettings(requested *pb.ClusterSettings) *pb.ClusterSettings {
	settings := &pb.ClusterSettings{ClusterVersion: version.MinCluster, Revision: 1}
	proto.Merge(settings, requested)
	return settings
}

// settingsService validates the changes of the cluster's settings.
type settingsService struct {
	*catalogTerm
	versions *versionRaiser
}

func (s *settingsService) planSettings(request *pb.UpdateSettingsRequest) (*pb.CatalogCommand, error) {
	if delayMs := request.GetReplacementDelayMs(); delayMs < 0 {
		return nil, catalog.Errorf(catalog.ErrInvalid, "the replacement delay of %d ms is negative", delayMs)
	}
	if err := checkRetention("idempotency", request.IdempotencyRetentionMs, wire.MaxIdempotencyRetention); err != nil {
		return nil, err
	}
	if err := s.checkLeaderZones(request.LeaderZones); err != nil {
		return nil, err
	}
	if err := checkRetention("history", request.HistoryRetentionMs, maxHistoryRetention); err != nil {
		return nil, err
	}
	update := &pb.SettingsUpdate{
		SchedulerPaused: request.SchedulerPaused, ReplacementDelayMs: request.ReplacementDelayMs,
		IdempotencyRetentionMs: request.IdempotencyRetentionMs, HistoryRetentionMs: request.HistoryRetentionMs,
		LeaderZones:  request.LeaderZones,
		BeginRestore: request.GetBeginRestore(), FinishRestore: request.GetFinishRestore(),
		ExpectedRestoreEpoch: request.ExpectedRestoreEpoch,
		CreateFeed:           request.GetCreateFeed(), RemoveFeed: request.GetRemoveFeed(),
	}
	// A replica of an earlier release would ignore the field instead of refusing the command.
	if current := s.view.Settings().GetClusterVersion(); !version.Feeds.IsEnabled(current) ||
		update.CreateFeed.GetIsArchive() && !version.Archives.IsEnabled(current) {
		if err := catalog.CheckFeedUpdate(s.view.Settings(), update); err != nil {
			return nil, err
		}
	}
	if update.CreateFeed != nil {
		if err := s.versions.admitFeed(); err != nil {
			return nil, err
		}
	}
	return newSettingsCommand(update), nil
}

func (s *settingsService) planProgress(request *pb.ReportProgressRequest) (*pb.CatalogCommand, error) {
	if request.GetArchivedTimeMs() == 0 && request.GetStandby() == nil {
		return nil, catalog.Errorf(catalog.ErrInvalid, "the report has no progress")
	}
	update := &pb.SettingsUpdate{
		ArchivedTimeMs: request.GetArchivedTimeMs(), Standby: request.GetStandby(),
		ExpectedRestoreEpoch: request.ExpectedRestoreEpoch,
	}
	// A replica of an earlier release would ignore the progress instead of refusing the command.
	return newSettingsCommand(update), catalog.CheckFeedUpdate(s.view.Settings(), update)
}

func checkRetention(name string, retentionMs *int64, maximum time.Duration) error {
	if retentionMs == nil || *retentionMs >= minRetention.Milliseconds() && *retentionMs <= maximum.Milliseconds() {
		return nil
	}
	return catalog.Errorf(catalog.ErrInvalid, "the %s retention of %d ms is outside [%s, %s]",
		name, *retentionMs, minRetention, maximum)
}

// checkLeaderZones returns an error unless the cluster can take zones, which may be nil, as its leader zones.
func (s *settingsService) checkLeaderZones(zones *pb.ZoneList) error {
	if zones == nil {
		return nil
	}
	if !version.LeaderZones.IsEnabled(s.view.Settings().GetClusterVersion()) {
		return catalog.Errorf(catalog.ErrConflict, "leader zones need cluster version %d; finish the upgrade",
			version.LeaderZones)
	}
	knownZones := map[string]bool{}
	for _, node := range s.view.ListNodes() {
		knownZones[node.Zone] = node.Zone != ""
	}
	for _, zone := range zones.Names {
		if !knownZones[zone] {
			return catalog.Errorf(catalog.ErrInvalid, "no node is in zone %.64q; \"hollowbrook status\" lists the zones", zone)
		}
	}
	return nil
}

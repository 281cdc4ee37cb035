package controller

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Both retentions have one minimum.
const (
	minRetention        = wire.MinIdempotencyRetention
	maxHistoryRetention = 10 * 365 * 24 * time.Hour
)

// historyExpiryBatchCount is the largest number of commands that expire history in one retention period.
const historyExpiryBatchCount = 100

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

func (s *operatorService) planSettings(request *pb.UpdateSettingsRequest) (*pb.CatalogCommand, error) {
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
	// A replica of release 0.2.0 would ignore the feed instead of refusing the command.
	if !version.Feeds.IsEnabled(s.view.Settings().GetClusterVersion()) {
		if err := catalog.CheckFeedUpdate(s.view.Settings(), update); err != nil {
			return nil, err
		}
	}
	return newSettingsCommand(update), nil
}

func checkRetention(name string, retentionMs *int64, maximum time.Duration) error {
	if retentionMs == nil || *retentionMs >= minRetention.Milliseconds() && *retentionMs <= maximum.Milliseconds() {
		return nil
	}
	return catalog.Errorf(catalog.ErrInvalid, "the %s retention of %d ms is outside [%s, %s]",
		name, *retentionMs, minRetention, maximum)
}

func (m *maintainer) getRequiredClusterVersion() uint32 {
	return max(m.view.Settings().GetClusterVersion(), m.announcedClusterVersion)
}

// raiseClusterVersion announces the highest version that every member and running spare supports, and commits
// it once they have stored it. From then on none of them starts or admits an earlier build. A member that is down
// may return with its old build, so it delays the step until it returns or is replaced, or a recovery needs it.
func (m *maintainer) raiseClusterVersion() {
	supported := m.config.MaxClusterVersion
	stored := supported
	for _, node := range m.view.ListNodes() {
		if m.nodes.isNodeUp(node.Name) {
			heartbeat := m.nodes.states[node.Name].heartbeat
			supported = min(supported, heartbeat.GetMaxClusterVersion())
			stored = min(stored, heartbeat.GetStoredClusterVersion())
		} else if member, _ := m.view.FindReplica(node.Name); member != nil && !m.recoverer.needsVersionStep ||
			!m.nodes.isNodeUnresponsive(node.Name) {
			return
		}
	}
	if supported > m.announcedClusterVersion {
		m.announcedClusterVersion = supported
		m.announcedAt = m.now()
	}
	if stored > m.view.Settings().GetClusterVersion() {
		command := newSettingsCommand(&pb.SettingsUpdate{ClusterVersion: &stored})
		m.proposeOnce(proposalKey{purpose: "raise the cluster version"}, command)
	}
}

// listVersionBlockers returns the running nodes that have had the time to store the announced version, but have not.
func (m *maintainer) listVersionBlockers() (names []string) {
	if m.announcedClusterVersion <= m.view.Settings().GetClusterVersion() {
		return nil
	}
	for _, node := range m.view.ListNodes() {
		state := m.nodes.states[node.Name]
		if m.nodes.isNodeUp(node.Name) && state.receivedAt-m.announcedAt > timing.MaxHeartbeatAge &&
			state.heartbeat.GetStoredClusterVersion() < m.announcedClusterVersion {
			names = append(names, node.Name)
		}
	}
	return names
}

// expireHistory deletes the decisions and old route versions that have outlived their retention, because
// their bounds contain users' keys.
func (m *maintainer) expireHistory() {
	retentionMs := m.view.Settings().GetHistoryRetentionMs()
	beforeMs := m.replica.Now() - retentionMs
	if m.view.PlanHistoryExpiry(beforeMs-retentionMs/historyExpiryBatchCount) == nil {
		return
	}
	expiry := &pb.CatalogCommand_ExpireHistory{ExpireHistory: m.view.PlanHistoryExpiry(beforeMs)}
	m.proposeOnce(proposalKey{purpose: "expire history"}, &pb.CatalogCommand{Action: expiry})
}

func (m *maintainer) truncateHistory() {
	if m.measuredVersion == m.view.Version() {
		return
	}
	truncation := m.view.PlanHistoryTruncation(m.maxHistoryBytes)
	if truncation == nil {
		m.measuredVersion = m.view.Version()
		return
	}
	expiry := &pb.CatalogCommand_ExpireHistory{ExpireHistory: truncation}
	m.proposeOnce(proposalKey{purpose: "truncate history"}, &pb.CatalogCommand{Action: expiry})
}

package controller

import (
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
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

// newInitialSettings returns requested with this build's cluster version, and a revision that groups accept.
func (l *leader) newInitialSettings(requested *pb.ClusterSettings) *pb.ClusterSettings {
	settings := &pb.ClusterSettings{ClusterVersion: l.config.MaxClusterVersion, Revision: 1}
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
	if err := checkRetention("history", request.HistoryRetentionMs, maxHistoryRetention); err != nil {
		return nil, err
	}
	return newSettingsCommand(&pb.SettingsUpdate{
		SchedulerPaused: request.SchedulerPaused, ReplacementDelayMs: request.ReplacementDelayMs,
		IdempotencyRetentionMs: request.IdempotencyRetentionMs, HistoryRetentionMs: request.HistoryRetentionMs,
		BeginRestore: request.GetBeginRestore(), FinishRestore: request.GetFinishRestore(),
	}), nil
}

func checkRetention(name string, retentionMs *int64, maximum time.Duration) error {
	if retentionMs == nil || *retentionMs >= minRetention.Milliseconds() && *retentionMs <= maximum.Milliseconds() {
		return nil
	}
	return catalog.Errorf(catalog.ErrInvalid, "the %s retention of %d ms is outside [%s, %s]",
		name, *retentionMs, minRetention, maximum)
}

// raiseClusterVersion commits the highest version that every member of every group supports. A member
// that is down may return with its old build, so it delays the step until it returns or is replaced.
func (m *maintainer) raiseClusterVersion() {
	supported := uint32(math.MaxUint32)
	for _, record := range m.view.ListAllGroups() {
		for _, member := range catalog.ListReplicas(record) {
			if !m.isNodeUp(member.Name) {
				return
			}
			supported = min(supported, m.nodes[member.Name].heartbeat.GetMaxClusterVersion())
		}
	}
	if supported > m.view.Settings().GetClusterVersion() {
		command := newSettingsCommand(&pb.SettingsUpdate{ClusterVersion: &supported})
		m.proposeOnce(proposalKey{purpose: "raise the cluster version"}, command)
	}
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

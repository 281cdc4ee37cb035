package controller

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// lossMonitor decides whether the catalog's log has lost entries, from its state and from what the cluster reports.
type lossMonitor struct {
	*catalogTerm

	// reported has the highest incarnation that a node or group has named, and values that the log lacks.
	reported issuedValues
	// nodesKnownAt is when every running node has had the time to name its group.
	nodesKnownAt time.Duration
}

// issuedValues are counters that only a catalog raises.
type issuedValues struct {
	incarnation, replicaID uint64
	// lineage ends at a route version, or is nil.
	lineage *pb.Lineage
}

// observeValues takes what a node or group knows. It fails if this catalog is outdated, so that the caller tries
// another endpoint.
func (m *lossMonitor) observeValues(values issuedValues) error {
	wasOutdated := m.isOutdated()
	m.reported.incarnation = max(m.reported.incarnation, values.incarnation)
	if !m.view.AwaitsRecovery() { // Otherwise the groups may well be ahead.
		if m.view.LacksVersion(values.lineage) {
			m.reported.lineage = values.lineage
		}
		if m.view.LacksReplicaID(values.replicaID) {
			m.reported.replicaID = max(m.reported.replicaID, values.replicaID)
		}
	}
	if !m.isOutdated() {
		return nil
	}
	if !wasOutdated {
		m.nodesKnownAt = m.now() + timing.MaxHeartbeatAge
		m.config.Logger.Error("the cluster has seen a later catalog, so this one directs nobody", "incarnation",
			values.incarnation, "route_version", values.lineage.GetLastVersion(), "replica_id", values.replicaID)
	}
	return rpc.Errorf(rpc.CodeUnavailable, "the log of catalog node %s lacks changes that the cluster has", m.config.Name)
}

// isOutdated reports whether the cluster knows what this catalog's log lacks: this leader is deposed, a recovery has
// removed its members, or all of their disks are old copies. Such a catalog counts as forced.
func (m *lossMonitor) isOutdated() bool {
	isAhead := m.view.LacksVersion(m.reported.lineage) || m.view.LacksReplicaID(m.reported.replicaID)
	return m.reported.incarnation > m.view.GetLatestIncarnation() || isAhead && !m.view.IsForced()
}

// isCatalogForced reports whether the catalog's routes and storage groups are only hints.
func (m *lossMonitor) isCatalogForced() bool { return m.view.IsForced() || m.isOutdated() }

// awaitsRecovery reports whether the catalog must direct no group, and commit only what a recovery permits.
func (m *lossMonitor) awaitsRecovery() bool { return m.view.AwaitsRecovery() || m.isOutdated() }

func (m *lossMonitor) hasDroppedGroups(ids []uint32) bool {
	dropped := m.view.GetRecoveryResult().GetDroppedGroups()
	return !slices.ContainsFunc(ids, func(id uint32) bool { return !slices.Contains(dropped, id) })
}

// recordRecovery follows the commit of a plan, which has made the reported route versions and replica IDs obsolete.
func (m *lossMonitor) recordRecovery() {
	m.reported = issuedValues{incarnation: m.reported.incarnation}
}

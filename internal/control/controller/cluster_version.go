package controller

import (
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// silentSpareTimeout is how long a silent spare, which may run the previous build, delays the cluster version.
const silentSpareTimeout = 45 * time.Second

var versionStepKey = proposalKey{purpose: "raise the cluster version"}

// versionRaiser raises the cluster version at the end of an upgrade.
type versionRaiser struct {
	*catalogTerm
	proposer  *proposer
	nodes     *nodeMonitor
	recoverer *recoverer

	// announcedClusterVersion is the version that nodes store before the cluster's rises to it.
	announcedClusterVersion uint32
	announcedAt             time.Duration
	// isStepDue denies gateways their leases of the current version, since dueAt. It outlasts the term.
	isStepDue *atomic.Bool
	// dueAt is 0 unless this term has set isStepDue.
	dueAt time.Duration
	// hasAdmittedFeed is set once this term may have proposed a feed, which the view can still lack.
	hasAdmittedFeed bool
	routes          *atomic.Pointer[routeSnapshot]
}

func (v *versionRaiser) getRequiredClusterVersion() uint32 {
	return max(v.view.Settings().GetClusterVersion(), v.announcedClusterVersion)
}

// raiseClusterVersion announces the highest version that every member and running spare supports, and commits
// it once they have stored it. From then on none of them starts or admits an earlier build. A member that is down
// may return with its old build, so it delays the step until it returns or is replaced, or a recovery needs it.
func (v *versionRaiser) raiseClusterVersion() {
	supported := v.config.MaxClusterVersion
	stored := supported
	for _, node := range v.view.ListNodes() {
		if v.nodes.isNodeUp(node.Name) {
			heartbeat := v.nodes.states[node.Name].heartbeat
			supported = min(supported, heartbeat.GetMaxClusterVersion())
			stored = min(stored, heartbeat.GetStoredClusterVersion())
		} else if v.awaitsSilentNode(node) {
			v.cancelStep()
			return
		}
	}
	if supported > v.announcedClusterVersion {
		v.announcedClusterVersion = supported
		v.announcedAt = v.now()
	}
	if stored <= v.view.Settings().GetClusterVersion() {
		v.cancelStep()
	} else if v.revokeLeases() {
		command := newSettingsCommand(&pb.SettingsUpdate{ClusterVersion: &stored})
		v.proposer.proposeOnce(versionStepKey, command)
	}
}

// revokeLeases reports whether no gateway can still merge writes that a feed would omit: see [version.MergedWrites].
func (v *versionRaiser) revokeLeases() (areExpired bool) {
	settings := v.view.Settings()
	mayHaveFeed := len(settings.GetFeeds()) > 0 || v.hasAdmittedFeed
	if version.MergedWrites.IsEnabled(settings.GetClusterVersion()) || !mayHaveFeed {
		return true
	}
	if v.dueAt == 0 {
		v.isStepDue.Store(true)
		v.dueAt = v.now()
	}
	return v.now()-v.dueAt >= timing.VersionLease
}

// admitFeed refuses the first feed while a gateway may have a lease that a step without feeds has not awaited.
func (v *versionRaiser) admitFeed() error {
	mayHaveLease := v.proposer.pendingKeys[versionStepKey] || v.now() < v.routes.Load().leaseEndTime
	if mayHaveLease && len(v.view.Settings().GetFeeds()) == 0 {
		return rpc.Errorf(rpc.CodeUnavailable, "the first feed can start %s after the step of the cluster version",
			timing.VersionLease)
	}
	v.hasAdmittedFeed = true
	return nil
}

// getLeaseEndTime returns the leaseEndTime of the snapshot with clusterVersion that follows previous, which is nil
// if the state comes from a checkpoint.
func getLeaseEndTime(previous *routeSnapshot, clusterVersion uint32, now time.Duration) time.Duration {
	switch hasMergedWrites := version.MergedWrites.IsEnabled(clusterVersion); {
	case previous == nil && hasMergedWrites: // The step may directly precede the checkpoint.
		return now + timing.VersionLease
	case previous == nil || previous.clusterVersion == 0:
		return 0
	case !version.MergedWrites.IsEnabled(previous.clusterVersion) && hasMergedWrites:
		return now + timing.VersionLease
	}
	return previous.leaseEndTime
}

// cancelStep lets gateways renew their leases, unless a proposal of the step may still commit.
func (v *versionRaiser) cancelStep() {
	if !v.proposer.pendingKeys[versionStepKey] {
		v.isStepDue.Store(false)
		v.dueAt = 0
	}
}

// awaitsSilentNode reports whether node, which is not known to be up, delays the next cluster version.
func (v *versionRaiser) awaitsSilentNode(node *pb.NodeRecord) bool {
	if !v.nodes.isNodeUnresponsive(node.Name) {
		return true
	}
	member, _ := v.view.FindReplica(node.Name)
	mayReturn := node.DownSinceMs == 0 || v.replica.Now()-node.DownSinceMs < silentSpareTimeout.Milliseconds()
	return (member != nil || mayReturn) && !v.recoverer.needsVersionStep
}

// listVersionBlockers returns the running nodes that have had the time to store the announced version, but have not.
func (v *versionRaiser) listVersionBlockers() (names []string) {
	if v.announcedClusterVersion <= v.view.Settings().GetClusterVersion() {
		return nil
	}
	for _, node := range v.view.ListNodes() {
		state := v.nodes.states[node.Name]
		if v.nodes.isNodeUp(node.Name) && state.receivedAt-v.announcedAt > timing.MaxHeartbeatAge &&
			state.heartbeat.GetStoredClusterVersion() < v.announcedClusterVersion {
			names = append(names, node.Name)
		}
	}
	return names
}

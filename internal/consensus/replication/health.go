package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
)

// A replica is stalled once one log write or one batch of entries has taken this many ticks.
const (
	writeStallTicks = 10
	applyStallTicks = 50
)

// maxExhaustedBytes is the size of the entries that a redundant follower still stores on an exhausted disk. In a quiet
// group it then keeps up, and recovers from a restart.
const maxExhaustedBytes = 64 << 10

// probeTicks is the interval of the probes of the apply executor.
const probeTicks = 5

// A replica that has handed over because of its network or its reads avoids leading for minAvoidanceTicks, and for
// twice as long after each repeat. It cannot tell from a follower's position whether the cause is gone.
const (
	minAvoidanceTicks = 600
	maxAvoidanceTicks = 16 * minAvoidanceTicks
)

// Impairment is why a replica that works should leave the leadership to another. A higher value is worse.
type Impairment uint8

// The impairments. An overload also causes ImpairmentReads, which outlasts it, so that ranks below the faults that a
// replica observes directly.
const (
	ImpairmentNone Impairment = iota
	ImpairmentNetwork
	ImpairmentReads
	ImpairmentClock
	ImpairmentDisk
)

func (i Impairment) String() string {
	return [...]string{
		ImpairmentNone:    "none",
		ImpairmentNetwork: "another voter reached its peers or clients much better",
		ImpairmentReads:   "its reads were slow or failed",
		ImpairmentClock:   "its wall clock differs from the cluster time by over a minute",
		ImpairmentDisk:    "its disk is full or failing",
	}[i]
}

// health judges whether this replica can lead, and whether it should.
type health struct {
	*core
	peers      *peerSet
	writer     *logWriter
	applier    *applier
	reach      *reachMonitor
	starvation *starvationMeter
	commits    *commitMonitor
	reads      *readMonitor

	impairment Impairment
	// The replica has avoidanceCause until avoidanceEndTick, which was avoidanceTicks after its cause.
	avoidanceCause                   Impairment
	avoidanceEndTick, avoidanceTicks int64
	probe                            latencyMeter
	// exhaustedBytes is the size of the entries that were admitted since the disk became exhausted.
	exhaustedBytes int
}

// probeApplyExecutor shows an executor that one of the caller's own tasks blocks while no entry waits for it.
func (h *health) probeApplyExecutor() {
	if !h.probe.isBusy && h.tickCount%probeTicks == 0 {
		h.probe.start(h.now(), h.tickCount)
		h.offload(h.config.ApplyExecutor, func() error { return nil }, func(error) { h.probe.finish(h.now()) })
	}
}

// tick updates the impairment. A wrong wall clock is one because it fails the certificate check of new
// connections, while the established ones keep the leader's quorum.
func (h *health) tick() {
	h.probeApplyExecutor()
	h.reach.tick()
	h.starvation.tick()
	h.commits.tick()
	h.reads.tick()
	if !h.config.isDiskExhausted() {
		h.exhaustedBytes = 0
	}
	h.updateAvoidance()
	impairment := h.avoidanceCause
	switch {
	case h.config.isDiskImpaired():
		impairment = ImpairmentDisk
	case h.config.Clock.GetSkew().Abs() > clusterclock.MaxSkew:
		impairment = ImpairmentClock
	}
	if impairment != h.impairment {
		h.logger.Warn("the impairment of this replica changed", "impairment", impairment.String(),
			"previous", h.impairment.String(), "quorum_round_trip", h.reach.quorumRoundTrip)
	}
	h.impairment = impairment
}

func (h *health) updateAvoidance() {
	if h.tickCount >= h.avoidanceEndTick {
		h.avoidanceCause = ImpairmentNone
	}
	cause := ImpairmentNone
	switch {
	case h.reads.delay.needsHandover(h.peers, ImpairmentReads):
		cause = ImpairmentReads
	case h.commits.delay.isBlocked || h.commits.delay.needsHandover(h.peers, ImpairmentNetwork),
		h.reach.isPoorlyConnected():
		cause = ImpairmentNetwork
	}
	if cause > h.avoidanceCause {
		h.avoidanceCause = cause
		h.avoidanceTicks = min(max(2*h.avoidanceTicks, minAvoidanceTicks), maxAvoidanceTicks)
		h.avoidanceEndTick = h.tickCount + h.avoidanceTicks
	}
}

// handleRoleChange forgets the delays of an earlier term.
func (h *health) handleRoleChange() {
	h.commits.reset()
	h.reads.delay = delayMeter{}
}

func (h *health) isImpaired() bool { return h.impairment != ImpairmentNone }

// getAnnouncedImpairment includes starvation, which may be too brief to concern an operator.
func (h *health) getAnnouncedImpairment() Impairment {
	if h.starvation.isStarved {
		return max(h.impairment, ImpairmentNetwork)
	}
	return h.impairment
}

func (h *health) isLogStalled() bool {
	return h.writer.err != nil || h.writer.isBusyFor(writeStallTicks, h.tickCount)
}

// isStalled reports whether this replica cannot lead.
func (h *health) isStalled() bool { return h.isDisqualified || h.isStorageStalled() }

// isStorageStalled reports whether this replica stores or applies no entries.
func (h *health) isStorageStalled() bool {
	return h.isLogStalled() || h.applier.isBusyFor(applyStallTicks, h.tickCount) ||
		h.probe.isBusyFor(applyStallTicks, h.tickCount) || h.config.isDiskExhausted() && h.refusesEntries()
}

// refusesEntries reports whether this follower leaves the rest of its disk to the work that frees space. Its leader
// admits writes by the disks of a quorum, so nothing else would keep its log from taking that space.
func (h *health) refusesEntries() bool {
	return (h.config.delaysDeletes() || h.exhaustedBytes >= maxExhaustedBytes) && h.peers.isSelfRedundant()
}

// admitEntries reports whether this follower may store entries, and counts them.
func (h *health) admitEntries(entries []*raftpb.Entry) bool {
	if h.refusesEntries() {
		return len(entries) == 0
	}
	if h.config.isDiskExhausted() {
		for _, entry := range entries {
			h.exhaustedBytes += len(entry.GetData())
		}
	}
	return true
}

// describeSender fills the parts of a frame's header that tell a peer about this replica.
func (h *health) describeSender(f *frame) {
	if h.isCatchingUp() {
		f.flags |= flagSuspect
	}
	if h.shuttingDown || h.isStalled() {
		f.flags |= flagStalled
	}
	if h.writer.unsyncedMembership != 0 {
		f.flags |= flagUnsyncedMembership
	}
	if h.config.isDiskImpaired() {
		f.flags |= flagLowDisk
	}
	if h.config.delaysDeletes() {
		f.flags |= flagDelaysDeletes
	}
	if h.config.isDiskExhausted() {
		f.flags |= flagExhaustedDisk
	}
	f.sender.impairment = h.getAnnouncedImpairment()
	f.sender.quorumRoundTrip = h.reach.quorumRoundTrip
	f.sender.hasSlowLinks = h.isLeader() && h.reach.quorumRoundTrip >= slowRoundTrip
	f.sender.hasClients = h.reach.hasClients()
}

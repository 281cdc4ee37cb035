package controller

import (
	"maps"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// minUpdateInterval batches the ends of handoffs into at most ten versions a second.
	minUpdateInterval = 100 * time.Millisecond
	// minObservation is how long the source must have reported before a cancellation.
	minObservation = 1500 * time.Millisecond
	// maxByteCountWait is how long a finished handoff waits for the target's final byte count.
	maxByteCountWait = 500 * time.Millisecond
	// avoidancePeriod is how long the target of a cancelled handoff counts as degraded for placement.
	avoidancePeriod = 3 * planning.StallTimeout
	// refusedTargetDelay is how long a group counts as short of disk after a route did not fit there. A source
	// cancels a handoff unasked for no other reason, and the same target would otherwise be selected again at once.
	refusedTargetDelay = time.Minute
)

// handoffTracker follows the handoffs in the groups' reports, and commits their ends.
type handoffTracker struct {
	*catalogTerm
	losses   *lossMonitor
	proposer *proposer
	groups   *groupMonitor
	nodes    *nodeMonitor

	progress     map[keyspace.RouteID]*handoffProgress
	lastUpdateAt time.Duration
	isUpdating   bool
}

// handoffProgress is the furthest step that either group has reported.
type handoffProgress struct {
	generation keyspace.Generation
	phase      pb.HandoffReport_Phase
	phaseSince time.Duration
	// firstSeen is when this leader learned of the handoff.
	firstSeen time.Duration
	// importedBytes is the sum of leaderBytes, because each leader of the target counts only its own imports.
	importedBytes uint64
	leaderBytes   map[uint64]uint64
	isCountFinal  bool
	// totalBytes is the source's estimate, or 0.
	totalBytes uint64
}

func (h *handoffTracker) getProgress(route keyspace.Route) *handoffProgress {
	progress := h.progress[route.ID]
	if progress == nil || progress.generation != route.Generation {
		progress = &handoffProgress{generation: route.Generation, firstSeen: h.now(), leaderBytes: map[uint64]uint64{}}
		h.progress[route.ID] = progress
	}
	return progress
}

// isAcquired reports whether the target of route, which moves, is known to own it.
func (h *handoffTracker) isAcquired(route keyspace.Route) bool {
	phase := h.getProgress(route).phase
	return phase >= pb.HandoffReport_ACQUIRED && phase != pb.HandoffReport_CANCELLED
}

// checkTargetHealth is checkHealth for placement. A group that its source cannot reach, or whose disk is too small,
// looks healthy and stays the emptiest, so it would otherwise be selected again at once.
func (h *handoffTracker) checkTargetHealth(record *pb.GroupRecord) (isDegraded, isShortOfDisk bool) {
	isDegraded, isShortOfDisk = h.nodes.checkHealth(record)
	group := h.groups.getGroup(keyspace.GroupID(record.Id))
	// A leader that is partly cut off may still report, and knows no fault of its own.
	if leader := h.groups.findLeader(record); leader != nil && h.view.GetNode(leader.Name).GetDownSinceMs() != 0 {
		isDegraded = true
	}
	return isDegraded || h.now() < group.avoidedUntil || group.report.GetAwaitsPlan(), isShortOfDisk
}

// observeHandoffs records facts from a group's log, which hold whichever term reports them.
func (h *handoffTracker) observeHandoffs(id keyspace.GroupID, leaderID uint64, reports []*pb.HandoffReport) {
	hasEnded := false
	for _, report := range reports {
		route, found := h.view.FindHandoff(report.GetSpan().Decode(), keyspace.Generation(report.GetGeneration()))
		isParticipant := id == route.Group || id == route.SourceGroup
		if !found || !isParticipant {
			continue
		}
		progress := h.getProgress(route.Route)
		if progress.phase < pb.HandoffReport_RELEASED && report.Phase >= pb.HandoffReport_RELEASED &&
			report.Phase != pb.HandoffReport_CANCELLED {
			h.groups.getGroup(route.Group).releasedAt[route.SourceGroup] = h.now()
		}
		if report.Phase == pb.HandoffReport_CANCELLED && !route.Cancelling {
			h.groups.getGroup(route.Group).shortOfDiskUntil = h.now() + refusedTargetDelay
		}
		if report.Phase == pb.HandoffReport_CANCELLED && progress.phase != report.Phase {
			h.groups.getGroup(route.Group).avoidedUntil = h.now() + avoidancePeriod
		}
		if report.Phase > progress.phase {
			progress.phase = report.Phase
			progress.phaseSince = h.now()
		}
		h.measureImport(route, leaderID, report.ImportedBytes)
		progress.totalBytes = max(progress.totalBytes, report.TotalBytes)
		progress.isCountFinal = progress.isCountFinal || id == route.Group && report.Phase >= pb.HandoffReport_IMPORTED
		hasEnded = hasEnded || progress.phase >= pb.HandoffReport_DELETED
	}
	if hasEnded {
		h.updateHandoffs()
	}
}

// measureImport takes the count of one leader. Bytes that may precede this term count toward no rate.
func (h *handoffTracker) measureImport(route catalog.RouteInfo, leaderID, importedBytes uint64) {
	progress := h.getProgress(route.Route)
	isInherited := progress.importedBytes == 0 && h.getHandoffAge(route) > h.now()-h.startedAt
	addedBytes := subtractBytes(importedBytes, progress.leaderBytes[leaderID])
	progress.leaderBytes[leaderID] += addedBytes
	progress.importedBytes += addedBytes
	if isInherited {
		addedBytes = 0
	}
	h.groups.getGroup(route.SourceGroup).exportRate.addBytes(h.now(), addedBytes)
}

// updateHandoffs commits the ends of handoffs, and asks for the cancellation of stalled ones.
func (h *handoffTracker) updateHandoffs() {
	if h.isUpdating || h.losses.awaitsRecovery() || h.now()-h.lastUpdateAt < minUpdateInterval {
		return
	}
	maps.DeleteFunc(h.progress, func(id keyspace.RouteID, _ *handoffProgress) bool {
		return !h.view.IsHandoffUnfinished(id)
	})
	command := &pb.UpdateHandoffs{}
	for _, route := range h.view.ListHandoffs() {
		if kind := h.selectUpdate(route); kind != pb.HandoffUpdate_KIND_UNSPECIFIED {
			command.Updates = append(command.Updates, &pb.HandoffUpdate{
				Kind: kind, Route: route.Reference(), BytesMoved: h.getProgress(route.Route).importedBytes,
			})
		}
	}
	if len(command.Updates) == 0 {
		return
	}
	h.isUpdating = true
	h.lastUpdateAt = h.now()
	h.proposer.countCommit()
	h.proposer.propose(&pb.CatalogCommand{Action: &pb.CatalogCommand_UpdateHandoffs{UpdateHandoffs: command}},
		func(*pb.CommandResult, error) { h.isUpdating = false })
}

func (h *handoffTracker) selectUpdate(route catalog.RouteInfo) pb.HandoffUpdate_Kind {
	progress := h.getProgress(route.Route)
	awaitsByteCount := !progress.isCountFinal && h.now()-progress.phaseSince < maxByteCountWait
	switch {
	case progress.phase == pb.HandoffReport_CANCELLED:
		return pb.HandoffUpdate_GIVE_BACK
	case progress.phase == pb.HandoffReport_DELETED && !awaitsByteCount:
		return pb.HandoffUpdate_FINISH
	case progress.phase < pb.HandoffReport_RELEASED && !route.Cancelling && !route.IsSuperseded && h.isStalled(route):
		return pb.HandoffUpdate_REQUEST_CANCEL
	}
	return pb.HandoffUpdate_KIND_UNSPECIFIED
}

// isStalled reports whether the target is the cause of an unreleased handoff. Its age is catalog
// time, so changes of the catalog's leader do not restart it.
func (h *handoffTracker) isStalled(route catalog.RouteInfo) bool {
	if h.groups.getRecentReport(route.SourceGroup) == nil ||
		h.now()-h.groups.getGroup(route.SourceGroup).ledSince < minObservation {
		return false
	}
	if route.Urgent {
		return h.getHandoffAge(route) >= planning.UrgentStallTimeout
	}
	// A bulk change queues many releases behind each other. Imports, and the releases of other sources, delay none.
	target := h.groups.getGroup(route.Group)
	releasedAt, hasRelease := target.releasedAt[route.SourceGroup]
	isQueued := hasRelease && h.now()-releasedAt < planning.StallTimeout || h.now() < target.fetchingUntil
	return h.getHandoffAge(route) >= planning.StallTimeout && !isQueued
}

// getHandoffAge also counts this leader's own observation, because the catalog's time stands still while it is
// ahead of the cluster time.
func (h *handoffTracker) getHandoffAge(route catalog.RouteInfo) time.Duration {
	observed := h.now() - h.getProgress(route.Route).firstSeen
	return max(time.Duration(h.replica.Now()-route.ChangedAtMs)*time.Millisecond, observed)
}

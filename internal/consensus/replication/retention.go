package replication

import "sort"

const (
	// The multiples of Limits.RetainedBytes that a leader may always keep for a responsive follower,
	// and that it may keep for a rebuild however small the state is.
	laggingRetentionFactor = 16
	rebuildRetentionFactor = 64
	// diskReserveFactor is the multiple of Limits.RetainedBytes that must be free on the disk for a
	// leader to keep more than the former.
	diskReserveFactor = 32
	// maxRebuildLogRatio is how many times the state's size the log may grow during a rebuild.
	maxRebuildLogRatio = 4
	// Each retained entry takes about 20 bytes of memory.
	maxLaggingEntryCount, maxRebuildEntryCount = 1 << 20, 16 << 20
	// retentionTicks is the time without a message after which a follower counts as absent.
	retentionTicks       = 300
	diskMeasurementTicks = 10
)

// diskState is the latest measurement of the disk.
type diskState struct {
	stateBytes         int64
	isLow, isMeasuring bool
}

func (r *Replica) measureDisk() {
	if r.disk.isMeasuring {
		return
	}
	r.disk.isMeasuring = true
	var measured diskState
	r.offload(r.snapshotExecutor, func() error {
		if r.config.GetStateSize != nil {
			measured.stateBytes = r.config.GetStateSize()
		}
		// A file system that reports no usage is found full only by a failed write.
		if usage, err := r.config.FS.GetDiskUsage(r.config.Directory); err == nil {
			measured.isLow = usage.AvailBytes < uint64(diskReserveFactor*r.config.Limits.RetainedBytes)
		}
		return nil
	}, func(error) { r.disk = measured })
}

// truncateLog drops the entries that the state machine has checkpointed and no follower needs, and
// requests a checkpoint if the log is too long.
func (r *Replica) truncateLog() {
	limits, storage := r.config.Limits, &r.storage
	target := min(r.config.StateMachine.DurablePosition().Index, r.applied.Index)
	if storage.getEndBytes(r.applied.Index)-storage.getEndBytes(target) > limits.CheckpointBytes {
		r.requestCheckpoint()
	}
	if r.tickCount%diskMeasurementTicks == 0 {
		r.measureDisk()
	}
	if r.election.isRenewing && !r.isLeader() {
		return // The followers' progress is unknown until this replica leads again.
	}
	progress := r.collectProgress()
	for _, peer := range r.peers {
		if member, isFollower := progress[peer.id]; isFollower {
			target = min(target, r.selectRetainedIndex(peer, member.Match))
		}
	}
	count := sort.Search(len(storage.slots), func(offset int) bool {
		index := storage.base.index + uint64(offset) + 1
		return index > target || storage.getBytesAfter(index) < limits.RetainedBytes
	})
	if count > 0 {
		storage.truncate(storage.base.index + uint64(count))
		r.advanceWriter()
	}
}

// selectRetainedIndex returns the index after which the log is kept for a follower that has
// acknowledged matchIndex. See journal/data-size.md.
func (r *Replica) selectRetainedIndex(peer *peer, matchIndex uint64) uint64 {
	storage, retainedBytes := &r.storage, r.config.Limits.RetainedBytes
	if storage.getBytesAfter(matchIndex) <= retainedBytes && matchIndex >= storage.base.index {
		peer.catchUpIndex = 0
	}
	neededIndex := max(matchIndex, peer.catchUpIndex)
	if peer.snapshot != nil {
		neededIndex = peer.snapshot.index
	}
	isResponsive := r.tickCount-peer.lastHeardTick < retentionTicks
	// matchIndex is 0 after each election, until the follower has answered.
	if neededIndex == 0 && (isResponsive || !peer.needsSnapshot) {
		neededIndex = storage.base.index
	}
	size, count := storage.getBytesAfter(neededIndex), storage.getLastIndex()-min(neededIndex, storage.getLastIndex())
	var isRetained bool
	switch {
	case neededIndex < storage.base.index:
	case isResponsive && size <= laggingRetentionFactor*retainedBytes:
		isRetained = true
	case r.disk.isLow:
	case isResponsive && (peer.snapshot != nil || peer.catchUpIndex != 0):
		isRetained = count <= maxRebuildEntryCount && size <= max(rebuildRetentionFactor*retainedBytes, maxRebuildLogRatio*r.disk.stateBytes)
	default: // A longer log would take about as long to replay as a snapshot to copy.
		isRetained = count <= maxLaggingEntryCount && size <= r.disk.stateBytes/2
	}
	if peer.needsSnapshot = !isRetained; isRetained {
		return neededIndex
	}
	return storage.getLastIndex()
}

package replication

import (
	"math"
	"sort"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
)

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
	maxLaggingEntryCount = 1 << 20
	maxRebuildEntryCount = 16 << 20
	// retentionTicks is the time without a message after which a follower counts as absent.
	retentionTicks       = 300
	diskMeasurementTicks = 10
	// rebuildReportTicks is how long the position that a rebuilt replica has reported stays valid.
	rebuildReportTicks = 4 * periodicQueryTicks
	// smallDiskDivisor is the inverse of the largest part of a disk that one log file takes. The store reserves
	// a fortieth of a small disk for the log, which is reservedSegmentCount such files.
	smallDiskDivisor     = 160
	reservedSegmentCount = 4
)

// measureMaxSegmentBytes returns the size of the largest log file that the disk of config permits.
func measureMaxSegmentBytes(config *Config) int64 {
	usage, err := config.FS.GetDiskUsage(config.FS.PathDir(config.Directory)) // Directory may not exist yet.
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxInt32
	}
	return int64(usage.TotalBytes / smallDiskDivisor)
}

// getMinLogBytes returns the log size that truncation leaves.
func (c *core) getMinLogBytes() int64 {
	return min(c.config.Limits.RetainedBytes, reservedSegmentCount*c.maxSegmentBytes)
}

// diskState is the latest measurement of the disk.
type diskState struct {
	stateBytes, minStateBytes, maxStateBytes int64
	isLow, isMeasuring                       bool
}

// logRetention decides how much of the log is kept.
type logRetention struct {
	*core
	peers          *peerSet
	writer         *logWriter
	disk           diskState
	isFillingSpare bool
	isTrimming     bool
}

func (l *logRetention) measureDisk() {
	if l.disk.isMeasuring {
		return
	}
	l.disk.isMeasuring = true
	var measured diskState
	l.offload(l.snapshotExecutor, func() error {
		measured.stateBytes = l.config.getStateSize()
		measured.minStateBytes = measured.stateBytes
		if l.config.GetMinStateSize != nil {
			measured.minStateBytes = l.config.GetMinStateSize()
		}
		if l.config.GetMaxStateSize != nil {
			measured.maxStateBytes = l.config.GetMaxStateSize()
		}
		// A file system that reports no usage is found full only by a failed write.
		if usage, isMeasured := durable.MeasureDisk(l.config.FS, l.config.Directory); isMeasured {
			measured.isLow = usage.AvailBytes < uint64(diskReserveFactor*l.config.Limits.RetainedBytes)
		}
		return nil
	}, func(error) { l.disk = measured })
}

// fillSpareSegment ignores errors: without a spare, the log appends to a new file.
func (l *logRetention) fillSpareSegment() {
	if l.storage.log.NeedsSpare() && !l.isFillingSpare && !l.disk.isLow {
		l.isFillingSpare = true
		l.offload(l.snapshotExecutor, l.storage.log.FillSpare, func(error) { l.isFillingSpare = false })
	}
}

// trimFreeSegments leaves the space of truncated entries to the state machine if that lacks it. The next tick repeats
// a removal that fails.
func (l *logRetention) trimFreeSegments() {
	if !l.isTrimming && l.config.isDiskImpaired() {
		l.isTrimming = true
		l.offload(l.writer.logExecutor, l.storage.log.TrimFreeSegments, func(error) { l.isTrimming = false })
	}
}

// tick drops the entries that the state machine has checkpointed and no follower needs, and requests a
// checkpoint if the log is too long. isRenewing is true while a leader moves to a new term.
func (l *logRetention) tick(isRenewing bool) {
	limits := l.config.Limits
	storage := &l.storage
	target := min(l.config.StateMachine.DurablePosition().Index, l.applied.Index)
	if storage.EndBytes(l.applied.Index)-storage.EndBytes(target) > limits.CheckpointBytes {
		l.requestCheckpoint()
	}
	if l.tickCount%diskMeasurementTicks == 0 {
		l.measureDisk()
	}
	l.releaseAttachments()
	l.trimFreeSegments()
	l.fillSpareSegment()
	if isRenewing && !l.isLeader() {
		return // The followers' progress is unknown until this replica leads again.
	}
	progress := l.raft.CollectProgress()
	for _, peer := range l.peers.all {
		if member, isFollower := progress[peer.id]; isFollower {
			target = min(target, l.selectRetainedIndex(peer, member.Match))
		} else if s := peer.snapshot; s != nil && l.canRetain(s.index, true, true) {
			target = min(target, s.index)
		}
		// Any replica may lead by the time that a rebuild needs these entries.
		index := peer.lastQuery.GetRebuildIndex()
		if index != 0 && l.tickCount-peer.lastQueryTick <= rebuildReportTicks && l.canRetain(index, true, true) {
			target = min(target, index)
		}
	}
	count := sort.Search(len(storage.endBytes), func(offset int) bool {
		index := storage.base.Index + uint64(offset) + 1
		return index > target || l.getRetainedBytesAfter(index) < l.getMinLogBytes()
	})
	if count > 0 {
		storage.truncate(storage.base.Index + uint64(count))
		l.writer.advance()
	}
}

// selectRetainedIndex returns the index after which the log is kept for a follower that has
// acknowledged matchIndex.
func (l *logRetention) selectRetainedIndex(peer *peer, matchIndex uint64) uint64 {
	storage := &l.storage
	if storage.getBytesAfter(matchIndex) <= l.config.Limits.RetainedBytes && matchIndex >= storage.base.Index {
		peer.catchUpIndex = 0
	}
	neededIndex := max(matchIndex, peer.catchUpIndex)
	if peer.snapshot != nil {
		neededIndex = peer.snapshot.index
	}
	isResponsive := l.tickCount-peer.lastHeardTick < retentionTicks
	// matchIndex is 0 after each election, until the follower has answered.
	if neededIndex == 0 && (isResponsive || !peer.needsSnapshot) {
		neededIndex = storage.base.Index
	}
	isRebuilding := peer.snapshot != nil || peer.catchUpIndex != 0
	peer.needsSnapshot = !l.canRetain(neededIndex, isResponsive, isRebuilding)
	if peer.needsSnapshot {
		return storage.LastIndex()
	}
	return neededIndex
}

// canRetain reports whether the log after index is worth keeping for a follower.
func (l *logRetention) canRetain(index uint64, isResponsive, isRebuilding bool) bool {
	retainedBytes := l.config.Limits.RetainedBytes
	size := l.getRetainedBytesAfter(index)
	count := l.storage.LastIndex() - min(index, l.storage.LastIndex())
	switch {
	case index < l.storage.base.Index:
		return false
	case l.config.isDiskExhausted(): // The state machine cannot free space until the log does.
		return false
	case isResponsive && size <= laggingRetentionFactor*retainedBytes:
		return true
	case l.disk.isLow:
		return false
	case isResponsive && isRebuilding:
		maxBytes := max(rebuildRetentionFactor*retainedBytes, maxRebuildLogRatio*l.disk.stateBytes)
		return count <= maxRebuildEntryCount && size <= maxBytes
	default: // A longer log would take about as long to replay as a snapshot to copy.
		return count <= maxLaggingEntryCount && size <= l.disk.stateBytes/2
	}
}

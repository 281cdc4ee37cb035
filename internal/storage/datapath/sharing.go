package datapath

import "time"

const (
	// Reads share no entry that is larger or has waited longer than these, so slow writes do not delay
	// them. The log is busy while it has taken an entry within maxSharedEntryAge.
	maxSharedEntrySize = 128 << 10
	maxSharedEntryAge  = 30 * time.Millisecond
	// minSharedRoundTime is the duration of a quorum round from which reads share entries. On a faster
	// network a round is cheap, and a log sync would multiply a read's latency.
	minSharedRoundTime = time.Millisecond
	// roundSampleInterval is how often reads take a round of their own, to measure it again.
	roundSampleInterval = time.Second
)

// sharingPolicy decides whether queued reads wait for the queued entry instead of a quorum round. That
// entry is proposed after they arrived, so its application confirms them as a round does. Sharing saves
// over half of a mixed load's Raft frames and half of its response frames, but the reads wait for a sync.
type sharingPolicy struct {
	// roundTime follows the fastest recent rounds, so it reflects the network rather than a stall.
	roundTime time.Duration
	// lastRoundTime is when the last round ended, and lastEntryTime when the log last took an entry.
	lastRoundTime, lastEntryTime time.Duration
}

func (p *sharingPolicy) recordRound(startTime, now time.Duration) {
	sample := now - startTime
	p.roundTime = min(sample, p.roundTime+(sample-p.roundTime)/4)
	p.lastRoundTime = now
}

// isWorthwhile reports whether the log is busy, and a round takes at least half as long as a sync.
func (p *sharingPolicy) isWorthwhile(now, syncLatency time.Duration) bool {
	isBusy := now-p.lastEntryTime <= maxSharedEntryAge
	isMeasured := now-p.lastRoundTime <= roundSampleInterval
	return isBusy && isMeasured && p.roundTime >= max(minSharedRoundTime, syncLatency/2)
}

// canShareEntry reports whether the queued reads should wait for the only queued entry. The caller holds the mutex.
func (s *Server) canShareEntry() bool {
	if len(s.reads.tasks) != 1 || len(s.writes.entries) != 1 {
		return false
	}
	entry := s.writes.entries[0]
	now := s.config.Platform.Monotonic()
	if entry.builder.Len() > maxSharedEntrySize || now-entry.firstArrival > maxSharedEntryAge {
		return false
	}
	syncLatency := s.log.Status().AppendLatency
	return s.config.ReadsShareWrites || s.reads.sharing.isWorthwhile(now, syncLatency) ||
		s.pacer.isPaced && syncLatency <= maxSharedSyncLatency
}

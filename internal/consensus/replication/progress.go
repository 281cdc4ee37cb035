package replication

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

// This file judges a leader by the work that it completes. Its heartbeats are small and read no disk, so they
// pass where entries and reads do not. All ages count ticks, which a stalled host does not advance.

const (
	// A commit is late after lateCommitTicks, if a follower would have been lateCommitRatio times faster.
	lateCommitTicks = 2
	lateCommitRatio = 3
	// A backlog below minBacklogBytes fits one packet on any path, like a heartbeat, so reachMonitor judges its delay.
	minBacklogBytes = 512
	// Admission keeps the backlog on a slow link short, and sheds the rest. For shedTicks after it has shed, commits are
	// therefore late too if they take minLinkLatency and minLinkBytes on average, at a third of the followers' rate.
	shedTicks      = 10
	minLinkLatency = 5 * time.Millisecond
	minLinkBytes   = 4 << 10
	// A read, or the state machine, is late after lateReadTicks.
	lateReadTicks = 3
	// A disk that finishes healthyDiskReadCount reads in a tick, about what a small network disk allows, is not at fault.
	// Reads that wait for it are an overload, which would follow the leadership.
	healthyDiskReadCount = 200
	// A leader is slow once its work has been late in slowLeaderTicks more ticks than not. It is blocked if its
	// oldest work has then not changed for blockedTicks.
	slowLeaderTicks = 10
	blockedTicks    = 30
	// A leader that is slow within inheritanceTicks of its election may have inherited the cause.
	inheritanceTicks = 100
	// maxLogMarkCount bounds commitMonitor.marks.
	maxLogMarkCount = 64
)

// delayMeter accumulates the ticks at which one kind of a leader's work was late.
type delayMeter struct {
	isLate        bool
	lateTickCount int
	// progressTick is the last tick at which the oldest work had changed, or there was none.
	progressTick int64
	isBlocked    bool
	isInherited  bool
}

func (m *delayMeter) recordTick(c *core, isLate, hasProgress bool) {
	m.isLate = isLate
	m.lateTickCount = stepCounter(m.lateTickCount, isLate, slowLeaderTicks)
	if hasProgress {
		m.progressTick = c.tickCount
	}
	m.isBlocked = m.isSlow() && c.tickCount-max(m.progressTick, c.leaderChangeTick) >= blockedTicks
	m.isInherited = m.isInherited || m.isSlow() && c.tickCount-c.leaderChangeTick <= inheritanceTicks
}

func (m *delayMeter) isSlow() bool { return m.lateTickCount == slowLeaderTicks }

// needsHandover reports whether the leader should take impairment. If its predecessor was slow in the same way, the
// cause is probably an overload that follows the leadership, and a further handover only adds an interruption.
func (m *delayMeter) needsHandover(peers *peerSet, impairment Impairment) bool {
	if !m.isSlow() {
		return false
	}
	hasSuccessor := peers.hasHealthyVoter(func(voter *peer) bool { return voter.state.impairment < impairment })
	followsSlowLeader := m.isInherited &&
		peers.hasHealthyVoter(func(voter *peer) bool { return voter.state.impairment == impairment })
	return hasSuccessor && (m.isBlocked || !followsSlowLeader)
}

// logMark is the last index and the commit index at a tick.
type logMark struct {
	tick                   int64
	lastIndex, commitIndex uint64
}

func (c *core) getBacklogBytes(mark logMark) int64 {
	return c.storage.EndBytes(mark.lastIndex) - c.storage.EndBytes(mark.commitIndex)
}

// commitMonitor judges whether this leader's links delay its commits, while those between its followers would not.
type commitMonitor struct {
	*core
	peers      *peerSet
	starvation *starvationMeter
	latency    *commitLatencyMeter
	// sendQuery asks a follower for its last index and its linkProber's result.
	sendQuery func(follower *peer, requestsProbe bool)

	delay delayMeter
	// marks has those whose lastIndex is not committed, oldest first.
	marks           []logMark
	tickCommitIndex uint64
	rateVerdict     commitVerdict
	// shedCount is the last result of Config.CountShedOperations, which changed shedTicks before shedEndTick.
	shedCount   uint64
	shedEndTick int64
}

func (m *commitMonitor) reset() {
	m.delay = delayMeter{}
	m.marks = nil
	m.rateVerdict = commitsTimely
}

func (m *commitMonitor) tick() {
	if !m.isLeader() || m.config.CanProbeLinks == nil || !m.config.CanProbeLinks() {
		m.reset()
		return
	}
	current := logMark{tick: m.tickCount, lastIndex: m.raft.Last.Index, commitIndex: m.raft.CommitIndex}
	m.marks = slices.DeleteFunc(m.marks, func(mark logMark) bool { return mark.lastIndex <= current.commitIndex })
	hasProgress := len(m.marks) == 0 || current.commitIndex != m.tickCommitIndex
	m.tickCommitIndex = current.commitIndex
	m.rateVerdict = m.judgeRate()
	verdict := m.rateVerdict
	if len(m.marks) > 0 {
		verdict = max(verdict, m.judgeAge(m.marks[0]))
	}
	m.delay.recordTick(m.core, verdict == commitsLate, hasProgress)
	for _, id := range m.membership.Voters {
		if verdict >= commitsDelayed && m.peers.isHealthy(id) {
			m.sendQuery(m.peers.find(id), verdict >= commitsAwaitLinks)
		}
	}
	if current.lastIndex > current.commitIndex && len(m.marks) < maxLogMarkCount {
		m.marks = append(m.marks, current)
	}
}

// commitVerdict is the result of one tick. Each value includes the lower ones.
type commitVerdict int

const (
	commitsTimely commitVerdict = iota
	// commitsDelayed needs the followers' reports.
	commitsDelayed
	// commitsAwaitLinks is a delay that their disks do not explain. It needs their probes.
	commitsAwaitLinks
	// commitsLate is one that a follower would not have.
	commitsLate
)

// judgeAge judges the entries up to oldest, which are not committed.
func (m *commitMonitor) judgeAge(oldest logMark) commitVerdict {
	ageTicks := m.tickCount - oldest.tick - int64(m.networkDelay/timing.RaftTick)
	if ageTicks < lateCommitTicks-1 || m.storage.getBytesAfter(m.raft.CommitIndex) < minBacklogBytes {
		return commitsTimely
	}
	progress := m.raft.CollectProgress()
	// A follower that has not acknowledged what it had received a tick ago waits for its own disk.
	waitsForLeader := func(id uint64) bool {
		if !m.peers.isHealthy(id) || progress[id].Match >= oldest.lastIndex {
			return false
		}
		received := getReportedLog(m.peers.find(id).lastReply)
		return received.Term != m.raft.Term || received.Index <= progress[id].Match
	}
	if ageTicks < lateCommitTicks || !membership.IsQuorum(m.membership, waitsForLeader) {
		return commitsDelayed
	}
	maxTime := time.Duration(ageTicks) * timing.RaftTick / lateCommitRatio
	backlogBytes := m.getBacklogBytes(oldest)
	if m.peers.hasHealthyVoter(func(voter *peer) bool { return m.canSendWithin(voter, 1, backlogBytes, maxTime) }) {
		return commitsLate
	}
	return commitsAwaitLinks
}

// judgeRate judges the entries that were committed during the last tick, if this leader sheds load although it mostly
// waits for them. Such short waits are also common on a busy host, so a whole quorum must be faster.
func (m *commitMonitor) judgeRate() commitVerdict {
	totals, isCPUBusy := m.latency.takeTotals()
	if m.config.CountShedOperations != nil {
		if count := m.config.CountShedOperations(); count != m.shedCount {
			m.shedCount = count
			m.shedEndTick = m.tickCount + shedTicks
		}
	}
	if m.tickCount >= m.shedEndTick || isCPUBusy || m.starvation.isStarved {
		return commitsTimely
	}
	if totals.count == 0 { // The timed entry takes longer than a tick, so the last verdict stands.
		if m.latency.timed.lastIndex == 0 {
			return commitsTimely
		}
		return m.rateVerdict
	}
	meanLatency := totals.latency / time.Duration(totals.count)
	if totals.latency < timing.RaftTick/2 || meanLatency < minLinkLatency+addJitterMargin(m.networkDelay) ||
		totals.bytes < minLinkBytes*totals.count {
		return commitsTimely
	}
	hasFastDisk := func(id uint64) bool {
		maxMicroseconds := uint64(meanLatency.Microseconds() / lateCommitRatio)
		return m.peers.isHealthy(id) && m.peers.find(id).lastReply.GetSyncLatencyUs() < maxMicroseconds
	}
	if !membership.IsQuorum(m.membership, hasFastDisk) {
		return commitsDelayed
	}
	if !membership.IsQuorum(m.membership, func(id uint64) bool {
		return hasFastDisk(id) && m.canSendWithin(m.peers.find(id), 0, totals.bytes, totals.latency/lateCommitRatio)
	}) {
		return commitsAwaitLinks
	}
	return commitsLate
}

// canSendWithin reports whether voter, as the leader, would send size bytes to each other voter within maxTime. It adds
// the time of marginCount probes.
func (m *commitMonitor) canSendWithin(voter *peer, marginCount float64, size int64, maxTime time.Duration) bool {
	probeCount := marginCount + float64(size)*float64(len(m.membership.Voters)-1)/linkProbeBytes
	probeMicroseconds := float64(voter.lastReply.GetLinkProbeUs())
	return probeMicroseconds > 0 && probeCount*probeMicroseconds < float64(maxTime.Microseconds())
}

// ReadProgress describes the reads of the state machine that have passed their barrier.
type ReadProgress struct {
	// OldestStartTime is the monotonic time since which the oldest unfinished one has waited or run, or 0.
	OldestStartTime time.Duration
	// FailureCount is the number of those that have ended with an error of the state machine.
	FailureCount uint64
	// DiskReadCount is the number of reads that the disk has finished for them, and for entries.
	DiskReadCount uint64
}

// readMonitor judges whether this leader's disk delays or fails its reads. A follower serves none, so only a
// handover shows whether it would do better.
type readMonitor struct {
	*core
	peers   *peerSet
	applier *applier

	delay    delayMeter
	previous ReadProgress
	// failureEndTick follows the last failure by the time in which its client repeats the read.
	failureEndTick int64
	// tickTimes has the time of each recent tick, at the index of its number modulo the length.
	tickTimes [lateReadTicks]time.Duration
}

func (m *readMonitor) tick() {
	var current ReadProgress
	if m.config.GetReadProgress != nil {
		current = m.config.GetReadProgress()
	}
	tickTime := &m.tickTimes[m.tickCount%lateReadTicks]
	isWaiting := current.OldestStartTime != 0 && current.OldestStartTime < *tickTime
	*tickTime = m.now()
	if current.FailureCount != m.previous.FailureCount {
		m.failureEndTick = m.tickCount + lateReadTicks
	}
	isFailing := m.tickCount < m.failureEndTick
	hasProgress := !isFailing && (current.OldestStartTime == 0 || current.OldestStartTime != m.previous.OldestStartTime)
	isOverloaded := hasProgress && current.DiskReadCount-m.previous.DiskReadCount >= healthyDiskReadCount
	m.previous = current
	if m.isLeader() {
		m.delay.recordTick(m.core, !isOverloaded && (isWaiting || isFailing || m.appliesLate()), hasProgress)
	}
}

// appliesLate reports whether a follower is ahead of this leader's state machine, whose writes read the disk too.
func (m *readMonitor) appliesLate() bool {
	return m.applier.getLatency(m.now()) >= lateReadTicks*timing.RaftTick &&
		m.peers.hasHealthyVoter(func(voter *peer) bool { return voter.appliedIndex > m.applied.Index })
}

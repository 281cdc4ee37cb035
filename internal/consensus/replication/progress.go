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
	// A read, or the state machine, is late after lateReadTicks.
	lateReadTicks = 3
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

// commitMonitor judges whether this leader's links delay its commits, while those between its followers would not.
type commitMonitor struct {
	*core
	peers *peerSet
	// sendQuery asks a follower for its last index and its linkProber's result.
	sendQuery func(follower *peer, requestsProbe bool)

	delay delayMeter
	// marks has those whose lastIndex is not committed, oldest first.
	marks           []logMark
	tickCommitIndex uint64
}

func (m *commitMonitor) reset() {
	m.delay = delayMeter{}
	m.marks = nil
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
	m.delay.recordTick(m.core, len(m.marks) > 0 && m.compareWithFollowers(m.marks[0]), hasProgress)
	if current.lastIndex > current.commitIndex && len(m.marks) < maxLogMarkCount {
		m.marks = append(m.marks, current)
	}
}

// compareWithFollowers reports whether the entries up to oldest are late, and sends the queries for the next tick.
func (m *commitMonitor) compareWithFollowers(oldest logMark) (isLate bool) {
	ageTicks := m.tickCount - oldest.tick - int64(m.networkDelay/timing.RaftTick)
	if ageTicks < lateCommitTicks-1 || m.storage.getBytesAfter(m.raft.CommitIndex) < minBacklogBytes {
		return false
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
	isQuorumWaiting := ageTicks >= lateCommitTicks && membership.IsQuorum(m.membership, waitsForLeader)
	for _, id := range m.membership.Voters {
		if m.peers.isHealthy(id) {
			m.sendQuery(m.peers.find(id), isQuorumWaiting)
		}
	}
	// A successor would send the same backlog to each other voter.
	backlogBytes := m.storage.EndBytes(oldest.lastIndex) - m.storage.EndBytes(oldest.commitIndex)
	probeCount := 1 + float64(backlogBytes)*float64(len(m.membership.Voters)-1)/linkProbeBytes
	age := time.Duration(ageTicks) * timing.RaftTick
	return isQuorumWaiting && m.peers.hasHealthyVoter(func(voter *peer) bool {
		probeMicroseconds := float64(voter.lastReply.GetLinkProbeUs())
		return probeMicroseconds > 0 && lateCommitRatio*probeCount*probeMicroseconds < float64(age.Microseconds())
	})
}

// ReadProgress describes the reads of the state machine that have passed their barrier.
type ReadProgress struct {
	// OldestStartTime is the monotonic time since which the oldest unfinished one has waited or run, or 0.
	OldestStartTime time.Duration
	// FailureCount is the number of those that have ended with an error of the state machine.
	FailureCount uint64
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
	m.previous = current
	if m.isLeader() {
		m.delay.recordTick(m.core, isWaiting || isFailing || m.appliesLate(), hasProgress)
	}
}

// appliesLate reports whether a follower is ahead of this leader's state machine, whose writes read the disk too.
func (m *readMonitor) appliesLate() bool {
	return m.applier.getLatency(m.now()) >= lateReadTicks*timing.RaftTick &&
		m.peers.hasHealthyVoter(func(voter *peer) bool { return voter.appliedIndex > m.applied.Index })
}

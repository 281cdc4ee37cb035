package replication

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/election"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// leaderMonitor runs a follower's [election.Detector].
type leaderMonitor struct {
	*core
	peers *peerSet
	// sendProbe sends a query, which every release answers on its Raft executor.
	sendProbe     func(*peer)
	handleMessage func(*peer, *raftpb.Message)
	// nextRequestTime is a time.Duration that limits the rate of requestCheck. Any goroutine may use it.
	nextRequestTime atomic.Int64

	detector election.Detector
	// earlyPreVote has arrived since the leader's last message, so Raft has ignored it. It may be nil.
	earlyPreVote *raftpb.Message
	// appendProgress shows a large append message that is still arriving.
	appendProgress transport.ProgressWatch
	timer          platform.Timer
	timerDeadline  time.Duration
}

func (m *leaderMonitor) handleRoleChange() {
	leaderID := m.raft.LeaderID
	if leaderID == m.id {
		leaderID = 0
	}
	m.detector.SetLeader(m.now(), leaderID)
	m.earlyPreVote = nil
	m.updateTimer()
}

// recordMessage follows a heartbeat or an append message of the current or a later term.
func (m *leaderMonitor) recordMessage() {
	now := m.now()
	m.detector.RecordMessage(now)
	m.earlyPreVote = nil
	// Under load the timer is left to fire early, which costs less than to replace it for each message. After a
	// heartbeat of an idle group it is replaced, and so never fires.
	deadline := m.detector.Deadline()
	if deadline < m.timerDeadline-timing.MinProbeGap/4 || deadline > m.timerDeadline+timing.RaftTick/2 {
		m.updateTimer()
	}
}

// recordFrame follows each frame of a peer.
func (m *leaderMonitor) recordFrame(f *frame) {
	// A heartbeat shows no false alarm, because a leader that receives nothing sends it too.
	if f.frameType == frameReply {
		m.detector.RecordLateReply(m.now(), f.from)
	}
	if f.from != m.raft.LeaderID {
		if m.raft.LeaderID != 0 && f.message.GetType() == raftpb.MsgPreVote {
			m.earlyPreVote = f.message
		}
		return
	}
	m.detector.RecordRoundTrip(f.sender.quorumRoundTrip)
	if f.frameType == frameReply && f.report.Leader && f.report.Term == m.raft.Term {
		m.detector.RecordReply(m.now())
		m.updateTimer()
	}
}

// requestCheck may be called from any goroutine.
func (m *leaderMonitor) requestCheck() {
	now := m.now()
	next := m.nextRequestTime.Load()
	if int64(now) >= next && m.nextRequestTime.CompareAndSwap(next, int64(now+timing.MinResponseTimeout)) {
		m.submit(func() {
			m.detector.ExpectTraffic()
			m.updateTimer()
		})
	}
}

func (m *leaderMonitor) updateTimer() {
	if m.timer != nil {
		m.timer.Stop()
	}
	m.timerDeadline = m.detector.Deadline()
	if m.timerDeadline != 0 {
		m.timer = m.schedule(m.timerDeadline-m.now(), m.checkLeader)
	}
}

func (m *leaderMonitor) checkLeader() {
	leader := m.peers.find(m.raft.LeaderID)
	if leader != nil && m.appendProgress.HasAdvanced(leader.links[laneAppend].accepted) {
		m.detector.RecordMessage(m.now())
	}
	timeout := m.detector.GetResponseTimeout(m.now()) // A suspicion changes it.
	switch action := m.detector.Check(m.now()); {
	case action == election.Probe && leader != nil:
		m.counters.LeaderProbeCount++
		m.sendProbe(leader)
	case action == election.Suspect:
		m.suspectLeader(timeout)
	}
	m.updateTimer()
}

// suspectLeader delivers earlyPreVote again, as the network might. Its sender would repeat it only after 20 ms.
func (m *leaderMonitor) suspectLeader(timeout time.Duration) {
	request := m.earlyPreVote
	m.forgetLeader("it is unresponsive", "timeout", timeout)
	m.processReady()
	if candidate := m.peers.find(request.GetFrom()); candidate != nil {
		m.handleMessage(candidate, request)
	}
}

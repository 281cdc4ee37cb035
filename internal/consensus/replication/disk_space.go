package replication

import (
	"errors"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
)

// ErrStateFillsDisk stops a follower that can catch up only without its state machine's files. The other voters have
// committed beyond its log, so the caller may erase those files, but not the log, before it opens the replica again.
var ErrStateFillsDisk = errors.New("the old state leaves no disk space to catch up")

// erasureTicks is how long a follower lacks disk space and stores no entry before it stops with [ErrStateFillsDisk].
const erasureTicks = 300

// spaceMonitor ends the wait of a follower whose own files fill its disk.
type spaceMonitor struct {
	*core
	peers     *peerSet
	writer    *logWriter
	receiver  *snapshotReceiver
	retention *logRetention
	health    *health
	recoverer *recoverer

	// The replica has lacked space since startTick, and its log has ended at lastIndex.
	startTick int64
	lastIndex uint64
}

// lacksSpace is false during the first attempt of a snapshot, which may use the reserves.
func (m *spaceMonitor) lacksSpace() bool {
	isExhausted := m.config.isDiskExhausted() || durable.IsOutOfSpace(m.writer.err)
	return m.receiver.hasLackedSpace || isExhausted && m.receiver.incoming == nil
}

func (m *spaceMonitor) tick() {
	if m.storage.LastIndex() != m.lastIndex || !m.lacksSpace() {
		m.startTick = m.tickCount
		m.lastIndex = m.storage.LastIndex()
		m.receiver.hasLackedSpace = false
		return
	}
	if m.config.GetMaxStateSize == nil || m.applied.Index == 0 || m.isDisqualified || !m.peers.isSelfRedundant() {
		return
	}
	leader := m.peers.find(m.raft.LeaderID)
	if m.tickCount%periodicQueryTicks == 0 {
		m.recoverer.sendQuery(leader)
	}
	// A quorum without this replica has committed a later entry, so it holds all that this one has acknowledged.
	isObsolete := leader.appliedIndex > m.lastIndex
	stateBytes := int64(min(leader.lastReply.GetStateBytes(), maxCounter))
	isInstalling := m.receiver.incoming != nil && m.receiver.incoming.receivedLast
	if m.tickCount-m.startTick < erasureTicks || !isObsolete || stateBytes == 0 || isInstalling {
		return
	}
	usableBytes := m.retention.disk.maxStateBytes + m.storage.getBytesAfter(0) - 2*m.getMinLogBytes()
	if stateBytes <= usableBytes {
		panic(fatalError{fmt.Errorf("%w: the leader's state of %d bytes fits in %d bytes without it",
			ErrStateFillsDisk, stateBytes, usableBytes)})
	}
}

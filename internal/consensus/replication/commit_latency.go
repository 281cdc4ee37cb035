package replication

import "time"

// commitTotals sums the time that count entries took to commit, and the bytes that were committed meanwhile.
type commitTotals struct {
	count, bytes int64
	latency      time.Duration
}

// commitLatencyMeter times one of a leader's entries at a time.
type commitLatencyMeter struct {
	*core
	// timed is the entry that was appended at startTime. Its lastIndex is 0 if there is none.
	timed     logMark
	startTime time.Duration
	// totals is of the timed entries that were committed since the last tick.
	totals commitTotals
	// tickTime and tickCPUTime are of the last tick.
	tickTime, tickCPUTime time.Duration
}

// observeLog follows each output of Raft.
func (m *commitLatencyMeter) observeLog() {
	if !m.isLeader() {
		m.timed = logMark{}
		return
	}
	if m.timed.lastIndex != 0 && m.raft.CommitIndex >= m.timed.lastIndex {
		m.totals.count++
		m.totals.bytes += m.getBacklogBytes(logMark{lastIndex: m.raft.CommitIndex, commitIndex: m.timed.commitIndex})
		m.totals.latency += m.now() - m.startTime
		m.timed = logMark{}
	}
	if m.timed.lastIndex == 0 && m.raft.Last.Index > m.raft.CommitIndex {
		m.timed = logMark{lastIndex: m.raft.Last.Index, commitIndex: m.raft.CommitIndex}
		m.startTime = m.now()
	}
}

// takeTotals returns those of the tick that ends, and whether the process has used over half of a core in it.
func (m *commitLatencyMeter) takeTotals() (totals commitTotals, isCPUBusy bool) {
	totals = m.totals
	m.totals = commitTotals{}
	now := m.now()
	cpuTime := m.config.Platform.CPUTime()
	isCPUBusy = 2*(cpuTime-m.tickCPUTime) > now-m.tickTime
	m.tickTime = now
	m.tickCPUTime = cpuTime
	return totals, isCPUBusy
}

package replication

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

const (
	// The meter samples at busySampleInterval after a tick with busyFramesPerMember sent frames, which heartbeats
	// alone do not reach, and at stallSampleInterval while there is a deficit.
	busySampleInterval  = 30 * time.Millisecond
	stallSampleInterval = 2 * time.Millisecond
	busyFramesPerMember = 2
	// minStall is the shortest stall that starts a deficit, and maxStall the most that one stall adds.
	minStall = 10 * time.Millisecond
	maxStall = 150 * time.Millisecond
	// runTimeWeight makes the deficit grow only in a process that runs for under a quarter of the time.
	runTimeWeight = 3
	// A replica tells its peers that it is starved from starvedDeficit on, and a leader hands over at handoverDeficit.
	// If their common host is starved, the leader thus hears of that from its followers first.
	starvedDeficit  = 60 * time.Millisecond
	handoverDeficit = 160 * time.Millisecond
	maxDeficit      = time.Second
	// A replica counts as starved for starvationMemoryTicks longer, because its deficit may end during a handover.
	starvationMemoryTicks = 10
	// A leader logs a sample that is minLoggedDelay late, at most once in delayLogTicks.
	minLoggedDelay = timing.MinResponseTimeout
	delayLogTicks  = 10
)

// starvationMeter measures the time in which the process is kept from running, as by a CPU quota or a busy host. Round
// trips do not show that, because they complete between two stalls. A timer that is late while the process uses its
// cores is no stall: that load would follow the leadership.
type starvationMeter struct {
	*core
	// handleStarvation runs after each sample while isStarved.
	handleStarvation func()

	// deficit is the stalled time, less runTimeWeight times the running time since.
	deficit time.Duration
	// isStarved is true from starvedDeficit until the deficit is 0.
	isStarved          bool
	isSampling, isBusy bool
	// starvedTime is when the deficit reached handoverDeficit, with the resolution of an echo. It is 0 before, and once
	// the deficit is below starvedDeficit.
	starvedTime   time.Duration
	memoryEndTick int64
	nextLogTick   int64
	// tickTime and tickFrameCount are of the last tick.
	tickTime       time.Duration
	tickFrameCount uint64
}

func (m *starvationMeter) tick() {
	now := m.now()
	isLate := m.tickTime != 0 && now-m.tickTime >= timing.RaftTick+minStall
	m.isBusy = m.counters.SentFrameCount-m.tickFrameCount >= uint64(busyFramesPerMember*max(len(m.membership.Members), 1))
	m.tickTime = now
	m.tickFrameCount = m.counters.SentFrameCount
	if !m.isSampling && (m.isBusy || isLate) {
		m.startSample(m.drawBusyInterval())
	}
}

// drawBusyInterval is random, because a fixed interval could be a multiple of the period of the stalls.
func (m *starvationMeter) drawBusyInterval() time.Duration {
	return busySampleInterval/2 + time.Duration(m.config.Platform.Random()%uint64(busySampleInterval))
}

func (m *starvationMeter) startSample(interval time.Duration) {
	m.isSampling = true
	host := m.config.Platform
	startTime := m.now()
	startCPUTime := host.CPUTime()
	m.schedule(interval, func() {
		cpuTime := host.CPUTime() - startCPUTime
		m.logDelay(m.now()-startTime-interval, cpuTime)
		runTime := max(interval, cpuTime/time.Duration(host.CoreCount()))
		m.recordSample(runTime, m.now()-startTime-runTime)
	})
}

// logDelay explains an election that delay may cause. A cpuTime near delay shows that the process itself was busy.
func (m *starvationMeter) logDelay(delay, cpuTime time.Duration) {
	if m.isLeader() && delay >= minLoggedDelay && m.tickCount >= m.nextLogTick {
		m.nextLogTick = m.tickCount + delayLogTicks
		m.logger.Info("a timer of this leader ran late", "delay", delay, "cpu_time", cpuTime)
	}
}

func (m *starvationMeter) recordSample(runTime, stallTime time.Duration) {
	if m.deficit > 0 {
		m.deficit = min(max(m.deficit+min(stallTime, maxStall)-runTimeWeight*runTime, 0), maxDeficit)
	} else if stallTime >= minStall {
		m.deficit = min(stallTime, maxStall)
	}
	m.isStarved = m.deficit >= starvedDeficit || m.isStarved && m.deficit > 0
	if m.deficit < starvedDeficit {
		m.starvedTime = 0
	} else if m.deficit >= handoverDeficit && m.starvedTime == 0 {
		m.starvedTime = m.now().Truncate(time.Millisecond)
	}
	switch {
	case m.deficit > 0:
		m.startSample(stallSampleInterval)
	case m.isBusy:
		m.startSample(m.drawBusyInterval())
	default:
		m.isSampling = false
	}
	if m.isStarved {
		m.memoryEndTick = m.tickCount + starvationMemoryTicks
		m.handleStarvation()
	}
}

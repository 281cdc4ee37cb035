package replication

import "time"

// latencyMeter measures a stage that handles one batch at a time.
type latencyMeter struct {
	isBusy    bool
	startTime time.Duration
	startTick int64
	average   time.Duration
}

func (m *latencyMeter) start(now time.Duration, tick int64) {
	m.isBusy = true
	m.startTime = now
	m.startTick = tick
}

func (m *latencyMeter) finish(now time.Duration) {
	m.isBusy = false
	m.average += (now - m.startTime - m.average) / 8
}

func (m *latencyMeter) getLatency(now time.Duration) time.Duration {
	if m.isBusy {
		return max(m.average, now-m.startTime)
	}
	return m.average
}

func (m *latencyMeter) isBusyFor(tickCount, currentTick int64) bool {
	return m.isBusy && currentTick-m.startTick > tickCount
}

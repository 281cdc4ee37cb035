package sampler

import (
	"math"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

const (
	coreSampleInterval = time.Second
	// coreSpeedDecay is the time constant of the sums of a [coreSpeedMeter].
	coreSpeedDecay = 10 * time.Second
	// idleTimeWeight is the share of the idle time that counts as busy. A mostly idle core is delayed at each wake-up,
	// which a loaded one would not be.
	idleTimeWeight = 0.1
)

// coreSpeedMeter measures how fast the machine computes, whatever the group's operations are.
type coreSpeedMeter struct {
	previous             platform.CoreSample
	sampledAt, nextDueAt time.Duration
	// These are exponentially weighted sums.
	probeCount, probeSeconds, runningSeconds, stolenSeconds float64
}

// update calls sampleCores if that is due.
func (m *coreSpeedMeter) update(now time.Duration, sampleCores func() platform.CoreSample) {
	if sampleCores == nil || now < m.nextDueAt {
		return
	}
	sample := sampleCores()
	keep := math.Exp(-(now - m.sampledAt).Seconds() / coreSpeedDecay.Seconds())
	if m.probeCount > 0 {
		running := (sample.BusyTime - m.previous.BusyTime).Seconds() +
			idleTimeWeight*(sample.IdleTime-m.previous.IdleTime).Seconds()
		stolen := (sample.StolenTime - m.previous.StolenTime).Seconds()
		// The sums fall when the process loses a core.
		m.runningSeconds = keep*m.runningSeconds + max(running, 0)
		m.stolenSeconds = keep*m.stolenSeconds + max(stolen, 0)
	}
	m.probeCount = keep*m.probeCount + 1
	m.probeSeconds = keep*m.probeSeconds + sample.ProbeTime.Seconds()
	m.previous = sample
	m.sampledAt = now
	m.nextDueAt = now + coreSampleInterval
}

// getSpeed returns the probes that a busy core completes in a second of real time, or 0 if that is unknown.
func (m *coreSpeedMeter) getSpeed() float64 {
	if m.probeSeconds == 0 {
		return 0
	}
	speed := m.probeCount / m.probeSeconds
	if m.runningSeconds > 0 {
		speed *= m.runningSeconds / (m.runningSeconds + m.stolenSeconds)
	}
	return speed
}

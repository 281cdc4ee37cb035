package replication

import "time"

// PipelineInterval spaces the rounds that are in flight together. A request then waits that long at most
// for its round to start, instead of a whole round trip.
const PipelineInterval = 5 * time.Millisecond

// GetPipelineDepth returns the number of rounds that a leader keeps in flight at networkDelay.
func GetPipelineDepth(networkDelay time.Duration) int {
	if networkDelay == 0 {
		return 1
	}
	return 1 + int(2*networkDelay/PipelineInterval) // The factor allows for jitter and syncs.
}

// roundPacer decides when a round may start while others are in flight. On a fast network none may: a second
// round costs more than it saves (journal/design/slow-links.md).
type roundPacer struct {
	lastStartTime time.Duration
	isTimerActive bool
}

// canStartRound reports whether a round may join inFlightCount others. If it is only too early, the Raft
// executor runs a task at the right time.
func (p *roundPacer) canStartRound(c *core, inFlightCount int) bool {
	if c.networkDelay == 0 || inFlightCount == 0 {
		return inFlightCount == 0
	}
	if inFlightCount >= GetPipelineDepth(c.networkDelay) {
		return false
	}
	waitTime := p.lastStartTime + PipelineInterval - c.now()
	if waitTime > 0 && !p.isTimerActive {
		p.isTimerActive = true
		c.schedule(waitTime, func() { p.isTimerActive = false })
	}
	return waitTime <= 0
}

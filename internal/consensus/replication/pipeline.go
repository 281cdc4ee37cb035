package replication

import (
	"slices"
	"time"
)

const (
	// PipelineInterval spaces the rounds that are in flight together. A request then waits that long at most
	// for its round to start, instead of a whole round trip.
	PipelineInterval = 5 * time.Millisecond
	// minNetworkDelay is the round trip from which a network counts as slow. A shorter one cannot be told from
	// the scheduling delays of a saturated core.
	minNetworkDelay = 2 * PipelineInterval
	// maxNetworkDelay bounds the share of a round trip that counts as distance. A link whose buffer the leader
	// fills would otherwise raise the work in flight, and so its own round trip, without end.
	maxNetworkDelay = 150 * time.Millisecond
)

// GetPipelineDepth returns the number of rounds that a leader keeps in flight at networkDelay.
func GetPipelineDepth(networkDelay time.Duration) int {
	if networkDelay == 0 {
		return 1
	}
	return 1 + int(2*networkDelay/PipelineInterval) // The factor allows for jitter and syncs.
}

// minRoundTripFilter keeps the shortest recent round trip to one peer. Queueing lengthens some round trips, and
// distance all of them.
type minRoundTripFilter struct {
	// minimums are those of the last two ticks that had a sample, newest first. 0 is no sample.
	minimums   [2]time.Duration
	newestTick int64
}

func (f *minRoundTripFilter) addSample(sample time.Duration, tick int64) {
	sample = max(sample, time.Nanosecond)
	if tick != f.newestTick {
		f.newestTick = tick
		f.minimums = [...]time.Duration{sample, f.minimums[0]}
	}
	f.minimums[0] = min(f.minimums[0], sample)
}

func (f *minRoundTripFilter) getMinimum() time.Duration { return min(f.minimums[0], f.minimums[1]) }

// updateNetworkDelay sets core.networkDelay from the round trips to the nearest quorum.
func (s *peerSet) updateNetworkDelay() {
	var storage [maxPeerCount]time.Duration
	roundTrips := storage[:0]
	for _, id := range s.membership.Voters {
		if s.isLeader() && s.isConnected(id) {
			roundTrips = append(roundTrips, s.find(id).minRoundTrip.getMinimum())
		}
	}
	slices.Sort(roundTrips)
	var delay time.Duration
	neededCount := len(s.membership.Voters) / 2
	if neededCount > 0 && len(roundTrips) >= neededCount && roundTrips[neededCount-1] >= minNetworkDelay {
		delay = min(roundTrips[neededCount-1], maxNetworkDelay)
	}
	s.statusChanged = s.statusChanged || (delay-s.networkDelay).Abs() >= PipelineInterval
	s.networkDelay = delay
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

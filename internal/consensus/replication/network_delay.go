package replication

import (
	"slices"
	"time"
)

const (
	// minNetworkDelay is the round trip from which a network counts as slow. A shorter one cannot be told from
	// the scheduling delays of a saturated core.
	minNetworkDelay = 2 * PipelineInterval
	// maxNetworkDelay bounds the share of a round trip that counts as distance, and so the work in flight.
	maxNetworkDelay = 150 * time.Millisecond
	// drainIntervalFactor is the least time between two drains of the pipeline, relative to the first one's duration.
	drainIntervalFactor = 10
)

// addJitterMargin returns the longest round trip that counts as equal to roundTrip.
func addJitterMargin(roundTrip time.Duration) time.Duration { return roundTrip + roundTrip/2 }

// distanceMeter estimates the part of the round trip to one peer that is not queueing.
//
// Others' queues lengthen some round trips, and distance all of them. But the leader's own entries can keep the buffer
// of a link full. Counted as distance, that would raise the work in flight, and so the round trip again. So only a
// probe, which is a heartbeat that follows no uncommitted entry, can raise maxDistance.
type distanceMeter struct {
	// minimums are the shortest round trips of the last two ticks that had a sample, newest first. 0 is no sample.
	minimums    [2]time.Duration
	newestTick  int64
	maxDistance time.Duration
	// probeTime is when the unanswered probe was sent, or 0.
	probeTime time.Duration
}

func (m *distanceMeter) addSample(sendTime, roundTrip time.Duration, tick int64) {
	roundTrip = max(roundTrip, time.Nanosecond)
	if tick != m.newestTick {
		m.newestTick = tick
		m.minimums = [...]time.Duration{roundTrip, m.minimums[0]}
	}
	m.minimums[0] = min(m.minimums[0], roundTrip)
	m.maxDistance = min(m.maxDistance, 2*roundTrip)
	if m.probeTime != 0 && sendTime >= m.probeTime.Truncate(time.Millisecond) { // The encoding truncates sendTime.
		m.probeTime = 0
		m.maxDistance = addJitterMargin(roundTrip)
	}
}

func (m *distanceMeter) getLatestMinimum() time.Duration { return m.minimums[0] }
func (m *distanceMeter) getMinimum() time.Duration       { return min(m.minimums[0], m.minimums[1]) }
func (m *distanceMeter) getMaxDistance() time.Duration   { return m.maxDistance }
func (m *distanceMeter) getProbeTime() time.Duration     { return m.probeTime }
func (m *distanceMeter) getDistance() time.Duration      { return min(m.getMinimum(), m.maxDistance) }

// delayProber decides when the leader sends a probe; see [distanceMeter].
type delayProber struct {
	// isProbeDue is set if the round trips of one tick exceed what the last probe showed, and isDrainDue if those of two
	// do, and that probe is answered. Only then do proposals wait, so that all entries commit.
	isProbeDue, isDrainDue bool
	// nextProbeTick limits the probes to one a tick.
	nextProbeTick int64
	// drainStartTime is 0 unless proposals are waiting.
	drainStartTime, nextDrainTime time.Duration
}

// getQuorumValue returns the lowest bound of get that the voters of some quorum keep, or 0 if no quorum is connected.
func (s *peerSet) getQuorumValue(get func(*distanceMeter) time.Duration) time.Duration {
	var storage [maxPeerCount]time.Duration
	values := storage[:0]
	for _, id := range s.membership.Voters {
		if s.isLeader() && s.isConnected(id) {
			values = append(values, get(&s.find(id).distance))
		}
	}
	neededCount := len(s.membership.Voters) / 2
	if neededCount == 0 || len(values) < neededCount {
		return 0
	}
	slices.Sort(values)
	return values[neededCount-1]
}

// hasStandingQueue reports whether even the shortest round trips of two ticks exceed what the last probe showed.
func (s *peerSet) hasStandingQueue() bool {
	threshold := max(addJitterMargin(s.getQuorumValue((*distanceMeter).getMaxDistance)), minNetworkDelay)
	return s.getQuorumValue((*distanceMeter).getMinimum) >= threshold
}

// updateNetworkDelay sets core.networkDelay from the distances, and notes whether they need a probe.
func (s *peerSet) updateNetworkDelay() {
	var delay time.Duration
	s.prober.isProbeDue = false
	s.prober.isDrainDue = false
	if latest := s.getQuorumValue((*distanceMeter).getLatestMinimum); latest >= minNetworkDelay {
		maxDistance := s.getQuorumValue((*distanceMeter).getMaxDistance)
		threshold := max(addJitterMargin(maxDistance), minNetworkDelay)
		s.prober.isProbeDue = latest >= threshold && maxDistance < maxNetworkDelay
		s.prober.isDrainDue = s.prober.isProbeDue && s.hasStandingQueue() &&
			s.getQuorumValue((*distanceMeter).getProbeTime) == 0
		if distance := s.getQuorumValue((*distanceMeter).getDistance); distance >= minNetworkDelay {
			delay = min(distance, maxNetworkDelay)
		}
	}
	s.statusChanged = s.statusChanged || (delay-s.networkDelay).Abs() >= PipelineInterval
	s.networkDelay = delay
}

// advanceProbe sends a probe if one is due and hasUncommittedEntries is false. It reports whether proposals must wait.
func (s *peerSet) advanceProbe(hasUncommittedEntries bool) (isDraining bool) {
	p := &s.prober
	if !p.isProbeDue || s.tickCount < p.nextProbeTick {
		p.drainStartTime = 0
		return false
	}
	now := s.now()
	if hasUncommittedEntries {
		if p.drainStartTime == 0 && p.isDrainDue && now >= p.nextDrainTime {
			p.drainStartTime = now
		}
		return p.drainStartTime != 0
	}
	if p.drainStartTime != 0 {
		p.nextDrainTime = now + drainIntervalFactor*min(now-p.drainStartTime, 2*maxNetworkDelay)
		p.drainStartTime = 0
	}
	p.nextProbeTick = s.tickCount + 1
	for _, peer := range s.all {
		if peer.distance.probeTime == 0 {
			peer.distance.probeTime = now
		}
	}
	s.raft.SendHeartbeats()
	s.processReady()
	return false
}

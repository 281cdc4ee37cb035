package replication

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

const (
	// A leader's links are slow once a quorum's round trips take slowRoundTrip. It gives way to a voter whose
	// quorum has been slowLinkRatio times closer in slowLinkTicks more ticks than not. In a group whose links
	// are all slow alike, no voter is.
	slowRoundTrip = 50 * time.Millisecond
	slowLinkRatio = 3
	slowLinkTicks = 15
	// maxRoundTripSample keeps one pause from counting for long.
	maxRoundTripSample = 6 * slowRoundTrip
	// roundTripWeight is the inverse of a tick's weight in the moving average.
	roundTripWeight = 8
	// A leader is cut off from clients once it has had no frame from one for noClientTicks, while a follower has
	// had frames in cutOffTicks more ticks than not, or has many detours.
	noClientTicks = 3
	cutOffTicks   = 15
)

// roundTripMeter averages the round trips of the control requests to one peer, with equal weight for each tick.
type roundTripMeter struct {
	average time.Duration
	// sum and count are of the responses since the last tick.
	sum   time.Duration
	count int64
}

func (m *roundTripMeter) addSample(sample time.Duration) {
	m.sum += min(max(sample, 0), maxRoundTripSample)
	m.count++
}

// endTick counts waitTime, the age of the oldest unanswered request, if no response has arrived.
func (m *roundTripMeter) endTick(waitTime time.Duration) {
	if m.count == 0 && waitTime > 0 {
		m.addSample(waitTime)
	}
	if m.count > 0 {
		*m = roundTripMeter{average: m.average + (m.sum/time.Duration(m.count)-m.average)/roundTripWeight}
	}
}

// reachMonitor judges whether another voter reaches a quorum, or the clients, much better than this leader.
// Round trips end on the Raft executor, so a slow machine has slow links too.
type reachMonitor struct {
	*core
	peers *peerSet

	// quorumRoundTrip is the time in which a quorum responds. It is 0 if this replica does not measure it.
	quorumRoundTrip time.Duration
	// measuringTickCount is the number of consecutive ticks at which this replica has measured its links.
	measuringTickCount int
	slowLinkTickCount  int
	// clientTickCount rises to cutOffTicks while frames of clients arrive, and falls otherwise.
	clientTickCount  int
	clientFrameCount uint64
	lastClientTick   int64
}

func stepCounter(count int, rises bool, limit int) int {
	if rises {
		return min(count+1, limit)
	}
	return max(count-1, 0)
}

// isProbing reports whether this follower must query the other voters. Followers exchange nothing
// otherwise, so they measure their links only while their leader finds its own slow.
func (m *reachMonitor) isProbing() bool {
	leader := m.peers.find(m.raft.LeaderID)
	return leader != nil && leader.state.hasSlowLinks
}

func (m *reachMonitor) tick() {
	m.measureLinks()
	m.countClients()
	hasSlowLinks := m.isLeader() && m.quorumRoundTrip >= slowRoundTrip
	hasCloserVoter := hasSlowLinks && m.peers.hasHealthyVoter(func(voter *peer) bool {
		return voter.state.quorumRoundTrip != 0 && slowLinkRatio*voter.state.quorumRoundTrip < m.quorumRoundTrip
	})
	// A queue of this leader's own entries would follow the leadership. The idle links of its followers have none.
	// commitMonitor judges such a leader by the rates of the links.
	m.slowLinkTickCount = stepCounter(m.slowLinkTickCount, hasCloserVoter && !m.peers.hasStandingQueue(), slowLinkTicks)
}

func (m *reachMonitor) measureLinks() {
	m.quorumRoundTrip = 0
	if !m.isLeader() && !m.isProbing() {
		m.measuringTickCount = 0
		for _, peer := range m.peers.all {
			peer.roundTrip = roundTripMeter{}
		}
		return
	}
	var roundTrips []time.Duration
	for _, peer := range m.peers.all {
		var waitTime time.Duration
		if tick := peer.links[laneControl].waitingSinceTick; tick != 0 {
			waitTime = time.Duration(m.tickCount-tick) * timing.RaftTick
		}
		peer.roundTrip.endTick(waitTime)
		if slices.Contains(m.membership.Voters, peer.id) && m.peers.isConnected(peer.id) {
			roundTrips = append(roundTrips, peer.roundTrip.average)
		}
	}
	// The averages start at 0, and would favour a follower that has just begun to measure.
	m.measuringTickCount++
	neededCount := len(m.membership.Voters) / 2
	if m.measuringTickCount >= roundTripWeight && neededCount > 0 && len(roundTrips) >= neededCount {
		slices.Sort(roundTrips)
		m.quorumRoundTrip = max(roundTrips[neededCount-1], time.Millisecond)
	}
}

func (m *reachMonitor) countClients() {
	if m.config.CountClientFrames == nil {
		return
	}
	count := m.config.CountClientFrames()
	hasFrames := count != m.clientFrameCount
	m.clientFrameCount = count
	m.clientTickCount = stepCounter(m.clientTickCount, hasFrames && !m.isLeader(), cutOffTicks)
	if hasFrames {
		m.lastClientTick = m.tickCount
	}
}

// hasClients reports whether clients keep turning to this follower.
func (m *reachMonitor) hasClients() bool {
	return m.clientTickCount == cutOffTicks || m.config.HasManyDetours != nil && m.config.HasManyDetours()
}

// isPoorlyConnected reports whether this replica leads, and another voter would serve much better.
func (m *reachMonitor) isPoorlyConnected() bool {
	if !m.isLeader() {
		return false
	}
	hasNoClients := m.tickCount-max(m.lastClientTick, m.leaderChangeTick) > noClientTicks
	isCutOff := hasNoClients && m.peers.hasHealthyVoter(func(voter *peer) bool { return voter.state.hasClients })
	// If an earlier leader was slow too, the cause is probably a load that follows the leadership, and each
	// further handover only adds an interruption.
	followsSlowLeader := m.peers.hasHealthyVoter(func(voter *peer) bool {
		return voter.state.impairment == ImpairmentNetwork
	})
	return isCutOff || (m.slowLinkTickCount == slowLinkTicks && !followsSlowLeader)
}

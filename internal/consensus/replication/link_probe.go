package replication

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// linkProbeBytes exceeds any packet, and the burst that a rate limit usually permits.
	linkProbeBytes = 256 << 10
	// The next probe starts after linkProbeGapFactor times the duration of the last one, within these bounds. So probes
	// take a small share of a link that is saturated already.
	linkProbeGapFactor = 10
	minLinkProbeGap    = 500 * time.Millisecond
	maxLinkProbeGap    = 3 * time.Second
	// linkProbeRetention is how long a result counts after the next probe was due.
	linkProbeRetention = time.Second
)

// linkProbe is the state of the padded queries to one peer.
type linkProbe struct {
	// startTime is that of the last probe, and duration that of the last answered one, or 0.
	startTime, duration time.Duration
	nextStartTime       time.Duration
}

// linkProber measures how fast this follower could replicate to the other followers. Round trips show neither the
// rate of a link nor whether it carries full packets.
type linkProber struct {
	*core
	peers   *peerSet
	network *network
}

// startProbes sends query with padding to each other follower whose probe is due.
func (p *linkProber) startProbes(query *pb.PeerReport) {
	now := p.now()
	for _, id := range p.membership.Voters {
		peer := p.peers.find(id)
		if peer == nil || id == p.raft.LeaderID || peer.isProbeInFlight() || now < peer.linkProbe.nextStartTime {
			continue
		}
		if now >= peer.linkProbe.nextStartTime+linkProbeRetention {
			peer.linkProbe.duration = 0
		}
		peer.linkProbe.startTime = now
		if query.Padding == nil {
			query.Padding = make([]byte, linkProbeBytes)
		}
		p.network.sendRequest(peer, laneProbe, frame{frameType: frameQuery, report: query})
	}
}

func (p *peer) isProbeInFlight() bool { return p.links[laneProbe].waitingSinceTick != 0 }

// recordReply follows a reply on the connection of laneProbe.
func (p *linkProber) recordReply(peer *peer) {
	now := p.now()
	probe := &peer.linkProbe
	probe.duration = max(now-probe.startTime, time.Microsecond)
	probe.nextStartTime = now + min(max(linkProbeGapFactor*probe.duration, minLinkProbeGap), maxLinkProbeGap)
}

// getQuorumDuration returns the time in which a probe has recently reached a quorum without the leader, or 0.
func (p *linkProber) getQuorumDuration() time.Duration {
	now := p.now()
	var durations []time.Duration
	for _, id := range p.membership.Voters {
		peer := p.peers.find(id)
		if peer == nil || id == p.raft.LeaderID {
			continue
		}
		probe := peer.linkProbe
		if probe.duration == 0 || now >= probe.nextStartTime+linkProbeRetention {
			continue
		}
		if peer.isProbeInFlight() {
			probe.duration = max(probe.duration, now-probe.startTime)
		}
		durations = append(durations, probe.duration)
	}
	neededCount := len(p.membership.Voters) / 2
	if neededCount == 0 || len(durations) < neededCount {
		return 0
	}
	slices.Sort(durations)
	return durations[neededCount-1]
}

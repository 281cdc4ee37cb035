package replication

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
)

// minRedundantWriteRate is the lowest rate, in bytes per second, that a follower can impose on a leader which could
// commit without it. One sick machine must not take a group below its normal load.
const minRedundantWriteRate = 4 << 20

// exchangeRates queries the leader at each tick, if this follower's state machine limits the rate of writes, or its
// pacer needs the signal of the leader's.
func (r *recoverer) exchangeRates() {
	leader := r.peers.find(r.raft.LeaderID)
	var rate int64
	if r.config.GetMaxWriteRate != nil {
		rate = r.config.GetMaxWriteRate()
	}
	if leader != nil && (rate != 0 || r.config.Pacer.IsInUse()) {
		report := r.newReport(r.nonce)
		report.MaxWriteRate = uint64(rate)
		r.network.sendRequest(leader, laneControl, frame{frameType: frameQuery, report: report})
	}
}

// getReportedWriteRate returns the rate that the peer id has recently reported, or 0.
func (s *statusReporter) getReportedWriteRate(id uint64) int64 {
	peer := s.peers.find(id)
	if peer == nil || s.tickCount-peer.lastQueryTick > reachableTicks {
		return 0
	}
	return int64(min(peer.lastQuery.GetMaxWriteRate(), maxCounter))
}

// getFollowerWriteRate returns [Status.FollowerWriteRate]. It omits learners, which are catching up.
func (s *statusReporter) getFollowerWriteRate() int64 {
	if !s.leadership.IsLeader {
		return 0
	}
	var rates []int64
	for _, id := range membership.ListVoters(s.newestMembership) {
		rate := s.getReportedWriteRate(id)
		if rate == 0 {
			continue
		}
		isFaster := func(otherID uint64) bool {
			otherRate := s.getReportedWriteRate(otherID)
			return otherID == s.id || s.peers.isHealthy(otherID) && (otherRate == 0 || otherRate > rate)
		}
		if membership.IsQuorum(s.newestMembership, isFaster) {
			rate = max(rate, minRedundantWriteRate)
		}
		rates = append(rates, rate)
	}
	if len(rates) == 0 {
		return 0
	}
	return slices.Min(rates)
}

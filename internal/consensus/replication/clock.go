package replication

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
)

// Now returns the cluster time in Unix milliseconds.
func (r *Replica) Now() int64 { return r.config.Clock.Now() }

// observeClock takes the clocks in a peer's frame.
func (r *Replica) observeClock(peer *peer, state *senderState) {
	peer.wallOffset = time.Duration(state.wallTime)*time.Millisecond - r.now()
	if peer.id == r.leaderID {
		r.config.Clock.Follow(state.clock)
	} else {
		r.config.Clock.Observe(state.clock)
	}
}

// getMedianWallTime returns the median of the reachable voters' wall clocks in Unix milliseconds. Of
// an even number it takes the lower one, and transit time only lowers a reading, so one wrong clock
// never moves the result forward.
func (r *Replica) getMedianWallTime() int64 {
	now := r.now()
	times := []int64{r.config.Platform.WallTime().UnixMilli()}
	for _, peer := range r.peers {
		if r.isReachable(peer.id) && isVoter(r.membership, peer.id) {
			times = append(times, (now + peer.wallOffset).Milliseconds())
		}
	}
	slices.Sort(times)
	return min(max(times[(len(times)-1)/2], 1), clusterclock.MaxTime)
}

// awaitsClock reports whether a running process may yet tell this replica the cluster time. It does
// not campaign meanwhile, because a leader without that time takes it from the wall clocks.
func (r *Replica) awaitsClock() bool {
	clock := r.config.Clock
	isNewCluster := clock.IsRoot() && r.lastIndex <= 1
	return !clock.IsSet() && !isNewCluster && time.Duration(r.tickCount)*tickInterval < clock.GetSourceTimeout()
}

// startClock runs before a leader's first proposal.
func (r *Replica) startClock() {
	if clock := r.config.Clock; !clock.IsSet() {
		clock.Start(r.getMedianWallTime())
		r.logger.Info("took the cluster time from the voters' wall clocks", "skew", clock.GetSkew())
	}
}

package replication

import (
	"slices"
	"time"
)

// Now returns the quorum clock in Unix milliseconds: the median of the voters' wall clocks.
func (r *Replica) Now() int64 {
	return (r.now() + time.Duration(r.clockOffset.Load())).Milliseconds()
}

// updateClock takes the median of the last reading from each voter. Of an even number it takes the
// lower one, and transit time only lowers a reading, so one wrong clock never moves time forward.
func (r *Replica) updateClock() {
	offsets := []time.Duration{time.Duration(r.config.Platform.WallTime().UnixNano()) - r.now()}
	for _, peer := range r.peers {
		if peer.wasHeard && isVoter(r.membership, peer.id) {
			offsets = append(offsets, peer.clockOffset)
		}
	}
	slices.Sort(offsets)
	r.clockOffset.Store(int64(offsets[(len(offsets)-1)/2]))
}

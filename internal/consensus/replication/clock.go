package replication

import (
	"slices"
	"time"
)

// A reading that is over maxClockDecrease below the accepted one must persist for clockDecreaseTicks.
const (
	maxClockDecrease   = 20 * time.Millisecond
	clockDecreaseTicks = 2
)

// peerClock estimates a peer's wall clock. Frames that waited out a pause or a partition arrive in
// a burst and read low by their delay, which would stamp entries with a past time and shorten TTLs.
type peerClock struct {
	offset                time.Duration // The peer's wall clock minus Platform.Monotonic.
	isKnown, isDecreasing bool
	decreaseStartTick     int64
}

func (c *peerClock) addReading(offset time.Duration, tick int64) {
	switch {
	case !c.isKnown || offset >= c.offset-maxClockDecrease || c.isDecreasing && tick-c.decreaseStartTick >= clockDecreaseTicks:
		*c = peerClock{offset: offset, isKnown: true}
	case !c.isDecreasing:
		c.isDecreasing, c.decreaseStartTick = true, tick
	}
}

// Now returns the quorum clock in Unix milliseconds: the median of the voters' wall clocks.
func (r *Replica) Now() int64 {
	return (r.now() + time.Duration(r.clockOffset.Load())).Milliseconds()
}

// updateClock takes the median of the voters' clocks. Of an even number it takes the
// lower one, and transit time only lowers a reading, so one wrong clock never moves time forward.
func (r *Replica) updateClock() {
	offsets := []time.Duration{time.Duration(r.config.Platform.WallTime().UnixNano()) - r.now()}
	for _, peer := range r.peers {
		if peer.wasHeard && isVoter(r.membership, peer.id) {
			offsets = append(offsets, peer.clock.offset)
		}
	}
	slices.Sort(offsets)
	r.clockOffset.Store(int64(offsets[(len(offsets)-1)/2]))
}

package replication

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

// groupClock connects the process's cluster clock to those of its peers.
type groupClock struct {
	*core
	peers *peerSet
}

// observePeer takes the reading in a peer's last frame.
func (c groupClock) observePeer(peer *peer) {
	if peer.id == c.raft.LeaderID {
		c.config.Clock.Follow(peer.state.clock)
	} else {
		c.config.Clock.Observe(peer.state.clock)
	}
}

// getMedianWallTime returns the median of the reachable voters' wall clocks in Unix milliseconds. Of
// an even number it takes the lower one, and transit time only lowers a reading, so one wrong clock
// never moves the result forward.
func (c groupClock) getMedianWallTime() int64 {
	now := c.now()
	times := []int64{c.config.Clock.EstimateWallTime()}
	for _, peer := range c.peers.all {
		if c.peers.isReachable(peer.id) && membership.IsVoter(c.membership, peer.id) {
			times = append(times, (now + peer.wallOffset).Milliseconds())
		}
	}
	slices.Sort(times)
	return min(max(times[(len(times)-1)/2], 1), clusterclock.MaxTime)
}

// awaitsSource reports whether a running process may yet, or must, tell this replica the cluster time. It
// does not campaign meanwhile, because a leader without that time takes it from the wall clocks.
func (c groupClock) awaitsSource() bool {
	clock := c.config.Clock
	if isNewCluster := clock.IsRoot() && c.raft.Last.Index <= 1; isNewCluster || clock.IsSet() {
		return false
	}
	if time.Duration(c.tickCount)*timing.RaftTick < clock.GetSourceTimeout() {
		return true
	}
	lastEntryTime := c.findLastEntryTime()
	isNewGroup := lastEntryTime == 0 && c.storage.base.Index == 0
	return !isNewGroup && !clock.CanStartAt(c.getMedianWallTime(), lastEntryTime)
}

// startLeading sets the clock. It runs at the latest before a leader's first proposal.
func (c groupClock) startLeading() {
	if clock := c.config.Clock; !clock.IsSet() {
		clock.Start(clock.SelectStartTime(c.getMedianWallTime(), c.findLastEntryTime()))
		c.logger.Info("took the cluster time from the voters' wall clocks", "skew", clock.GetSkew())
	}
}

// tickFollower passes on the time of an anchor, because only a peer that has rebooted may be electable.
func (c groupClock) tickFollower() {
	clock := c.config.Clock
	if clock.IsSet() || clock.IsRoot() || !clock.HasAnchor() {
		return
	}
	isPresent := func(id uint64) bool { return id == c.id || c.peers.isReachable(id) }
	isOverdue := time.Duration(c.tickCount)*timing.RaftTick >= 2*clock.GetSourceTimeout()
	if isOverdue && membership.IsQuorum(c.membership, isPresent) && !c.awaitsSource() {
		c.startLeading()
	}
}

// findLastEntryTime returns the time of the last durable entry that has one, or 0.
func (c groupClock) findLastEntryTime() int64 {
	for index := c.storage.LastIndex(); index > c.storage.base.Index; index-- {
		if data := c.storage.ReadEntry(index).GetData(); len(data) > 0 && !c.storage.isConfiguration(index) {
			return min(int64(binary.LittleEndian.Uint64(data)), clusterclock.MaxTime)
		}
	}
	return 0
}

func (c groupClock) tickLeader() {
	if clock := c.config.Clock; clock.IsRoot() {
		clock.FollowWallTime(c.getMedianWallTime())
	}
}

package replication

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

// AcceptClockCommand is the [Wait.Command] of a catalog that has no confirmation of its wall clocks.
const AcceptClockCommand = "hollowbrook clock accept"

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
	if !c.hasRunFor(clock.GetSourceTimeout()) {
		return true
	}
	lastEntryTime := c.findLastEntryTime()
	hasNoTime := lastEntryTime == 0 && c.storage.base.Index == 0
	// The time of a new storage group would confirm the catalog's, so after a reboot it waits like any other.
	isNewGroup := hasNoTime && (clock.IsRoot() || !clock.HasRebooted())
	return !isNewGroup && !clock.ConfirmStart(c.getMedianWallTime(), lastEntryTime)
}

// awaitsAcceptance reports whether the catalog has only wall clocks as evidence of a long outage.
func (c groupClock) awaitsAcceptance() bool {
	clock := c.config.Clock
	return clock.IsCatalog() && c.hasRunFor(clock.GetSourceTimeout()) && c.awaitsSource()
}

// describeUnconfirmedStep returns the wait of a replica for which awaitsAcceptance is true.
func (c groupClock) describeUnconfirmedStep() Wait {
	wallTime := time.UnixMilli(c.getMedianWallTime())
	step := "an unknown time"
	if lastEntryTime := c.findLastEntryTime(); lastEntryTime != 0 {
		step = wallTime.Sub(time.UnixMilli(lastEntryTime)).Round(time.Second).String()
	}
	reason := fmt.Sprintf("waiting for a confirmation of the time after a reboot: the wall clocks read %s, which is %s "+
		`after the catalog's last entry; correct them, or if they are right, run "%s", which expires the keys that are due`,
		wallTime.UTC().Format(time.RFC3339), step, AcceptClockCommand)
	return Wait{Reason: reason, Command: AcceptClockCommand}
}

func (c groupClock) hasRunFor(duration time.Duration) bool {
	return time.Duration(c.tickCount)*timing.RaftTick >= duration
}

// startLeading sets the clock. It runs at the latest before a leader's first proposal.
func (c groupClock) startLeading() {
	if clock := c.config.Clock; !clock.IsSet() {
		clock.StartConfirmed(c.getMedianWallTime(), c.findLastEntryTime())
		c.logger.Info("took the cluster time from the voters' wall clocks", "skew", clock.GetSkew())
	}
}

// tickFollower passes on the time of an anchor, because only a peer that has rebooted may be electable.
func (c groupClock) tickFollower() {
	clock := c.config.Clock
	if clock.IsSet() || !clock.HasAnchor() || !c.hasRunFor(2*clock.GetSourceTimeout()) {
		return
	}
	isPresent := func(id uint64) bool { return id == c.id || c.peers.isReachable(id) }
	const unknownLastEntryTime = 0 // This log may be old, so only an anchor confirms.
	if membership.IsQuorum(c.membership, isPresent) && clock.ConfirmStart(c.getMedianWallTime(), unknownLastEntryTime) {
		c.startLeading()
	}
}

// findLastEntryTime returns the time of the last durable entry that has one, or 0.
func (c *core) findLastEntryTime() int64 {
	for index := c.storage.LastIndex(); index > c.storage.base.Index; index-- {
		if contents, _ := decodeEntryContents(c.storage.ReadEntry(index)); contents.time != 0 {
			return min(contents.time, clusterclock.MaxTime)
		}
	}
	return 0
}

// appendFinalTime stops the log time at that of all other groups after a step back. It skips a log that lags, whose
// keys the operator has chosen to keep.
func (c *core) appendFinalTime() {
	finalTime := c.config.Clock.GetFinalTime()
	if finalTime == 0 || finalTime == c.appendedFinalTime || !c.isLeader() {
		return
	}
	if finalTime-c.findLastEntryTime() > (clusterclock.MaxGroupLag + timing.StepBackDelay).Milliseconds() {
		return
	}
	if c.raft.Propose(&raftpb.Entry{Data: appendEntryContents(nil, entryContents{time: finalTime})}) {
		c.appendedFinalTime = finalTime
		c.processReady()
	}
}

func (c groupClock) tickLeader() {
	c.appendFinalTime()
	if clock := c.config.Clock; clock.IsRoot() {
		clock.FollowWallTime(c.getMedianWallTime())
	}
}

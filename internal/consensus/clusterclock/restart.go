package clusterclock

import (
	"cmp"
	"slices"
	"time"
)

// This file selects the first time of a timeline, from better evidence than the leader's wall clocks.

// maxAnchorError is how far a clock may slew from its stored anchor.
const maxAnchorError = 50 * time.Millisecond

// Anchors and estimates replace the wall clocks only beyond these differences. Both are a little late, and that
// error would otherwise add up over restarts.
const (
	maxAnchorDifference   = time.Second
	maxEstimateDifference = 10 * ExchangeInterval
)

// maxUnconfirmedStep is how far wall clocks may be from an anchor that they confirm. Transactions and moves tolerate
// twice as much between two groups.
const maxUnconfirmedStep = MaxSkew / 2

// maxOutageWithoutAnchor is the least maximum unattended outage of a catalog node that cannot tell a reboot from a
// restart, as outside Linux. See journal/design/clock-after-reboot.md.
const maxOutageWithoutAnchor = 15 * time.Minute

// Anchor ties the cluster time to a machine's uptime, which continues while no process runs.
type Anchor struct {
	BootID string `json:"boot_id"`
	// Offset is the cluster time minus the uptime, or 0 if no process of the directory has had that time.
	Offset time.Duration `json:"offset_ns,string"`
}

// RestoreAnchor makes stored replace the wall clock until the clock is set, unless the machine has rebooted since.
func (c *Clock) RestoreAnchor(stored Anchor) {
	switch {
	case c.bootID == "" || stored.BootID == "":
	case stored.BootID == c.bootID:
		c.anchorOffset.Store(int64(stored.Offset))
	default:
		c.hasRebooted.Store(true)
	}
}

// HasRebooted reports whether [Clock.RestoreAnchor] has had an anchor of another boot.
func (c *Clock) HasRebooted() bool { return c.hasRebooted.Load() }

// HasAnchor reports whether [Clock.RestoreAnchor] has had an anchor of this boot.
func (c *Clock) HasAnchor() bool { return c.anchorOffset.Load() != 0 }

// UpdateAnchor returns the anchor to store, which is stored itself while that is accurate.
func (c *Clock) UpdateAnchor(stored Anchor) Anchor {
	offset := time.Duration(c.offset.Load())
	isAccurate := stored.BootID == c.bootID && (stored.Offset-offset).Abs() <= maxAnchorError
	if offset == 0 && stored.BootID != "" || c.bootID == "" || isAccurate {
		return stored
	}
	return Anchor{BootID: c.bootID, Offset: offset}
}

// EstimateWallTime returns what the process contributes to its group's median, in Unix milliseconds. That is the
// wall time, unless the clock is not set and has an anchor that contradicts it.
func (c *Clock) EstimateWallTime() int64 {
	wallTime := c.platform.WallTime().UnixMilli()
	offset := time.Duration(c.anchorOffset.Load())
	if offset == 0 || c.IsSet() || (c.getOffset(wallTime)-offset).Abs() <= maxAnchorDifference {
		return wallTime
	}
	return (c.platform.Uptime() + offset).Milliseconds()
}

// estimate is a storage node's opinion of the cluster time.
type estimate struct {
	offset time.Duration
	// isOfGroup is true if the node is on a timeline, which began at the median of several clocks.
	isOfGroup bool
	hasAnchor bool
	// lastEntryTime is that of the node's log, or 0.
	lastEntryTime int64
}

// RecordEstimate records the results of [Clock.Now], [Clock.Read] and [Clock.HasAnchor] on the storage node name.
func (c *Clock) RecordEstimate(name string, now int64, reading Reading, hasAnchor bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.rank == rankUnset && name != "" {
		c.estimates[name] = estimate{
			offset:    c.getOffset(min(now, MaxTime)),
			isOfGroup: reading.Rank != rankUnset,
			hasAnchor: hasAnchor,
		}
	}
}

// RecordLastEntryTime adds the time of the last entry in its log to the estimate of the storage node name.
func (c *Clock) RecordLastEntryTime(name string, lastEntryTime int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if recorded, exists := c.estimates[name]; exists {
		recorded.lastEntryTime = lastEntryTime
		c.estimates[name] = recorded
	}
}

// findLastEntryTimeLocked returns the latest of ownTime and the storage nodes' last entry times. A timeline that began
// earlier would leave their log times ahead, and unequal. It ignores those that may be from before a step back.
func (c *Clock) findLastEntryTimeLocked(ownTime int64) int64 {
	latestTime := ownTime
	for _, estimate := range c.estimates {
		if ownTime != 0 && estimate.lastEntryTime <= ownTime+maxUnconfirmedStep.Milliseconds() {
			latestTime = max(latestTime, estimate.lastEntryTime)
		}
	}
	return latestTime
}

// SetMaxUnattendedOutage lets a catalog node trust wall clocks that show an outage of up to duration. It must precede
// every other call.
func (c *Clock) SetMaxUnattendedOutage(duration time.Duration) { c.maxUnattendedOutage = duration }

// ConfirmStart reports whether the process may start a timeline, given its voters' medianTime and the time of its last
// entry, which is 0 if it is unknown. If so, it records the first time for [Clock.StartConfirmed].
//
// A storage node requires that its anchor confirms medianTime, so after a reboot it needs the catalog. One that cannot
// tell a reboot from a restart uses lastEntryTime. A catalog node requires that any anchor confirms the first time, or
// that it follows lastEntryTime by at most the maximum unattended outage. An anchor also corrects the time.
func (c *Clock) ConfirmStart(medianTime, lastEntryTime int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lastEntryTime = c.findLastEntryTimeLocked(lastEntryTime)
	startTime := c.selectStartTimeLocked(medianTime, lastEntryTime)
	offset, isConfirmed := c.findConfirmedOffsetLocked(c.getOffset(startTime))
	switch {
	case isConfirmed:
	case c.role == Catalog:
		maxOutage := c.getMaxOutage()
		isConfirmed = maxOutage > 0 && lastEntryTime != 0 && startTime-lastEntryTime <= maxOutage.Milliseconds()
	case c.role == Storage:
		step := c.getOffset(medianTime) - c.getOffset(lastEntryTime)
		isConfirmed = !c.knowsBoot() && step.Abs() <= maxUnconfirmedStep
	default:
		isConfirmed = true
	}
	if isConfirmed {
		c.confirmedOffset = offset
	}
	return isConfirmed
}

// knowsBoot reports whether the directory has had the cluster time in this boot, or is from an earlier boot.
func (c *Clock) knowsBoot() bool { return c.HasAnchor() || c.HasRebooted() }

func (c *Clock) getMaxOutage() time.Duration {
	if c.knowsBoot() {
		return c.maxUnattendedOutage
	}
	return max(c.maxUnattendedOutage, maxOutageWithoutAnchor)
}

// findConfirmedOffsetLocked reports whether this node's anchor or a storage node's estimate is near proposedOffset. It
// returns the nearest such offset if that is clearly different, and otherwise proposedOffset. It ignores the storage
// nodes that have only a wall clock: those share the catalog's time servers.
func (c *Clock) findConfirmedOffsetLocked(proposedOffset time.Duration) (offset time.Duration, isConfirmed bool) {
	var differences []time.Duration
	if c.HasAnchor() {
		differences = append(differences, proposedOffset-time.Duration(c.anchorOffset.Load()))
	}
	for _, estimate := range c.estimates {
		if estimate.hasAnchor || estimate.isOfGroup {
			differences = append(differences, proposedOffset-estimate.offset)
		}
	}
	if len(differences) == 0 {
		return proposedOffset, false
	}
	least := slices.MinFunc(differences, func(a, b time.Duration) int {
		return cmp.Or(cmp.Compare(a.Abs(), b.Abs()), cmp.Compare(b, a))
	})
	if least.Abs() <= maxAnchorDifference || least.Abs() > maxUnconfirmedStep {
		return proposedOffset, least.Abs() <= maxUnconfirmedStep
	}
	return proposedOffset - least, true
}

// StartConfirmed begins a timeline, unless the clock is set. If medianTime has ceased to be confirmed, as by a jump
// during an election, the timeline continues the last confirmed time. Only a new group has none.
func (c *Clock) StartConfirmed(medianTime, lastEntryTime int64) {
	c.ConfirmStart(medianTime, lastEntryTime)
	c.mutex.Lock()
	lastEntryTime = c.findLastEntryTimeLocked(lastEntryTime)
	startTime := c.selectStartTimeLocked(medianTime, lastEntryTime)
	if c.confirmedOffset != 0 {
		startTime = max((c.platform.Uptime() + c.confirmedOffset).Milliseconds(), lastEntryTime)
	}
	c.mutex.Unlock()
	c.Start(startTime)
}

// selectStartTimeLocked returns the first time of a timeline: medianTime, or the time of most storage nodes if that is
// clearly earlier, because a late expiry loses nothing. No time before lastEntryTime can be right. That is 0 for a new
// cluster, which has nothing to expire.
func (c *Clock) selectStartTimeLocked(medianTime, lastEntryTime int64) int64 {
	uptime := c.platform.Uptime()
	var times []int64
	for _, estimate := range c.estimates {
		if now := (uptime + estimate.offset).Milliseconds(); now >= lastEntryTime {
			times = append(times, now)
			if estimate.isOfGroup {
				times = append(times, now)
			}
		}
	}
	if len(times) >= 2 && lastEntryTime != 0 { // One wrong clock decides nothing.
		slices.Sort(times)
		if nodesTime := times[len(times)/2]; medianTime-nodesTime > maxEstimateDifference.Milliseconds() {
			medianTime = nodesTime
		}
	}
	return max(medianTime, lastEntryTime)
}

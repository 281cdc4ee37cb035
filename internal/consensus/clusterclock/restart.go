package clusterclock

import (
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

// maxUnconfirmedStep bounds the error of a timeline that a storage group starts. Transactions and moves
// tolerate twice as much between two groups.
const maxUnconfirmedStep = MaxSkew / 2

// Anchor ties the cluster time to a machine's uptime, which continues while no process runs.
type Anchor struct {
	BootID string `json:"boot_id"`
	// Offset is the cluster time minus the uptime.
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

// HasAnchor reports whether [Clock.RestoreAnchor] has had an anchor of this boot.
func (c *Clock) HasAnchor() bool { return c.anchorOffset.Load() != 0 }

// UpdateAnchor returns the anchor to store, which is stored itself while that is accurate.
func (c *Clock) UpdateAnchor(stored Anchor) Anchor {
	offset := time.Duration(c.offset.Load())
	isAccurate := stored.BootID == c.bootID && (stored.Offset-offset).Abs() <= maxAnchorError
	if offset == 0 || c.bootID == "" || isAccurate {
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
}

// RecordEstimate records the result of [Clock.Now] on the storage node called name, whose clock had reading.
func (c *Clock) RecordEstimate(name string, now int64, reading Reading) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.rank == rankUnset && name != "" {
		c.estimates[name] = estimate{offset: c.getOffset(min(now, MaxTime)), isOfGroup: reading.Rank != rankUnset}
	}
}

// CanStartAt reports whether the process may start a timeline at medianTime. A storage node requires that its
// anchor confirms that time, so after a reboot it needs the catalog. One that cannot tell a reboot from a restart
// uses the time of its last entry.
func (c *Clock) CanStartAt(medianTime, lastEntryTime int64) bool {
	reference := lastEntryTime
	if c.HasAnchor() {
		reference = c.EstimateWallTime()
	}
	isConfirmed := max(medianTime-reference, reference-medianTime) <= maxUnconfirmedStep.Milliseconds()
	return c.IsRoot() || isConfirmed && !c.hasRebooted.Load()
}

// SelectStartTime returns the first time of a timeline: medianTime, or the time of most storage nodes if that is
// clearly earlier, because a late expiry loses nothing. No time before lastEntryTime can be right. That is 0 for a new
// cluster, which has nothing to expire.
func (c *Clock) SelectStartTime(medianTime, lastEntryTime int64) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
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

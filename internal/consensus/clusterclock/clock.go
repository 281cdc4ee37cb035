// Package clusterclock keeps the time that expires keys: a machine's uptime plus an offset.
//
// The wall clocks matter only when a timeline starts, which happens if no running process has one, and then
// only on the machines that have rebooted. A time that rests on them alone waits for an operator.
// Every other process takes its offset from a reading of that timeline, so a wall clock that jumps
// changes nothing. Afterwards each process slews towards its source: a follower towards its leader, a
// group's leader towards the catalog, and the catalog's leader towards its voters' median wall clock.
// See journal/design/clocks.md.
package clusterclock

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

// MaxSkew is the difference between two clocks from which one of them counts as wrong.
const MaxSkew = time.Minute

// ExchangeInterval is how often a storage node that has no leader to follow asks the catalog.
const ExchangeInterval = 500 * time.Millisecond

const (
	// A restarted catalog waits for the next exchange of the running storage nodes, and a restarted
	// group for that catalog.
	catalogSourceTimeout = ExchangeInterval + 200*time.Millisecond
	storageSourceTimeout = catalogSourceTimeout + ExchangeInterval

	// A clock slews by at most 1/sourceSlewDivisor of the elapsed time. The catalog's leader slews
	// more slowly, so that every other clock can follow it.
	sourceSlewDivisor = 1000
	wallSlewDivisor   = 2 * sourceSlewDivisor
	// maxSlewInterval bounds the effect of one reading after a time without readings.
	maxSlewInterval = 2 * ExchangeInterval

	// A reading is never ahead of its sender, but it may be late. So a clock that is more than maxLag
	// behind a reading was set from a late one, or its virtual machine was paused.
	maxLag = 20 * time.Millisecond
	// settlingPeriod is how long after it was set a clock accepts that correction from any process.
	settlingPeriod = 3 * time.Second
)

// The ranks of a timeline. Each jump that an operator accepts raises the rank by one.
const (
	rankUnset = iota
	// rankGroup is the rank of a timeline that a storage group started while it reached no catalog.
	rankGroup
	rankCatalog
)

// Bounds of a [Reading], so that arithmetic on it cannot overflow.
const (
	// MaxTime is the year 2109 in Unix milliseconds. A time.Duration holds twice as much.
	MaxTime = 1 << 42
	MaxRank = 1 << 32
)

// Reading is a clock's state. The zero value is that of a clock that is not set.
type Reading struct {
	// Rank and Origin identify the timeline. Origin is its first time.
	Rank uint64
	// Origin and Time are in Unix milliseconds.
	Origin, Time int64
}

// NewReading returns a reading of values from another process, clamped to their bounds.
func NewReading(rank, origin, now uint64) Reading {
	return Reading{Rank: min(rank, MaxRank), Origin: int64(min(origin, MaxTime)), Time: int64(min(now, MaxTime))}
}

// GetAcceptedTime returns Origin if [Clock.Accept] has begun the timeline, or 0.
func (r Reading) GetAcceptedTime() int64 {
	if r.Rank <= rankCatalog {
		return 0
	}
	return r.Origin
}

func (r Reading) hasTimelineOf(other Reading) bool {
	return r.Rank == other.Rank && r.Origin == other.Origin
}

// supersedes reports whether a clock that reads other must move to the timeline of r. Of two timelines
// of one rank the older one remains: the younger one began while its processes could not reach it.
func (r Reading) supersedes(other Reading) bool {
	if r.Rank != other.Rank {
		return r.Rank > other.Rank
	}
	return r.Origin != other.Origin && r.Time-r.Origin > other.Time-other.Origin
}

// Role is the position of a process in the cluster.
type Role int

const (
	// Standalone is the role in a group that belongs to no cluster.
	Standalone Role = iota
	// Catalog is the role of a catalog node.
	Catalog
	// Storage is the role of a storage node.
	Storage
)

// Clock is one process's cluster time. It is safe for concurrent use.
type Clock struct {
	platform platform.Platform
	role     Role
	// offset is the cluster time minus Platform.Uptime, or 0 while the clock is not set. It changes
	// only under mutex.
	offset atomic.Int64
	// anchorOffset is the offset that an earlier process of this boot has stored, or 0.
	anchorOffset atomic.Int64
	// stepBack is nil unless the timeline has begun with a step back from this clock's former one. It changes only under
	// mutex.
	stepBack    atomic.Pointer[stepBack]
	hasRebooted atomic.Bool
	bootID      string
	// maxUnattendedOutage is the longest step after its last entry that a rebooted catalog node takes from wall clocks
	// alone. If it is 0, the node takes none.
	maxUnattendedOutage time.Duration

	mutex    sync.Mutex
	rank     uint64
	origin   int64
	setTime  time.Duration
	slewTime time.Duration
	// estimates holds those of the storage nodes by name, until the clock is set.
	estimates map[string]estimate
	// confirmedOffset is the offset of the last time for which ConfirmStart has returned true, or 0.
	confirmedOffset time.Duration
}

// New returns a clock that is not set.
func New(host platform.Platform, role Role) *Clock {
	return &Clock{platform: host, role: role, bootID: host.BootID(), estimates: map[string]estimate{}}
}

// IsSet reports whether the clock is on a timeline.
func (c *Clock) IsSet() bool { return c.offset.Load() != 0 }

// Now returns the cluster time in Unix milliseconds, or [Clock.EstimateWallTime] while the clock is not
// set. It takes no lock.
func (c *Clock) Now() int64 {
	offset := time.Duration(c.offset.Load())
	if offset == 0 {
		return c.EstimateWallTime()
	}
	uptime := c.platform.Uptime()
	if step := c.stepBack.Load(); step != nil && uptime < step.uptime {
		offset = step.formerOffset
	}
	return (uptime + offset).Milliseconds()
}

// GetSkew returns the cluster time minus this machine's wall time.
func (c *Clock) GetSkew() time.Duration {
	return time.UnixMilli(c.Now()).Sub(c.platform.WallTime())
}

// GetSourceTimeout returns how long a restarted group waits for a reading before it calls Start.
func (c *Clock) GetSourceTimeout() time.Duration {
	return [...]time.Duration{Standalone: 0, Catalog: catalogSourceTimeout, Storage: storageSourceTimeout}[c.role]
}

// HasJoinedCatalogWithin reports whether a storage node has taken a timeline of the catalog within the last duration.
func (c *Clock) HasJoinedCatalogWithin(duration time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.IsRoot() && c.rank >= rankCatalog && c.platform.Uptime()-c.setTime < duration
}

// IsCatalog reports whether the process is a catalog node.
func (c *Clock) IsCatalog() bool { return c.role == Catalog }

// IsRoot reports whether the process follows the wall clocks while it leads.
func (c *Clock) IsRoot() bool { return c.role != Storage }

// Read returns the reading to send to another process.
func (c *Clock) Read() Reading {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.readLocked()
}

func (c *Clock) readLocked() Reading {
	if c.rank == rankUnset {
		return Reading{}
	}
	return Reading{Rank: c.rank, Origin: c.origin, Time: c.getTimelineTime()}
}

// getTimelineTime differs from Now while a storage node delays a step back.
func (c *Clock) getTimelineTime() int64 {
	return (c.platform.Uptime() + time.Duration(c.offset.Load())).Milliseconds()
}

// Start begins a timeline at wallTime, in Unix milliseconds, unless the clock is set.
func (c *Clock) Start(wallTime int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.rank == rankUnset {
		c.setLocked(Reading{Rank: c.getLowestRank(), Origin: wallTime, Time: wallTime})
	}
}

// Accept begins a timeline at wallTime that supersedes the current one in the whole cluster. It returns the timeline's
// Origin, which for a step back is up to finalTimeUnit before wallTime.
func (c *Clock) Accept(wallTime int64) (origin int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	origin = wallTime
	if now := c.getTimelineTime(); c.rank != rankUnset && now > wallTime {
		origin -= now % finalTimeUnit.Milliseconds()
	}
	c.setLocked(Reading{Rank: max(c.rank, rankCatalog) + 1, Origin: origin, Time: wallTime})
	return origin
}

// getLowestRank keeps the wrong wall clocks of one group from reaching the others through the catalog.
func (c *Clock) getLowestRank() uint64 {
	if c.IsRoot() {
		return rankCatalog
	}
	return rankGroup
}

// Observe takes the reading of any process of the cluster.
func (c *Clock) Observe(reading Reading) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.observeLocked(reading, c.platform.Uptime()-c.setTime < settlingPeriod)
}

// Follow takes the reading of this process's source.
func (c *Clock) Follow(reading Reading) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.observeLocked(reading, true)
	if c.rank != rankUnset && reading.hasTimelineOf(c.readLocked()) {
		c.slewLocked(reading.Time, sourceSlewDivisor)
	}
}

// FollowWallTime slews a clock that is set towards wallTime, in Unix milliseconds.
func (c *Clock) FollowWallTime(wallTime int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.rank != rankUnset {
		c.slewLocked(wallTime, wallSlewDivisor)
	}
}

func (c *Clock) observeLocked(reading Reading, correctsLag bool) {
	own := c.readLocked()
	switch {
	case reading.Rank < c.getLowestRank():
	case reading.supersedes(own):
		c.setLocked(reading)
	case correctsLag && reading.hasTimelineOf(own) && reading.Time-own.Time > maxLag.Milliseconds():
		c.offset.Store(int64(c.getOffset(reading.Time)))
	}
}

func (c *Clock) getOffset(now int64) time.Duration {
	return time.Duration(now)*time.Millisecond - c.platform.Uptime()
}

func (c *Clock) setLocked(reading Reading) {
	c.stepBack.Store(c.findStepBackLocked(reading)) // Before the offset, because Now reads them in the other order.
	c.rank = reading.Rank
	c.origin = reading.Origin
	c.estimates = nil
	c.setTime = c.platform.Uptime()
	c.slewTime = c.setTime
	c.offset.Store(int64(c.getOffset(reading.Time)))
}

func (c *Clock) slewLocked(targetTime int64, divisor time.Duration) {
	now := c.platform.Uptime()
	limit := min(now-c.slewTime, maxSlewInterval) / divisor
	difference := c.getOffset(targetTime) - time.Duration(c.offset.Load())
	c.offset.Add(int64(min(max(difference, -limit), limit)))
	c.slewTime = now
}

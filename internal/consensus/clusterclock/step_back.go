package clusterclock

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

// Log time never decreases, so after a step back each group's stands still. A TTL counts from the log time of its key's
// group, and moves and transactions take the later one of two groups. So all logs must stop at the same time.
//
// Each storage node therefore keeps its former timeline for [timing.StepBackDelay] after the Origin of the new one. The
// catalog selects an Origin at which the former timeline shows a multiple of finalTimeUnit. So all nodes round their
// estimates to the same final time, and each leader appends an entry with it.

const (
	// MaxGroupLag is how far a step back may leave a group's log time behind the others'. Transactions and moves tolerate
	// twice as much.
	MaxGroupLag   = MaxSkew / 2
	finalTimeUnit = timing.StepBackDelay / 4
	// finalTimeLifetime is how long after a step a new leader appends the final time. Later, its group may have stored
	// TTLs that count from an earlier log time.
	finalTimeLifetime = 5 * time.Second
)

// stepBack is the end of a storage node's former timeline.
type stepBack struct {
	// uptime is the instant of the step.
	uptime       time.Duration
	formerOffset time.Duration
	// finalTime is in Unix milliseconds.
	finalTime int64
}

// findStepBackLocked returns the step from the current timeline to that of next, or nil unless it is an accepted step
// back.
func (c *Clock) findStepBackLocked(next Reading) *stepBack {
	step := c.stepBack.Load()
	if step != nil && next.Time < step.finalTime && c.platform.Uptime() < step.uptime+finalTimeLifetime {
		return step // The command was repeated.
	}
	formerOffset := time.Duration(c.offset.Load())
	if c.role != Storage || c.rank == rankUnset || next.GetAcceptedTime() == 0 || c.getOffset(next.Time) >= formerOffset {
		return nil
	}
	originUptime := c.platform.Uptime() - time.Duration(next.Time-next.Origin)*time.Millisecond
	finalTime := (originUptime + formerOffset).Round(finalTimeUnit) + timing.StepBackDelay
	return &stepBack{uptime: finalTime - formerOffset, formerOffset: formerOffset, finalTime: finalTime.Milliseconds()}
}

// GetFinalTime returns the last time of the former timeline if the clock has just stepped back, or else 0. It is in
// Unix milliseconds, and takes no lock.
func (c *Clock) GetFinalTime() int64 {
	step := c.stepBack.Load()
	if step == nil {
		return 0
	}
	if age := c.platform.Uptime() - step.uptime; age < 0 || age > finalTimeLifetime {
		return 0
	}
	return step.finalTime
}

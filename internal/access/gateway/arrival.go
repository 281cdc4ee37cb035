package gateway

import (
	"math"
	"time"
)

// arrivalClock estimates when the commands that a connection is parsing arrived. A pipeline waits in
// the buffers of both sockets, where nothing records a time. So a backlog counts as having arrived at
// its start, except that the time in which the cluster serves the connection promptly is not counted:
// otherwise a bulk load, which always has a backlog, would expire on a healthy cluster.
type arrivalClock struct {
	// backlogStart is the last time at which no command was waiting.
	backlogStart time.Duration
	// restartTime is the arrivalTime of the last restart, even if the backlog has kept an earlier start.
	restartTime time.Duration
	// delay is the part of the timeout that the backlog has used, as of updateTime.
	delay, updateTime time.Duration
	// client has the time limit of a backlog.
	client *clientProfile
}

// restart records that the next commands arrived at arrivalTime or later.
func (a *arrivalClock) restart(arrivalTime, now time.Duration) {
	a.backlogStart = arrivalTime
	a.restartTime = arrivalTime
	a.advance(now, false)
	a.delay = min(a.delay, now-arrivalTime)
}

// advance accounts for the time since the last call. Time without a stall also reduces the delay, so
// that rare stalls do not add up in a long stream.
func (a *arrivalClock) advance(now time.Duration, wasStalled bool) {
	elapsed := now - a.updateTime
	a.updateTime = now
	if wasStalled {
		a.delay += elapsed
	} else {
		a.delay = max(a.delay-elapsed/2, 0)
	}
}

// refundStall takes back a time that advance has counted as a stall.
func (a *arrivalClock) refundStall(duration time.Duration) { a.delay = max(a.delay-duration, 0) }

// addStall counts a time that advance has not counted as a stall, as far as the backlog has existed at now.
func (a *arrivalClock) addStall(duration, now time.Duration) {
	a.delay = max(a.delay, min(a.delay+duration, now-a.backlogStart))
}

// getDeadline returns the deadline of the commands that are parsed at now.
func (a *arrivalClock) getDeadline(now, timeout time.Duration) time.Duration {
	deadline := a.getStartedDeadline(now, timeout)
	if expiryTime := a.getExpiryTime(timeout); now > expiryTime {
		return min(deadline, expiryTime)
	}
	return deadline
}

// getStartedDeadline is getDeadline for a command that has started, and so may run beyond getExpiryTime.
func (a *arrivalClock) getStartedDeadline(now, timeout time.Duration) time.Duration {
	a.advance(now, false)
	return a.limitDeadline(now+timeout-a.delay, timeout)
}

// getExpiryTime returns the time after which no command of the backlog starts, or math.MaxInt64.
func (a *arrivalClock) getExpiryTime(timeout time.Duration) time.Duration {
	if limit := a.client.pipelineLimit; limit != 0 && timeout <= maxPipelineLimit {
		return a.backlogStart + limit
	}
	return math.MaxInt64
}

// limitDeadline applies the pipelineLimit to deadline. The first command of a backlog keeps its whole timeout.
func (a *arrivalClock) limitDeadline(deadline, timeout time.Duration) time.Duration {
	return min(deadline, max(a.getExpiryTime(timeout), a.backlogStart+timeout))
}

package gateway

import (
	"sync/atomic"
	"time"
)

const (
	// maxSlotDelay is the wait for an interpreter from which new scripts are held back.
	maxSlotDelay      = 20 * time.Millisecond
	admissionInterval = 5 * time.Millisecond
)

// scriptAdmission holds new scripts back while the interpreters have a backlog. A script that is refused there has
// cost only its read and its reply: no job, first run, load or poll. See journal/design/script-overload.md.
type scriptAdmission struct {
	// slots is the queue of the interpreters.
	slots *slotQueue
	// waiters has no free slot: admitScripts grants each.
	waiters slotQueue
	// isActive is set while a goroutine runs admitScripts.
	isActive atomic.Bool
}

// isRequired reports whether a new script must call waitForAdmission.
func (a *scriptAdmission) isRequired() bool {
	return a.isActive.Load() || a.slots.getOldestWait() >= maxSlotDelay
}

// waitForAdmission reports whether the caller may start its script within timeout.
func (a *scriptAdmission) waitForAdmission(timeout time.Duration, hasDeparted *atomic.Bool) bool {
	return a.waiters.waitForGrant(timeout, false, hasDeparted, func() {
		if !a.isActive.Swap(true) {
			go a.admitScripts()
		}
	})
}

// admitScripts adapts the admissions of each interval to the interpreters' backlog, until no script waits.
func (a *scriptAdmission) admitScripts() {
	for quota := 1; ; {
		time.Sleep(admissionInterval)
		if a.slots.getOldestWait() >= maxSlotDelay {
			quota -= quota / 4
			continue
		}
		quota += quota/8 + 1
		if !a.waiters.grantWaiters(quota, func() { a.isActive.Store(false) }) {
			return
		}
	}
}

// admitScript returns false if it has refused an EVAL. Only the lone command of a connection waits here, because it
// delays no other reply. The scripts of a pipeline share their costs.
func (c *scope) admitScript() bool {
	if c.run != nil {
		return true
	}
	connection := c.connection
	admission := &c.server.getScriptPool(c.getRole()).admission
	b := connection.pipeline.batch
	isLone := len(connection.pipeline.queue) == 0 && len(b.operations) == 0 && len(b.literals.Buffer) == 0 &&
		len(connection.output.Buffer) == 0 && len(connection.input.getRest()) == 0
	if !isLone || !admission.isRequired() {
		return true
	}
	clock := c.server.platform
	now := clock.Monotonic()
	waitEnd := (now + connection.backlog.getDeadline(now)) / 2
	for admission.waitForAdmission(waitEnd-now, &connection.hasDeparted) {
		now = clock.Monotonic()
		connection.arrivals.advance(now, true)
		if connection.hasDeparted.Load() || !connection.rawSocket.hasPeerClosed() {
			return true
		}
		connection.markDeparted() // It waits again, behind all others.
	}
	c.replyNotApplied(errNoInterpreter)
	return false
}

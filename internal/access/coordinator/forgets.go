package coordinator

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A forget costs a hot anchor's group an operation for each commit. So that group invites its coordinators to let their
// next commit carry it. A forget that is lost with its commit is safe, because the leader repeats it.

const (
	// maxForgetDelay is how long a forget waits for a commit.
	maxForgetDelay = timing.ResolveDelay / 4
	// outdatedGatewayMemory is how long no commit carries a forget after a gateway has refused one.
	outdatedGatewayMemory = time.Minute
)

// deferredForget is a commit record whose intents are all written. It counts in Coordinator.lockHolderCount.
type deferredForget struct {
	id      wire.TransactionID
	sender  Sender
	dueTime time.Duration
}

// forgetQueue is the deferred forgets of one anchor, oldest first. Coordinator.mutex guards it. It has a timer as long
// as it is in Coordinator.forgetQueues.
type forgetQueue struct {
	anchor  []byte
	forgets []deferredForget
}

// deferForget reports whether it has taken over the forget of finished.
func (c *Coordinator) deferForget(finished *cleanup) bool {
	now := c.config.Platform.Monotonic()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed.Load() || now < c.plainForgetsEndTime {
		return false
	}
	queue := c.forgetQueues[string(finished.anchor)]
	if queue == nil {
		queue = &forgetQueue{anchor: finished.anchor}
		c.forgetQueues[string(queue.anchor)] = queue
		c.executor.After(maxForgetDelay, func() { c.submitDueForgets(queue) })
	}
	queue.forgets = append(queue.forgets, deferredForget{finished.id, finished.sender, now + maxForgetDelay})
	return true
}

// takeForgets removes the oldest forgets of anchor. The caller passes them to endCarriedForgets.
func (c *Coordinator) takeForgets(anchor []byte) (forgets []deferredForget) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if queue := c.forgetQueues[string(anchor)]; queue != nil {
		count := min(len(queue.forgets), wire.MaxCarriedForgetCount)
		forgets = queue.forgets[:count:count]
		queue.forgets = queue.forgets[count:]
	}
	return forgets
}

// submitDueForgets is the timer of queue. It submits all forgets together if the oldest is due.
func (c *Coordinator) submitDueForgets(queue *forgetQueue) {
	now := c.config.Platform.Monotonic()
	c.mutex.Lock()
	var due []deferredForget
	if len(queue.forgets) > 0 && now < queue.forgets[0].dueTime && !c.isClosed.Load() {
		c.executor.After(queue.forgets[0].dueTime-now, func() { c.submitDueForgets(queue) })
	} else {
		due = queue.forgets
		delete(c.forgetQueues, string(queue.anchor))
	}
	c.mutex.Unlock()
	c.submitForgets(queue.anchor, due)
}

// submitForgets gives each of forgets an operation of its own.
func (c *Coordinator) submitForgets(anchor []byte, forgets []deferredForget) {
	end := func(uint64, *wire.Result, error) { c.addLockHolders(-1) }
	deadline := c.config.Platform.Monotonic() + cleanupTimeout
	for _, forget := range forgets {
		operation := wire.Operation{Opcode: wire.OpForget, Key: anchor, Value: (&wire.Transaction{ID: forget.id}).Append(nil)}
		if err := forget.sender.Submit(&operation, deadline, end, 0); err != nil {
			end(0, nil, err)
		}
	}
}

// carryForgets adds the deferred forgets of the anchor to body, the commit of t.
func (t *twoPhaseCommit) carryForgets(body *wire.Transaction) {
	if len(body.Participants) == 0 || t.commitSender != nil {
		return
	}
	t.carriedForgets = t.coordinator.takeForgets(t.anchor)
	for _, forget := range t.carriedForgets {
		body.ForgottenIDs = forget.id.Append(body.ForgottenIDs)
	}
}

// endCarriedForgets follows the commit of t. isApplied is set if the anchor's log has answered that.
func (t *twoPhaseCommit) endCarriedForgets(isApplied bool) {
	forgets := t.carriedForgets
	t.carriedForgets = nil
	if !isApplied {
		t.coordinator.submitForgets(t.anchor, forgets)
	} else if len(forgets) > 0 {
		t.coordinator.addLockHolders(-len(forgets))
	}
}

// stopCarryingForgets follows dispatch.ErrOutdatedGateway.
func (c *Coordinator) stopCarryingForgets() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.plainForgetsEndTime = c.config.Platform.Monotonic() + outdatedGatewayMemory
}

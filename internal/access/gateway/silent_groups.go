package gateway

import (
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/relay"
)

// A command on a group that is down makes later commands of its connection wait: those on its keys, and scripts. In a
// steady stream those waits would use up the timeout of all commands. So once a stall has delayed a connection, that
// waits for no silent group, and refuses the commands on it. Until half of the timeout, a silence may be a failover.

var errGroupSilent = fmt.Errorf("%w: the group of a key does not answer, and other commands of the connection wait",
	dispatch.ErrTimeout)

// minSharedSilence is the silence from which one engine's observation counts for the connections of all engines.
const minSharedSilence = 250 * time.Millisecond

// isGroupSilent implements combiner.Request.IsGroupSilent. A round uses the engine of its first job, so that of c may
// not have sent its own keys. The probe ends a silence that an engine without further calls would keep.
func (c *connection) isGroupSilent(key []byte) bool {
	return c.engine.MayBeSilent(key) || c.hasSharedSilence(key, minSharedSilence)
}

// isGroupDown implements combiner.Request.IsGroupDown.
func (c *connection) isGroupDown(key []byte) bool {
	return c.hasSharedSilence(key, c.server.config.Timeout)
}

// hasSharedSilence reports whether any engine has found the group of key silent for minSilence.
func (c *connection) hasSharedSilence(key []byte, minSilence time.Duration) bool {
	return slices.ContainsFunc(c.server.backends, func(backend relay.Backend) bool {
		duration, _ := backend.Engine.ProbeSilence(key)
		return duration >= minSilence
	})
}

// recordDelay precedes the commands of each read, and each batch.
func (p *pipeline) recordDelay(now time.Duration) {
	timeout := p.server.config.Timeout
	if p.connection.arrivals.delay >= timeout/2 || len(p.queue) > 0 && now-p.queue[0].submitTime >= timeout/2 {
		p.refusalEndTime = now + timeout
	}
}

// refuseSilentKeys answers a command on keys, unless it may run, and reports whether it did. A command on one key holds
// no healthy key, so it runs until the silence has lasted for the whole timeout.
func (p *pipeline) refuseSilentKeys(keys [][]byte) (isRefused bool) {
	now := p.server.platform.Monotonic()
	if now >= p.refusalEndTime {
		p.refusalEndTime = 0
		return false
	}
	minSilence := p.server.config.Timeout
	if len(keys) > 1 {
		minSilence /= 2
	}
	if !slices.ContainsFunc(keys, func(key []byte) bool { return p.confirmSilence(key, minSilence) }) {
		return false
	}
	p.refusalEndTime = now + p.server.config.Timeout
	p.connection.scope.replyNotApplied(errGroupSilent)
	return true
}

// confirmSilence reports whether the group of key has been silent for minSilence. It may wait for the engine's probe.
func (p *pipeline) confirmSilence(key []byte, minSilence time.Duration) bool {
	for {
		duration, isConfirmed := p.connection.engine.ProbeSilence(key)
		if duration < minSilence || isConfirmed {
			return duration >= minSilence
		}
		time.Sleep(pollInterval)
	}
}

// isBlockerSilent reports whether the unfinished operation on key, which is of blocker, waits for a silent group.
func (p *pipeline) isBlockerSilent(blocker *batch, key []byte, keyHash uint64) bool {
	isSilent := func(key []byte) bool { return p.confirmSilence(key, p.server.config.Timeout/2) }
	switch busy := p.busyKeys[keyHash]; {
	case isSilent(key):
		return true
	case blocker.transaction != nil:
		for index := range blocker.operations {
			if other := blocker.operations[index].request.Key; other != nil && isSilent(other) { // See detachInput.
				return true
			}
		}
	case len(blocker.jobs) > 0 && busy.batch == blocker:
		root := blocker.findRootJob(busy.operation.source)
		return slices.ContainsFunc(blocker.jobs, func(j *job) bool {
			return slices.ContainsFunc(j.keys, isSilent) && blocker.findRootJob(j.index) == root
		})
	}
	return false
}

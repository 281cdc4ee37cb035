package node

import (
	"errors"
	"time"
)

const rebuildPollInterval = 100 * time.Millisecond

// errAwaitsRebuild is the answer to a read of a replica whose data is wrong.
var errAwaitsRebuild = errors.New("the replica differs from its group and waits to be rebuilt")

// requestRebuild takes a replica whose data is wrong out of service at once, and discards that data
// as soon as the other voters are healthy: until then its log is needed for a quorum. The replica then
// restarts like one with a corrupt store. It may be called from any goroutine.
func (r *replica) requestRebuild(cause error) {
	if r.awaitsRebuild.Swap(true) {
		return
	}
	r.node.config.Logger.Error("the replica stops serving, and is rebuilt once its peers are healthy", "error", cause)
	r.log.Disqualify()
	r.node.process.Executor.After(rebuildPollInterval, func() { r.advanceRebuild(cause) })
}

func (r *replica) advanceRebuild(cause error) {
	switch {
	case r.node.process.GetRunningReplica() != r:
	case r.log.Status().CanRebuild:
		r.node.metrics.rebuilds.Inc()
		r.store.Discard(cause)
	default:
		r.node.process.Executor.After(rebuildPollInterval, func() { r.advanceRebuild(cause) })
	}
}

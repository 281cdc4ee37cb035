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
	if err := r.store.MarkOutvoted(); err != nil {
		r.node.config.Logger.Warn("marking the store as outvoted failed; a restart before a retry forgets that", "error", err)
		r.node.process.Executor.After(rebuildPollInterval, r.retryOutvotedMark)
	}
	r.startRebuild(cause)
}

func (r *replica) retryOutvotedMark() {
	if r.node.process.GetRunningReplica() == r && r.store.MarkOutvoted() != nil {
		r.node.process.Executor.After(rebuildPollInterval, r.retryOutvotedMark)
	}
}

func (r *replica) startRebuild(cause error) {
	r.node.config.Logger.Error("the replica stops serving, and is rebuilt once its peers are healthy", "error", cause)
	r.log.Disqualify()
	r.node.process.Executor.After(rebuildPollInterval, func() { r.advanceRebuild(cause, r.log.Status().AppliedIndex) })
}

// advanceRebuild waits for a checkpoint at or after keptIndex, because the store keeps only its files.
func (r *replica) advanceRebuild(cause error, keptIndex uint64) {
	switch {
	case r.node.process.GetRunningReplica() != r:
		return
	case r.store.DurablePosition().Index < keptIndex:
		r.store.RequestCheckpoint()
	case r.log.Status().CanRebuild && r.store.Discard(cause) == nil:
		r.node.metrics.rebuilds.Inc()
		return
	}
	r.node.process.Executor.After(rebuildPollInterval, func() { r.advanceRebuild(cause, keptIndex) })
}

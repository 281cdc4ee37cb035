package replication

import (
	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
)

// Impairment is why a replica that works should leave the leadership to another.
type Impairment string

// The impairments. Their text is for operators.
const (
	ImpairmentNone  Impairment = ""
	ImpairmentDisk  Impairment = "its disk is full or failing"
	ImpairmentClock Impairment = "its wall clock differs from the cluster time by over a minute"
)

// updateImpairment runs at each tick. A wrong wall clock is an impairment because it fails the
// certificate check of new connections, while the established ones keep the leader's quorum.
func (r *Replica) updateImpairment() {
	impairment := ImpairmentNone
	switch {
	case r.config.IsDiskImpaired != nil && r.config.IsDiskImpaired():
		impairment = ImpairmentDisk
	case r.config.Clock.GetSkew().Abs() > clusterclock.MaxSkew:
		impairment = ImpairmentClock
	}
	if impairment != r.impairment {
		r.logger.Warn("the impairment of this replica changed", "impairment", impairment, "previous", r.impairment)
	}
	r.impairment = impairment
}

// Disqualify makes the replica give up its leadership and never campaign again, because its state
// machine is wrong. It still stores entries and votes. [Status.CanRebuild] says when it may be erased.
func (r *Replica) Disqualify() {
	r.submit(func() {
		r.isDisqualified = true
		r.startTransfer(0)
	})
}

// isRedundant reports whether the healthy voters other than id are a quorum. Only a leader knows.
func (r *Replica) isRedundant(id uint64) bool {
	return r.isEstablishedLeader() && isQuorum(r.membership, func(voter uint64) bool {
		return voter != id && (r.isHealthy(voter) || voter == r.id && !r.isStalled())
	})
}

func (r *Replica) canRebuild() bool {
	return r.isReachable(r.leaderID) && r.getPeer(r.leaderID).flags&flagReceiverRedundant != 0
}

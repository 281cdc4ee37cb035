package controller

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// catalogTerm is what all parts of a [leader] share. None of its fields changes.
type catalogTerm struct {
	config   *serverconfig.Config
	executor platform.Executor
	calls    *rpc.Client
	metrics  *metrics
	replica  *replication.Replica
	// state is the applied one, and view is its queries.
	state     *catalog.State
	view      *catalog.View
	term      uint64
	startedAt time.Duration
	// isLeading reports whether the term has not ended, as far as the replica knows.
	isLeading func() bool
}

func (t *catalogTerm) now() time.Duration { return t.config.Platform.Monotonic() }

func (t *catalogTerm) readClock() scheduler.Clock {
	return scheduler.Clock{Monotonic: t.now(), Wall: time.UnixMilli(t.replica.Now())}
}

// getWallTime returns the median wall time of the catalog's voters in Unix milliseconds.
func (t *catalogTerm) getWallTime() int64 {
	return (t.now() + t.replica.Status().WallOffset).Milliseconds()
}

// isInitialized reports whether the command of initializeCatalog has applied. Nothing is decided before then.
func (t *catalogTerm) isInitialized() bool {
	return t.view.Settings().GetClusterVersion() >= version.MinCluster && !t.state.HasUnrecordedRecovery(t.term)
}

// confirmTerm calls done with nil if a quorum round that starts now confirms the term.
func (t *catalogTerm) confirmTerm(done func(error)) {
	if !t.isLeading() {
		done(replication.ErrNotLeader)
		return
	}
	t.replica.ReadBarrier(func(term uint64, err error) {
		if err == nil && (term != t.term || !t.isLeading()) {
			err = replication.ErrNotLeader
		}
		done(err)
	})
}

func (t *catalogTerm) newPlacement() planning.Placement {
	return planning.NewPlacement(t.view.Settings(), t.view.ListNodes())
}

func (t *catalogTerm) listMemberNodes(record *pb.GroupRecord) []*pb.NodeRecord {
	nodes := make([]*pb.NodeRecord, len(record.Members))
	for index, member := range record.Members {
		nodes[index] = t.view.GetNode(member.Name)
	}
	return nodes
}

package replication

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/raftadapter"
	"github.com/hollowbrook/hollowbrook/internal/consensus/recovery"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// fatalError is the panic value that carries an I/O error through Raft's stack to Replica.runTask.
type fatalError struct{ err error }

// core is the state that the parts of a replica share. Each part has it embedded, and otherwise knows
// only the parts that Open gives it.
type core struct {
	config           Config
	id               uint64
	logger           *slog.Logger
	executor         platform.Executor
	snapshotExecutor platform.Executor
	stopped          atomic.Bool
	// maxSegmentBytes is the result of measureMaxSegmentBytes at the start.
	maxSegmentBytes int64
	// runTask runs a task on the Raft executor, and then all the work that it has enabled.
	runTask func(task func())
	// processReady hands Raft's output to the parts. A task calls it to see the effect of its own step.
	processReady func()

	// The remaining fields belong to executor.

	// The State of raft is current at the start of each task.
	raft     *raftadapter.Node
	storage  logStorage
	recovery *recovery.State
	applied  statemachine.Position
	// leaderCommitIndex is from the last append message. Unlike Raft's commit index, it may exceed the log.
	leaderCommitIndex uint64
	// membership is the configuration that Raft uses. newestMembership is the newest one that is known to be
	// committed, which may be ahead of the log.
	membership, newestMembership *pb.Membership
	// overridesQuorum is true while the survivors of a declaration are no quorum of the logged configuration.
	overridesQuorum bool
	// isDisqualified is true once the state machine is known to be wrong.
	isDisqualified bool

	// networkDelay is [Status.NetworkDelay].
	networkDelay time.Duration

	// appendedFinalTime is the last result of [clusterclock.Clock.GetFinalTime] that this replica has appended.
	appendedFinalTime int64

	tickCount int64
	// leaderChangeTick is when the current leader became known.
	leaderChangeTick       int64
	counters               Counters
	statusChanged          bool
	shuttingDown           bool
	isRequestingCheckpoint bool
}

func (c *core) now() time.Duration { return c.config.Platform.Monotonic() }

// submit runs task on the Raft executor, unless the replica stops first.
func (c *core) submit(task func()) { c.executor.Submit(func() { c.runTask(task) }) }

// runOrSubmit is submit for a caller that holds no lock. See [platform.Executor.Run].
func (c *core) runOrSubmit(task func()) { c.executor.Run(func() { c.runTask(task) }) }

func (c *core) schedule(delay time.Duration, task func()) platform.Timer {
	return c.executor.After(delay, func() { c.runTask(task) })
}

// offload runs work on executor, and then done on the Raft executor.
func (c *core) offload(executor platform.Executor, work func() error, done func(error)) {
	executor.Submit(func() {
		if !c.stopped.Load() {
			err := work()
			c.runOrSubmit(func() { done(err) })
		}
	})
}

func (c *core) isLeader() bool { return c.raft.Role == raft.StateLeader }

// isEstablishedLeader reports whether the leader has applied an entry of its term.
func (c *core) isEstablishedLeader() bool { return c.isLeader() && c.applied.Term == c.raft.Term }

// isRemoved is false until a configuration names this replica. Before that, it may have one of a log that a forced
// recovery has abandoned, and that log may have removed the group's present leader.
func (c *core) isRemoved(id uint64) bool {
	newest := c.newestMembership
	return slices.Contains(newest.RemovedIds, id) &&
		(slices.Contains(newest.RemovedIds, c.id) || membership.FindMember(newest.Members, c.id) != nil)
}

// forgetLeader lets this replica grant votes and campaign. A false alarm does no harm: the other
// voters ignore its pre-vote, and the leader's next message ends the campaign.
func (c *core) forgetLeader(reason string, attributes ...any) {
	c.logger.With(attributes...).Info("lost the leader", "leader", c.raft.LeaderID, "term", c.raft.Term, "reason", reason)
	c.raft.ForgetLeader()
}

func (c *core) requestCheckpoint() {
	if c.isRequestingCheckpoint {
		return
	}
	c.isRequestingCheckpoint = true
	c.offload(c.config.ApplyExecutor, func() error {
		c.config.StateMachine.RequestCheckpoint()
		return nil
	}, func(error) { c.isRequestingCheckpoint = false })
}

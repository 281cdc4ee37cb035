package replication

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/wire/pb"
)

// Replica is one member of a group. Its methods are safe for concurrent use and never block.
// Callbacks run on Config.ApplyExecutor.
type Replica struct{ config Config }

// Bootstrap writes the first entry of a new group to directory. Call it on every initial member
// with the same members, before Open, and only when the group is created. It does nothing if
// directory already holds entries. The first election needs all members running.
func Bootstrap(fs vfs.FS, directory string, group uint32, replicaID uint64, members []*pb.Member) error {
	return errors.ErrUnsupported
}

// Open reads the log, which blocks on disk. A missing or damaged log is restored from the group.
func Open(config Config) (*Replica, error) {
	config.Limits = config.Limits.withDefaults()
	return &Replica{config}, errors.ErrUnsupported
}

// Start joins the group. No callback runs before it.
func (r *Replica) Start() {}

// Propose queues one entry, ahead of those of Config.Source. Proposals are appended in call order,
// and wait during a leadership transfer.
func (r *Replica) Propose(proposal Proposal) {}

// NotifyProposal reports that Config.Source has a proposal. Repeated calls are cheap.
func (r *Replica) NotifyProposal() {}

// ReadBarrier calls done once a quorum round that started after this call has confirmed that this
// replica led in term, and the state machine has applied all that was committed before the call.
// Concurrent calls share a round. err matches ErrNotLeader or ErrOverloaded.
func (r *Replica) ReadBarrier(done func(term uint64, err error)) {}

// Now returns the quorum clock in Unix milliseconds: the median of the voters' wall clocks.
func (r *Replica) Now() int64 { return 0 }

// Status returns the latest status without locking or allocating.
func (r *Replica) Status() *Status { return &Status{} }

// SetDesiredMembers makes a leader move the group towards the voters members: it updates addresses,
// adds learners, waits until they have caught up, and swaps the voters atomically. Other replicas
// only use the addresses, so repeat the call on each new leader until Status shows the result.
func (r *Replica) SetDesiredMembers(members []*pb.Member) {}

// TransferLeadership asks a leader to hand over to the voter replicaID, or to the best one if
// replicaID is 0. It does nothing unless that voter is healthy.
func (r *Replica) TransferLeadership(replicaID uint64) {}

// ForceRecover restarts a group that has no leader from this replica's log, and permanently removes
// the members that do not answer. Acknowledged entries may be lost. It fails if the group has a
// leader or a reachable member has a newer log. With dryRun it only reports.
func (r *Replica) ForceRecover(dryRun bool, done func(RecoveryReport, error)) {}

// Shutdown hands over leadership, reports the outcome of every proposal, closes the log and calls
// done. The state machine is not called afterwards.
func (r *Replica) Shutdown(done func()) {}

package replication

import (
	"cmp"
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/attachment"
	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/bulk"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// MaxProposalSize is the largest Proposal.Data.
const MaxProposalSize = 32 << 20

// The outcomes of a proposal or read barrier that did not succeed.
var (
	// ErrDropped wraps every error after which the proposal is certain never to be applied.
	ErrDropped = errors.New("proposal was not applied")
	// ErrUnknownOutcome reports that the proposal may have been applied, or may be applied later.
	ErrUnknownOutcome = errors.New("outcome of the proposal is unknown")
	// ErrNotLeader reports that this replica does not lead, or did not lead in the required term.
	ErrNotLeader = errors.New("this replica is not the leader")
	// ErrOverloaded reports a full queue.
	ErrOverloaded = errors.New("replication queue is full")
	// ErrLogUnwritable reports that the log cannot be written, for example because the disk is full.
	ErrLogUnwritable = errors.New("log cannot be written")
)

// Config describes a replica. Fields are required unless they name a default.
type Config struct {
	Platform platform.Platform
	Network  transport.Network
	// Clock is the process's cluster time. The default is one that only this group sets.
	Clock *clusterclock.Clock
	// Pacer is that of the process, which a leader's caller tells of its clients. The default sees none.
	Pacer *bulk.Pacer
	// Mux is the process's listener. Start registers transport.KindRaft on it.
	Mux *transport.Mux
	FS  vfs.FS
	// Directory holds the log and nothing else.
	Directory string
	// Group distinguishes the groups of a cluster. The catalog is group 0.
	Group     uint32
	ReplicaID uint64
	// Address is the address that this replica announces to its peers.
	Address string
	// Holders defaults to a store without a directory ID, whose replica every peer admits.
	Holders HolderStore
	// Members is the catalog's last list of the group's replicas, departing ones too. It supplies addresses, which a
	// replica with empty directories requires, and shows which voters of an old log are retired.
	Members      []*pb.Member
	StateMachine statemachine.StateMachine
	// Attachments keeps the files of entries, in a subdirectory of Directory. If it is nil, no entry may have any.
	Attachments *attachment.Service
	// GetStateSize returns the approximate bytes of a snapshot, which bound the log that a leader
	// keeps for a follower. It must not block on disk. The default reports 0.
	GetStateSize func() int64
	// GetMinStateSize returns the part of that which a receiver must store. The default is GetStateSize.
	GetMinStateSize func() int64
	// GetMaxStateSize returns the bytes of the largest state that the disk could hold in place of the current one. It
	// may block on disk. If it is nil, [ErrStateFillsDisk] never occurs.
	GetMaxStateSize func() int64
	// CanDelegateSnapshots reports whether all members accept a snapshot from a follower. It may be nil, and must not
	// block.
	CanDelegateSnapshots func() bool
	// CanProbeLinks reports whether all members measure their links for a leader whose commits are late. It may be nil,
	// and must not block.
	CanProbeLinks func() bool
	// CountShedOperations returns the number of operations that the caller has refused as an overload. It may be nil,
	// and must not block.
	CountShedOperations func() uint64
	// GetReadProgress shows a leader whose reads are slow or fail. It may be nil, and must not block.
	GetReadProgress func() ReadProgress
	// IsDiskImpaired reports whether the state machine's disk is full or failing, so that another
	// replica should lead. It must not block. The default reports false.
	IsDiskImpaired func() bool
	// DelaysDeletes reports whether even the entries that free disk space must wait. It may be nil, and must not block.
	DelaysDeletes func() bool
	// IsDiskExhausted reports whether only the log's reserve is free. It may be nil, and must not block.
	IsDiskExhausted func() bool
	// GetMaxWriteRate returns the bytes per second of writes that the state machine sustains, or 0 while it keeps up.
	// It may be nil, and must not block.
	GetMaxWriteRate func() int64
	// CountClientFrames returns a number that grows while the process receives frames from clients, which shows a
	// leader that is cut off from them. It must not block. The default reports none.
	CountClientFrames func() uint64
	// HasManyDetours reports whether this replica forwards for so many clients that a handover is faster than their
	// handshakes. It may be nil.
	HasManyDetours func() bool
	// ApplyExecutor is the serial executor of StateMachine, Observer and all callbacks. The caller
	// may run its own tasks on it, and closes it after Shutdown.
	ApplyExecutor platform.Executor
	Observer      Observer
	// Source supplies batched proposals. The default is none.
	Source ProposalSource
	// Logger defaults to a logger that discards.
	Logger *slog.Logger
	Limits Limits
}

func (c *Config) isDiskImpaired() bool  { return c.IsDiskImpaired != nil && c.IsDiskImpaired() }
func (c *Config) delaysDeletes() bool   { return c.DelaysDeletes != nil && c.DelaysDeletes() }
func (c *Config) isDiskExhausted() bool { return c.IsDiskExhausted != nil && c.IsDiskExhausted() }

func (c *Config) getStateSize() int64 {
	if c.GetStateSize == nil {
		return 0
	}
	return c.GetStateSize()
}

// Limits bounds the log and snapshots. A zero field selects its default.
type Limits struct {
	// SegmentBytes is the size of a log file. The default is 16 MiB. A small disk lowers it; see smallDiskDivisor.
	SegmentBytes int64
	// CheckpointBytes is the log size past the last checkpoint at which the replica requests the
	// next one. The default is 256 MiB.
	CheckpointBytes int64
	// RetainedBytes is the log size that truncation leaves, except on a small disk. It also scales what a leader keeps
	// for a follower; see logRetention. The default is 64 MiB.
	RetainedBytes int64
	// CacheBytes is the size of the applied entries kept in memory. The default is 8 MiB.
	CacheBytes int64
	// SnapshotBytesPerSecond limits each outgoing snapshot, for tests. By default, only Config.Pacer does.
	SnapshotBytesPerSecond int64
}

func (l Limits) withDefaults() Limits {
	return Limits{
		SegmentBytes:           cmp.Or(l.SegmentBytes, 16<<20),
		CheckpointBytes:        cmp.Or(l.CheckpointBytes, 256<<20),
		RetainedBytes:          cmp.Or(l.RetainedBytes, 64<<20),
		CacheBytes:             cmp.Or(l.CacheBytes, 8<<20),
		SnapshotBytesPerSecond: l.SnapshotBytesPerSecond,
	}
}

// Observer receives a replica's events on Config.ApplyExecutor, in order with the applied entries.
type Observer interface {
	// HandleLeadership reports each change of [Leadership].
	HandleLeadership(leadership Leadership)
	// HandleFailure reports an error that has stopped the replica. The process should exit.
	HandleFailure(err error)
}

// Proposal is the data of one entry.
type Proposal struct {
	// Data may be empty, which only advances log time. The caller may reuse it after the outcome.
	Data []byte
	// Attachments is files that [attachment.Service.Distribute] has staged. They need cluster version 5.
	Attachments []attachment.Descriptor
	// Tag may be nil.
	Tag statemachine.Tag
	// Term, if not 0, drops the proposal unless its entry would get this term.
	Term uint64
	// IsBackground makes the entry wait for capacity in the pipeline, and share the messages and the sync of
	// the source's next entry. A round of its own would delay that entry.
	IsBackground bool
}

// ProposalSource lets the caller fill an open entry for as long as earlier ones are in flight.
type ProposalSource interface {
	// TakeProposal closes and returns the oldest open entry, or returns false if there is none.
	// After [Replica.NotifyProposal] it is called whenever the pipeline has capacity, until it returns
	// false. A replica that does not lead takes every proposal and drops it. TakeProposal runs on
	// the Raft executor, or on Config.ApplyExecutor once the replica has stopped, and must not block.
	TakeProposal() (Proposal, bool)
}

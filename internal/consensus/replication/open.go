package replication

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/consensus/wal"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Bootstrap writes the first entry of a new group to directory. Call it on every initial member
// with the same members, before Open, and only when the group is created. It does nothing if
// directory already holds entries. The first election needs all members running.
func Bootstrap(fs vfs.FS, directory string, group uint32, replicaID uint64, members []*pb.Member) error {
	membership := deriveMembership(&pb.Membership{Group: group}, members, listIDs(members), nil)
	if err := validateMembership(membership); err != nil {
		return fmt.Errorf("create group %d: %w", group, err)
	}
	if !isVoter(membership, replicaID) {
		return fmt.Errorf("create group %d: replica %d is not among the members %v", group, replicaID, membership.Voters)
	}
	log, err := wal.Open(wal.Options{
		FS: fs, Directory: directory, Owner: wal.Owner{Group: group, ReplicaID: replicaID},
		SegmentBytes: Limits{}.withDefaults().SegmentBytes,
		// The salt affects only file contents, so a simulation stays deterministic.
		Random: func() uint64 { return maphash.String(maphash.MakeSeed(), directory) },
	})
	if err != nil {
		return err
	}
	if state := log.State(); state.BaseIndex == 0 && len(log.ListEntries()) == 0 {
		err = log.Write(wal.Batch{
			State:   wal.State{Term: max(state.Term, 1), Vote: state.Vote, Commit: 1},
			Entries: []wal.Entry{{Index: 1, Term: 1, Type: uint8(raftpb.EntryConfChangeV2), Data: encodeMembershipEntry(membership)}},
		})
	}
	return errors.Join(err, log.Close())
}

// Open reads the log, which blocks on disk. A missing or damaged log is restored from the group.
func Open(config Config) (*Replica, error) {
	if !isValidReplicaID(config.ReplicaID) {
		return nil, fmt.Errorf("replica ID %d is not valid", config.ReplicaID)
	}
	config.Limits = config.Limits.withDefaults()
	if config.Clock == nil {
		config.Clock = clusterclock.New(config.Platform, clusterclock.Standalone)
	}
	r := &Replica{
		config: config, id: config.ReplicaID, applied: config.StateMachine.DurablePosition(),
		logger:     cmp.Or(config.Logger, slog.New(slog.DiscardHandler)).With("group", config.Group, "replica", config.ReplicaID),
		membership: &pb.Membership{Group: config.Group}, newestMembership: &pb.Membership{Group: config.Group},
		recovery: recovery{suspect: true, nonce: config.Platform.Random()},
	}
	if r.applied.Index > 0 {
		membership, err := decodeMembership(r.applied.Membership)
		if err != nil {
			return nil, fmt.Errorf("state machine at index %d: %w", r.applied.Index, err)
		}
		if membership.Group != config.Group {
			return nil, fmt.Errorf("the state machine belongs to group %d, not to group %d", membership.Group, config.Group)
		}
		r.setMembership(membership)
	}
	if err := r.openLog(); err != nil {
		return nil, err
	}
	r.addAddressHints(config.Members)
	r.executor = config.Platform.NewExecutor("raft")
	r.writer.executor = config.Platform.NewExecutor("log")
	r.snapshotExecutor = config.Platform.NewExecutor("snapshot")
	r.publishStatus()
	return r, nil
}

func (r *Replica) openLog() error {
	options := wal.Options{
		FS: r.config.FS, Directory: r.config.Directory, Owner: wal.Owner{Group: r.config.Group, ReplicaID: r.id},
		SegmentBytes: r.config.Limits.SegmentBytes, Random: r.config.Platform.Random,
	}
	log, err := wal.Open(options)
	if errors.Is(err, wal.ErrDamaged) {
		r.logger.Error("discarding the damaged log", "error", err)
		if err = wal.Erase(options.FS, options.Directory); err == nil {
			log, err = wal.Open(options)
		}
	}
	if err != nil {
		return err
	}
	state := log.State()
	r.storage = logStorage{log: log, base: entryID{state.BaseIndex, state.BaseTerm}}
	r.storage.getSnapshotID = func() entryID { return entryID{r.applied.Index, r.applied.Term} }
	r.storage.limitEntries = r.limitCatchUp
	for _, info := range log.ListEntries() {
		r.storage.appendSlot(info)
	}
	if state, err = r.alignLog(state); err != nil {
		return errors.Join(err, log.Close())
	}
	r.lastIndex = r.storage.getLastIndex()
	r.lastTerm, _ = r.storage.Term(r.lastIndex)
	// The commit index is stored only along with entries, so the state machine may be ahead of it.
	state.Commit = max(min(state.Commit, r.lastIndex), r.applied.Index)
	r.term, r.commitIndex, r.recovery.incomplete, r.writer.durable = state.Term, state.Commit, state.Incomplete, state
	return nil
}

// alignLog makes the log continue the state machine, and returns the resulting state.
func (r *Replica) alignLog(state wal.State) (wal.State, error) {
	applied := entryID{r.applied.Index, r.applied.Term}
	// Entries that the state machine lacks and the log no longer has are lost like a whole disk.
	state.Incomplete = state.Incomplete || r.storage.getLastIndex() == 0 || applied.index < state.BaseIndex
	if r.storage.contains(applied) {
		return state, nil
	}
	r.logger.Warn("discarding the log, which does not continue the state machine",
		"applied_index", applied.index, "first_index", state.BaseIndex+1, "last_index", r.storage.getLastIndex())
	state.BaseIndex, state.BaseTerm, state.Commit = applied.index, applied.term, applied.index
	if state.Term < applied.term {
		state.Term, state.Vote = applied.term, r.id
	}
	r.storage.reset(applied)
	return state, r.storage.log.Write(wal.Batch{State: state, Reset: true})
}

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
	"github.com/hollowbrook/hollowbrook/internal/consensus/election"
	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/raftadapter"
	"github.com/hollowbrook/hollowbrook/internal/consensus/recovery"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/consensus/wal"
	"github.com/hollowbrook/hollowbrook/internal/protocol/bulk"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Bootstrap writes the first entry of a new group to directory. Call it on every initial member
// with the same members, before Open, and only when the group is created. It does nothing if
// directory already holds entries. The first election needs all members running.
func Bootstrap(fs vfs.FS, directory string, group uint32, replicaID uint64, members []*pb.Member) error {
	first := membership.New(group, members)
	if err := membership.Validate(first); err != nil {
		return fmt.Errorf("create group %d: %w", group, err)
	}
	if !membership.IsVoter(first, replicaID) {
		return fmt.Errorf("create group %d: replica %d is not among the members %v", group, replicaID, first.Voters)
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
		entry := wal.Entry{
			Index: 1, Term: 1, Type: uint8(raftpb.EntryConfChangeV2), Data: membership.EncodeEntry(first),
		}
		err = log.Write(wal.Batch{
			State: wal.State{Term: max(state.Term, 1), Vote: state.Vote, Commit: 1}, Entries: []wal.Entry{entry},
		})
	}
	return errors.Join(err, log.Close())
}

// Open reads the log, which blocks on disk. A missing or damaged log is restored from the group.
func Open(config Config) (*Replica, error) {
	if !membership.IsValidID(config.ReplicaID) {
		return nil, fmt.Errorf("replica ID %d is not valid", config.ReplicaID)
	}
	config.Limits = config.Limits.withDefaults()
	if config.Clock == nil {
		config.Clock = clusterclock.New(config.Platform, clusterclock.Standalone)
	}
	if config.Pacer == nil {
		config.Pacer = bulk.NewPacer(config.Platform)
	}
	logger := cmp.Or(config.Logger, slog.New(slog.DiscardHandler)).
		With("group", config.Group, "replica", config.ReplicaID)
	c := &core{config: config, id: config.ReplicaID, logger: logger, applied: config.StateMachine.DurablePosition()}
	c.newestMembership = &pb.Membership{Group: config.Group}
	c.maxSegmentBytes = measureMaxSegmentBytes(&config)
	stored, err := c.decodeStoredMembership()
	if err != nil {
		return nil, err
	}
	nonce := config.Platform.Random()
	state, err := c.openLog()
	if err != nil {
		return nil, err
	}
	c.executor = config.Platform.NewExecutor("raft")
	c.snapshotExecutor = config.Platform.NewExecutor("snapshot")
	c.recovery = recovery.New(c.id, state.Incomplete)
	c.recovery.SetRequiresCatalog(!config.Clock.IsRoot())
	c.recovery.RecordListedIDs(membership.ListIDs(config.Members))
	r := newReplica(c, state, nonce)
	r.reconfigurer.activate(stored)
	r.peers.addAddressHints(config.Members)
	r.reporter.publishStatus()
	return r, nil
}

// newReplica connects the parts of a replica whose log has state.
func newReplica(c *core, state wal.State, nonce uint64) *Replica {
	r := &Replica{core: c}
	c.runTask = r.executeTask
	c.processReady = r.dispatchReady
	r.peers = &peerSet{core: c}
	r.holders = &holderRegistry{core: c, recorded: c.config.Holders.Saved, saved: c.config.Holders.Saved}
	r.reach = &reachMonitor{core: c, peers: r.peers}
	r.starvation = &starvationMeter{core: c, handleStarvation: func() { r.leader.handleStarvation() }}
	r.network = &network{
		core: c, peers: r.peers, handler: connectionHandler{r},
		describeSender: func(f *frame) { r.health.describeSender(f) },
	}
	r.linkProber = &linkProber{core: c, peers: r.peers, network: r.network}
	r.clock = groupClock{core: c, peers: r.peers}
	r.catchUp = &catchUpLimiter{core: c}
	r.sender = &snapshotSender{core: c, peers: r.peers, network: r.network}
	r.receiver = &snapshotReceiver{core: c, network: r.network}
	r.proposals = &proposalQueue{core: c}
	r.reads = &readQueue{core: c, peers: r.peers}
	r.inbox = &inbox{core: c, proposalQueue: r.proposals, readQueue: r.reads}
	r.applier = &applier{core: c, proposals: r.proposals, handleJobEnd: r.handleJobEnd}
	r.writer = &logWriter{
		core: c, logExecutor: c.config.Platform.NewExecutor("log"), applier: r.applier, receiver: r.receiver,
		sendMessage: r.sendMessage, setApplied: r.setApplied, durable: state,
	}
	r.retention = &logRetention{core: c, peers: r.peers, writer: r.writer}
	r.health = &health{
		core: c, peers: r.peers, writer: r.writer, applier: r.applier, reach: r.reach, starvation: r.starvation,
		commits: &commitMonitor{core: c, peers: r.peers, starvation: r.starvation, latency: &commitLatencyMeter{core: c}},
		reads:   &readMonitor{core: c, peers: r.peers, applier: r.applier},
	}
	r.reconfigurer = &reconfigurer{core: c, peers: r.peers, reads: r.reads, writer: r.writer, sender: r.sender}
	r.campaigner = &campaigner{
		core: c, election: election.New(c.id, c.config.Platform.Random), health: r.health, writer: r.writer,
		clock: r.clock, peers: r.peers,
	}
	r.leader = &leader{
		core: c, peers: r.peers, health: r.health, writer: r.writer, clock: r.clock, campaigner: r.campaigner,
		reconfigurer: r.reconfigurer, sendMessage: r.sendMessage,
	}
	r.recoverer = &recoverer{
		core: c, peers: r.peers, network: r.network, health: r.health, writer: r.writer, reconfigurer: r.reconfigurer,
		campaigner: r.campaigner, leader: r.leader, receiver: r.receiver, retention: r.retention, nonce: nonce,
		linkProber: r.linkProber,
	}
	r.health.commits.sendQuery = r.recoverer.queryProgress
	r.sender.retention = r.retention
	r.sender.sendRequest = r.recoverer.requestSnapshot
	r.leaderMonitor = &leaderMonitor{
		core: c, peers: r.peers, sendProbe: r.recoverer.sendQuery, handleMessage: r.handleMessage,
	}
	r.space = &spaceMonitor{
		core: c, peers: r.peers, writer: r.writer, receiver: r.receiver, retention: r.retention, health: r.health,
		recoverer: r.recoverer,
	}
	r.reporter = &statusReporter{
		core: c, peers: r.peers, clock: r.clock, applier: r.applier, writer: r.writer, health: r.health,
		leader: r.leader,
		waits:  &waitReporter{core: c, peers: r.peers, clock: r.clock},
	}
	c.raft = raftadapter.New(raftadapter.Config{
		ID: c.id, Log: &c.storage, Logger: c.logger, LimitEntries: r.catchUp.limitEntries,
		GetSnapshotID: func() statemachine.EntryID { return c.applied.ID() },
	}, state.Term, state.Commit)
	return r
}

// decodeStoredMembership returns the configuration at the state machine's position.
func (c *core) decodeStoredMembership() (*pb.Membership, error) {
	if c.applied.Index == 0 {
		return &pb.Membership{Group: c.config.Group}, nil
	}
	stored, err := membership.Decode(c.applied.Membership)
	if err != nil {
		return nil, fmt.Errorf("state machine at index %d: %w", c.applied.Index, err)
	}
	if stored.Group != c.config.Group {
		return nil, fmt.Errorf("the state machine belongs to group %d, not to group %d", stored.Group, c.config.Group)
	}
	return stored, nil
}

// openLog fills storage, and returns the log's state.
func (c *core) openLog() (wal.State, error) {
	options := wal.Options{
		FS: c.config.FS, Directory: c.config.Directory, Owner: wal.Owner{Group: c.config.Group, ReplicaID: c.id},
		SegmentBytes: min(c.config.Limits.SegmentBytes, c.maxSegmentBytes), Random: c.config.Platform.Random,
	}
	log, err := c.openCompleteLog(options)
	if errors.Is(err, wal.ErrDamaged) {
		c.logger.Error("discarding the damaged log", "error", err)
		if err := wal.Erase(options.FS, options.Directory); err != nil {
			return wal.State{}, err
		}
		log, err = c.openCompleteLog(options)
	}
	if err != nil {
		return wal.State{}, err
	}
	state := log.State()
	c.storage = logStorage{log: log, base: statemachine.EntryID{Index: state.BaseIndex, Term: state.BaseTerm}}
	for _, info := range log.ListEntries() {
		c.storage.appendInfo(info)
	}
	state, err = c.alignLog(state)
	if err != nil {
		return wal.State{}, errors.Join(err, log.Close())
	}
	// The commit index is stored only along with entries, so the state machine may be ahead of it.
	state.Commit = max(min(state.Commit, c.storage.LastIndex()), c.applied.Index)
	return state, nil
}

// alignLog makes the log continue the state machine, and returns the resulting state.
func (c *core) alignLog(state wal.State) (wal.State, error) {
	applied := c.applied.ID()
	// Entries that the state machine lacks and the log no longer has are lost like a whole disk.
	state.Incomplete = state.Incomplete || c.storage.LastIndex() == 0 || applied.Index < state.BaseIndex
	if c.storage.contains(applied) {
		return state, nil
	}
	c.logger.Warn("discarding the log, which does not continue the state machine",
		"applied_index", applied.Index, "first_index", state.BaseIndex+1, "last_index", c.storage.LastIndex())
	state.BaseIndex = applied.Index
	state.BaseTerm = applied.Term
	state.Commit = applied.Index
	if state.Term < applied.Term {
		state.Term = applied.Term
		state.Vote = c.id
	}
	c.storage.reset(applied)
	if err := c.storage.log.Write(wal.Batch{State: state, Reset: true}); err != nil {
		return state, err
	}
	return state, c.loadAttachments(c.storage.log) // The files of the discarded entries leave too.
}

package node

import (
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/attachment"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/process/identity"
	"github.com/hollowbrook/hollowbrook/internal/process/lifecycle"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
	"github.com/hollowbrook/hollowbrook/internal/storage/datapath"
	"github.com/hollowbrook/hollowbrook/internal/storage/feedserver"
	"github.com/hollowbrook/hollowbrook/internal/storage/handoff"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/scrub"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

// replica connects the parts of one running replica. It is the [replication.Observer] and the
// [handoff.Replica].
type replica struct {
	node        *Node
	id          uint64
	group       keyspace.GroupID
	applier     platform.Executor
	store       *store.Store
	log         *replication.Replica
	attachments *attachment.Service
	data        *datapath.Server
	handoff     *handoff.Service
	scrub       *scrub.Service
	feeds       *feedserver.Server
	reporter    *reporter
	resolver    *transactionResolver
	// logLeadership is the log's latest report. applier owns it.
	logLeadership replication.Leadership
	// leadership is the result of [replica.publishLeadership].
	leadership atomic.Pointer[replication.Leadership]
	// activity is the last sample of [replica.getBuildShare], or nil.
	activity atomic.Pointer[activitySample]
	// awaitsRebuild is true once the replica is known to hold wrong data.
	awaitsRebuild atomic.Bool
	// erasesStore is true once the log has stopped with [replication.ErrStateFillsDisk].
	erasesStore atomic.Bool
}

// openReplica opens the files. Nothing runs until start.
func openReplica(n *Node, stored identity.Identity) (*replica, error) {
	config := n.config
	logger := n.config.Logger.With("group", stored.Group)
	r := &replica{node: n, id: stored.ReplicaID, group: stored.Group}
	r.leadership.Store(&replication.Leadership{})
	var err error
	platform.UseAllProcessors() // The store loads its tables' indexes in parallel.
	r.store, err = store.Open(store.Config{
		Platform: config.Platform, FS: config.FS, Directory: n.process.Directory.Join(storeDirectory), Group: r.group,
		MemoryBudget: getStoreBudget(config.MemoryBudget), Logger: logger,
		OnOwnershipChange: r.handleOwnershipChange, OnCorruption: r.HandleFailure,
		OnScrubRound: func() { r.scrub.NotifyRound() }, IsOverloaded: n.pacer.IsYielding,
	})
	if err != nil {
		return nil, err
	}
	r.awaitsRebuild.Store(r.store.IsOutvoted())
	r.applier = config.Platform.NewExecutor("apply")
	r.reporter = newReporter(r, n.process.ListCatalogAddresses())
	r.data = datapath.New(datapath.Config{
		Platform: config.Platform, Group: r.group, Store: servingStore{r.store, r}, Sampler: r.reporter.sampler,
		Logger:         logger,
		Pull:           func(key []byte) { r.handoff.Pull(key) },
		Fetch:          func(request handoff.FetchRequest) { r.handoff.Fetch(request) },
		ObserveLatency: n.observeLatency, ObserveClientLatency: n.metrics.maxLatency.record,
		QueueBytes: int(config.MemoryBudget * queueBudgetPercent / 100), CapacityLimit: float64(config.CapacityLimit),
		ReadsShareWrites:    config.ReadsShareWrites,
		Interpreter:         config.NewInterpreter(config.Platform),
		GetAnnouncedVersion: func() uint32 { return n.process.Directory.Identity().ClusterVersion },
	})
	r.attachments = r.newAttachmentService(logger)
	r.log, err = replication.Open(replication.Config{
		Platform: config.Platform, Network: config.Network, Mux: n.process.Mux, FS: config.FS,
		Directory: n.process.Directory.Join(lifecycle.LogDirectory),
		Group:     uint32(r.group), ReplicaID: r.id, Address: config.AdvertiseAddress, Members: stored.Members,
		StateMachine: timedStore{r.store, r}, ApplyExecutor: r.applier, Observer: r, Source: r.data,
		Logger: config.Logger, Limits: config.LogLimits, Holders: n.process.NewHolderStore(),
		Pacer: n.pacer,
		Clock: n.clock, IsDiskImpaired: r.store.IsDiskFull, DelaysDeletes: r.store.DelaysDeletes,
		IsDiskExhausted: r.store.IsDiskExhausted, CountClientFrames: r.countClientFrames,
		HasManyDetours:       r.node.detours.forwarder.HasManyDetours,
		GetStateSize:         r.store.GetSnapshotSize,
		GetMinStateSize:      r.store.GetMinSnapshotSize,
		CanDelegateSnapshots: func() bool { return version.TableSnapshots.IsEnabled(r.store.Settings().ClusterVersion) },
		CanProbeLinks:        func() bool { return version.LinkProbes.IsEnabled(r.store.Settings().ClusterVersion) },
		CountShedOperations:  func() uint64 { return r.data.GetStats().Refused[wire.StatusOverloaded] },
		GetReadProgress:      r.data.GetReadProgress,
		GetMaxStateSize:      r.store.GetMaxStateSize,
		GetMaxWriteRate:      r.store.GetMaxWriteRate,
		Attachments:          r.attachments,
	})
	if err != nil {
		return nil, errors.Join(err, r.closeParts())
	}
	return r, nil
}

func (r *replica) start() {
	config := r.node.config
	r.attachments.Start()
	r.data.Start(r.log)
	r.handoff = handoff.Start(handoff.Config{
		Platform: config.Platform, Network: config.Network, Server: r.node.process.Server, Replica: r,
		Logger: config.Logger.With("group", r.group), RequestReport: r.reporter.requestReport,
		Tables: r.newTableConfig(),
	})
	r.scrub = scrub.Start(scrub.Config{
		Platform: config.Platform, Network: config.Network, Server: r.node.process.Server, ReplicaID: r.id, Store: r.store,
		Log: r.log, Logger: config.Logger.With("group", r.group), Metrics: r.node.metrics.scrub,
		RequestRebuild: r.requestRebuild, RoundInterval: config.ScrubInterval,
	})
	r.feeds = r.startFeedServer()
	r.resolver = startTransactionResolver(r)
	r.reporter.start()
	r.node.process.Mux.Register(transport.KindData, transport.RoleRead, r.data)
	r.serveDetours()
	if r.awaitsRebuild.Load() { // The log must be disqualified before it can campaign.
		r.startRebuild(errAwaitsRebuild)
	}
	r.log.Start()
}

// stop hands over leadership, closes the files and runs done on the node's executor.
func (r *replica) stop(done func()) {
	r.log.Shutdown(func() {
		r.node.process.Executor.Submit(func() {
			r.handoff.Close()
			r.attachments.Close()
			r.scrub.Close()
			r.feeds.Close()
			r.resolver.close()
			if err := r.closeParts(); err != nil {
				r.node.config.Logger.Warn("closing the store failed", "error", err)
			}
			done()
		})
	})
}

func (r *replica) closeParts() error {
	r.data.Close()
	r.reporter.close()
	r.applier.Close()
	if r.erasesStore.Load() {
		return r.store.CloseAndErase()
	}
	return r.store.Close()
}

func (r *replica) handleAssignment(assignment *pb.NodeAssignment) {
	var warmSpans []keyspace.Span
	for _, span := range assignment.GetWarmSpans() {
		warmSpans = append(warmSpans, span.Decode())
	}
	r.store.KeepWarm(warmSpans)
	r.reporter.catalog.SetAddresses(r.node.process.ListCatalogAddresses())
}

func (r *replica) handleOwnershipChange(*ownership.State) {
	r.data.NotifyOwnership()
	r.feeds.NotifyEntry() // A snapshot is no entry.
	r.handoff.Notify()
}

// HandleLeadership implements [replication.Observer].
func (r *replica) HandleLeadership(leadership replication.Leadership) {
	r.logLeadership = leadership
	r.publishLeadership()
	r.reporter.setLeadership(leadership)
}

// publishLeadership passes logLeadership to the parts that serve. A leader whose log is below [version.MinCluster] only
// reports, until it has applied the catalog's settings. It runs on applier.
func (r *replica) publishLeadership() {
	leadership := r.logLeadership
	if leadership.IsLeader && r.store.Settings().ClusterVersion < version.MinCluster {
		leadership = replication.Leadership{Term: leadership.Term}
	}
	r.leadership.Store(&leadership)
	r.data.SetLeadership(leadership)
	r.handoff.Notify()
	if leadership.LeaderID != 0 {
		r.node.process.Server.RepeatForwardedCalls()
	}
}

// servingStore is the store as the data path sees it.
type servingStore struct {
	*store.Store
	replica *replica
}

// IsDiskFull keeps the clients' writes from the space that running imports need.
func (s servingStore) IsDiskFull() bool {
	return s.replica.GetWritableBytes() < s.replica.handoff.GetIncomingBytes()
}

// ShedsWrites also follows the backlogs of the followers.
func (s servingStore) ShedsWrites(admittedBytes int) bool {
	s.SetFollowerWriteRate(s.replica.log.Status().FollowerWriteRate)
	return s.Store.ShedsWrites(admittedBytes)
}

// DelaysDeletes also waits for the followers that a commit needs.
func (s servingStore) DelaysDeletes() bool {
	return s.Store.DelaysDeletes() || s.replica.log.Status().QuorumDelaysDeletes
}

// GetBulkDiskBytes assumes a small reserve on followers that lack space, unless this disk is low too.
func (s servingStore) GetBulkDiskBytes() int64 {
	const followerBytes = 1 << 20
	if s.replica.log.Status().QuorumLacksDiskSpace && !s.Store.IsDiskFull() {
		return followerBytes
	}
	return s.Store.GetBulkDiskBytes()
}

// timedStore tells an entry of client operations when its application begins, and the readers of feeds when it ends.
type timedStore struct {
	*store.Store
	replica *replica
}

// Apply implements [statemachine.StateMachine].
func (s timedStore) Apply(entry statemachine.Entry) error {
	if clientEntry, isClientEntry := entry.Tag.(*datapath.Entry); isClientEntry {
		clientEntry.MarkCommitted()
	}
	defer s.replica.feeds.NotifyEntry()
	return s.Store.Apply(entry)
}

// HandleFailure implements [replication.Observer].
func (r *replica) HandleFailure(err error) {
	if errors.Is(err, replication.ErrStateFillsDisk) {
		r.erasesStore.Store(true)
	}
	r.node.process.HandleFailure(r, err)
}

// completion is the tag of a proposal that holds no client operations.
type completion func(releaseRecord []byte, err error)

// Complete implements [store.Completer].
func (c completion) Complete(releaseRecord []byte, err error) { c(releaseRecord, err) }

// Fail implements [statemachine.Tag].
func (c completion) Fail(err error) { c(nil, err) }

// Ownership implements [handoff.Replica].
func (r *replica) Ownership() *ownership.State { return r.store.Ownership() }

// GetLeader implements [handoff.Replica].
func (r *replica) GetLeader() (isLeader bool, address string) {
	leadership := r.leadership.Load()
	return leadership.IsLeader, leadership.LeaderAddress
}

// IsForced implements [handoff.Replica].
func (r *replica) IsForced() bool { return r.store.Ownership().IsForced(r.getTerm()) }

// IsOverloaded implements [handoff.Replica].
func (r *replica) IsOverloaded() bool { return servingStore{r.store, r}.ShedsWrites(0) }

// GetWritableBytes implements [handoff.Replica]. A group whose majority has filled its disks could not even delete.
func (r *replica) GetWritableBytes() int64 {
	if r.log.Status().QuorumLacksDiskSpace {
		return -1
	}
	return r.store.GetWritableBytes()
}

// IsDiskExhausted implements [handoff.Replica].
func (r *replica) IsDiskExhausted() bool {
	return r.store.IsDiskExhausted() || r.log.Status().IsQuorumDiskExhausted
}

// GetMaxDataBytes implements [handoff.Replica].
func (r *replica) GetMaxDataBytes() uint64 { return r.store.GetMaxDataBytes() }

// EstimateSize implements [handoff.Replica].
func (r *replica) EstimateSize(span keyspace.Span) (uint64, error) {
	return r.store.EstimateMaxSize(span)
}

// CountOperations implements [handoff.Replica].
func (r *replica) CountOperations() handoff.OperationCounts {
	stats := r.data.GetStats()
	diskReadCount, _ := r.store.MeasureDisk()
	return handoff.OperationCounts{
		Admitted:       stats.Admitted[admission.Writes] + stats.Admitted[admission.Reads],
		Shed:           stats.Refused[wire.StatusOverloaded],
		Importing:      stats.ImportingCount,
		ImportingRoute: stats.ImportingRoute,
		DiskReads:      diskReadCount,
		Utilization:    math.Float64frombits(r.reporter.utilizationBits.Load()),
	}
}

// GetNetworkDelay implements [handoff.Replica].
func (r *replica) GetNetworkDelay() time.Duration { return r.log.Status().NetworkDelay }

// Propose implements [handoff.Replica].
func (r *replica) Propose(command *pb.OwnershipCommand, done func(releaseRecord []byte, err error)) {
	r.ProposeWithTables(command, nil, done)
}

// ProposeWithTables implements [handoff.TableReplica].
func (r *replica) ProposeWithTables(
	command *pb.OwnershipCommand, tables []attachment.Descriptor, done func(releaseRecord []byte, err error),
) {
	data, err := store.EncodeOwnershipCommand(command)
	if err != nil {
		r.applier.Submit(func() { done(nil, err) })
		return
	}
	r.log.Propose(replication.Proposal{
		Data: data, Attachments: tables, Tag: completion(done), IsBackground: command.GetImport() != nil,
	})
}

// ListMissingKeys implements [handoff.Replica].
func (r *replica) ListMissingKeys(operations ...[]byte) []byte {
	return r.store.ListMissingKeys(operations...)
}

// CountDataKeys implements [handoff.Replica].
func (*replica) CountDataKeys(encodedKeys []byte) int { return store.CountDataKeys(encodedKeys) }

// Fetch implements [handoff.Replica].
func (r *replica) Fetch(
	generation keyspace.Generation, span keyspace.Span, encodedKeys []byte, maxBytes int,
) (handoff.FetchResult, error) {
	if r.awaitsRebuild.Load() {
		return handoff.FetchResult{}, errAwaitsRebuild
	}
	result, err := r.store.Fetch(generation, span, encodedKeys, maxBytes)
	return handoff.FetchResult(result), err
}

// MergeFetches implements [handoff.Replica].
func (*replica) MergeFetches(data, originData []byte, isOriginTruncated bool) ([]byte, error) {
	return store.MergeFetches(data, originData, isOriginTruncated)
}

// ExportOverOrigin implements [handoff.Replica].
func (r *replica) ExportOverOrigin(
	generation keyspace.Generation, interval keyspace.Span, cursor []byte, maxBytes int, origin handoff.Chunk,
) (handoff.Chunk, error) {
	if r.awaitsRebuild.Load() {
		return handoff.Chunk{}, errAwaitsRebuild
	}
	chunk, err := r.store.ExportOverOrigin(generation, interval, cursor, maxBytes, store.Chunk(origin))
	return handoff.Chunk(chunk), err
}

// Export implements [handoff.Replica].
func (r *replica) Export(
	generation keyspace.Generation, interval keyspace.Span, cursor []byte, maxBytes int,
) (handoff.Chunk, error) {
	if r.awaitsRebuild.Load() {
		return handoff.Chunk{}, errAwaitsRebuild
	}
	chunk, err := r.store.Export(generation, interval, cursor, maxBytes)
	return handoff.Chunk(chunk), err
}

// ExportResults implements [handoff.Replica].
func (r *replica) ExportResults(
	generation keyspace.Generation, span keyspace.Span, cursor []byte, maxBytes int,
) (handoff.Chunk, error) {
	if r.awaitsRebuild.Load() {
		return handoff.Chunk{}, errAwaitsRebuild
	}
	chunk, err := r.store.ExportResults(generation, span, cursor, maxBytes)
	return handoff.Chunk(chunk), err
}

// OmitsTransactions implements [handoff.Replica].
func (*replica) OmitsTransactions(releaseRecord []byte) bool {
	return store.OmitsTransactions(releaseRecord)
}

// ExportTransactions implements [handoff.Replica].
func (r *replica) ExportTransactions(
	generation keyspace.Generation, span keyspace.Span, cursor []byte, maxBytes int,
) (handoff.Chunk, error) {
	if r.awaitsRebuild.Load() {
		return handoff.Chunk{}, errAwaitsRebuild
	}
	chunk, err := r.store.ExportTransactions(generation, span, cursor, maxBytes)
	return handoff.Chunk(chunk), err
}

// Now implements [handoff.Replica].
func (r *replica) Now() int64 { return max(r.log.Now(), r.store.LogTime()) }

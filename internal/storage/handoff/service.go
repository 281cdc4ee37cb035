package handoff

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

const (
	// retryDelay is the delay before a step that has failed is tried again.
	retryDelay        = 10 * time.Millisecond
	exportWorkerCount = 2
	// fetchWorkerCount keeps several random reads in flight on the disk.
	fetchWorkerCount = 8
)

// Service is the handoff logic of one replica. Its methods are safe for concurrent use and do not block.
type Service struct {
	config   Config
	executor platform.Executor
	// Fetches have their own workers. Those that wait for the disk would stop the sweep, which ends that wait.
	exportPool, fetchPool, tablePool platform.Executor
	// Sweeps have their own connections, so that they do not delay fences and priority pulls.
	priorityClient, sweepClient *rpc.Client

	isScheduled   atomic.Bool
	directive     atomic.Pointer[pb.GroupDirective]
	incomingBytes atomic.Int64

	mutex         sync.Mutex
	waitingKeys   [][]byte
	fetchRequests []FetchRequest // Bounded by the data path, which holds their operations.
	importedBytes map[keyspace.RouteID]uint64

	// The remaining fields belong to executor.
	transfers []*transfer // Oldest first; empty unless this replica leads.
	// transferByStart indexes transfers by the first key of their spans.
	transferByStart map[string]*transfer
	sources         map[keyspace.GroupID]*source
	budgets         map[keyspace.GroupID]*sourceBudgets
	pace            targetPace
	tables          tableSchedule
	// tableExportCount is the exports of tables that are being built or are published, and withdrawalTimers has one for
	// each of the latter, by its attachments.
	tableExportCount int
	withdrawalTimers map[string]platform.Timer
	// lastOffered is the transfer that has last requested a Release, or nil.
	lastOffered *transfer
	// directiveProposalCount is the number of unfinished proposals for directives.
	directiveProposalCount int
	// appliedDirective needs no further proposal.
	appliedDirective *pb.GroupDirective
	// unfinished is the handoffs of directive, and reported their progress at the last report request.
	unfinished []keyspace.Route
	reported   progress
	// deleteRequests holds the superseded handoffs whose source has been asked to delete its copy, by route.
	deleteRequests map[keyspace.RouteID]bool
	// scannedState is the state in which addTransfers has last found all incoming spans.
	scannedState     *ownership.State
	isRetryScheduled bool
	// pendingReleases has the reply of each Release that this replica has proposed as the source.
	pendingReleases map[releaseID]releaseReply
	outgoingSpans   map[releaseID]outgoingSpan
	// nextFailureLogTime limits the messages of [Service.logReleaseFailure].
	nextFailureLogTime time.Duration
}

// Start registers the source's methods and resumes the group's handoffs whenever the replica leads.
func Start(config Config) *Service {
	executor := config.Platform.NewExecutor("handoff")
	service := &Service{
		config: config, executor: executor,
		exportPool:       config.Platform.NewPool("export", exportWorkerCount),
		fetchPool:        config.Platform.NewPool("fetch", fetchWorkerCount),
		tablePool:        config.Platform.NewPool("export", min(config.Platform.CoreCount(), maxTableExportCount)),
		tables:           tableSchedule{windowBytes: initialWindowBytes},
		withdrawalTimers: map[string]platform.Timer{},
		priorityClient:   rpc.NewClient(config.Platform, config.Network, executor),
		sweepClient:      rpc.NewClient(config.Platform, config.Network, executor),
		importedBytes:    map[keyspace.RouteID]uint64{}, sources: map[keyspace.GroupID]*source{},
		transferByStart: map[string]*transfer{},
		pendingReleases: map[releaseID]releaseReply{},
		outgoingSpans:   map[releaseID]outgoingSpan{},
		budgets:         map[keyspace.GroupID]*sourceBudgets{},
		deleteRequests:  map[keyspace.RouteID]bool{},
	}
	service.registerMethods()
	service.Notify()
	return service
}

// Close stops the service. An export that has started may still be running.
func (s *Service) Close() {
	s.config.Server.Unregister(api.ReleaseSpan.Name, api.ExportSpan.Name, api.DeleteSpan.Name)
	s.config.Server.Unregister(api.ExportTables.Name, api.WithdrawTables.Name)
	s.tablePool.Close()
	s.executor.Close()
	s.exportPool.Close()
	s.fetchPool.Close()
	s.priorityClient.Close()
	s.sweepClient.Close()
}

// Notify must be called after each change of the replica's ownership state or leadership.
func (s *Service) Notify() {
	if !s.isScheduled.Load() && !s.isScheduled.Swap(true) {
		s.executor.Submit(func() {
			s.isScheduled.Store(false)
			s.reconcile()
		})
	}
}

// reconcile starts every step that the applied state calls for and that is not under way.
func (s *Service) reconcile() {
	s.mutex.Lock()
	waitingKeys := s.waitingKeys
	fetchRequests := s.fetchRequests
	s.waitingKeys = nil
	s.fetchRequests = nil
	s.mutex.Unlock()

	state := s.config.Replica.Ownership()
	isLeader, _ := s.config.Replica.GetLeader()
	isActive := isLeader && !s.config.Replica.IsForced()
	s.removeTransfers(func(t *transfer) bool { return !isActive || !t.updateSpanState(state) })
	if !isActive {
		s.scannedState = nil
		s.incomingBytes.Store(0)
		return
	}
	obeysDirective := s.getCurrentDirective(state) != nil
	if obeysDirective {
		s.proposeDirective(state)
	}
	s.addTransfers(state)
	for _, key := range waitingKeys {
		if transfer := s.transferByStart[string(state.Find(key).Start)]; transfer != nil {
			transfer.addWaitingKey(key)
		}
	}
	for _, request := range fetchRequests {
		// After a cut the operations may be in several spans. The data path dispatches them again.
		transfer := s.transferByStart[string(state.Find(request.Key).Start)]
		if transfer != nil && transfer.route.Generation == request.Generation {
			transfer.fetchRequests = append(transfer.fetchRequests, request)
		}
	}
	s.updateLoad()
	s.countCalls()
	s.countIncomingBytes()
	for _, transfer := range s.transfers {
		transfer.advance(state)
	}
	if obeysDirective {
		s.deleteSupersededCopies(state)
	}
	s.requestReportIfChanged(state)
}

func (s *Service) awaitsPlan(state *ownership.State) bool {
	return state.IsSealed() || s.config.Replica.IsForced()
}

// updateLoad attributes the operations since its previous call to the route of the latest one.
func (s *Service) updateLoad() {
	now := s.config.Platform.Monotonic()
	operationCount, route := s.pace.update(now, s.config.Replica.CountOperations())
	for _, transfer := range s.transfers {
		if transfer.route.ID == route {
			transfer.addCredit(now, operationCount)
		}
		isInUse := transfer.route.ID == route && operationCount > 0
		if (isInUse || transfer.isDraining()) && transfer.isUrgent() {
			s.pace.yieldSpareCapacity(now)
			s.yieldTableCopies()
		}
	}
}

// isIncoming reports whether the group has a step to take as the target of spanState.
func isIncoming(state *ownership.State, spanState *ownership.SpanState) bool {
	isTarget := spanState.IsMoving() && spanState.Group == state.Group() && spanState.Phase != ownership.Absent
	return isTarget || spanState.Phase == ownership.Importing
}

func (s *Service) addTransfers(state *ownership.State) {
	if s.scannedState == state {
		return
	}
	s.scannedState = state
	for _, spanState := range state.SpanStates() {
		if isIncoming(state, spanState) && s.transferByStart[string(spanState.Start)] == nil {
			added := &transfer{
				service: s, route: spanState.Route, origin: spanState.Route, spanState: spanState,
				startTime:  s.config.Platform.Monotonic(),
				sweepState: sweepState{claimed: spanState.Imported, sizer: chunkSizer{size: minChunkBytes}},
			}
			if spanState.HasOrigin() {
				added.origin = spanState.Origin
			}
			added.budgets = s.getBudgets(added.origin.SourceGroup)
			s.transfers = append(s.transfers, added)
			s.transferByStart[string(spanState.Start)] = added
		}
	}
}

func (s *Service) removeTransfers(isFinished func(*transfer) bool) {
	s.transfers = slices.DeleteFunc(s.transfers, func(t *transfer) bool {
		t.isRemoved = isFinished(t)
		if t.isRemoved {
			delete(s.transferByStart, string(t.route.Start))
		}
		return t.isRemoved
	})
}

// propose runs done on the service's executor.
func (s *Service) propose(command *pb.OwnershipCommand, done func(error)) {
	s.config.Replica.Propose(command, func(_ []byte, err error) { s.executor.Submit(func() { done(err) }) })
}

// resume continues after a step has ended with err: at once, or after retryDelay if it failed.
func (s *Service) resume(err error) {
	if err == nil {
		s.Notify()
		return
	}
	s.config.Logger.Debug("handoff step failed", "error", err)
	s.scheduleRetry(retryDelay)
}

func (s *Service) scheduleRetry(delay time.Duration) {
	if !s.isRetryScheduled {
		s.isRetryScheduled = true
		s.executor.After(delay, func() {
			s.isRetryScheduled = false
			s.reconcile()
		})
	}
}

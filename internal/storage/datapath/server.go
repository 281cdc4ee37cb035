// Package datapath serves client requests on one replica of a storage group.
//
// A connection's goroutine decodes a frame, checks each operation's grant, route and admission,
// and copies its bytes into the open log entry or the open read round. Locks, clocks and
// allocations are per frame, entry or round, never per operation, and the responses of an entry or round
// leave in one frame for each connection. What cannot run yet is parked. The package guarantees:
//
//   - A status that is not final is sent only if that attempt never applies. If the outcome of an
//     entry is unknown, the connections that it came from are closed.
//   - A read runs after a quorum round or an entry that started after it arrived, and the store checks
//     ownership again when it runs.
//   - Admitted operations, parked operations and unsent responses are each bounded.
//   - The operations that follow a client's large write results run only after its resend.
package datapath

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/sendlimit"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
	"github.com/hollowbrook/hollowbrook/internal/storage/handoff"
	"github.com/hollowbrook/hollowbrook/internal/storage/runs"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
)

const (
	// bytesPerCost bounds the memory of one unit of admitted cost.
	bytesPerCost = 640
	// batchOverhead is the memory of a batch apart from its operations.
	batchOverhead = 192
)

// Log is the part of [replication.Replica] that the server uses.
type Log interface {
	CheckLeader()
	NotifyProposal()
	ReadBarrier(done func(term uint64, err error))
	Now() int64
	Status() *replication.Status
}

// Store is the part of [store.Store] that the server uses. Only the reads of [runs.Store] may block or take
// its mutex.
type Store interface {
	runs.Store
	ObserveWork(observer store.WorkObserver)
	GetOldestIntent(key []byte) *transactions.Intent
	FindPendingRecord(key, idempotencyKey []byte) *transactions.Intent
	SessionTime(now int64) int64
	LogTime() int64
	Stamp() wire.Stamp
	ShedsWrites(admittedBytes int) bool
	IsDiskFull() bool
	GetWritableBytes() int64
	DelaysDeletes() bool
	EstimateBulkBytes(id wire.TransactionID, size int) int
	GetBulkDiskBytes() int64
	Settings() store.Settings
}

// Config is the environment of a [Server]. Its functions must not block or call the server.
type Config struct {
	Platform platform.Platform
	Group    keyspace.GroupID
	Store    Store
	Sampler  *sampler.Sampler
	Logger   *slog.Logger
	// Interpreter evaluates each OpRun. If it is nil, all are declined.
	Interpreter semantics.Interpreter
	// GetAnnouncedVersion is that of [runs.Evaluator].
	GetAnnouncedVersion func() uint32
	// Pull requests the import of an interval that starts at key.
	Pull func(key []byte)
	// Fetch requests the import of the records that some operations depend on.
	Fetch func(handoff.FetchRequest)
	// ObserveLatency receives the time from admission to answer of each entry and read task.
	ObserveLatency func(class admission.Class, latency time.Duration)
	// ObserveClientLatency receives each [wire.Request.MaxLatency] that is not 0.
	ObserveClientLatency func(latency time.Duration)
	// QueueBytes bounds each of: admitted writes, admitted reads, parked operations, unsent responses.
	QueueBytes int
	// CapacityLimit is an artificial limit in cost per second; 0 is none.
	CapacityLimit float64
	// ReadsShareWrites makes reads share entries whatever the measured latencies, so that tests reach that path.
	ReadsShareWrites bool
}

// Stats are a server's counters since its start, and its queues.
type Stats struct {
	// Admitted counts operations by [admission.Class], and Refused by [wire.Status].
	Admitted [2]uint64
	Refused  [wire.StatusCount]uint64
	// ImportingCount is the admitted operations on spans in phase [ownership.Importing].
	ImportingCount uint64
	// ImportingRoute is the route of the latest of those operations.
	ImportingRoute keyspace.RouteID
	// InFlight and Limit are costs by [admission.Class].
	InFlight, Limit [2]admission.Cost
	ParkedBytes     int
	// LockWaitCount is the operations that have waited for the lock of a transaction.
	LockWaitCount uint64
	// RunCount is the runs that have been evaluated.
	RunCount uint64
}

// Server is the [transport.Handler] of [transport.KindData] and the [replication.ProposalSource] of
// one replica. Its methods are safe for concurrent use.
type Server struct {
	frameCount atomic.Uint64

	config  Config
	log     Log
	timers  platform.Executor
	readers platform.Executor
	output  *sendlimit.Limiter
	// readTime is the moving average of the nanoseconds that gets take for one unit of cost.
	readTime atomic.Int64
	running  runningReads
	denials  users.DenialLog
	work     *workObserver

	// mutex guards the fields below. It is never held together with a lock of the store. A caller
	// that may have refused operations releases it with unlockAndSend.
	mutex      sync.Mutex
	leadership replication.Leadership
	closed     bool
	admission  *admission.Controller
	// admittedBytes is the sum of admissionRecord.size over the work in flight, by class.
	admittedBytes [2]int
	// unreportedCosts is by class, and negative while the sampler has counted more than was served, and otherwise 0.
	unreportedCosts [2]admission.Cost
	stats           Stats
	dispatcher      dispatcher
	writes          writeQueue
	reads           readQueue
	pacer           roundPacer
	parked          parkedQueue
	pause           writePause
	runs            runQueue
	fetchedKeys     keyFilter
	// reportCredits has an entry for each connection of the read role that has sent a request.
	reportCredits map[transport.Conn]*reportCredit
	// refusals is nil, or the responses of the current critical section.
	refusals *outbox
}

// New returns a server that refuses every operation until it is told that its replica leads.
// The caller passes the server to the log as its source, then calls Start.
func New(config Config) *Server {
	server := &Server{
		config: config, timers: config.Platform.NewExecutor("datapath"),
		readers: config.Platform.NewPool("read", config.Platform.CoreCount()+diskReadCount),
		admission: admission.New(admission.Config{
			MaxMemoryCost: float64(config.QueueBytes) / bytesPerCost, CapacityLimit: config.CapacityLimit,
		}),
	}
	server.output = sendlimit.NewLimiter(server.timers, config.QueueBytes)
	server.dispatcher.server = server
	server.work = &workObserver{Sampler: config.Sampler, store: config.Store, readCounts: map[chargeTarget]int{}}
	config.Store.ObserveWork(server.work)
	server.runs = newRunQueue(&config)
	server.reportCredits = map[transport.Conn]*reportCredit{}
	server.parked.oldestFetchTimes = map[keyspace.RouteID]time.Duration{}
	server.parked.lockQueues = map[string]*lockQueue{}
	server.parked.claimQueues = map[string]*claimQueue{}
	server.readTime.Store(int64(initialReadTime))
	return server
}

// Start sets the log. It must precede all other methods.
func (s *Server) Start(log Log) { s.log = log }

// HandleFrame implements [transport.Handler].
func (s *Server) HandleFrame(conn transport.Conn, kind transport.Kind, payload []byte) error {
	if kind == transport.KindData {
		s.frameCount.Add(1)
	}
	now := s.config.Platform.Monotonic()
	frame, _ := framePool.Get().(*decodedFrame)
	defer framePool.Put(frame)
	defer frame.reset()
	for len(payload) > 0 {
		remaining, err := frame.decode(conn, payload, s.config.Store.Ownership(), now)
		if err != nil {
			return err
		}
		s.mutex.Lock()
		err = s.dispatcher.dispatchFrame(frame, now)
		s.unlockAndSend()
		if err != nil {
			return err
		}
		payload = remaining
	}
	return nil
}

// CountFrames returns the number of frames that clients have sent without a detour. It never blocks.
func (s *Server) CountFrames() uint64 { return s.frameCount.Load() }

// unlockAndSend releases the mutex, and then sends the refusals that were produced under it.
func (s *Server) unlockAndSend() {
	if invariants.Enabled {
		s.checkInvariants()
	}
	refusals := s.refusals
	s.refusals = nil
	s.dispatcher.redirects.Reset()
	s.mutex.Unlock()
	if refusals != nil {
		refusals.flush()
	}
}

// HandleClose implements [transport.Handler]. Admitted operations still run, and parked ones do not.
func (s *Server) HandleClose(conn transport.Conn, _ error) {
	s.output.Forget(conn)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.reportCredits, conn)
	s.parked.expireBatchesOf(conn)
}

func (s *Server) isServing() bool { return s.leadership.IsLeader && !s.closed }

// advanceAdmission updates the controller's view of the time, the log and the store. The caller holds the mutex.
func (s *Server) advanceAdmission(now time.Duration) {
	status := s.log.Status()
	s.admission.SetSyncLatency(status.AppendLatency)
	s.admission.SetNetworkDelay(status.NetworkDelay)
	for class, size := range s.admittedBytes {
		s.admission.SetMemoryCost(admission.Class(class), float64(size)/bytesPerCost)
	}
	s.work.chargeDiskReads(s.admission)
	s.admission.Advance(now)
	s.admission.SetBackpressure(admission.Writes, s.config.Store.ShedsWrites(s.admittedBytes[admission.Writes]))
}

// SetLeadership records the replica's view of its leader. A replica that does not lead refuses the
// operations that it has parked; the log refuses the queued ones.
func (s *Server) SetLeadership(leadership replication.Leadership) {
	s.mutex.Lock()
	defer s.unlockAndSend()
	s.leadership = leadership
	s.work.isLeading.Store(leadership.IsLeader)
	if !s.isServing() {
		s.refuseParked()
		s.notifyLog()
	}
}

// refuseParked empties the parked queue of a server that does not serve. The caller holds the mutex.
func (s *Server) refuseParked() {
	for reason := range parkReasonCount {
		s.checkParked(reason)
	}
}

// NotifyOwnership reports that the store's ownership state has changed.
func (s *Server) NotifyOwnership() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queueHandoffCheck()
	s.forgetFetchedKeys()
}

// GetStats returns the current counters.
func (s *Server) GetStats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := s.stats
	for _, class := range [...]admission.Class{admission.Writes, admission.Reads} {
		stats.InFlight[class] = s.admission.InFlight(class)
		stats.Limit[class] = s.admission.Limit(class)
	}
	stats.ParkedBytes = s.parked.size
	return stats
}

// Close refuses all queued and future operations. The log must have stopped.
func (s *Server) Close() {
	s.mutex.Lock()
	defer s.unlockAndSend()
	s.closed = true
	s.refuseParked()
	for entry := s.writes.take(); entry != nil; entry = s.writes.take() {
		s.refuseEntry(entry, wire.StatusNotLeader)
	}
	s.refuseReadTasks(s.reads.tasks, wire.StatusNotLeader)
	s.reads.tasks = nil
	s.readers.Close()
	s.timers.Close()
	s.closeRunQueue()
}

// batch is the operations of one request within a buffer.
type batch struct {
	origin
	start, end int
	// cost omits the reserves of scans.
	cost admission.Cost
}

// getCostOf returns the part of the batch's cost that some of its operations stand for.
func (b *batch) getCostOf(operations []byte) admission.Cost {
	return b.cost * float64(len(operations)) / float64(b.end-b.start)
}

// admissionRecord is the accounting of the batches of one entry or read task.
type admissionRecord struct {
	class admission.Class
	cost  admission.Cost
	// size is the memory of the batches in bytes.
	size int
	// unservedCost is the part of cost that was parked, dispatched again or refused instead of being run, or that
	// only reserves capacity for long scans.
	unservedCost admission.Cost
	// reportedCost is the part of cost that the sampler has counted as served before its completion.
	reportedCost admission.Cost
	// backlog is the cost in flight after the last admission, and firstArrival the time of the first.
	backlog                   admission.Cost
	firstArrival, lastArrival time.Duration
}

// recordBatch adds a closed batch, which was admitted at cost, to work. The caller holds the mutex.
func (s *Server) recordBatch(
	class admission.Class, work *admissionRecord, closed *batch, cost admission.Cost, now time.Duration,
) {
	if work.cost == 0 {
		work.firstArrival = now
		work.class = class
	}
	size := batchOverhead + closed.end - closed.start
	s.admittedBytes[class] += size
	work.size += size
	work.cost += cost
	work.backlog = s.admission.InFlight(class)
	work.lastArrival = now
}

// recordCancellation releases work that was not executed. The caller holds the mutex.
func (s *Server) recordCancellation(class admission.Class, work *admissionRecord) {
	s.admittedBytes[class] -= work.size
	s.admission.Cancel(class, work.cost)
	s.reportServed(work, 0)
}

// recordCompletion releases the cost of answered work. The caller holds the mutex.
func (s *Server) recordCompletion(class admission.Class, work *admissionRecord) {
	s.admittedBytes[class] -= work.size
	if work.cost == 0 {
		return
	}
	now := s.config.Platform.Monotonic()
	s.work.chargeDiskReads(s.admission)
	s.admission.Complete(class, work.cost, work.backlog, now-(work.firstArrival+work.lastArrival)/2)
	s.reportServed(work, max(work.cost-work.unservedCost, 0))
	s.config.ObserveLatency(class, now-work.firstArrival)
}

// recordRoundStart counts work as served once it is on a slow network. The scheduler would otherwise take what the
// network holds for a backlog, and split a group that keeps up. The caller holds the mutex.
func (s *Server) recordRoundStart(work *admissionRecord) {
	if s.log.Status().NetworkDelay > 0 {
		s.reportServed(work, work.cost-work.unservedCost)
	}
}

// reportServed makes servedCost the total that the sampler has counted for work. The caller holds the mutex.
func (s *Server) reportServed(work *admissionRecord, servedCost admission.Cost) {
	cost := s.unreportedCosts[work.class] + servedCost - work.reportedCost
	s.unreportedCosts[work.class] = min(cost, 0)
	work.reportedCost = servedCost
	if cost > 0 && work.class == admission.Reads {
		s.config.Sampler.RecordServedReads(cost)
	} else if cost > 0 {
		s.config.Sampler.RecordServed(cost)
	}
}

// logTimes are the monotonic times at which the log took an entry or a quorum round, and confirmed it.
type logTimes struct{ startTime, confirmTime time.Duration }

// getStages returns the stages of a request from origin whose results were ready at now.
func (t logTimes) getStages(from *origin, now time.Duration) wire.NodeStages {
	return wire.NodeStages{
		Admission: t.startTime - from.arrivalTime, Log: t.confirmTime - t.startTime, Apply: now - t.confirmTime,
	}
}

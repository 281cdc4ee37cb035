// Package datapath serves client requests on one replica of a storage group.
//
// A connection's goroutine decodes a request, checks each operation's role, route and admission,
// and copies its bytes into the open log entry or the open read round. Locks, clocks and
// allocations are per frame, entry or round, never per operation. The package guarantees:
//
//   - A status that is not final is sent only if that attempt never applies. If the outcome of an
//     entry is unknown, the connections that it came from are closed.
//   - A read runs after a quorum round or an entry that started after it arrived, and the store checks
//     ownership again when it runs.
//   - Admitted operations, held operations and unsent responses are each bounded.
package datapath

import (
	"log/slog"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/sendlimit"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

// bytesPerCost bounds the memory of one unit of admitted cost.
const bytesPerCost = 640

// Log is the part of [replication.Replica] that the server uses.
type Log interface {
	NotifyProposal()
	ReadBarrier(done func(term uint64, err error))
	Now() int64
	Status() *replication.Status
}

// Store is the part of [store.Store] that the server uses. Only Read may block or lock.
type Store interface {
	Ownership() *ownership.State
	Read(operations []byte, now int64, outcome *store.Outcome) (remaining []byte, err error)
	SessionTime(now int64) int64
	IsOverloaded() bool
	IsDiskFull() bool
}

// Config is the environment of a [Server]. Its functions must not block or call the server.
type Config struct {
	Platform platform.Platform
	Group    keyspace.GroupID
	Store    Store
	Sampler  *sampler.Sampler
	Logger   *slog.Logger
	// Pull requests the import of an interval that starts at key.
	Pull func(key []byte)
	// Fetch requests the import of the records of operations, which are in one segment. key is the first
	// one's. It may retain its arguments. It calls done later, or never.
	Fetch func(key, operations []byte, done func())
	// ObserveLatency receives the time from admission to answer of each entry and read task.
	ObserveLatency func(class admission.Class, latency time.Duration)
	// QueueBytes bounds each of: admitted writes, admitted reads, held operations, unsent responses.
	QueueBytes int
	// CapacityLimit is an artificial limit in cost per second; 0 is none.
	CapacityLimit float64
	// ReadsShareWrites confirms a few reads by the next log entry instead of a quorum round of their own.
	// That saves over half of the Raft frames under a mixed load. It is off because such reads wait for
	// a log sync; turn it on where packets are the limit. See journal/fleet.md.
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
	HeldBytes       int
}

// Server is the [transport.Handler] of [transport.KindData] and the [replication.ProposalSource] of
// one replica. Its methods are safe for concurrent use.
type Server struct {
	config  Config
	log     Log
	timers  platform.Executor
	readers platform.Executor
	output  *sendlimit.Limiter

	// mutex guards the fields below. It is taken while the store is locked, never the reverse.
	mutex      sync.Mutex
	leadership replication.Leadership
	closed     bool
	admission  *admission.Controller
	stats      Stats
	intake     intake
	writes     writeQueue
	reads      readQueue
	held       heldQueue
	waiting    waitingQueue
}

// New returns a server that refuses every operation until it is told that its replica leads.
// The caller passes the server to the log as its source, then calls Start.
func New(config Config) *Server {
	server := &Server{
		config: config, timers: config.Platform.NewExecutor("datapath"),
		readers:   config.Platform.NewPool("read", config.Platform.CoreCount()+diskReadCount),
		admission: admission.New(admission.Config{MaxCost: float64(config.QueueBytes) / bytesPerCost, CapacityLimit: config.CapacityLimit}),
	}
	server.output = sendlimit.NewLimiter(server.timers, config.QueueBytes)
	server.intake.server = server
	return server
}

// Start sets the log. It must precede all other methods.
func (s *Server) Start(log Log) { s.log = log }

// HandleFrame implements [transport.Handler].
func (s *Server) HandleFrame(conn transport.Conn, _ transport.Kind, payload []byte) error {
	now := s.config.Platform.Monotonic()
	var request wire.Request
	for len(payload) > 0 {
		size, err := request.Decode(payload)
		if err == nil {
			err = s.handleRequest(conn, &request, now)
		}
		if err != nil {
			return err
		}
		payload = payload[size:]
	}
	return nil
}

func (s *Server) handleRequest(conn transport.Conn, request *wire.Request, now time.Duration) error {
	from := origin{
		conn: conn, group: request.Group, session: request.Session, channel: request.Channel,
		sendTime: request.SendTime, watermark: request.Watermark, deadline: now + request.Timeout,
	}
	runs := newRunList(request.Operations, s.config.Store.Ownership())
	defer runs.release()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.Group != s.config.Group {
		return s.refuseAll(&from, request.Operations, wire.StatusWrongGroup)
	}
	if !s.isServing() {
		return s.refuseAll(&from, request.Operations, wire.StatusNotLeader)
	}
	return s.intake.dispatch(&from, request.Operations, request.HeldBack, runs, now, firstArrival)
}

// HandleClose implements [transport.Handler]. Admitted operations still run.
func (s *Server) HandleClose(conn transport.Conn, _ error) { s.output.Forget(conn) }

func (s *Server) isServing() bool { return s.leadership.IsLeader && !s.closed }

// advanceAdmission updates the controller's view of the time, the log and the store, for operations with
// deadline. The caller holds the mutex.
func (s *Server) advanceAdmission(now, deadline time.Duration) {
	s.admission.SetSyncLatency(s.log.Status().AppendLatency)
	s.admission.Advance(now)
	s.admission.SetTimeLeft(deadline - now)
	s.admission.SetBackpressure(admission.Writes, s.config.Store.IsOverloaded())
}

// SetLeadership records the replica's view of its leader. A replica that does not lead refuses the
// operations that it holds; the log refuses the queued ones.
func (s *Server) SetLeadership(leadership replication.Leadership) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leadership = leadership
	s.scheduleRecheck()
}

// NotifyOwnership reports that the store's ownership state has changed.
func (s *Server) NotifyOwnership() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scheduleRecheck()
}

// GetStats returns the current counters.
func (s *Server) GetStats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := s.stats
	for _, class := range [...]admission.Class{admission.Writes, admission.Reads} {
		stats.InFlight[class], stats.Limit[class] = s.admission.InFlight(class), s.admission.Limit(class)
	}
	stats.HeldBytes = s.held.size
	return stats
}

// Close refuses all queued and future operations. The log must have stopped.
func (s *Server) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closed = true
	s.recheckHeld()
	s.advanceWaitingWrites()
	for entry := s.writes.take(); entry != nil; entry = s.writes.take() {
		s.refuseEntry(entry, wire.StatusNotLeader)
	}
	s.runOrRefuseReads(s.reads.tasks, replication.ErrNotLeader)
	s.reads.tasks = nil
	s.readers.Close()
	s.timers.Close()
}

// origin is the request that some operations came from.
type origin struct {
	conn transport.Conn
	// The fields up to watermark are those of the [wire.Request].
	group     keyspace.GroupID
	session   wire.SessionID
	channel   uint32
	sendTime  time.Duration
	watermark uint64
	// deadline is the monotonic time after which the client needs no answer.
	deadline time.Duration
	// wasDeferred is set once log time has passed the request's arrival, so it alone expires keys.
	// Otherwise a scan of keys that become due faster than entries commit would never finish.
	wasDeferred bool
}

// batch is the operations of one request within a buffer.
type batch struct {
	origin
	start, end int
}

// admitted is the accounting of the batches of one entry or read task.
type admitted struct {
	cost admission.Cost
	// backlog is the cost in flight after the last admission, and firstArrival the time of the first.
	backlog                   admission.Cost
	firstArrival, lastArrival time.Duration
}

func (a *admitted) add(cost, backlog admission.Cost, now time.Duration) {
	if a.cost == 0 {
		a.firstArrival = now
	}
	a.cost, a.backlog, a.lastArrival = a.cost+cost, backlog, now
}

// complete releases the cost of answered work. The caller holds the mutex.
func (s *Server) complete(class admission.Class, work *admitted) {
	if work.cost == 0 {
		return
	}
	now := s.config.Platform.Monotonic()
	s.admission.Complete(class, work.cost, work.backlog, now-(work.firstArrival+work.lastArrival)/2)
	s.config.Sampler.RecordServed(work.cost, now-work.firstArrival)
	s.config.ObserveLatency(class, now-work.firstArrival)
}

// sendResults sends one response, which it encodes in buffer. It returns the buffer for reuse.
func (s *Server) sendResults(to *origin, response wire.Response, buffer []byte) []byte {
	if len(response.Results) == 0 {
		return buffer
	}
	response.Group = to.group
	response.Session = to.session
	response.Channel = to.channel
	response.SendTime = to.sendTime
	if to.group == s.config.Group {
		response.Time = s.config.Store.SessionTime(s.log.Now())
	}
	buffer = response.Append(buffer[:0])
	s.output.Send(to.conn, transport.KindData, buffer)
	return buffer
}

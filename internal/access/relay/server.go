package relay

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/sendlimit"
	"github.com/hollowbrook/hollowbrook/internal/protocol/stages"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// smallResultSize is the size up to which a read's result is never dropped.
	smallResultSize = 1 << 10
	// maxRetainedSize is the largest buffer that a connection keeps while it has no operations.
	maxRetainedSize = 4 << 10
	// connectionBytes is what the budget counts for a connection's goroutine, TLS state and idle buffers.
	connectionBytes = 16 << 10
	// maxResendWait is how long the resend of a write whose result was dropped may delay other writes that return values.
	// It outlasts a client's default timeout.
	maxResendWait = 6 * time.Second
)

var rateExceededDetail = newFailureNotice(0, &dispatch.Error{Cause: dispatch.ErrRateExceeded}).detail

// Backend is an engine and the executor that it runs on.
type Backend struct {
	Engine   *dispatch.Engine
	Executor platform.Executor
}

// ServerConfig configures a [Server].
type ServerConfig struct {
	Platform platform.Platform
	// Network is that of the engines, and so has the cluster's ID.
	Network  transport.Network
	Backends []Backend
	// Budget must count the engines' pending bytes and [Server.GetUnsentBytes].
	Budget *budget.Budget
	// Logger may be nil.
	Logger *slog.Logger
}

// Server handles a gateway's frames of [transport.KindRelay]. It decodes requests on their
// connections' goroutines, and encodes results on the engines' executors.
type Server struct {
	config  ServerConfig
	workers []*worker
	output  *sendlimit.Limiter

	operationCount, refusalCount atomic.Uint64
	isDraining                   atomic.Bool
	denials                      users.DenialLog
	// droppedWriteCount is the total length of the connections' droppedWrites.
	droppedWriteCount atomic.Int64

	mutex       sync.RWMutex
	connections map[transport.Conn]*connection
	// connectionList has the values of connections in a deterministic order.
	connectionList []*connection
}

// worker is the state that one engine's executor owns.
type worker struct {
	Backend
	// lingering holds the connections that the scheduled flush sends to.
	lingering []*connection
	// busyCount is the recent peak of the length of lingering.
	busyCount int
	frame     []byte
	selector  stages.Selector
	// connectionCount belongs to Server.mutex.
	connectionCount int
}

// connection is one client, and the [dispatch.Receiver] of its operations.
type connection struct {
	server *Server
	worker *worker
	conn   transport.Conn
	caller *dispatch.Caller
	login  *users.Login
	// unansweredCount is briefly too low, because Forward may return after the first outcomes.
	unansweredCount atomic.Int64

	// The worker's executor owns these fields.
	pending reply
	// pendingWriteSize is the size of the values in pending that are the results of writes.
	pendingWriteSize int
	// droppedWrites has the sequences of the writes whose results were dropped, until a resend has an outcome.
	droppedWrites map[uint64]bool
	// outcomeCount is what Flush subtracts from unansweredCount. An atomic change for each outcome would wait
	// for the engine's cache misses.
	outcomeCount int64
	samples      []sample
	sendTime     time.Duration
	isLingering  bool
	// catalogAddresses are those of the last noticeCatalog.
	catalogAddresses []string
}

// sample is the stages of one operation whose result has waited for its frame since finishTime.
type sample struct {
	sequence   uint64
	times      stages.Times
	finishTime time.Duration
}

// NewServer returns a server that spreads its connections over the backends.
func NewServer(config ServerConfig) *Server {
	// The transport's buffers may take twice the size of the frames in them.
	output := sendlimit.NewLimiter(config.Backends[0].Executor, config.Budget.Limit()/4)
	s := &Server{config: config, output: output, connections: map[transport.Conn]*connection{}}
	for _, backend := range config.Backends {
		backend.Engine.DetectIsolation()
		s.workers = append(s.workers, &worker{Backend: backend})
	}
	return s
}

// CountOperations returns the number of operations accepted.
func (s *Server) CountOperations() uint64 { return s.operationCount.Load() }

// CountRefusals returns the number of requests refused as a whole.
func (s *Server) CountRefusals() uint64 { return s.refusalCount.Load() }

// CountConnections returns the number of clients.
func (s *Server) CountConnections() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.connectionList)
}

// GetUnsentBytes returns the size of the results that clients have not read.
func (s *Server) GetUnsentBytes() int { return s.output.TotalSize() }

// Drain tells the clients to continue elsewhere, and refuses all later requests. It reports whether all
// earlier ones are answered, so the caller repeats it until they are.
func (s *Server) Drain() (isDrained bool) {
	wasDraining := s.isDraining.Swap(true)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	isDrained = true
	for _, c := range s.connectionList {
		if !wasDraining {
			c.sendNotices(nil)
		}
		isDrained = isDrained && c.unansweredCount.Load() == 0 && c.conn.QueuedBytes() == 0
	}
	return isDrained
}

func (s *Server) getConnection(conn transport.Conn) *connection {
	s.mutex.RLock()
	c := s.connections[conn]
	s.mutex.RUnlock()
	if c != nil {
		return c
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w := slices.MinFunc(s.workers, func(a, b *worker) int { return a.connectionCount - b.connectionCount })
	w.connectionCount++
	s.config.Budget.Add(connectionBytes)
	c = &connection{server: s, worker: w, conn: conn, login: users.GetLogin(conn.Peer())}
	c.caller = w.Engine.NewCaller(c)
	s.connections[conn] = c
	s.connectionList = append(s.connectionList, c)
	return c
}

// HandleFrame implements [transport.Handler].
func (s *Server) HandleFrame(conn transport.Conn, _ transport.Kind, frame []byte) error {
	c := s.getConnection(conn)
	isPing := len(frame) == 0
	var refusals []byte
	throttle := func(sequence uint64) {
		refusals = notice{kind: noticeNotApplied, number: sequence, detail: rateExceededDetail}.appendTo(refusals)
	}
	for len(frame) > 0 {
		var request wire.Request
		size, err := request.Decode(frame)
		if err != nil {
			return err
		}
		frame = frame[size:]
		previousSize := len(refusals)
		isAccepted, err := c.forwardRequest(&request, throttle)
		if err != nil {
			return err
		}
		if !isAccepted {
			var first wire.Operation
			if _, err := first.Decode(request.Operations); err != nil {
				return err
			}
			s.refusalCount.Add(1)
			refusals = notice{kind: noticeRefusal, number: first.Sequence}.appendTo(refusals[:previousSize])
		}
		if len(refusals) >= targetFrameSize {
			c.sendNotices(refusals)
			refusals = refusals[:0]
		}
	}
	if isPing || len(refusals) > 0 {
		c.sendNotices(refusals)
	}
	return nil
}

func (c *connection) forwardRequest(request *wire.Request, throttle func(uint64)) (isAccepted bool, err error) {
	s := c.server
	// A client that has nothing in progress is served while others exhaust the budget.
	level := budget.Large
	if c.unansweredCount.Load() <= 0 && len(request.Operations) < targetFrameSize {
		level = budget.Essential
	}
	isConfirmed := c.login.Confirm() == nil
	if s.isDraining.Load() || !isConfirmed || !s.config.Budget.HasCapacity(len(request.Operations), level) {
		return false, nil
	}
	operationCount, err := c.caller.Forward(request, c.login, throttle)
	if errors.Is(err, dispatch.ErrOverloaded) || errors.Is(err, dispatch.ErrClosed) {
		return false, nil
	}
	c.unansweredCount.Add(int64(operationCount))
	s.operationCount.Add(uint64(operationCount))
	return true, err
}

// getSessionTime returns the time for the start times of clients' sessions, which must not be ahead of the cluster's.
// Until engine knows that, it is one that every group refuses.
func getSessionTime(engine *dispatch.Engine) int64 {
	if !engine.HasClusterTime() {
		return unknownClusterTime
	}
	return engine.GetClusterTime()
}

// sendNotices sends a reply without results at once. Any goroutine may call it.
func (c *connection) sendNotices(notices []byte) {
	if c.server.isDraining.Load() {
		notices = append(notice{kind: noticeDrain}.appendTo(nil), notices...)
	}
	if c.worker.Engine.IsIsolated() {
		notices = notice{kind: noticeIsolated}.appendTo(notices)
	}
	immediate := reply{clusterTime: getSessionTime(c.worker.Engine), notices: notices}
	c.server.output.Send(c.conn, transport.KindRelay, immediate.appendTo(nil))
}

// HandleClose implements [transport.Handler]. The connection's operations still run, unless others need their
// capacity, or they return the previous value.
func (s *Server) HandleClose(conn transport.Conn, _ error) {
	s.output.Forget(conn)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c := s.connections[conn]; c != nil {
		c.caller.MarkDeparted()
		c.worker.connectionCount--
		s.config.Budget.Add(-connectionBytes)
		delete(s.connections, conn)
		s.connectionList = slices.DeleteFunc(s.connectionList, func(other *connection) bool { return other == c })
	}
}

// AuditSpanDeletion implements [dispatch.Auditor]. The leader's audit line names only this gateway.
func (c *connection) AuditSpanDeletion(deletion *wire.Operation) {
	users.LogSpanDeletion(c.server.config.Logger, c.conn.Peer(), deletion)
}

// HandleOutcome implements [dispatch.Receiver].
func (c *connection) HandleOutcome(_ wire.SessionID, sequence uint64, result *wire.Result, err error) {
	pending := &c.pending
	isDropped := err == nil && len(result.Value) > smallResultSize &&
		!c.hasCapacity(len(result.Value), c.worker.Engine.IsOutcomeOfWrite())
	if !isDropped {
		c.endResendWait(sequence)
	}
	switch {
	case err != nil:
		if errors.Is(err, dispatch.ErrPermissionDenied) {
			c.server.denials.Record(c.server.config.Logger, c.login, c.conn)
		}
		pending.notices = newFailureNotice(sequence, err).appendTo(pending.notices)
	case isDropped:
		if c.worker.Engine.IsOutcomeOfWrite() {
			c.beginResendWait(sequence)
		}
		pending.notices = notice{kind: noticeDropped, number: sequence}.appendTo(pending.notices)
	default:
		if c.worker.selector.SelectNext() {
			times := c.worker.Engine.GetOutcomeTimes()
			c.samples = append(c.samples, sample{sequence, times, c.server.config.Platform.Monotonic()})
		}
		numbered := *result
		numbered.Sequence = sequence
		pending.results = numbered.Append(pending.results)
		if len(result.Value) > 0 && c.worker.Engine.IsOutcomeOfWrite() {
			c.pendingWriteSize += len(result.Value)
		}
	}
	c.outcomeCount++
	if len(pending.notices)+len(pending.results) >= targetFrameSize {
		c.sendPending()
	}
}

// beginResendWait stops the writes that return values, whose results would displace that of sequence in its group.
// A slow client reads the notice of the drop only after its backlog.
func (c *connection) beginResendWait(sequence uint64) {
	if c.droppedWrites[sequence] {
		return
	}
	if c.droppedWrites == nil {
		c.droppedWrites = map[uint64]bool{}
	}
	c.droppedWrites[sequence] = true
	c.server.droppedWriteCount.Add(1)
	c.worker.Executor.After(maxResendWait, func() { c.endResendWait(sequence) })
}

func (c *connection) endResendWait(sequence uint64) {
	if len(c.droppedWrites) > 0 && c.droppedWrites[sequence] {
		delete(c.droppedWrites, sequence)
		c.server.droppedWriteCount.Add(-1)
	}
}

// hasCapacity reports whether a result of size bytes may wait for the client to read it. Otherwise the client
// sends the operation again, which makes a write's outcome unknown if its group has dropped the result.
func (c *connection) hasCapacity(size int, isWrite bool) bool {
	s := c.server
	if isWrite { // A closed connection would also lose the older results, which a group drops first.
		return s.output.HasCapacity(size) && s.config.Budget.HasCapacity(size, budget.Essential)
	}
	queuedBytes := c.conn.QueuedBytes()
	level := budget.Optional
	if queuedBytes == 0 {
		level = budget.Essential
	}
	isCongested := s.output.IsMemoryShort(c.conn) || queuedBytes >= transport.MaxQueuedBytes/4
	return !isCongested && s.config.Budget.HasCapacity(size, level)
}

// IsCongested implements [dispatch.CongestionReporter].
func (c *connection) IsCongested() bool {
	return c.conn.QueuedBytes() >= sendlimit.CongestedSize || c.IsWriteMemoryShort()
}

// IsWriteMemoryShort implements [dispatch.CongestionReporter]. The budget above [budget.Large] is left for the results
// of the writes in progress.
func (c *connection) IsWriteMemoryShort() bool {
	s := c.server
	return s.droppedWriteCount.Load() > 0 || s.output.IsWriteMemoryShort() || !s.config.Budget.HasCapacity(0, budget.Large)
}

// Flush implements [dispatch.Receiver].
func (c *connection) Flush() {
	c.unansweredCount.Add(-c.outcomeCount)
	c.outcomeCount = 0
	w := c.worker
	if c.unansweredCount.Load() <= 0 {
		c.sendPending()
		return
	}
	if c.isLingering {
		return
	}
	linger := w.getLinger()
	if c.server.config.Platform.Monotonic() >= c.sendTime+linger {
		c.sendPending()
		return
	}
	c.isLingering = true
	w.lingering = append(w.lingering, c)
	if len(w.lingering) == 1 {
		w.Executor.After(linger, w.flushLingering)
	}
}

func (w *worker) getLinger() time.Duration {
	limit := min(max(time.Duration(w.busyCount)*lingerPerConnection, shortLinger), maxLinger)
	return getLinger(w.Engine.GetLatency(), limit)
}

func (w *worker) flushLingering() {
	for _, c := range w.lingering {
		c.isLingering = false
		c.sendPending()
	}
	w.busyCount = min(max(len(w.lingering), w.busyCount-1), int(maxLinger/lingerPerConnection))
	clear(w.lingering)
	w.lingering = w.lingering[:0]
}

func (c *connection) sendPending() {
	s := c.server
	w := c.worker
	pending := &c.pending
	if len(pending.notices)+len(pending.results) > 0 {
		if addresses := w.Engine.GetCatalogAddresses(); !slices.Equal(addresses, c.catalogAddresses) {
			detail := []byte(strings.Join(addresses, ","))
			pending.notices = notice{kind: noticeCatalog, detail: detail}.appendTo(pending.notices)
			c.catalogAddresses = addresses
		}
		if stamp := w.Engine.Stamps().Get(); stamp > wire.MinStamp {
			pending.notices = notice{kind: noticeStamp, number: uint64(stamp)}.appendTo(pending.notices)
		}
		if linger := w.getLinger(); linger > shortLinger {
			// The margin lets the next reply end the client's linger, which then needs no timer.
			limit := linger + shortLinger
			pending.notices = notice{kind: noticeLinger, number: uint64(limit.Microseconds())}.appendTo(pending.notices)
		}
		c.sendTime = s.config.Platform.Monotonic()
		for index := range c.samples {
			sampled := &c.samples[index]
			sampled.times[stages.Return] += c.sendTime - sampled.finishTime
			encoded := notice{kind: noticeStages, number: sampled.sequence, detail: sampled.times.Append(nil)}
			pending.notices = encoded.appendTo(pending.notices)
		}
		c.samples = c.samples[:0]
		pending.clusterTime = getSessionTime(w.Engine)
		w.frame = pending.appendTo(w.frame[:0])
		// On failure, the client sees the connection end.
		s.output.SendWriteResults(c.conn, transport.KindRelay, w.frame, c.pendingWriteSize)
		c.pendingWriteSize = 0
	}
	retainedSize := 2 * targetFrameSize
	if c.unansweredCount.Load() <= 0 {
		retainedSize = maxRetainedSize
	}
	*pending = reply{notices: pending.notices[:0], results: pending.results[:0]}
	if cap(pending.notices)+cap(pending.results) > retainedSize {
		*pending = reply{}
	}
}

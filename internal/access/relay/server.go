package relay

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/sendlimit"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// maxBacklogBytes is the limit of the unsent results of all connections; see [sendlimit.Limiter].
const maxBacklogBytes = 256 << 20

// Server is the [transport.Handler] of a gateway's relay listener. The engines bound the unfinished
// operations, and output bounds the unsent results.
type Server struct {
	platform platform.Platform
	engines  []dispatch.Submitter
	timers   platform.Executor
	output   *sendlimit.Limiter

	operationCount  atomic.Uint64
	unansweredCount atomic.Int64
	isDraining      atomic.Bool

	mutex       sync.Mutex
	connections map[transport.Conn]*connection
	nextEngine  int
	// lingering holds the connections that the scheduled flush sends to.
	lingering []*connection
}

// connection collects the results of one client.
type connection struct {
	server *Server
	conn   transport.Conn
	engine dispatch.Submitter
	// The callbacks are addOutcome and addReadOutcome, bound once.
	writeCallback, readCallback dispatch.Callback

	mutex           sync.Mutex
	unansweredCount int
	frame           []byte
	isLingering     bool
}

// NewServer returns a server that spreads its connections over engines.
func NewServer(host platform.Platform, engines []dispatch.Submitter) *Server {
	timers := host.NewExecutor("relay")
	return &Server{
		platform: host, engines: engines, timers: timers, output: sendlimit.NewLimiter(timers, maxBacklogBytes),
		connections: map[transport.Conn]*connection{},
	}
}

// CountOperations returns the number of operations received.
func (s *Server) CountOperations() uint64 { return s.operationCount.Load() }

// Drain refuses all later operations, and reports whether all earlier ones are answered.
func (s *Server) Drain() bool {
	s.isDraining.Store(true)
	return s.unansweredCount.Load() == 0
}

// Close releases the server's executor.
func (s *Server) Close() { s.timers.Close() }

func (s *Server) getConnection(conn transport.Conn) *connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := s.connections[conn]
	if c == nil {
		c = &connection{server: s, conn: conn, engine: s.engines[s.nextEngine%len(s.engines)]}
		c.writeCallback, c.readCallback, s.connections[conn] = c.addOutcome, c.addReadOutcome, c
		s.nextEngine++
	}
	return c
}

// HandleFrame implements [transport.Handler].
func (s *Server) HandleFrame(conn transport.Conn, kind transport.Kind, frame []byte) error {
	if kind != transport.KindRelay {
		return fmt.Errorf("a gateway does not serve frame kind %d", kind)
	}
	c, now := s.getConnection(conn), s.platform.Monotonic()
	var operation wire.Operation
	for len(frame) > 0 {
		timeout, rest, err := decodeRequest(frame, &operation)
		if err != nil {
			return err
		}
		frame = rest
		s.operationCount.Add(1)
		s.unansweredCount.Add(1)
		c.mutex.Lock()
		c.unansweredCount++
		c.mutex.Unlock()
		switch {
		case s.isDraining.Load():
			err = &dispatch.Error{Cause: ErrDisconnected}
		case !operation.Opcode.IsWrite():
			err = c.engine.Submit(&operation, now+timeout, c.readCallback, operation.Sequence)
		case conn.PeerRole() < transport.RoleWrite:
			err = &dispatch.Error{Cause: dispatch.ErrPermissionDenied}
		default:
			err = c.engine.Submit(&operation, now+timeout, c.writeCallback, operation.Sequence)
		}
		if err != nil {
			c.addOutcome(operation.Sequence, nil, err)
		}
	}
	return nil
}

// HandleClose implements [transport.Handler]. The connection's operations still run.
func (s *Server) HandleClose(conn transport.Conn, _ error) {
	s.output.Forget(conn)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, conn)
}

// addReadOutcome discards a result that the backlog has no room for. The connection thus stays open,
// and the outcomes of its writes stay known.
func (c *connection) addReadOutcome(sequence uint64, result *wire.Result, err error) {
	if err == nil && (c.server.output.IsMemoryShort(c.conn) || c.conn.QueuedBytes() >= transport.MaxQueuedBytes/2) {
		err = &dispatch.Error{Cause: dispatch.ErrOverloaded}
	}
	c.addOutcome(sequence, result, err)
}

func (c *connection) addOutcome(sequence uint64, result *wire.Result, err error) {
	var record wire.Result
	if err == nil {
		record = *result
	} else {
		record = encodeFailure(err)
	}
	record.Sequence = sequence
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.frame = record.Append(c.frame)
	if c.unansweredCount--; c.unansweredCount == 0 || len(c.frame) >= targetFrameSize {
		c.sendFrame()
	} else if !c.isLingering {
		c.isLingering = true
		c.server.scheduleFlush(c)
	}
	c.server.unansweredCount.Add(-1)
}

// sendFrame needs c.mutex.
func (c *connection) sendFrame() {
	if len(c.frame) > 0 {
		c.server.output.Send(c.conn, transport.KindRelay, c.frame) // On failure, the client sees the connection end.
	}
	if c.frame = c.frame[:0]; cap(c.frame) > 2*targetFrameSize {
		c.frame = nil
	}
}

func (s *Server) scheduleFlush(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lingering = append(s.lingering, c); len(s.lingering) == 1 {
		s.timers.After(linger, s.flushConnections)
	}
}

func (s *Server) flushConnections() {
	s.mutex.Lock()
	lingering := s.lingering
	s.lingering = make([]*connection, 0, len(lingering))
	s.mutex.Unlock()
	for _, c := range lingering {
		c.mutex.Lock()
		c.isLingering = false
		c.sendFrame()
		c.mutex.Unlock()
	}
}

package gateway

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const (
	initialInputSize = 4 << 10
	// pipelineInputSize is the size to which the input buffer grows while reads fill it.
	pipelineInputSize = 256 << 10
	// maxRetainedBuffer is the largest buffer that an idle connection keeps.
	maxRetainedBuffer = 512 << 10
	// outputFlushSize is the size at which replies are written although more commands have arrived.
	outputFlushSize = 128 << 10

	// Before AUTH, a connection gets this much time and this much input per command.
	authenticationTimeout = time.Minute
	maxUnauthenticated    = 16 << 10

	// stallDelay is how long a write may block before the connection counts as stalled.
	stallDelay = 20 * time.Millisecond
	// writeTimeout is how long the write of writeChunkSize bytes may take.
	writeTimeout   = 30 * time.Second
	writeChunkSize = 256 << 10
	// maxReadAhead bounds the commands that a client can send before it reads any reply.
	maxReadAhead = 64 << 20
	// lingerTimeout is how long input is discarded before a close, so that no reset overtakes the replies.
	lingerTimeout = 250 * time.Millisecond
)

// connection is one client. Its fields belong to its goroutine unless stated otherwise.
type connection struct {
	server *Server
	engine *dispatch.Engine
	socket net.Conn
	id     int64

	parser resp.Parser
	// input has the bytes received and not yet parsed, from inputOffset on.
	input       []byte
	inputOffset int
	// output has the replies that are ready to be written.
	output resp.Writer
	batch  batch

	// role is 0 until the client has authenticated.
	role                transport.Role
	authenticationLimit time.Time
	failedLoginCount    int
	name                string
	inTransaction       bool
	// closeReason, once set, ends the connection after the pending replies.
	closeReason string
	// broken is set once a write has failed.
	broken bool

	// While a write blocks, stallTimer runs readAhead, which owns overflow until it signals stallDone.
	stallTimer *time.Timer
	stallDone  chan struct{}
	writeEnded atomic.Bool
	// overflow is input that follows input.
	overflow []byte
	// stalledSize is the size of the buffers that a blocked write pins.
	stalledSize int
}

func newConnection(s *Server, socket net.Conn, id int64) *connection {
	c := &connection{
		server: s, engine: s.engines[id%int64(len(s.engines))], socket: socket, id: id, role: transport.RoleAdmin,
		input: make([]byte, 0, initialInputSize), stallDone: make(chan struct{}, 1),
	}
	if s.tlsConfig != nil {
		c.socket, c.role = tls.Server(socket, s.tlsConfig), 0
		c.authenticationLimit = time.Now().Add(min(authenticationTimeout, s.config.IdleTimeout))
		_ = socket.SetWriteDeadline(c.authenticationLimit) // It bounds the handshake.
	}
	c.batch.initialize(c.engine)
	c.stallTimer = time.AfterFunc(time.Hour, c.readAhead)
	c.stallTimer.Stop()
	return c
}

func (c *connection) serve() {
	for c.closeReason == "" && !c.broken && c.readInput() {
		c.runCommands()
		c.runBatch()
		c.writeOutput()
	}
	if c.closeReason != "" {
		c.server.metrics.disconnects.WithLabelValues(c.closeReason).Inc()
	}
	if socket, canHalfClose := c.socket.(interface{ CloseWrite() error }); canHalfClose && !c.broken && socket.CloseWrite() == nil {
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.Copy(io.Discard, c.socket)
	}
	_ = c.socket.Close()
}

// runCommands handles the complete commands in the input.
func (c *connection) runCommands() {
	commandCount := 0
	for c.closeReason == "" && !c.broken {
		arguments, size, err := c.parser.Parse(c.input[c.inputOffset:])
		if err == nil && size == 0 && c.role == 0 && len(c.input)-c.inputOffset > maxUnauthenticated {
			err = resp.ProtocolError("unauthenticated bulk length")
		}
		if err != nil {
			c.replyError("ERR " + err.Error())
			c.closeReason = reasonProtocolError
		}
		if size == 0 {
			break
		}
		c.inputOffset += size
		if len(arguments) > 0 {
			commandCount++
			c.runCommand(arguments)
		}
		if len(c.batch.literals.Buffer) >= outputFlushSize {
			c.runBatch()
		}
	}
	c.server.metrics.commands.Add(float64(commandCount))
}

// readInput adds to the input, which no pending operation may alias. It returns false at the end.
func (c *connection) readInput() bool {
	wasFull, rest := len(c.input) == cap(c.input), c.input[c.inputOffset:]
	switch {
	case len(rest) == cap(c.input), wasFull && cap(c.input) < pipelineInputSize:
		c.input = append(make([]byte, 0, 2*cap(c.input)), rest...)
	case len(rest) == 0 && cap(c.input) > maxRetainedBuffer:
		c.input, c.parser = make([]byte, 0, pipelineInputSize), resp.Parser{}
	case c.inputOffset > 0:
		c.input = append(c.input[:0], rest...)
	}
	c.inputOffset = 0
	free := c.input[len(c.input):cap(c.input)]
	if len(c.overflow) > 0 {
		size := copy(free, c.overflow)
		if c.input, c.overflow = c.input[:len(c.input)+size], c.overflow[size:]; len(c.overflow) == 0 {
			c.overflow = nil
		}
		return true
	}
	deadline := c.authenticationLimit
	if c.role != 0 {
		deadline = time.Now().Add(c.server.config.IdleTimeout)
	}
	// Shutdown sets draining and then the deadline, so in this order one of them is noticed.
	if c.socket.SetReadDeadline(deadline) != nil || c.server.draining.Load() {
		return false
	}
	size, err := c.socket.Read(free)
	c.input = c.input[:len(c.input)+size]
	if errors.Is(err, os.ErrDeadlineExceeded) && !c.server.draining.Load() {
		c.closeReason = reasonIdle
	}
	return size > 0
}

// writeOutput writes the replies that are ready.
func (c *connection) writeOutput() {
	output := c.output.Buffer
	c.output.Buffer = resetBuffer(output)
	if len(output) == 0 || c.broken {
		return
	}
	c.stalledSize = cap(output) + cap(c.input) + cap(c.overflow)
	c.writeEnded.Store(false)
	c.stallTimer.Reset(stallDelay)
	for chunk := range slices.Chunk(output, writeChunkSize) {
		_ = c.socket.SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := c.socket.Write(chunk); err != nil {
			if c.broken = true; errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, net.ErrClosed) {
				c.closeReason = reasonStalled
			}
			break
		}
	}
	if !c.stallTimer.Stop() {
		c.writeEnded.Store(true)
		_ = c.socket.SetReadDeadline(time.Now())
		<-c.stallDone
		c.server.stalledBytes.Add(-int64(c.stalledSize))
	}
}

// readAhead buffers input while a write blocks. Most clients write a whole pipeline before they read,
// and would otherwise deadlock. It closes the socket if a memory limit is exceeded.
func (c *connection) readAhead() {
	defer func() { c.stallDone <- struct{}{} }()
	total := c.server.stalledBytes.Add(int64(c.stalledSize))
	_ = c.socket.SetReadDeadline(time.Time{})
	for !c.writeEnded.Load() {
		// A write with small buffers may look stalled on a busy machine, and frees little if closed.
		if total > c.server.config.MaxStalledBytes && c.stalledSize > outputFlushSize {
			_ = c.socket.Close()
			return
		}
		if len(c.overflow) >= maxReadAhead || c.role == 0 {
			return
		}
		previousCapacity := cap(c.overflow)
		c.overflow = slices.Grow(c.overflow, initialInputSize)
		growth := cap(c.overflow) - previousCapacity
		c.stalledSize += growth
		total = c.server.stalledBytes.Add(int64(growth))
		size, err := c.socket.Read(c.overflow[len(c.overflow):cap(c.overflow)])
		c.overflow = c.overflow[:len(c.overflow)+size]
		if err != nil {
			return
		}
	}
}

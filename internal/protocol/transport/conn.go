package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/connlimit"
)

// A frame is a little-endian 32-bit payload size, the kind and the payload.
const frameHeaderSize = 5

// minDirectWriteSize is the payload size from which the sender writes to a polled socket itself. That
// saves a copy, and the frame need not wait for a processor while workers occupy all of them.
const minDirectWriteSize = 16 << 10

// Buffers start small, because a node has thousands of nearly idle connections, and grow with the
// traffic. One that has outgrown maxRetainedBufferSize is released once it is empty.
const (
	minReadBufferSize     = 2 << 10
	maxReadAheadSize      = 256 << 10
	maxRetainedBufferSize = 4 << 20
)

// tcpConn has one goroutine that reads. Another writes while there are frames to send, so that
// the frames sent during one system call share the next. A poller may take over both jobs.
type tcpConn struct {
	// The fields up to flushBacklog are adjacent, because each Send to a polled connection reads them.
	queuedBytes atomic.Int64
	// isClosed is set once lifetime has ended.
	isClosed atomic.Bool
	// writing is true if a goroutine will write pending, and until the handshake ends. mutex guards both.
	writing bool
	mutex   sync.Mutex
	pending []byte
	// requestFlush, if a poller has set it, replaces the writing goroutine.
	requestFlush func()
	// flushBacklog, if a poller has set it, counts the connections that wait for that poller to write.
	flushBacklog *atomic.Int32
	// writeDirectly, if a poller has set it, sends one frame while nothing is pending, under mutex.
	writeDirectly func(kind Kind, payload []byte)

	// stream and peerRole are set before the first frame is read or written.
	stream   net.Conn
	peerRole Role
	// peer is nil until the handshake has succeeded.
	peer atomic.Pointer[Peer]
	// largeFrames and slot are set on the connections that a listener has accepted from clients.
	slot        *connlimit.Slot
	largeFrames *largeFrameReceiver
	// resumed is non-nil while delivery is stopped, and is closed when it resumes.
	resumed atomic.Pointer[chan struct{}]

	network     *TCP
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	spare       []byte // Owned by the writing goroutine.
}

func newTCPConn(network *TCP) *tcpConn {
	conn := &tcpConn{network: network, writing: true}
	conn.lifetime, conn.endLifetime = context.WithCancelCause(context.Background())
	return conn
}

func (c *tcpConn) cancel(cause error) {
	c.endLifetime(cause)
	c.isClosed.Store(true)
}

// closeWithLifetime closes socket when the connection ends, which interrupts its blocked calls.
func (c *tcpConn) closeWithLifetime(socket net.Conn) {
	context.AfterFunc(c.lifetime, func() { _ = socket.Close() })
}

// establish records the outcome of the handshake.
func (c *tcpConn) establish(stream net.Conn, peer Peer) {
	c.stream = stream
	c.peerRole = peer.Role
	c.peer.Store(&peer)
}

func (c *tcpConn) Peer() Peer {
	if peer := c.peer.Load(); peer != nil {
		return *peer
	}
	return Peer{}
}

func (c *tcpConn) serve(handler Handler) {
	go c.writeFrames(c.stream)
	c.cancel(c.readFrames(handler))
	handler.HandleClose(c, context.Cause(c.lifetime))
}

func (c *tcpConn) PeerRole() Role   { return c.peerRole }
func (c *tcpConn) QueuedBytes() int { return int(c.queuedBytes.Load()) }
func (c *tcpConn) Close()           { c.cancel(ErrClosed) }

func (c *tcpConn) GetFlushBacklog() int {
	if c.flushBacklog == nil {
		return 0
	}
	return int(c.flushBacklog.Load())
}

func (c *tcpConn) SetReceiving(enabled bool) {
	if !enabled {
		c.resumed.CompareAndSwap(nil, new(make(chan struct{})))
	} else if resumed := c.resumed.Swap(nil); resumed != nil {
		close(*resumed)
	}
}

func appendFrameHeader(buffer []byte, kind Kind, payloadSize int) []byte {
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(payloadSize)), byte(kind))
}

func (c *tcpConn) Send(kind Kind, payload []byte) bool {
	if c.isClosed.Load() {
		return false
	}
	if queued := c.queuedBytes.Add(int64(frameHeaderSize + len(payload))); queued > MaxQueuedBytes {
		c.cancel(fmt.Errorf("the send queue has %d bytes, the limit is %d", queued, MaxQueuedBytes))
		return false
	}
	c.mutex.Lock()
	if !c.writing && c.writeDirectly != nil && len(payload) >= minDirectWriteSize {
		c.writeDirectly(kind, payload)
		c.mutex.Unlock()
		return true
	}
	c.pending = append(appendFrameHeader(c.pending, kind, len(payload)), payload...)
	wasWriting := c.writing
	c.writing = true
	c.mutex.Unlock()
	switch {
	case wasWriting:
	case c.requestFlush != nil:
		c.requestFlush()
	default:
		go c.writeFrames(c.stream)
	}
	return true
}

// deadlineWriter is a socket.
type deadlineWriter interface {
	io.Writer
	SetWriteDeadline(time.Time) error
}

func (c *tcpConn) writeFrames(socket deadlineWriter) {
	for {
		c.waitWhileIsolated()
		c.mutex.Lock()
		frames := c.pending
		if len(frames) == 0 {
			c.writing = false
			c.mutex.Unlock()
			return
		}
		c.pending = c.spare
		c.mutex.Unlock()
		_ = socket.SetWriteDeadline(time.Now().Add(writeTimeout)) // Write reports a closed socket.
		if _, err := socket.Write(frames); err != nil {
			c.cancel(err)
			return
		}
		c.queuedBytes.Add(-int64(len(frames)))
		if c.spare = frames[:0]; cap(frames) > maxRetainedBufferSize || c.requestFlush != nil {
			c.spare = nil
		}
	}
}

// readFrames delivers frames until the connection fails.
func (c *tcpConn) readFrames(handler Handler) error {
	buffer := make([]byte, 0, minReadBufferSize)
	for {
		readSize, readError := c.stream.Read(buffer[len(buffer):cap(buffer)])
		buffer = buffer[:len(buffer)+readSize]
		rest, err := c.deliverFrames(handler, buffer, c.waitUntilDeliverable)
		if err != nil {
			return err
		}
		if readError != nil {
			return readError
		}
		// Growth follows the bytes received, never the size that a header announces.
		capacity := cap(buffer)
		switch {
		case c.startsLargeFrame(rest):
			if err := c.receiveLargeFrame(handler, c.stream, rest); err != nil {
				return err
			}
			buffer = buffer[:0]
		case len(rest) == capacity || len(buffer) == capacity && capacity < maxReadAheadSize:
			buffer = append(make([]byte, 0, 2*capacity), rest...)
		case len(rest) == 0 && capacity > maxRetainedBufferSize:
			buffer = make([]byte, 0, maxReadAheadSize)
		case len(rest) < len(buffer):
			buffer = append(buffer[:0], rest...)
		}
	}
}

// deliverFrames passes the complete frames in data to handler, and returns the remaining bytes. It
// stops early if canDeliver returns false.
func (c *tcpConn) deliverFrames(handler Handler, data []byte, canDeliver func() bool) ([]byte, error) {
	if c.slot != nil {
		c.slot.MarkActive()
	}
	limit := uint32(MaxClientFrameSize)
	if c.peerRole == RoleNode {
		limit = MaxFrameSize
	}
	for len(data) >= frameHeaderSize {
		size := binary.LittleEndian.Uint32(data)
		if size > limit {
			return nil, fmt.Errorf("the frame has %d bytes, the limit is %d", size, limit)
		}
		end := frameHeaderSize + int(size)
		if end > len(data) || !canDeliver() {
			break
		}
		if c.isClosed.Load() {
			return nil, ErrClosed
		}
		if err := handler.HandleFrame(c, Kind(data[frameHeaderSize-1]), data[frameHeaderSize:end:end]); err != nil {
			return nil, err
		}
		data = data[end:]
	}
	return data, nil
}

func (c *tcpConn) waitUntilDeliverable() bool {
	c.waitWhileIsolated()
	c.waitForSignal(c.resumed.Load())
	return true
}

func (c *tcpConn) waitWhileIsolated() {
	if c.peerRole == RoleNode {
		c.waitForSignal(c.network.healed.Load())
	}
}

// waitForSignal blocks until signal, if there is one, or the connection is closed.
func (c *tcpConn) waitForSignal(signal *chan struct{}) {
	if signal != nil {
		select {
		case <-*signal:
		case <-c.lifetime.Done():
			c.isClosed.Store(true) // The cancelling goroutine may not have set it yet.
		}
	}
}

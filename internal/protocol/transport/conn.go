package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"github.com/hollowbrook/hollowbrook/internal/protocol/connlimit"
)

const (
	// A frame is a little-endian 32-bit payload size, the kind and the payload.
	frameHeaderSize = 5
	// A TLS record has up to maxRecordSize bytes of plaintext, and recordOverhead more on the wire.
	maxRecordSize  = 16 << 10
	recordOverhead = 22
)

// tcpConn has one goroutine, which reads. Send encrypts and writes on its caller's goroutine. With or
// without TLS, a small frame costs one system call at each end, and no switch between goroutines.
type tcpConn struct {
	network     *TCP
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	// isClosed is set once lifetime has ended.
	isClosed atomic.Bool
	// queuedBytes is the size of earlyFrames and of the socket's backlog.
	queuedBytes atomic.Int64
	// receivedBytes is the total that has been read from stream, and progressCount the result of CountProgress.
	receivedBytes, progressCount atomic.Uint64
	// resumed is non-nil while delivery is stopped, and is closed when it resumes.
	resumed atomic.Pointer[chan struct{}]
	// peer is nil until the handshake has succeeded.
	peer atomic.Pointer[Peer]

	// These are set before the first frame is read or written. stream is socket, or TLS over it.
	socket   *socket
	stream   net.Conn
	peerRole Role
	// These are set on the connections that a listener has accepted from clients.
	largeFrames *frameBudget
	slot        *connlimit.Slot
	// readSlots is set on all accepted connections.
	readSlots chan struct{}

	// sendMutex keeps each frame's bytes together. It guards earlyFrames, which wait until stream is set.
	sendMutex   sync.Mutex
	earlyFrames []byte
}

func newTCPConn(network *TCP) *tcpConn {
	conn := &tcpConn{network: network}
	conn.lifetime, conn.endLifetime = context.WithCancelCause(context.Background())
	return conn
}

func (c *tcpConn) cancel(cause error) {
	c.endLifetime(cause)
	c.isClosed.Store(true)
}

// attachSocket sets c.socket. It is closed when the connection ends, which interrupts its blocked calls.
func (c *tcpConn) attachSocket(conn net.Conn) (err error) {
	context.AfterFunc(c.lifetime, func() { _ = conn.Close() })
	c.socket, err = newSocket(conn.(*net.TCPConn))
	c.socket.output.initialize(c)
	return err
}

// serve runs a connection whose handshake has succeeded, until it ends.
func (c *tcpConn) serve(stream net.Conn, peer Peer, handler Handler) {
	c.sendMutex.Lock()
	c.socket.isStreaming = true
	c.stream = stream
	c.peerRole = peer.Role
	c.peer.Store(&peer)
	if len(c.earlyFrames) > 0 {
		c.writeBytes(c.earlyFrames, nil)
		c.queuedBytes.Add(-int64(len(c.earlyFrames)))
		c.earlyFrames = nil
	}
	c.sendMutex.Unlock()

	reader := frameReader{conn: c, handler: handler, needsReadSlot: peer.Role != RoleNode}
	c.cancel(reader.readFrames())
	handler.HandleClose(c, context.Cause(c.lifetime))
}

func (c *tcpConn) Peer() Peer {
	if peer := c.peer.Load(); peer != nil {
		return *peer
	}
	return Peer{}
}

func (c *tcpConn) PeerRole() Role   { return c.peerRole }
func (c *tcpConn) QueuedBytes() int { return int(c.queuedBytes.Load()) }
func (c *tcpConn) Close()           { c.cancel(ErrClosed) }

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
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	frameSize := frameHeaderSize + len(payload)
	if queued := c.QueuedBytes() + frameSize; queued > MaxQueuedBytes {
		c.cancel(fmt.Errorf("the send queue has %d bytes, the limit is %d", queued, MaxQueuedBytes))
		return false
	}
	if c.stream == nil {
		c.earlyFrames = append(appendFrameHeader(c.earlyFrames, kind, len(payload)), payload...)
		c.queuedBytes.Add(int64(frameSize))
		return true
	}
	// The header shares the first TLS record. Later records are encrypted straight from payload.
	first := getBuffer(min(frameSize, maxRecordSize))
	firstSize := min(len(payload), maxRecordSize-frameHeaderSize)
	first.bytes = append(appendFrameHeader(first.bytes, kind, len(payload)), payload[:firstSize]...)
	c.writeBytes(first.bytes, payload[firstSize:])
	first.release()
	return true
}

// writeBytes sends first and then rest, which may be empty. The caller holds sendMutex.
func (c *tcpConn) writeBytes(first, rest []byte) {
	size := len(first) + len(rest)
	c.socket.output.expectBytes(size + (size/maxRecordSize+1)*recordOverhead)
	_, err := c.stream.Write(first)
	if err == nil && len(rest) > 0 {
		_, err = c.stream.Write(rest)
	}
	if err != nil {
		c.cancel(err)
	}
	c.socket.output.flush()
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

package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/connlimit"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

const (
	// MaxClientCount is the default bound on a process's connections from clients.
	MaxClientCount = 12_000
	// maxHandshakeCount bounds the connections whose peers are being authenticated, and the memory of their
	// TLS handshakes. Up to maxWaitingCount further TLS connections wait in a queue, and the others in the kernel's.
	maxHandshakeCount = 512
	maxWaitingCount   = 2048
	// handshakeEvictionAge is the age at which such a connection yields to a waiting one. It exceeds the
	// time that one core needs for maxHandshakeCount handshakes.
	handshakeEvictionAge = time.Second
	acceptRetryDelay     = 10 * time.Millisecond
	// refusalLogInterval is the shortest time between two log lines about refused handshakes.
	refusalLogInterval = time.Second
)

// NewClientLimiter returns a limiter of maxCount connections, or fewer if the descriptor limit requires it.
func NewClientLimiter(maxCount int) *connlimit.Limiter {
	return connlimit.New(platform.ClientDescriptors.Limit(maxCount), timing.MinIdleTime)
}

// Listen implements [Network].
func (t *TCP) Listen(address string, handler Handler) (io.Closer, error) {
	socket, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	listener := &tcpListener{
		network: t, socket: socket, handler: handler, largeFrames: newFrameBudget(),
		handshakes: connlimit.New(platform.HandshakeDescriptors.Limit(maxHandshakeCount), handshakeEvictionAge),
		readSlots:  make(chan struct{}, max(platform.GetMaxProcessorCount()-1, 1)),
		refusals:   rate.Sometimes{Interval: refusalLogInterval},
	}
	if t.tls != nil {
		listener.queue = connlimit.NewHandshakeQueue(socket.(syscall.Conn))
		descriptorCount := platform.HandshakeDescriptors.Limit(maxHandshakeCount + maxWaitingCount)
		listener.waitingSlots = make(chan struct{}, max(descriptorCount-maxHandshakeCount, 1))
	}
	listener.lifetime, listener.cancel = context.WithCancel(context.Background())
	listener.accepting.Go(listener.acceptConnections)
	return listener, nil
}

// tcpListener bounds handshakes and clients separately, and nodes not at all, so that clients cannot lock
// a node out.
type tcpListener struct {
	network     *TCP
	socket      net.Listener
	handler     Handler
	lifetime    context.Context
	cancel      context.CancelFunc
	accepting   sync.WaitGroup
	handshakes  *connlimit.Limiter
	largeFrames *frameBudget
	// queue is nil without TLS. waitingSlots is a semaphore of its connections.
	queue        *connlimit.HandshakeQueue
	waitingSlots chan struct{}
	// readSlots is a semaphore of the clients that are being read, one fewer than GOMAXPROCS. Otherwise
	// thousands of them would be runnable at once, and each step of Raft would wait behind all of those. A node
	// counts as a client on a connection on which it sends operations.
	readSlots chan struct{}
	refusals  rate.Sometimes
}

// Addr returns the bound address, which has the port that the system chose for port 0.
func (l *tcpListener) Addr() net.Addr { return l.socket.Addr() }

func (l *tcpListener) Close() error {
	l.cancel()
	defer l.accepting.Wait()
	return l.socket.Close()
}

func (l *tcpListener) acceptConnections() {
	for {
		socket, err := l.socket.Accept()
		switch {
		case err == nil:
			l.queueConnection(socket)
		case errors.Is(err, net.ErrClosed):
			return
		default: // Out of file descriptors, for example.
			time.Sleep(acceptRetryDelay)
		}
	}
}

// queueConnection starts the connection of socket in its turn, unless its client has closed by then.
func (l *tcpListener) queueConnection(socket net.Conn) {
	if l.queue == nil {
		l.startConnection(socket)
		return
	}
	l.waitingSlots <- struct{}{}
	l.queue.AddConnection(socket, func(isOpen bool) {
		if isOpen {
			l.startConnection(socket)
		} else {
			_ = socket.Close() // It has no unsent data.
		}
		<-l.waitingSlots
	})
}

// startConnection waits for a handshake slot, and serves socket on a new goroutine.
func (l *tcpListener) startConnection(socket net.Conn) {
	conn := newTCPConn(l.network)
	err := conn.attachSocket(socket)
	for err == nil && l.lifetime.Err() == nil {
		if handshake := l.handshakes.Admit(conn.Close); handshake != nil {
			go l.serveConnection(conn, handshake)
			return
		}
		time.Sleep(acceptRetryDelay)
	}
	conn.Close()
}

func (l *tcpListener) serveConnection(conn *tcpConn, handshake *connlimit.Slot) {
	defer conn.Close()
	defer context.AfterFunc(l.lifetime, conn.Close)()
	stream, peer, err := l.network.performListenerHandshake(conn, func(peer Peer) bool {
		if peer.Role == RoleNode {
			return true
		}
		conn.slot = l.network.clients.Admit(conn.Close)
		return conn.slot != nil
	})
	handshake.Release()
	if conn.slot != nil {
		defer conn.slot.Release()
	}
	if errors.Is(err, ErrRejected) || errors.Is(err, ErrTooManyConnections) {
		l.refusals.Do(func() {
			l.network.logger.Warn("refused a connection", "peer", conn.socket.RemoteAddr().String(), "error", err)
		})
	}
	if err != nil {
		return // The handshake has told the peer why.
	}
	conn.readSlots = l.readSlots
	if peer.Role != RoleNode {
		conn.largeFrames = l.largeFrames
		_ = conn.socket.raw.Control(limitUnsentBytes) // The first read reports a closed socket.
	}
	conn.serve(stream, peer, l.handler)
}

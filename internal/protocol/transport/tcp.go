package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	dialTimeout      = 2 * time.Second
	handshakeTimeout = 5 * time.Second
	// idleTimeout closes a client's connection that has sent nothing. TCP keepalive covers nodes.
	idleTimeout = 5 * time.Minute
	// writeTimeout closes a connection whose peer does not read.
	writeTimeout = 30 * time.Second
	// maxClientConnections is below maxConnections, so that clients cannot lock nodes out.
	maxClientConnections = 12_000
	maxConnections       = 16_000
	acceptRetryDelay     = 50 * time.Millisecond
)

// TCP is the [Network] of real processes.
type TCP struct {
	*Identity
	tls *tls.Config
	// dialsGateways makes Dial accept a gateway, besides a node.
	dialsGateways bool
	// healed is non-nil while the process is isolated, and is closed when that ends.
	healed atomic.Pointer[chan struct{}]
}

// NewTCP returns a network for a process with role. With tlsConfig, all connections use mutual TLS
// and a peer's role comes from its certificate; without, the role that a peer declares is trusted.
// A client's network stays with the first cluster that it reaches.
func NewTCP(role Role, tlsConfig *tls.Config) *TCP {
	return &TCP{Identity: NewIdentity(role), tls: tlsConfig}
}

// NewGatewayNetwork returns a network with the same credentials and cluster whose Dial also accepts a gateway.
func (t *TCP) NewGatewayNetwork() *TCP {
	return &TCP{Identity: t.Identity, tls: t.tls, dialsGateways: true}
}

// SetIsolated holds or releases all traffic with other nodes, as a partition does. Clients are not
// affected. It serves fault tests.
func (t *TCP) SetIsolated(isolated bool) {
	if isolated {
		t.healed.CompareAndSwap(nil, new(make(chan struct{})))
	} else if healed := t.healed.Swap(nil); healed != nil {
		close(*healed)
	}
}

// Dial implements [Network].
func (t *TCP) Dial(address string, handler Handler) Conn { return t.DialNode(address, "", handler) }

// DialNode implements [Network].
func (t *TCP) DialNode(address, name string, handler Handler) Conn {
	conn := newTCPConn(t)
	go func() {
		socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(conn.lifetime, "tcp", address)
		if err == nil {
			err = conn.establish(socket, true, name)
		}
		if err != nil {
			conn.cancel(err)
			handler.HandleClose(conn, fmt.Errorf("%w: %w", ErrNotConnected, context.Cause(conn.lifetime)))
			return
		}
		conn.serve(handler)
	}()
	return conn
}

// Listen implements [Network].
func (t *TCP) Listen(address string, handler Handler) (io.Closer, error) {
	socket, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	listener := &tcpListener{network: t, socket: socket, handler: handler, largeFrames: newLargeFrameReceiver()}
	listener.lifetime, listener.cancel = context.WithCancel(context.Background())
	listener.accepting.Go(listener.acceptConnections)
	return listener, nil
}

type tcpListener struct {
	network   *TCP
	socket    net.Listener
	handler   Handler
	lifetime  context.Context
	cancel    context.CancelFunc
	accepting sync.WaitGroup
	// connectionCount includes the connections whose handshake has not ended.
	connectionCount, clientCount atomic.Int32
	pollers                      pollerSet
	largeFrames                  *largeFrameReceiver
}

func (l *tcpListener) Close() error {
	l.cancel()
	defer l.accepting.Wait()
	return l.socket.Close()
}

func (l *tcpListener) acceptConnections() {
	for {
		socket, err := l.socket.Accept()
		switch {
		case err == nil && l.connectionCount.Load() >= maxConnections:
			_ = socket.Close()
		case err == nil:
			l.connectionCount.Add(1)
			go l.serveConnection(socket)
		case errors.Is(err, net.ErrClosed):
			return
		default: // Out of file descriptors, for example.
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (l *tcpListener) serveConnection(socket net.Conn) {
	conn := newTCPConn(l.network)
	defer l.connectionCount.Add(-1)
	defer conn.Close()
	defer context.AfterFunc(l.lifetime, conn.Close)()
	if conn.establish(socket, false, "") != nil {
		return // The handshake has told the peer why.
	}
	if conn.peerRole != RoleNode {
		conn.largeFrames = l.largeFrames
		defer l.clientCount.Add(-1)
		if l.clientCount.Add(1) > maxClientConnections || l.pollers.serve(l.lifetime, conn, l.handler) {
			return
		}
	}
	conn.serve(l.handler)
}

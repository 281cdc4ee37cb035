package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/connlimit"
)

const (
	dialTimeout      = 2 * time.Second
	handshakeTimeout = 5 * time.Second
	// fullPeerDelay is how long dials fail at once after a peer has had no slot. Each refusal costs that peer
	// a TLS handshake, so prompt retries would take its CPU from the clients that it has admitted.
	fullPeerDelay = 2 * time.Second
	// maxHandshakeSlotTime is how long a handshake keeps its slot of dialSlots, so that a distant or silent peer delays
	// the others only that much.
	maxHandshakeSlotTime = 2 * time.Millisecond
	// writeTimeout closes a connection whose peer does not read.
	writeTimeout = 30 * time.Second
)

// TCP is the [Network] of real processes.
type TCP struct {
	*Identity
	tls    *tls.Config
	logger *slog.Logger
	// authenticator and getUser may be nil.
	authenticator Authenticator
	getUser       func() (name string, password []byte)
	// dialsGateways makes Dial accept a gateway, besides a node.
	dialsGateways bool
	// clients bounds the connections that listeners accept from peers other than nodes.
	clients *connlimit.Limiter
	// clientProgressCount belongs to [TCP.CountClientProgress].
	clientProgressCount atomic.Uint64
	// fullAddresses has the addresses that are within fullPeerDelay as its keys.
	fullAddresses sync.Map
	// dialSlots is a semaphore of the TLS handshakes that a node has begun as the dialer, and otherwise nil. Hundreds at
	// once would keep Raft's frames waiting for longer than its followers do.
	dialSlots chan struct{}
	// dialerHandshakeTimeout replaces handshakeTimeout for Dial. It is 0 outside tests.
	dialerHandshakeTimeout time.Duration
	// linkFaults is nil outside fault tests.
	linkFaults *LinkFaults
}

// NewTCP returns a network for a process with role. With tlsConfig, all connections use mutual TLS
// and a peer's role comes from its certificate; without, the role that a peer declares is trusted.
// A client's network stays with the first cluster that it reaches.
func NewTCP(role Role, tlsConfig *tls.Config) *TCP {
	network := &TCP{
		Identity: NewIdentity(role), tls: tlsConfig, clients: NewClientLimiter(MaxClientCount),
		logger: slog.New(slog.DiscardHandler),
	}
	if role == RoleNode && tlsConfig != nil {
		network.dialSlots = make(chan struct{}, platform.GetMaxProcessorCount())
	}
	return network
}

// NewGatewayNetwork returns a network with the same credentials and cluster whose Dial also accepts a gateway.
func (t *TCP) NewGatewayNetwork() *TCP {
	return &TCP{
		Identity:      t.Identity,
		tls:           t.tls,
		logger:        t.logger,
		authenticator: t.authenticator,
		getUser:       t.getUser,
		dialsGateways: true,
		clients:       t.clients,
		linkFaults:    t.linkFaults,
	}
}

// SetClientLimiter replaces the bound on the connections of clients. It must precede Listen.
func (t *TCP) SetClientLimiter(limiter *connlimit.Limiter) { t.clients = limiter }

// SetLogger makes listeners log refused handshakes. It must precede Listen.
func (t *TCP) SetLogger(logger *slog.Logger) { t.logger = logger }

// Dial implements [Network].
func (t *TCP) Dial(address string, handler Handler) Conn { return t.DialNode(address, "", handler) }

// DialNode implements [Network].
func (t *TCP) DialNode(address, name string, handler Handler) Conn {
	conn := newTCPConn(t)
	go func() {
		stream, peer, err := t.connect(conn, address, name)
		if err != nil {
			conn.cancel(err)
			handler.HandleClose(conn, fmt.Errorf("%w: %w", ErrNotConnected, context.Cause(conn.lifetime)))
			return
		}
		conn.serve(stream, peer, handler)
	}()
	return conn
}

func (t *TCP) connect(conn *tcpConn, address, name string) (net.Conn, Peer, error) {
	if _, isFull := t.fullAddresses.Load(address); isFull {
		return nil, Peer{}, ErrTooManyConnections
	}
	socket, err := systemDialer.dialAddress(conn.lifetime, address)
	if err == nil {
		err = conn.attachSocket(socket)
	}
	if err != nil {
		return nil, Peer{}, err
	}
	if t.dialSlots != nil {
		t.dialSlots <- struct{}{}
		releaseSlot := sync.OnceFunc(func() { <-t.dialSlots })
		defer releaseSlot()
		defer time.AfterFunc(maxHandshakeSlotTime, releaseSlot).Stop()
	}
	stream, peer, err := t.performDialerHandshake(conn, conn.socket, name)
	if errors.Is(err, ErrTooManyConnections) {
		t.fullAddresses.Store(address, nil)
		time.AfterFunc(fullPeerDelay, func() { t.fullAddresses.Delete(address) })
	}
	return stream, peer, err
}

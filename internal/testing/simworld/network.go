package simworld

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const (
	// retransmitInterval is how often a blocked link is tried again.
	retransmitInterval = 20 * time.Millisecond
	dialTimeout        = 2 * time.Second
	progressInterval   = 40 * time.Millisecond
)

var errReset = errors.New("connection reset by peer")

// Frame describes a frame to [World.Intercept]. Payload must not be modified.
type Frame struct {
	From, To string // Process names.
	Kind     transport.Kind
	Payload  []byte
}

// Fate is what happens to a frame. The zero value is normal delivery.
type Fate struct {
	// Delay holds back the frame and those behind it.
	Delay time.Duration
	// ReportsProgress makes both ends count progress during Delay, as on a slow link.
	ReportsProgress bool
	// ProgressInterval is the time between two steps of that progress. The default is progressInterval.
	ProgressInterval time.Duration
	// Reset loses the frame and closes its connection.
	Reset bool
	// Drop loses only this frame, and Copies delivers further copies after these delays, out of
	// order. TCP does neither: they model the timeouts and retries of calls, so they suit
	// transport.KindCall only.
	Drop   bool
	Copies []time.Duration
}

type link struct{ from, to string }

// SetBlocked holds or releases everything that the process named from sends to the one named to.
// As with TCP, held frames arrive once the link is released.
func (w *World) SetBlocked(from, to string, blocked bool) { w.blocked[link{from, to}] = blocked }

// Heal releases all blocked links.
func (w *World) Heal() { clear(w.blocked) }

func (w *World) drawLatency() time.Duration { return w.drawDelay(w.MinLatency, w.MaxLatency) }

type listener struct {
	process *Process
	handler transport.Handler
	closed  bool
}

func (l *listener) Close() error {
	l.closed = true
	for _, conn := range slices.Clone(l.process.conns) {
		if conn.listener == l {
			conn.Close()
		}
	}
	return nil
}

// Listen implements [transport.Network]. Any string is an address.
func (p *Process) Listen(address string, handler transport.Handler) (io.Closer, error) {
	if existing := p.world.listeners[address]; existing != nil && !existing.closed && !existing.process.killed {
		return nil, fmt.Errorf("listen on %s: address already in use", address)
	}
	p.world.listeners[address] = &listener{process: p, handler: handler}
	return p.world.listeners[address], nil
}

// Dial implements [transport.Network].
func (p *Process) Dial(address string, handler transport.Handler) transport.Conn {
	return p.DialNode(address, "", handler)
}

// DialNode implements [transport.Network].
func (p *Process) DialNode(address, name string, handler transport.Handler) transport.Conn {
	dialer := p.newConn(address, handler)
	dialer.expectedName = name
	deadline := p.world.Now() + dialTimeout
	p.schedule(p.world.drawLatency(), "", func() { dialer.connect(deadline) })
	return dialer
}

func (p *Process) newConn(peerAddress string, handler transport.Handler) *conn {
	created := &conn{process: p, peerAddress: peerAddress, handler: handler}
	p.conns = append(p.conns, created)
	return created
}

// conn is one end of a connection.
type conn struct {
	process     *Process
	listener    *listener // Set on the accepting end.
	peer        *conn     // Set once connected.
	peerAddress string
	handler     transport.Handler
	// expectedName is the argument of DialNode, and negotiated the outcome of the handshake.
	expectedName string
	negotiated   transport.Peer

	unsent       []packet // Sent before the connection was established.
	inbox        []packet // In flight to this end, in order.
	inboxBytes   int
	delivering   bool // An event for inbox[0] is scheduled.
	notReceiving bool
	closed       bool

	progressCount uint64
}

// CountProgress implements [transport.ProgressCounter].
func (c *conn) CountProgress() uint64 { return c.progressCount }

// CountClientProgress implements [transport.ClientProgressCounter].
func (p *Process) CountClientProgress() uint64 { return p.clientProgressCount }

// packet is a frame, or the end of the stream if kind is 0.
type packet struct {
	kind    transport.Kind
	payload []byte
	arrival time.Duration
}

// getsNoResponseFrom reports whether a connection attempt to target is neither accepted nor refused.
func (p *Process) getsNoResponseFrom(target *Process) bool {
	isOff := target.poweredOff && p.world.processes[target.name].killed
	isPaused := target.paused && !target.killed
	isBlocked := p.world.blocked[link{p.name, target.name}] || p.world.blocked[link{target.name, p.name}]
	return isOff || isPaused || isBlocked
}

func (c *conn) connect(deadline time.Duration) {
	world := c.process.world
	target := world.listeners[c.peerAddress]
	unresponsive := target != nil && c.process.getsNoResponseFrom(target.process)
	switch {
	case c.closed:
	case unresponsive && world.Now() < deadline:
		c.process.schedule(retransmitInterval, "", func() { c.connect(deadline) })
	case unresponsive:
		c.closeWithCause(errors.New("i/o timeout"))
	case target == nil || target.closed || target.process.killed:
		c.closeWithCause(syscall.ECONNREFUSED)
	default:
		c.establish(target)
	}
}

func (c *conn) establish(target *listener) {
	dialerHello := c.process.Hello()
	dialed, err := c.process.CheckDialed(target.process.Hello(), c.expectedName)
	var accepted transport.Peer
	if err == nil {
		accepted, err = target.process.CheckAccepted(dialerHello)
	}
	if err == nil && c.process.User.User != "" {
		accepted.Login, err = target.process.Authenticator.Authenticate(c.process.User, func() { c.peer.Close() })
	}
	if accepted.Login != nil {
		accepted.Role = accepted.Login.GetRole()
		accepted.IsServer = c.process.User.IsServer
	}
	if err != nil {
		c.closeWithCause(err)
		return
	}
	c.negotiated = dialed
	c.peer = target.process.newConn(c.process.name, target.handler)
	c.peer.negotiated = accepted
	c.peer.peer = c
	c.peer.listener = target
	for _, frame := range c.unsent {
		c.Send(frame.kind, frame.payload)
	}
	c.unsent = nil
}

func (c *conn) Send(kind transport.Kind, payload []byte) bool {
	if c.closed || c.process.killed {
		return false
	}
	frame := packet{kind: kind, payload: bytes.Clone(payload)}
	if c.peer == nil {
		c.unsent = append(c.unsent, frame)
		return true
	}
	world := c.process.world
	var fate Fate
	if world.Intercept != nil {
		fate = world.Intercept(Frame{From: c.process.name, To: c.peer.process.name, Kind: kind, Payload: frame.payload})
	}
	for _, delay := range fate.Copies {
		world.After(delay, func() { c.peer.enqueue(packet{kind: kind, payload: bytes.Clone(frame.payload)}, 0) })
	}
	interval := cmp.Or(fate.ProgressInterval, progressInterval)
	for elapsed := interval; fate.ReportsProgress && elapsed < fate.Delay; elapsed += interval {
		world.After(elapsed, func() {
			c.progressCount++
			c.peer.progressCount++
			if c.peer.listener != nil && c.peer.PeerRole() != transport.RoleNode {
				c.peer.process.clientProgressCount++
			}
		})
	}
	if fate.Reset {
		c.closeWithCause(errReset)
	} else if !fate.Drop && !c.process.killed {
		c.peer.enqueue(packet{kind: kind, payload: bytes.Clone(frame.payload)}, fate.Delay)
	}
	return true
}

func (c *conn) enqueue(frame packet, extraDelay time.Duration) {
	world := c.process.world
	if c.process.poweredOff && !world.processes[c.process.name].killed {
		c.Close()
	}
	if c.closed || c.process.killed {
		return
	}
	frame.arrival = world.Now() + world.drawLatency() + extraDelay
	c.inbox = append(c.inbox, frame)
	c.inboxBytes += len(frame.payload)
	c.scheduleDelivery(0)
}

func (c *conn) scheduleDelivery(minimumDelay time.Duration) {
	if !c.delivering && len(c.inbox) > 0 {
		c.delivering = true
		c.process.schedule(max(c.inbox[0].arrival-c.process.world.Now(), minimumDelay), "", c.deliver)
	}
}

func (c *conn) deliver() {
	c.delivering = false
	if c.closed || c.notReceiving {
		return
	}
	if c.process.world.blocked[link{c.peer.process.name, c.process.name}] {
		c.scheduleDelivery(retransmitInterval)
		return
	}
	frame := c.inbox[0]
	c.inbox = c.inbox[1:]
	c.inboxBytes -= len(frame.payload)
	err := errReset
	if frame.kind != 0 {
		err = c.process.CheckCluster(&c.negotiated)
	}
	if err == nil {
		err = c.handler.HandleFrame(c, frame.kind, frame.payload)
		clear(frame.payload) // Exposes a handler that retains the payload.
	}
	if err != nil {
		c.closeWithCause(err)
	}
	c.scheduleDelivery(0)
}

// QueuedBytes counts the frames that a peer which does not receive has left waiting.
func (c *conn) QueuedBytes() int {
	if c.peer != nil && (c.peer.notReceiving || c.peer.process.paused) {
		return c.peer.inboxBytes
	}
	return 0
}

func (c *conn) SetReceiving(enabled bool) {
	c.notReceiving = !enabled
	c.scheduleDelivery(0)
}

func (c *conn) PeerRole() transport.Role { return c.negotiated.Role }
func (c *conn) Peer() transport.Peer     { return c.negotiated }
func (c *conn) Close()                   { c.closeWithCause(transport.ErrClosed) }

func (c *conn) closeWithCause(cause error) {
	if c.closed {
		return
	}
	c.closed = true
	if login := c.negotiated.Login; login != nil {
		login.Release()
	}
	c.inbox = nil
	c.inboxBytes = 0
	c.process.conns = slices.DeleteFunc(c.process.conns, func(other *conn) bool { return other == c })
	if c.peer == nil {
		cause = fmt.Errorf("%w: %w", transport.ErrNotConnected, cause)
	} else {
		if c.process.world.DiscardsQueueOnClose && c.QueuedBytes() > 0 && !c.peer.process.killed {
			c.peer.inbox = nil
			c.peer.inboxBytes = 0
		}
		c.peer.enqueue(packet{}, 0)
	}
	c.process.schedule(time.Microsecond, "", func() { c.handler.HandleClose(c, cause) })
}

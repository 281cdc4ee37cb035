// Package detour carries a client's requests through a follower, when that client cannot reach the leader.
//
// A client opens a connection to the follower, and sends frames of [transport.KindDetour]. The first has the leader's
// address. The follower opens one connection to the leader for it, and sends frames of [transport.KindDelegated]. The
// first has the client's identity. All later frames, and the responses, are those of [transport.KindData], unchanged.
//
// If either connection ends, the follower closes the other. So the client and the leader see only what a direct
// connection could do, and no guarantee depends on this package. See journal/design/detours.md.
package detour

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/hollowbrook/hollowbrook/internal/protocol/sendlimit"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
)

// manyDetoursCount costs a leader on one core some tens of milliseconds of handshakes.
const manyDetoursCount = 32

// Forwarder is a follower's handler of [transport.KindDetour]. It is safe for concurrent use.
type Forwarder struct {
	Network transport.Network
	// GetLeaderAddress returns "" unless another replica is known to lead.
	GetLeaderAddress func() string
	// Output bounds the unsent frames in both directions.
	Output *sendlimit.Limiter

	// leaderConns maps each client's transport.Conn to its connection to the leader.
	leaderConns sync.Map
	frameCount  atomic.Uint64
	openCount   atomic.Int64
}

// HasManyDetours reports whether at least manyDetoursCount are open. It never blocks.
func (f *Forwarder) HasManyDetours() bool { return f.openCount.Load() >= manyDetoursCount }

// CountFrames returns the number of frames that clients have sent. It never blocks.
func (f *Forwarder) CountFrames() uint64 { return f.frameCount.Load() }

// HandleFrame implements [transport.Handler].
func (f *Forwarder) HandleFrame(client transport.Conn, _ transport.Kind, payload []byte) error {
	f.frameCount.Add(1)
	if leader, isOpen := f.leaderConns.Load(client); isOpen {
		f.Output.Send(leader.(transport.Conn), transport.KindDelegated, payload)
		return nil
	}
	address := f.GetLeaderAddress()
	if address == "" || address != string(payload) {
		return fmt.Errorf("the detour leads to %.100q, but the leader's address is %q", payload, address)
	}
	leader := f.Network.Dial(address, responseForwarder{output: f.Output, client: client})
	leader.Send(transport.KindDelegated, users.EncodeDelegation(client.Peer()))
	f.leaderConns.Store(client, leader)
	f.openCount.Add(1)
	return nil
}

// HandleClose implements [transport.Handler].
func (f *Forwarder) HandleClose(client transport.Conn, _ error) {
	if leader, isOpen := f.leaderConns.LoadAndDelete(client); isOpen {
		f.openCount.Add(-1)
		f.Output.Forget(client)
		leader.(transport.Conn).Close()
	}
}

// responseForwarder is the handler of one connection to the leader.
type responseForwarder struct {
	output *sendlimit.Limiter
	client transport.Conn
}

func (r responseForwarder) HandleFrame(_ transport.Conn, kind transport.Kind, payload []byte) error {
	r.output.Send(r.client, kind, payload)
	return nil
}

func (r responseForwarder) HandleClose(leader transport.Conn, _ error) {
	r.output.Forget(leader)
	r.client.Close()
}

// Receiver is a leader's handler of [transport.KindDelegated], which only nodes may send. It is safe for concurrent
// use.
type Receiver struct {
	Users *users.Directory
	// Handler gets the requests, on a connection whose peer is the client.
	Handler transport.Handler

	// clients maps each follower's transport.Conn to its *delegatedConn.
	clients sync.Map
}

// delegatedConn is a follower's connection with the permissions of its client.
type delegatedConn struct {
	transport.Conn
	client transport.Peer
}

func (c *delegatedConn) Peer() transport.Peer     { return c.client }
func (c *delegatedConn) PeerRole() transport.Role { return c.client.Role }

// HandleFrame implements [transport.Handler].
func (r *Receiver) HandleFrame(follower transport.Conn, kind transport.Kind, payload []byte) error {
	if client, isOpen := r.clients.Load(follower); isOpen {
		return r.Handler.HandleFrame(client.(*delegatedConn), kind, payload)
	}
	client, err := r.Users.AcceptDelegation(payload, follower.Close)
	if err == nil {
		r.clients.Store(follower, &delegatedConn{Conn: follower, client: client})
	}
	return err
}

// HandleClose implements [transport.Handler].
func (r *Receiver) HandleClose(follower transport.Conn, cause error) {
	if client, isOpen := r.clients.LoadAndDelete(follower); isOpen {
		conn := client.(*delegatedConn)
		r.Handler.HandleClose(conn, cause)
		users.GetLogin(conn.client).Release()
	}
}

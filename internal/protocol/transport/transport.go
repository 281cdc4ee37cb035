// Package transport carries frames between processes.
//
// A connection delivers a prefix of the frames sent on it, in order and at most once. A silent peer
// is not detected here: each protocol has its own timeouts. Frames on different connections are
// independent, so latency-sensitive traffic gets a connection of its own.
//
// An idle connection stays open until a listener needs its slot. TCP keepalive removes those of dead peers.
package transport

import (
	"errors"
	"fmt"
	"io"
)

// MaxFrameSize is the largest payload between nodes, and from a node or a gateway to a client.
const MaxFrameSize = 64 << 20

// MaxClientFrameSize is the largest payload that a node accepts from a client: an operation or chain
// of 4 MiB, behind the smaller ones that a frame already had.
const MaxClientFrameSize = 5 << 20

// MaxQueuedBytes is the send backlog at which a connection is closed.
const MaxQueuedBytes = 2 * MaxFrameSize

// Kind selects the protocol of a frame.
type Kind uint8

// The frame kinds. Their values are part of the wire format.
const (
	KindData    Kind = 1 // Client operations and their results (package wire).
	KindRaft    Kind = 2 // Replication messages.
	KindCall    Kind = 3 // Calls and replies (package rpc).
	KindRelay   Kind = 4 // Operations and results between a client and a gateway (package relay).
	KindForward Kind = 5 // Requests and responses between two gateways.
	// KindDetour has a client's requests that a follower forwards, as KindDelegated, to its leader (package detour).
	KindDetour    Kind = 6
	KindDelegated Kind = 7
	KindBulk      Kind = 8 // Large streams between nodes (package bulk).

	kindCount = KindBulk + 1
)

// Role is what a peer's credential permits. Each role includes the lower ones.
type Role uint8

// The roles. Their values are part of the wire format.
const (
	RoleRead Role = iota + 1
	RoleWrite
	RoleAdmin
	RoleNode
)

func (r Role) String() string {
	if r < RoleRead || r > RoleNode {
		return fmt.Sprintf("role(%d)", uint8(r))
	}
	return [...]string{"read", "write", "admin", "node"}[r-RoleRead]
}

// Errors passed to [Handler.HandleClose].
var (
	// ErrNotConnected wraps each error that ended a connection before any frame was sent.
	ErrNotConnected = errors.New("not connected")
	// ErrRejected wraps handshake failures that a retry cannot fix: another cluster, another
	// protocol version or an invalid credential.
	ErrRejected = errors.New("connection rejected")
	// ErrWrongNode wraps the failure of [Network.DialNode] at an address where another process listens.
	ErrWrongNode = errors.New("another process listens at the address")
	// ErrTooManyConnections reports a peer that is at its connection limit and has no idle connection.
	ErrTooManyConnections = errors.New("the peer is at its limit of client connections")
	// ErrClosed reports a local Close.
	ErrClosed = errors.New("connection closed")
)

// Network opens and accepts connections for one process.
type Network interface {
	// Dial returns at once. Frames are queued until the connection is established; a failure is
	// reported to handler. Nothing reconnects by itself.
	Dial(address string, handler Handler) Conn
	// DialNode is Dial, but fails with [ErrWrongNode] and delivers nothing unless the peer has name.
	// An empty name matches any peer.
	DialNode(address, name string, handler Handler) Conn
	// Listen accepts connections until the result is closed, which also closes them.
	Listen(address string, handler Handler) (io.Closer, error)
	// SetClusterID makes handshakes fail with peers that have another non-zero ID.
	SetClusterID(id uint64)
	// PinCluster is SetClusterID unless the process has a cluster. If that is not id, it fails with [ErrRejected].
	PinCluster(id uint64) error
	// ClusterID returns the ID that was set or, except on a node, that of the first peer dialed. It is 0 before.
	ClusterID() uint64
	// SetClusterVersion ends all communication with the nodes whose builds lack that cluster version. It does
	// not affect clients and gateways.
	SetClusterVersion(version uint32)
	// SetName sets the node name that later handshakes announce.
	SetName(name string)
}

// Conn is one connection. Its methods are safe for concurrent use, never wait for the peer, and never
// call the handler before they return. Conn values are comparable.
type Conn interface {
	// Send writes one frame, and queues a copy of what the socket does not take at once. Each call costs a
	// system call, so the caller batches within the frame. It returns false if the connection is closed.
	Send(kind Kind, payload []byte) bool
	// QueuedBytes returns the size of the frames not yet passed to the operating system.
	QueuedBytes() int
	// SetReceiving stops or resumes the delivery of frames, as backpressure on the peer.
	SetReceiving(enabled bool)
	// PeerRole returns the peer's authenticated role. It is valid from the first frame on.
	PeerRole() Role
	// Peer returns the outcome of the handshake. It is the zero value until the connection is established.
	Peer() Peer
	// Close discards unsent frames and closes the connection.
	Close()
}

// Handler receives the events of connections. Calls for one connection never overlap; calls for
// different connections are concurrent.
type Handler interface {
	// HandleFrame processes one frame. payload is valid only until it returns. An error closes conn.
	// It must not wait for an event, because a listener reads only a few of its clients at a time.
	HandleFrame(conn Conn, kind Kind, payload []byte) error
	// HandleClose is called exactly once per connection, after its last HandleFrame.
	HandleClose(conn Conn, cause error)
}

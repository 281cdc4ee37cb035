package dispatch

import (
	"errors"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// ErrPathChanged ends a [ReplicaConn] whose responses may still arrive, on the next one to the same replica.
var ErrPathChanged = errors.New("the path to this node has changed")

// ReplicaDialer opens an engine's connections to storage nodes.
type ReplicaDialer interface {
	// DialReplica is like [transport.Network.Dial]. The engine has one open connection for a group and
	// address. Responses may arrive in any order, on any [transport.Conn] and from several goroutines.
	// HandleClose may get a nil connection.
	DialReplica(group keyspace.GroupID, address string, handler transport.Handler) ReplicaConn
	// IsLingering reports whether the connections delay frames to merge them, so that the engine need not.
	IsLingering() bool
	// CountSenders returns about how many engines send like this one, including itself.
	CountSenders() int
}

// ReplicaConn is the part of a [transport.Conn] that an engine uses.
type ReplicaConn interface {
	Send(kind transport.Kind, payload []byte) bool
	QueuedBytes() int
	Close()
}

type directDialer struct{ network transport.Network }

func (d directDialer) DialReplica(_ keyspace.GroupID, address string, handler transport.Handler) ReplicaConn {
	return d.network.Dial(address, handler)
}

func (directDialer) IsLingering() bool { return false }
func (directDialer) CountSenders() int { return 1 }

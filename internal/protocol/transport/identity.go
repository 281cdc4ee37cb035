package transport

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
)

// The versions of the wire formats that this build speaks. A connection uses the highest version that
// both ends speak, so a release that keeps its predecessor's version can be rolled out node by node.
// ProtocolVersion equals the highest cluster version, so a handshake shows which ones a node supports.
const (
	MinProtocolVersion = 3
	ProtocolVersion    = 5
)

// VersionRange is the protocol versions from Min to Max inclusive.
type VersionRange struct{ Min, Max uint16 }

// Hello is what each end of a connection announces.
type Hello struct {
	Role Role
	// Name is empty unless the process is a node.
	Name string
	// ClusterID is 0 while the process belongs to no cluster.
	ClusterID uint64
	Versions  VersionRange
}

// Peer is the other end of an established connection.
type Peer struct {
	Hello
	// Version is the protocol version that both ends use on the connection.
	Version uint16
	// IsServer is false if the peer's certificate is a client's, not a node's or a gateway's. Without TLS
	// every peer is trusted, and it is true.
	IsServer bool
	// Origin describes an accepted peer for logs: its address, and its certificate's name and serial number.
	Origin string
	// Login is nil unless an [Authenticator] has accepted the peer.
	Login Login
	// isClusterUnchecked is set if the peer had a cluster at the handshake, and this process had none.
	isClusterUnchecked bool
}

// Identity is a process's side of the handshake, for real and simulated networks alike. It is safe for
// concurrent use.
type Identity struct {
	mutex sync.Mutex
	hello Hello
	// minNodeVersion is the protocol version that other nodes must speak.
	minNodeVersion atomic.Uint32
}

// NewIdentity returns the identity of a process with role, which has no name or cluster yet.
func NewIdentity(role Role) *Identity {
	return &Identity{hello: Hello{Role: role, Versions: VersionRange{MinProtocolVersion, ProtocolVersion}}}
}

// Hello returns what the process announces now.
func (i *Identity) Hello() Hello {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.hello
}

// ClusterID implements [Network].
func (i *Identity) ClusterID() uint64 { return i.Hello().ClusterID }

// SetClusterID implements [Network].
func (i *Identity) SetClusterID(id uint64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.hello.ClusterID = id
}

// PinCluster implements [Network].
func (i *Identity) PinCluster(id uint64) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.hello.ClusterID = cmp.Or(i.hello.ClusterID, id)
	return compareClusters(i.hello.ClusterID, id)
}

// SetClusterVersion implements [Network].
func (i *Identity) SetClusterVersion(version uint32) {
	i.minNodeVersion.Store(min(version, ProtocolVersion))
}

var errOutdatedNode = fmt.Errorf("%w: a node's build is too old", ErrRejected)

// checkNodeVersion also tests the name, because a client with a node's certificate has that role.
func (i *Identity) checkNodeVersion(peer *Hello) error {
	required := i.minNodeVersion.Load()
	if uint32(peer.Versions.Max) >= required || peer.Role != RoleNode || peer.Name == "" {
		return nil
	}
	return fmt.Errorf("%w: %q supports cluster version %d, but the cluster has version %d; upgrade it",
		errOutdatedNode, peer.Name, peer.Versions.Max, required)
}

// CheckCluster repeats the handshake's checks of the cluster's ID and version. A network calls it before it
// delivers each frame of peer, because either may have changed since that handshake.
func (i *Identity) CheckCluster(peer *Peer) error {
	if peer == nil {
		return nil
	}
	if err := i.checkNodeVersion(&peer.Hello); err != nil || !peer.isClusterUnchecked {
		return err
	}
	return compareClusters(i.ClusterID(), peer.ClusterID)
}

// SetName implements [Network].
func (i *Identity) SetName(name string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.hello.Name = name
}

// CheckAccepted checks the hello of a peer that has dialed this process.
func (i *Identity) CheckAccepted(peer Hello) (Peer, error) { return i.negotiate(i.Hello(), peer) }

// These errors are temporary: the peer may still join the intended cluster.
var (
	errGatewayWithoutCluster = errors.New("the gateway has not reached its cluster yet")
	errNodeWithoutCluster    = errors.New("the node belongs to no cluster yet")
)

// CheckDialed checks the hello of a peer that this process has dialed. expectedName may be empty. A
// process other than a node stays with the first cluster that it reaches.
func (i *Identity) CheckDialed(peer Hello, expectedName string) (Peer, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	negotiated, err := i.negotiate(i.hello, peer)
	switch {
	case err != nil:
		return Peer{}, err
	case expectedName != "" && peer.Name != expectedName:
		return Peer{}, fmt.Errorf("%w: expected node %q, found %q", ErrWrongNode, expectedName, peer.Name)
	case peer.ClusterID == 0 && peer.Role != RoleNode:
		// The connection would serve whichever cluster the peer reaches later.
		return Peer{}, errGatewayWithoutCluster
	case peer.ClusterID == 0 && i.hello.ClusterID != 0 && i.hello.Role < RoleAdmin:
		// Only operators and nodes call such a node, to make it join. CheckCluster guards their connections.
		return Peer{}, errNodeWithoutCluster
	case i.hello.Role != RoleNode && i.hello.ClusterID == 0:
		i.hello.ClusterID = peer.ClusterID
		negotiated.isClusterUnchecked = false
	}
	return negotiated, nil
}

func (i *Identity) negotiate(local, peer Hello) (Peer, error) {
	version := min(local.Versions.Max, peer.Versions.Max)
	if version < max(local.Versions.Min, peer.Versions.Min) {
		return Peer{}, fmt.Errorf("%w: the peer speaks protocol versions %d to %d, but this build %d to %d",
			ErrRejected, peer.Versions.Min, peer.Versions.Max, local.Versions.Min, local.Versions.Max)
	}
	if err := compareClusters(local.ClusterID, peer.ClusterID); err != nil {
		return Peer{}, err
	}
	if err := i.checkNodeVersion(&peer); err != nil {
		return Peer{}, err
	}
	isClusterUnchecked := local.ClusterID == 0 && peer.ClusterID != 0
	return Peer{Hello: peer, Version: version, IsServer: true, isClusterUnchecked: isClusterUnchecked}, nil
}

// ErrOtherCluster is the [ErrRejected] of a peer with another cluster ID. That ID follows its text.
var ErrOtherCluster = fmt.Errorf("%w: the peer belongs to cluster", ErrRejected)

func compareClusters(localID, peerID uint64) error {
	if localID != 0 && peerID != 0 && localID != peerID {
		return fmt.Errorf("%w %016x, but this process to cluster %016x", ErrOtherCluster, peerID, localID)
	}
	return nil
}

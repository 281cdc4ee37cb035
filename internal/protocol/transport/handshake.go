package transport

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"
)

// ProtocolVersion is the version of all wire formats. Peers must have the same one.
const ProtocolVersion = 1

var helloMagic = [4]byte{'H', 'L', 'B', 'K'}

// hello is the first message in each direction, after the TLS handshake if there is one. Magic and
// Version keep their positions in every version.
type hello struct {
	Magic   [4]byte
	Version uint16
	// Role is 0 in the plaintext answer of a listener that requires TLS.
	Role      Role
	ClusterID uint64
}

// GetCertificateRole returns the role that certificate names as its organizational unit.
func GetCertificateRole(certificate *x509.Certificate) (Role, error) {
	for role := RoleRead; role <= RoleNode; role++ {
		if slices.Equal(certificate.Subject.OrganizationalUnit, []string{role.String()}) {
			return role, nil
		}
	}
	return 0, fmt.Errorf("certificate %q names no role", certificate.Subject)
}

// shakeHands authenticates the peer of socket. It returns the stream that carries the frames.
func (t *TCP) shakeHands(socket net.Conn, dialed bool) (stream net.Conn, peerRole Role, err error) {
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, 0, err
	}
	stream = socket
	var secured *tls.Conn
	if t.tls != nil {
		if secured = tls.Server(socket, t.tls); dialed {
			secured = tls.Client(socket, t.tls)
		}
		stream = secured
	}
	local := hello{Magic: helloMagic, Version: ProtocolVersion, Role: t.role, ClusterID: t.clusterID.Load()}
	var peer hello
	if err = binary.Write(stream, binary.LittleEndian, local); err == nil {
		err = binary.Read(stream, binary.LittleEndian, &peer)
	}
	if err != nil {
		return nil, 0, explainHandshakeError(socket, err, dialed)
	}
	isGateway := t.dialsGateways
	if secured != nil {
		certificate := secured.ConnectionState().PeerCertificates[0]
		if peer.Role, err = GetCertificateRole(certificate); err != nil {
			return nil, 0, fmt.Errorf("%w: %w", ErrRejected, err)
		}
		// A client's certificate may have a gateway's role, but is not a server's.
		isGateway = isGateway && slices.Contains(certificate.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	if err := t.checkHello(peer, dialed && !isGateway); err != nil {
		return nil, 0, fmt.Errorf("%w: %w", ErrRejected, err)
	}
	return stream, peer.Role, socket.SetDeadline(time.Time{})
}

func (t *TCP) checkHello(peer hello, requiresNode bool) error {
	switch {
	case peer.Magic != helloMagic:
		return errors.New("the peer is not a Hollowbrook node")
	case peer.Version != ProtocolVersion:
		return fmt.Errorf("the peer has protocol version %d, but this build supports version %d", peer.Version, ProtocolVersion)
	case peer.Role == 0:
		return errors.New("the peer requires credentials: pass a file that \"hollowbrook cert\" created")
	case peer.Role > RoleNode || requiresNode && peer.Role != RoleNode:
		return fmt.Errorf("the peer has the unexpected role %s", peer.Role)
	}
	if t.role != RoleNode {
		t.clusterID.CompareAndSwap(0, peer.ClusterID)
	}
	if local := t.clusterID.Load(); local != 0 && peer.ClusterID != 0 && local != peer.ClusterID {
		return fmt.Errorf("the peer belongs to cluster %016x, but this process to cluster %016x", peer.ClusterID, local)
	}
	return nil
}

// explainHandshakeError wraps the errors that credentials cause in ErrRejected.
func explainHandshakeError(socket net.Conn, err error, dialed bool) error {
	if _, plaintext := errors.AsType[tls.RecordHeaderError](err); plaintext {
		if !dialed {
			_ = binary.Write(socket, binary.LittleEndian, hello{Magic: helloMagic, Version: ProtocolVersion})
		}
		return fmt.Errorf("%w: the peer does not use TLS, but this process has credentials", ErrRejected)
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	alert, isOperationError := errors.AsType[*net.OpError](err)
	if untrusted || isOperationError && alert.Op == "remote error" {
		return fmt.Errorf("%w: the credentials are expired or belong to another cluster: %w", ErrRejected, err)
	}
	return err
}

package transport

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"
)

var helloMagic = [4]byte{'H', 'L', 'B', 'K'}

// A hello is the first message in each direction, after the TLS handshake if there is one. It is a
// helloHeader and, from version 2 on, a 16-bit size and that many bytes: the lowest version, the size of
// the name, the name, and whatever later versions add. All integers are little-endian.
type helloHeader struct {
	Magic      [4]byte
	MaxVersion uint16
	// Role is 0 in the plaintext answer of a listener that requires TLS.
	Role      Role
	ClusterID uint64
}

const (
	helloBodyPrefixSize = 4
	maxHelloBodySize    = 1 << 10
)

func writeHello(stream io.Writer, hello Hello) error {
	header := helloHeader{Magic: helloMagic, MaxVersion: hello.Versions.Max, Role: hello.Role, ClusterID: hello.ClusterID}
	encoded, err := binary.Append(nil, binary.LittleEndian, header)
	if err != nil {
		return err
	}
	encoded = binary.LittleEndian.AppendUint16(encoded, uint16(helloBodyPrefixSize+len(hello.Name)))
	encoded = binary.LittleEndian.AppendUint16(encoded, hello.Versions.Min)
	encoded = binary.LittleEndian.AppendUint16(encoded, uint16(len(hello.Name)))
	_, err = stream.Write(append(encoded, hello.Name...))
	return err
}

var errForeignPeer = fmt.Errorf("%w: the peer is not a Hollowbrook node", ErrRejected)

func readHello(stream io.Reader) (Hello, error) {
	var header helloHeader
	if err := binary.Read(stream, binary.LittleEndian, &header); err != nil {
		return Hello{}, err
	}
	if header.Magic != helloMagic {
		return Hello{}, errForeignPeer
	}
	hello := Hello{Role: header.Role, ClusterID: header.ClusterID}
	hello.Versions = VersionRange{Min: header.MaxVersion, Max: header.MaxVersion}
	if header.MaxVersion < 2 {
		return hello, nil // It has no body, and negotiation reports its version.
	}
	var bodySize uint16
	if err := binary.Read(stream, binary.LittleEndian, &bodySize); err != nil {
		return Hello{}, err
	}
	if bodySize < helloBodyPrefixSize || bodySize > maxHelloBodySize {
		return Hello{}, errForeignPeer
	}
	body := make([]byte, bodySize)
	if _, err := io.ReadFull(stream, body); err != nil {
		return Hello{}, err
	}
	nameEnd := helloBodyPrefixSize + int(binary.LittleEndian.Uint16(body[2:]))
	if nameEnd > len(body) {
		return Hello{}, errForeignPeer
	}
	hello.Versions.Min = binary.LittleEndian.Uint16(body)
	hello.Name = string(body[helloBodyPrefixSize:nameEnd])
	return hello, nil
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

// exchangeHellos authenticates the peer of socket. It returns the stream that carries the frames.
func (t *TCP) exchangeHellos(socket net.Conn, dialed bool) (stream net.Conn, peer Hello, err error) {
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, Hello{}, err
	}
	stream = socket
	if t.tls != nil && dialed {
		stream = tls.Client(socket, t.tls)
	} else if t.tls != nil {
		stream = tls.Server(socket, t.tls)
	}
	if err = writeHello(stream, t.Hello()); err == nil {
		peer, err = readHello(stream)
	}
	if err != nil {
		return nil, Hello{}, explainHandshakeError(socket, err, dialed)
	}
	if secured, isSecured := stream.(*tls.Conn); isSecured {
		certificate := secured.ConnectionState().PeerCertificates[0]
		if peer.Role, err = GetCertificateRole(certificate); err != nil {
			return nil, Hello{}, fmt.Errorf("%w: %w", ErrRejected, err)
		}
	}
	mayBeGateway := t.dialsGateways && isServer(stream)
	if err := checkRole(peer.Role, dialed && !mayBeGateway); err != nil {
		return nil, Hello{}, fmt.Errorf("%w: %w", ErrRejected, err)
	}
	return stream, peer, socket.SetDeadline(time.Time{})
}

// isServer implements [Peer.IsServer]. A client's certificate may have a gateway's role.
func isServer(stream net.Conn) bool {
	secured, isSecured := stream.(*tls.Conn)
	return !isSecured ||
		slices.Contains(secured.ConnectionState().PeerCertificates[0].ExtKeyUsage, x509.ExtKeyUsageServerAuth)
}

func checkRole(role Role, requiresNode bool) error {
	switch {
	case role == 0:
		return errors.New("the peer requires credentials: pass a file that \"hollowbrook cert\" created")
	case role > RoleNode || requiresNode && role != RoleNode:
		return fmt.Errorf("the peer has the unexpected role %s", role)
	}
	return nil
}

// explainHandshakeError wraps the errors that credentials cause in ErrRejected.
func explainHandshakeError(socket net.Conn, err error, dialed bool) error {
	if _, plaintext := errors.AsType[tls.RecordHeaderError](err); plaintext {
		if !dialed {
			_ = writeHello(socket, Hello{Versions: VersionRange{MinProtocolVersion, ProtocolVersion}})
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

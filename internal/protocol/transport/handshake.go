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

// A hello is the first message in each direction, after the TLS handshake if there is one; the dialer's
// comes first. It is a helloHeader and, from version 2 on, a 16-bit size and that many bytes: the lowest
// version, the size of the name, the flags, the name, and whatever later versions add. All integers are
// little-endian.
type helloHeader struct {
	Magic      [4]byte
	MaxVersion uint16
	// Role is 0 in the plaintext answer of a listener that requires TLS.
	Role      Role
	ClusterID uint64
}

const (
	helloBodyPrefixSize = 5
	maxHelloBodySize    = 1 << 10
	// helloIsFull is the flag of a listener that closes the connection for lack of a slot.
	helloIsFull = 1
)

func writeHello(stream io.Writer, hello Hello, flags byte) error {
	header := helloHeader{Magic: helloMagic, MaxVersion: hello.Versions.Max, Role: hello.Role, ClusterID: hello.ClusterID}
	encoded, err := binary.Append(nil, binary.LittleEndian, header)
	if err != nil {
		return err
	}
	encoded = binary.LittleEndian.AppendUint16(encoded, uint16(helloBodyPrefixSize+len(hello.Name)))
	encoded = binary.LittleEndian.AppendUint16(encoded, hello.Versions.Min)
	encoded = binary.LittleEndian.AppendUint16(encoded, uint16(len(hello.Name)))
	_, err = stream.Write(append(append(encoded, flags), hello.Name...))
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
	if body[helloBodyPrefixSize-1]&helloIsFull != 0 {
		return Hello{}, ErrTooManyConnections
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

// performDialerHandshake authenticates the listener. It returns the stream that carries the frames.
func (t *TCP) performDialerHandshake(socket net.Conn, expectedName string) (net.Conn, Peer, error) {
	_ = socket.SetDeadline(time.Now().Add(handshakeTimeout)) // The next call reports a closed socket.
	stream := socket
	if t.tls != nil {
		stream = tls.Client(socket, t.tls)
	}
	if err := writeHello(stream, t.Hello(), 0); err != nil {
		return nil, Peer{}, explainHandshakeError(err)
	}
	hello, err := receiveHello(stream)
	if err != nil {
		return nil, Peer{}, err
	}
	mayBeGateway := t.dialsGateways && isServer(stream)
	if err := checkRole(hello.Role, !mayBeGateway); err != nil {
		return nil, Peer{}, fmt.Errorf("%w: %w", ErrRejected, err)
	}
	peer, err := t.CheckDialed(hello, expectedName)
	if err != nil {
		return nil, Peer{}, err
	}
	peer.IsServer = isServer(stream)
	return stream, peer, socket.SetDeadline(time.Time{})
}

// performListenerHandshake authenticates the dialer, and asks admit for a slot. It always answers with a
// hello, from which the dialer derives the reason of a refusal before it has sent any frame.
func (t *TCP) performListenerHandshake(socket net.Conn, admit func(Peer) bool) (net.Conn, Peer, error) {
	_ = socket.SetDeadline(time.Now().Add(handshakeTimeout)) // The next call reports a closed socket.
	stream := socket
	if t.tls != nil {
		stream = tls.Server(socket, t.tls)
	}
	peer, err := t.authenticateDialer(stream)
	answerStream := stream
	answer := t.Hello()
	flags := byte(0)
	switch {
	case errors.Is(err, errPlaintextPeer):
		answerStream = socket
		answer = Hello{Versions: answer.Versions}
	case errors.Is(err, errOutdatedNode):
		answer.Versions.Min = answer.Versions.Max
	case err == nil && !admit(peer):
		err = ErrTooManyConnections
		flags = helloIsFull
	}
	if err := errors.Join(err, writeHello(answerStream, answer, flags)); err != nil {
		return nil, Peer{}, err
	}
	return stream, peer, socket.SetDeadline(time.Time{})
}

func (t *TCP) authenticateDialer(stream net.Conn) (Peer, error) {
	hello, err := receiveHello(stream)
	if err != nil {
		return Peer{}, err
	}
	if err := checkRole(hello.Role, false); err != nil {
		return Peer{}, fmt.Errorf("%w: %w", ErrRejected, err)
	}
	peer, err := t.CheckAccepted(hello)
	peer.IsServer = isServer(stream)
	peer.Origin = describeOrigin(stream)
	return peer, err
}

func describeOrigin(stream net.Conn) string {
	secured, isSecured := stream.(*tls.Conn)
	if !isSecured {
		return stream.RemoteAddr().String()
	}
	leaf := secured.ConnectionState().PeerCertificates[0]
	return fmt.Sprintf("%s (%s, serial %x)", stream.RemoteAddr(), leaf.Subject.CommonName, leaf.SerialNumber)
}

// receiveHello reads the peer's hello. With TLS, the certificate's role replaces the declared one.
func receiveHello(stream net.Conn) (Hello, error) {
	hello, err := readHello(stream)
	if err != nil {
		return Hello{}, explainHandshakeError(err)
	}
	if secured, isSecured := stream.(*tls.Conn); isSecured {
		hello.Role, err = GetCertificateRole(secured.ConnectionState().PeerCertificates[0])
		if err != nil {
			return Hello{}, fmt.Errorf("%w: %w", ErrRejected, err)
		}
	}
	return hello, nil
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

var errPlaintextPeer = fmt.Errorf("%w: the peer does not use TLS, but this process has credentials", ErrRejected)

// explainHandshakeError wraps the errors that credentials cause in ErrRejected.
func explainHandshakeError(err error) error {
	if _, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext {
		return errPlaintextPeer
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	alert, isOperationError := errors.AsType[*net.OpError](err)
	if untrusted || isOperationError && alert.Op == "remote error" {
		return fmt.Errorf("%w: the credentials are expired or belong to another cluster: %w", ErrRejected, err)
	}
	return err
}
